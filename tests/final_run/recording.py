"""Records what a test commits to a `MeteredDistrict`, and settles the same input with the final run."""

from collections import defaultdict
from contextlib import contextmanager
from unittest import mock

import numpy as np

from gridquorum.market.metering.installations import NewMeter
from gridquorum.market.metering.meter_table import IS_SUSPENDED
from gridquorum.market.metering.network import create_network
from gridquorum.market.settlement import open_days
from gridquorum.market.settlement.positions import create_empty_position
from gridquorum.meter.offsets import OffsetTracker
from gridquorum.protocol.payloads import Reading
from gridquorum.protocol.units import HORIZON
from tests.final_run.districts import REFERENCE_PRICES, Ledger
from tests.market.metered_district import MeteredDistrict


class Recording:
    def __init__(self, district):
        self.district, self.positions, self.readings = district, {}, defaultdict(list)
        # By installation: its meter's index and card, and its start.
        self.installations = [(*item, district.start_ms) for item in enumerate(district.topology.meter_cards)]
        self.service_counts = [0] * len(self.installations)

    def add_block(self, entries):
        """Call before the district commits `entries`."""
        metering = self.district.state.metering
        self.positions.update(self.district.state.settlement.positions)
        for meter, item in enumerate(metering.meters):
            if item.service_count > self.service_counts[meter]:
                self.service_counts[meter] = item.service_count
                self.installations.append((meter, item.card, item.service_time_ms))
        for entry in entries:
            if isinstance(entry.payload, Reading):
                meter = metering.meter_by_key.get(entry.public_key)
                if meter is None or not metering.table[meter, IS_SUSPENDED]:
                    self.readings[entry.public_key].append(entry.payload)

    def start_ledger(self, **keys):
        """Return a ledger with all installations and intervals, and without readings."""
        district, site_count = self.district, self.district.topology.site_count
        first_interval, count = district.genesis.first_interval, len(district.summaries)
        meters = [
            NewMeter(
                *((meter, None) if meter < site_count else (None, meter - site_count)),
                start_ms,
                card.rating_w,
                self.get_resolutions_wh(meter),
            )
            for meter, card, start_ms in self.installations
        ]
        ledger = Ledger(
            create_network(district.topology), meters, first_interval, (count - 1) % HORIZON + 1, **keys
        )
        latest = {}
        for index, (meter, _, start_ms) in enumerate(self.installations):
            if meter in latest:
                ledger.days = open_days.remove_meter(ledger.days, latest[meter], start_ms, None)
            latest[meter] = index
        reference_prices = {
            item.interval: item.reference_prices_micros_per_kwh for item in district.summaries
        }
        usual_prices = {item.interval: item.prices_micros_per_kwh for item in district.summaries}
        for interval in range(first_interval, first_interval + count + open_days.REPORTED_INTERVAL_COUNT):
            empty = create_empty_position(site_count, usual_prices.get(interval, REFERENCE_PRICES))
            ledger.record_interval(
                self.positions.get(interval, empty),
                reference_prices.get(interval, REFERENCE_PRICES),
                district.topology.members.parameters.billing.peak_charge_micros_per_kw,
            )
        return ledger

    def get_resolutions_wh(self, meter):
        """As if the meter's card stated it."""
        return [
            int(np.broadcast_to(getattr(self.district, "resolution_wh", 1), len(self.service_counts))[meter])
        ] * 4

    def list_readings(self):
        """Return them by installation, with the offsets of a gateway that samples only these."""
        readings = {}
        for index, (meter, card, _) in enumerate(self.installations):
            tracker = OffsetTracker(card.rating_w, self.get_resolutions_wh(meter), (1000,) * 4)
            rows = [
                (item.time_ms, *item.registers_wh, *tracker.add_sample(item.time_ms, item.registers_wh))
                for item in sorted(self.readings[card.key], key=lambda item: item.sequence)
            ]
            readings[index] = np.array(rows, np.int64).reshape(-1, 9)
        return readings

    def settle(self, readings=None):
        ledger = self.start_ledger()
        ledger.add_readings(readings or self.list_readings())
        ledger.finish_runs()
        return ledger


@contextmanager
def record_districts():
    """Yield the list of the recordings of all districts that commit a block meanwhile."""
    recordings, commit = [], MeteredDistrict.commit

    def record_commit(district, entries=(), time_ms=None):
        if not hasattr(district, "recording"):
            district.recording = Recording(district)
            recordings.append(district.recording)
        district.recording.add_block(entries)
        return commit(district, entries, time_ms)

    with mock.patch.object(MeteredDistrict, "commit", record_commit):
        yield recordings

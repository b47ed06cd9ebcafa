"""A relay's window holds fewer entries the longer they take to execute."""

import pytest

from gridquorum.protocol.cases import MeterService
from gridquorum.protocol.encoding import ZERO_DIGEST
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.payloads import Reading
from gridquorum.protocol.payments import Tariff
from gridquorum.protocol.units import DAY_MS, HORIZON, INTERVAL_MS
from gridquorum.validator.batches.relay import Relay
from gridquorum.validator.limits import TICK_MS, Limits
from gridquorum.validator.signatures.cache import SignatureCache
from tests.market.records import replace_nested
from tests.membership.changing_district import create_meter_card, start_district
from tests.validator.test_relay_window import VALIDATOR_COUNT, StalledRelay


def count_window_entries(district, entries, site_count):
    stalled, limits = StalledRelay(), Limits(site_count, VALIDATOR_COUNT)
    stalled.relay = Relay(0, SignatureCache(district.genesis.fingerprint, 1), limits)
    for index, entry in enumerate(entries):
        assert stalled.relay.submit(entry, entry.public_key, district.state, index * TICK_MS, index)
    stalled.now_ms = len(entries) * TICK_MS
    return len(stalled.take_entries())


@pytest.fixture(scope="module")
def district():
    return start_district()


@pytest.mark.parametrize("site_count", [400, 4000, 40_000])
def test_windows_bound_tariffs_and_service_records_at_every_size(district, site_count):
    tariffs = [district.sign(Tariff(0, sequence, 0, bytes(768), bytes(768)), 0) for sequence in range(10)]
    assert 0 < count_window_entries(district, tariffs, site_count) * VALIDATOR_COUNT < 200
    service = MeterService(1, 1, 0, create_meter_card("new"), 0)
    services = [sign_entry(service, SigningKey.generate(), district.genesis.fingerprint) for _ in range(100)]
    assert (
        0 < count_window_entries(district, services, site_count) * VALIDATOR_COUNT * site_count < 10_000_000
    )


@pytest.mark.parametrize(
    ("period_ms", "expected_count"),
    [(INTERVAL_MS, 60), (3 * DAY_MS, 22), (8 * DAY_MS, 10), (70 * DAY_MS, 10)],
)
def test_reading_weighs_the_open_intervals_since_its_predecessor_even_if_that_is_queued(
    period_ms, expected_count
):
    district = start_district()
    next_interval = district.state.settlement.days.first_open_interval + 7 * HORIZON
    district.state = replace_nested(district.state, "settlement.days.next_interval", next_interval)
    readings = [
        Reading(district.time_ms + index, district.time_ms + index * period_ms, (0, 0, 0, 0), ZERO_DIGEST)
        for index in range(1, 61)
    ]
    entries = [district.sign_with(reading, "meter", 1) for reading in readings]
    assert count_window_entries(district, entries, 400) == expected_count

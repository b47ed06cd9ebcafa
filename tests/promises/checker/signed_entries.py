"""The bids, bounds and fallbacks that sites signed, and their meters' readings."""

import math
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from msgspec.msgpack import decode

from tests.promises.checker import wire

MAX_OVERHANG_MS, MAX_EVEN_SPAN_MS = 3 * 60_000, 18 * 60_000
MIN_OUTAGE_MS, OUTAGE_TOLERANCE_MS = 2 * 60_000, 5_000


class PeakCharge(NamedTuple):
    """A tariff's terms for one interval. `month` is the first interval of its month."""

    micros_per_kw: int
    base_w: int
    month: int
    masked_base_w: int


class Span(NamedTuple):
    start_ms: int
    end_ms: int
    steps_wh: np.ndarray
    is_outage: bool = False

    def detect_outage(self, previous):
        usual_ms = max(2 * (previous.end_ms - previous.start_ms), MIN_OUTAGE_MS) + OUTAGE_TOLERANCE_MS
        is_same_interval = previous.start_ms // wire.INTERVAL_MS == self.start_ms // wire.INTERVAL_MS
        return is_same_interval and self.end_ms - self.start_ms > usual_ms

    @property
    def is_long(self):
        overhang_ms = OUTAGE_TOLERANCE_MS if self.is_outage else MAX_OVERHANG_MS
        boundaries_ms = range(self.start_ms + overhang_ms + 1, self.end_ms - overhang_ms)
        has_inner_boundary = -boundaries_ms.start % wire.INTERVAL_MS < len(boundaries_ms)
        return has_inner_boundary or self.end_ms - self.start_ms > MAX_EVEN_SPAN_MS

    def is_jump(self, previous, registers_by_time):
        """Whether it ends an interval at a much higher power than `previous`, in the same interval, has."""
        interval, length_ms = self.start_ms // wire.INTERVAL_MS, self.end_ms - self.start_ms
        rounding_wh = np.gcd.reduce([previous.steps_wh, self.steps_wh, registers_by_time[self.end_ms]]).clip(
            max=10**6
        )
        limits_wh = (
            (previous.steps_wh + rounding_wh) * (length_ms + 18_000) // (self.start_ms - previous.start_ms)
        )
        return (
            previous.start_ms // wire.INTERVAL_MS == interval < self.end_ms // wire.INTERVAL_MS
            and length_ms <= MAX_EVEN_SPAN_MS
            and (self.steps_wh > limits_wh + rounding_wh + 1_000).any()
        )

    def cut_interval(self, interval):
        """Return the interval's part of the steps in an even spread, and its part of the time."""
        length_ms = self.end_ms - self.start_ms
        first_ms, last_ms = (
            min(max(index * wire.INTERVAL_MS - self.start_ms, 0), length_ms)
            for index in (interval, interval + 1)
        )
        steps_wh = self.steps_wh * last_ms // length_ms - self.steps_wh * first_ms // length_ms
        return steps_wh, last_ms - first_ms


class SignedEntries:
    """The entries that the ledger accepted, by tag and site. A signature is checked when it is relied on."""

    def __init__(self, district, ledger):
        self._district = district
        self._bids, self._declarations = {}, {}
        # By feeder and market: each restriction's height, first interval and limits.
        self._restrictions = {}
        # By meter key and by the interval that begins at the reading.
        self._registers_wh = {}
        # By meter key: each reading's height, time and registers.
        self._readings = {}
        # The last result of `list_spans`, by its arguments.
        self._spans = {}
        self._times_ms = {height: block.header.time_ms for height, block in ledger.blocks.items()}
        self.first_ruling_height, latest_ms = math.inf, {}
        for height, block in ledger.blocks.items():
            # A reading that one of an earlier block has overtaken has no effect.
            earlier_ms = dict(latest_ms)
            for entry in block.list_accepted_entries():
                tag, site, *fields = decode(entry[96:])
                if tag == wire.BID_TAG:
                    self._bids[site, *fields[:2]] = entry
                elif tag in (wire.FALLBACK_TAG, wire.BOUNDS_TAG, wire.TARIFF_TAG):
                    self._declarations.setdefault((tag, site), []).append((height, entry))
                elif tag == wire.RULING_TAG:
                    self.first_ruling_height = min(self.first_ruling_height, height)
                elif tag == wire.RESTRICTION_TAG and district.is_entry_signed_by(
                    entry, district.feeder_keys[site]
                ):
                    _, market, first_interval, pairs_w, repeat_count = fields
                    restriction = (height, first_interval, pairs_w + pairs_w[-1:] * repeat_count)
                    self._restrictions.setdefault((site, market), []).append(restriction)
                elif tag == wire.READING_TAG and fields[0] >= earlier_ms.get(entry[:32], 0):
                    latest_ms[entry[:32]] = max(latest_ms.get(entry[:32], 0), fields[0])
                    self._readings.setdefault(entry[:32], []).append((height, fields[0], np.array(fields[1])))
                    if fields[0] % wire.INTERVAL_MS == 0:
                        self._registers_wh[entry[:32], fields[0] // wire.INTERVAL_MS] = np.array(fields[1])

    def select_unruled(self, documents):
        return [document for document in documents if document.height < self.first_ruling_height]

    def list_reading_times_ms(self, key, max_height):
        return [time_ms for height, time_ms, _ in self._readings.get(key, ()) if height <= max_height]

    def get_bid_w(self, site, solve, round_number):
        entry = self._bids.get((site, solve.number, round_number))
        is_valid = entry and self._district.is_entry_signed_by(entry, self._district.sites[site].key)
        return wire.decode_vector(decode(entry[96:])[4]) if is_valid else None

    def get_bounds_w(self, site, height):
        change = self._find_declaration(wire.BOUNDS_TAG, site, height)
        bounds = np.array(change[3] if change else self._district.sites[site].bounds)
        return -bounds[:, 1:], bounds[:, :1]

    def compute_feeder_limits_w(self, feeder, market, solve):
        """Return the draw and the supply limit of each interval, as of the solve's last terms."""
        approved_w, restricted_w = self._district.feeder_limits_w[feeder, market], {}
        for height, first_interval, pairs_w in self._restrictions.get((feeder, market), []):
            if height <= solve.terms_height:
                restricted_w.update(enumerate(pairs_w, first_interval))
        intervals = range(solve.first_interval, solve.first_interval + wire.HORIZON)
        return np.minimum([restricted_w.get(interval, approved_w) for interval in intervals], approved_w).T

    def find_contract_w(self, site, solve):
        """Return a grid connection's import and export limit in the solve's first interval, or None."""
        # After a jump of its clock, an agent may omit the current interval, whose earlier limits stay.
        for height in range(solve.terms_height, 0, -1):
            if (tariff := self._find_declaration(wire.TARIFF_TAG, site, height)) is None:
                break
            if (column := solve.first_interval - tariff[3]) != -1:
                return wire.decode_vector(tariff[5])[:, column % wire.HORIZON]
            if tariff[6] is not None:
                return tariff[6]
        return None

    def find_tariff_limits_w(self, site, solve):
        """Return a grid connection's import and export limit by interval, or None."""
        if (tariff := self._find_declaration(wire.TARIFF_TAG, site, solve.terms_height)) is None:
            return None
        return np.roll(wire.decode_vector(tariff[5]), tariff[3] - solve.first_interval, 1)

    def find_offered_limits_w(self, site, solve):
        """Return the import and the export limit by interval, or None unless the tariff is an offer."""
        tariff = self._find_declaration(wire.TARIFF_TAG, site, solve.terms_height)
        return self.find_tariff_limits_w(site, solve) if tariff and any(tariff[9:10]) else None

    def has_price_range(self, site, solve):
        """Whether the prices of the site's tariff only bound its marginal cost, as with several grids."""
        return any(self._find_declaration(wire.TARIFF_TAG, site, solve.terms_height)[11:13])

    def list_import_prices(self, interval, max_height):
        """Return the interval's import price in each tariff up to `max_height`."""
        tariffs = (
            decode(entry[96:])
            for (tag, _), declarations in self._declarations.items()
            for height, entry in declarations
            if tag == wire.TARIFF_TAG and height <= max_height
        )
        return [int(wire.decode_vector(item[4])[0, (interval - item[3]) % wire.HORIZON]) for item in tariffs]

    def compute_held_w(self, row, previous_row, height):
        """The last schedule where it reaches, and beyond it the fallback or else its own daily repeat."""
        intervals = row.first_interval + np.arange(wire.HORIZON)
        power_w, is_covered = np.zeros_like(row.power_w), np.zeros(wire.HORIZON, bool)
        if previous_row:
            offsets = intervals - previous_row.first_interval
            power_w, is_covered = previous_row.power_w[:, offsets % wire.HORIZON], offsets < wire.HORIZON
        if fallback := self._find_declaration(wire.FALLBACK_TAG, row.site, height):
            fallback_w = wire.decode_vector(fallback[4])[:, (intervals - fallback[3]) % wire.HORIZON]
            power_w = np.where(is_covered, power_w, fallback_w)
        return power_w

    def compute_metered_wh(self, site, interval):
        """Return the net energy by market, or None without a reading at each end of `interval`."""
        key = self._district.sites[site].meter_key
        start_wh, end_wh = (self._registers_wh.get((key, i)) for i in (interval, interval + 1))
        if start_wh is None or end_wh is None:
            return None
        steps_wh = (end_wh - start_wh) % wire.REGISTER_MODULUS
        return (steps_wh[::2] - steps_wh[1::2]).tolist()

    def compute_checked_wh(self, key, document):
        """Return a meter's net energy in the interval of `document`; None unless that is measured."""
        steps_wh, _ = self.measure_interval(key, document.interval, document)
        return steps_wh[::2] - steps_wh[1::2] if self.is_measured(key, document) else None

    def is_measured(self, key, document):
        """Whether short spans cover the interval of `document` when it is billed."""
        spans = [span for span in self.list_spans(key, document) if not span.is_long]
        return sum(span.cut_interval(document.interval)[1] for span in spans) == wire.INTERVAL_MS

    def list_spans(self, key, document):
        if (arguments := (key, document.interval, document.height)) not in self._spans:
            self._spans = {arguments: self._list_spans(*arguments)}
        return self._spans[arguments]

    def _list_spans(self, key, interval, max_height):
        """Return the spans between adjacent readings that the bills up to `interval` have used."""
        samples, is_confirmed, start_ms = {}, False, interval * wire.INTERVAL_MS
        for height, time_ms, registers_wh in self._readings.get(key, ()):
            if height <= max_height:
                samples.setdefault(time_ms, registers_wh)
                is_confirmed |= self._times_ms[height] - time_ms <= wire.INTERVAL_MS
        spans = [
            Span(earlier_ms, later_ms, (samples[later_ms] - samples[earlier_ms]) % wire.REGISTER_MODULUS)
            for earlier_ms, later_ms in pairwise(sorted(samples) if is_confirmed else ())
        ]
        if len(spans) > 1 and spans[-1].start_ms >= start_ms and spans[-1].is_jump(spans[-2], samples):
            spans.pop()
        latest_ms = start_ms + wire.INTERVAL_MS
        spans[1:] = [span._replace(is_outage=span.detect_outage(last)) for last, span in pairwise(spans)]
        return [span for span in spans if not span.is_long or span.end_ms <= latest_ms]

    def measure_interval(self, key, interval, document):
        """Return the energy by register in the spans up to `document`, and their covered time."""
        energy_wh, covered_ms = np.zeros(4, np.int64), 0
        for span in self.list_spans(key, document):
            steps_wh, overlap_ms = span.cut_interval(interval)
            energy_wh, covered_ms = energy_wh + steps_wh, covered_ms + overlap_ms
        return energy_wh, covered_ms

    def list_grid_terms(self, site, interval, max_height):
        """Return each tariff's height, its first solve, and the interval's terms.

        Those are the prices, the limits, the peak charge, and the supply and draw of its other devices.
        """
        tariffs = []
        for height, entry in self._declarations.get((wire.TARIFF_TAG, site), []):
            if height <= max_height:
                tariff = decode(entry[96:])
                rows = np.vstack(list(map(wire.decode_vector, tariff[4:6])))
                column, charge = (interval - tariff[3]) % wire.HORIZON, None
                if tariff[8]:
                    rate, bases_w, months, masked_base_w = tariff[8]
                    charge = PeakCharge(rate, bases_w[column], months[interval >= months[1]], masked_base_w)
                own_w = wire.decode_vector(tariff[10])[:, column].tolist() if any(tariff[10:11]) else [0, 0]
                tariffs.append((height, tariff[7], [*rows[:, column].tolist(), charge, *own_w]))
        return tariffs

    def project_mean_w(self, key, solve):
        """Return the mean of the solve's first interval at a meter's latest power; None if it is unknown."""
        end_ms = (solve.first_interval + 1) * wire.INTERVAL_MS
        readings = sorted(
            (item[1:] for item in self._readings.get(key, ()) if item[0] <= solve.terms_height),
            key=lambda item: item[0],
        )
        if len(readings) < 2 or (start_wh := self._registers_wh.get((key, solve.first_interval))) is None:
            return None
        (earlier_ms, earlier_wh), (last_ms, last_wh) = readings[-2:]
        so_far_wh, span_wh = (
            (last_wh - item_wh) % wire.REGISTER_MODULUS for item_wh in (start_wh, earlier_wh)
        )
        total_wh = so_far_wh + span_wh * (end_ms - last_ms) / max(last_ms - earlier_ms, 1)
        return 4 * (total_wh[::2] - total_wh[1::2])

    def _find_declaration(self, tag, site, max_height):
        for height, entry in reversed(self._declarations.get((tag, site), [])):
            if height <= max_height and self._district.is_entry_signed_by(
                entry, self._district.sites[site].key
            ):
                return decode(entry[96:])
        return None

"""Measures one site's energy from its readings, by the functions of the provisional and the final run."""

from bisect import bisect_left
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from gridquorum.audit.statement.records import AcceptedReading, BilledDay, BilledInterval, Records
from gridquorum.market.core.arrays import Mask
from gridquorum.market.metering.anchors import record_adjustments
from gridquorum.market.metering.billed_meters import list_anchors, load_meters
from gridquorum.market.metering.installations import Anchors, Installations
from gridquorum.market.metering.measurement import Measurement, combine_series, measure_installations
from gridquorum.market.metering.pages import READING_SIZE, add_readings, limit_pages
from gridquorum.market.metering.series import Series
from gridquorum.market.metering.window import Window
from gridquorum.market.reconciliation.substitution import find_continued_gaps
from gridquorum.market.settlement.provisional_run import get_window, reset_anchors
from gridquorum.protocol.billed_meters import Anchor, BilledMeter
from gridquorum.protocol.changes import TimedMeterExchange
from gridquorum.protocol.final_bills import Quality
from gridquorum.protocol.members import Members
from gridquorum.protocol.payloads import get_offsets_wh
from gridquorum.protocol.units import INTERVAL_MS, MARKET_COUNT, QWH_PER_WH, Int64Array


class Energy(NamedTuple):
    """By interval and market."""

    net_wh: Int64Array
    # If not, other meters have determined the value, and it is the bill's.
    is_own: Mask


class DayEnergy(NamedTuple):
    intervals: Energy
    # By market. A grid connection's late energy is its bill's.
    late_wh: Int64Array
    late_prices: Int64Array
    weights_wh: Int64Array
    # By installation: those with which the next day must begin. A grid connection has none.
    anchors: dict[int, tuple[Anchor, ...]]
    # By interval and market, as in Series. None without a member's meter.
    is_lost: Mask | None = None


class EnergyMeter:
    """A grid connection's readings are interpolated by its members' flow, which it cannot read."""

    def __init__(self, members: Members, site: int, records: Records) -> None:
        self._records, self._is_grid = records, members.sites[site].is_grid_connection
        self._readings = sorted(records.readings, key=_get_time_ms)
        # By the time in each service record: the block in which it has taken effect.
        self._service_heights = {
            change.time_ms: change.service_height
            for applied in members.changes
            if isinstance(change := applied.change, TimedMeterExchange)
            and members.get_meter_index(change.meter) == site
        }

    def measure_interval(self, interval: BilledInterval, meters: Sequence[BilledMeter]) -> Energy:
        """Use the readings that had arrived at the provisional bill."""
        billed_wh, window = np.array([interval.bill.metered_wh]), get_window(interval.bill.interval)
        if not meters:
            return Energy(0 * billed_wh, np.ones_like(billed_wh, np.bool_))
        installations, anchors = load_meters(meters)
        readings = self._select_readings(window, interval.height)
        measured = self._measure(
            meters, installations, reset_anchors(installations, anchors, window), window, readings
        )
        series = _combine_installations(measured)
        is_own = self._find_own_values(meters, series, window, readings)[-1:]
        return Energy(np.where(is_own, series.net_wh[0].T[-1:], billed_wh), is_own)

    def measure_day(self, day: BilledDay, earlier_cutoff_height: int) -> DayEnergy:
        """Take from the bill only the values that it marks as changed by other meters."""
        bill, window = day.bill, Window(day.day.intervals.start, len(day.day.intervals))
        billed_wh = np.array([item.metered_wh for item in bill.energies]).T
        late_wh, late_prices = np.array(
            [(item.late_wh, item.late_price_micros_per_kwh) for item in bill.energies]
        ).T
        if not bill.meters:
            return DayEnergy(
                Energy(0 * billed_wh, np.ones_like(billed_wh, np.bool_)),
                0 * late_wh,
                late_prices,
                0 * late_wh,
                {},
            )
        # The readings of earlier days that their runs did not have.
        readings = [
            item
            for item in self._readings[: self._find_reading(window.start_ms)]
            if earlier_cutoff_height < item.height <= day.day.cutoff_height
        ] + self._select_readings(window, day.day.cutoff_height)
        readings += self._select_next_readings(window, day.day.cutoff_height)
        installations, anchors = load_meters(bill.meters)
        measured = self._measure(bill.meters, installations, anchors, window, readings)
        series = _combine_installations(measured)
        own_wh, gross_wh, qualities = (item[0].T[: window.billed_count] for item in series[:3])
        is_own = self._find_own_values(bill.meters, series, window, readings)
        billed_qualities = np.array([list(item.qualities) for item in bill.energies]).T
        # Other meters may remove a glitch, but may not replace what valid readings have measured.
        is_own &= billed_qualities != Quality.REPAIRED
        is_own &= (billed_qualities != Quality.SUBSTITUTED) | (qualities <= Quality.MEASURED)
        energy = Energy(np.where(is_own, own_wh, billed_wh), is_own)
        if self._is_grid:
            return DayEnergy(energy, late_wh, late_prices, 0 * late_wh, {})
        changes_wh, is_added = (energy.net_wh - own_wh).T[None], (qualities == Quality.ESTIMATED).T
        # The balances may move energy between the late energy and its gap. The next anchors check their sum.
        own_late_wh, moved_wh = measured.late_wh.sum(0), changes_wh * ~is_added
        is_gap = find_continued_gaps(series, own_late_wh[None])[0].T
        is_moved = (is_gap[: window.billed_count] & ~is_own).any(0) | is_gap[window.billed_count]
        late_wh = np.where(is_moved, late_wh, own_late_wh)
        moved_wh[..., 0] += late_wh - own_late_wh
        anchors = record_adjustments(installations, measured.anchors, window, moved_wh, changes_wh * is_added)
        # An estimated interval can have both kinds of change, which the bill does not tell apart.
        is_ambiguous = ((changes_wh * is_added).any(2) & (changes_wh * ~is_added).any(2)).any()
        known_anchors = zip((meter.installation for meter in bill.meters), list_anchors(anchors), strict=True)
        weights_wh = (gross_wh - np.abs(own_wh) + np.abs(energy.net_wh)).sum(0)
        # Of two installations with equal magnitudes, the later one sets the price.
        greatest = len(bill.meters) - 1 - np.abs(measured.late_wh[::-1]).argmax(0)
        return DayEnergy(
            energy,
            late_wh,
            measured.late_prices[greatest, range(MARKET_COUNT)],
            np.maximum(weights_wh, qualities.any(0)),
            {} if is_ambiguous else dict(known_anchors),
            series.is_lost[0].T,
        )

    def _measure(
        self,
        meters: Sequence[BilledMeter],
        installations: Installations,
        anchors: Anchors,
        window: Window,
        readings: Sequence[AcceptedReading],
    ) -> Measurement:
        owners = [
            (index, item.reading)
            for item in readings
            if (index := self._find_meter(meters, item)) is not None
        ]
        indexes = np.array([index for index, _ in owners], np.int64)
        rows = np.array(
            [(item.time_ms, *item.registers_wh, *get_offsets_wh(item)) for _, item in owners],
            np.int64,
        )
        bases_wh = installations.page_bases_wh[indexes]
        pages = add_readings({}, window.first_interval, indexes, rows.reshape(-1, READING_SIZE), bases_wh)
        pages = limit_pages(pages, window.first_interval + len(window.indexes), np.arange(len(meters)))
        priors_wh, prices = np.zeros((2, len(meters), MARKET_COUNT, len(window.indexes)), np.int64)
        intervals = range(window.first_interval, window.first_interval + len(window.indexes))
        for _, summary, bill in self._records.select_intervals(intervals):
            column = bill.interval - window.first_interval
            priors_wh[..., column] = [power_w // QWH_PER_WH for power_w in bill.scheduled_w]
            prices[..., column] = (bill.feeder_prices or summary).prices_micros_per_kwh
        # The limits only bound the slack, which no bill shows.
        limits_wh, positions = np.zeros((len(meters), MARKET_COUNT, 2), np.int64), np.arange(len(meters))
        return measure_installations(
            pages, installations, anchors, positions, window, priors_wh, limits_wh, prices
        )

    def _select_readings(self, window: Window, last_height: int) -> list[AcceptedReading]:
        end_ms = window.start_ms + (len(window.indexes) + 1) * INTERVAL_MS
        readings = self._readings[self._find_reading(window.start_ms) : self._find_reading(end_ms)]
        return [item for item in readings if item.height <= last_height]

    def _select_next_readings(self, window: Window, last_height: int) -> list[AcceptedReading]:
        """Return each key's first reading after those of `_select_readings`."""
        start = self._find_reading(window.start_ms + (len(window.indexes) + 1) * INTERVAL_MS)
        readings = reversed(self._readings[start:])
        return list({item.key: item for item in readings if item.height <= last_height}.values())

    def _find_reading(self, time_ms: int) -> int:
        return bisect_left(self._readings, time_ms, key=_get_time_ms)

    def _find_meter(self, meters: Sequence[BilledMeter], item: AcceptedReading) -> int | None:
        """A record does not move the readings that have arrived before it, even if they follow its time."""
        time_ms = item.reading.time_ms
        indexes = [
            index
            for index, meter in enumerate(meters)
            if meter.key == item.key
            and meter.start_ms <= time_ms
            and (time_ms <= meter.end_ms or item.height < self._service_heights.get(meter.end_ms, 0))
        ]
        choose = min if item.height < self._service_heights.get(time_ms, 0) else max
        return choose(indexes, default=None)

    def _find_own_values(
        self,
        meters: Sequence[BilledMeter],
        series: Series,
        window: Window,
        readings: Sequence[AcceptedReading],
    ) -> Mask:
        """Return by billed interval and market whether the measurement needs no other meter."""
        if not self._is_grid:
            return np.ones((window.billed_count, MARKET_COUNT), np.bool_)
        boundaries_ms = window.start_ms + INTERVAL_MS * np.arange(window.billed_count + 1)
        is_exact = np.isin(boundaries_ms, [item.reading.time_ms for item in readings])[:, None].repeat(
            MARKET_COUNT, 1
        )
        is_exact[1:] &= ~series.is_inexact[0].T[: window.billed_count]
        is_exact[0] &= all(anchor.time_ms == window.start_ms for meter in meters for anchor in meter.anchors)
        is_installed = [
            (meter.start_ms <= boundaries_ms[:-1]) & (boundaries_ms[1:] < meter.end_ms) for meter in meters
        ]
        is_measured = series.quality[0].T[: window.billed_count] == Quality.MEASURED
        return np.asarray(is_exact[:-1] & is_exact[1:] & is_measured & np.any(is_installed, 0)[:, None])


def _combine_installations(measured: Measurement) -> Series:
    return combine_series(measured.series, np.zeros(len(measured.late_wh), np.int64), 1)


def _get_time_ms(item: AcceptedReading) -> int:
    return item.reading.time_ms

"""Selects the bills that are in force for a period, and recomputes each from the site's own data."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from gridquorum.audit.statement.amounts import (
    TRADE_KEYS,
    Amounts,
    compute_day_amounts,
    compute_limit_amounts,
    compute_own_amounts,
    create_billed_position,
    finalize_interval,
    get_parameters,
    sum_lines,
)
from gridquorum.audit.statement.energy import DayEnergy, Energy, EnergyMeter
from gridquorum.audit.statement.readings import ReadingSpan
from gridquorum.audit.statement.records import BilledDay, BilledInterval, Records
from gridquorum.audit.statement.trades import iterate_positions
from gridquorum.market.settlement.positions import Position
from gridquorum.market.settlement.provisional_run import get_window
from gridquorum.protocol.billed_meters import Anchor, BilledMeter
from gridquorum.protocol.bills import Bill, LineKind
from gridquorum.protocol.members import Members
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, MARKET_COUNT


def _continues_anchors(meter: BilledMeter, anchors: tuple[Anchor, ...]) -> bool:
    """`anchors` end the previous day. They may hold opening registers that readings have since refuted."""
    corrected = tuple(
        replace(anchor, registers_wh=opening_wh) if anchor.time_ms == meter.start_ms else anchor
        for anchor, opening_wh in zip(anchors, meter.opening_registers_wh, strict=True)
    )
    return meter.anchors in (anchors, corrected)


class CheckedInterval(NamedTuple):
    # In a final day, as `finalize_interval` returns it.
    billed: BilledInterval
    # Only the lines that the site can recompute. The energy is by market, and None where it cannot.
    expected_amounts: Amounts
    expected_wh: Sequence[int | None] = (None,) * MARKET_COUNT
    # Whether something cannot be recomputed, because of earlier rules or of data that the site cannot read.
    is_partial: bool = True


class CheckedDay(NamedTuple):
    """What a final bill has beyond its intervals' lines."""

    billed: BilledDay
    # The day's first interval in which the site was a member. A period with it has the day's lines.
    interval: int
    amounts: Amounts
    expected_amounts: Amounts


@dataclass
class Recomputation:
    intervals: list[CheckedInterval] = field(default_factory=list)
    days: list[CheckedDay] = field(default_factory=list)
    # What contradicts the site's other bills, beside its amounts and energies.
    inconsistencies: list[str] = field(default_factory=list)
    # Where a reading that was not read could explain a difference.
    suspect_spans: set[ReadingSpan] = field(default_factory=set)


def recompute_bills(members: Members, site: int, records: Records, period: range) -> Recomputation:
    return _Recomputer(members, site, records).check_period(period)


class _Recomputer:
    def __init__(self, members: Members, site: int, records: Records) -> None:
        self._members, self._site, self._records = members, site, records
        self._meter, self._result = EnergyMeter(members, site, records), Recomputation()
        earlier_trades = (trade for trade in records.trades if trade.height < records.earlier_rules_height)
        traded_end = max((trade.summary.first_interval + HORIZON for trade in earlier_trades), default=0)
        self._first_replayed_interval = max(traded_end, records.first_readable_interval)

    def check_period(self, period: range) -> Recomputation:
        records, result = self._records, self._result
        energies = dict(self._measure_days())
        # By interval. A final day's have its energy.
        bills = {item.bill.interval: item for item in records.intervals}
        for day in records.days:
            for item in records.select_intervals(day.day.intervals):
                bills[item.bill.interval] = finalize_interval(self._members, item, day)
            checked = self._check_day(day, energies.get(day.height), bills)
            result.days += [checked] if checked.interval in period else []
        days = {interval: day for day in records.days for interval in day.day.intervals}
        selected, meters = records.select_intervals(period), self._list_meters()
        positions = iterate_positions(self._members, self._site, records.trades, selected)
        for item, position in zip(selected, positions, strict=True):
            interval, energy = item.bill.interval, None
            if not item.summary.is_provisional:
                result.intervals.append(CheckedInterval(item, self._derive_escrow_lines(item.bill)))
                continue
            if (final_day := days.get(interval)) is None:
                energy = self._measure_interval(item, meters[interval])
            elif (day_energy := energies.get(final_day.height)) is not None:
                index = interval - final_day.bill.first_interval
                energy = Energy._make(values[index : index + 1] for values in day_energy.intervals)
            result.intervals.append(
                self._check_interval(bills[interval], position, get_parameters(self._members, item), energy)
            )
        return result

    def _list_meters(self) -> dict[int, Sequence[BilledMeter] | None]:
        meters_by_interval, meters = dict[int, Sequence[BilledMeter] | None](), None
        for _, _, bill in self._records.intervals:
            meters_by_interval[bill.interval] = meters = meters if bill.meters is None else bill.meters
        return meters_by_interval

    def _measure_interval(self, item: BilledInterval, meters: Sequence[BilledMeter] | None) -> Energy | None:
        window = get_window(item.bill.interval)
        if meters is None or window.first_interval < self._records.first_measurable_interval:
            return None
        energy = self._meter.measure_interval(item, meters)
        if tuple(energy.net_wh[0].tolist()) != item.bill.metered_wh:
            self._result.suspect_spans.add(ReadingSpan(window.start_ms, item.height))
        return energy

    def _measure_days(self) -> Iterator[tuple[int, DayEnergy]]:
        """Yield by height the days that the site can measure."""
        records = self._records
        cutoff_heights = [records.earlier_cutoff_height, *(item.day.cutoff_height for item in records.days)]
        for index, day in enumerate(records.days):
            if day.day.intervals.start < records.first_measurable_interval or not self._has_terms(day):
                continue
            energy = self._meter.measure_day(day, cutoff_heights[index])
            is_continued = all(
                _continues_anchors(meter, energy.anchors.get(meter.installation, meter.anchors))
                for following in records.days[index + 1 : index + 2]
                for meter in following.bill.meters
                # A later one may yet get its opening registers.
                if meter.start_ms < following.bill.first_interval * INTERVAL_MS
            )
            if not is_continued:
                self._result.inconsistencies.append(
                    f"the next day does not begin where the final bill of height {day.height} ends"
                )
            billed = [(list(item.metered_wh), item.late_wh, item.weight_wh) for item in day.bill.energies]
            columns = energy.intervals.net_wh.T, energy.late_wh, energy.weights_wh
            if not is_continued or billed != list(zip(*(item.tolist() for item in columns), strict=True)):
                self._result.suspect_spans.add(
                    ReadingSpan(day.day.intervals.start * INTERVAL_MS, day.day.cutoff_height)
                )
            yield day.height, energy

    def _has_terms(self, day: BilledDay) -> bool:
        """A join may name an earlier time, whose intervals then have energy but no provisional bill."""
        unbilled_count = len(day.day.intervals) - len(self._records.select_intervals(day.day.intervals))
        return bool(day.bill.energies) and not any(
            any(item.qualities[:unbilled_count]) for item in day.bill.energies
        )

    def _check_interval(
        self, billed: BilledInterval, position: Position, parameters: MarketParameters, energy: Energy | None
    ) -> CheckedInterval:
        _, summary, bill = billed
        amounts: Amounts = {}
        if is_replayed := bill.interval >= self._first_replayed_interval:
            amounts |= zip(TRADE_KEYS, position.traded_micros[0].tolist(), strict=True)
            is_member = not self._members.sites[self._site].is_grid_connection
            has_row = is_member and position.row_count > 0 and not summary.is_fee_waived
        else:
            position, has_row = create_billed_position(billed), bill.has_row
        if energy is None:
            return CheckedInterval(billed, amounts)
        net_wh = energy.net_wh[0].tolist()
        amounts |= compute_own_amounts(billed, position, has_row, parameters, net_wh, bill.is_blackout)
        expected_wh = np.where(energy.is_own[0], net_wh, np.array(None)).tolist()
        return CheckedInterval(billed, amounts, expected_wh, not is_replayed)

    def _check_day(
        self, day: BilledDay, energy: DayEnergy | None, bills: dict[int, BilledInterval]
    ) -> CheckedDay:
        intervals, first = day.day.intervals, self._records.intervals[:1]
        interval_amounts = sum_lines(
            [line for interval in intervals if interval in bills for line in bills[interval].bill.lines]
        )
        amounts = sum_lines(day.bill.lines)
        for key, amount_micros in interval_amounts.items():
            amounts[key] = amounts.get(key, 0) - amount_micros
        expected_amounts: Amounts = dict.fromkeys(TRADE_KEYS, 0)
        if energy is not None:
            expected_amounts |= compute_day_amounts(day, energy)
            expected_amounts |= compute_limit_amounts(
                self._members, day, energy, self._records.select_intervals(intervals)
            )
        interval = intervals.start
        if first and not self._members.has_leaf(self._site, first[0].summary.previous_height):
            interval = min(max(interval, first[0].bill.interval), intervals[-1])
        return CheckedDay(day, interval, amounts, expected_amounts)

    def _derive_escrow_lines(self, bill: Bill) -> Amounts:
        """Under earlier rules too, the stored balances must follow from the lines."""
        amounts: Amounts = {}
        for _, _, previous in self._records.select_intervals(range(bill.interval - 1, bill.interval)):
            amounts[LineKind.HELD, None] = bill.held_micros - previous.held_micros
            amounts[LineKind.DEPOSIT, None] = (
                0 if bill.account else bill.deposit_micros - previous.deposit_micros
            )
        return amounts

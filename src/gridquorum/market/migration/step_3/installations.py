"""Turns the meters' unsettled spans and open estimates into installations, anchors and readings.

Rules 3 kept the steps between readings, and only the latest registers. Going back from those gives the
readings again. The earliest is the anchor, and the estimates since then are what has been billed beyond it.
So the final runs bill exactly the energy that rules 3 had left: the registers' advance less the estimates.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import Final, NamedTuple

import numpy as np

from gridquorum.market.migration import layout_3
from gridquorum.market.migration.tables_3 import EstimateColumns as Estimate
from gridquorum.market.migration.tables_3 import MeterColumns as Meter
from gridquorum.market.migration.tables_3 import SpanColumns as Span
from gridquorum.protocol.encoding import MAX_COUNTER
from gridquorum.protocol.genesis import UNUSABLE_KEY
from gridquorum.protocol.members import Members
from gridquorum.protocol.registers import MAX_RESOLUTION_WH, NARROW_REGISTER_MODULUS, REGISTER_COUNT
from gridquorum.protocol.units import INTERVAL_MS, MARKET_COUNT, Int64Array

# The values of rules 4.
NEVER_MS: Final = MAX_COUNTER
DEFAULT_SAMPLE_AGE_MS: Final = 1_000
# The values of rules 3.
_ASSUMED_RESOLUTION_WH: Final = 1_000
_MAX_RESOLUTION_FACTOR: Final = 1_000
_DEBITED: Final = -1
_NO_READINGS: Final = np.zeros((0, 1 + REGISTER_COUNT), np.int64)


class Backlog(NamedTuple):
    """What was billed for the time from `start_ms` to the first open interval. Arrays are by market."""

    start_ms: int
    billed_wh: Int64Array
    # By the intervals that it covers; 0 if no reading can change it.
    price_sums: Int64Array
    price_count: int


class Installation(NamedTuple):
    meter: int
    # UNUSABLE_KEY if no further reading can arrive.
    key: bytes
    end_ms: int
    rating_w: list[int]
    resolutions_wh: list[int]
    # The rows have a time and four registers.
    readings: Int64Array
    # At `backlog.start_ms`.
    opening_registers_wh: list[int] | None
    backlog: Backlog


class _Chain(NamedTuple):
    """Consecutive readings of one set of registers, which may be negative here."""

    key: bytes
    end_ms: int
    readings: Int64Array
    # Of the meter table.
    row: Int64Array


class _MeterRecords(NamedTuple):
    """The rows of one meter."""

    spans: Int64Array
    estimates: Int64Array
    transfers: Int64Array
    spike_terms: Int64Array


def iterate_installations(
    members: Members, accounts: layout_3.Accounts, prices: Sequence[int]
) -> Iterator[Installation]:
    """Yield them by meter, and then by time. `prices` are those of the first open interval."""
    metering, open_ms = accounts.metering, accounts.unsettled_interval * INTERVAL_MS
    retired_by_meter = defaultdict(list)
    for key, retired in metering.retired_meters.items():
        retired_by_meter[members.get_meter_index(retired.number)].append((key, retired))
    tables = (
        _list_unbilled_spans(metering, open_ms),
        metering.usage.estimates,
        metering.transfers.pending,
        metering.transfers.terms,
    )
    groups = zip(*(_group_rows(table, len(metering.meters)) for table in tables), strict=True)
    for meter, records in enumerate(map(_MeterRecords._make, groups)):
        row, covered_ms = metering.table[meter], int(metering.usage.covered_until_ms[meter])
        departure = members.unmetered_intervals.get(meter)
        departure_ms = NEVER_MS if departure is None else departure * INTERVAL_MS
        start_ms, due_wh, items = int(row[Meter.METERING_START_MS]), _sum_due_energy(records), []
        for chain in _list_chains(metering.meters[meter], row, retired_by_meter[meter], records.spans):
            readings = _remove_spikes(chain.readings, records.transfers)
            # A lower anchor adds to the registers' advance, although that energy is billed.
            due_wh -= _get_net_wh((chain.readings - readings)[:1, 1:].sum(0))
            chain = chain._replace(end_ms=min(chain.end_ms, departure_ms), readings=readings)
            items.append(_anchor_chain(meter, chain, records.estimates, start_ms, covered_ms, open_ms))
            start_ms = chain.end_ms
        if due_wh.any():
            # An installation without any time, so that the first day bills this as late energy in any case.
            yield items[0]._replace(
                key=UNUSABLE_KEY,
                end_ms=open_ms,
                readings=_NO_READINGS,
                opening_registers_wh=[0] * REGISTER_COUNT,
                backlog=Backlog(open_ms, -due_wh, _get_due_prices(records, prices), 1),
            )
        yield from items


def _anchor_chain(
    meter: int, chain: _Chain, estimates: Int64Array, start_ms: int, covered_ms: int, open_ms: int
) -> Installation:
    """`chain` counts from `start_ms` on. Readings have skipped any estimate before `covered_ms`."""
    readings = _cut_readings(chain.readings[start_ms <= chain.readings[:, 0]], chain.end_ms)
    readings[:, 1:] += NARROW_REGISTER_MODULUS * (readings[:, 1:] < 0)
    has_opening = len(readings) > 0 and readings[0, 0] <= max(start_ms, open_ms)
    anchor_ms = min(int(readings[0, 0]) if has_opening else max(start_ms, covered_ms), chain.end_ms)
    return Installation(
        meter,
        chain.key,
        chain.end_ms,
        chain.row[Meter.RATINGS_W :][:MARKET_COUNT].tolist(),
        infer_resolutions_wh(chain.row),
        readings,
        readings[0, 1:].tolist() if has_opening else None,
        _sum_estimates(estimates, anchor_ms, min(chain.end_ms, open_ms)),
    )


def _cut_readings(readings: Int64Array, end_ms: int) -> Int64Array:
    """A span across a departure counts in proportion to its time before `end_ms`."""
    count = int(np.searchsorted(readings[:, 0], end_ms, "right"))
    if count in (0, len(readings)):
        return readings[:count]
    earlier, later = readings[count - 1 : count + 1].astype(object)
    last = earlier + (later - earlier) * (end_ms - earlier[0]) // (later[0] - earlier[0])
    return np.vstack((readings[:count], last.astype(np.int64)))


def infer_resolutions_wh(row: Int64Array) -> list[int]:
    """Return by register the resolution that the gap tests of rules 3 assumed for the meter with `row`."""
    resolutions_wh = np.gcd.reduce(row[Meter.RESOLUTIONS_WH : Meter.EXCESSES_WH].reshape(MARKET_COUNT, 2), 1)
    limits_wh = row[Meter.RATINGS_W :][:MARKET_COUNT].clip(1, MAX_RESOLUTION_WH)
    # An idle meter's divisor is its register's value, which is only a multiple of the resolution.
    idle_wh = _MAX_RESOLUTION_FACTOR * np.gcd(resolutions_wh, MAX_RESOLUTION_WH)
    limits_wh = np.where(resolutions_wh > limits_wh, np.minimum(limits_wh, idle_wh), limits_wh)
    resolutions_wh = np.minimum(np.where(resolutions_wh, resolutions_wh, _ASSUMED_RESOLUTION_WH), limits_wh)
    return list(map(int, resolutions_wh.repeat(2)))


def _list_unbilled_spans(metering: layout_3.Metering, open_ms: int) -> Int64Array:
    """Return them in the order of time. Of a span across `open_ms`, the earlier part may be billed."""
    no_spans = np.zeros((0, Span.COLUMN_COUNT), np.int64)
    spans = np.vstack((no_spans, *metering.usage.span_batches))
    is_cut = (spans[:, Span.START_MS] < open_ms) & (open_ms < spans[:, Span.END_MS])
    is_cut &= metering.usage.covered_until_ms[spans[:, Span.METER]] >= open_ms
    for index in np.flatnonzero(is_cut):
        start_ms, end_ms = spans[index, [Span.START_MS, Span.END_MS]].tolist()
        steps_wh = spans[index, Span.STEPS_WH].astype(object)
        spans[index, Span.STEPS_WH] = steps_wh - steps_wh * (open_ms - start_ms) // (end_ms - start_ms)
        spans[index, Span.START_MS] = open_ms
    spans = np.vstack((spans, *(hold.spans for hold in metering.holds.values())))
    return spans[np.argsort(spans[:, Span.START_MS], kind="stable")]


def _group_rows(table: Int64Array, meter_count: int) -> list[Int64Array]:
    """The first column of `table` is the meter."""
    table = table[np.argsort(table[:, 0], kind="stable")]
    return np.split(table, np.searchsorted(table[:, 0], np.arange(1, meter_count)))


def _list_chains(
    meter: layout_3.Meter,
    row: Int64Array,
    retired_meters: Sequence[tuple[bytes, layout_3.RetiredMeter]],
    spans: Int64Array,
) -> list[_Chain]:
    """Return them in the order of time. A service record ends a chain, as does an unset register."""
    starts_ms, ends_ms = spans[:, Span.START_MS], spans[:, Span.END_MS]
    breaks = 1 + np.flatnonzero((starts_ms[1:] != ends_ms[:-1]) | (starts_ms[1:] == meter.service_time_ms))
    runs = {
        int(ends_ms[stop - 1]): spans[start:stop]
        for start, stop in pairwise([0, *breaks.tolist(), len(spans)] if len(spans) else [])
    }

    def create_chain(key: bytes, end_ms: int, row: Int64Array, min_ms: int = 0) -> _Chain:
        if (base_ms := int(row[Meter.BASE + Meter.TIME_MS])) == Meter.NO_SAMPLE_MS:
            return _Chain(key, end_ms, _NO_READINGS, row)
        run = runs.pop(base_ms, spans[:0]) if base_ms > min_ms else spans[:0]
        registers_wh = row[Meter.BASE + Meter.REGISTERS_WH :][:REGISTER_COUNT]
        return _Chain(key, end_ms, _rewind_registers(run, base_ms, registers_wh), row)

    key, chains = (
        meter.card.key,
        [create_chain(key, item.end_ms, item.table[0]) for key, item in retired_meters],
    )
    if rebase_ms := int(row[Meter.REBASE_MS]):
        # The meter's queue has not reached its service record yet.
        chains += [create_chain(key, rebase_ms, row), _Chain(key, NEVER_MS, _NO_READINGS, row)]
    else:
        chains.append(create_chain(key, NEVER_MS, row, meter.service_time_ms))
    for end_ms, run in runs.items():
        # These registers are forgotten, so any that have the same steps will do.
        registers_wh = 1 + np.abs(run[:, Span.STEPS_WH]).sum(0)
        chains.append(_Chain(UNUSABLE_KEY, end_ms, _rewind_registers(run, end_ms, registers_wh), row))
    return sorted(chains, key=lambda chain: chain.end_ms)


def _rewind_registers(spans: Int64Array, end_ms: int, registers_wh: Int64Array) -> Int64Array:
    """Return the readings at the start of each of the consecutive `spans`, and at their end."""
    later_wh = np.vstack((spans[::-1, Span.STEPS_WH].cumsum(0)[::-1], 0 * registers_wh))
    return np.column_stack((np.append(spans[:, Span.START_MS], end_ms), registers_wh - later_wh))


def _remove_spikes(readings: Int64Array, transfers: Int64Array) -> Int64Array:
    """Lower the values that a later step has taken back, since a final run accepts no falling register."""
    readings = readings.copy()
    times_ms, registers_wh = readings[:, 0], readings[:, 1:]
    for transfer in transfers if len(readings) else ():
        spike_end_ms, fall_ms = (transfer[Span.SPIKE_INTERVAL] + 1) * INTERVAL_MS, transfer[Span.END_MS]
        if fall_ms <= times_ms[-1]:
            registers_wh[(spike_end_ms <= times_ms) & (times_ms < fall_ms)] -= transfer[Span.STEPS_WH]
    registers_wh[::-1] = np.minimum.accumulate(registers_wh[::-1])
    return readings


def _sum_due_energy(records: _MeterRecords) -> Int64Array:
    """Return by market the measured energy that no span has, and that is not billed yet."""
    is_debited = records.transfers[:, Span.SPIKE_INTERVAL] == _DEBITED
    transfers_wh = _get_net_wh(records.transfers[is_debited, Span.STEPS_WH].sum(0))
    return np.asarray(records.estimates[:, Estimate.DUE_WH].sum(0) + transfers_wh)


def _get_due_prices(records: _MeterRecords, default_prices: Sequence[int]) -> Int64Array:
    """Return the mean of the intervals that have due energy, or a spike that has been taken back."""
    rows = np.vstack((records.estimates, records.spike_terms))
    has_spike = np.isin(rows[:, Estimate.START_MS] // INTERVAL_MS, records.transfers[:, Span.SPIKE_INTERVAL])
    rows = rows[has_spike | rows[:, Estimate.DUE_WH].any(1)]
    return np.asarray(rows[:, Estimate.PRICES].sum(0) // len(rows) if len(rows) else default_prices)


def _sum_estimates(estimates: Int64Array, start_ms: int, end_ms: int) -> Backlog:
    """Return the part of `estimates` that rules 3 would have replaced by a span between the two times."""
    billed_wh, price_sums, price_count = np.zeros(MARKET_COUNT, object), np.zeros(MARKET_COUNT, np.int64), 0
    for row in estimates:
        uncovered_ms = int(row[Estimate.UNCOVERED_MS])
        overlap_ms = int(min(row[Estimate.END_MS], end_ms) - max(row[Estimate.START_MS], start_ms))
        if (covered_ms := min(overlap_ms, uncovered_ms)) > 0:
            billed_wh += row[Estimate.ESTIMATED_WH].astype(object) * covered_ms // uncovered_ms
            interval_count = -(-covered_ms // INTERVAL_MS)
            price_sums += row[Estimate.PRICES] * interval_count
            price_count += interval_count
    return Backlog(start_ms, billed_wh.astype(np.int64), price_sums, price_count)


def _get_net_wh(registers_wh: Int64Array) -> Int64Array:
    return registers_wh[::2] - registers_wh[1::2]

"""Moves the error of a high register value from the interval of its spike to that of its fall.

The spike's interval may be billed before the register falls, so its terms are kept like an estimate's. Only
the bills of sites get the moved energy. The gap checks and drift keep the readings' own, so that a false
spike hides nothing from them.
"""

from collections.abc import Mapping
from typing import Final

import numpy as np
from msgspec import field

from gridquorum.market.metering import estimates as estimate_rules
from gridquorum.market.metering.advances import CLOCK_HOLD, HOLD, MATCH
from gridquorum.market.metering.deliveries import IntervalEnergy
from gridquorum.market.metering.estimates import (
    DEVIATION_QWH,
    ESTIMATE_COLUMN_COUNT,
    Corrections,
)
from gridquorum.market.metering.meter_table import (
    BASE,
    REGISTER_COUNT,
    RISES_WH,
    SPIKE_TIMES_MS,
    SPIKES_WH,
    TIME_MS,
)
from gridquorum.market.metering.register_checks import MAX_GLITCH_MS
from gridquorum.market.metering.spike_matches import MIN_SPIKE_WH, SPIKE_ENDS_MS
from gridquorum.market.metering.usage import (
    END_MS,
    FIRST_STEP_WH,
    METER,
    SPAN_COLUMN_COUNT,
    START_MS,
    STEPS_WH,
    cut_spans,
    get_net_wh,
)
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import INTERVAL_MS, MARKET_COUNT, QWH_PER_WH, Int64Array

# A transfer is the span that has the fall, with one register's error as its step, and the spike's interval.
SPIKE_INTERVAL: Final = SPAN_COLUMN_COUNT
# Of a transfer that has been taken out of the spike's interval.
_DEBITED: Final = -1
# A spike and its fall are at most this many intervals apart.
MAX_TRANSFER_INTERVAL_COUNT: Final = MAX_GLITCH_MS // INTERVAL_MS + 1
# An interval at 67 MW. The value of a whole queue's transfers then fits int64.
MAX_TRANSFER_WH: Final = 1 << 24
_NO_ROW: Final = -1


class SpikeTransfers(Record, frozen=True):
    """The METER of both arrays is a site."""

    pending: Int64Array = field(default_factory=lambda: np.zeros((0, SPIKE_INTERVAL + 1), np.int64))
    # The settled intervals that have a recent spike and no estimate, with the columns of `estimates.py`.
    terms: Int64Array = field(default_factory=lambda: np.zeros((0, ESTIMATE_COLUMN_COUNT), np.int64))


def add_transfers(old: SpikeTransfers, advances: Int64Array, site_count: int) -> SpikeTransfers:
    """Add the matches of `advances` whose spike and fall are not in one interval."""
    rows, registers = advances[:, MATCH + SPIKE_ENDS_MS : MATCH + SPIKE_ENDS_MS + REGISTER_COUNT].nonzero()
    if not len(rows):
        return old
    advances, indexes = advances[rows], np.arange(len(rows))
    added = np.zeros((len(rows), SPIKE_INTERVAL + 1), np.int64)
    added[:, :FIRST_STEP_WH] = advances[:, :FIRST_STEP_WH]
    added[indexes, FIRST_STEP_WH + registers] = advances[indexes, MATCH + FIRST_STEP_WH + registers]
    added[:, SPIKE_INTERVAL] = (advances[indexes, MATCH + SPIKE_ENDS_MS + registers] - 1) // INTERVAL_MS
    is_added = added[:, SPIKE_INTERVAL] < (added[:, END_MS] - 1) // INTERVAL_MS
    is_added &= (added[:, METER] < site_count) & (advances[:, HOLD] != CLOCK_HOLD)
    is_added &= added[:, STEPS_WH].max(1) <= MAX_TRANSFER_WH
    return SpikeTransfers(np.vstack((old.pending, added[is_added])), old.terms)


def settle_transfers(
    old: SpikeTransfers,
    estimates: Int64Array,
    deliveries: IntervalEnergy,
    site_table: Int64Array,
    unmetered_intervals: Mapping[int, int],
) -> tuple[SpikeTransfers, Int64Array, IntervalEnergy]:
    """Return `estimates` and `deliveries`, which `settle_usage` has made, with the transfers that are due.

    The caller records the bills' terms in the result's rows of this interval.
    """
    interval, corrections = deliveries.interval, deliveries.corrections
    # The estimates that these bills have ended, with their deviations after the correction.
    ended = corrections.estimates.copy()
    ended[:, DEVIATION_QWH] += QWH_PER_WH * corrections.energy_wh
    ended = ended[~np.isin(_compute_keys(ended), _compute_keys(estimates))]
    rows, pending = np.vstack((estimates, old.terms, ended)), old.pending.copy()
    changes_wh, net_wh = np.zeros((len(rows), MARKET_COUNT), np.int64), deliveries.net_wh.copy()
    for transfer in pending:
        site, last_interval = int(transfer[METER]), int(transfer[END_MS] - 1) // INTERVAL_MS
        is_billed = last_interval < unmetered_intervals.get(site, last_interval + 1)
        parts = _take_parts(transfer, interval)
        indexes = [_find_row(rows, site, item) for item, _ in parts if item < interval]
        # All parts or none, or a false fall that is not billed would refund true energy.
        if not is_billed or _NO_ROW in indexes:
            transfer[STEPS_WH] = 0
            continue
        for index, (_, part_wh) in zip(indexes, parts, strict=False):
            changes_wh[index] += part_wh
        net_wh[site] += sum(part_wh for _, part_wh in parts[len(indexes) :])
    is_changed = changes_wh.any(1)
    corrections = _append_corrections(corrections, rows[is_changed], changes_wh[is_changed])
    rows[:, DEVIATION_QWH] += QWH_PER_WH * changes_wh
    return (
        SpikeTransfers(
            pending[pending[:, STEPS_WH].any(1)],
            _select_terms(rows[len(estimates) :], deliveries, site_table),
        ),
        rows[: len(estimates)],
        deliveries._replace(net_wh=net_wh, corrections=corrections),
    )


def _take_parts(transfer: Int64Array, interval: int) -> list[tuple[int, Int64Array]]:
    """Remove in place the energy of `transfer` up to `interval`. Return it as net, by ascending interval."""
    if transfer[SPIKE_INTERVAL] > interval:
        return []
    parts = []
    if transfer[SPIKE_INTERVAL] != _DEBITED:
        parts.append((int(transfer[SPIKE_INTERVAL]), -get_net_wh(transfer[None, STEPS_WH])[0]))
        transfer[SPIKE_INTERVAL] = _DEBITED
    last_interval = min(interval, int(transfer[END_MS] - 1) // INTERVAL_MS)
    for index in range(int(transfer[START_MS]) // INTERVAL_MS, last_interval + 1):
        end_ms = (index + 1) * INTERVAL_MS
        steps_wh = cut_spans(transfer[None], 0, end_ms)
        parts.append((index, get_net_wh(steps_wh)[0]))
        transfer[STEPS_WH] -= steps_wh[0]
        transfer[START_MS] = end_ms
    return parts


def _find_row(rows: Int64Array, site: int, interval: int) -> int:
    time_ms = interval * INTERVAL_MS
    is_found = (rows[:, METER] == site) & (rows[:, START_MS] <= time_ms) & (time_ms < rows[:, END_MS])
    return int(is_found.argmax()) if is_found.any() else _NO_ROW


def _select_terms(old_rows: Int64Array, deliveries: IntervalEnergy, site_table: Int64Array) -> Int64Array:
    """Return those of `old_rows`, and of the intervals that `deliveries` has covered, that have a spike."""
    interval, spike_keys = deliveries.interval, _list_spike_keys(site_table)
    sites = np.flatnonzero(deliveries.uncovered_ms[: len(site_table)] == 0)
    sites = sites[np.isin(_combine_key(sites, interval), spike_keys)]
    added = estimate_rules.create_estimates(sites, interval * INTERVAL_MS, (interval + 1) * INTERVAL_MS)
    added[:, estimate_rules.UNCOVERED_MS] = 0
    return np.vstack((old_rows[np.isin(_compute_keys(old_rows), spike_keys)], added))


def _list_spike_keys(site_table: Int64Array) -> Int64Array:
    """Return the keys of the intervals whose spikes a reading after the base can still match."""
    base_ms = site_table[:, [BASE + TIME_MS]]
    slot_count = SPIKE_TIMES_MS - SPIKES_WH
    ends_ms = np.hstack((site_table[:, SPIKE_TIMES_MS:][:, :slot_count], base_ms.repeat(REGISTER_COUNT, 1)))
    sizes_wh = np.hstack((site_table[:, SPIKES_WH:SPIKE_TIMES_MS], site_table[:, RISES_WH:SPIKES_WH]))
    sites, columns = ((sizes_wh >= MIN_SPIKE_WH) & (base_ms - ends_ms <= MAX_GLITCH_MS)).nonzero()
    return _combine_key(sites, (ends_ms[sites, columns] - 1) // INTERVAL_MS)


def _compute_keys(rows: Int64Array) -> Int64Array:
    return _combine_key(rows[:, METER], rows[:, START_MS] // INTERVAL_MS)


def _combine_key(meters: Int64Array, intervals: Int64Array | int) -> Int64Array:
    return meters << 32 | intervals


def _append_corrections(old: Corrections, rows: Int64Array, energy_wh: Int64Array) -> Corrections:
    """The new corrections neither end nor measure an estimate, and so change no `silent_premium`."""
    padding = (0, len(rows))
    return old._replace(
        estimates=np.vstack((old.estimates, rows)),
        energy_wh=np.vstack((old.energy_wh, energy_wh)),
        is_ended=np.pad(old.is_ended, padding),
        is_measured=np.pad(old.is_measured, padding),
        is_unexpected=np.pad(old.is_unexpected, padding),
    )

"""Finds the correctly signed entries that no earlier block can have retained, by the parent's state.

Executing a fresh entry makes it stale, so that only its signer can produce another one.
"""

from itertools import repeat
from typing import Final, NamedTuple

import numpy as np

from gridquorum.market.core.arrays import Mask, split_rows
from gridquorum.market.core.block import BlockInput
from gridquorum.market.membership.verdicts import is_fresh
from gridquorum.market.metering.metering import is_backlog_reading
from gridquorum.market.metering.readings import find_next_readings
from gridquorum.market.solve.solve import Solve
from gridquorum.market.state import State
from gridquorum.market.transition.declaration_entries import is_declaration_pending
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.entry_table import BidColumns, EntryTable, ReadingColumns
from gridquorum.protocol.payloads import Rejoin, VoteEvidence
from gridquorum.protocol.units import Int64Array

# Of one site in one block: its answer, and a second one that may prove an equivocation.
MAX_FRESH_BID_COUNT: Final = 2


class FreshReadings(NamedTuple):
    """One row per reading, in the block's order."""

    indexes: Int64Array
    meter_numbers: Int64Array
    is_retired: Mask


def find_fresh_bids(state: State, block: BlockInput, is_signed: Mask) -> Mask:
    """Return by entry the bids that admission may accept or use as evidence. `is_signed` is by entry."""
    is_fresh_bid, solve = np.zeros(len(is_signed), np.bool_), state.solve
    if solve is None or not block.closes_round:
        return is_fresh_bid
    bids = block.bids
    is_valid = is_signed[bids.indexes] & state.roster.match_bidding_keys(bids.sites, bids.public_keys)
    is_valid &= (bids.solves == solve.number) & (bids.rounds <= solve.round)
    is_valid &= ~state.round_views.find_abandoned(bids.solves, bids.rounds, bids.views)
    is_new = is_valid & (bids.rounds > solve.tracker.heard_rounds.take(bids.sites, mode="clip"))
    for row in (is_valid & ~is_new).nonzero()[0].tolist():
        is_new[row] = _is_second_answer(solve, block.entries, bids, row)
    (rows,) = is_new.nonzero()
    if len(rows) and np.bincount(bids.sites[rows]).max() > MAX_FRESH_BID_COUNT:
        # As in admission, the latest round comes first, and within a round the block's order decides.
        rows = rows[np.lexsort((-bids.rounds[rows], bids.sites[rows]))]
        sites = bids.sites[rows]
        rows = rows[np.arange(len(rows)) - np.searchsorted(sites, sites) < MAX_FRESH_BID_COUNT]
    is_fresh_bid[bids.indexes[rows]] = True
    return is_fresh_bid


def _is_second_answer(solve: Solve, table: EntryTable, bids: BidColumns, row: int) -> bool:
    """Whether the solve still holds another bid of that site for that round."""
    record, site = solve.bids.rounds.get(bids.rounds.item(row)), bids.sites.item(row)
    if record is None or not record.entries.table_numbers[site]:
        return False
    return record.entries.get_digest(site) != table.get_digest(bids.indexes.item(row))


def find_fresh_readings(state: State, readings: ReadingColumns) -> FreshReadings:
    metering, keys = state.metering, split_rows(readings.public_keys)
    meters = np.fromiter(map(metering.meter_by_key.get, keys, repeat(-1)), np.int64, len(keys))
    is_retired = meters < 0
    is_next = find_next_readings(metering.table, meters, readings) & ~is_retired
    numbers = state.roster.meter_numbers[meters]
    is_backlog, backlog_meters = np.zeros_like(is_retired), []
    for row in np.flatnonzero(is_retired).tolist():
        if is_backlog_reading(metering, keys[row], readings.times_ms[row]):
            is_backlog[row] = True
            backlog_meters.append(metering.retired_meters[keys[row]])
    if backlog_meters:
        table = np.vstack([meter.table for meter in backlog_meters])
        is_next[is_backlog] = find_next_readings(table, np.arange(len(table)), readings.select(is_backlog))
        numbers[is_backlog] = [meter.number for meter in backlog_meters]
    return FreshReadings(readings.indexes[is_next], numbers[is_next], is_retired[is_next])


def is_other_entry_fresh(state: State, entry: Entry) -> bool:
    """`entry` is no bid, reading or ResendRequest."""
    if isinstance(entry.payload, Rejoin | VoteEvidence):
        return is_declaration_pending(state, entry)
    return is_fresh(state.membership.histories, entry)

"""The questions that a validator asks of a state."""

from collections.abc import Collection
from typing import NamedTuple

import numpy as np

from gridquorum.market.balancing.corrections import list_check_times_ms
from gridquorum.market.membership.verdicts import is_fresh
from gridquorum.market.solve.triggers import get_next_solve
from gridquorum.market.state import State
from gridquorum.market.transition.changes import list_change_times_ms
from gridquorum.market.transition.day_end import get_final_step_due_ms
from gridquorum.market.transition.declaration_entries import is_declaration_pending
from gridquorum.market.transition.entries import ACCOUNT_PAYLOAD_TYPES, is_account_entry_pending
from gridquorum.market.transition.interval_end import get_settlement_due_ms
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.merkle import Inclusion
from gridquorum.protocol.payloads import Bid


class OpenRound(NamedTuple):
    solve: int
    round: int
    awaited_sites: frozenset[int]
    # Of the block that opened it.
    view: int = 0
    # The sites that are worth a whole collection window each. None stands for all.
    major_sites: frozenset[int] | None = None
    # The rounds whose requests it repeats, each with its view. A bid for one of them serves as well.
    repeated_rounds: tuple[tuple[int, int], ...] = ()


def get_request(state: State, site: int) -> Inclusion | None:
    """Return None unless a round is open and asks `site`."""
    if (solve := state.solve) is None or (index := solve.leaf_indexes.get(site)) is None:
        return None
    return solve.request_document.get_inclusion(index)


def get_asked_sites(state: State) -> Collection[int]:
    return () if state.solve is None else state.solve.leaf_indexes.keys()


def get_open_round(state: State) -> OpenRound | None:
    if (solve := state.solve) is None:
        return None
    views = state.round_views
    repeated_rounds = tuple((number, views.views[number - 1]) for number in solve.list_repeated_rounds())
    return OpenRound(
        solve.number, solve.round, solve.awaited_sites, views.open_view, solve.major_sites, repeated_rounds
    )


def get_missed_round_counts(state: State) -> dict[int, int]:
    """Return the sites that did not answer the last round, with their counts of consecutive missed rounds."""
    if (solve := state.solve) is None:
        return {}
    tracker = solve.tracker
    counts = solve.round - 1 - np.maximum(tracker.heard_rounds, tracker.skipped_rounds)
    sites = np.flatnonzero(counts > 0)
    return dict(zip(sites.tolist(), counts[sites].tolist(), strict=True))


def get_due_time_ms(state: State) -> int:
    """Return the earliest block time at which an empty block is needed, if no round is open."""
    is_unconfirmed = state.schedule is not None and not state.schedule.is_confirmed
    if state.is_migrated or state.is_solve_deferred or is_unconfirmed:
        return state.time_ms
    # The next block's time counts as that of a correction's result.
    if state.schedule and state.schedule.binding_correction and state.time_ms == state.confirmation_ms:
        return state.time_ms
    if not state.credit.flag_queue.is_empty:
        return state.time_ms
    return min(
        get_next_solve(state, state.time_ms)[0],
        get_settlement_due_ms(state),
        max(get_final_step_due_ms(state), state.time_ms),
        *list_change_times_ms(state),
        *list_check_times_ms(state.balancing, state.time_ms),
    )


def is_pending(state: State, entry: Entry) -> bool:
    """Whether committing this correctly signed entry could still take effect."""
    payload = entry.payload
    if isinstance(payload, Bid):
        return (
            state.solve is not None
            and state.roster.is_bidding_key(payload.site, entry.public_key)
            and state.solve.is_bid_pending(payload)
            and payload.view in (0, *state.round_views.views[payload.round - 1 : payload.round])
        )
    if not is_fresh(state.membership.histories, entry):
        return False
    if isinstance(payload, ACCOUNT_PAYLOAD_TYPES):
        return is_account_entry_pending(state, entry, state.time_ms)
    return is_declaration_pending(state, entry)

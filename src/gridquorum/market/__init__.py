"""The replicated state machine: admission, exchange, metering, demand response and settlement."""

from gridquorum.market.core.block import BlockInput
from gridquorum.market.membership.roster import Roster
from gridquorum.market.migration import migrate_state
from gridquorum.market.state import State, create_state, encode_state, restore_state, verify_snapshot
from gridquorum.market.transition.entry_filter import filter_entries, has_quota
from gridquorum.market.transition.pipeline import execute_block, execute_recovery
from gridquorum.market.transition.queries import (
    OpenRound,
    get_asked_sites,
    get_due_time_ms,
    get_missed_round_counts,
    get_open_round,
    get_request,
    is_pending,
)
from gridquorum.market.transition.sealing import Transition

__all__ = [
    "BlockInput",
    "OpenRound",
    "Roster",
    "State",
    "Transition",
    "create_state",
    "encode_state",
    "execute_block",
    "execute_recovery",
    "filter_entries",
    "get_asked_sites",
    "get_due_time_ms",
    "get_missed_round_counts",
    "get_open_round",
    "get_request",
    "has_quota",
    "is_pending",
    "migrate_state",
    "restore_state",
    "verify_snapshot",
]

"""The state transition of one block, and the questions that a validator asks of a state."""

from typing import NamedTuple

from msgspec import structs

from gridquorum.market.admission import Submission
from gridquorum.market.block import BlockInput, Findings, IndexedEntry
from gridquorum.market.declarations import apply_declarations, is_declaration_pending
from gridquorum.market.exchange import get_starting_prices
from gridquorum.market.lifecycle import advance_solve
from gridquorum.market.roster import Roster
from gridquorum.market.schedule import confirm_schedule
from gridquorum.market.state import State, compute_checkpoint_root, encode_state
from gridquorum.market.triggers import get_next_solve, start_due_solve
from gridquorum.protocol.encoding import Digest, encode_vector64, hash_record
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.merkle import Document
from gridquorum.protocol.outcome import Outcome, Reason
from gridquorum.protocol.payloads import Bid


class Transition(NamedTuple):
    state: State
    outcome: Outcome
    # A published schedule is the first.
    documents: tuple[Document, ...]
    state_root: Digest
    is_checkpoint: bool


class OpenRound(NamedTuple):
    solve: int
    round: int
    awaited_sites: frozenset[int]


def execute_block(state: State, block: BlockInput) -> Transition:
    """No entry can make this raise: an invalid one is rejected with a reason."""
    findings = Findings()
    if state.schedule is not None and not state.schedule.is_confirmed:
        state = structs.replace(state, schedule=confirm_schedule(state.schedule, block.time_ms))
    submissions, declarations = _sort_entries(state.roster, block, findings)
    state = apply_declarations(state, declarations, findings)
    state = advance_solve(state, block, submissions, findings)
    if state.solve is None and findings.solve_end is None:
        state = start_due_solve(state, block)
    return _seal_block(structs.replace(state, time_ms=block.time_ms), block, findings)


def get_requests(state: State) -> Document | None:
    return None if state.solve is None else state.solve.request_document


def get_open_round(state: State) -> OpenRound | None:
    solve = state.solve
    return None if solve is None else OpenRound(solve.number, solve.round, solve.awaited_sites)


def get_due_time_ms(state: State) -> int:
    """Return the earliest block time at which an empty block is needed, if no round is open."""
    if state.schedule is not None and not state.schedule.is_confirmed:
        return state.time_ms
    return get_next_solve(state, state.time_ms)[0]


def is_pending(state: State, entry: Entry) -> bool:
    """Whether committing this correctly signed entry could still change the state."""
    payload = entry.payload
    if isinstance(payload, Bid):
        return (
            state.solve is not None
            and state.roster.is_bidding_key(payload.site, entry.public_key)
            and state.solve.is_bid_pending(payload)
        )
    return is_declaration_pending(state, entry)


def _sort_entries(
    roster: Roster, block: BlockInput, findings: Findings
) -> tuple[list[Submission], list[IndexedEntry]]:
    submissions, declarations = [], []
    for index, entry in enumerate(block.entries):
        payload = entry.payload
        if index in block.forged_indexes:
            findings.reject(index, roster.get_site(entry.public_key), Reason.BAD_SIGNATURE)
        elif not isinstance(payload, Bid):
            declarations.append((index, entry))
        elif roster.is_bidding_key(payload.site, entry.public_key):
            submissions.append(Submission(index, entry, payload))
        else:
            findings.reject(index, roster.get_site(entry.public_key), Reason.WRONG_KEY)
    return submissions, declarations


def _seal_block(state: State, block: BlockInput, findings: Findings) -> Transition:
    outcome = _build_outcome(state, findings)
    # Not in a solve's last block, where encoding the state would delay the schedule.
    is_checkpoint = (
        state.solve is None
        and findings.solve_end is None
        and block.height - state.checkpoint_height >= state.roster.parameters.checkpoint_block_count
    )
    if is_checkpoint:
        state = structs.replace(state, checkpoint_height=block.height)
        root = compute_checkpoint_root(state.roster.district, encode_state(state))
    else:
        context = (block.height, block.term, block.time_ms, block.closes_round, sorted(block.forged_indexes))
        entry_digests = b"".join([entry.digest for entry in block.entries])
        root = hash_record(b"state", (state.root, context, entry_digests, outcome))
    documents = tuple(findings.documents)
    return Transition(structs.replace(state, root=root), outcome, documents, root, is_checkpoint)


def _build_outcome(state: State, findings: Findings) -> Outcome:
    solve, schedule = state.solve, state.schedule
    if solve is not None:
        prices = solve.exchange.requests.prices
    elif schedule is not None:
        prices = schedule.plan.prices
    else:
        prices = get_starting_prices(state.roster.parameters)
    return Outcome(
        encode_vector64(prices),
        None if solve is None else solve.describe(),
        findings.solve_end,
        None if schedule is None else schedule.reference,
        tuple(sorted(findings.rejections, key=lambda rejection: rejection.entry_index)),
        tuple(findings.flags),
    )

"""The end of a block's execution: its outcome, its documents, and the root of its state."""

from typing import Final, NamedTuple

from msgspec import structs

from gridquorum.market.core.block import BlockInput, Findings
from gridquorum.market.credit.cases import Cases
from gridquorum.market.credit.flag_queue import FlagPublication, publish_flags
from gridquorum.market.exchange.update import get_starting_prices
from gridquorum.market.state import SnapshotParts, State, compute_checkpoint_root, list_snapshot_parts
from gridquorum.protocol.changes import Upgrade
from gridquorum.protocol.encoding import Digest, encode_vector64, hash_record
from gridquorum.protocol.merkle import Document
from gridquorum.protocol.outcome import DocumentKind, Outcome
from gridquorum.protocol.rules import RULES_VERSION

# A checkpoint is due after this many entries, which a restart executes in about 0.3 s. In a large
# district it is this many per site, since the checkpoint's own cost grows with the sites.
CHECKPOINT_ENTRY_COUNT: Final = 1 << 14
CHECKPOINT_ENTRIES_PER_SITE: Final = 8


class Transition(NamedTuple):
    state: State
    outcome: Outcome
    # A published schedule is the first.
    documents: tuple[Document, ...]
    state_root: Digest
    # The encoded state, if the block is a checkpoint.
    snapshot: SnapshotParts | None

    @property
    def is_checkpoint(self) -> bool:
        return self.snapshot is not None


def borders_upgrade(state: State, findings: Findings) -> bool:
    """The last block of one rules version and the first of the next are checkpoints."""
    return state.is_migrated or isinstance(findings.handover, Upgrade)


def is_checkpoint_due(state: State, height: int) -> bool:
    """`state` counts the entries up to the block at `height`."""
    max_entry_count = max(CHECKPOINT_ENTRY_COUNT, CHECKPOINT_ENTRIES_PER_SITE * len(state.roster.sites))
    return (
        height - state.checkpoint_height >= state.roster.parameters.checkpoint_block_count
        or state.replay_entry_count >= max_entry_count
    )


def seal_block(state: State, block: BlockInput, findings: Findings, parent_cases: Cases) -> Transition:
    entry_count = state.replay_entry_count + len(block.entries)
    state = structs.replace(state, time_ms=block.time_ms, replay_entry_count=entry_count)
    credit, is_round = state.credit, state.solve is not None
    published = publish_flags(
        credit.flag_queue, findings.flags, parent_cases, credit.cases, block.height, is_round
    )
    if published.queue is not credit.flag_queue:
        state = structs.replace(state, credit=structs.replace(credit, flag_queue=published.queue))
    outcome = _build_outcome(state, findings, published, block.height)
    if outcome.flags or outcome.closed_cases:
        state = structs.replace(state, flag_height=block.height)
    # Not in a solve's last block, where encoding the state would delay the schedule.
    is_checkpoint = borders_upgrade(state, findings) or (
        state.solve is None and findings.solve_end is None and is_checkpoint_due(state, block.height)
    )
    documents, parts = tuple(findings.documents[kind] for kind in sorted(findings.documents)), None
    if is_checkpoint:
        state = structs.replace(
            state, checkpoint_height=block.height, replay_entry_count=0, is_migrated=False
        )
        parts = list_snapshot_parts(state)
        root = compute_checkpoint_root(state.roster.district, parts)
        if DocumentKind.STATE in outcome.document_kinds:
            documents += (Document([b"".join(parts)]),)
    else:
        context = (block.height, block.term, block.time_ms, block.closes_round, sorted(block.forged_indexes))
        root = hash_record(b"state", (state.root, context, block.entries.digests, outcome))
    if DocumentKind.ROSTER in outcome.document_kinds:
        documents += (state.roster.members.document,)
    return Transition(structs.replace(state, root=root), outcome, documents, root, parts)


def _build_outcome(state: State, findings: Findings, published: FlagPublication, height: int) -> Outcome:
    solve, schedule = state.solve, state.schedule
    if solve is not None:
        prices = solve.exchange.requests.prices
    elif schedule is not None:
        prices = schedule.plan.prices
    else:
        prices = get_starting_prices(state.roster.parameters)
    listed_rejections, packed_rejections = findings.pack_rejections(
        (*findings.flags, *published.flags), height
    )
    kinds, roster = tuple(sorted(findings.documents)), state.roster.members.reference
    if state.is_migrated:
        kinds += (DocumentKind.STATE,)
    if roster is not None and roster.height == height:
        kinds += (DocumentKind.ROSTER,)
    return Outcome(
        encode_vector64(prices),
        None if solve is None else structs.replace(solve.describe(), view=state.round_views.open_view),
        findings.solve_end,
        None if schedule is None else schedule.reference,
        listed_rejections,
        published.flags,
        published.closed_cases,
        state.balancing.drift.published_accounts,
        state.settlement.bills,
        kinds,
        roster,
        findings.handover,
        state.flag_height,
        state.settlement.clearing.batch_number,
        RULES_VERSION,
        packed_rejections,
        tuple(findings.applied_payment_records),
        len(state.roster.sites),
        missed_solve=state.missed_solve,
        open_case_count=published.queue.count_published_cases(state.credit.cases),
        capped_prices=findings.capped_prices,
        final_day=state.settlement.final_bills.reference,
        applied_invoice_records=tuple(findings.applied_invoice_records),
        is_solve_deferred=state.is_solve_deferred,
    )

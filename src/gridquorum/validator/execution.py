"""Turns a block's content into its header by running the market. Shared by validators and the audit."""

from dataclasses import dataclass

import numpy as np

from gridquorum import market
from gridquorum.protocol.blocks import Batch, Block, Context, Header, build_entry_tree, hash_batches
from gridquorum.protocol.changes import Recovery
from gridquorum.protocol.encoding import ZERO_DIGEST, Digest, encode
from gridquorum.protocol.entry_table import BoolArray, EntryTable, SignatureChecker, check_signatures
from gridquorum.protocol.errors import InputError, VerificationError
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.merkle import Document
from gridquorum.protocol.rules import RULES_VERSION, describe_rules


@dataclass(frozen=True)
class ExecutedBlock:
    block: Block
    state: market.State
    documents: tuple[Document, ...] = ()
    # Of a checkpoint that this release has executed.
    snapshot: tuple[bytes | memoryview, ...] | None = None
    # The executed batches, if the filter has discarded some of their entries. A fetched block has none.
    unfiltered_batches: tuple[Batch, ...] | None = None
    # Of the discarded entries that a ResendRequest would have retained.
    requestable_digests: frozenset[Digest] = frozenset()

    @property
    def proposed_block(self) -> Block:
        """The header with the batches that were executed, which need not match it."""
        return self.block if self.unfiltered_batches is None else Block(self.header, self.unfiltered_batches)

    @property
    def header(self) -> Header:
        return self.block.header

    @property
    def context(self) -> Context:
        return self.block.header.context


def create_genesis_header(genesis: Genesis) -> Header:
    context = Context(0, 0, 0, 0, ZERO_DIGEST, 0, False)
    return Header(context, ZERO_DIGEST, ZERO_DIGEST, genesis.fingerprint, False, (), b"")


def execute_genesis(genesis: Genesis) -> ExecutedBlock:
    return ExecutedBlock(Block(create_genesis_header(genesis), ()), market.create_state(genesis))


def restore_checkpoint(genesis: Genesis, header: Header, state_bytes: bytes) -> market.State:
    """Migrate the state of earlier rules. Raises VerificationError unless it is the header's."""
    if not header.is_checkpoint:
        raise VerificationError(f"height {header.context.height} is not a checkpoint")
    if header.rules_version == RULES_VERSION:
        return market.restore_state(genesis, state_bytes, header.state_root)
    check_known_rules(header)
    market.verify_snapshot(genesis.fingerprint, state_bytes, header.state_root)
    return market.migrate_state(genesis, header.rules_version, state_bytes, header.state_root)


def check_known_rules(header: Header) -> None:
    if header.rules_version > RULES_VERSION:
        raise InputError(
            f"the block at height {header.context.height} has {describe_rules(header.rules_version)}, but "
            f"this is {describe_rules(RULES_VERSION)}; use the release to which the district has upgraded"
        )


def reexecute_block(
    parent_state: market.State, block: Block, check: SignatureChecker = check_signatures
) -> ExecutedBlock:
    """A recovery has no entries, so its header is its only input."""
    return execute_batches(parent_state, block.header.context, block.batches, check, block.header.recovery)


def execute_batches(
    parent_state: market.State,
    context: Context,
    batches: tuple[Batch, ...],
    check: SignatureChecker = check_signatures,
    recovery: Recovery | None = None,
) -> ExecutedBlock:
    """The result has only the entries that the filter retains. Executing those gives the same header."""
    block_input = _create_block_input(parent_state, context, batches, check)
    state, is_retained, requestable_digests = market.filter_entries(parent_state, block_input)
    unfiltered_batches = None
    if not is_retained.all():
        unfiltered_batches, batches = batches, _select_entries(batches, is_retained)
        block_input = _create_block_input(parent_state, context, batches, check)
    if recovery is None:
        transition = market.execute_block(state, block_input)
    else:
        transition = market.execute_recovery(state, block_input, recovery)
    header = Header(
        context,
        hash_batches(batches),
        build_entry_tree(batches).root,
        transition.state_root,
        transition.is_checkpoint,
        tuple(document.root for document in transition.documents),
        encode(transition.outcome),
    )
    return ExecutedBlock(
        Block(header, batches),
        transition.state,
        transition.documents,
        transition.snapshot,
        unfiltered_batches,
        requestable_digests,
    )


def _create_block_input(
    parent_state: market.State, context: Context, batches: tuple[Batch, ...], check: SignatureChecker
) -> market.BlockInput:
    forged_indexes: set[int] = set()
    entry_count = 0
    for batch in batches:
        # A proposal is executed before its batches are vouched for, so an index may be out of range.
        forged_indexes.update(
            entry_count + index for index in batch.forged_indexes if index < len(batch.table)
        )
        entry_count += len(batch.table)
    return market.BlockInput(
        context.height,
        parent_state.roster.committee.get_term(context.view),
        context.time_ms,
        context.closes_round,
        EntryTable.concatenate([batch.table for batch in batches]),
        frozenset(forged_indexes),
        check,
        view=context.view,
    )


def _select_entries(batches: tuple[Batch, ...], is_retained: BoolArray) -> tuple[Batch, ...]:
    masks = np.split(is_retained, np.cumsum([len(batch.table) for batch in batches[:-1]], dtype=np.int64))
    return tuple(batch.select(mask) for batch, mask in zip(batches, masks, strict=True) if mask.any())

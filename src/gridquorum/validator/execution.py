"""Turns a block's content into its header by running the market. Shared by validators and the audit."""

from dataclasses import dataclass

from gridquorum import market
from gridquorum.protocol.blocks import Batch, Block, Context, Header, build_entry_tree, hash_batches
from gridquorum.protocol.encoding import ZERO_DIGEST, encode
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.merkle import Document


@dataclass(frozen=True)
class ExecutedBlock:
    block: Block
    state: market.State
    documents: tuple[Document, ...] = ()

    @property
    def header(self) -> Header:
        return self.block.header

    @property
    def context(self) -> Context:
        return self.block.header.context


def execute_genesis(genesis: Genesis) -> ExecutedBlock:
    context = Context(0, 0, 0, 0, ZERO_DIGEST, 0, False)
    header = Header(context, ZERO_DIGEST, ZERO_DIGEST, genesis.fingerprint, False, (), b"")
    return ExecutedBlock(Block(header, ()), market.create_state(genesis))


def execute_batches(
    parent_state: market.State, context: Context, batches: tuple[Batch, ...]
) -> ExecutedBlock:
    entries: list[Entry] = []
    forged_indexes: set[int] = set()
    for batch in batches:
        forged_indexes.update(len(entries) + index for index in batch.forged_indexes)
        entries.extend(batch.entries)
    block_input = market.BlockInput(
        context.height,
        parent_state.roster.committee.get_term(context.view),
        context.time_ms,
        context.closes_round,
        entries,
        frozenset(forged_indexes),
    )
    transition = market.execute_block(parent_state, block_input)
    header = Header(
        context,
        hash_batches(batches),
        build_entry_tree(batches).root,
        transition.state_root,
        transition.is_checkpoint,
        tuple(document.root for document in transition.documents),
        encode(transition.outcome),
    )
    return ExecutedBlock(Block(header, batches), transition.state, transition.documents)

"""Answers an authenticated member's reads from the finalized ledger."""

from gridquorum.market import Roster
from gridquorum.protocol.client_messages import Query, Read, ReadFailure, ReadResult, get_own_keys
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.merkle import Inclusion
from gridquorum.protocol.proofs import Proof
from gridquorum.storage.store import Store


def answer_read(
    read: Read, reader_key: PublicKey, store: Store, roster: Roster, genesis: Genesis
) -> ReadResult | ReadFailure:
    height = store.height if read.height is None else read.height
    if read.query is Query.BLOCK and not _may_read_blocks(reader_key, genesis):
        cause = "only validators and auditors may read blocks"
    elif height == 0:
        cause = "height 0 is the genesis, which has no block"
    elif height > store.height:
        cause = f"height {height} is not finalized here yet"
    elif (proof := store.read_proof(height)) and (result := _read(read, proof, reader_key, store, roster)):
        return result
    else:
        cause = f"this validator does not hold the data of height {height}"
    return ReadFailure(read.request_id, store.height, cause)


def _may_read_blocks(key: PublicKey, genesis: Genesis) -> bool:
    """Blocks hold every site's bids, from which its marginal costs can be inferred."""
    return key in genesis.auditor_keys or any(
        key in (card.owner_key, card.signing_key) for card in genesis.validators
    )


def _read(read: Read, proof: Proof, reader_key: PublicKey, store: Store, roster: Roster) -> ReadResult | None:
    """Return None if the store lacks the data, as it does below a snapshot."""
    if read.query is Query.HEADER:
        return ReadResult(read.request_id, proof)
    if read.query is Query.SCHEDULE:
        if (schedule := proof.header.outcome.schedule) is None:
            return ReadResult(read.request_id, proof)
        documents = store.read_documents(schedule.height)
        return ReadResult(read.request_id, proof, schedule_leaves=documents[0]) if documents else None
    if (finalized := store.read_block(proof.header.context.height)) is None:
        return None
    block = finalized.block
    if read.query is Query.BLOCK:
        return ReadResult(read.request_id, proof, batches=block.batches)
    own_keys = get_own_keys(reader_key, roster.sites)
    inclusions = tuple(
        Inclusion(entry.data, block.entry_tree.get_path(index))
        for index, entry in enumerate(block.entries)
        if entry.public_key in own_keys
    )
    return ReadResult(read.request_id, proof, entries=inclusions)

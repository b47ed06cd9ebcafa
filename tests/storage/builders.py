"""Blocks, votes and a round's writes for the storage tests. The store checks no signature or root."""

import random
from functools import cache

from gridquorum.protocol.blocks import Batch, Block, Context, FinalizedBlock, Header
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.outcome import Outcome
from gridquorum.protocol.units import HORIZON, MARKET_COUNT
from gridquorum.protocol.votes import Certificate, Statement, Vote, VoteKind
from gridquorum.storage.store import Store, StoreLimits
from tests.storage.simulated_disk import SimulatedDisk

DISTRICT = b"d" * 32
SMALL_LIMITS = StoreLimits(log_segment_bytes=12_000, archive_block_count=4)


def make_vote(kind, view):
    return Vote(Statement(kind, 0, view, b"b" * 32), 0, b"s" * 64)


def make_certificate(kind, view):
    return Certificate(Statement(kind, 0, view, b"b" * 32), (0,), (b"s" * 64,))


@cache
def make_finalized(height):
    """Of view height. Some have no batches, some have documents, and every fifth has no certificate.

    The first four have rules version 1, so the archive has segments of both formats.
    """
    rng = random.Random(height)
    parent_digest = make_finalized(height - 1).block.header.digest if height > 1 else b"p" * 32
    context = Context(0, height, height, height - 1, parent_digest, height, False)
    outcome = Outcome(
        bytes(8 * MARKET_COUNT * HORIZON), None, None, None, (), (), rules_version=1 + (height > 4)
    )
    header = Header(context, b"b" * 32, b"e" * 32, b"r" * 32, False, (), encode(outcome))
    entries = (b"k" * 32 + rng.randbytes(64) + encode((1, rng.randbytes(768), height)), rng.randbytes(40))
    batches = (Batch(1, height, entries, (1,)),) if height % 3 else ()
    documents = ((rng.randbytes(30), b""), ()) if height % 2 else ()
    certificate = make_certificate(VoteKind.FINALIZE, height) if height % 5 else None
    return FinalizedBlock(Block(header, batches), documents, certificate)


def make_state(height):
    return b"state %d" % height


def create_store(seed=0):
    disk = SimulatedDisk(random.Random(seed))
    return disk, Store.create(disk, DISTRICT, SMALL_LIMITS)


def open_store(disk):
    return Store.open(disk, DISTRICT, SMALL_LIMITS)


def run_maintenance(store):
    while job := store.take_maintenance_job():
        job.run()
        store.finish_maintenance_job(job)


def run_rounds(store, last_height, synced_votes=None):
    """Write as a validator does. synced_votes collects each vote once its sync has returned."""
    synced_votes = [] if synced_votes is None else synced_votes
    for height in range(store.height + 1, last_height + 1):
        finalized = make_finalized(height)
        store.stage_batches(finalized.block.batches)
        notarization = make_certificate(VoteKind.NOTARIZE, height)
        for record, kind in ((finalized.block, VoteKind.NOTARIZE), (notarization, VoteKind.FINALIZE)):
            store.append(record)
            store.append(make_vote(kind, height))
            store.sync()
            synced_votes.append(make_vote(kind, height))
        store.commit(finalized)
        if height % 3 == 0:
            store.save_snapshot(height, make_state(height))
        run_maintenance(store)


def fill_gaps(store):
    while gap := store.get_gap():
        store.fill_gap([make_finalized(height) for height in gap[-3:]])
        run_maintenance(store)


def assert_complete(store, height):
    heights = range(1, height + 1)
    assert [store.read_block(index) for index in heights] == [make_finalized(index) for index in heights]
    assert (store.height, store.get_gap()) == (height, None)


def read_all_blocks(reader):
    return [reader.read_block(height) for height in range(1, reader.height + 1)]

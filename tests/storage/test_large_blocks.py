"""A restart reads little of a log of large blocks, and still finds any damage before it matters."""

from random import Random

import pytest
from msgspec.structs import replace

from gridquorum.protocol.blocks import Batch
from gridquorum.protocol.votes import VoteKind
from gridquorum.storage.frames import FrameKind, list_segments, scan_frames
from gridquorum.storage.store import Store, StoreLimits
from tests.storage.builders import DISTRICT, make_finalized, make_vote
from tests.storage.simulated_disk import SimulatedDisk

LIMITS = StoreLimits(log_segment_bytes=500_000)
HEIGHTS = range(1, 61)


def make_large_block(height):
    finalized, batch = make_finalized(height), Batch(1, height, (bytes([height]) * 4000,) * 60)
    return replace(finalized, block=replace(finalized.block, batches=(batch,)))


@pytest.fixture
def disk():
    store = Store.create(disk := SimulatedDisk(Random(0)), DISTRICT, LIMITS)
    for height in HEIGHTS:
        store.append(make_vote(VoteKind.NOTARIZE, height))
        store.commit(make_large_block(height))
        store.sync()
    return disk


def test_restart_skips_the_bodies(disk):
    read, sizes = disk.read, []

    def record_read(*arguments):
        sizes.append(len(data := read(*arguments)))
        return data

    disk.read = record_read
    store = Store.open(disk, DISTRICT, LIMITS)
    assert sum(sizes) < sum(disk.get_size(segment.name) for segment in list_segments(disk)) / 4
    assert store.voting_floor == 0
    assert list(map(store.read_block, HEIGHTS)) == list(map(make_large_block, HEIGHTS))


@pytest.mark.parametrize("offset", [0, 9, 12, 13, 14, 17, 30])
@pytest.mark.parametrize("kind", [FrameKind.BATCHES, FrameKind.VOTE])
def test_damage_yields_a_gap_or_lost_votes(disk, kind, offset):
    segment = list_segments(disk)[3]
    content = disk.files[segment.name].content
    frame = next(frame for frame in scan_frames(segment, bytes(content)) if frame.kind == kind)
    content[frame.location.position - segment.start + offset] ^= 1
    store = Store.open(disk, DISTRICT, LIMITS)
    lost_heights = [height for height in HEIGHTS if store.read_block(height) != make_large_block(height)]
    assert lost_heights == list(store.get_gap() or ())
    assert len(lost_heights) == 1 if kind == FrameKind.BATCHES else store.voting_floor is None

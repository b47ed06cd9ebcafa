"""The wire form of a page of finalized blocks."""

from contextlib import suppress
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from gridquorum.protocol.blocks import Batch, Block
from gridquorum.protocol.encoding import decode, encode
from gridquorum.protocol.errors import DecodeError
from gridquorum.validator.catch_up.packing import PackedResponse, pack_response, unpack_response
from gridquorum.validator.messages import HistoryResponse, SyncResponse
from tests.simulator.adversaries.mutator import mutate_value
from tests.storage.builders import make_finalized

MAX_BYTES = 1 << 22


def create_block(height, entries, forged_indexes=()):
    finalized = make_finalized(height)
    batches = (Batch(1, height, tuple(entries), forged_indexes),) if entries else ()
    return replace(finalized, block=Block(finalized.block.header, batches))


def create_rounds(random, count):
    """Each site's bid has a new signature, and differs from its last one in 20 bytes."""
    bids, blocks = [bytearray(random.randbytes(880)) for _ in range(50)], []
    for height in range(1, count + 1):
        for bid in bids:
            bid[32:96] = random.randbytes(64)
            for offset in random.sample(range(96, len(bid)), 20):
                bid[offset] ^= 1
        blocks.append(create_block(height, [bytes(bid) for bid in random.sample(bids, len(bids))]))
    return blocks


@pytest.mark.parametrize("seed", range(20))
def test_any_page_is_restored(seed):
    random, blocks = Random(seed), []
    for height in range(1, 7):
        keys = [bytes([random.randrange(3)]) * 32 for _ in range(random.randrange(8))]
        entries = [key + bytes(random.choices((0, 0, 1, 255), k=random.choice((64, 65, 71)))) for key in keys]
        blocks.append(create_block(height, entries, tuple(range(0, len(entries), 3))))
    response, parent = HistoryResponse(tuple(blocks[1:])), blocks[0].block if seed % 2 else None
    packed = decode(encode(pack_response(response, parent)), PackedResponse)
    assert unpack_response(packed, lambda context: parent, MAX_BYTES) == response


def test_rounds_shrink_to_their_signatures_and_changes():
    parent, *blocks = create_rounds(Random(0), 4)
    response = SyncResponse(tuple(blocks), None, (), ())
    assert len(encode(pack_response(response, parent.block))) < len(encode(response)) / 5


@pytest.mark.parametrize("is_forged", [False, True])
def test_size_does_not_show_whether_an_entry_repeats_another_sites_bid(is_forged):
    random = Random(0)
    bid, wrong_guess = (bytes(random.choices(range(1, 256), k=880)) for _ in range(2))
    key, sizes = bid[:32] if is_forged else bytes([1]) * 32, set()
    for guess in (bid, wrong_guess):
        entries, forged_indexes = [key + guess[32:]], (0,) * is_forged
        blocks = create_block(1, [bid]), create_block(2, entries, forged_indexes), create_block(3, [bid])
        sizes.add(len(encode(pack_response(HistoryResponse(blocks), None))))
    assert len(sizes) == 1


def test_page_whose_parent_is_lost_has_no_blocks():
    parent, *blocks = create_rounds(Random(0), 2)
    packed = pack_response(SyncResponse(tuple(blocks), None, (), ()), parent.block)
    assert unpack_response(packed, lambda context: None, MAX_BYTES) == SyncResponse((), None, (), ())


def test_page_that_expands_too_far_is_refused():
    packed = pack_response(HistoryResponse(tuple(create_rounds(Random(0), 3))), None)
    with pytest.raises(DecodeError, match="`max_bytes`"):
        unpack_response(packed, lambda context: None, 100_000)


def test_altered_page_raises_no_other_error_than_a_decode_error():
    random = Random(0)
    packed = pack_response(HistoryResponse(tuple(create_rounds(random, 2))), None)
    tag, response, bodies, has_parent = msgspec.msgpack.decode(encode(packed))
    restored_count = 0
    for _ in range(300):
        frame = msgspec.msgpack.encode([tag, response, mutate_value(bodies, random), has_parent])
        with suppress(DecodeError):
            unpack_response(decode(frame, PackedResponse), lambda context: None, MAX_BYTES)
            restored_count += 1
    assert restored_count < 250

"""Compressed frames: every receiver gets what was sent, and a hostile sender gets a DecodeError."""

import os
import random
import struct
from contextlib import suppress

import numpy as np
import pytest
import zstandard
from hypothesis import given
from hypothesis import strategies as st

from gridquorum.network.compression import MAX_CONTENT_SIZE, Compressor
from gridquorum.network.deltas import MAX_SEGMENT_COUNT, DeltaCompressor, DeltaDecompressor, Segment
from gridquorum.network.framing import FILLER, MAX_FILLER_COUNT, FrameDecoder, FrameEncoder
from gridquorum.protocol.blocks import Batch
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.errors import DecodeError
from gridquorum.validator.batches.segments import create_batch_compressor
from gridquorum.validator.messages import BatchMessage, get_batch_end

MAX_FRAME_SIZE = 1 << 20
CONTENTS = [os.urandom(size) for size in (1, 1000, 1000, MAX_CONTENT_SIZE, MAX_CONTENT_SIZE + 5000)]


def create_delta_compressor():
    def split_content(content):
        first, *parts = content.split(b"|", MAX_SEGMENT_COUNT - 1)
        return [Segment(part[:8] or None, part) for part in (first, *(b"|" + part for part in parts))]

    return DeltaCompressor(split_content)


def decode_frame(decoder, data, max_size=MAX_FRAME_SIZE, accepts_compression=True, accepts_deltas=True):
    decoder.buffer += data
    return decoder.take_frame(max_size, accepts_compression, accepts_deltas)


def compress_with_window(content, window_log):
    parameters = zstandard.ZstdCompressionParameters(window_log=window_log)
    return zstandard.ZstdCompressor(compression_params=parameters).compress(content)


def wrap_chunk(chunk):
    return struct.pack(">I?I", (5 + len(chunk)) | 1 << 31, True, len(chunk)) + chunk


@given(st.lists(st.tuples(st.integers(0, 2), st.integers(0, 3), st.integers(0, len(CONTENTS) - 1))))
def test_frame_arrives_whatever_its_receiver_has_missed(sends):
    compressors = [None, Compressor(16_000), Compressor(MAX_FRAME_SIZE), create_delta_compressor()]
    links = [(FrameEncoder(), FrameDecoder()) for _ in range(3)]
    for receiver, compressor_index, content_index in sends:
        (encoder, decoder), content = links[receiver], CONTENTS[content_index]
        frame = content + bytes([receiver])
        data = encoder.encode(frame, compressors[compressor_index], len(content))
        assert decode_frame(decoder, data) == frame


@pytest.mark.parametrize("part_count", [13, 256])
def test_repeated_content_is_sent_once_to_each_receiver_and_the_suffix_always(part_count):
    parts, suffix = [os.urandom(800) for _ in range(part_count)], bytes(500)
    compressor = Compressor(4 * 800 * part_count)
    links = [(FrameEncoder(), FrameDecoder()) for _ in range(3)]
    for number in range(3):
        random.shuffle(parts)
        frame = b"".join(parts) + suffix
        for encoder, decoder in links:
            data = encoder.encode(frame, compressor, len(frame) - len(suffix))
            assert data.endswith(suffix) and decode_frame(decoder, data) == frame
            assert (len(data) < len(frame) / 2) == (number > 0)


# A vector that has moved by an interval matches nothing. Its 832 bytes with the signature then cost a bit
# each and a bit per group of 8, which makes 949, and the slot and the size take under 11.
@pytest.mark.parametrize(("is_shifted", "max_size"), [(False, 110), (True, 960)])
def test_relay_of_a_town_refers_to_the_bids_of_its_last_round(is_shifted, max_size):
    rng, (encoder, decoder) = random.Random(1), (FrameEncoder(), FrameDecoder())
    compressor = create_batch_compressor()
    bids = [(rng.randbytes(32), rng.randbytes(768)) for _ in range(50_000 // 31)]
    for _ in range(2):
        rng.shuffle(bids)
        if is_shifted:
            bids = [(key, old[4:384] + old[:4] + old[388:] + old[384:388]) for key, old in bids]
        size = 0
        for start in range(0, len(bids), 256):
            entries = tuple(key + rng.randbytes(64) + vector for key, vector in bids[start : start + 256])
            frame = encode(BatchMessage(Batch(0, 0, entries), b"tags"))
            size += len(data := encoder.encode(frame, compressor, get_batch_end(frame)))
            assert decode_frame(decoder, data) == frame
    assert size / len(bids) < max_size


def test_stream_of_deltas_restarts_before_its_receivers_history_is_full():
    encoder, decoder, compressor = FrameEncoder(), FrameDecoder(), create_delta_compressor()
    for size in [100] * 100 + [4000] * 30:
        frame = b"|".join(os.urandom(size).replace(b"|", b"") for _ in range(min(100, 250_000 // size)))
        assert decode_frame(decoder, encoder.encode(frame, compressor, len(frame))) == frame


def test_sender_cannot_grow_the_history_of_deltas_without_bound():
    encoder, decoder, compressor = FrameEncoder(), FrameDecoder(), create_delta_compressor()
    compressor._is_stream_full = lambda: False
    with pytest.raises(DecodeError, match="a stream of deltas"):
        for _ in range(20):
            frame = os.urandom(8) + bytes(250_000)
            decode_frame(decoder, encoder.encode(frame, compressor, len(frame)))


@pytest.mark.parametrize(
    ("data", "options", "expected_message"),
    [
        (wrap_chunk(zstandard.compress(bytes(MAX_CONTENT_SIZE + 1))), {}, "expands to more than"),
        (wrap_chunk(compress_with_window(bytes(1 << 24), 23)), {}, "too much memory"),
        (wrap_chunk(zstandard.compress(bytes(100_000)) * 10_000), {}, "expands to more than"),
        (wrap_chunk(zstandard.compress(bytes(2000))), {"max_size": 1000}, "expands to 2000"),
        (wrap_chunk(zstandard.compress(b"x")), {"accepts_compression": False}, "accepts_compression"),
        (
            FrameEncoder().encode(b"x", create_delta_compressor(), 1),
            {"accepts_deltas": False},
            "accepts_deltas",
        ),
        (struct.pack(">I", 1 | 1 << 31) + b"x", {}, "no chunk header"),
        ((MAX_FILLER_COUNT + 1) * FILLER, {}, "no chunk header"),
    ],
    ids=[
        "size",
        "window",
        "many streams",
        "frame size",
        "not accepted",
        "deltas",
        "truncated",
        "too many fillers",
    ],
)
def test_invalid_compressed_frame_is_refused(data, options, expected_message):
    with pytest.raises(DecodeError, match=expected_message):
        decode_frame(FrameDecoder(), data, **options)


@given(st.data(), st.booleans())
def test_damaged_chunk_raises_only_decode_error(data, is_delta):
    compressor = create_delta_compressor() if is_delta else Compressor(16_000)
    encoded = bytearray(FrameEncoder().encode(CONTENTS[1] * 3, compressor, 3000))
    encoded[data.draw(st.integers(0, 30) | st.integers(0, len(encoded) - 1))] = data.draw(st.integers(0, 255))
    with suppress(DecodeError):
        decode_frame(FrameDecoder(), encoded)


@pytest.mark.parametrize("size", [2048, 2045])
def test_delta_restores_every_pattern_of_changed_bytes_in_a_group(size):
    compressor, decompressor = DeltaCompressor(lambda data: [Segment(b"site", data)]), DeltaDecompressor()
    random, is_changed = np.random.default_rng(0), np.unpackbits(np.arange(256, dtype=np.uint8))[:size]
    content = random.integers(256, size=size, dtype=np.uint8)
    for number in range(3):
        chunk = compressor.compress(content.tobytes(), number or None)
        assert decompressor.decompress(chunk.data, b"") == content.tobytes()
        content ^= is_changed * random.integers(1, 256, size, np.uint8)

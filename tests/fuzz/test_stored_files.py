"""A data directory may be damaged, or crafted with valid checksums by the validator that is audited."""

import random
import tempfile
from contextlib import suppress
from functools import cache
from pathlib import Path
from zlib import crc32

import msgspec
import pytest
import zstandard
from hypothesis import given
from hypothesis import strategies as st

from gridquorum.audit.data_directory import audit_data_directory
from gridquorum.audit.findings import FaultKind
from gridquorum.protocol.errors import InputError
from gridquorum.storage.envelope import unwrap_payload, wrap_payload
from gridquorum.storage.errors import StorageError
from gridquorum.storage.frames import FrameKind, encode_frame, list_segments, scan_frames
from gridquorum.storage.store import Store
from tests.audit.ledgers import LIMITS, get_ledger, write_copy
from tests.fuzz.strategies import create_settings, mutate, mutate_bytes
from tests.storage.simulated_disk import SimulatedDisk


def get_block_count():
    """Enough for a snapshot, whose height depends on the rules."""
    return min(get_ledger().snapshots) + 4


@cache
def get_files():
    ledger = get_ledger()
    with tempfile.TemporaryDirectory() as name:
        directory = write_copy(Path(name), ledger._replace(blocks=ledger.blocks[: get_block_count()]))
        paths = sorted(path for path in directory.rglob("*") if path.is_file() and "spare" not in path.name)
        return {str(path.relative_to(directory)): path.read_bytes() for path in paths}


def create_disk(files):
    disk = SimulatedDisk(random.Random(1))
    for name, data in files.items():
        disk.write(name, 0, data)
    return disk


def craft_log(data, name, content, fingerprint):
    (segment,) = list_segments(create_disk({name: content}))
    frames = list(scan_frames(segment, content))
    chosen = data.draw(st.sampled_from(range(len(frames))))
    parts = []
    for index, frame in enumerate(frames):
        payload = bytes(frame.payload)
        if index == chosen:
            payload = data.draw(mutate(payload) if frame.kind >= FrameKind.VOTE else mutate_bytes(payload))
        parts.append(encode_frame(segment, frame.kind, frame.synced_position, payload))
    return b"".join(parts)


@st.composite
def mutate_stream(draw, stream):
    """Change one of the parts of a stream, which may be compressed and nested."""

    def mutate_part(value):
        if isinstance(value, list) and value:
            index = draw(st.integers(0, len(value) - 1))
            return [*value[:index], mutate_part(value[index]), *value[index + 1 :]]
        if isinstance(value, bytes) and value.startswith(zstandard.FRAME_HEADER):
            return zstandard.compress(draw(mutate_bytes(zstandard.decompress(value))))
        return draw(mutate_bytes(value)) if isinstance(value, bytes) else []

    if stream.startswith(zstandard.FRAME_HEADER):
        return zstandard.compress(draw(mutate(zstandard.decompress(stream))))
    return msgspec.msgpack.encode(mutate_part(msgspec.msgpack.decode(stream)))


def craft_archive(data, name, content, fingerprint):
    index_start = len(content) - 4 - int.from_bytes(content[-4:], "little")
    index, streams = unwrap_payload(content[index_start:-4], fingerprint, name), content[:index_start]
    if (position := data.draw(st.integers(0, 4))) == 0:
        index = data.draw(mutate(index))
    else:
        chunks = msgspec.msgpack.decode(index)
        offset, size, _ = chunks[0][position]
        stream = content[offset : offset + size]
        stream = data.draw(mutate_bytes(stream) | mutate_stream(stream))
        chunks[0][position] = [len(streams), len(stream), crc32(stream)]
        index, streams = msgspec.msgpack.encode(chunks), streams + stream
    index = wrap_payload(index, fingerprint)
    return streams + index + len(index).to_bytes(4, "little")


def craft_manifest(data, name, content, fingerprint):
    payload = unwrap_payload(content[: len(content) // 2], fingerprint, name)
    return 2 * wrap_payload(data.draw(mutate(payload)), fingerprint)


def craft_snapshot(data, name, content, fingerprint):
    return wrap_payload(data.draw(mutate_bytes(unwrap_payload(content, fingerprint, name))), fingerprint)


CRAFTERS = {
    "log": craft_log,
    "archive": craft_archive,
    "manifest": craft_manifest,
    "snapshot": craft_snapshot,
}


def draw_name(data, prefix):
    names = [name for name in get_files() if name.startswith(prefix)]
    return names[data.draw(st.sampled_from(range(len(names))))]


@create_settings(100)
@given(data=st.data())
def test_store_returns_no_wrong_value_from_a_damaged_file(data):
    ledger, name = get_ledger(), draw_name(data, "")
    disk = create_disk(get_files() | {name: data.draw(mutate_bytes(get_files()[name]))})
    with suppress(StorageError):
        store = Store.open(disk, ledger.genesis.fingerprint, LIMITS)
        for height in range(1, get_block_count() + 1):
            assert store.read_block(height) in (None, ledger.blocks[height - 1])
        assert store.read_snapshot() in (None, *ledger.snapshots.items())


@create_settings(30)
@given(prefix=st.sampled_from(list(CRAFTERS)), data=st.data())
def test_audit_of_a_crafted_file_reports_a_fault_or_proves_the_true_ledger(prefix, data):
    ledger, name = get_ledger(), draw_name(data, prefix)
    files = get_files() | {name: CRAFTERS[prefix](data, name, get_files()[name], ledger.genesis.fingerprint)}
    with tempfile.TemporaryDirectory() as directory, suppress(InputError):
        (Path(directory) / "archive").mkdir()
        for file_name, content in files.items():
            (Path(directory) / file_name).write_bytes(content)
        result = audit_data_directory(ledger.genesis, Path(directory), [], 1)
        assert result.findings.faults or result.tip in [stored.block.header for stored in ledger.blocks]


@pytest.mark.parametrize("archive_block_count", [0, -1])
def test_manifest_without_a_valid_segment_size_is_reported_as_damage(tmp_path, archive_block_count):
    genesis, manifest = get_ledger().genesis, get_files()["manifest"]
    fields = msgspec.msgpack.decode(unwrap_payload(manifest[: len(manifest) // 2], genesis.fingerprint, ""))
    payload = msgspec.msgpack.encode([archive_block_count, *fields[1:]])
    write_copy(tmp_path, get_ledger())
    (tmp_path / "manifest").write_bytes(2 * wrap_payload(payload, genesis.fingerprint))
    assert audit_data_directory(genesis, tmp_path, [], 1).findings.get_first_fault().kind == FaultKind.DAMAGED


def test_archive_index_with_an_unreadable_offset_is_reported_as_damage(tmp_path):
    genesis, name = get_ledger().genesis, "archive/000000000001-000000000032.blocks"
    index = msgspec.msgpack.encode([[list(range(1, 33)), *[[-1, 1, 0]] * 3]])
    index = wrap_payload(index, genesis.fingerprint)
    write_copy(tmp_path, get_ledger()._replace(blocks=get_ledger().blocks[: get_block_count()]))
    (tmp_path / name).write_bytes(index + len(index).to_bytes(4, "little"))
    assert audit_data_directory(genesis, tmp_path, [], 1).findings.get_first_fault().kind == FaultKind.DAMAGED

"""A delta file always reads as its latest completed write, or as the write that a power loss interrupted."""

import random
from contextlib import nullcontext

import msgspec
import pytest

from gridquorum.config.delta_files import PAGE_SIZE, DeltaFileWriter, read_delta_file
from gridquorum.config.versioned_files import encode_versioned_file
from gridquorum.protocol.errors import InputError

KIND = "site state"


def list_contents(count, changed_count):
    generator = random.Random(1)
    values = [generator.random() for _ in range(1500)]
    for _ in range(count):
        values[:changed_count] = [generator.random() for _ in range(changed_count)]
        yield msgspec.json.encode(values)


def read_content(path):
    return bytes(read_delta_file(path, KIND).content)


def read_files(directory):
    return {path: path.read_bytes() for path in directory.iterdir()}


@pytest.mark.parametrize("changed_count", [10, 1500])
def test_torn_write_leaves_the_previous_content(tmp_path, changed_count):
    writer, base_count = DeltaFileWriter(path := tmp_path / "state.json", KIND), 1
    contents = list_contents(20, changed_count)
    # The first write also creates the slots.
    writer.write_content(previous_content := next(contents))
    for content in contents:
        before = read_files(tmp_path)
        writer.write_content(content)
        written = dict(sorted(read_files(tmp_path).items() - before.items()))
        base_count += path in written
        for written_path in written:
            written_path.write_bytes(before[written_path])
        for written_path, new in written.items():
            old = before[written_path]
            for size in range(0, len(new), 509) if written_path != path else ():
                for torn in (new[:size] + old[size:], old[:size].ljust(size, b"\0") + new[size:]):
                    written_path.write_bytes(torn)
                    assert read_content(path) in (previous_content, content)
            written_path.write_bytes(new)
        assert read_content(path) == (previous_content := content)
    assert (base_count == 1) == (changed_count == 10)


def test_small_change_writes_one_page_per_slot_and_no_change_writes_nothing(tmp_path):
    writer, (first, second) = DeltaFileWriter(tmp_path / "state.json", KIND), list_contents(2, 200)
    for content in (first, second):
        writer.write_content(content)
    files = read_files(tmp_path)
    writer.write_content(second)
    assert read_files(tmp_path) == files
    assert all(32 < path.stat().st_size < PAGE_SIZE < len(second) / 5 for path in tmp_path.glob("*.delta.*"))


@pytest.mark.parametrize("write_count", [1, 2, 3, 4])
def test_one_flipped_bit_never_gives_another_content(tmp_path, write_count):
    writer = DeltaFileWriter(path := tmp_path / "state.json", KIND)
    for content in list_contents(write_count, 10):
        writer.write_content(content)
    for damaged_path, data in read_files(tmp_path).items():
        for offset in range(0, len(data), 1 + len(data) // 50):
            damaged_path.write_bytes(data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :])
            with pytest.raises(InputError) if damaged_path == path else nullcontext():
                assert read_content(path) == content
        damaged_path.write_bytes(data)


def test_base_of_release_0_4_0_has_no_checksum(tmp_path, monkeypatch):
    writer = DeltaFileWriter(path := tmp_path / "state.json", KIND)
    with monkeypatch.context() as patch:
        patch.setattr("gridquorum.config.delta_files._append_checksum", lambda random_bytes, _: random_bytes)
        for content in list_contents(3, 10):
            writer.write_content(content)
    assert read_content(path) == content


def test_deltas_of_an_earlier_base_with_the_same_content_are_ignored(tmp_path):
    writer, contents = DeltaFileWriter(path := tmp_path / "state.json", KIND), list(list_contents(3, 10))
    for content in contents:
        writer.write_content(content)
    DeltaFileWriter(path, KIND).write_content(contents[0])
    assert read_content(path) == contents[0]


@pytest.mark.parametrize("write_count", [1, 2, 3])
@pytest.mark.parametrize("damage", ["remove 0", "remove 1", "truncate both", "overwrite both"])
def test_damage_that_no_power_loss_explains_is_an_error(tmp_path, damage, write_count):
    writer = DeltaFileWriter(path := tmp_path / "state.json", KIND)
    for content in list_contents(write_count, 10):
        writer.write_content(content)
    for slot in "01":
        slot_path = path.with_suffix(f".delta.{slot}")
        if damage == f"remove {slot}":
            slot_path.unlink(missing_ok=True)
        elif damage.endswith("both"):
            slot_path.write_bytes(b"" if damage == "truncate both" else random.Random(1).randbytes(500))
    with pytest.raises(InputError, match=r"state\.delta\.[01].*(missing|damaged).*restore a copy"):
        read_content(path)


def test_torn_writes_in_consecutive_runs_are_no_damage(tmp_path):
    path, contents = tmp_path / "state.json", list(list_contents(3, 10))
    for write_count in (3, 2, 3):
        writer = DeltaFileWriter(path, KIND)
        for content in contents[:write_count]:
            writer.write_content(content)
        path.with_suffix(f".delta.{write_count % 2}").write_bytes(b"torn")
        assert read_content(path) == contents[write_count - 1]


def test_file_of_an_earlier_release_has_no_nonce_and_no_slots(tmp_path):
    data = b'{"format":"gridquorum site state","version":1,"content":[1]}\n'
    (path := tmp_path / "state.json").write_bytes(data)
    assert read_content(path) == b"[1]"
    assert encode_versioned_file(KIND, [1]) == data

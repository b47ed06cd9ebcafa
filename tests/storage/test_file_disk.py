"""A real directory whose reads fail."""

import errno
import io
import os
from unittest import mock

import pytest

from gridquorum.storage.disk import FileDisk

DATA = bytes(range(1, 256)) * 60
DAMAGED = range(4096, 8192)


@pytest.mark.parametrize("code", [errno.EIO, errno.EBADMSG])
@pytest.mark.parametrize(("offset", "size"), [(0, len(DATA)), (100, 9000), (5000, 100), (8000, 1 << 20)])
def test_unreadable_page_costs_only_its_own_bytes(tmp_path, code, offset, size):
    class DamagedFile(io.FileIO):
        def read(self, _size):
            raise OSError(code, os.strerror(code))

    def read_page(descriptor, page_size, start, pread=os.pread):
        if start in DAMAGED:
            raise OSError(code, os.strerror(code))
        return pread(descriptor, page_size, start)

    (tmp_path / "log").write_bytes(DATA)
    with mock.patch("gridquorum.storage.disk.open", DamagedFile), mock.patch("os.pread", read_page):
        data = FileDisk(tmp_path, is_owner=False).read("log", offset, size)
    expected = DATA[: DAMAGED.start] + bytes(len(DAMAGED)) + DATA[DAMAGED.stop :]
    assert data == expected[offset : offset + size]


@pytest.mark.parametrize("code", [errno.EIO, errno.EBADMSG])
def test_file_with_an_unreadable_inode_counts_as_absent(tmp_path, code):
    disk = FileDisk(tmp_path, is_owner=False)
    with mock.patch("pathlib.Path.stat", side_effect=OSError(code, os.strerror(code))):
        assert (disk.has_file("segment"), disk.get_size("segment")) == (False, 0)

"""The inbox may be a file system of its own, such as a share that the equipment writes to."""

import errno
import os
import shutil
from pathlib import Path

import pytest

from gridquorum.site.live.inbox import Inbox


@pytest.fixture
def directory(tmp_path, monkeypatch):
    def rename(source, destination, original=os.rename):
        if Path(source).parent != Path(destination).parent:
            raise OSError(errno.EXDEV, os.strerror(errno.EXDEV))
        original(source, destination)

    for name in ("rename", "replace"):
        monkeypatch.setattr(os, name, rename)
    (directory := tmp_path / "inbox").mkdir()
    return directory


def move_file(directory, destination):
    inbox = Inbox(directory)
    [file] = inbox.scan_files() or inbox.scan_files()
    file.remove(destination)


def test_refused_file_moves_to_another_file_system(tmp_path, directory):
    (directory / "state.json").write_text("invalid")
    move_file(directory, tmp_path / "refused.json")
    assert (tmp_path / "refused.json").read_text() == "invalid" and not any(directory.iterdir())


def test_refused_file_replaces_an_earlier_link_and_not_its_target(tmp_path, directory):
    (target := tmp_path / "export").write_text("exported")
    (tmp_path / "refused.json").symlink_to(target)
    (directory / "state.json").write_text("invalid")
    move_file(directory, tmp_path / "refused.json")
    assert (target.read_text(), (tmp_path / "refused.json").read_text()) == ("exported", "invalid")


@pytest.mark.parametrize("code", [errno.EACCES, errno.ENOSPC])
def test_refused_file_that_cannot_be_copied_is_deleted(tmp_path, directory, monkeypatch, code):
    def copy_file(_, destination, **__):
        Path(destination).write_text("inv")
        raise OSError(code, os.strerror(code))

    monkeypatch.setattr(shutil, "copyfile", copy_file)
    (directory / "state.json").write_text("invalid")
    move_file(directory, tmp_path / "refused.json")
    assert list(tmp_path.rglob("*")) == [directory]

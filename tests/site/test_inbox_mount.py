"""The inbox may be a file system of its own, such as a share that the equipment writes to."""

import errno
import os
from pathlib import Path

from gridquorum.site.live.inbox import Inbox


def test_refused_file_moves_to_another_file_system(tmp_path, monkeypatch):
    def rename(source, destination, original=os.rename):
        if Path(source).parent != Path(destination).parent:
            raise OSError(errno.EXDEV, os.strerror(errno.EXDEV))
        original(source, destination)

    for name in ("rename", "replace"):
        monkeypatch.setattr(os, name, rename)
    (directory := tmp_path / "inbox").mkdir()
    (directory / "state.json").write_text("invalid")
    inbox = Inbox(directory)
    [file] = inbox.scan_files() or inbox.scan_files()
    file.remove(tmp_path / "refused.json")
    assert (tmp_path / "refused.json").read_text() == "invalid" and not any(directory.iterdir())

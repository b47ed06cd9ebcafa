from types import SimpleNamespace

import pytest

from gridquorum.protocol.errors import InputError
from gridquorum.simulation.launcher.checkpoint import read_checkpoint
from gridquorum.simulation.launcher.output import CHECKPOINT_FILE_NAME


def test_run_of_an_earlier_release_is_not_resumed(tmp_path, monkeypatch):
    (tmp_path / CHECKPOINT_FILE_NAME).touch()
    checkpoint = SimpleNamespace(header=SimpleNamespace(rules_version=2))
    monkeypatch.setattr("msgspec.msgpack.decode", lambda *_, **__: checkpoint)
    with pytest.raises(InputError, match=r"resume it with .*0\.2\.0"):
        read_checkpoint(tmp_path)

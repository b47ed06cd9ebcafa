"""Remembers each device's serial number, so that no other device at its address is read or written."""

from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Final

from gridquorum.config.durable_files import PRIVATE_MODE, replace_file
from gridquorum.config.versioned_files import encode_versioned_file, read_versioned_file
from gridquorum.equipment.config import LinkConfig
from gridquorum.equipment.driver import DeviceError, Snapshot
from gridquorum.equipment.poller import SnapshotHandler

_KIND: Final = "serial numbers"


class IdentityPins:
    """A config's `serial_number` applies, or else the first one that the device has reported."""

    def __init__(self, path: Path, configs: Mapping[str, LinkConfig], is_read_only: bool = False) -> None:
        self._path, self._is_read_only = path, is_read_only
        self._stored = (
            read_versioned_file(path, _KIND).decode_content(dict[str, str]) if path.exists() else {}
        )
        self._configs = configs

    def guard_handler(self, handle_snapshot: Callable[[str, Snapshot], object]) -> SnapshotHandler:
        """Return a handler that passes on only the snapshots of the expected devices."""

        def check_and_handle_snapshot(name: str, snapshot: Snapshot) -> None:
            self._check_identity(name, snapshot)
            handle_snapshot(name, snapshot)

        return check_and_handle_snapshot

    def _check_identity(self, name: str, snapshot: Snapshot) -> None:
        reported, expected = snapshot.identity.get("serial_number", ""), self._configs[name].serial_number
        expected = self._stored.get(name, reported) if expected is None else expected
        if reported != expected:
            raise DeviceError(
                f"its serial number is {reported!r}, not {expected!r}, so another device may have its "
                "address; if it has been replaced, set `serial_number` to the new one"
            )
        if reported != self._stored.get(name, "") and not self._is_read_only:
            self._stored = {key: item for key, item in (self._stored | {name: reported}).items() if item}
            replace_file(self._path, encode_versioned_file(_KIND, self._stored), PRIVATE_MODE)

"""Exchanges inputs and outputs as files in one directory."""

import asyncio
import contextlib
from pathlib import Path
from typing import Final

import msgspec

from gridquorum.config.durable_files import replace_file
from gridquorum.protocol.errors import InputError
from gridquorum.site.live.messages import MAX_INPUT_BYTES, InputKind
from gridquorum.site.live.site import LiveSite

POLL_S: Final = 1.0
# Set-points reveal the devices, so only the agent's group may read them.
OUTPUT_MODE: Final = 0o640
DIRECTORY_MODE: Final = 0o770
_UNFINISHED_SUFFIXES: Final = (".tmp", ".part", "~")


class FileGateway:
    def __init__(self, site: LiveSite, directory: Path) -> None:
        self._site, self._directory = site, directory
        self._inbox, self._refused = directory / "inbox", directory / "refused"
        for path in (directory, self._inbox, self._refused):
            path.mkdir(DIRECTORY_MODE, parents=True, exist_ok=True)
        self._versions: dict[Path, tuple[int, int]] = {}

    async def poll_inbox(self) -> None:
        while True:
            await self.scan_inbox()
            await asyncio.sleep(POLL_S)

    async def write_outputs(self) -> None:
        changed = self._site.subscribe()
        written: dict[str, object] = {}
        while await changed.wait():
            changed.clear()
            outputs = {"set-points": self._site.saved_set_points, "status": self._site.get_status()}
            for name, value in outputs.items():
                if value != written.get(name):
                    written[name] = value
                    path, data = self._directory / f"{name}.json", msgspec.json.encode(value)
                    await asyncio.to_thread(replace_file, path, data, OUTPUT_MODE)

    async def scan_inbox(self) -> None:
        """Take the files that have not changed since the previous scan, oldest first."""
        previous, self._versions = self._versions, {}
        for path in self._inbox.glob("[!.]*"):
            with contextlib.suppress(FileNotFoundError):
                if path.is_file() and not path.name.endswith(_UNFINISHED_SUFFIXES):
                    self._versions[path] = (path.stat().st_mtime_ns, path.stat().st_size)
        for version, path in sorted((version, path) for path, version in self._versions.items()):
            if previous.get(path) == version:
                with contextlib.suppress(FileNotFoundError):
                    await self._take_file(path, version[0])

    async def _take_file(self, path: Path, modified_ns: int) -> None:
        kind = next((kind for kind in InputKind if path.name.lower().startswith(kind)), None)
        try:
            if kind is None:
                raise InputError(f"{path}: the name must begin with one of {', '.join(InputKind)}")
            await self._site.save_input(kind, str(path), _read_input(path))
        except InputError as error:
            # One name per kind, so that a faulty sender cannot fill the disk.
            path.replace(self._refused / (kind or "unknown"))
            replace_file(
                self._refused / f"{kind or 'unknown'}.error",
                f"{error}\n".encode(errors="replace"),
                OUTPUT_MODE,
            )
        else:
            if path.stat().st_mtime_ns == modified_ns:  # Else the sender has replaced it meanwhile.
                path.unlink()


def _read_input(path: Path) -> bytes:
    try:
        with path.open("rb") as file:
            return file.read(MAX_INPUT_BYTES + 1)
    except PermissionError as error:
        raise InputError(f"{path}: the agent's user may not read the file") from error

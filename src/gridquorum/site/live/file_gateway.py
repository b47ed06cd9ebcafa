"""Exchanges inputs and outputs as files in one directory."""

import asyncio
from pathlib import Path
from typing import Final

import msgspec

from gridquorum.config.durable_files import replace_file, sync_directory
from gridquorum.protocol.errors import InputError
from gridquorum.site.live.inbox import Inbox, InboxFile
from gridquorum.site.live.messages import MAX_INPUT_BYTES, MISNAMED_FILE_KEY, InputKind
from gridquorum.site.live.site import LiveSite

POLL_S: Final = 1.0
# Set-points reveal the devices, so only the agent's group may read them.
OUTPUT_MODE: Final = 0o640
DIRECTORY_MODE: Final = 0o770


class FileGateway:
    def __init__(self, site: LiveSite, directory: Path) -> None:
        self._site, self._directory = site, directory
        self._inbox_directory, self._refused = directory / "inbox", directory / "refused"
        for path in (directory, self._inbox_directory, self._refused):
            path.mkdir(DIRECTORY_MODE, parents=True, exist_ok=True)
        self._inbox = Inbox(self._inbox_directory)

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
        """Apply the finished files in the order of their arrival, and remove them once all are saved."""
        results = []
        for file in self._inbox.scan_files():
            try:
                if not self._apply_file(file):
                    break
                results.append((file, ""))
            except InputError as error:
                results.append((file, str(error)))
            # A solve's rounds must go on.
            await asyncio.sleep(0)
        if results:
            await self._site.wait_until_saved()
            await asyncio.to_thread(self._remove_files, results)

    def _apply_file(self, file: InboxFile) -> bool:
        """Return False if the file has changed since the scan."""
        try:
            if (kind := _get_kind(file)) is None:
                raise InputError(f"{file.source}: the name must begin with one of {', '.join(InputKind)}")
            data = file.read_data(MAX_INPUT_BYTES + 1)
        except InputError as error:
            self._site.record_refusal(kind or MISNAMED_FILE_KEY, error)
            raise
        if data is not None:
            self._site.accept_input(kind, file.source, data)
        return data is not None

    def _remove_files(self, results: list[tuple[InboxFile, str]]) -> None:
        """Each file comes with its error, which is empty if it was accepted."""
        for file, error in results:
            # One name per kind, so that a faulty sender cannot fill the disk.
            name = _get_kind(file) or "unknown"
            if error:
                self._refused.mkdir(DIRECTORY_MODE, exist_ok=True)
                replace_file(self._refused / f"{name}.error", f"{error}\n".encode(), OUTPUT_MODE)
            file.remove(self._refused / name if error else None)
        # A file that a power cut brought back could undo a later input.
        sync_directory(self._inbox_directory)


def _get_kind(file: InboxFile) -> InputKind | None:
    return next((kind for kind in InputKind if file.path.name.lower().startswith(kind)), None)

"""Holds signed readings on disk until the ledger has them."""

import asyncio
import bisect
import logging
from collections.abc import Sequence
from concurrent.futures import Future
from pathlib import Path
from typing import Final

from gridquorum.client import Client, SubmitResult
from gridquorum.client.readings import CAUSE_BY_REASON, SignedReading
from gridquorum.config.durable_files import PRIVATE_MODE, replace_file, sync_directory
from gridquorum.local_io.disk_thread import DiskThread
from gridquorum.protocol.entries import parse_entry
from gridquorum.protocol.errors import DecodeError, InputError
from gridquorum.protocol.outcome import Reason

# Two months of one reading a minute.
MAX_QUEUED_READING_COUNT: Final = 100_000
MAX_IN_FLIGHT_READING_COUNT: Final = 64
FUTURE_READING_RETRY_S: Final = 5.0

_logger: Final = logging.getLogger(__name__)


def _write_files(files: dict[Path, bytes]) -> None:
    for path, data in files.items():
        replace_file(path, data, PRIVATE_MODE)


class ReadingQueue:
    """One file per reading, whose name sorts in the order in which the ledger must get it."""

    def __init__(self, state_directory: Path, disk: DiskThread) -> None:
        self._disk = disk
        self._directory = state_directory / "readings"
        self._directory.mkdir(exist_ok=True)
        sync_directory(state_directory)
        self._names = sorted(path.name for path in self._directory.glob("[0-9]*"))
        self._in_flight_names: set[str] = set()
        self._changed = asyncio.Event()
        self.saved_height = 0
        # The cause and remedy of the latest rejection, until a reading is saved.
        self.rejection: str | None = None

    def __len__(self) -> int:
        return len(self._names)

    def check_capacity(self, source: str, reading_count: int) -> None:
        if len(self) + reading_count > MAX_QUEUED_READING_COUNT:
            raise InputError(
                f"{source}: {len(self):,} readings are queued; restore the link to the validators"
            )

    def add_readings(self, readings: Sequence[SignedReading]) -> Future[None]:
        """The future is done when all are durable. None is submitted before that."""
        files = {}
        for entry, reading in readings:
            name = f"{reading.time_ms:019d}-{reading.sequence:019d}-{entry.digest[:8].hex()}"
            index = bisect.bisect_left(self._names, name)
            if self._names[index : index + 1] != [name]:
                files[self._directory / name] = entry.data
                self._names.insert(index, name)
        self._changed.set()
        return self._disk.start_operation(_write_files, files)

    async def submit_forever(self, client: Client) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                self._changed.clear()
                for name in self._names[:MAX_IN_FLIGHT_READING_COUNT]:
                    if name not in self._in_flight_names:
                        self._in_flight_names.add(name)
                        tasks.create_task(self._submit_reading(client, name))
                await self._changed.wait()

    async def _submit_reading(self, client: Client, name: str) -> None:
        try:
            entry = parse_entry(await self._disk.run_operation((self._directory / name).read_bytes))
        except DecodeError:
            _logger.warning("queued reading %s is damaged; the next one covers its energy", name)
        else:
            while self._record_result(name, await client.submit(entry)) == Reason.FUTURE_READING:
                await asyncio.sleep(FUTURE_READING_RETRY_S)
        self._disk.start_operation((self._directory / name).unlink)
        self._names.remove(name)
        self._in_flight_names.remove(name)
        self._changed.set()

    def _record_result(self, name: str, result: SubmitResult) -> Reason | None:
        if result.rejection is None or result.is_saved:
            self.saved_height, self.rejection = result.height, None
        # After a lost connection, a reading that was saved may be older than those that the ledger remembers.
        elif result.rejection == Reason.REPLAY and len(self) > 1:
            _logger.debug("height %d has a later reading than %s", result.height, name)
        elif (cause := CAUSE_BY_REASON.get(result.rejection.name, result.rejection.name)) != self.rejection:
            self.rejection = cause
            _logger.warning("height %d rejected reading %s: %s", result.height, name, cause)
        return result.rejection

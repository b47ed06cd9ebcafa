"""Holds signed readings on disk until the ledger has them."""

import asyncio
import bisect
import logging
import os
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterator, Sequence
from concurrent.futures import Future
from contextlib import contextmanager, suppress
from functools import partial
from itertools import filterfalse, groupby, islice
from pathlib import Path
from typing import Final

from gridquorum.client import Client, SubmitResult
from gridquorum.client.readings import CAUSE_BY_REASON, SignedReading
from gridquorum.config.disk_reserve import allocate_reserve, remove_into_reserve, replace_with_reserve
from gridquorum.config.durable_files import PRIVATE_MODE, replace_file, sync_directory
from gridquorum.health.problems import Problem, ProblemCode, format_duration
from gridquorum.local_io.disk_thread import DiskThread
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.entries import parse_entry
from gridquorum.protocol.errors import DecodeError, InputError
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payloads import Reading

# Two months of one reading a minute.
MAX_QUEUED_READING_COUNT: Final = 100_000
MAX_IN_FLIGHT_READING_COUNT: Final = 64
# The queue leaves this many blocks and inodes to the service's other files.
RESERVED_BLOCK_COUNT: Final = 8
# Longer than a change of relay takes.
MAX_RECEIPT_WAIT_S: Final = 30.0
# The ledger has not compared such a reading's registers.
_UNCHECKED_REASONS: Final = (Reason.REPLAY, Reason.FUTURE_READING)

_logger: Final = logging.getLogger(__name__)


def _write_files(write_file: Callable[[Path, bytes], None], files: dict[Path, bytes]) -> None:
    for path, data in files.items():
        write_file(path, data)


def _remove_files(state_directory: Path, paths: list[Path]) -> None:
    for path in paths:
        remove_into_reserve(state_directory, path)


def _read_file(path: Path) -> SignedReading | None:
    with suppress(DecodeError):
        entry = parse_entry(path.read_bytes())
        if isinstance(entry.payload, Reading):
            return SignedReading(entry, entry.payload)
    _logger.warning("queued reading %s is damaged; the next one covers its energy", path.name)
    return None


class ReadingQueue:
    """One file per reading, whose name sorts in the order in which the ledger must get it."""

    def __init__(self, state_directory: Path, disk: DiskThread) -> None:
        self._disk = disk
        self._deferred_keys: frozenset[PublicKey] = frozenset()
        self._deferred_names: set[str] = set()
        self._directory = state_directory / "readings"
        self._directory.mkdir(exist_ok=True)
        allocate_reserve(state_directory)
        sync_directory(state_directory)
        self._names = sorted(path.name for path in self._directory.glob("[0-9]*"))
        self._in_flight_names: set[str] = set()
        self._changed = asyncio.Event()
        # The monotonic time of the latest receipt, or at which the queue stopped being empty.
        self._progress_s = time.monotonic()
        # Of the last accepted reading before the latest implausible one.
        self.base_height: int | None = None
        # Gets the ledger's next sequence number after each replay.
        self.on_replay: Callable[[int], None] = lambda _: None
        # While it is set, one reading is in flight. It is awaited if that one is implausible, and then unset.
        self.review_rejection: Callable[[], Awaitable[None]] | None = None
        # Called after each receipt, before the reading's removal is started.
        self.on_receipt: Callable[[], None] = lambda: None
        # By meter key: the latest such number.
        self._next_sequences: dict[PublicKey, int] = {}
        # By meter key: the earliest time that the ledger still accepts.
        self._min_times_ms: dict[PublicKey, int] = {}
        self.saved_height = 0
        # The cause and remedy of the latest rejection, until a reading is saved.
        self.rejection: str | None = None

    def __len__(self) -> int:
        return len(self._names)

    def __contains__(self, name: str) -> bool:
        index = bisect.bisect_left(self._names, name)
        return self._names[index : index + 1] == [name]

    def list_sequences(self) -> list[int]:
        return [int(name.split("-")[1]) for name in self._names]

    async def read_keys(self) -> set[PublicKey]:
        """Return the signers of the queued readings. Call before `submit_forever`."""
        paths = [self._directory / name for name in self._names]
        return await self._disk.run_operation(
            lambda: {signed.entry.public_key for signed in map(_read_file, paths) if signed}
        )

    def check_capacity(self, source: str, reading_count: int) -> None:
        if len(self) + reading_count > MAX_QUEUED_READING_COUNT:
            raise InputError(
                f"{source}: {len(self):,} readings are queued; restore the link to the validators"
            )
        if self._count_spare_files() < reading_count:
            raise InputError(
                f"{source}: the disk of {self._directory} is full, with {len(self):,} queued readings; "
                "free space, or restore the link to the validators"
            )

    def list_problems(self) -> list[Problem]:
        full_disk = Problem(ProblemCode.DISK_SPACE, "its disk is full, so it takes no further readings")
        return [full_disk] * (self._count_spare_files() < 1) + self._list_delivery_problems()

    def _count_spare_files(self) -> int:
        """A reading takes one block and one inode. Some file systems have no fixed number of inodes."""
        usage = os.statvfs(self._directory)
        return min(usage.f_bavail, usage.f_favail if usage.f_files else usage.f_bavail) - RESERVED_BLOCK_COUNT

    def _list_delivery_problems(self) -> list[Problem]:
        if self.rejection is not None:
            cause = f"the latest reading was rejected: {self.rejection}"
        elif self._names and (wait_s := time.monotonic() - self._progress_s) > MAX_RECEIPT_WAIT_S:
            duration = format_duration(1000 * wait_s)
            cause = (
                f"no reading was saved for {duration}; check the validators, and that they know this meter"
            )
        else:
            return []
        return [Problem(ProblemCode.READINGS_UNSAVED, cause)]

    def replace_readings(
        self,
        sign_again: Callable[[list[Reading]], Sequence[SignedReading]],
        correct_reading: Callable[[Reading], Reading | None] = lambda reading: reading,
    ) -> None:
        """Replace all queued readings. It blocks, so that no newer reading gets a lower number.

        `sign_again` gets the results of `correct_reading` in the order of time, and must keep their times.
        Each old file is removed as soon as its new version is durable, so the disk's reserve suffices. An
        interruption leaves each reading in its old version, its new one, or both.
        """
        paths = [self._directory / name for name in self._names]
        queued = self._disk.start_operation(lambda: list(map(_read_file, paths))).result()
        readings, paths_by_time = [], defaultdict[int | None, list[Path]](list)
        for path, item in zip(paths, queued, strict=True):
            reading = correct_reading(item.reading) if item else None
            paths_by_time[reading.time_ms if reading else None].append(path)
            readings += [reading] if reading else []
        readings.sort(key=lambda reading: (reading.time_ms, reading.sequence))
        signed, state_directory = sign_again(readings), self._directory.parent
        self._names.clear()
        for time_ms, items in groupby(signed, lambda item: item.reading.time_ms):
            self._add_files(list(items), partial(replace_with_reserve, state_directory))
            self._disk.start_operation(_remove_files, state_directory, paths_by_time[time_ms])
        self._disk.start_operation(_remove_files, state_directory, paths_by_time[None])
        self._disk.start_operation(sync_directory, self._directory).result()
        allocate_reserve(state_directory)

    def add_readings(self, readings: Sequence[SignedReading]) -> Future[None]:
        """The future is done when all are durable. None is submitted before that."""
        return self._add_files(readings, partial(replace_file, mode=PRIVATE_MODE))

    def _add_files(
        self, readings: Sequence[SignedReading], write_file: Callable[[Path, bytes], None]
    ) -> Future[None]:
        files = {}
        if not self._names:
            self._progress_s = time.monotonic()
        for entry, reading in readings:
            name = f"{reading.time_ms:019d}-{reading.sequence:019d}-{entry.digest[:8].hex()}"
            if name not in self:
                files[self._directory / name] = entry.data
                bisect.insort(self._names, name)
        self._changed.set()
        return self._disk.start_operation(_write_files, write_file, files)

    @contextmanager
    def defer_meter(self, key: PublicKey) -> Iterator[None]:
        """Meanwhile, that meter's readings stay queued, and other meters' pass them."""
        self._deferred_keys |= {key}
        try:
            yield
        finally:
            self._deferred_keys -= {key}
            self._deferred_names.clear()
            self._changed.set()

    async def submit_forever(self, client: Client) -> None:
        """After a cancellation, another call submits all unsaved readings again."""
        self._in_flight_names.clear()
        async with asyncio.TaskGroup() as tasks:
            while True:
                self._changed.clear()
                names = filterfalse(self._deferred_names.__contains__, self._names)
                for name in islice(names, 1 if self.review_rejection else MAX_IN_FLIGHT_READING_COUNT):
                    if name not in self._in_flight_names:
                        self._in_flight_names.add(name)
                        tasks.create_task(self._submit_reading(client, name, self._deferred_keys))
                await self._changed.wait()

    async def _submit_reading(self, client: Client, name: str, deferred_keys: frozenset[PublicKey]) -> None:
        """`replace_readings` may remove `name` at each await, and in `on_replay`."""
        signed = await self._disk.run_operation(_read_file, self._directory / name) if name in self else None
        is_deferred = signed is not None and signed.entry.public_key in deferred_keys
        # If the deferral has just ended, the reading must still follow the earlier ones.
        if signed and is_deferred and signed.entry.public_key in self._deferred_keys:
            self._deferred_names.add(name)
        if signed and not is_deferred and not self._is_replay(signed):
            result = await client.submit(signed.entry)
            self.on_receipt()
            if result.min_time_ms is not None:
                self._min_times_ms[signed.entry.public_key] = result.min_time_ms
            if result.next_sequence is not None:
                self._next_sequences[signed.entry.public_key] = result.next_sequence
                self.on_replay(result.next_sequence)
            if name in self:
                self._record_result(name, result)
            if self.review_rejection and result.rejection not in _UNCHECKED_REASONS:
                if result.rejection == Reason.IMPLAUSIBLE_REGISTER:
                    await self.review_rejection()
                self.review_rejection = None
        if name in self and not is_deferred:
            self._disk.start_operation((self._directory / name).unlink)
            self._names.remove(name)
        self._in_flight_names.remove(name)
        self._changed.set()

    def _is_replay(self, signed: SignedReading) -> bool:
        """Its rejection would be slow under a relay's quota, and delay later readings."""
        key, reading = signed.entry.public_key, signed.reading
        return reading.sequence < self._next_sequences.get(
            key, 0
        ) or reading.time_ms < self._min_times_ms.get(key, 0)

    def _record_result(self, name: str, result: SubmitResult) -> None:
        self._progress_s = time.monotonic()
        if result.rejection == Reason.IMPLAUSIBLE_REGISTER:
            self.base_height = result.first_height or self.base_height
        if result.rejection is None or result.is_saved:
            self.saved_height, self.rejection = result.height, None
        elif (cause := CAUSE_BY_REASON.get(result.rejection.name, result.rejection.name)) != self.rejection:
            self.rejection = cause
            _logger.warning("height %d rejected reading %s: %s", result.height, name, cause)

"""The slow work that runs beside the store: writing a snapshot, and sealing or checking a segment."""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Final

from gridquorum.protocol.blocks import FinalizedBlock
from gridquorum.protocol.encoding import Digest
from gridquorum.storage.archive import (
    ArchiveReader,
    get_notice_name,
    get_segment_heights,
    get_segment_name,
    write_segment,
)
from gridquorum.storage.disk import ARCHIVE_DIRECTORY, Disk
from gridquorum.storage.history import History
from gridquorum.storage.snapshots import is_first_of_span, write_snapshot

_SEALING_NAME: Final = f"{ARCHIVE_DIRECTORY}/sealing.tmp"
# The fraction of a segment's heights that stays in the log above it, for peers that lag a little.
_RECENT_FRACTION: Final = 1 / 8


class Sealing:
    """Merges a range's logged blocks with whatever its archive segment already holds."""

    def __init__(self, disk: Disk, fingerprint: Digest, history: History, heights: range) -> None:
        self._disk = disk
        self._fingerprint = fingerprint
        self._name, self._notice_name = get_segment_name(heights), get_notice_name(heights)
        self._heights = range(heights.start, min(heights.stop, history.height + 1))
        self._source = history.copy_for_heights(heights)
        self._logged = dict(self._source.logged)
        self._sealed_heights: set[int] = set()

    def write(self, wait_until_idle: Callable[[], None]) -> None:
        blocks = self._read_blocks(wait_until_idle)
        self._sealed_heights = set(write_segment(self._disk, _SEALING_NAME, self._fingerprint, blocks))
        # Publishing syncs and removes files on the store's thread, which can take 100 ms.
        wait_until_idle()

    def publish(self, history: History) -> None:
        """On the store's thread, so that no read sees one file's index and another's chunks."""
        # The job may have read the segment before it was restored. The next job merges the two.
        if self._disk.has_file(self._notice_name):
            self._disk.remove(_SEALING_NAME)
            return
        self._disk.rename(_SEALING_NAME, self._name)
        self._disk.sync_directory(ARCHIVE_DIRECTORY)
        for height in self._heights:
            if height in self._sealed_heights:
                history.logged.pop(height, None)
                history.gaps.discard(height, height + 1)
            # A block that was logged while the job ran waits for the next one.
            elif history.logged.get(height) == self._logged.get(height):
                history.mark_missing(height)

    def _read_blocks(self, wait_until_idle: Callable[[], None]) -> Iterator[FinalizedBlock]:
        for height in self._heights:
            wait_until_idle()
            if finalized := self._source.read_block(height):
                yield finalized


class SegmentCheck:
    """Reads a sealed segment's checksums, so that damage is found while peers still hold the blocks."""

    def __init__(self, disk: Disk, fingerprint: Digest, heights: range) -> None:
        self.heights = heights
        self._reader = ArchiveReader(disk, fingerprint, len(heights))
        self._damaged_heights: list[int] = []
        # Of the heights that were gaps, and that `publish` has found intact.
        self.returned_count = 0

    def run(self, wait_until_idle: Callable[[], None] = lambda: None) -> None:
        """May run on any thread, but not while a maintenance job is unfinished."""
        self._damaged_heights = self._reader.list_damaged_heights(self.heights, wait_until_idle)

    def publish(self, history: History) -> int:
        """Make the gaps match the damaged heights, and return how many are new. On the store's thread."""
        if self._reader.is_moved(self.heights.start):
            return 0
        for height in set(self.heights).difference(self._damaged_heights):
            self.returned_count += height in history.gaps
            history.gaps.discard(height, height + 1)
        heights = list(filter(history.is_sealed, self._damaged_heights))
        for height in heights:
            history.mark_missing(height)
        return len(heights)


@dataclass
class Job:
    disk: Disk
    fingerprint: Digest
    snapshot: tuple[int, Sequence[bytes | memoryview]] | None
    archive_block_count: int
    sealing: Sealing | None
    is_complete: bool = False

    def run(self, wait_until_idle: Callable[[], None] = lambda: None) -> None:
        """May run on any thread while the store is in use. Raises StorageError.

        `wait_until_idle` is called around each block, and may wait while the interpreter is in demand.
        """
        if self.snapshot:
            if is_first_of_span(self.disk, self.snapshot[0], self.archive_block_count):
                write_snapshot(self.disk, self.fingerprint, *self.snapshot, ARCHIVE_DIRECTORY)
            write_snapshot(self.disk, self.fingerprint, *self.snapshot)
            # It would keep an old state in memory for as long as the sealing waits.
            self.snapshot = None
        if self.sealing:
            self.sealing.write(wait_until_idle)
        self.is_complete = True


def select_heights_to_seal(history: History, log_position: int, max_pinned_bytes: int) -> range | None:
    """The finished range that pins the oldest part of the log.

    The range that is being backfilled waits until it is complete, or until it pins `max_pinned_bytes`, so
    that it is not rewritten for every few blocks. The tip's range waits until it is finished, or until it
    pins twice that much of blocks that are sealed already, which a backfill writes far faster than the tip.
    """
    block_count, gap = history.archive.block_count, history.gaps.get_highest_run()
    # The dictionary is in commit order.
    for height, logged in history.logged.items():
        heights, pinned_bytes = (
            get_segment_heights(height, block_count),
            log_position - logged.batches.position,
        )
        is_finished = heights[-1] + int(block_count * _RECENT_FRACTION) <= history.height
        is_filling = gap is not None and gap[-1] in heights and pinned_bytes <= max_pinned_bytes
        if is_finished and not is_filling:
            return heights
    if history.logged:
        height, oldest = next(iter(history.logged.items()))
        unsealed_bytes = sum(part.size for logged in history.logged.values() for part in logged if part)
        if log_position - oldest.batches.position - unsealed_bytes > 2 * max_pinned_bytes:
            return get_segment_heights(height, block_count)
    return None

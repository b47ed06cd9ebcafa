"""Reads a copied or live data directory without locking or changing it."""

from dataclasses import dataclass

from gridquorum.protocol.blocks import FinalizedBlock
from gridquorum.protocol.encoding import Digest
from gridquorum.storage.archive import MOVED_SUFFIX, ArchiveReader, list_archive_segments
from gridquorum.storage.disk import ARCHIVE_DIRECTORY, Disk
from gridquorum.storage.errors import DamageError
from gridquorum.storage.fail_stop_disk import FailStopDisk
from gridquorum.storage.history import History
from gridquorum.storage.replay import Replay
from gridquorum.storage.store import DEFAULT_LIMITS


@dataclass(frozen=True)
class MissingBlock:
    height: int
    cause: str


@dataclass(frozen=True)
class DiskUsage:
    archive_bytes: int
    # The log, its spare segments, the snapshots and the manifest. These do not grow with the history.
    working_bytes: int
    archive_segment_count: int
    moved_segment_count: int


class LedgerReader:
    """The ledger as of the reader's creation. Pass FileDisk(directory, is_owner=False).

    A copy that was cut off within the last sync looks like an earlier ledger; compare height with a peer's.
    """

    def __init__(self, disk: Disk, fingerprint: Digest) -> None:
        self._disk = FailStopDisk(disk)
        self._fingerprint = fingerprint
        self._replay = self._replay_log()
        self.height = self._replay.history.height
        # Descriptions of truncation and damage in the manifest and the log.
        self.damage = self._replay.damage
        self.has_torn_tail = self._replay.ends_inside_frame()

    @property
    def history(self) -> History:
        return self._replay.history

    def read_block(self, height: int) -> FinalizedBlock | MissingBlock:
        while True:
            history = self._replay.history
            try:
                return history.load_block(height)
            except DamageError as error:
                if height not in history.logged and history.archive.is_moved(height):
                    return MissingBlock(height, "its archive segment was moved to other storage")
                if height not in history.logged or not self._is_compacted(self._replay):
                    return MissingBlock(height, str(error))
            self._replay = self._replay_log()

    def _replay_log(self) -> Replay:
        # A live validator may recycle or overwrite a segment while it is being read, which looks like damage.
        previous_damage: list[str] = []
        while True:
            names = self._disk.list_files()
            replay = Replay(self._disk, self._fingerprint, DEFAULT_LIMITS.archive_block_count)
            is_repeated = replay.damage[:1] == previous_damage[:1] and names == self._disk.list_files()
            if not replay.damage or (is_repeated and not self._is_compacted(replay)):
                return replay
            previous_damage = replay.damage

    def _is_compacted(self, replay: Replay) -> bool:
        return not {segment.name for segment in replay.segments}.issubset(self._disk.list_files())


def measure_disk_usage(disk: Disk) -> DiskUsage:
    archive_names = disk.list_files(ARCHIVE_DIRECTORY)
    return DiskUsage(
        archive_bytes=sum(map(disk.get_size, archive_names)),
        working_bytes=sum(map(disk.get_size, disk.list_files())),
        archive_segment_count=len(list_archive_segments(disk)),
        moved_segment_count=sum(name.endswith(MOVED_SUFFIX) for name in archive_names),
    )


def estimate_history_bytes(disk: Disk, fingerprint: Digest) -> float:
    """Return the archive's size if it held every sealed height, also those that are moved or missing."""
    runs = [
        run
        for heights in list_archive_segments(disk)
        for run in ArchiveReader(disk, fingerprint, len(heights)).read_height_set(heights).list_runs()
    ]
    return measure_disk_usage(disk).archive_bytes / sum(map(len, runs)) * runs[-1][-1] if runs else 0.0

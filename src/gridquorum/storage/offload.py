"""Moves archive segments to other storage and back. The validator may keep running meanwhile."""

from gridquorum.protocol.encoding import Digest
from gridquorum.storage.archive import MOVED_SUFFIX, ArchiveReader, get_segment_name, list_archive_segments
from gridquorum.storage.disk import ARCHIVE_DIRECTORY, Disk
from gridquorum.storage.envelope import read_file, replace_file
from gridquorum.storage.errors import DamageError, StorageError
from gridquorum.storage.fail_stop_disk import FailStopDisk
from gridquorum.storage.history import History
from gridquorum.storage.inspection import LedgerReader
from gridquorum.storage.manifest import MANIFEST_NAME
from gridquorum.storage.snapshots import list_snapshot_heights


def move_segments(disk: Disk, destination: Disk, fingerprint: Digest, below_height: int) -> list[range]:
    """Move the segments that end below below_height and that no restart or current read needs."""
    disk, destination = FailStopDisk(disk), FailStopDisk(destination)
    # Moving a directory into itself would remove the only copy.
    if destination.get_size(MANIFEST_NAME) or list_snapshot_heights(destination):
        raise StorageError("the destination is a validator's data directory")
    # The next audit then finds the blocks from the last archived snapshot on.
    archived_heights = list_snapshot_heights(disk, ARCHIVE_DIRECTORY)
    below_height = next((height for height in archived_heights if height <= below_height), below_height)
    stop_height = min(below_height, min(list_snapshot_heights(disk), default=0))
    history, moved = LedgerReader(disk, fingerprint).history, []
    for heights in list_archive_segments(disk):
        name = get_segment_name(heights)
        is_movable = heights.stop <= stop_height and disk.get_size(name)
        if is_movable and not _is_needed_for_reads(history, heights):
            _copy_segment(disk, destination, fingerprint, heights)
            replace_file(disk, name + MOVED_SUFFIX, b"This segment was moved to other storage.\n")
            _remove_durably(disk, name)
            moved.append(heights)
    return moved


def restore_segments(disk: Disk, source: Disk, fingerprint: Digest) -> list[range]:
    """Copy back every moved segment that source holds, and return their heights."""
    disk, source = FailStopDisk(disk), FailStopDisk(source)
    restored = []
    for heights in list_archive_segments(source):
        name = get_segment_name(heights)
        if disk.get_size(name + MOVED_SUFFIX):
            _copy_segment(source, disk, fingerprint, heights)
            _remove_durably(disk, name + MOVED_SUFFIX)
            restored.append(heights)
    return restored


def _is_needed_for_reads(history: History, heights: range) -> bool:
    """Every answer carries all handovers, and the tip refers to the documents that are in force."""
    if (tip := history.read_header(history.height)) is None:
        return True
    references = (tip.outcome.schedule, tip.outcome.bills, tip.outcome.roster)
    # After a lost disk, a segment may hold little but a handover.
    first = next(filter(None, map(history.read_header, heights)), None)
    last = next(filter(None, map(history.read_header, reversed(heights))), None)
    has_handover = first and last and (first.context.epoch != last.context.epoch or last.outcome.handover)
    return bool(has_handover) or any(reference and reference.height in heights for reference in references)


def _copy_segment(source: Disk, destination: Disk, fingerprint: Digest, heights: range) -> None:
    name = get_segment_name(heights)
    try:
        ArchiveReader(source, fingerprint, len(heights)).check_segment(heights)
        replace_file(destination, name, read_file(source, name))
        ArchiveReader(destination, fingerprint, len(heights)).check_segment(heights)
    except DamageError as error:
        raise StorageError(f"cannot copy heights {heights[0]} to {heights[-1]}: {error}") from error


def _remove_durably(disk: Disk, name: str) -> None:
    disk.remove(name)
    disk.sync_directory(ARCHIVE_DIRECTORY)

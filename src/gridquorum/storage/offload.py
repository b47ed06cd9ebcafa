"""Moves archive segments to other storage and back. The validator may keep running meanwhile.

A segment that cannot be copied does not keep the others from being copied. Its error is raised at the end.
"""

from collections.abc import Callable
from contextlib import suppress
from itertools import chain
from typing import Final

from gridquorum.protocol.encoding import Digest
from gridquorum.storage.archive import (
    MOVED_SUFFIX,
    ArchiveReader,
    get_notice_name,
    get_segment_name,
    list_archive_segments,
)
from gridquorum.storage.disk import ARCHIVE_DIRECTORY, Disk
from gridquorum.storage.envelope import TEMPORARY_SUFFIX, read_file, replace_file
from gridquorum.storage.errors import DamageError, StorageError
from gridquorum.storage.fail_stop_disk import FailStopDisk
from gridquorum.storage.history import History
from gridquorum.storage.inspection import LedgerReader
from gridquorum.storage.manifest import MANIFEST_NAME
from gridquorum.storage.snapshots import KEPT_SNAPSHOT_COUNT, list_snapshot_heights

_PROBE_NAME: Final = f"{ARCHIVE_DIRECTORY}/probe{TEMPORARY_SUFFIX}"
_MAX_COPY_ATTEMPT_COUNT: Final = 3


class _ForkError(DamageError):
    """A segment is intact, but of another branch than the validator's blocks."""


def move_segments(
    disk: Disk,
    destination: Disk,
    fingerprint: Digest,
    below_height: int,
    report_incomplete: Callable[[range], None] = lambda _: None,
) -> list[range]:
    """Move the complete segments that end below below_height and that no restart or current read needs."""
    disk = FailStopDisk(disk)
    _check_destination(disk, FailStopDisk(destination))
    # The next audit then finds the blocks from the last archived snapshot on.
    archived_heights = list_snapshot_heights(disk, ARCHIVE_DIRECTORY)
    below_height = next((height for height in archived_heights if height <= below_height), below_height)
    stop_height = min(below_height, min(list_snapshot_heights(disk)[:KEPT_SNAPSHOT_COUNT], default=0))
    history, moved, failures = LedgerReader(disk, fingerprint).history, [], []
    for heights in list_archive_segments(disk):
        name = get_segment_name(heights)
        if heights.stop > stop_height or not disk.has_file(name) or _is_needed_for_reads(history, heights):
            continue
        try:
            # The validator adds to an incomplete segment, possibly between the copy and the removal.
            if history.archive.read_heights(heights) != list(heights):
                report_incomplete(heights)
                continue
            _check_replaceable(history, FailStopDisk(destination), fingerprint, heights)
            _copy_segment(disk, destination, fingerprint, heights)
            ArchiveReader(FailStopDisk(destination), fingerprint, len(heights)).check_segment(heights)
        except DamageError as error:
            failures.append((heights, error))
            continue
        # It is empty, so that a full disk can take it.
        _create_empty_file(disk, name + MOVED_SUFFIX, ARCHIVE_DIRECTORY)
        _remove_durably(disk, name)
        moved.append(heights)
    _raise_failures(failures, moved)
    return moved


def restore_segments(
    disk: Disk, source: Disk, fingerprint: Digest, get_spare_bytes: Callable[[], float] = lambda: float("inf")
) -> list[range]:
    """Copy back every segment of source that disk lacks, and return their heights.

    `get_spare_bytes` returns the free space that the running validator does not need.
    """
    checked, source = FailStopDisk(disk), FailStopDisk(source)
    if not checked.has_file(MANIFEST_NAME):
        raise StorageError("the data directory has no ledger yet; start the validator first")
    history, restored, failures = LedgerReader(checked, fingerprint).history, [], []
    segments = [
        heights for heights in list_archive_segments(source) if source.has_file(get_segment_name(heights))
    ]
    # Away from the tip, so that each is checked against a hash in its neighbour.
    tip_height = end_height = history.height
    order = [item for item in reversed(segments) if item[-1] <= tip_height]
    order += [item for item in segments if item[-1] > tip_height]
    for heights in order:
        name = get_segment_name(heights)
        if heights[-1] > tip_height:
            if heights.start > end_height + 1:
                cause = f"the validator lacks height {end_height + 1}, so nothing links them to its blocks"
                remedy = "restore the lower segments first, or repeat this once it has caught up"
                failures.append((heights, DamageError(f"{cause}; {remedy}")))
                break
            # The comparison below then reads the segment that was copied last.
            history.height = end_height
        # A file above the tip may be of a branch that a recovery has discarded.
        if heights[-1] > tip_height or not _is_intact(history, heights):
            if (size := source.get_size(name)) > get_spare_bytes():
                cause = f"its {size:,} bytes would leave the validator too little free space"
                failures.append((heights, DamageError(cause)))
                break
            try:
                _check_same_ledger(history, ArchiveReader(source, fingerprint, len(heights)), heights)
                _restore_segment(source, disk, history, fingerprint, heights)
            except DamageError as error:
                failures.append((heights, error))
                # Nothing would show that the further ones are of the other branch too.
                if isinstance(error, _ForkError):
                    break
                continue
        # Otherwise an interrupted run has copied it.
        elif checked.has_file(name + MOVED_SUFFIX) or any(height in history.gaps for height in heights):
            _create_empty_file(checked, get_notice_name(heights), "")
        else:
            continue
        end_height = max(end_height, heights[-1])
        _remove_durably(checked, name + MOVED_SUFFIX)
        restored.append(heights)
    _raise_failures(failures, restored)
    return sorted(restored, key=min)


def _check_destination(disk: Disk, destination: Disk) -> None:
    """Moving a directory into itself would remove the only copy."""
    if destination.get_size(MANIFEST_NAME) or list_snapshot_heights(destination):
        raise StorageError("the destination is a validator's data directory")
    # Unlike a comparison of paths, this also detects a directory that is mounted twice.
    disk.remove(_PROBE_NAME)
    destination.write(_PROBE_NAME, 0, b"")
    is_shared = disk.has_file(_PROBE_NAME)
    destination.remove(_PROBE_NAME)
    if is_shared:
        raise StorageError(f"the destination's `{ARCHIVE_DIRECTORY}` is the data directory's own archive")


def _check_replaceable(history: History, destination: Disk, fingerprint: Digest, heights: range) -> None:
    """Raises DamageError if the destination's file of these heights may be the only copy of other blocks."""
    if destination.has_file(get_segment_name(heights)):
        try:
            _check_same_ledger(history, ArchiveReader(destination, fingerprint, len(heights)), heights)
        except DamageError as error:
            cause = f"the destination already has another file of that name ({error})"
            raise DamageError(f"{cause}; choose another destination") from error


def _check_same_ledger(history: History, other: ArchiveReader, heights: range) -> None:
    """Compare `other`'s segment with the highest header that `history` has in it or next to it."""
    try:
        first, last = other.read_header(heights[0]).header, other.read_header(heights[-1]).header
    except StorageError as error:
        if error.__cause__:
            raise
        raise DamageError(str(error)) from error
    own = next(filter(None, map(history.read_header, range(heights.stop, heights.start - 2, -1))), None)
    if own is None:
        # A recovery's block is fetched early. Its epoch is that of the latest blocks that it has discarded.
        height = history.find_stored_height(range(1, heights.start))
        if (
            own := history.read_header(height or 0)
        ) and first.context.epoch < own.context.epoch + own.is_handover:
            raise _ForkError(f"its blocks conflict with this validator's block at height {height}")
        return
    if (height := own.context.height) == heights.stop:
        is_linked = own.context.parent_digest == last.digest
    elif height in heights:
        is_linked = own.digest == other.read_header(height).header.digest
    else:
        is_linked = own.digest == first.context.parent_digest
    if not is_linked:
        raise _ForkError(f"its blocks conflict with this validator's block at height {height}")


def _is_intact(history: History, heights: range) -> bool:
    with suppress(DamageError):
        history.archive.check_segment(heights)
        return True
    return False


def _is_needed_for_reads(history: History, heights: range) -> bool:
    """Every answer carries all handovers, and the tip refers to the documents that are in force."""
    if (tip := history.read_header(history.height)) is None:
        return True
    needed_heights = chain(
        [tip.outcome.roster.height] if tip.outcome.roster else (), *tip.outcome.document_heights
    )
    # After a lost disk, a segment may hold little but a handover.
    first = next(filter(None, map(history.read_header, heights)), None)
    last = next(filter(None, map(history.read_header, reversed(heights))), None)
    has_handover = first and last and (first.context.epoch != last.context.epoch or last.outcome.handover)
    return bool(has_handover) or any(height in heights for height in needed_heights)


def _copy_segment(source: Disk, destination: Disk, fingerprint: Digest, heights: range) -> None:
    """`destination` must not be a FailStopDisk, which would refuse to remove a partial copy."""
    name, checked = get_segment_name(heights), FailStopDisk(destination)
    ArchiveReader(source, fingerprint, len(heights)).check_segment(heights)
    data = read_file(source, name)
    try:
        replace_file(checked, name, data)
    except StorageError as error:
        with suppress(OSError):
            destination.remove(name + TEMPORARY_SUFFIX)
        raise StorageError(f"the copy of heights {heights[0]} to {heights[-1]} failed: {error}") from error


def _restore_segment(source: Disk, disk: Disk, history: History, fingerprint: Digest, heights: range) -> None:
    """Until the notice exists, the validator's sealing can replace the copy. So the check follows it."""
    for _ in range(_MAX_COPY_ATTEMPT_COUNT):
        _copy_segment(source, disk, fingerprint, heights)
        _create_empty_file(FailStopDisk(disk), get_notice_name(heights), "")
        if _is_intact(history, heights):
            return
    history.archive.check_segment(heights)


def _raise_failures(failures: list[tuple[range, DamageError]], copied: list[range]) -> None:
    if failures:
        heights, error = failures[0]
        raise StorageError(
            f"cannot copy heights {heights[0]} to {heights[-1]}: {error}. "
            f"{len(failures):,} segments failed, and {len(copied):,} others are done"
        )


def _create_empty_file(disk: Disk, name: str, directory: str) -> None:
    disk.write(name, 0, b"")
    disk.sync_directory(directory)


def _remove_durably(disk: Disk, name: str) -> None:
    disk.remove(name)
    disk.sync_directory(ARCHIVE_DIRECTORY)

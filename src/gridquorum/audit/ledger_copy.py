"""One validator's data directory, opened read-only."""

from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Final, NamedTuple

from zstandard import ZstdError

from gridquorum.audit.findings import Fault, FaultError, FaultKind
from gridquorum.protocol.blocks import FinalizedBlock, Header
from gridquorum.protocol.encoding import Digest
from gridquorum.protocol.errors import DecodeError, InputError
from gridquorum.protocol.outcome import DocumentKind
from gridquorum.storage.archive import list_archive_segments
from gridquorum.storage.disk import ARCHIVE_DIRECTORY, FileDisk
from gridquorum.storage.errors import DamageError, StorageError
from gridquorum.storage.frames import list_segments
from gridquorum.storage.inspection import LedgerReader, MissingBlock
from gridquorum.storage.manifest import MANIFEST_NAME
from gridquorum.storage.snapshots import list_snapshot_heights, read_state

# The store trusts what passes its checksums, but the audited validator can write any sizes and offsets.
_MALFORMED_DATA_ERRORS: Final = (
    DecodeError,
    DamageError,
    ZstdError,
    ArithmeticError,
    LookupError,
    MemoryError,
    ValueError,
)
# Covers two adjacent segments that were sealed with gaps. A copy can claim any height.
MAX_SKIPPED_BLOCK_COUNT: Final = 2048


class Snapshot(NamedTuple):
    height: int
    is_archived: bool
    # Whether it is a document of its block, as after an upgrade, and not a file.
    is_document: bool = False


class LedgerCopy:
    def __init__(self, directory: Path, fingerprint: Digest) -> None:
        self.directory, self._fingerprint = directory, fingerprint
        try:
            self._disk = disk = FileDisk(directory, is_owner=False)
            # Before the log, which in a live directory only grows.
            states = {height: read_state(disk, fingerprint, height) for height in list_snapshot_heights(disk)}
            archived_heights = list_snapshot_heights(disk, ARCHIVE_DIRECTORY)
            sealed = list_archive_segments(disk)
            if not (states or sealed or list_segments(disk) or disk.get_size(MANIFEST_NAME)):
                raise InputError(f"{directory}: not a validator's data directory")
            self.reader = LedgerReader(disk, fingerprint)
            kept_heights = list_snapshot_heights(disk)
        except (StorageError, OSError) as error:
            raise InputError(f"{directory}: {error}") from error
        except _MALFORMED_DATA_ERRORS as error:
            cause = f"a log record, the manifest or a snapshot is malformed: {error}"
            raise FaultError(FaultKind.DAMAGED, None, directory, cause) from error
        self.height = self.reader.height
        # By height; None if the file is damaged. A live validator may have pruned one meanwhile.
        self._latest_states = {
            height: state for height, state in states.items() if state is not None or height in kept_heights
        }
        self._archived_heights = archived_heights
        # A height that the directory's other files show to exist.
        self.recorded_height = max([0, *states, *archived_heights, *(heights.start for heights in sealed)])

    def __str__(self) -> str:
        return str(self.directory)

    def read_block(self, height: int) -> FinalizedBlock:
        try:
            stored = self.reader.read_block(height)
        except (StorageError, *_MALFORMED_DATA_ERRORS) as error:
            raise FaultError(FaultKind.DAMAGED, height, self, f"the block is unreadable: {error}") from error
        if isinstance(stored, MissingBlock):
            raise FaultError(FaultKind.DAMAGED, height, self, f"the block is missing: {stored.cause}")
        return stored

    def read_next_field(self, height: int, read_field: Callable[[Header], int], default: int) -> int:
        """Read from the first header at or above `height` that is neither moved, lacking nor damaged."""
        for _ in range(MAX_SKIPPED_BLOCK_COUNT):
            if height > self.height:
                break
            with suppress(FaultError, DecodeError):
                return read_field(self.read_block(height).block.header)
            height = self._skip_absent_segments(height + 1)
        return default

    def _skip_absent_segments(self, height: int) -> int:
        history = self.reader.history
        with suppress(StorageError, OSError):
            if height not in history.logged and not history.archive.has_segment(height):
                starts = (heights.start for heights in list_archive_segments(self._disk))
                stored = (*history.logged, *filter(history.archive.has_segment, starts))
                return min((item for item in stored if item > height), default=self.height + 1)
        return height

    def list_snapshots(self) -> list[Snapshot]:
        """In ascending order, without those ahead of the log."""
        snapshots = [Snapshot(height, False) for height in self._latest_states]
        snapshots += [Snapshot(height, True) for height in self._archived_heights]
        return sorted(snapshot for snapshot in snapshots if 0 < snapshot.height <= self.height)

    def read_state(self, snapshot: Snapshot) -> bytes | None:
        """Return None if the file is damaged."""
        if snapshot.is_document:
            with suppress(FaultError, DecodeError, ValueError, IndexError):
                stored = self.read_block(snapshot.height)
                return stored.documents[stored.block.header.outcome.document_kinds.index(DocumentKind.STATE)][
                    0
                ]
            return None
        if not snapshot.is_archived:
            return self._latest_states[snapshot.height]
        try:
            return read_state(self._disk, self._fingerprint, snapshot.height, ARCHIVE_DIRECTORY)
        except (StorageError, OSError, *_MALFORMED_DATA_ERRORS):
            return None

    def list_damage(self) -> list[Fault]:
        return [Fault(FaultKind.DAMAGED, None, str(self), cause) for cause in self.reader.damage]

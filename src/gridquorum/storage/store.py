"""A validator's durable state: its votes, the blocks that it holds, the finalized history and snapshots.

Everything is first appended to the log. Maintenance seals finalized blocks into the archive, records that in
the manifest, and only then drops log segments. After a StorageError the store must be opened again.
"""

import logging
from collections.abc import Callable, Collection, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Final

from msgspec import structs

from gridquorum.protocol.blocks import Batch, Block, FinalizedBlock, Header, list_encoding_parts
from gridquorum.protocol.encoding import Digest, encode
from gridquorum.protocol.errors import SafetyError
from gridquorum.protocol.proofs import Proof
from gridquorum.protocol.votes import Certificate, Vote
from gridquorum.storage import snapshots
from gridquorum.storage.archive import (
    get_notice_name,
    get_segment_heights,
    get_segment_name,
    list_archive_segments,
    list_restored_segments,
)
from gridquorum.storage.chunks import Documents, Inclusions
from gridquorum.storage.disk import ARCHIVE_DIRECTORY, Disk
from gridquorum.storage.envelope import TEMPORARY_SUFFIX
from gridquorum.storage.errors import DamageError, StorageError
from gridquorum.storage.fail_stop_disk import FailStopDisk
from gridquorum.storage.frames import FrameKind, Location, list_segments, split_payload
from gridquorum.storage.height_set import HeightSet
from gridquorum.storage.log import Log
from gridquorum.storage.log_records import BlockRecord, CommitRecord
from gridquorum.storage.maintenance import Job, Sealing, SegmentCheck, select_heights_to_seal
from gridquorum.storage.manifest import MANIFEST_NAME, Manifest, write_manifest
from gridquorum.storage.replay import Replay

__all__ = ["Job", "StorageError", "Store", "StoreLimits", "compute_store_limits"]

# A half-filled range is sealed once it keeps this many log segments from being dropped.
MAX_PINNED_SEGMENT_COUNT: Final = 4
# The tip's segment, the one that is being sealed, and the one that is being fetched meanwhile.
MAX_UNSEALED_SEGMENT_COUNT: Final = 3
# So that an archive segment's blocks fill about that many log segments, which the spares then replace.
LOG_SEGMENT_BYTES_PER_SITE: Final = 6 << 10

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class StoreLimits:
    log_segment_bytes: int = 16 << 20
    # Heights per archive segment. A data directory keeps the value with which it was created.
    archive_block_count: int = 1024


DEFAULT_LIMITS: Final = StoreLimits()


def compute_store_limits(site_count: int) -> StoreLimits:
    return StoreLimits(max(LOG_SEGMENT_BYTES_PER_SITE * site_count, DEFAULT_LIMITS.log_segment_bytes))


class Store:
    @classmethod
    def create(cls, disk: Disk, fingerprint: Digest, limits: StoreLimits = DEFAULT_LIMITS) -> "Store":
        """The first boot of a validator, which has therefore never voted."""
        checked = FailStopDisk(disk)
        if MANIFEST_NAME in checked.list_files() or list_segments(checked) or list_archive_segments(checked):
            raise StorageError("the data directory already holds a ledger")
        log = Log(checked, fingerprint, [], 0, limits.log_segment_bytes)
        write_manifest(checked, fingerprint, Manifest(limits.archive_block_count, 0, log_end=log.position))
        return cls(disk, fingerprint, limits)

    @classmethod
    def open(cls, disk: Disk, fingerprint: Digest, limits: StoreLimits = DEFAULT_LIMITS) -> "Store":
        return cls(disk, fingerprint, limits)

    def __init__(self, disk: Disk, fingerprint: Digest, limits: StoreLimits) -> None:
        self._disk = FailStopDisk(disk)
        self._fingerprint = fingerprint
        self._limits = limits
        replay = Replay(self._disk, fingerprint, limits.archive_block_count)
        self._manifest, self._history, self._voting = replay.manifest, replay.history, replay.voting
        self._history.mark_absent_segments()
        # If no peer has those blocks either, the ledger can go on only from the last one that is left.
        self.has_lost_last_blocks = self._history.drop_missing_end()
        self._make_replay_durable(replay)
        self._log = Log(self._disk, fingerprint, replay.segments, replay.log_end, limits.log_segment_bytes)
        self._staged: tuple[tuple[Batch, ...], Location] | None = None
        # Whether the archive has raised the height. Whoever executes those blocks resets it.
        self.has_adopted_blocks = False
        if self._adopt_later_blocks():
            self._compact_log()
            self.has_lost_last_blocks, self.has_adopted_blocks = True, False
        self._pending_snapshot: tuple[int, Sequence[bytes | memoryview]] | None = None
        self._job: Job | None = None
        self._snapshot_job: Job | None = None
        self.recovered_records = self._load_voting_records()
        for name in self._disk.list_files():
            if name.startswith("snapshot-") and name.endswith(TEMPORARY_SUFFIX):
                self._disk.remove(name)
        self._prune_snapshots()

    # Voting.

    @property
    def voting_floor(self) -> int | None:
        """The first view in which this validator may vote; None if it may have lost votes."""
        return self._manifest.voting_floor

    def set_voting_floor(self, view: int | None) -> None:
        self._save_manifest(structs.replace(self._manifest, voting_floor=view))

    def stage_batches(self, batches: tuple[Batch, ...]) -> Callable[[], None]:
        """Return the write of the body of a block that is about to be appended. It may run on any thread."""
        self._staged = (batches, self._reserve_batches(batches))
        return self._log.write_reserved

    def append(self, record: Vote | Certificate | Block) -> None:
        if isinstance(record, Block):
            self._voting.add(*self._append_block(record))
        else:
            kind = FrameKind.VOTE if isinstance(record, Vote) else FrameKind.CERTIFICATE
            self._voting.add(self._log.append(kind, encode(record)), record)

    def sync(self) -> None:
        self._disk.check_usable()
        self._log.sync()

    def is_log_overwritten(self) -> bool:
        return self._log.is_overwritten()

    def start_sync(self) -> Callable[[], None]:
        """Return a sync of all records so far, which may run on any thread. Then call `finish_sync`."""
        return self._log.start_sync()

    def finish_sync(self) -> None:
        self._log.finish_sync()

    # Finalized blocks.

    @property
    def height(self) -> int:
        return self._history.height

    def commit(self, finalized: FinalizedBlock) -> None:
        """Durable with the next sync; if it is lost before, the synced votes finalize the block again."""
        _check_heights([finalized], self.height + 1)
        self._append_commit(finalized)

    def write_documents(self) -> None:
        """Safe on any thread. `commit` leaves large documents to this, to a read or to the next sync."""
        self._log.write_reserved()

    def read_block(self, height: int) -> FinalizedBlock | None:
        self._await_documents(height)
        return self._history.read_block(height)

    def read_header(self, height: int) -> Header | None:
        return self._history.read_header(height)

    def read_proof(self, height: int) -> Proof | None:
        return self._history.read_proof(height)

    def read_documents(self, height: int) -> Documents | None:
        self._await_documents(height)
        return self._history.read_documents(height)

    def prove_leaves(self, height: int, document: int, indexes: Collection[int]) -> Inclusions:
        return self._history.prove_leaves(height, document, indexes)

    def prove_entries(self, height: int, keys: Collection[bytes]) -> Inclusions:
        return self._history.prove_entries(height, keys)

    def find_stored_height(self, heights: range) -> int | None:
        return self._history.find_stored_height(heights)

    @property
    def gaps(self) -> HeightSet:
        """The heights that are missing or damaged. Moved ones are not."""
        return self._history.gaps

    def get_gap(self, height: int | None = None) -> range | None:
        """The run of missing or damaged heights that has `height`; by default the highest run."""
        return self._history.gaps.get_highest_run() if height is None else self._history.gaps.get_run(height)

    def fill_gap(self, blocks: Sequence[FinalizedBlock]) -> None:
        """Store verified consecutive blocks, in ascending order, that lie within one gap."""
        first_height = blocks[0].block.header.context.height
        if first_height + len(blocks) - 1 not in (self.get_gap(first_height) or ()):
            raise SafetyError(f"{len(blocks)} blocks from height {first_height} do not fit a gap")
        _check_heights(blocks, first_height)
        # Downwards, so that a crash leaves one gap whose top is still checkable against its child.
        for finalized in reversed(blocks):
            self._append_commit(finalized)

    # Snapshots.

    def save_snapshot(self, height: int, *parts: bytes | memoryview) -> None:
        """The next maintenance job writes it."""
        if height > self.height:
            raise SafetyError(f"the snapshot of height {height} is ahead of the log at height {self.height}")
        self._pending_snapshot = (height, parts)

    def write_snapshot(self, height: int, *parts: bytes | memoryview) -> None:
        """Durable on return, and so are the blocks up to `height`."""
        self.sync()
        snapshots.write_snapshot(self._disk, self._fingerprint, height, parts)
        self._prune_snapshots()

    def read_snapshot(self) -> tuple[int, bytes] | None:
        """The latest intact snapshot whose block is readable."""
        snapshot = self.read_compressed_snapshot()
        return snapshot and (snapshot[0], snapshots.decompress_state(snapshot[1]))

    def find_smaller_snapshot_height(self, first_height: int, factor: float) -> int | None:
        """Return the latest one's, if the blocks from `first_height` to it have `factor` times its size."""
        height = max(snapshots.list_snapshot_heights(self._disk), default=0)
        logged = filter(None, map(self._history.logged.get, range(first_height, height + 1)))
        block_bytes = sum(item.batches.size for item in logged)
        return height if block_bytes > factor * snapshots.get_snapshot_size(self._disk, height) else None

    def read_compressed_snapshot(self, min_height: int = 0) -> tuple[int, bytes] | None:
        for directory in ("", ARCHIVE_DIRECTORY):
            for height in snapshots.list_snapshot_heights(self._disk, directory):
                if height < min_height or height in self.gaps or self.read_block(height) is None:
                    continue
                if data := snapshots.read_compressed_state(self._disk, self._fingerprint, height, directory):
                    return height, data
        return None

    def install_snapshot(self, blocks: Sequence[FinalizedBlock], state_bytes: bytes) -> None:
        """Jump ahead to blocks[0], leaving a gap below it. Durable on return."""
        height = blocks[0].block.header.context.height
        _check_heights(blocks, max(height, self.height + 1))
        # The state first: the log cannot be replayed across the gap, while an early snapshot is ignored.
        snapshots.write_snapshot(self._disk, self._fingerprint, height, [state_bytes], uses_all_cores=True)
        for finalized in blocks:
            self._append_commit(finalized)
        self.sync()
        self._prune_snapshots()

    # Maintenance.

    @property
    def is_log_full(self) -> bool:
        """Whether further fetched blocks should wait for the segment that is being sealed."""
        is_sealing = self._job is not None and self._job.sealing is not None
        max_block_count = MAX_UNSEALED_SEGMENT_COUNT * self._manifest.archive_block_count
        return is_sealing and len(self._history.logged) >= max_block_count

    def take_maintenance_job(self) -> Job | None:
        """None if there is nothing to do, or if the previous job has not been finished."""
        if self._job is not None:
            return None
        self._adopt_restored_segments()
        max_pinned_bytes = MAX_PINNED_SEGMENT_COUNT * self._limits.log_segment_bytes
        heights = select_heights_to_seal(self._history, self._log.position, max_pinned_bytes)
        if heights or self._pending_snapshot:
            self._job = self._create_job(heights)
        return self._job

    def take_snapshot_job(self) -> Job | None:
        """Return a job that only writes the pending snapshot. It may run beside any other job or check."""
        if self._snapshot_job is not None or self._pending_snapshot is None:
            return None
        self._snapshot_job = self._create_job(None)
        return self._snapshot_job

    def _create_job(self, heights: range | None) -> Job:
        # Neither a snapshot nor the archive may be ahead of the durable log.
        self.sync()
        sealing = Sealing(self._disk, self._fingerprint, self._history, heights) if heights else None
        snapshot, self._pending_snapshot = self._pending_snapshot, None
        return Job(self._disk, self._fingerprint, snapshot, self._manifest.archive_block_count, sealing)

    def finish_maintenance_job(self, job: Job) -> None:
        self._disk.check_usable()
        if not (job.is_complete and (job is self._job or job is self._snapshot_job)):
            raise SafetyError("the maintenance job is not the current one, or has not run")
        if job is self._job:
            self._job = None
        else:
            self._snapshot_job = None
        if job.sealing:
            job.sealing.publish(self._history)
            self._history.mark_absent_segments()
            self._compact_log()
        self._prune_snapshots()

    def create_segment_check(self, max_height: int) -> SegmentCheck | None:
        """Return the check of the highest segment up to `max_height`. It finds removed and returned files."""
        block_count, archive = self._manifest.archive_block_count, self._history.archive
        for height in range(min(max_height, self.height), 0, -block_count):
            heights = get_segment_heights(height, block_count)
            is_due = archive.has_segment(height) or any(map(self._history.is_sealed, heights))
            if is_due and not archive.is_moved(height):
                return SegmentCheck(self._disk, self._fingerprint, heights)
        return None

    def finish_segment_check(self, check: SegmentCheck) -> None:
        if count := check.publish(self._history):
            _logger.warning("%d blocks of %s are damaged", count, get_segment_name(check.heights))
        if check.returned_count:
            _logger.info("%d missing blocks are in %s", check.returned_count, get_segment_name(check.heights))
            self._compact_log()

    def _adopt_restored_segments(self) -> None:
        if restored := list_restored_segments(self._disk):
            self._adopt_later_blocks()
            for heights in restored:
                for run in self._history.archive.read_height_set(heights).list_runs():
                    self.gaps.discard(run.start, run.stop)
            self._compact_log()
            for heights in restored:
                self._disk.remove(get_notice_name(heights))

    def _adopt_later_blocks(self) -> bool:
        if not self._history.adopt_later_blocks():
            return False
        if header := self.read_header(self.height):
            self._voting.advance_tip(header.context.view)
        self.has_adopted_blocks = True
        return True

    def _prune_snapshots(self) -> None:
        block_count = self._manifest.archive_block_count
        snapshots.prune_snapshots(self._disk, self.height, block_count, self._history.is_sealed)

    def _make_replay_durable(self, replay: Replay) -> None:
        # A killed process leaves unsynced writes readable, and the caller is about to resend those votes.
        for segment in replay.segments[-1:]:
            self._disk.sync(segment.name)
        self._disk.sync_directory()
        self._disk.sync_directory(ARCHIVE_DIRECTORY)
        if replay.damage:
            _logger.warning("votes may have been lost: %s", "; ".join(replay.damage))
            manifest = self._summarize_log(self._manifest.log_start, replay.log_end)
            self._save_manifest(structs.replace(manifest, voting_floor=None, damage_end=replay.log_end))

    def _load_voting_records(self) -> list[Vote | Certificate | Block]:
        records: list[Vote | Certificate | Block] = []
        for record in self._voting.list_records():
            if isinstance(record, BlockRecord):
                # Peers supply a body that has become unreadable since the replay.
                with suppress(DamageError):
                    records.append(Block(record.header, self._history.load_logged_batches(record.batches)))
            else:
                records.append(record)
        return records

    def _reserve_batches(self, batches: tuple[Batch, ...]) -> Location:
        if self._staged is not None and self._staged[0] == batches:
            return self._staged[1]
        return self._log.reserve(FrameKind.BATCHES, list_encoding_parts(batches))

    def _append_block(self, block: Block) -> tuple[Location, BlockRecord]:
        record = BlockRecord(block.header, self._reserve_batches(block.batches))
        self._log.write_reserved()
        # A body is never shared, or a run of empty blocks would pin one old segment for ever.
        self._staged = None
        return self._log.append(FrameKind.BLOCK, encode(record)), record

    def _append_commit(self, finalized: FinalizedBlock) -> None:
        block, context = finalized.block, finalized.block.header.context
        location, record = self._voting.find_block(block.header.digest) or self._append_block(block)
        documents = None
        if finalized.documents:
            parts = split_payload(encode(finalized.documents))
            documents = self._log.reserve(FrameKind.DOCUMENTS, parts)
            if len(parts) == 1:
                self._log.write_reserved()
        commit = CommitRecord(
            context.height, context.view, location, record.batches, documents, finalized.certificate
        )
        self._history.add_commit(self._log.append(FrameKind.COMMIT, encode(commit)), commit)
        self._voting.advance_tip(context.view)

    def _await_documents(self, height: int) -> None:
        if (logged := self._history.logged.get(height)) and logged.documents:
            self._log.write_reserved(logged.documents.position)

    def _compact_log(self) -> None:
        self.sync()
        self._staged = None
        positions = [logged.batches.position for logged in self._history.logged.values()]
        positions += self._voting.list_pinned_positions()
        # A running sync still uses its segment's file.
        positions += [self._log.syncing_position - 1] if self._log.syncing_position else []
        log_start = self._log.find_segment_start(min(positions, default=self._log.position))
        self._save_manifest(self._summarize_log(log_start, self._log.synced_position))
        self._log.drop_segments(log_start)

    def _summarize_log(self, log_start: int, log_end: int) -> Manifest:
        return structs.replace(
            self._manifest,
            log_start=log_start,
            log_end=log_end,
            height=self.height,
            tip_view=self._voting.tip_view,
            unsealed_heights=self._history.list_unsealed_boundaries(),
            carried_votes=self._voting.list_carried_votes(log_start),
        )

    def _save_manifest(self, manifest: Manifest) -> None:
        write_manifest(self._disk, self._fingerprint, manifest)
        self._manifest = manifest


def _check_heights(blocks: Sequence[FinalizedBlock], first_height: int) -> None:
    for expected_height, finalized in enumerate(blocks, first_height):
        height = finalized.block.header.context.height
        if height != expected_height:
            raise SafetyError(f"cannot store the block of height {height}; expected {expected_height}")

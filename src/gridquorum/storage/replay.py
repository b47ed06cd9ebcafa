"""Rebuilds the store's state from the manifest and the log, without writing anything.

Invalid bytes are a torn tail only if nothing shows that they had been synced: no later frame, no later
segment, and not the manifest. Otherwise they are damage, and votes may have been lost with them.
"""

from itertools import zip_longest

from gridquorum.protocol.encoding import Digest, decode
from gridquorum.protocol.votes import Certificate, Vote
from gridquorum.storage.archive import ArchiveReader, list_archive_segments
from gridquorum.storage.disk import Disk
from gridquorum.storage.envelope import read_file, unwrap_payload
from gridquorum.storage.frames import (
    Frame,
    FrameKind,
    Location,
    Segment,
    list_segments,
    scan_frames,
    skim_frames,
)
from gridquorum.storage.height_set import HeightSet
from gridquorum.storage.history import History
from gridquorum.storage.log_records import BlockRecord, CommitRecord, VotingRecords
from gridquorum.storage.manifest import Manifest, read_manifest


class Replay:
    def __init__(self, disk: Disk, fingerprint: Digest, default_archive_block_count: int) -> None:
        self._disk = disk
        self._fingerprint = fingerprint
        # Damage that has not yet reset the voting floor.
        self.damage: list[str] = []
        manifest = read_manifest(disk, fingerprint)
        self._is_manifest_rebuilt = manifest is None
        self.manifest = manifest = manifest or self._rebuild_manifest(default_archive_block_count)
        self.segments = [segment for segment in list_segments(disk) if segment.start >= manifest.log_start]
        self.voting = VotingRecords(manifest.tip_view, manifest.carried_votes)
        self.history = History(disk, fingerprint, self.segments, manifest.archive_block_count)
        self.history.height = manifest.height
        self.history.gaps = HeightSet(manifest.unsealed_heights)
        self._unsealed = HeightSet(manifest.unsealed_heights)
        self._intact_locations: set[Location] = set()
        self.log_end = manifest.log_start
        for segment, successor in zip_longest(self.segments, self.segments[1:]):
            self._replay_segment(segment, successor)
        self._skip_to(manifest.log_end)

    def ends_inside_frame(self) -> bool:
        """Whether a frame begins at the log's end and is still incomplete."""
        if not self.segments or self.log_end < (segment := self.segments[-1]).start:
            return False
        tail = read_file(self._disk, segment.name)[self.log_end - segment.start :]
        has_start = bool(tail) and segment.salt.startswith(tail[: len(segment.salt)])
        return has_start and next(scan_frames(segment, tail), None) is None

    def _rebuild_manifest(self, default_archive_block_count: int) -> Manifest:
        self.damage.append("the manifest is missing or damaged")
        log_start = min((segment.start for segment in list_segments(self._disk)), default=0)
        sealed = list_archive_segments(self._disk)
        if not sealed:
            return Manifest(default_archive_block_count, log_start=log_start)
        archive, held = ArchiveReader(self._disk, self._fingerprint, len(sealed[0])), HeightSet()
        for heights in sealed:
            is_moved = archive.is_moved(heights.start)
            for run in [heights] if is_moved else archive.read_height_set(heights).list_runs():
                held.add(run.start, run.stop)
        # Of an unreadable segment, only the start is certain.
        height = max(sealed[-1].start, *(boundary - 1 for boundary in held.boundaries), 0)
        boundaries = tuple(HeightSet((1, height + 1)).subtract(held).boundaries)
        return Manifest(len(sealed[0]), log_start=log_start, height=height, unsealed_heights=boundaries)

    def _replay_segment(self, segment: Segment, successor: Segment | None) -> None:
        # The bodies would make a restart read gigabytes. Those of the latest votes are checked at once.
        is_old = successor is not None and successor != self.segments[-1]
        frames = skim_frames(self._disk, segment, successor.start) if successor and is_old else None
        if frames is None:
            frames = list(scan_frames(segment, read_file(self._disk, segment.name)))
        if successor:
            synced_end = successor.start
            frames = [frame for frame in frames if frame.location.position < synced_end]
        else:
            synced_end = max(segment.start + 1, self.manifest.log_end, *(f.synced_position for f in frames))
        for frame in frames:
            if frame.location.position > self.log_end >= synced_end:
                break
            self._skip_to(frame.location.position)
            self.log_end += frame.location.size
            self._apply_frame(frame, segment)
        self._skip_to(synced_end)

    def _skip_to(self, position: int) -> None:
        if position > self.log_end:
            if position > self.manifest.damage_end:
                self.damage.append(f"the log is damaged from position {self.log_end} to {position}")
            self.log_end = position

    def _apply_frame(self, frame: Frame, segment: Segment) -> None:
        self._intact_locations.add(frame.location)
        match frame.kind:
            case FrameKind.START:
                unwrap_payload(bytes(frame.payload), self._fingerprint, segment.name)
            case FrameKind.CONTINUED if self.log_end > self.manifest.damage_end:
                self.damage.append(f"the log segment after {segment.name} is missing")
            case FrameKind.VOTE:
                self.voting.add(frame.location, decode(frame.payload, Vote))
            case FrameKind.CERTIFICATE:
                self.voting.add(frame.location, decode(frame.payload, Certificate))
            case FrameKind.BLOCK:
                block = decode(frame.payload, BlockRecord)
                if block.batches in self._intact_locations:
                    self.voting.add(frame.location, block)
            case FrameKind.COMMIT:
                self._apply_commit(frame.location, decode(frame.payload, CommitRecord))

    def _apply_commit(self, location: Location, commit: CommitRecord) -> None:
        is_sealed = location.position < self.manifest.log_end and commit.height not in self._unsealed
        # These would be sealed again, as a part of their segment.
        is_sealed |= self._is_manifest_rebuilt and self.history.archive.is_moved(commit.height)
        self.history.advance_height(commit.height)
        self.voting.advance_tip(commit.view)
        parts = filter(None, (commit.batches, commit.block, commit.documents))
        if not is_sealed and self._intact_locations.issuperset(parts):
            self.history.add_commit(location, commit)

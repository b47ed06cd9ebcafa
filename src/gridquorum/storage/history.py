"""The finalized blocks by height, wherever they are: in the log, in the archive, or missing."""

from collections.abc import Callable, Collection
from contextlib import suppress
from typing import NamedTuple, TypeVar

from gridquorum.protocol.blocks import Batch, Block, FinalizedBlock, Header
from gridquorum.protocol.encoding import Digest, decode
from gridquorum.protocol.proofs import MAX_PROOF_HEADER_COUNT, Proof
from gridquorum.storage.archive import ArchiveReader, get_segment_heights, list_archive_segments
from gridquorum.storage.chunks import CertifiedHeader, Documents, Inclusions
from gridquorum.storage.disk import Disk
from gridquorum.storage.errors import DamageError
from gridquorum.storage.frames import Location, Segment, read_payload
from gridquorum.storage.height_set import HeightSet
from gridquorum.storage.log_records import BlockRecord, CommitRecord

T = TypeVar("T")


class LoggedBlock(NamedTuple):
    # The batches come first in the log.
    batches: Location
    block: Location
    documents: Location | None
    commit: Location


class History:
    """For one thread. A read that meets damage returns None and adds the height to the gaps."""

    def __init__(self, disk: Disk, fingerprint: Digest, segments: list[Segment], block_count: int) -> None:
        self._disk = disk
        self._fingerprint = fingerprint
        self.segments = segments
        self.archive = ArchiveReader(disk, fingerprint, block_count)
        self.height = 0
        self.gaps = HeightSet()
        self.logged: dict[int, LoggedBlock] = {}

    def copy_for_heights(self, heights: range) -> "History":
        """An independent reader, for another thread."""
        copy = History(self._disk, self._fingerprint, list(self.segments), self.archive.block_count)
        copy.height = self.height
        copy.logged = {height: self.logged[height] for height in heights if height in self.logged}
        return copy

    def advance_height(self, height: int) -> None:
        self.gaps.add(self.height + 1, height + 1)
        self.height = max(self.height, height)

    def add_commit(self, location: Location, commit: CommitRecord) -> None:
        self.advance_height(commit.height)
        self.gaps.discard(commit.height, commit.height + 1)
        self.logged[commit.height] = LoggedBlock(commit.batches, commit.block, commit.documents, location)

    def mark_missing(self, height: int) -> None:
        if self.logged.pop(height, None) or not self.archive.is_moved(height):
            self.gaps.add(height, height + 1)

    def mark_absent_segments(self) -> None:
        """Add the heights whose segment file has disappeared to the gaps, before a read needs them."""
        listed = HeightSet()
        for heights in list_archive_segments(self._disk):
            listed.add(heights.start, heights.stop)
        sealed = HeightSet((1, self.height + 1)).subtract(HeightSet(self.list_unsealed_boundaries()))
        for run in sealed.subtract(listed).list_runs():
            # A listing can miss a segment that is being moved or restored.
            if not (self.archive.has_segment(run.start) or self.archive.is_moved(run.start)):
                self.gaps.add(run.start, run.stop)

    def drop_missing_end(self) -> bool:
        """Lower the height to the last block that is not missing. Return whether that has changed it."""
        if gap := self.gaps.get_run(self.height):
            self.gaps.discard(gap.start, gap.stop)
            self.height = gap.start - 1
        return gap is not None

    def adopt_later_blocks(self) -> bool:
        """Raise the height over the intact archived blocks that continue the chain, as far as one of them
        has a certificate. Return whether that has changed it."""
        archive, height = self.archive, self.height
        while archive.has_segment(height + 1) and (run := self._find_intact_run(height + 1)):
            try:
                parent_digest = archive.read_header(run.start).header.context.parent_digest
                if height and self._load_header(height).header.digest != parent_digest:
                    break
            except DamageError:
                break
            height = run[-1]
        while height > self.height:
            with suppress(DamageError):
                if archive.read_header(height).certificate:
                    self.height = height
                    return True
            height -= 1
        return False

    def is_sealed(self, height: int) -> bool:
        return height <= self.height and height not in self.logged and height not in self.gaps

    def find_stored_height(self, heights: range) -> int | None:
        """Return the highest of `heights` whose block is neither missing nor moved."""
        height = min(heights.stop - 1, self.height)
        while height >= heights.start:
            if gap := self.gaps.get_run(height):
                height = gap.start - 1
            elif height in self.logged or self.archive.has_segment(height):
                return height
            else:
                height = get_segment_heights(height, self.archive.block_count).start - 1
        return None

    def list_unsealed_boundaries(self) -> tuple[int, ...]:
        unsealed = HeightSet(self.gaps.boundaries)
        for height in self.logged:
            unsealed.add(height, height + 1)
        return tuple(unsealed.boundaries)

    def read_block(self, height: int) -> FinalizedBlock | None:
        return self._try_read(self.load_block, height)

    def read_documents(self, height: int) -> Documents | None:
        return self._try_read(self._load_documents, height)

    def prove_leaves(self, height: int, document: int, indexes: Collection[int]) -> Inclusions:
        """Return None unless the archive can do that without reading the whole document."""
        return self._try_sealed_read(lambda item: self.archive.prove_leaves(item, document, indexes), height)

    def prove_entries(self, height: int, keys: Collection[bytes]) -> Inclusions:
        """Likewise, for the entries that `keys` have signed."""
        return self._try_sealed_read(lambda item: self.archive.prove_entries(item, keys), height)

    def read_header(self, height: int) -> Header | None:
        certified = self._try_read(self._load_header, height)
        return certified.header if certified else None

    def read_proof(self, height: int) -> Proof | None:
        headers: list[Header] = []
        while len(headers) < MAX_PROOF_HEADER_COUNT:
            certified = self._try_read(self._load_header, height + len(headers))
            if certified is None:
                break
            headers.append(certified.header)
            if certified.certificate is not None:
                return Proof(tuple(headers), certified.certificate)
        return None

    def load_block(self, height: int) -> FinalizedBlock:
        """Raises DamageError, which names the cause."""
        header, certificate = self._load_header(height)
        logged = self.logged.get(height)
        batches = self.load_logged_batches(logged.batches) if logged else self.archive.read_batches(height)
        return FinalizedBlock(Block(header, batches), self._load_documents(height), certificate)

    def load_logged_batches(self, location: Location) -> tuple[Batch, ...]:
        return self._load_frame(location, tuple[Batch, ...])

    def _find_intact_run(self, first_height: int) -> range:
        """Return the heights from `first_height` on that its segment holds without damage or a gap."""
        heights = get_segment_heights(first_height, self.archive.block_count)
        if first_height not in self.archive.read_height_set(heights):
            return range(0)
        damaged_heights = self.archive.list_damaged_heights(heights, lambda: None)
        return range(
            first_height, next((item for item in damaged_heights if item >= first_height), heights.stop)
        )

    def _load_header(self, height: int) -> CertifiedHeader:
        if (logged := self.logged.get(height)) is None:
            return self.archive.read_header(height)
        header = self._load_frame(logged.block, BlockRecord).header
        return CertifiedHeader(header, self._load_frame(logged.commit, CommitRecord).certificate)

    def _load_documents(self, height: int) -> Documents:
        if (logged := self.logged.get(height)) is None:
            return self.archive.read_documents(height)
        return self._load_frame(logged.documents, Documents) if logged.documents else ()

    def _load_frame(self, location: Location, expected_type: type[T]) -> T:
        return decode(read_payload(self._disk, self.segments, location), expected_type)

    def _try_sealed_read(self, load: Callable[[int], T], height: int) -> T | None:
        return None if height in self.logged else self._try_read(load, height)

    def _try_read(self, load: Callable[[int], T], height: int) -> T | None:
        if not 1 <= height <= self.height:
            return None
        try:
            return load(height)
        except DamageError:
            self.mark_missing(height)
            return None

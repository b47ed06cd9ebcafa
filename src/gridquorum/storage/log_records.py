"""The log's records about blocks, and the selection of the records that voting still depends on."""

from gridquorum.protocol.blocks import Header
from gridquorum.protocol.encoding import Counter, Digest, Record
from gridquorum.protocol.votes import Certificate, Vote, VoteKind
from gridquorum.storage.frames import Location


class BlockRecord(Record, frozen=True):
    header: Header
    batches: Location


class CommitRecord(Record, frozen=True):
    height: Counter
    view: int
    block: Location
    batches: Location
    documents: Location | None
    certificate: Certificate | None


VotingRecord = Vote | Certificate | BlockRecord


class VotingRecords:
    """Blocks and certificates above the tip's view, votes from it on, and the highest vote of each kind."""

    def __init__(self, tip_view: int, carried_votes: tuple[Vote, ...]) -> None:
        self.tip_view = tip_view
        self._recent: dict[Location, VotingRecord] = {}
        self._highest_votes: dict[VoteKind, tuple[Location, Vote]] = {}
        for index, vote in enumerate(carried_votes):
            self._note_vote(Location(index - len(carried_votes), 0), vote)

    def add(self, location: Location, record: VotingRecord) -> None:
        if isinstance(record, Vote):
            self._note_vote(location, record)
        if self._is_recent(record):
            self._recent[location] = record

    def advance_tip(self, view: int) -> None:
        if view > self.tip_view:
            self.tip_view = view
            self._recent = {key: record for key, record in self._recent.items() if self._is_recent(record)}

    def find_block(self, digest: Digest) -> tuple[Location, BlockRecord] | None:
        for location, record in self._recent.items():
            if isinstance(record, BlockRecord) and record.header.digest == digest:
                return location, record
        return None

    def list_records(self) -> list[VotingRecord]:
        records = self._recent | dict(self._highest_votes.values())
        return [records[location] for location in sorted(records)]

    def list_pinned_positions(self) -> list[int]:
        """The log must keep these. An older highest vote pins nothing, since the manifest carries it."""
        return [
            (record.batches if isinstance(record, BlockRecord) else location).position
            for location, record in self._recent.items()
        ]

    def list_carried_votes(self, log_start: int) -> tuple[Vote, ...]:
        located_votes = sorted(self._highest_votes.values(), key=lambda item: item[0])
        return tuple(vote for location, vote in located_votes if location.position < log_start)

    def _note_vote(self, location: Location, vote: Vote) -> None:
        highest = self._highest_votes.get(vote.statement.kind)
        if highest is None or highest[1].statement.view < vote.statement.view:
            self._highest_votes[vote.statement.kind] = (location, vote)

    def _is_recent(self, record: VotingRecord) -> bool:
        if isinstance(record, Vote):
            return record.statement.view >= self.tip_view
        view = record.header.context.view if isinstance(record, BlockRecord) else record.statement.view
        return view > self.tip_view

"""The one place where new votes leave: append, sync, and only then send and count them."""

from functools import partial

from gridquorum.consensus.simplex import Output, Simplex
from gridquorum.protocol.votes import Vote, VoteKind
from gridquorum.storage.store import Store
from gridquorum.validator.effects import JobKind, Outbox
from gridquorum.validator.stages import Stage, StageTimes, Work
from gridquorum.validator.vote_tags import VoteTags
from gridquorum.validator.voting.joint_recovery import is_non_voting


class VoteLog:
    def __init__(
        self,
        simplex: Simplex,
        store: Store,
        stage_times: StageTimes,
        tags: VoteTags,
        outbox: Outbox,
    ) -> None:
        self.durable_term = simplex.term
        self.is_syncing = False
        self._simplex = simplex
        self._store = store
        self._stage_times = stage_times
        self._tags = tags
        self._outbox = outbox
        # Appended after the running sync began.
        self._unsynced_votes: list[Vote] = []

    @property
    def has_unsynced_votes(self) -> bool:
        return bool(self._unsynced_votes)

    @property
    def is_term_sync_due(self) -> bool:
        """A power loss must not put a rejoined validator back into a term in which it cannot vote.

        Any other term gets no sync of its own, during which its first proposal could become stale.
        """
        durable_view = self._simplex.committee.get_term_start(self.durable_term)
        return self.durable_term != self._simplex.term and is_non_voting(
            self._store.voting_floor, durable_view
        )

    def append_output(self, output: Output, now_ms: float) -> None:
        for certificate in output.certificates:
            self._store.append(certificate)
        for vote in output.votes:
            self._store.append(vote)
        self._unsynced_votes += output.votes
        if not self.is_syncing and (self._unsynced_votes or self.is_term_sync_due):
            finish = partial(self._release_votes, self._unsynced_votes, self._simplex.term, now_ms)
            self._outbox.start_job(JobKind.SYNC, self._store.start_sync(), finish)
            self._unsynced_votes, self.is_syncing = [], True

    def _release_votes(self, votes: list[Vote], term: int, start_ms: float, _: None) -> None:
        self._store.finish_sync()
        self._stage_times.record_work(Work.SYNC, start_ms)
        self.durable_term, self.is_syncing = term, False
        if votes:
            self._tags.send_votes(votes)
        for vote in votes:
            self._simplex.add_vote(vote)
            is_notarize = vote.statement.kind == VoteKind.NOTARIZE
            self._stage_times.mark(Stage.NOTARIZE_VOTE if is_notarize else Stage.FINALIZE_VOTE)

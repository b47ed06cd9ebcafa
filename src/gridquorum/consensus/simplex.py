"""Simplex with stable leaders: the voting rules.

Views are grouped into terms, each with one leader. With n validators, f = (n - 1) // 3 and a quorum is n - f.

1. A block's parent is notarized. Within a term it is the previous view's block; at a term's start,
   nullifications cover every view in between. A nullification covers its view and the rest of that term.
2. Vote notarize once per view, only in the current view, for a block that the caller has executed.
3. Once the caller holds a notarized block and its ancestors, enter the next view and vote finalize, unless
   this validator has voted nullify in that term.
4. Vote nullify only for the current view. It is cast when the leader or f + 1 validators object to the term,
   by a complaint or by a nullify vote. Notarize votes continue afterwards.
5. A finalization of view v enters view v + 1; a nullification enters the next term.
6. A vote is durable before it is sent or counted: it leaves through Output, and comes back through add_vote.
7. An epoch starts at its committee's first view, from the finalized handover; see protocol/epochs.py.

Safety. Two quorums share an honest validator, so by rule 2 a view has at most one notarized block. Let view v
be finalized. No honest validator votes both finalize(v) and nullify(u) for u <= v in that term: rule 3
forbids one order, and rules 3 and 4 the other, because views only increase. So no nullification covers v, and
by rule 1 every later notarized block descends from v's block.

Deviations from the paper. Certificates are not broadcast, but sent only to a peer that has recently had to
fetch one, and to two more while f validators are down. A timeout yields a complaint, which is unsigned and
can be withdrawn, instead of a nullify vote, which cannot: a validator that was merely cut off for a moment
would otherwise be unable to vote finalize for the rest of a long term.
"""

from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Final, NamedTuple

from gridquorum.consensus.tally import Tally
from gridquorum.protocol.encoding import ZERO_DIGEST, Digest
from gridquorum.protocol.errors import SafetyError
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.votes import Certificate, Committee, Statement, Vote, VoteKind

MAX_EARLIER_FINALIZATION_COUNT: Final = 4


class BlockId(NamedTuple):
    view: int
    digest: Digest


@dataclass
class Output:
    """Append the certificates and votes to the log. Sync it, and only then send and count the votes."""

    certificates: list[Certificate] = field(default_factory=list)
    votes: list[Vote] = field(default_factory=list)
    conflicts: list[tuple[Vote, Vote]] = field(default_factory=list)


class Simplex:
    def __init__(
        self,
        committee: Committee,
        index: int,
        key: SigningKey,
        finalized: BlockId,
        stored_records: Iterable[Vote | Certificate],
    ) -> None:
        self.committee = committee
        self.view = max(finalized.view + 1, committee.first_view)
        self.finalized = finalized
        self.finalization: Certificate | None = None
        # Those before `finalization`, latest first. A caller that is behind commits its blocks one by one.
        self.earlier_finalizations: deque[Certificate] = deque(maxlen=MAX_EARLIER_FINALIZATION_COUNT)
        self.notarizations: dict[int, Certificate] = {}
        # Those at or below `finalized`, until the caller removes them. No voting rule uses them, but a
        # recovery builds on one if the finalized block is lost.
        self.superseded_notarizations: dict[int, Certificate] = {}
        # By term; the one with the lowest view, which covers the most.
        self.nullifications: dict[int, Certificate] = {}
        self.tally = Tally(committee)
        # The highest vote of each kind, which is all that the rules need to remember.
        self.own_votes: dict[VoteKind, Vote] = {}
        self._index = index
        self._key = key
        self._voting_floor: int | None = None
        # By validator, the consecutive terms that it wants ended.
        self._complaints: dict[int, range] = {}
        self._output = Output()
        self._restore(stored_records)

    @property
    def term(self) -> int:
        return self.committee.get_term(self.view)

    @property
    def leader(self) -> int:
        return self.committee.get_leader(self.view)

    @property
    def is_voting(self) -> bool:
        return self._voting_floor is not None and self.view >= self._voting_floor

    def set_voting_floor(self, view: int | None) -> None:
        """Vote from this view on. Until it is set, and with None, this validator only follows."""
        self._voting_floor = view

    def start_epoch(self, committee: Committee, finalized: BlockId) -> None:
        """The caller has finalized the handover to `committee`, and `finalized` is its tip (rule 7)."""
        if committee.epoch <= self.committee.epoch:
            raise SafetyError(f"epoch {committee.epoch} cannot follow epoch {self.committee.epoch}")
        self.committee, self.finalized, self.finalization = committee, finalized, None
        self.view = max(finalized.view + 1, committee.first_view)
        self.notarizations, self.superseded_notarizations, self.nullifications = {}, {}, {}
        self.earlier_finalizations.clear()
        previous, self.tally = self.tally, Tally(committee)
        # A peer whose disk was rolled back learns that from these.
        for signer in range(committee.size):
            for vote in previous.get_latest_votes(signer):
                if vote.statement.view < committee.first_view:
                    self.tally.note_latest(vote)

    def take_output(self) -> Output:
        if self._is_term_rejected():
            self._vote(VoteKind.NULLIFY, ZERO_DIGEST)
        output, self._output = self._output, Output()
        return output

    # Inputs from peers.

    def add_vote(self, vote: Vote) -> None:
        """Count a vote that came from its signer's own connection, or from this validator's synced log."""
        if self.is_vote_needed(vote) and (vote.signer == self._index or self.committee.is_vote_valid(vote)):
            self.add_verified_vote(vote)

    def is_vote_needed(self, vote: Vote) -> bool:
        return self.is_statement_needed(vote.statement) and not self.tally.contains(vote)

    def is_statement_needed(self, statement: Statement) -> bool:
        if statement.view <= self.finalized.view or statement.view < self.committee.first_view:
            return False
        if statement.kind == VoteKind.NOTARIZE:
            return statement.view not in self.notarizations
        if statement.kind == VoteKind.NULLIFY:
            known = self.nullifications.get(self.committee.get_term(statement.view))
            return statement.block_digest == ZERO_DIGEST and (
                not known or statement.view < known.statement.view
            )
        return True

    def add_verified_vote(self, vote: Vote) -> None:
        if not self.is_vote_needed(vote):
            return
        if earlier_vote := self.tally.find_conflict(vote):
            self._output.conflicts.append((earlier_vote, vote))
        if certificate := self.tally.add(vote):
            self._accept_certificate(certificate)

    def add_certificate(self, certificate: Certificate) -> bool:
        """Return False if the certificate is needed, but invalid."""
        if not self.is_statement_needed(certificate.statement):
            return True
        if is_valid := self.committee.is_certificate_valid(certificate):
            self.add_verified_certificate(certificate)
        return is_valid

    def add_verified_certificate(self, certificate: Certificate) -> None:
        for vote in certificate.get_votes():
            self.tally.note_latest(vote)
        if self.is_statement_needed(certificate.statement):
            self._accept_certificate(certificate)

    def add_notarization(self, certificate: Certificate) -> None:
        """Like `add_certificate`, but also keeps a notarization that `finalized` has superseded."""
        statement, superseded = certificate.statement, self.superseded_notarizations
        if statement.kind != VoteKind.NOTARIZE or statement.view > self.finalized.view:
            self.add_certificate(certificate)
        elif statement.view not in superseded and self.committee.is_certificate_valid(certificate):
            superseded[statement.view] = certificate

    def set_complaint(self, validator: int, terms: range) -> None:
        """A complaint about later terms too lets each of them end one message delay after it begins."""
        self._complaints[validator] = terms

    # Inputs from the caller, which holds the blocks.

    def can_extend(self, parent: BlockId) -> bool:
        """Whether a block of the current view may have this parent (rule 1)."""
        if parent.view >= self.view or (
            parent != self.finalized and parent != self.get_notarized(parent.view)
        ):
            return False
        skipped_view = max(parent.view + 1, self.committee.first_view)
        if skipped_view < self.view and not self.committee.is_term_start(self.view):
            return False
        while skipped_view < self.view:
            nullification = self.nullifications.get(self.committee.get_term(skipped_view))
            if nullification is None or nullification.statement.view > skipped_view:
                return False
            skipped_view = self.committee.get_next_term_start(skipped_view)
        return True

    def get_notarized(self, view: int) -> BlockId | None:
        notarization = self.notarizations.get(view)
        return BlockId(view, notarization.statement.block_digest) if notarization else None

    def list_parents(self) -> list[BlockId]:
        """The valid parents for the current view, highest first."""
        candidates = [self.get_notarized(view) for view in sorted(self.notarizations, reverse=True)]
        return [parent for parent in (*candidates, self.finalized) if parent and self.can_extend(parent)]

    def can_vote(self, kind: VoteKind) -> bool:
        return self.is_voting and not self._has_voted(kind)

    def nullify_below_floor(self) -> None:
        """The caller has all of its votes, or has shown that the rest of this term cannot be finalized."""
        if not self._has_voted(VoteKind.NULLIFY):
            self._sign_vote(VoteKind.NULLIFY, ZERO_DIGEST)

    def notarize(self, block: BlockId, parent: BlockId) -> None:
        """Vote for a valid block, which the caller has appended to the log (rule 2)."""
        if block.view != self.view or not self.can_extend(parent):
            raise SafetyError(f"block of view {block.view} cannot be notarized in view {self.view}")
        self._vote(VoteKind.NOTARIZE, block.digest)

    def certify(self, block: BlockId) -> None:
        """The caller has executed and logged a notarized block and its ancestors (rule 3)."""
        if block != self.get_notarized(block.view) or block.view < self.view:
            raise SafetyError(f"block of view {block.view} cannot be certified in view {self.view}")
        self.view = block.view
        if not self._has_nullified_term():
            self._vote(VoteKind.FINALIZE, block.digest)
        self.view += 1

    def discard_superseded_notarizations(self, committed_view: int) -> None:
        """The caller has committed the block of `committed_view`, so no recovery builds on an earlier one."""
        for view in [view for view in self.superseded_notarizations if view <= committed_view]:
            del self.superseded_notarizations[view]

    # Transitions.

    def _restore(self, records: Iterable[Vote | Certificate]) -> None:
        for record in records:
            if isinstance(record, Certificate):
                self.add_verified_certificate(record)
                continue
            kind, view = record.statement.kind, record.statement.view
            if kind not in self.own_votes or self.own_votes[kind].statement.view < view:
                self.own_votes[kind] = record
            self.view = max(self.view, view + 1 if kind == VoteKind.FINALIZE else view)
            self.add_vote(record)
        self._output = Output()

    def _vote(self, kind: VoteKind, digest: Digest) -> None:
        if self.can_vote(kind):
            self._sign_vote(kind, digest)

    def _sign_vote(self, kind: VoteKind, digest: Digest) -> None:
        statement = Statement(kind, self.committee.epoch, self.view, digest)
        self.own_votes[kind] = self.committee.sign_vote(statement, self._index, self._key)
        self._output.votes.append(self.own_votes[kind])

    def _has_voted(self, kind: VoteKind) -> bool:
        vote = self.own_votes.get(kind)
        return vote is not None and vote.statement.view >= self.view

    def _has_nullified_term(self) -> bool:
        vote = self.own_votes.get(VoteKind.NULLIFY)
        return vote is not None and self.committee.get_term(vote.statement.view) == self.term

    def _is_term_rejected(self) -> bool:
        term = self.term
        objectors = self.tally.get_nullifiers(term)
        objectors.update(validator for validator, terms in self._complaints.items() if term in terms)
        return self.leader in objectors or len(objectors) > self.committee.max_faulty

    def _accept_certificate(self, certificate: Certificate) -> None:
        statement = certificate.statement
        self._output.certificates.append(certificate)
        if statement.kind == VoteKind.NOTARIZE:
            self.notarizations[statement.view] = certificate
        elif statement.kind == VoteKind.NULLIFY:
            self.nullifications[self.committee.get_term(statement.view)] = certificate
            self.view = max(self.view, self.committee.get_next_term_start(statement.view))
        else:
            if self.finalization is not None:
                self.earlier_finalizations.appendleft(self.finalization)
            self.finalization = certificate
            self.finalized = BlockId(statement.view, statement.block_digest)
            self.view = max(self.view, statement.view + 1)
            self._prune(statement.view)

    def _prune(self, finalized_view: int) -> None:
        for view in [view for view in self.notarizations if view <= finalized_view]:
            self.superseded_notarizations[view] = self.notarizations.pop(view)
        nullifications = self.nullifications
        for term in [term for term, item in nullifications.items() if item.statement.view <= finalized_view]:
            del nullifications[term]
        self.tally.prune(finalized_view)

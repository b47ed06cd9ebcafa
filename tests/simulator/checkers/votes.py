"""Judges every vote that an honest validator sends, against all that it has sent in any boot."""

from collections import defaultdict

from gridquorum.protocol.encoding import encode
from gridquorum.protocol.votes import Vote, VoteKind
from gridquorum.validator.district_clock import MAX_CLOCK_SKEW_MS
from tests.simulator.checkers import CheckError

# Half of the longest round trip with which a validator samples a peer's clock.
MAX_SAMPLE_ERROR_MS = 500


class VoteChecker:
    def __init__(self, cluster):
        # Views in which an honest validator has voted.
        self.views = set()
        # By validator, then by kind and view.
        self.statements = defaultdict(dict)
        # Hosts whose disk may have been rolled back, until they next trust it. Twins share only an index.
        self.suspected_hosts = set()
        # Set once the validators that have lost votes and the Byzantine ones are a quorum together.
        self.may_end_any_term = False
        # By restored host, its lost statements, if a witness's proof and Byzantine peers may hide them all.
        self._hidden_statements = {}
        self._cluster = cluster
        self._committee = cluster.committee
        # Not the committee's own figure, which is under test.
        self._quorum = self._committee.size - (self._committee.size - 1) // 3
        self._signers = defaultdict(set)
        self._lowest_nullified_views = {}
        self._highest_finalize_views = {}
        self._nullify_views_by_term = defaultdict(set)
        self._forgotten_terms = {}
        # A replaced validator keeps its index, but loses no vote with its successor's disk.
        self._forgotten_terms_by_key = {}
        # By signature, the header and the block's violation at the time at which a vote was cast.
        self._casts = {}
        # By host and context, the least age at which the host has held that block with all of its batches.
        self._block_ages_ms = {}

    def record_complete_block(self, host, context):
        age_ms = host.node.clock.get_time_ms() - context.time_ms
        self._block_ages_ms[host, context] = min(age_ms, self._block_ages_ms.get((host, context), age_ms))

    def record_step(self, host):
        node = host.node
        proposal = node.voter.get_proposal(node.simplex.view)
        if proposal and all(digest in node.dissemination.pool.batches for digest in proposal.batch_digests):
            self.record_complete_block(host, proposal.context)

    def watch_store(self, host, store):
        """The block may be finalized, and the clock may move, while a vote is being synced."""
        append = store.append

        def append_record(record):
            if type(record) is Vote and host.is_honest and record.statement.kind != VoteKind.NULLIFY:
                block = host.node.chain.get_unfinalized_block(record.statement.block_digest)
                violation = block and self._find_block_violation(host, record.statement, block)
                self._casts[record.signature] = (block and block.header, violation)
            append(record)

        store.append = append_record

    def could_be_certified(self, kind, view, digest):
        """Whether the honest votes so far, and a vote of every Byzantine validator, make a quorum."""
        signers = self._signers.get((kind, view, digest), set())
        return len(signers | self._cluster.byzantine_indexes) >= self._quorum

    def record_damage(self, host, may_go_unnoticed):
        if may_go_unnoticed:
            self.suspected_hosts.add(host)
        else:
            views = [view for _, view in self.statements[host.index]]
            term = self._committee.get_term(max(views, default=-1))
            self._forgotten_terms[host.index] = self._forgotten_terms_by_key[host.key.public_key] = term

    def record_hidden_rollback(self, host, backup_view):
        """Until `host` has seen a vote of its own above `backup_view`, it cannot tell that from a lag."""
        statements = self.statements[host.index].values()
        self._hidden_statements[host] = {item for item in statements if item.view > backup_view}

    def record_shown_votes(self, host, votes):
        """`votes` are from an honest peer or a valid proof. Whether `host` keeps them is under test."""
        lost_statements = self._hidden_statements.get(host, ())
        if any(vote.signer == host.index and vote.statement in lost_statements for vote in votes):
            del self._hidden_statements[host]

    def judge_rollback(self, host):
        """A validator that may vote where it has forgotten a vote counts as Byzantine from now on.

        That is excused only if a quorum has greeted it, and no honest greeting has shown such a vote.
        """
        self.suspected_hosts.remove(host)
        own_votes = host.node.simplex.own_votes
        # Earlier votes of a successor's seat are its predecessor's.
        floor = max(host.node.store.voting_floor, host.initial_committee.first_view)
        if len({peer for peer, _ in host.greetings}) < self._quorum - 1:
            raise CheckError(f"{host.name} trusts its disk before a quorum has greeted it")
        lost_statements = [
            statement
            for (kind, view), statement in self.statements[host.index].items()
            if view >= floor and (kind not in own_votes or own_votes[kind].statement.view < view)
        ]
        for peer, greeting in host.greetings:
            is_shown = any(vote.statement in lost_statements for vote in greeting.votes)
            if is_shown and peer not in self._cluster.byzantine_indexes:
                raise CheckError(f"{host.name} trusts its disk although validator {peer} showed a lost vote")
        if lost_statements:
            self._cluster.byzantine_indexes.add(host.index)
            self._cluster.coverage["missed_rollbacks"] += 1
            return
        # A backup may have brought back the votes of a wiped disk.
        self.record_restored_votes(host)

    def record_recovery(self, header, seats):
        """Its certificate is signed outside of Simplex, and the next epoch builds on it."""
        for kind in (VoteKind.NOTARIZE, VoteKind.FINALIZE):
            self._signers[kind, header.context.view, header.digest].update(seats)

    def record_restored_votes(self, host):
        self._forgotten_terms.pop(host.index, None)
        self._forgotten_terms_by_key.pop(host.key.public_key, None)

    def check_vote(self, host, vote):
        statement = vote.statement
        kind, view = statement.kind, statement.view
        earlier = self.statements[host.index].get((kind, view))
        if earlier == statement:
            return
        if violation := self._find_violation(host, vote, earlier):
            raise CheckError(f"{host.name} sent {kind.name} in view {view} {violation}")
        self.views.add(view)
        self.statements[host.index][kind, view] = statement
        self._signers[kind, view, None if kind == VoteKind.NULLIFY else statement.block_digest].add(
            host.index
        )
        key = (host.index, self._committee.get_term(view))
        if kind == VoteKind.FINALIZE:
            self._highest_finalize_views[key] = max(view, self._highest_finalize_views.get(key, view))
        elif kind == VoteKind.NULLIFY:
            self._lowest_nullified_views[key] = min(view, self._lowest_nullified_views.get(key, view))
            self._nullify_views_by_term[key[1]].add(view)

    def _find_violation(self, host, vote, earlier):
        statement = vote.statement
        view, digest = statement.view, statement.block_digest
        key = (host.index, self._committee.get_term(view))
        if earlier is not None:
            return "for two blocks"
        is_recovered = vote in host.node.store.recovered_records
        # A backup can restore a vote that was logged before the wipe, but never sent.
        is_restored = is_recovered and host.disk.was_wiped(vote.signature)
        is_forgotten = key[1] <= self._forgotten_terms_by_key.get(host.key.public_key, -1) and not is_restored
        is_forgotten = is_forgotten and not self._is_rollback_hidden(host)
        if is_forgotten and not (statement.kind == VoteKind.NULLIFY and self._may_end_term(view)):
            return "in a term whose votes it has lost"
        if not host.disk.is_durable(vote.signature):
            return "before its sync"
        if statement.kind == VoteKind.NULLIFY:
            return "after finalize" if self._highest_finalize_views.get(key, -1) >= view else None
        if statement.kind == VoteKind.FINALIZE:
            if self._lowest_nullified_views.get(key, view + 1) <= view:
                return "after nullify"
            if not self.could_be_certified(VoteKind.NOTARIZE, view, digest):
                return "without a notarization"
        # The clock, and after damage the block, are no longer those with which a recovered vote was cast.
        if is_recovered:
            return None
        header, violation = self._casts.pop(vote.signature)
        return violation if header and host.disk.is_durable(encode(header)) else "without a durable block"

    def _is_rollback_hidden(self, host):
        seen_statements = (vote.statement for vote in host.node.simplex.tally.get_latest_votes(host.index))
        return host in self._hidden_statements and self._hidden_statements[host].isdisjoint(seen_statements)

    def _may_end_term(self, view):
        """Whether too few are left to finalize `view` or a later one."""
        term = self._committee.get_term(view)
        nullifier_count = sum(
            self._lowest_nullified_views.get((index, term), view + 1) <= view
            for index in range(self._committee.size)
            if index not in self._cluster.byzantine_indexes and self._forgotten_terms.get(index, -1) < term
        )
        return self.may_end_any_term or self._committee.size - nullifier_count < self._quorum

    def _find_block_violation(self, host, statement, block):
        context = block.header.context
        if context.parent_view and not self.could_be_certified(
            VoteKind.NOTARIZE, context.parent_view, context.parent_digest
        ):
            return "on a parent without a notarization"
        committee = self._cluster.epochs.committees[statement.epoch]
        if committee.cards[host.index].signing_key != host.key.public_key:
            return "without a seat"
        if context.view != statement.view:
            return None if block.header.outcome.handover else "for a block of another view"
        if not self._are_views_nullified(max(context.parent_view + 1, committee.first_view), context.view):
            return "skipping a view without a nullification"
        return self._find_time_violation(host, context) if statement.kind == VoteKind.NOTARIZE else None

    def _find_time_violation(self, host, context):
        lead_ms = context.time_ms - host.node.clock.get_time_ms()
        parent = host.node.chain.resolve(context.parent_digest)
        # A ledger that is ahead must still be extended.
        if lead_ms > 0 and parent is not None and context.time_ms == parent.context.time_ms + 1:
            return None
        self.record_complete_block(host, context)
        if max(lead_ms, self._block_ages_ms[host, context]) > MAX_CLOCK_SKEW_MS:
            return "for a block time far from its clock"
        # The node's clock is under test too. Only f + 1 physical clocks that were ahead may have moved it.
        # That includes replaced validators, since the ledger can stay ahead after their handovers.
        # A seat's successive holders count as one clock, since no committee has two of them.
        replaced_hosts = self._cluster.network.replaced_hosts
        skews_ms = sorted(
            max(other.clock.max_skew_ms for other in (holder, *replaced_hosts) if other.index == holder.index)
            for holder in self._cluster.hosts
        )
        max_skew_ms = max(skews_ms[self._quorum - self._committee.size - 1], host.clock.max_skew_ms)
        max_time_ms = self._cluster.scheduler.time_ms + max_skew_ms + MAX_SAMPLE_ERROR_MS + MAX_CLOCK_SKEW_MS
        return "for a block time ahead of the physical clocks" if context.time_ms > max_time_ms else None

    def _are_views_nullified(self, view, end_view):
        while view < end_view:
            term_views = self._nullify_views_by_term[self._committee.get_term(view)]
            if not any(
                other <= view and self.could_be_certified(VoteKind.NULLIFY, other, None)
                for other in term_views
            ):
                return False
            view = self._committee.get_next_term_start(view)
        return view == end_view

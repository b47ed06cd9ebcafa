"""Agreement and durability: one header per height, for every honest validator and every client."""

import numpy as np

from gridquorum.protocol.client_messages import ReadResult, Update
from gridquorum.protocol.encoding import decode, decode_vector32
from gridquorum.protocol.outcome import Reason, ScheduleRow, ScheduleSummary
from gridquorum.protocol.votes import VoteKind
from tests.simulator.checkers import CheckError


class LedgerChecker:
    def __init__(self, cluster):
        # A header commits to the prices, the state root with all multipliers, and the schedule.
        self.headers = {}
        self.height = 0
        # The height and the entry digest of each receipt that a client holds.
        self.receipts = set()
        # The rows of the latest published schedule, by its first interval.
        self.schedules = {}
        # The signing key and the height of each owner's consent, and the headers of the recoveries.
        self.consents, self.recoveries = set(), []
        self._cluster = cluster
        self._checked_heights = set()

    def watch_store(self, host, store):
        def watch(method_name, list_blocks):
            method = getattr(store, method_name)

            def checked_method(argument, *arguments):
                if host.is_honest:
                    self._cluster.coverage[f"{method_name}_calls"] += 1
                    for finalized in list_blocks(argument):
                        self._check_block(host, finalized)
                return method(argument, *arguments)

            setattr(store, method_name, checked_method)

        set_voting_floor = store.set_voting_floor

        def count_rejoin(view):
            set_voting_floor(view)
            self._cluster.coverage["detected_rollbacks" if view is None else "rejoins"] += host.is_honest

        store.set_voting_floor = count_rejoin
        watch("commit", lambda finalized: [finalized])
        watch("install_snapshot", list)
        watch("fill_gap", list)

    def check_header(self, header, holder):
        height = header.context.height
        if header.recovery and header not in self.recoveries:
            self._discard_blocks(header)
        if self.headers.setdefault(height, header).digest != header.digest:
            raise CheckError(f"fork: {holder} holds a second header at height {height}")
        self.height = max(self.height, height)
        epochs = self._cluster.epochs
        epochs.get_committee(header)
        if header.outcome.handover and height not in epochs.handover_heights:
            self._cluster.epochs = epochs.hand_over(height, header.outcome.handover)

    def check_served_message(self, host, message):
        if isinstance(message, Update | ReadResult):
            self.check_header(self._cluster.epochs.verify_proof(message.proof), host.name)

    def check_history(self, host):
        """Read the whole ledger back. Return False if the store found damage, which it now has to repair."""
        store, digests = host.node.store, set()
        for height in range(1, store.height + 1):
            finalized, proof = store.read_block(height), store.read_proof(height)
            if finalized is None or proof is None:
                return False
            if (
                not finalized.matches_header()
                or self._cluster.epochs.verify_proof(proof) != finalized.block.header
            ):
                raise CheckError(f"{host.name} stores an invalid block at height {height}")
            self.check_header(finalized.block.header, host.name)
            digests.update((height, entry.digest) for entry in finalized.block.entries)
        if lost := [height for height, _ in self.receipts - digests if height <= store.height]:
            raise CheckError(f"{host.name} lost an entry that was receipted at height {min(lost)}")
        return True

    def _discard_blocks(self, header):
        """A recovery needs a quorum's consent, and keeps every block that an honest disk holds."""
        cluster, height = self._cluster, header.context.height
        committee = cluster.epochs.committee
        seats = self._list_consenting_seats(committee, height - 1)
        if header.context.epoch != committee.epoch or len(seats) < committee.quorum:
            raise CheckError(f"the latest committee has not accepted the recovery at height {height}")
        for host in cluster.honest_hosts:
            if host.node and host.node.store.read_header(height) not in (None, header):
                raise CheckError(f"the recovery at height {height} discards a block that {host.name} holds")
        cluster.coverage.update(recoveries=1, discarded_blocks=self.height - height + 1)
        cluster.coverage["lost_handovers"] += len(header.recovery.lost_handovers)
        cluster.votes.record_recovery(header, seats)
        cluster.epochs = cluster.epochs.hand_over(height, header.recovery)
        self.recoveries.append(header)
        self.headers, self.height = {key: item for key, item in self.headers.items() if key < height}, height
        self.receipts = {receipt for receipt in self.receipts if receipt[0] < height}
        self._checked_heights -= set(range(height, max(self._checked_heights, default=0) + 1))
        self.schedules.clear()

    def _list_consenting_seats(self, committee, height):
        cards = enumerate(committee.cards)
        return [seat for seat, card in cards if (card.signing_key, height) in self.consents]

    def _check_block(self, host, finalized):
        header = finalized.block.header
        height, view = header.context.height, header.context.view
        self.check_header(header, host.name)
        if finalized.certificate and header.outcome.handover:
            view = finalized.certificate.statement.view
        is_finalized = self._cluster.votes.could_be_certified(VoteKind.FINALIZE, view, header.digest)
        committee = self._cluster.epochs.committees[header.context.epoch]
        if header.outcome.handover and view == committee.last_view and not is_finalized:
            # After a loss, the owners' consent finalizes a notarized handover.
            is_finalized = len(self._list_consenting_seats(committee, height)) >= committee.quorum
            is_finalized &= self._cluster.votes.could_be_certified(
                VoteKind.NOTARIZE, header.context.view, header.digest
            )
        if finalized.certificate and not is_finalized:
            raise CheckError(f"{host.name} committed height {height} without a finalization")
        if height not in self._checked_heights:
            self._checked_heights.add(height)
            self._check_entries(finalized.block)
            self._cluster.bids.check_block(finalized.block)
            self._check_solve_end(header.outcome.solve_end, finalized.documents)

    def _check_entries(self, block):
        cluster = self._cluster
        reasons = {item.entry_index: item.reason for item in block.header.outcome.rejections}
        for index, entry in enumerate(block.entries):
            is_honest = entry.public_key not in cluster.dishonest_keys
            if entry.is_signature_valid(cluster.committee.district):
                if is_honest and reasons.get(index) == Reason.BAD_SIGNATURE:
                    raise CheckError(
                        f"a valid entry was called forged at height {block.header.context.height}"
                    )
            elif index not in reasons:
                raise CheckError(f"a forged entry was accepted at height {block.header.context.height}")

    def _check_solve_end(self, solve_end, documents):
        if solve_end is None:
            return
        self._cluster.coverage["failed_solves" if solve_end.failure else "schedules"] += 1
        if solve_end.failure:
            return
        summary = decode(documents[0][0], ScheduleSummary)
        rows = [decode(leaf, ScheduleRow) for leaf in documents[0][1:]]
        imbalance_w = sum(decode_vector32(row.power_w) for row in rows) - decode_vector32(summary.shift_w)
        if np.abs(imbalance_w).max() > self._cluster.genesis.parameters.balance_tolerance_w:
            raise CheckError(f"the schedule of solve {summary.solve} is not balanced")
        self.schedules[summary.first_interval] = rows

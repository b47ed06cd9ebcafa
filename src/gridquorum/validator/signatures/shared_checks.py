"""Divides among the validators the signature checks of the bids that a solve will probably publish.

The block that publishes a schedule checks the signature of every row's bid. Most of those bids are in the
block of the last full round. While active rounds close the solve, each of its batches is checked by f + 1
validators, who tell everyone. One of any f + 1 is honest, so the others then cache its bids as valid.

Nobody waits for a report. The publishing block checks whatever is not cached, so a silent validator costs the
others at most the checks that they would otherwise have saved. Nor can relays add many by padding a block.
"""

from collections.abc import Sequence
from functools import partial
from itertools import repeat
from typing import Final

from gridquorum import market
from gridquorum.protocol.blocks import Batch
from gridquorum.protocol.encoding import Digest
from gridquorum.protocol.entry_scanner import BID
from gridquorum.protocol.votes import Committee
from gridquorum.validator.batches.pool import Attestations
from gridquorum.validator.effects import JobKind, Outbox
from gridquorum.validator.messages import CheckReport
from gridquorum.validator.signatures.cache import SignatureCache

# A job ends with the batch that reaches this number, and with one report.
JOB_ENTRY_COUNT: Final = 512


class SharedChecks:
    """Without workers, a validator runs one job per block, and checks only its own share."""

    def __init__(
        self, committee: Committee, index: int, cache: SignatureCache, worker_count: int, outbox: Outbox
    ) -> None:
        self._index = index
        self._cache = cache
        self._worker_count = worker_count
        self._outbox = outbox
        self._job_count = self._awaited_count = self._entry_budget = 0
        self.start_epoch(committee)

    def start_epoch(self, committee: Committee) -> None:
        self._committee = committee
        self._reports = Attestations(committee.max_faulty + 1, committee.size)
        # The batches whose bids are not known to be valid; and those that this validator is yet to check.
        self._unproven: dict[Digest, Batch] = {}
        self._unchecked: dict[Digest, Batch] = {}
        # Other validators' shares, which workers take on if they are unproven a block after the own share.
        self._reserve: dict[Digest, Batch] = {}
        self._is_due = False

    def record_block(self, batches: Sequence[Batch], state: market.State) -> None:
        """`state` is the finalized block's."""
        self._reports.record_block(())
        site_count, open_round = len(state.roster.sites), market.get_open_round(state)
        if open_round is None:
            self._select_batches(())
        elif batches and 2 * self._awaited_count > site_count:
            self._select_batches(batches)
            self._entry_budget = site_count if self._worker_count else 2 * site_count // 3
        self._awaited_count = len(open_round.awaited_sites) if open_round else 0
        # Before closing, another full round is likely to replace those bids.
        is_closing = state.solve is not None and state.solve.is_closing
        self._is_due = is_closing and 2 * self._awaited_count <= site_count
        if self._worker_count and not self._unchecked and not self._job_count:
            self._unchecked, self._reserve = self._reserve, {}

    def receive_report(self, sender: int, digests: Sequence[Digest]) -> None:
        self._reports.add(sender, digests)
        self._accept_batches(digests)

    def start_jobs(self) -> None:
        # One worker is left to the bids and to the execution.
        max_job_count = max(self._worker_count - 1, 1)
        while self._is_due and self._unchecked and self._entry_budget > 0 and self._job_count < max_job_count:
            batches, entry_count = [], 0
            while self._unchecked and entry_count < min(JOB_ENTRY_COUNT, self._entry_budget):
                batches.append(self._unchecked.pop(next(iter(self._unchecked))))
                entry_count += len(batches[-1].table)
            self._job_count += 1
            self._entry_budget -= entry_count
            self._is_due = self._worker_count > 0
            self._outbox.start_job(JobKind.SIGNATURES, partial(self._check_batches, batches), self._report)

    def _select_batches(self, batches: Sequence[Batch]) -> None:
        """Batch `i` has the f + 1 validators from i (f + 1) on, and then their successors."""
        share_count, size = self._committee.max_faulty + 1, self._committee.size
        ranks = [(self._index - number * share_count) % size for number in range(len(batches))]
        self._unchecked = {
            batch.digest: batch for batch, rank in zip(batches, ranks, strict=True) if rank < share_count
        }
        numbers = sorted(range(len(batches)), key=ranks.__getitem__)[len(self._unchecked) :]
        self._reserve = {batches[number].digest: batches[number] for number in numbers}
        self._unproven = {batch.digest: batch for batch in batches}
        self._accept_batches(list(self._unproven))

    def _accept_batches(self, digests: Sequence[Digest]) -> None:
        for digest in digests:
            if digest in self._reports.attested and (batch := self._unproven.pop(digest, None)):
                self._unchecked.pop(digest, None)
                self._reserve.pop(digest, None)
                bid_digests = batch.table.list_digests(batch.remove_forged(batch.table.find_kind(BID)))
                self._cache.add_results(bid_digests, repeat(True, len(bid_digests)))

    def _check_batches(self, batches: Sequence[Batch]) -> tuple[Digest, ...]:
        return tuple(
            batch.digest
            for batch in batches
            if self._cache.check_signatures(
                batch.table, batch.remove_forged(batch.table.find_kind(BID))
            ).all()
        )

    def _report(self, digests: tuple[Digest, ...]) -> None:
        self._job_count -= 1
        if digests:
            self._outbox.broadcast(CheckReport(digests))

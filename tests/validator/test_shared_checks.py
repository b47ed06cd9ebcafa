"""Validators divide the checks of the standing bids, and f of them cannot make a forged bid pass."""

import os
from dataclasses import replace

import pytest

from gridquorum import market
from gridquorum.protocol.blocks import Batch
from gridquorum.protocol.entries import parse_entry
from gridquorum.protocol.entry_table import check_signatures
from gridquorum.protocol.votes import Committee
from gridquorum.validator.effects import Outbox
from gridquorum.validator.signatures import cache
from gridquorum.validator.signatures.cache import SignatureCache
from gridquorum.validator.signatures.shared_checks import SharedChecks
from tests.market.test_active_sets import ALL_SITES, SITE_COUNT, create_district, run_rounds

VALIDATOR_COUNT, MAX_FAULTY, BATCH_ENTRY_COUNT = 7, 2, 4


class Validators:
    """The first `faulty_count` check nothing, and may report every batch."""

    def __init__(self, district, monkeypatch, faulty_count, is_lying, worker_count):
        fingerprint, self._execute_block = district.genesis.fingerprint, market.execute_block
        committee = Committee(fingerprint, 0, (None,) * VALIDATOR_COUNT, 4096)
        self.padding = []
        self.liars = range(faulty_count if is_lying else 0)
        self.caches = {
            i: SignatureCache(fingerprint, SITE_COUNT) for i in range(faulty_count, VALIDATOR_COUNT)
        }
        self.outboxes = {index: Outbox() for index in self.caches}
        self.checks = {
            index: SharedChecks(committee, index, self.caches[index], worker_count, self.outboxes[index])
            for index in self.caches
        }
        # Per validator: the checks after each block, and in each publishing one that follows an active round.
        self.ahead_counts, self.publishing_counts, self._count = [], [], 0
        for checks in self.checks.values():
            checks.record_block((), district.state)
        monkeypatch.setattr(cache, "check_signatures", self._count_checks)
        monkeypatch.setattr(market, "execute_block", self.execute_block)

    def execute_block(self, state, block):
        expected, self._count = self._execute_block(state, block), 0
        for item in self.caches.values():
            transition = self._execute_block(state, replace(block, check_signatures=item.check_signatures))
            assert transition.state_root == expected.state_root, "the result differs"
        if expected.outcome.solve_end and market.find_standing_round(state):
            self.publishing_counts.append(self._count / len(self.caches))
        self._count = 0
        data = [entry.data for entry in block.entries] + self.padding
        starts = range(0, len(data), BATCH_ENTRY_COUNT)
        batches = [Batch(0, start, tuple(data[start : start + BATCH_ENTRY_COUNT])) for start in starts]
        for liar in self.liars:
            self._broadcast(liar, [batch.digest for batch in batches] * 2)
        for checks in self.checks.values():
            checks.record_block(batches, expected.state)
            checks.start_jobs()
        for index, outbox in self.outboxes.items():
            while effects := outbox.take_effects():
                for job in effects.jobs:
                    job.finish(job.run())
                for _, (report,) in effects.peer_messages:
                    self._broadcast(index, report.digests)
        self.ahead_counts.append(self._count / len(self.caches))
        return expected

    def _broadcast(self, sender, digests):
        for index, checks in self.checks.items():
            if index != sender:
                checks.receive_report(sender, digests)

    def _count_checks(self, table, indexes, fingerprint):
        self._count += len(indexes)
        return check_signatures(table, indexes, fingerprint)


def run_solves(district, create_entries=None):
    """A solve that ends in a full round has no standing bids, so several are run."""
    for shift_w in (0, 1000, -3000, 5000):
        district.demand_w[:, 0, :8] += shift_w
        assert district.run_solve(create_entries).failure is None
        yield [site for site, row in enumerate(district.get_rows()) if row.round == 0]


def test_publishing_block_checks_few_bids_although_each_validator_has_checked_only_its_share(monkeypatch):
    district = create_district()
    validators = Validators(district, monkeypatch, faulty_count=0, is_lying=False, worker_count=0)
    assert not any(run_solves(district))
    assert max(validators.publishing_counts) < SITE_COUNT / 2
    assert max(validators.ahead_counts) == pytest.approx(SITE_COUNT * (MAX_FAULTY + 1) / VALIDATOR_COUNT)


def test_padded_blocks_add_few_checks_and_none_after_an_active_round(monkeypatch):
    district = create_district()
    validators = Validators(district, monkeypatch, faulty_count=0, is_lying=False, worker_count=0)
    validators.padding = [
        entry.data[:40] + os.urandom(8) + entry.data[48:] for entry in district.create_bids() * 5
    ]
    asked_sets = run_rounds(district, district.create_bids)
    full_round_count = asked_sets.count(ALL_SITES)
    assert 0 < sum(validators.ahead_counts) <= full_round_count * (2 * SITE_COUNT // 3 + BATCH_ENTRY_COUNT)


@pytest.mark.parametrize(("is_lying", "worker_count"), [(True, 0), (True, 2), (False, 2)])
def test_faulty_validators_change_no_result(monkeypatch, is_lying, worker_count):
    district, forger = create_district(), SITE_COUNT - 2
    validators = Validators(district, monkeypatch, MAX_FAULTY, is_lying, worker_count)

    def create_entries():
        return [
            parse_entry(entry.data[:40] + bytes([entry.data[40] ^ 1]) + entry.data[41:])
            if entry.payload.site == forger
            else entry
            for entry in district.create_bids()
        ]

    assert not any(run_solves(district))
    if worker_count:
        assert max(validators.publishing_counts) < SITE_COUNT / 2
    assert all(held_sites == [forger] for held_sites in run_solves(district, create_entries))


def test_one_more_lying_validator_would_change_the_result(monkeypatch):
    monkeypatch.setitem(globals(), "MAX_FAULTY", MAX_FAULTY + 1)
    with pytest.raises(AssertionError, match="the result differs"):
        test_faulty_validators_change_no_result(monkeypatch, True, 0)

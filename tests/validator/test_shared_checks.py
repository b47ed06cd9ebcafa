"""Validators divide the checks of the standing bids, and f of them cannot make a forged bid pass."""

from types import SimpleNamespace

import numpy as np
import pytest

from gridquorum import market
from gridquorum.protocol.blocks import Batch
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.entry_table import EntryTable
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.payloads import Bid
from gridquorum.protocol.votes import Committee
from gridquorum.validator.effects import Outbox
from gridquorum.validator.signatures.cache import SignatureCache
from gridquorum.validator.signatures.shared_checks import SharedChecks

DISTRICT, KEY = bytes(32), SigningKey(bytes(32))
VALIDATOR_COUNT, MAX_FAULTY, SITE_COUNT, BATCH_ENTRY_COUNT = 7, 2, 56, 4
SHARE_ENTRY_COUNT = SITE_COUNT * (MAX_FAULTY + 1) // VALIDATOR_COUNT


def create_batches(round_number, forger=None):
    bids = [
        sign_entry(Bid(site, 1, round_number, bytes(768)), KEY, DISTRICT).data for site in range(SITE_COUNT)
    ]
    if forger is not None:
        bids[forger] = bids[forger][:40] + bytes(8) + bids[forger][48:]
    starts = range(0, SITE_COUNT, BATCH_ENTRY_COUNT)
    return [Batch(0, start, tuple(bids[start : start + BATCH_ENTRY_COUNT])) for start in starts]


class Validators:
    """The honest ones, in a solve whose first round is open."""

    def __init__(self, faulty_count, worker_count):
        committee = Committee(DISTRICT, 0, (None,) * VALIDATOR_COUNT, 4096)
        indexes = range(faulty_count, VALIDATOR_COUNT)
        self.caches = {index: SignatureCache(DISTRICT, 10 * SITE_COUNT) for index in indexes}
        self.outboxes = {index: Outbox() for index in indexes}
        self.checks = {
            index: SharedChecks(committee, index, self.caches[index], worker_count, self.outboxes[index])
            for index in indexes
        }
        self.finalize_block([], awaited_count=SITE_COUNT, is_closing=False)

    def finalize_block(self, batches=(), awaited_count=4, is_closing=True):
        """Return how many bids each validator has checked after it."""
        solve = SimpleNamespace(is_closing=is_closing, awaited_sites=range(awaited_count))
        state, counts = SimpleNamespace(solve=solve, roster=SimpleNamespace(sites=range(SITE_COUNT))), []
        for checks in self.checks.values():
            checks.record_block(batches, state)
            checks.start_jobs()
        for index, outbox in self.outboxes.items():
            counts.append(0)
            while effects := outbox.take_effects():
                for job in effects.jobs:
                    counts[-1] += BATCH_ENTRY_COUNT * len(job.run.args[0])
                    job.finish(job.run())
                for _, (report,) in effects.peer_messages:
                    self.broadcast_report(index, report.digests)
        return counts

    def broadcast_report(self, sender, digests):
        for index, checks in self.checks.items():
            if index != sender:
                checks.receive_report(sender, digests)

    def check_for_publication(self, batches):
        """Return the most checks that are left, and the sites that all validators find invalid."""
        table, indexes = EntryTable.concatenate([batch.table for batch in batches]), np.arange(SITE_COUNT)
        count = max(cache.count_unchecked(table, indexes) for cache in self.caches.values())
        (forgers,) = {
            tuple(indexes[~cache.check_signatures(table, indexes)]) for cache in self.caches.values()
        }
        return count, forgers


@pytest.fixture(autouse=True)
def read_open_round_from_solve(monkeypatch):
    monkeypatch.setattr(market, "get_open_round", lambda state: state.solve)


@pytest.mark.parametrize("worker_count", [0, 2])
def test_each_validator_checks_only_its_share_and_only_once_the_solve_is_closing(worker_count):
    validators, batches = Validators(0, worker_count), create_batches(1)
    assert not any(validators.finalize_block(batches, is_closing=False))
    assert set(validators.finalize_block()) == {SHARE_ENTRY_COUNT}
    assert not any(validators.finalize_block())
    assert validators.check_for_publication(batches) == (0, ())


def test_workers_take_on_the_shares_of_silent_validators():
    validators, batches = Validators(MAX_FAULTY, worker_count=2), create_batches(1)
    validators.finalize_block(batches)
    assert any(validators.finalize_block())
    assert validators.check_for_publication(batches) == (0, ())


@pytest.mark.parametrize("worker_count", [0, 2])
@pytest.mark.parametrize(("liar_count", "expected_forgers"), [(MAX_FAULTY, (9,)), (MAX_FAULTY + 1, ())])
def test_forged_bid_passes_only_if_over_f_validators_lie(worker_count, liar_count, expected_forgers):
    validators, batches = Validators(liar_count, worker_count), create_batches(1, forger=9)
    for liar in [*range(liar_count)] * 2:
        validators.broadcast_report(liar, [batch.digest for batch in batches])
    validators.finalize_block(batches)
    validators.finalize_block()
    assert validators.check_for_publication(batches)[1] == expected_forgers


def test_padded_blocks_add_few_checks_and_none_after_an_active_round():
    validators = Validators(0, worker_count=0)
    for first_round, max_count in ((1, 2 * SITE_COUNT // 3 + BATCH_ENTRY_COUNT), (10, 0)):
        batches = [batch for number in range(5) for batch in create_batches(first_round + number)]
        assert max(validators.finalize_block(batches)) <= max_count
        assert not any(validators.finalize_block())

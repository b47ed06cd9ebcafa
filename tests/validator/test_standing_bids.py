"""Workers check the standing bids during active rounds, and the publishing block only the others."""

from dataclasses import replace
from functools import partial

import pytest

from gridquorum import market
from gridquorum.protocol.entries import check_signatures, parse_entry
from gridquorum.validator.effects import Outbox
from gridquorum.validator.signatures.cache import SignatureCache
from gridquorum.validator.signatures.offloader import Offloader
from tests.market.test_active_sets import SITE_COUNT, create_district


def create_entries(district, forger):
    return [
        parse_entry(entry.data[:40] + bytes([entry.data[40] ^ 1]) + entry.data[41:])
        if entry.payload.site == forger
        else entry
        for entry in district.create_bids()
    ]


@pytest.mark.parametrize("forger", [None, SITE_COUNT - 2])
def test_checks_ahead_shorten_the_publishing_block_and_change_no_result(monkeypatch, forger):
    district, outbox, execute_block = create_district(), Outbox(), market.execute_block
    checked_entries, counts_by_block = [], []

    def record_checks(entries, fingerprint):
        checked_entries.extend(entries)
        return check_signatures(entries, fingerprint)

    cache = SignatureCache(district.genesis.fingerprint, SITE_COUNT, record_checks)
    offloader = Offloader(cache, None, None, outbox)

    def execute_with_workers(state, block):
        offloader.record_state(state)
        offloader.start_jobs()
        for job in effects.jobs if (effects := outbox.take_effects()) else ():
            job.finish(job.run())
        checked_entries.clear()
        transition = execute_block(state, replace(block, check_signatures=cache.check_signatures))
        if transition.outcome.solve_end and market.find_standing_round(state):
            counts_by_block.append(len(checked_entries))
        assert transition.state_root == execute_block(state, block).state_root
        return transition

    monkeypatch.setattr(market, "execute_block", execute_with_workers)
    assert district.run_solve(partial(create_entries, district, forger)).failure is None
    held_sites = [site for site, row in enumerate(district.get_rows()) if row.round == 0]
    assert held_sites == ([forger] if forger else [])
    # A solve that ends in a full round has no standing bids, so several are run.
    for shift_w in (1000, -3000, 5000, -8000):
        district.demand_w[:, 0, :8] += shift_w
        assert district.run_solve().failure is None
    assert counts_by_block and max(counts_by_block) < SITE_COUNT / 2

"""A large district never has a run of full rounds, which its slower validators could not follow."""

import numpy as np

from gridquorum.market.solve import search
from gridquorum.protocol.units import VECTOR_SHAPE
from tests.market.flat_zones import create_flat_zones
from tests.market.linear_sites import LinearSites, SearchRun
from tests.market.test_search import check_certified_plan
from tests.oracle.driver import Driver, load_district

SITE_COUNT = 240


def test_congested_transformer_leaves_most_rounds_active():
    sites, rows = LinearSites(1, SITE_COUNT), slice(SITE_COUNT * 3 // 4)
    run = SearchRun(sites)
    run.run_to_verdict()
    flow_w = search.include_all_sites(run.search).answers.power_w[rows].sum(0)
    limit_w = int(np.percentile(np.abs(flow_w), 90))
    limits_w = np.broadcast_to(np.array([-limit_w, limit_w])[:, None, None], (2, *VECTOR_SHAPE))
    site_feeders = [0 if site < rows.stop else None for site in range(SITE_COUNT)]
    run.change_terms(zones=create_flat_zones(site_feeders, {0: limits_w}))
    run.asked_counts = []

    check_certified_plan(run)

    assert (run.search.prices[1] != run.search.prices[0]).any()
    assert run.asked_counts.count(SITE_COUNT) < len(run.asked_counts) / 2


def test_long_search_has_active_rounds_between_its_full_ones(monkeypatch):
    monkeypatch.setattr(search, "COLD_FULL_BID_COUNT", 0)
    for module in ("search", "active_set"):
        monkeypatch.setattr(f"gridquorum.market.solve.{module}.LONG_STEP_COUNT", 8)

    result = Driver(*load_district("200:winter:5")).run_step("c")

    assert result.is_published and len(result.asked_shares) > 20
    assert result.asked_shares[8:].count(1) <= len(result.asked_shares[8:]) / 2

"""The work of a step does not grow with its rulings times the sites."""

import tracemalloc
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest

from gridquorum.market.settlement import suspense
from gridquorum.market.settlement.interval_terms import GapRuling
from gridquorum.market.settlement.restitutions import MAX_RESTITUTION_COUNT
from gridquorum.protocol.cases import Verdict
from gridquorum.protocol.units import MARKET_COUNT
from tests.final_run.districts import FIRST_INTERVAL, District

SITE_COUNT = 2000
GAP_MICROS = 1_000_003


@pytest.mark.parametrize("verdict", [Verdict.DISMISSED, Verdict.SITE_LIABLE])
@pytest.mark.parametrize("feeder_count", [2, SITE_COUNT])
def test_ruling_for_every_site_takes_a_bounded_memory_per_site(verdict, feeder_count):
    network = District(0, SITE_COUNT, feeder_count).network
    gaps_micros = np.full((network.node_count, MARKET_COUNT), GAP_MICROS) * [1, 0]
    values = SimpleNamespace(gaps_micros=gaps_micros, losses_micros=0, premiums_micros=0)
    rulings = [
        GapRuling(node, verdict, site if verdict == Verdict.SITE_LIABLE else None)
        for site, node in enumerate(network.site_nodes[:SITE_COUNT, 0].tolist())
    ]
    is_in_doubt, gross_wh = np.ones(network.node_count, bool), np.ones((SITE_COUNT + 1, MARKET_COUNT), int)
    with mock.patch.object(suspense, "pack_table", wraps=suspense.pack_table) as pack_table:
        tracemalloc.start()
        try:
            gaps = suspense.settle_gaps(
                network, suspense.SuspenseAccounts(), values, is_in_doubt, gross_wh, rulings, FIRST_INTERVAL
            )
            peak_bytes = tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()
    assert sum(item.amounts_micros.sum() for item in gaps.postings) == feeder_count * GAP_MICROS
    assert pack_table.call_count <= MAX_RESTITUTION_COUNT
    assert peak_bytes <= 3000 * SITE_COUNT

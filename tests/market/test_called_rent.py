"""Calls ask for no money that the day's final run returns as rent."""

import pytest

from gridquorum.market.settlement.clearing import compute_uncovered_debts
from tests.market_scenarios.district import District
from tests.market_scenarios.test_shared_limit import start_hub


def test_debt_for_calls_excludes_the_share_of_the_rent():
    """All that the members pay for the congested hour is rent, and their shares equal their trades."""
    district = start_hub(District, peak_kw=500)
    district.run_until(62)
    clearing = district._simulation.state.settlement.clearing
    assert district.sum_lines("works") == pytest.approx(175, rel=0.02)
    assert (compute_uncovered_debts(clearing) + clearing.deposits_micros) / 1e6 == pytest.approx(0, abs=0.01)

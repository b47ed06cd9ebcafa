"""A leader that delays all bids, but not long enough to count as a censor, must not shape the prices."""

from collections import defaultdict

import pytest

from gridquorum.market.exchange import certificate
from gridquorum.validator.batches.dissemination import CENSORSHIP_BLOCK_COUNT, REPORT_BLOCK_COUNT
from tests.market.district import District
from tests.market.test_solve import compute_max_price_error

MAX_DELAY_ROUND_COUNT = REPORT_BLOCK_COUNT + CENSORSHIP_BLOCK_COUNT - 1


def open_solve_after_demand_change():
    """The sites are far less flexible than their steps, so a round removes little of the imbalance."""
    district = District()
    district.demand_w[:] = 0.03 * district.demand_w[..., :1]
    district.slope_w[:] = 0.03 * district.slope_w[..., :1]
    for _ in range(2):
        district.run_solve()
    district.demand_w[:, 0, :8] += 1700
    district.open_solve()
    return district


def run_delayed_solve(district, get_commit_round):
    """Return each round's step scale."""
    delayed_bids, scales = defaultdict(list), []

    def create_entries():
        solve = district.state.solve
        scales.append(solve.exchange.step_scale)
        delayed_bids[get_commit_round(solve)] += district.create_bids()
        return delayed_bids.pop(solve.round, [])

    assert district.run_solve(create_entries).failure is None
    return scales


@pytest.mark.parametrize(
    "get_commit_round",
    [
        lambda solve: max(solve.round, 2 + MAX_DELAY_ROUND_COUNT) if solve.round > 1 else 1,
        lambda solve: solve.round + MAX_DELAY_ROUND_COUNT * (solve.round > 1),
    ],
    ids=["once", "always"],
)
def test_rounds_without_bids_do_not_pass_for_convergence(get_commit_round):
    district = open_solve_after_demand_change()
    run_delayed_solve(district, get_commit_round)
    assert compute_max_price_error(district) < 0.003


def test_delaying_the_bids_of_closing_changes_no_price(monkeypatch):
    # This small district would otherwise converge so far that it needs no closing.
    for name in ("REGRET_DIVISOR", "PRICE_CHANGE_DIVISOR", "OFFSET_DIVISOR", "CLOSING_COST_DIVISOR"):
        monkeypatch.setattr(certificate, name, 16)
    honest, district = open_solve_after_demand_change(), open_solve_after_demand_change()
    run_delayed_solve(honest, lambda solve: solve.round)
    scales = run_delayed_solve(district, lambda solve: solve.round + MAX_DELAY_ROUND_COUNT * solve.is_closing)
    assert sum(scale < scales[0] for scale in scales) > MAX_DELAY_ROUND_COUNT
    assert (district.state.schedule.plan.prices == honest.state.schedule.plan.prices).all()


def test_closing_does_not_wait_for_delayed_bids_after_the_closing_deadline():
    district = open_solve_after_demand_change()
    for _ in range(4):
        district.commit(elapsed_ms=9000, closes_round=False)
    scales = run_delayed_solve(district, lambda solve: solve.round + MAX_DELAY_ROUND_COUNT * solve.is_closing)
    assert scales[0] > scales[1] > scales[2] > scales[3]

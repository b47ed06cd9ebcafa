"""An error of the market's own fails only its solve. Each test plants one, since no input is known to."""

import pytest
from msgspec.structs import replace

from gridquorum.market.solve import publication, rounds
from gridquorum.market.solve.solve import Solve
from gridquorum.protocol.outcome import FailureCause
from tests.market.limited_district import FLEXIBLE_SITE, GRID, PLANT, start_district


def shift_rows(monkeypatch, changes_w):
    """Change the last interval of the finished plan, by site."""
    cap_prices = publication.cap_prices

    def change_plan(*arguments):
        plan = cap_prices(*arguments)
        power_w = plan.power_w.copy()
        power_w[list(changes_w), 0, -1] += list(changes_w.values())
        return replace(plan, power_w=power_w)

    monkeypatch.setattr(publication, "cap_prices", change_plan)


DEFECTS = {
    "imbalance": lambda patch: shift_rows(patch, {GRID: 50_000}),
    "bounds": lambda patch: shift_rows(patch, {PLANT: 3_000_000, FLEXIBLE_SITE: -3_000_000}),
    "feeder limit": lambda patch: shift_rows(patch, {PLANT: 500_000, GRID: -500_000}),
    "no result": lambda patch: patch.setattr(Solve, "get_result", lambda _: None),
    "no evaluation": lambda patch: patch.setattr(rounds, "evaluate_round", lambda search, *_: search),
}


@pytest.mark.parametrize("defect", DEFECTS)
def test_error_fails_the_solve_and_keeps_the_schedule(monkeypatch, defect):
    district = start_district("feeder")
    district.run_until(14)
    schedule, end_count = district.state.schedule, len(district.solve_ends)
    DEFECTS[defect](monkeypatch)
    district.run_until(16)
    failures = [(end.failure.cause, end.failure.sites) for end in district.solve_ends[end_count:]]
    assert failures == [(FailureCause.ERROR, ())]
    assert district.state.schedule is schedule and not district.state.credit.claims
    monkeypatch.undo()
    district.run_until(31)
    assert district.state.schedule.plan.first_interval == district.state.rolled_interval


def test_error_that_depends_on_the_machine_is_not_caught(monkeypatch):
    def exhaust_memory(*_):
        raise MemoryError

    monkeypatch.setattr(rounds, "evaluate_round", exhaust_memory)
    with pytest.raises(MemoryError):
        start_district("feeder").run_until(0)

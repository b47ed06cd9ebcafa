"""A solve that has had a publishable plan publishes one, unless its terms have invalidated that plan."""

import numpy as np
import pytest

from gridquorum import market
from gridquorum.market.solve import releases
from gridquorum.protocol.outcome import FailureCause, Revision
from gridquorum.protocol.payloads import SolveRequest
from gridquorum.protocol.units import VECTOR_SHAPE
from tests.market.district import LIMIT_W, District

SITE = 1


def balance_with_request(district):
    """Return the rows of a solve whose last round takes in a request, which revises it."""
    while True:
        state, bids = district.state, district.create_bids()
        if district.commit(bids).solve_end is not None:
            rows_w, district.state = district.get_schedule_w(), state
            district.commit([*bids, district.sign(SolveRequest(SITE, district.height), SITE)])
            return rows_w


def balance_with_scarce_shift(district):
    """Return the rows of a solve whose shift has set a scarce price, which a release then drops."""
    while True:
        rows_w = np.array([district.compute_answer(site) for site in district.sites])
        district.commit(district.create_bids())
        if district.state.solve.task.revisions:
            return rows_w


def open_revised_solve(revision):
    district = District()
    if revision == Revision.SHIFT:
        district.slope_w /= 4
    district.run_solve()
    if revision == Revision.REQUEST:
        district.open_solve()
        rows_w = balance_with_request(district)
    else:
        shift_w = np.zeros(VECTOR_SHAPE, np.int64)
        shift_w[0, 0] = -1_500_000
        district.open_shifted_solve(shift_w)
        rows_w = balance_with_scarce_shift(district)
    assert district.state.solve.task.revisions == (revision,)
    return district, rows_w


def stall_until_end(district, elapsed_ms):
    while district.commit(elapsed_ms=elapsed_ms, closes_round=False).solve_end is None:
        pass
    return district.outcome.solve_end


@pytest.mark.parametrize("revision", [Revision.REQUEST, Revision.SHIFT])
def test_plan_from_before_a_revision_replaces_a_timeout(monkeypatch, revision):
    # That proof would drop the shift before the search has balanced.
    monkeypatch.setattr(releases, "find_proven_scarcity", lambda *_: np.zeros(VECTOR_SHAPE, np.bool_))
    district, rows_w = open_revised_solve(revision)
    end = stall_until_end(district, 1000)
    assert end.failure is None and district.outcome.schedule.solve == end.solve
    assert district.outcome.schedule.is_certified is False
    assert (district.get_schedule_w() == rows_w).all()
    assert market.get_due_time_ms(district.state) <= district.time_ms + 1000
    assert district.run_solve().failure is None and district.outcome.schedule.is_certified


def test_plan_from_before_a_revision_replaces_a_shortage():
    district, rows_w = open_revised_solve(Revision.REQUEST)
    district.lower_w[SITE] = district.upper_w[SITE] = LIMIT_W
    others = [site for site in district.sites if site != SITE]
    district.commit([district.sign(SolveRequest(SITE, district.height), SITE)], closes_round=False)
    end = district.run_solve(lambda: district.create_bids(excluded=others))
    assert (end.failure, end.is_retried) == (None, False)
    assert (district.get_schedule_w() == rows_w).all()


def test_withdrawal_invalidates_the_plan_from_before():
    district, _ = open_revised_solve(Revision.REQUEST)
    request = SolveRequest(SITE, district.height, district.outcome.open_solve.solve)
    district.commit([district.sign(request, SITE)])
    assert stall_until_end(district, 1000).failure.cause == FailureCause.TIMEOUT

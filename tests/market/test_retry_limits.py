"""A retry restores no supply that a request has withdrawn, and refuses no draw within the history."""

import pytest

from gridquorum.market.solve.containment import MAX_CONTAINMENT_COUNT
from gridquorum.protocol.outcome import FailureCause
from tests.market.district import LIMIT_W
from tests.market.test_containment import run_with_retries
from tests.market.test_credit import SITE, create_radial_district

SUPPLIER = 2


def test_retry_does_not_restore_withdrawn_supply():
    district = create_radial_district()
    district.lower_w[SUPPLIER, 0] = district.upper_w[SUPPLIER, 0] = 50_000
    district.request_solve(SUPPLIER)
    assert district.run_solve().is_retried
    district.lower_w[SUPPLIER, 0] = district.upper_w[SUPPLIER, 0] = 10_000
    end = run_with_retries(district.run_solve, MAX_CONTAINMENT_COUNT)
    assert (end.failure.sites, end.is_retried, district.state.schedule.plan.solve) == ((SUPPLIER,), False, 1)


@pytest.mark.parametrize("is_silent", [True, False])
def test_request_counts_until_the_site_has_signed_a_row_with_its_new_inputs(is_silent):
    """The request comes during a solve, whose inputs are frozen, or before one that holds the site."""
    district = create_radial_district()
    if not is_silent:
        district.open_solve()
    district.request_solve(SUPPLIER)
    assert district.run_solve(lambda: district.create_bids([SUPPLIER] if is_silent else [])).failure is None
    district.lower_w[SUPPLIER] = 0
    end = district.run_solve()
    assert (end.failure.cause, end.is_retried) == (FailureCause.INFEASIBLE, False)


@pytest.mark.parametrize(("draw_w", "supply_w"), [(345_000, 330_000), (300_000, 285_000)])
def test_draw_beside_a_violator_is_refused_only_beyond_the_history(draw_w, supply_w):
    district = create_radial_district()
    district.lower_w[SITE, 0] = district.upper_w[SITE, 0] = draw_w
    district.lower_w[SUPPLIER, 0] = -supply_w
    for site in (SITE, SUPPLIER):
        district.request_solve(site)

    def create_bids():
        return [*district.create_bids([3]), district.create_bid(3, LIMIT_W + 1)]

    end = run_with_retries(lambda: district.run_solve(create_bids))
    assert not end.is_retried and (end.failure is None) == (draw_w > 300_000)
    assert (district.state.schedule.plan.power_w[SITE, 0] == 300_000).all()
    assert SITE not in district.state.settlement.penalties.due_micros

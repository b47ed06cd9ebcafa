"""A solve that is feasible without a site's lie is published, and no real need is cut unnoticed."""

import numpy as np
import pytest

from gridquorum.protocol.units import HORIZON
from tests.known_bugs import mark_known_bug
from tests.market.district import FIRST_INTERVAL, LIMIT_W
from tests.market.test_credit import (
    METERED_W,
    SITE,
    create_radial_district,
    give_history,
    run_with_firm_bid,
    sign_with_notices,
)

MAX_RETRY_COUNT = 4
LIE_WITHIN_METERED_RANGE = mark_known_bug(
    "within the metered range, a false bid has the same entries as a real need or a real outage"
)


def run_with_retries(run_solve):
    """Return the end of the solve's last attempt."""
    for _ in range(MAX_RETRY_COUNT + 1):
        if not (end := run_solve()).is_retried:
            break
    return end


@LIE_WITHIN_METERED_RANGE
def test_suspect_that_sits_at_its_limit_is_held_without_a_penalty():
    district = create_radial_district()
    district.request_solve(SITE)
    run_with_firm_bid(district, [[LIMIT_W], [0]])
    assert run_with_retries(lambda: run_with_firm_bid(district, [[385_000], [0]])).failure is None
    assert (district.get_schedule_w()[SITE, 0] == 300_000).all()
    assert district.state.accounts.penalties.due_micros == {}


@LIE_WITHIN_METERED_RANGE
def test_higher_draw_inside_the_range_is_held_beside_a_violator():
    district = create_radial_district()
    district.lower_w[SITE, 0] = district.upper_w[SITE, 0] = 370_000
    district.request_solve(SITE)

    def create_bids():
        return [*district.create_bids([3]), district.create_bid(3, LIMIT_W + 1)]

    assert run_with_retries(lambda: district.run_solve(create_bids)).failure is None
    assert (district.get_schedule_w()[SITE, 0] == 300_000).all()


def test_site_that_leaves_after_a_harmful_bid_is_held():
    district = create_radial_district()
    district.open_solve()
    district.commit([*district.create_bids([2]), district.create_bid(2, 0)])
    assert run_with_retries(lambda: district.run_solve(lambda: district.create_bids([2]))).failure is None


@LIE_WITHIN_METERED_RANGE
@pytest.mark.parametrize(
    ("site", "intervals", "power_w"),
    [(2, slice(None), 0), (2, slice(-4, None), -100_000), (SITE, slice(None), 345_000)],
    ids=["no supply", "less supply a day ahead", "more draw"],
)
def test_defaulter_is_held_in_each_solve_until_it_asks_for_one(site, intervals, power_w):
    district = create_radial_district()
    row_w = district.get_schedule_w()[site]
    district.lower_w[site, 0, intervals] = district.upper_w[site, 0, intervals] = power_w
    for offset in (1, 2):
        assert run_with_retries(district.run_solve).failure is None
        assert district.get_rows()[site].is_held
        assert np.array_equal(district.get_schedule_w()[site], np.roll(row_w, -offset, axis=1))
    district.request_solve(site)
    end = district.run_solve()
    assert (end.failure.sites[0], end.is_retried) == (site, False)


@mark_known_bug("a row that was cut looks like any other")
@pytest.mark.parametrize("deposit_micros", [2_000_000_000, 0], ids=["ninth solve", "no credit"])
def test_row_below_a_declared_need_is_marked(deposit_micros):
    """SITE has drawn 100 kW, and needs 500 kW for one interval, 20 hours ahead. The supply is 330 kW."""
    district = create_radial_district()
    give_history(district, deposit_micros)
    for _ in range(10):
        column = FIRST_INTERVAL + 80 - district.open_solve().first_interval
        need_w = np.where(np.arange(HORIZON) == column, 500_000, METERED_W)
        district.lower_w[SITE, 0] = district.upper_w[SITE, 0] = need_w
        if district.run_solve(lambda: sign_with_notices(district)).failure is None:
            assert district.get_schedule_w()[SITE, 0, column] == 500_000 or district.get_rows()[SITE].is_held

"""A bid that answers a block of another chain is rejected, and counts neither for its site nor against it."""

import numpy as np
import pytest
from msgspec import structs

from gridquorum import market
from gridquorum.protocol.encoding import encode_vector32
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.units import VECTOR_SHAPE
from tests.market.district import LIMIT_W, District


class ViewedDistrict(District):
    def commit(self, *arguments, **options):
        self.view = self.height + 1
        return super().commit(*arguments, **options)


@pytest.fixture
def district():
    district = ViewedDistrict()
    district.open_solve()
    for _ in range(2):
        district.commit(district.create_bids())
    return district


def create_bid(district, site, **changes):
    return district.sign(structs.replace(district.create_bid(site).payload, **changes), site)


def test_open_solve_names_the_view_that_opened_its_round(district):
    view = district.height
    assert district.outcome.open_solve.view == market.get_open_round(district.state).view == view
    assert district.commit(closes_round=False).open_solve.view == view
    outcome = district.commit([create_bid(district, site, view=view) for site in district.sites])
    assert (outcome.rejections, outcome.open_solve.view) == ((), district.height)


@pytest.mark.parametrize("view_offset", [-1, 1, 1 << 44])
@pytest.mark.parametrize("round_offset", [-1, 0, 1, 1 << 50])
@pytest.mark.parametrize("is_first", [False, True])
def test_abandoned_bid_changes_nothing_whatever_it_holds(district, view_offset, round_offset, is_first):
    solve, parent, bids = district.outcome.open_solve, district.state, district.create_bids()
    abandoned = create_bid(
        district,
        0,
        round=solve.round + round_offset,
        view=solve.view + round_offset + view_offset,
        power_w=encode_vector32(np.full(VECTOR_SHAPE, 2 * LIMIT_W)),
    )
    assert not market.is_pending(parent, abandoned)
    expected = district.commit(bids)
    district.state, district.height = parent, district.height - 1
    outcome = district.commit([abandoned, *bids] if is_first else [*bids, abandoned], elapsed_ms=0)
    assert [item.reason for item in outcome.rejections] == [Reason.WRONG_ROUND]
    assert (outcome.flags, outcome.prices, outcome.open_solve) == ((), expected.prices, expected.open_solve)


def test_late_bid_that_names_its_view_is_accepted(district):
    late = create_bid(district, 0, view=district.outcome.open_solve.view)
    district.commit(district.create_bids(excluded=[0]))
    assert district.commit([late, *district.create_bids(excluded=[0])]).rejections == ()


def test_two_vectors_for_the_finalized_request_are_an_equivocation(district):
    power_w = encode_vector32(np.zeros(VECTOR_SHAPE, np.int64))
    second = create_bid(district, 0, view=district.outcome.open_solve.view, power_w=power_w)
    assert district.commit([*district.create_bids(), second]).flags[0].rule == "equivocation"

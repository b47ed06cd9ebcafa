"""A site answers for no gap from before its membership."""

import pytest

from tests.membership.changing_district import DRAWN_WH, start_district
from tests.membership.test_changes import NEW_SITE, join_site

BYPASS_WH = 40_000


def get_gap_micros(district):
    funds = district.state.accounts.funds
    return int(funds.unexplained_micros.sum()) + funds.district_gap_micros


@pytest.mark.parametrize("meters", [(0, "check"), (0,)], ids=["feeder's gap", "district's gap"])
def test_joiner_has_only_the_gap_since_its_join_held(meters):
    district = start_district()
    district.step_by_meter = dict.fromkeys(meters, 2 * DRAWN_WH + BYPASS_WH)
    district.run_intervals(6)
    earlier_gap_micros = get_gap_micros(district)
    join_site(district)
    district.step_by_meter = dict.fromkeys(meters, 3 * DRAWN_WH + BYPASS_WH)
    district.run_intervals(4)
    assert earlier_gap_micros > 0
    assert district.bills[-1][NEW_SITE].held_micros == get_gap_micros(district) - earlier_gap_micros > 0

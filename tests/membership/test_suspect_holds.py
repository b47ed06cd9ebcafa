"""A site has no payouts blocked for a gap from before its membership."""

import pytest

from gridquorum.market.settlement.open_days import sum_open_gaps
from gridquorum.protocol.changes import SiteJoin
from gridquorum.protocol.payloads import Reading
from tests.membership.changing_district import DRAWN_WH, FOUNDER_COUNT, create_site_card, start_district

BYPASS_WH, JOINER = 40_000, FOUNDER_COUNT


def get_gap_micros(district):
    return int(sum_open_gaps(district.state.settlement.days, 2).sum())


def join_during_theft(feeder):
    """Return the district and its gap before the join."""
    district = start_district()
    district.step_by_meter = {0: 2 * DRAWN_WH + BYPASS_WH, "check": 2 * DRAWN_WH + BYPASS_WH * bool(feeder)}
    district.run_intervals(6)
    earlier_gap_micros = get_gap_micros(district)
    district.commit(district.sign_approvals(SiteJoin(create_site_card(JOINER, feeder=feeder))))
    district.sites.append(JOINER)
    district.install_meter(JOINER)
    district.step_by_meter[0] += DRAWN_WH
    district.step_by_meter["check"] += DRAWN_WH * bool(feeder)
    return district, earlier_gap_micros


@pytest.mark.parametrize("feeder", ["feeder", None])
def test_flagged_joiner_has_no_gap_from_before_its_join_blocked(feeder):
    district, earlier_gap_micros = join_during_theft(feeder)
    forged_reading = Reading(1, district.time_ms, (0, 0, 0, 0), bytes(32))
    assert [flag.site for flag in district.commit([district.sign(forged_reading, JOINER)]).flags] == [JOINER]
    district.run_intervals(2)
    bill = district.bills[-1][JOINER]
    assert (
        0
        < bill.account.blocked_micros
        <= max(get_gap_micros(district) - earlier_gap_micros, bill.deposit_micros)
    )


@pytest.mark.parametrize("feeder", ["feeder", None])
def test_joiner_has_only_the_gap_since_its_join_blocked(feeder):
    district, earlier_gap_micros = join_during_theft(feeder)
    district.run_intervals(4)
    assert earlier_gap_micros > 0
    bill, later_gap_micros = district.bills[-1][JOINER], get_gap_micros(district) - earlier_gap_micros
    is_named = JOINER in {case.flag.site for case in district.state.credit.cases.open_cases.values()}
    assert 0 < bill.account.blocked_micros <= (bill.deposit_micros if is_named else later_gap_micros)

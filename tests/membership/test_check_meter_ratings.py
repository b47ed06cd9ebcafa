"""No approved site exceeds its feeder's check meter, and a quorum can install a larger one."""

import pytest

from gridquorum.protocol.cases import MeterService
from gridquorum.protocol.changes import ConnectionIncrease, SiteJoin
from gridquorum.protocol.genesis import Bounds
from gridquorum.protocol.outcome import Reason
from tests.market.district import LIMIT_W
from tests.membership.changing_district import (
    FOUNDER_COUNT,
    QUORUM,
    create_meter_card,
    create_site_card,
    start_district,
)
from tests.membership.test_terms import apply_change

BOUNDS = (Bounds(3 * LIMIT_W, LIMIT_W), Bounds(LIMIT_W, LIMIT_W))


@pytest.mark.parametrize(
    "change",
    [SiteJoin(create_site_card(3, bounds=BOUNDS)), ConnectionIncrease(create_site_card(1, bounds=BOUNDS))],
)
def test_site_above_the_check_meters_rating_waits_for_a_quorums_exchange(change):
    district = start_district()
    assert district.list_reasons(district.sign_approvals(change)) == [Reason.INVALID_CHANGE] * 3
    card = create_meter_card("larger").replace_rating((4 * LIMIT_W,) * 2)
    service = MeterService(1, FOUNDER_COUNT, 0, card, district.time_ms)
    assert district.list_reasons([district.sign_with(service, "feeder", 0)]) == [Reason.OUT_OF_BOUNDS]
    assert district.list_reasons([district.sign_with(service, "holder", owner) for owner in QUORUM]) == []
    assert district.members.feeders[0].check_meter == card
    apply_change(district, change)

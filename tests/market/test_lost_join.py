"""The bills of the intervals whose readings, and a site's join, were among the blocks of an accepted loss."""

import pytest

from gridquorum.protocol.bills import LineKind
from tests.market.test_late_readings import CHECK_METER, GRID, ExactDistrict


def test_site_with_lost_readings_does_not_pay_for_a_lost_member():
    district = ExactDistrict(0, deviating_sites=())
    district.true_wh[[GRID, CHECK_METER], 3] += 25_000
    for index in range(24):
        district.run_interval(dead_meters=[0] * (2 <= index < 4))
    assert district.final.list_energies_wh(0) == pytest.approx(district.true_wh[0, :24], abs=1)
    assert {finding.flag.rule for finding in district.final.findings} == {"feeder_gap"}
    assert not any(district.list_totals(LineKind.FEEDER_LOSS))

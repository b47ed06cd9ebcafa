"""The bills of the intervals whose readings, and a site's join, were among the blocks of an accepted loss."""

from gridquorum.protocol.bills import LineKind
from tests.known_bugs import mark_known_bug
from tests.market.test_late_readings import CHECK_METER, GRID, ExactDistrict


@mark_known_bug("the ledger cannot tell a lost member's energy from that of a site without readings")
def test_site_with_lost_readings_pays_no_premium_for_a_lost_member():
    district = ExactDistrict(0, deviating_sites=())
    district.true_wh[[GRID, CHECK_METER], 3] += 25_000
    for index in range(24):
        district.run_interval(dead_meters=[0] * (2 <= index < 4))
    assert district.sum_lines(0, LineKind.SILENT_PREMIUM) == 0

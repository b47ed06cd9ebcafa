"""The resolution of a departed site's meter neither hides a later theft nor opens a case."""

import pytest

from gridquorum.market.transition.installations import remove_departing_meter
from gridquorum.protocol.changes import AppliedChange, SiteExit
from gridquorum.protocol.units import DAY_MS, HORIZON, INTERVAL_MS
from tests.market.test_late_readings import SITE_COUNT, ExactDistrict

LEAVER = 2


def remove_sites(district, sites, age_ms):
    changes = [AppliedChange(district.height, district.time_ms - age_ms, SiteExit(site)) for site in sites]
    district.replace_changes(changes)
    for site in sites:
        district.state = remove_departing_meter(district.state, site)


def test_bypass_beside_a_departed_site_opens_a_case_against_the_others():
    """The departed site's register has the largest resolution."""
    district = ExactDistrict(0, deviating_sites=(), resolution_wh=[1, 1, 1_000_000, 1, 1])
    remove_sites(district, [LEAVER], DAY_MS + INTERVAL_MS)
    district.true_wh[LEAVER] = 0
    district.true_wh[SITE_COUNT:] = district.true_wh[:SITE_COUNT].sum(0)
    district.true_wh[SITE_COUNT:, 8:20] += 50_000
    for _ in range(24):
        district.run_interval(dead_meters={LEAVER}, offsets_ms=())
    assert [case.suspects for case in district.state.credit.cases.open_cases.values()] == [(0, 1)]


@pytest.mark.parametrize("has_active_neighbours", [False, True])
def test_last_rounding_error_of_a_departed_meter_opens_no_case(has_active_neighbours):
    """Its register counts 100 kWh, and misses 90. On an idle feeder nothing ever offsets that gap."""
    resolutions_wh = [100_000 if meter == LEAVER else 1 for meter in range(SITE_COUNT + 2)]
    district = ExactDistrict(0, deviating_sites=(), resolution_wh=resolutions_wh)
    remove_sites(district, [LEAVER], DAY_MS - 4 * INTERVAL_MS)
    metered_count = district.topology.members.unmetered_intervals[LEAVER] - district.genesis.first_interval
    district.true_wh = district.true_wh.repeat(2, 1)
    district.true_wh[:, 2:] *= has_active_neighbours
    district.true_wh[LEAVER] = 0
    district.true_wh[SITE_COUNT:] = district.true_wh[:SITE_COUNT].sum(0)
    district.true_wh[SITE_COUNT:, metered_count - 1] += 90_000
    for index in range(metered_count + HORIZON + 8):
        district.run_interval(dead_meters={LEAVER} if index >= metered_count else (), offsets_ms=())
    assert district.flags == []

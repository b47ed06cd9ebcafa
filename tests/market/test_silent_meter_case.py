"""When the case of a silent meter opens, and how it follows a later suspension."""

import pytest

from gridquorum.protocol.encoding import ZERO_DIGEST
from gridquorum.protocol.payloads import Reading
from gridquorum.protocol.units import INTERVAL_MS
from tests.market.metered_district import MeteredDistrict, create_scenario


def test_open_case_is_marked_once_after_its_meter_is_suspended():
    district = MeteredDistrict(create_scenario([240, 100]))
    district.publish()
    district.run(1)
    district.run(9, lost_meters=[0])
    readings = [Reading(1 << 50, district.time_ms + index, (0, 0, 0, 0), ZERO_DIGEST) for index in (0, 1)]
    district.commit([district.sign(reading, district.keys.sites[0].meter) for reading in readings])
    district.run(3, lost_meters=[0])
    flags = [flag for flag in district.flags if flag.rule == "meter_silent"]
    assert [(flag.case, "is_suspended" in dict(flag.numbers)) for flag in flags] == [(1, False), (1, True)]


@pytest.mark.parametrize("is_silent_later", [False, True])
def test_late_start_flags_no_meter_for_intervals_that_no_meter_measured(is_silent_later):
    district = MeteredDistrict(create_scenario([240, 100]), reading_period_ms=60_000)
    check_meter, time_ms = district.topology.site_count, district.start_ms + 20 * INTERVAL_MS
    district.physics.advance(time_ms)
    district.commit(time_ms=time_ms)
    # The sites' meters report first, while the ledger bills the intervals before the start.
    readings = district.physics.advance(time_ms + 180_000)
    district.commit([item.entry for item in readings if item.meter != check_meter], time_ms + 180_000)
    for _ in range(20):
        district.commit()
    assert len(district.bills) == 20 and not district.flags
    district.run(2, lost_meters=[check_meter] * is_silent_later)
    assert [(flag.rule, flag.site) for flag in district.flags] == [("meter_silent", None)] * is_silent_later

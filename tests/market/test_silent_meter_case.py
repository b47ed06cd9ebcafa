"""The case of a silent meter follows a suspension that its flag did not record."""

from gridquorum.protocol.encoding import ZERO_DIGEST
from gridquorum.protocol.payloads import Reading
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

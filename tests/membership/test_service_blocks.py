"""The service records of one block share a copy of the meters' table, and an index of the serials."""

import numpy as np
from msgspec.structs import replace

from gridquorum import market
from gridquorum.protocol.cases import MeterService
from gridquorum.protocol.outcome import Reason
from tests.membership.changing_district import create_meter_card, start_district


def sign_service(district, site, card):
    service = MeterService(district.height, site, 0, card, district.time_ms)
    return [district.sign_with(service, "owner", site), district.sign_with(service, "feeder", 0)]


def test_records_leave_the_parent_state_unchanged():
    district = start_district()
    first, second = (sign_service(district, site, create_meter_card(f"new{site}")) for site in (1, 2))
    district.commit([first[0], second[0]])
    parent, table = district.state, district.state.metering.table.copy()
    assert market.is_pending(parent, first[1])
    assert district.list_reasons([first[1], second[1]]) == []
    metering = district.state.metering
    assert metering.service_count == parent.metering.service_count + 2
    assert metering.meter_by_key == {meter.card.key: index for index, meter in enumerate(metering.meters)}
    assert np.array_equal(parent.metering.table, table)


def test_record_sees_the_serials_that_its_block_has_taken_and_freed():
    district = start_district()
    card, freed_serial = create_meter_card("new1"), district.state.metering.meters[1].card.serial
    taken = replace(create_meter_card("new2"), serial=card.serial.upper())
    freed = replace(create_meter_card("new2"), serial=freed_serial)
    entries = [*sign_service(district, 1, card), sign_service(district, 2, taken)[0]]
    service = MeterService(district.height + 1, 2, 0, freed, district.time_ms)
    assert district.list_reasons([*entries, district.sign_with(service, "owner", 2)]) == [
        Reason.INVALID_CHANGE
    ]
    assert len(district.state.metering.services[2]) == 1

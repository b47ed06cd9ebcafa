"""A meter exchange needs no quorum, and must not block a change by naming one of its keys."""

import pytest
from msgspec.structs import replace

from gridquorum.cli.member import _find_meter_number
from gridquorum.market.metering import retired_meters
from gridquorum.protocol.access import get_own_keys
from gridquorum.protocol.cases import MeterService
from gridquorum.protocol.changes import FeederAddition, GridReplacement, KeyReplacement, SiteExit, SiteJoin
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.members import list_new_keys
from gridquorum.protocol.outcome import Reason
from tests.membership.changing_district import (
    FOUNDER_COUNT,
    create_meter_card,
    create_site_card,
    start_district,
)
from tests.membership.test_changes import JOIN, create_replacement, get_key
from tests.membership.test_terms import NEW_GRID_CARD, create_feeder_card

CHECK_METER = FOUNDER_COUNT
CHANGES = [
    KeyReplacement(get_key("bid", 1), get_key("bid", "new")),
    KeyReplacement(get_key("feeder", 0), get_key("feeder", "new")),
    JOIN,
    create_replacement(1, owner="new"),
    FeederAddition(create_feeder_card("north")),
    GridReplacement(NEW_GRID_CARD),
]


def exchange_meter(district, number, key):
    service_count = district.members.service_counts.get(number, 0)
    card = replace(create_meter_card("claimant"), key=key)
    service = MeterService(district.height, number, service_count, card, district.time_ms)
    signers = [("feeder", 0)] if number == CHECK_METER else [("feeder", 0), ("owner", number)]
    assert district.list_reasons([district.sign_with(service, *signer) for signer in signers]) == []
    assert district.members.list_meters()[number].key == key


@pytest.mark.parametrize(
    ("change", "key"), [(change, key) for change in CHANGES for key in list_new_keys(change)]
)
@pytest.mark.parametrize("earlier_approval_count", [0, 1])
def test_feeder_owner_cannot_veto_a_change(change, key, earlier_approval_count):
    district = start_district()
    approvals = district.sign_approvals(change)
    assert district.list_reasons(approvals[:earlier_approval_count]) == []
    exchange_meter(district, CHECK_METER, key)
    assert district.list_reasons(approvals[earlier_approval_count:]) == []
    assert district.members.changes[-1].change == change
    assert district.members.feeders[0].check_meter.key != key
    assert [meter.card.key for meter in district.state.metering.meters] == [
        card.key for card in district.members.list_meters()
    ]


def test_claim_that_was_exchanged_again_gives_no_veto_and_no_access():
    district, key = start_district(), get_key("bid", "new")
    exchange_meter(district, 2, key)
    exchange_meter(district, 2, get_key("meter", "other"))
    assert district.list_reasons(district.sign_approvals(KeyReplacement(get_key("bid", 1), key))) == []
    assert district.members.sites[1].bidding_key == key
    assert key not in get_own_keys(get_key("owner", 2), district.members, district.height + 1)


def test_change_cannot_take_the_key_of_a_meter_that_has_signed_with_it():
    district = start_district()
    exchange_meter(district, 2, get_key("meter", "new"))
    district.install_meter("new")
    join = SiteJoin(create_site_card(3, meter=create_meter_card("new")))
    assert district.list_reasons(district.sign_approvals(join)) == [Reason.INVALID_CHANGE] * 3


@pytest.mark.parametrize("number", [CHECK_METER, 2])
def test_feeder_owner_cannot_veto_a_join_whose_meter_already_signs(number):
    district = start_district()
    exchange_meter(district, number, JOIN.card.meter.key)
    district.install_meter(FOUNDER_COUNT)
    approvals = district.sign_approvals(JOIN)
    assert district.list_reasons([district.sign_with(approvals[0].payload, "meter", FOUNDER_COUNT)]) == []
    assert district.list_reasons(approvals[:-1]) == []
    assert len(district.members.sites) == FOUNDER_COUNT
    assert district.list_reasons(approvals[-1:]) == []
    keys = [card.key for card in district.members.list_meters()]
    assert keys == [meter.card.key for meter in district.state.metering.meters]
    assert [index for index, key in enumerate(keys) if key == JOIN.card.meter.key] == [FOUNDER_COUNT]
    assert JOIN.card.meter.key not in get_own_keys(get_key("owner", 2), district.members, district.height + 1)


@pytest.mark.parametrize(("number", "is_backlog_over"), [(CHECK_METER, False), (2, False), (2, True)])
def test_feeder_owner_cannot_veto_a_join_by_retiring_the_key_that_it_claimed(
    number, is_backlog_over, monkeypatch
):
    monkeypatch.setattr(retired_meters, "RETIRED_BACKLOG_INTERVAL_COUNT", 1)
    district = start_district()
    exchange_meter(district, number, JOIN.card.meter.key)
    district.install_meter(FOUNDER_COUNT)
    exchange_meter(district, number, get_key("meter", "other"))
    if is_backlog_over:
        del district.meters[number], district.meters[FOUNDER_COUNT]
        district.run_intervals(4)
    assert (JOIN.card.meter.key in district.state.metering.retired_meters) != is_backlog_over
    if number != CHECK_METER and not is_backlog_over:
        # The site could still lose that meter's queued readings.
        assert district.list_reasons(district.sign_approvals(JOIN)) == [Reason.INVALID_CHANGE] * 3
        approvals = district.sign_approvals(JOIN)
        assert district.list_reasons([district.sign_with(approvals[0].payload, "meter", FOUNDER_COUNT)]) == []
    else:
        approvals = district.sign_approvals(JOIN)
    assert district.list_reasons(approvals) == []
    assert district.members.sites[-1] == JOIN.card
    join_height = district.members.changes[-1].height
    for height, expected in ((join_height, [2] * (number == 2)), (join_height + 1, [FOUNDER_COUNT])):
        readers = [
            site
            for site, card in enumerate(district.members.sites)
            if JOIN.card.meter.key in get_own_keys(card.owner_key, district.members, height)
        ]
        assert readers == expected


def test_meter_approves_only_a_change_that_takes_its_exchanged_key():
    district = start_district()
    exchange_meter(district, 2, get_key("meter", "new"))
    founder_join = SiteJoin(create_site_card(3, meter=create_meter_card(1)))
    for change, name in ((JOIN, "new"), (founder_join, 1)):
        approval = district.sign_with(district.sign_approvals(change)[0].payload, "meter", name)
        assert district.list_reasons([approval]) == [Reason.WRONG_KEY]


@pytest.mark.parametrize("serial", ["m0", "M1", "a\nHeight 9: site mill leaves", "=1+1", ""])
def test_feeder_owner_cannot_give_its_meter_an_unsafe_or_taken_serial(serial):
    district = start_district()
    service = MeterService(
        1, CHECK_METER, 0, replace(create_meter_card("check"), serial=serial), district.time_ms
    )
    assert district.list_reasons([district.sign_with(service, "feeder", 0)]) == [Reason.INVALID_CHANGE]
    reasons = district.list_reasons([district.sign_with(service, "holder", owner) for owner in range(3)])
    assert reasons == ([] if serial in ("m0", "M1") else [Reason.INVALID_CHANGE] * 3)


def test_every_meter_with_a_repeated_serial_can_be_named():
    district = start_district()
    join = SiteJoin(create_site_card(3, meter=replace(create_meter_card(3), serial="m1")))
    district.commit(district.sign_approvals(join))
    with pytest.raises(InputError, match="'site-1' and 'site-3'; pass one of those as --holder"):
        _find_meter_number(district.members, "m1", None)
    district.commit(district.sign_approvals(SiteExit(1)))
    numbers = [_find_meter_number(district.members, "m1", holder) for holder in (None, "site-1")]
    assert numbers == [CHECK_METER + 1, 1]


def test_repeated_service_record_approves_no_further_one():
    district = start_district()
    card, time_ms = create_meter_card(1), district.time_ms
    for service_count, expected in ((0, []), (1, [Reason.REPLAY] * 2)):
        service = MeterService(district.height, 1, service_count, card, time_ms)
        entries = [district.sign_with(service, *signer) for signer in (("feeder", 0), ("owner", 1))]
        assert district.list_reasons(entries) == expected

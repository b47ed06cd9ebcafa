"""The cases of the API agree with the latest header and the members."""

import shlex

import pytest

from gridquorum.config.genesis_file import GENESIS_FILE_NAME
from gridquorum.gateway.case_views import describe_cases
from gridquorum.gateway.timeline import Timeline
from gridquorum.protocol.bills import BillsReference
from gridquorum.protocol.changes import AppliedChange, SiteExit
from gridquorum.protocol.members import Members
from gridquorum.protocol.outcome import Flag
from tests.audit.ledgers import get_ledger
from tests.gateway.test_history import create_header
from tests.health.support import parse_command

ROLLBACK = Flag(1, "meter_rollback", case=2)


def test_open_case_whose_flag_has_not_been_read_is_counted():
    timeline = Timeline()
    timeline.add_header(create_header(9, flags=(ROLLBACK,), previous_flag_height=3, open_case_count=2))
    answer = describe_cases(Members(get_ledger().genesis), timeline, None)
    assert (len(answer.cases), answer.case_count, answer.active_count) == (1, 2, 2)
    assert timeline.flags.open_case_count == 2


@pytest.mark.parametrize("is_final", [False, True])
def test_meter_of_a_removed_site_needs_service_only_until_its_final_bill(is_final):
    members, timeline = Members(get_ledger().genesis, [AppliedChange(1, 0, SiteExit(1))]), Timeline()
    bills = BillsReference(members.final_intervals[1] - (not is_final), 3, bytes(32))
    timeline.add_header(create_header(2, flags=(ROLLBACK,), open_case_count=1))
    timeline.add_header(create_header(3, closed_cases=(2,), bills=bills, open_case_count=0))
    (case,) = describe_cases(members, timeline, None).cases
    assert (case.is_active, case.suspended_meter is not None) == (not is_final, not is_final)


@pytest.mark.parametrize("numbers", [(), (("is_suspended", 1),)])
def test_silent_meter_needs_service_if_it_is_suspended(numbers):
    timeline = Timeline()
    timeline.add_header(
        create_header(2, flags=(Flag(1, "meter_silent", numbers=numbers, case=2),), open_case_count=1)
    )
    (case,) = describe_cases(Members(get_ledger().genesis), timeline, None).cases
    assert ("exchange_meter" in case.commands) == bool(numbers)


@pytest.mark.parametrize("is_live", [False, True])
def test_only_a_live_district_offers_to_read_a_violation_s_entries(is_live):
    timeline = Timeline()
    timeline.add_header(create_header(2, flags=(Flag(1, "out_of_bounds"),)))
    (case,) = describe_cases(Members(get_ledger().genesis), timeline, None, is_live).cases
    assert ("read_entries" in case.commands) == is_live
    for command in case.commands.values():
        parse_command(shlex.split(command))


def test_recording_prints_no_read_command_that_needs_its_validators(incident_api):
    cases = incident_api.get_json("v1/cases")["cases"]
    assert cases
    commands = [case["commands"].get("read_entries", "") for case in cases]
    assert not [command for command in commands if GENESIS_FILE_NAME in command]

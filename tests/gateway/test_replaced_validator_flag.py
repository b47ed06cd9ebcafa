"""A validator's flag stays with it when its seat gets a successor."""

from gridquorum.gateway.case_views import _describe_flag
from gridquorum.gateway.flag_history import RaisedFlag
from gridquorum.protocol.changes import AppliedChange
from gridquorum.protocol.members import Members
from gridquorum.protocol.outcome import Flag
from tests.membership.changing_district import start_district
from tests.membership.test_changes import create_replacement


def test_flag_names_the_validator_that_held_the_seat():
    genesis, change = start_district().genesis, create_replacement(1)
    members = Members(genesis, [AppliedChange(10, 0, change)])
    flags = (RaisedFlag(height, 0, Flag(None, "vote_equivocation", 1), []) for height in (10, 11))
    names = [_describe_flag(members, flag).validator for flag in flags]
    assert names == [genesis.validators[1].name, change.card.name] and len(set(names)) == 2

"""The schedule in force and the warm start."""

from gridquorum.market.core.schedule import Schedule
from gridquorum.market.exchange.update import WarmStart
from gridquorum.market.membership.roster import Roster
from gridquorum.market.migration.copying import Fields, copy_record
from gridquorum.market.migration.from_rules_1 import layout


def migrate_state_fields(old: layout.State, roster: Roster) -> Fields:
    return {
        "schedule": old.schedule and copy_record(old.schedule, Schedule),
        "warm_start": old.warm_start and copy_record(old.warm_start, WarmStart),
    }

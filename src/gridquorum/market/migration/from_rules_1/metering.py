"""The meters and the drift."""

from gridquorum.market.members.roster import Roster
from gridquorum.market.metering.drift import Drift
from gridquorum.market.metering.metering import Meter
from gridquorum.market.migration.copying import Fields, copy_record
from gridquorum.market.migration.from_rules_1 import layout


def migrate_account_fields(old: layout.State, roster: Roster) -> Fields:
    return {
        "meters": tuple(copy_record(meter, Meter) for meter in old.accounts.meters),
        # Meters get the whole timeout after the pause, to deliver what they have queued.
        "settlement_deadline_ms": None,
        "drift": copy_record(old.accounts.drift, Drift),
    }

"""The schedule in force, and what the next solve starts from. No solve is open at an upgrade."""

from gridquorum.market.core.schedule import Correction, Plan, Schedule
from gridquorum.market.exchange.update import WarmStart
from gridquorum.market.migration import layout_3
from gridquorum.market.migration.copying import Fields, copy_record
from gridquorum.market.solve.round_views import RoundViews


def _migrate_plan(old: layout_3.Plan) -> Plan:
    item = old.correction
    return copy_record(
        old, Plan, correction=item and copy_record(item, Correction, set_points_w=item.power_w)
    )


def migrate_state_fields(old: layout_3.State) -> Fields:
    return {
        "schedule": old.schedule
        and copy_record(old.schedule, Schedule, plan=_migrate_plan(old.schedule.plan)),
        "warm_start": old.warm_start and copy_record(old.warm_start, WarmStart),
        "round_views": RoundViews(),
    }

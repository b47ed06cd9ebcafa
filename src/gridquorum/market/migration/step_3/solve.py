"""The schedule in force, and what the next solve starts from. No solve is open at an upgrade."""

from gridquorum.market.migration import layout_3
from gridquorum.market.migration.copying import Fields, copy_record
from gridquorum.market.migration.layout_4 import Correction, Plan, Schedule, ScheduleReference


def _migrate_schedule(old: layout_3.Schedule) -> Schedule:
    item = old.plan.correction
    correction = item and copy_record(item, Correction, set_points_w=item.power_w)
    plan = copy_record(old.plan, Plan, correction=correction, is_certified=None, deniers=(), relaxation=None)
    reference = copy_record(old.reference, ScheduleReference, is_certified=None)
    return copy_record(old, Schedule, plan=plan, reference=reference)


def migrate_state_fields(old: layout_3.State) -> Fields:
    return {"schedule": old.schedule and _migrate_schedule(old.schedule)}

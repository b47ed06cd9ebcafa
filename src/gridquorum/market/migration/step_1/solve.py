"""The schedule in force and the warm start, whose powers were int32 under rules 1."""

import numpy as np

from gridquorum.market.migration import layout_1
from gridquorum.market.migration.copying import Fields, copy_record
from gridquorum.market.migration.layout_3 import Plan, Schedule, WarmStart


def migrate_state_fields(old: layout_1.State) -> Fields:
    fields: Fields = {}
    if (schedule := old.schedule) is not None:
        plan = copy_record(schedule.plan, Plan, power_w=schedule.plan.power_w.astype(np.int64))
        fields["schedule"] = Schedule(plan, schedule.reference)
    if (warm_start := old.warm_start) is not None:
        reference_w = warm_start.reference_w.astype(np.int64)
        fields["warm_start"] = copy_record(warm_start, WarmStart, reference_w=reference_w)
    return fields

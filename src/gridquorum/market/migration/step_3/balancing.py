"""The drift, and each limit's usual error and allowance for corrections."""

from gridquorum.market.migration import layout_3
from gridquorum.market.migration.copying import copy_fields, copy_record
from gridquorum.market.migration.layout_4 import Balancing, CorrectedRows, Drift


def migrate_balancing(old: layout_3.State) -> Balancing:
    metering = old.accounts.metering
    corrected_rows = copy_record(metering.drift.corrected_rows, CorrectedRows, set_points_w={})
    drift = copy_record(metering.drift, Drift, corrected_rows=corrected_rows)
    return copy_record(
        old, Balancing, drift=drift, estimated_limits=(), **copy_fields(metering, Balancing, "flow_errors_w")
    )

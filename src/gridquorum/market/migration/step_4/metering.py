"""The meters' chains, bases and unsettled spans."""

import numpy as np

from gridquorum.market.metering.metering import Metering
from gridquorum.market.metering.retired_meters import RetiredMeter
from gridquorum.market.migration import layout_4
from gridquorum.market.migration.copying import Array, copy_record
from gridquorum.market.migration.tables_4 import MeterColumns


def migrate_metering(old: layout_4.State) -> Metering:
    retired_meters = {
        key: copy_record(meter, RetiredMeter, table=_migrate_table(meter.table))
        for key, meter in old.metering.retired_meters.items()
    }
    return copy_record(
        old.metering, Metering, table=_migrate_table(old.metering.table), retired_meters=retired_meters
    )


def _migrate_table(table: Array) -> Array:
    """LAST_ADVANCE_MS is new. Each meter counts as having advanced until its base."""
    times_ms = table[:, MeterColumns.BASE + MeterColumns.TIME_MS].clip(0)
    return np.insert(table, MeterColumns.METERING_START_MS, times_ms, 1)

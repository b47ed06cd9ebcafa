"""The meters, their unsettled energy and their estimates. `tables_3.py` has the columns of the old tables."""

import numpy as np
from msgspec.structs import replace

from gridquorum.market.metering.meter_table import CARD_RESOLUTIONS_WH, NEXT_SEQUENCE, create_rows
from gridquorum.market.metering.metering import Metering
from gridquorum.market.migration import layout_3
from gridquorum.market.migration.copying import copy_fields, copy_record
from gridquorum.protocol.units import Int64Array


def migrate_metering(old: layout_3.State) -> Metering:
    metering = copy_record(old.accounts.metering, Metering, **copy_fields(old.accounts, Metering, "services"))
    # No card of layout 3 states its registers' facts, so all rows get the same new columns.
    added = create_rows(metering.meters[:1])[0, CARD_RESOLUTIONS_WH:NEXT_SEQUENCE]

    def widen_table(table: Int64Array) -> Int64Array:
        return np.insert(table, [CARD_RESOLUTIONS_WH] * len(added), added, axis=1)

    retired = {
        key: replace(item, table=widen_table(item.table)) for key, item in metering.retired_meters.items()
    }
    return replace(metering, table=widen_table(metering.table), retired_meters=retired)

"""The sequence numbers that rules 1 and 2 kept with each subject, as the histories of layout 3.

Those rules forgot an owner's rejected entries, so each number below the time of the upgrade counts as used.
"""

from collections.abc import Iterable, Iterator
from enum import IntEnum

import numpy as np

from gridquorum.market.migration.common.state import OldState
from gridquorum.market.migration.copying import Array
from gridquorum.market.migration.layout_3 import Histories, History
from gridquorum.market.migration.tables_3 import MeterColumns as Columns
from gridquorum.protocol.members import Members


class PayloadTag(IntEnum):
    FALLBACK = 2
    BOUNDS_CHANGE = 3
    SOLVE_REQUEST = 4
    FEEDER_RESTRICTION = 8
    METER_SERVICE = 20
    RULING = 22
    PAYMENT_BATCH = 30
    TARIFF = 31


# With its signer and the type of its entry.
UsedSequence = tuple[bytes, PayloadTag, int]


def migrate_histories(old: OldState, members: Members, others: Iterable[UsedSequence] = ()) -> Histories:
    histories: dict[bytes, History] = {}
    for signer, tag, sequence in (*_iterate_used_sequences(old, members), *others):
        key = signer + bytes([tag])
        histories[key] = History(max(histories.get(key, History(0)).min_sequence, sequence + 1))
    return Histories(histories, {}, old.time_ms)


def add_reading_verdicts(old_table: Array) -> Array:
    """Return the meter table with all columns. A link that is not newer than the base counts as saved."""
    table = np.zeros((len(old_table), Columns.COLUMN_COUNT), np.int64)
    table[:, : old_table.shape[1]] = old_table
    for meter in table:
        # The earlier rules have billed its spans.
        meter[Columns.IS_CLOCK_CONFIRMED] = meter[Columns.BASE + Columns.TIME_MS] != Columns.NO_SAMPLE_MS
        links = meter[Columns.LINKS : Columns.LINKS_END].reshape(-1, Columns.LINK_SIZE)
        for link in links[: meter[Columns.LINK_COUNT]]:
            meter[Columns.NEXT_SEQUENCE] = link[Columns.SEQUENCE] + 1
            if link[Columns.LINK_HEIGHT] <= meter[Columns.BASE + Columns.HEIGHT]:
                verdict = link[Columns.DIGEST] & ~Columns.VERDICT_MASK | Columns.ACCEPTED_VERDICT
                meter[Columns.VERDICTS + meter[Columns.VERDICT_COUNT]] = verdict
                meter[Columns.VERDICT_COUNT] += 1
    return table


def _iterate_used_sequences(old: OldState, members: Members) -> Iterator[UsedSequence]:
    tags = (PayloadTag.FALLBACK, PayloadTag.BOUNDS_CHANGE, PayloadTag.SOLVE_REQUEST)
    for site, card in enumerate(members.sites):
        for tag, (sequence, _) in zip(tags, old.standings[site].last_entries, strict=True):
            yield card.bidding_key, tag, sequence
    for records in old.accounts.services.values():
        for key, item in records.items():
            yield key, PayloadTag.METER_SERVICE, max(item.sequence, old.time_ms)
    for case in old.accounts.cases.open_cases.values():
        for key, item in case.rulings.items():
            yield key, PayloadTag.RULING, max(item.sequence, old.time_ms)

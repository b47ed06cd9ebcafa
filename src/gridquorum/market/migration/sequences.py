"""The sequence numbers that rules 1 and 2 kept with each subject, as today's histories.

Those rules forgot an owner's rejected entries, so each number below the time of the upgrade counts as used.
"""

from collections.abc import Iterable, Iterator
from typing import TYPE_CHECKING

import numpy as np

from gridquorum.market.membership.roster import Roster
from gridquorum.market.membership.verdicts import Histories, History, get_history_key
from gridquorum.market.metering import meter_table
from gridquorum.market.metering.readings import ACCEPTED, remember_verdict
from gridquorum.protocol.cases import MeterService, Ruling
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.payloads import BoundsChange, Fallback, SolveRequest
from gridquorum.protocol.units import Int64Array

if TYPE_CHECKING:
    from gridquorum.market.migration.from_rules_1.layout import State as State1
    from gridquorum.market.migration.from_rules_2.layout import State as State2

# With its signer and the type of its entry.
UsedSequence = tuple[PublicKey, type, int]


def migrate_histories(
    old: "State1 | State2", roster: Roster, others: Iterable[UsedSequence] = ()
) -> Histories:
    histories: dict[bytes, History] = {}
    for signer, payload_type, sequence in (*_iterate_used_sequences(old, roster), *others):
        key = get_history_key(signer, payload_type)
        histories[key] = History(max(histories.get(key, History(0)).min_sequence, sequence + 1))
    return Histories(histories, {}, old.time_ms)


def add_reading_verdicts(old_table: Int64Array) -> Int64Array:
    """Return the meter table with today's columns. A link that is not newer than the base counts as saved."""
    table = np.zeros((len(old_table), meter_table.COLUMN_COUNT), np.int64)
    table[:, : old_table.shape[1]] = old_table
    for meter in table:
        # The earlier rules have billed its spans.
        meter[meter_table.IS_CLOCK_CONFIRMED] = meter_table.has_sample(meter, meter_table.BASE)
        links = meter[meter_table.LINKS : meter_table.LINKS_END].reshape(-1, meter_table.LINK_SIZE)
        for link in links[: meter[meter_table.LINK_COUNT]]:
            meter[meter_table.NEXT_SEQUENCE] = link[meter_table.SEQUENCE] + 1
            if link[meter_table.LINK_HEIGHT] <= meter[meter_table.BASE + meter_table.HEIGHT]:
                remember_verdict(meter, link, ACCEPTED)
    return table


def _iterate_used_sequences(old: "State1 | State2", roster: Roster) -> Iterator[UsedSequence]:
    for site, card in enumerate(roster.sites):
        last_entries = old.standings[site].last_entries
        for payload_type, (sequence, _) in zip(
            (Fallback, BoundsChange, SolveRequest), last_entries, strict=True
        ):
            yield card.bidding_key, payload_type, sequence
    for records in old.accounts.services.values():
        yield from ((key, MeterService, max(item.sequence, old.time_ms)) for key, item in records.items())
    for case in old.accounts.cases.open_cases.values():
        yield from ((key, Ruling, max(item.sequence, old.time_ms)) for key, item in case.rulings.items())

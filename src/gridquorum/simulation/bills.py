"""Every site's whole bill at the end of a run, which is usually shorter than the delay of a final run.

The ledger's final days stand as published. The open days are *projected*: a copy of the state does their
final runs at once, as if the last day ended with the last settled interval and no further reading came.
"""

from collections.abc import Iterator
from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.metering.network import create_network
from gridquorum.market.settlement import open_days
from gridquorum.market.settlement.billing import freeze_interval, get_position
from gridquorum.market.settlement.final_run import FinalOutput
from gridquorum.market.settlement.open_days import OpenDays
from gridquorum.market.state import State
from gridquorum.protocol.encoding import decode
from gridquorum.protocol.final_bills import FinalBill, FinalDay
from gridquorum.protocol.outcome import DocumentKind
from gridquorum.simulation.control import BillLine, DayBills
from gridquorum.storage.store import Store

# Of the day that only holds the intervals after the projected ones.
_UNREACHED_INTERVAL_COUNT: Final = 2 * open_days.REPORTED_INTERVAL_COUNT


def list_day_bills(state: State, store: Store) -> list[DayBills] | None:
    """Return them oldest first, or None if `store` lacks a final day's documents."""
    reference, days = state.settlement.final_bills.reference, list[DayBills]()
    height = reference.height if reference else 0
    while height:
        if not (leaves := _read_leaves(store, height, DocumentKind.FINAL_DAY)):
            return None
        day, lines = decode(leaves[0], FinalDay), list[BillLine]()
        for part in day.parts:
            if not (leaves := _read_leaves(store, part.height, DocumentKind.FINAL_BILLS)):
                return None
            for bill in (decode(leaf, FinalBill) for leaf in leaves):
                lines += [(bill.site, line.kind, line.market, line.amount_micros) for line in bill.lines]
        days.insert(0, DayBills(day.intervals.start, day.intervals.stop, True, lines))
        height = day.previous_height
    for _, output in project_open_days(state):
        if summary := output.summary:
            lines = [
                (site, kind, market, int(amounts_micros[site]))
                for kind, market, amounts_micros in output.postings
                for site in np.flatnonzero(amounts_micros).tolist()
            ]
            end_interval = summary.first_interval + summary.interval_count
            days.append(DayBills(summary.first_interval, end_interval, False, lines))
    return days


def project_open_days(state: State) -> Iterator[tuple[OpenDays, FinalOutput]]:
    """Yield the result of each step of the final runs of all settled intervals that are not final."""
    topology, settlement = state.roster.topology, state.settlement
    network, days = create_network(topology), settlement.days
    *ended_days, last = days.days
    if days.next_interval > last.first_interval:
        ended_days.append(replace(last, end_interval=days.next_interval))
    later_day = open_days.OpenDay(days.next_interval, days.next_interval + _UNREACHED_INTERVAL_COUNT)
    days = replace(days, days=(*ended_days, later_day))
    # A final run also needs the terms of the intervals after its day.
    credit = replace(state.credit, cases=replace(state.credit.cases, resolutions=()))
    for _ in range(open_days.REPORTED_INTERVAL_COUNT):
        settlement = replace(settlement, days=days)
        position = get_position(topology, settlement)
        terms = freeze_interval(topology, network, settlement, credit, position, state.checkpoint_height)
        days = open_days.record_interval(days, network, terms, (), state.time_ms)
    while days.run is not None or len(days.days) > 1:
        days, output = open_days.advance_days(days, network)
        yield days, output


def _read_leaves(store: Store, height: int, kind: DocumentKind) -> tuple[bytes, ...] | None:
    header, documents = store.read_header(height), store.read_documents(height)
    return documents[header.outcome.document_kinds.index(kind)] if header and documents else None

"""A statement's rows: each line that is in force, beside its recomputed amount."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from decimal import Decimal
from typing import Final

from gridquorum.audit.formatting import escape_cell, format_decimal
from gridquorum.audit.statement.amounts import Amounts
from gridquorum.audit.statement.balances import find_balance_errors
from gridquorum.audit.statement.collection import Collector
from gridquorum.audit.statement.lines import LineDetail, describe_day_lines, describe_lines
from gridquorum.audit.statement.readings import ReadingSpan
from gridquorum.audit.statement.recomputation import CheckedDay, CheckedInterval, recompute_bills
from gridquorum.audit.statement.records import Records
from gridquorum.client import VerifyingReader
from gridquorum.config.times import format_offset_time
from gridquorum.protocol.bills import Bill, LineKind
from gridquorum.protocol.members import Members
from gridquorum.protocol.money import AccountUnit
from gridquorum.protocol.units import INTERVAL_MS, MARKETS

COLUMN_NAMES: Final = (
    "site_id",
    "interval_start",
    "height",
    "line",
    "market",
    "scheduled_kwh",
    "metered_kwh",
    "recomputed_metered_kwh",
    "is_estimated",
    "price_per_kwh",
    "amount",
    "recomputed_amount",
    "difference",
    "energy_kwh",
    "shadow_price_per_kwh",
    "status",
)

Row = dict[str, str]


@dataclass
class Statement:
    rows: list[Row] = field(default_factory=list)
    interval_count: int = 0
    # Positive if the site pays. The second is the part that a final run will still replace.
    total_micros: int = 0
    provisional_micros: int = 0
    # None if all rows are final.
    first_provisional_interval: int | None = None
    # Recorded payments, less payouts.
    paid_micros: int = 0
    # It includes the `inconsistencies` between the site's bills.
    differing_row_count: int = 0
    inconsistencies: list[str] = field(default_factory=list)
    suspect_spans: set[ReadingSpan] = field(default_factory=set)
    last_bill: Bill | None = None
    # The intervals with amounts that need an earlier release, or data that the site cannot read.
    partly_recomputed_count: int = 0


async def read_statement(
    reader: VerifyingReader, members: Members, site: int, period: range, on_progress: Callable[[float], None]
) -> tuple[Records, Statement]:
    """A difference counts only once all readings of its time are read, from several validators."""
    collector = Collector(reader, members, site, on_progress)
    records = await collector.collect_records(period)
    statement = create_statement(members, site, records, period)
    for is_cross_checked in (False, True):
        if statement.suspect_spans:
            await collector.complete_readings(records, statement.suspect_spans, is_cross_checked)
            statement = create_statement(members, site, records, period)
    return records, statement


def create_statement(members: Members, site: int, records: Records, period: range) -> Statement:
    checked, unit = recompute_bills(members, site, records, period), members.genesis.parameters.account_unit
    statement = Statement(
        interval_count=len(checked.intervals),
        inconsistencies=[*checked.inconsistencies, *find_balance_errors(records, period)],
        suspect_spans=checked.suspect_spans,
    )
    rows_by_interval = defaultdict[int, list[Row]](list)
    for day in checked.days:
        rows_by_interval[day.interval] += _create_day_rows(day, unit)
        statement.total_micros += sum(day.amounts.values())
    for item in checked.intervals:
        statement.last_bill = bill = item.billed.bill
        rows_by_interval[bill.interval][:0] = _create_interval_rows(item, unit)
        statement.total_micros += bill.total_micros
        statement.paid_micros += bill.account.payment_micros if bill.account else 0
        statement.partly_recomputed_count += item.is_partial
        if item.billed.summary.is_provisional:
            statement.provisional_micros += bill.total_micros
            statement.first_provisional_interval = statement.first_provisional_interval or bill.interval
    site_id = escape_cell(members.sites[site].site_id)
    for interval, rows in sorted(rows_by_interval.items()):
        start = format_offset_time(interval * INTERVAL_MS)
        statement.rows += ({"site_id": site_id, "interval_start": start, **row} for row in rows)
    statement.differing_row_count = sum(map(_has_difference, statement.rows)) + len(statement.inconsistencies)
    return statement


def _has_difference(row: Row) -> bool:
    is_energy_equal = row.get("recomputed_metered_kwh") in (None, row.get("metered_kwh"))
    return Decimal(row.get("difference", 0)) != 0 or not is_energy_equal


def _create_interval_rows(checked: CheckedInterval, unit: AccountUnit) -> Iterator[Row]:
    height, summary, bill = checked.billed
    fields = {
        "height": str(height),
        "is_estimated": str(bill.is_estimated).lower(),
        "status": "provisional" if summary.is_provisional else "final",
    }
    details = describe_lines(bill, summary)
    for detail in _add_missing_lines(details, checked.expected_amounts, checked.expected_wh):
        row = fields | _format_line(detail, checked.expected_amounts, unit)
        if detail.kind == LineKind.DEVIATION and (market := detail.market) is not None:
            row["scheduled_kwh"] = format_decimal(25 * bill.scheduled_w[market], 5)
            row["metered_kwh"] = format_decimal(bill.metered_wh[market], 3)
            if (expected_wh := checked.expected_wh[market]) is not None:
                row["recomputed_metered_kwh"] = format_decimal(expected_wh, 3)
            shadow_prices = (bill.feeder_prices or summary).shadow_prices_micros_per_kwh
            if shadow_prices and not summary.is_unplanned:
                row["shadow_price_per_kwh"] = unit.format_micros(shadow_prices[market])
        yield row


def _create_day_rows(checked: CheckedDay, unit: AccountUnit) -> Iterator[Row]:
    fields = {"height": str(checked.billed.height), "is_estimated": "false", "status": "final"}
    details = describe_day_lines(checked.billed.bill, checked.amounts)
    for detail in _add_missing_lines(details, checked.expected_amounts, ()):
        yield fields | _format_line(detail, checked.expected_amounts, unit)


def _add_missing_lines(
    details: list[LineDetail], expected_amounts: Amounts, expected_wh: Sequence[int | None]
) -> list[LineDetail]:
    """Add an item of amount 0 wherever only the recomputation has an amount or an energy."""
    keys = [key for key, amount_micros in expected_amounts.items() if amount_micros]
    keys += [(LineKind.DEVIATION, market) for market, energy_wh in enumerate(expected_wh) if energy_wh]
    billed_keys = {detail[:2] for detail in details}
    return details + [
        LineDetail(*key, None, None, 0) for key in dict.fromkeys(keys) if key not in billed_keys
    ]


def _format_line(detail: LineDetail, expected_amounts: Amounts, unit: AccountUnit) -> Row:
    row = {
        "line": detail.kind.name.lower(),
        "market": "" if detail.market is None else MARKETS[detail.market],
        "amount": unit.format_micros(detail.amount_micros),
    }
    if detail.energy_qwh is not None:
        row["energy_kwh"] = format_decimal(25 * detail.energy_qwh, 5)
    if detail.price_micros_per_kwh is not None:
        row["price_per_kwh"] = unit.format_micros(detail.price_micros_per_kwh)
    if (expected_micros := expected_amounts.get((detail.kind, detail.market))) is not None:
        row["recomputed_amount"] = unit.format_micros(expected_micros)
        row["difference"] = unit.format_micros(detail.amount_micros - expected_micros)
    return row

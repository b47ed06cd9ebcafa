"""A statement's rows: each billed line beside its recomputed amount."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from decimal import Decimal
from typing import Final

from msgspec import structs

from gridquorum.audit.formatting import escape_cell, format_decimal
from gridquorum.audit.statement.collection import BilledInterval, Collector, RaisedFlag, Records
from gridquorum.audit.statement.lines import LineDetail, describe_lines
from gridquorum.audit.statement.recomputation import RECOMPUTED_KINDS, list_recomputed_kinds, recompute_bills
from gridquorum.client import VerifyingReader
from gridquorum.config.times import format_offset_time
from gridquorum.protocol.bills import Bill, Line, LineKind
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
)


@dataclass
class Statement:
    rows: list[dict[str, str]] = field(default_factory=list)
    interval_count: int = 0
    # Positive if the site pays.
    total_micros: int = 0
    # Recorded payments, less payouts.
    paid_micros: int = 0
    differing_row_count: int = 0
    differing_intervals: set[int] = field(default_factory=set)
    last_bill: Bill | None = None
    # The intervals with amounts that need an earlier release, or trades that the site cannot read.
    partly_recomputed_count: int = 0


async def read_statement(
    reader: VerifyingReader, members: Members, site: int, period: range, on_progress: Callable[[float], None]
) -> tuple[Records, Statement]:
    """A difference counts only once all readings of its time are read, from several validators."""
    intervals: set[int] = set()
    for is_cross_checked in (False, True):
        collector = Collector(reader, members, site, on_progress, is_cross_checked, intervals)
        records = await collector.collect_records(period)
        statement = create_statement(members, site, records, period)
        if not statement.differing_row_count:
            break
        intervals = {interval + offset for interval in statement.differing_intervals for offset in (-1, 0, 1)}
    return records, statement


def create_statement(members: Members, site: int, records: Records, period: range) -> Statement:
    statement, site_id = Statement(), escape_cell(members.sites[site].site_id)
    recomputations = zip(recompute_bills(members, site, records), list_recomputed_kinds(records), strict=True)
    for index, (recomputed, kinds) in enumerate(recomputations):
        interval = records.intervals[index]
        if interval.bill.interval in period:
            statement.partly_recomputed_count += kinds != RECOMPUTED_KINDS
            previous = records.intervals[index - 1].bill if index else None
            statement.differing_row_count += not _is_balance_continuous(previous, interval.bill)
            statement.paid_micros += interval.bill.account.payment_micros if interval.bill.account else 0
            if not kinds:
                recomputed, kinds = _derive_escrow_lines(previous, interval.bill)
            statement.interval_count += 1
            statement.total_micros += interval.bill.total_micros
            statement.last_bill = interval.bill
            for row in _create_rows(interval, recomputed, kinds, members.genesis.parameters.account_unit):
                statement.rows.append({"site_id": site_id, **row})
                is_energy_equal = row.get("recomputed_metered_kwh") in (None, row.get("metered_kwh"))
                if Decimal(row.get("difference", 0)) != 0 or not is_energy_equal:
                    statement.differing_row_count += 1
                    statement.differing_intervals.add(interval.bill.interval)
    return statement


def describe_flag(raised: RaisedFlag) -> str:
    flag = raised.flag
    party = "the district" if flag.feeder is None else "the site's feeder"
    party = party if flag.site is None else "the site"
    parts = [f"{flag.rule} against {party} at height {raised.height} ({format_offset_time(raised.time_ms)})"]
    if flag.numbers:
        parts.append(", ".join(f"{name} = {value}" for name, value in flag.numbers))
    if flag.heights:
        parts.append(f"evidence at heights {flag.heights[0]} to {flag.heights[1]}")
    parts += [
        f"entry {item.entry_index} rejected as {item.reason.name.lower()}" for item in raised.rejections
    ]
    clearance = f"clears by {flag.clearance.name.lower().replace('_', ' ')}"
    status = clearance if raised.closed_height is None else f"closed at height {raised.closed_height}"
    return "; ".join([*parts, f"case {flag.case}, {status}" if flag.case else status])


def _is_balance_continuous(previous: Bill | None, bill: Bill) -> bool:
    """What a site owes must change by exactly its bill less its payments."""
    if previous is None or previous.account is None or bill.account is None:
        return True
    old_micros, new_micros = (
        account.uninvoiced_micros
        + sum(invoice.amount_micros for invoice in account.invoices)
        - deposit_micros
        for account, deposit_micros in (
            (previous.account, previous.deposit_micros),
            (bill.account, bill.deposit_micros),
        )
    )
    return new_micros - old_micros == bill.total_micros - bill.account.payment_micros


def _derive_escrow_lines(previous: Bill | None, bill: Bill) -> tuple[Bill, frozenset[LineKind]]:
    """Under any rules, the stored balances must follow from the lines."""
    if previous is None:
        return bill, frozenset()
    lines = (
        Line(LineKind.HELD, None, bill.held_micros - previous.held_micros),
        Line(LineKind.DEPOSIT, None, 0 if bill.account else bill.deposit_micros - previous.deposit_micros),
    )
    changed_lines = tuple(line for line in lines if line.amount_micros)
    return structs.replace(bill, lines=changed_lines), frozenset(line.kind for line in lines)


def _create_rows(
    interval: BilledInterval, recomputed: Bill, kinds: frozenset[LineKind], unit: AccountUnit
) -> Iterator[dict[str, str]]:
    bill, summary = interval.bill, interval.summary
    details = {item[:2]: item for item in describe_lines(bill, summary)}
    expected_amounts = {item[:2]: item.amount_micros for item in describe_lines(recomputed, summary)}
    for kind, market in dict.fromkeys([*details, *expected_amounts]):
        detail = details.get((kind, market)) or LineDetail(kind, market, None, None, 0)
        row = {
            "interval_start": format_offset_time(bill.interval * INTERVAL_MS),
            "height": str(interval.height),
            "line": kind.name.lower(),
            "market": "" if market is None else MARKETS[market],
            "is_estimated": str(bill.is_estimated).lower(),
            "amount": unit.format_micros(detail.amount_micros),
        }
        if detail.energy_qwh is not None:
            row["energy_kwh"] = format_decimal(25 * detail.energy_qwh, 5)
        if detail.price_micros_per_kwh is not None:
            row["price_per_kwh"] = unit.format_micros(detail.price_micros_per_kwh)
        # A statement reads neither a grid connection's tariffs, nor the district's dismissed gap.
        if kind in kinds and (kind not in (LineKind.RENT, LineKind.BALANCING) or market is None):
            expected_amount = expected_amounts.get((kind, market), 0)
            row["recomputed_amount"] = unit.format_micros(expected_amount)
            row["difference"] = unit.format_micros(detail.amount_micros - expected_amount)
        if kind == LineKind.DEVIATION and market is not None:
            row["scheduled_kwh"] = format_decimal(25 * bill.scheduled_w[market], 5)
            row["metered_kwh"] = format_decimal(bill.metered_wh[market], 3)
            if kind in kinds:
                row["recomputed_metered_kwh"] = format_decimal(recomputed.metered_wh[market], 3)
            shadow_prices = (bill.feeder_prices or summary).shadow_prices_micros_per_kwh
            if shadow_prices and not summary.is_unplanned:
                row["shadow_price_per_kwh"] = unit.format_micros(shadow_prices[market])
        yield row

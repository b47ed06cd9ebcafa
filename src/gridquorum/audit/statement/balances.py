"""Checks that a site's account moves by exactly its bills, so that a statement sums to what it owes."""

from collections.abc import Iterator
from itertools import pairwise

from gridquorum.audit.statement.records import Records
from gridquorum.protocol.bills import Account, Bill


def compute_debt_micros(bill: Bill, account: Account) -> int:
    """Return what the site owes after `bill`, beyond its deposit and its arrears."""
    invoiced_micros = sum(invoice.amount_micros for invoice in account.invoices)
    return account.uninvoiced_micros + invoiced_micros - bill.deposit_micros


def find_balance_errors(records: Records, period: range) -> Iterator[str]:
    for previous, (height, _, bill) in pairwise(records.intervals):
        if previous.bill.account is None or (account := bill.account) is None:
            continue
        change_micros = compute_debt_micros(bill, account) - compute_debt_micros(
            previous.bill, previous.bill.account
        )
        expected_micros = bill.total_micros + account.resettlement_micros - account.payment_micros
        if bill.interval in period and change_micros != expected_micros:
            yield f"the account at height {height} has not changed by its bill less its payments"
        if _sum_resettlements(records, range(previous.height, height), previous.bill.interval) not in (
            None,
            account.resettlement_micros,
        ):
            yield f"the account at height {height} has not replaced provisional bills by the final ones"


def _sum_resettlements(records: Records, heights: range, previous_interval: int) -> int | None:
    """Sum the days that have become final in `heights`, or return None if `records` may lack one.

    `previous_interval` was billed at the first of `heights`.
    """
    days = records.days
    if not days or heights.start <= days[0].day.previous_height:
        return None
    # The day after `days` cannot be final before all its intervals are billed.
    last = days[-1].day.intervals
    if last.stop < records.final_end_interval and previous_interval >= last.stop + len(last):
        return None
    selected = [item for item in days if item.height in heights]
    if any(item.day.intervals.start < records.first_measurable_interval for item in selected):
        return None
    provisional = (item for day in selected for item in records.select_intervals(day.day.intervals))
    return sum(item.bill.total_micros for item in selected) - sum(
        item.bill.total_micros for item in provisional
    )

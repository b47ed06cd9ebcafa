"""Computes from the bills what the state of release 0.2.0 lacked about its defaults, as adjustments.

That state had neither the shares in which the members had borne a default, nor the part of the open period's
total that came from one. A migration cannot read bills, so it has estimated both.
"""

from collections.abc import Iterable, Iterator, Sequence
from itertools import count
from typing import Final, NamedTuple

import numpy as np

from gridquorum.audit.ledger_copy import LedgerCopy
from gridquorum.market.settlement.amounts import split_amount, sum_amounts
from gridquorum.market.settlement.clearing import NONRECURRING_KINDS
from gridquorum.market.settlement.waterfall import Allocation, record_allocation, reverse_allocations
from gridquorum.protocol.bills import Bill, BillsSummary, LineKind
from gridquorum.protocol.changes import Adjustment, NonrecurringAmounts, Transfer
from gridquorum.protocol.encoding import decode
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.members import Members
from gridquorum.protocol.outcome import DocumentKind
from gridquorum.protocol.payments import MAX_PAYMENT_COUNT
from gridquorum.protocol.units import Int64Array

_RULES_VERSION: Final = 2
# Each reason continues with a number. By this prefix, a later call finds what has been adjusted.
_REASON_PREFIX: Final = "Defaults under release 0.2.0, part "


class IntervalBills(NamedTuple):
    rules_version: int
    # By site that had joined.
    bills: Sequence[Bill]


def read_members(genesis: Genesis, copy: LedgerCopy) -> Members:
    roster = copy.read_block(copy.height).block.header.outcome.roster if copy.height else None
    return Members.decode(genesis, _read_leaves(copy, roster.height, DocumentKind.ROSTER) if roster else ())


def iterate_bills(copy: LedgerCopy) -> Iterator[IntervalBills]:
    """Yield those of every interval, oldest first."""
    reference = copy.read_block(copy.height).block.header.outcome.bills if copy.height else None
    heights = [reference.height if reference else 0]
    while heights[-1]:
        summary = decode(_read_leaves(copy, heights[-1], DocumentKind.BILLS)[0], BillsSummary)
        heights.append(summary.previous_height if summary.previous_height < heights[-1] else 0)
    for height in reversed(heights[:-1]):
        bills = [decode(leaf, Bill) for leaf in _read_leaves(copy, height, DocumentKind.BILLS)[1:]]
        yield IntervalBills(copy.read_block(height).block.header.rules_version, bills)


def list_adjustments(members: Members, history: Iterable[IntervalBills]) -> list[Adjustment]:
    """Return those that are still due. `history` has all bills since the founding."""
    refunds, period = _Refunds(len(members.sites)), _UpgradePeriod(members)
    for item in history:
        refunds.add_interval(item)
        period.add_interval(item)
    changes = (applied.change for applied in members.changes)
    earlier = [
        item for item in changes if isinstance(item, Adjustment) and item.reason.startswith(_REASON_PREFIX)
    ]
    due_micros, nonrecurring_micros = refunds.excess_micros, period.nonrecurring_micros
    for adjustment in earlier:
        for transfer in adjustment.transfers:
            due_micros[transfer.site] -= transfer.amount_micros
        for transfer in adjustment.nonrecurring.amounts if adjustment.nonrecurring else ():
            nonrecurring_micros[transfer.site] -= transfer.amount_micros
    stated = _list_transfers(nonrecurring_micros) if period.is_open else ()
    parts: list[tuple[tuple[Transfer, ...], NonrecurringAmounts | None]] = [
        ((), NonrecurringAmounts(period.first_interval, stated[start : start + MAX_PAYMENT_COUNT]))
        for start in range(0, len(stated), MAX_PAYMENT_COUNT)
    ]
    parts += [(transfers, None) for transfers in _split_transfers(due_micros)]
    used_reasons = {item.reason for item in earlier}
    reasons = (reason for number in count(1) if (reason := f"{_REASON_PREFIX}{number}") not in used_reasons)
    return [Adjustment(transfers, next(reasons), amounts) for transfers, amounts in parts]


class _Refunds:
    """Follows the defaults, and compares each refund after the upgrade with that of the true shares."""

    def __init__(self, site_count: int) -> None:
        # By site: what it was refunded beyond its share. The sum is 0.
        self.excess_micros = np.zeros(site_count, np.int64)
        self._arrears_micros = np.zeros(site_count, np.int64)
        self._allocations: tuple[Allocation, ...] = ()
        self._has_earlier_default = False

    def add_interval(self, interval: IntervalBills) -> None:
        changes_micros, lines_micros = np.zeros((2, len(self.excess_micros)), np.int64)
        for bill in interval.bills:
            if bill.account is not None:
                changes_micros[bill.site] = bill.account.arrears_micros - self._arrears_micros[bill.site]
            lines_micros[bill.site] = sum(
                item.amount_micros for item in bill.lines if item.kind == LineKind.DEFAULT
            )
        self._arrears_micros += changes_micros
        # A line has the site's own write-off or recovery too.
        borne_micros = lines_micros + changes_micros
        write_offs_micros, recovered_micros = changes_micros.clip(0), (-changes_micros).clip(0)
        self._allocations, shares_micros = reverse_allocations(self._allocations, recovered_micros)
        if write_offs_micros.any() or not recovered_micros.any():
            # One line cannot be split into a charge and a refund, so such a refund counts as right.
            self._allocations = record_allocation(
                self._allocations,
                Allocation(
                    write_offs_micros, borne_micros + shares_micros, 0 * shares_micros, 0 * shares_micros
                ),
            )
            self._has_earlier_default |= bool(
                interval.rules_version == _RULES_VERSION and write_offs_micros.any()
            )
        elif (
            self._has_earlier_default and interval.rules_version > _RULES_VERSION and shares_micros.max() > 0
        ):
            # The default fund's part cannot be adjusted, so the members keep the sum that they have received.
            rest_micros = -sum_amounts(borne_micros + shares_micros)
            self.excess_micros -= (
                borne_micros + shares_micros + split_amount(rest_micros, shares_micros.clip(0))
            )


class _UpgradePeriod:
    """The billing period in which release 0.2.0 has written its last bills."""

    def __init__(self, members: Members) -> None:
        self.first_interval, self.is_open = members.genesis.first_interval, True
        # By site: what the migration has counted for its collateral, beyond its recurring lines.
        self.nonrecurring_micros = np.zeros(len(members.sites), np.int64)
        self._recurring_micros = np.zeros(len(members.sites), np.int64)

    def add_interval(self, interval: IntervalBills) -> None:
        account = interval.bills[0].account
        end_interval = max((item.end_interval for item in account.invoices), default=0) if account else 0
        if interval.rules_version != _RULES_VERSION:
            self.is_open &= end_interval <= self.first_interval
            return
        for bill in interval.bills:
            lines = (item for item in bill.lines if item.kind not in NONRECURRING_KINDS)
            self._recurring_micros[bill.site] += sum(item.amount_micros for item in lines)
        if end_interval > self.first_interval:
            self.first_interval, self._recurring_micros[:] = end_interval, 0
        for bill in interval.bills:
            counted_micros = (bill.account.uninvoiced_micros if bill.account else 0) - bill.held_micros
            self.nonrecurring_micros[bill.site] = counted_micros - self._recurring_micros[bill.site]


def _split_transfers(amounts_micros: Int64Array) -> Iterator[tuple[Transfer, ...]]:
    """Yield parts of `amounts_micros` that each sum to 0, and fit one adjustment."""
    while amounts_micros.any():
        paid_micros, received_micros = (
            item * ((item > 0).cumsum() <= MAX_PAYMENT_COUNT // 2)
            for item in (amounts_micros.clip(0), (-amounts_micros).clip(0))
        )
        total_micros = min(sum_amounts(paid_micros), sum_amounts(received_micros))
        part_micros = np.diff(paid_micros.cumsum().clip(max=total_micros), prepend=0)
        part_micros -= np.diff(received_micros.cumsum().clip(max=total_micros), prepend=0)
        if not total_micros:
            raise ValueError(f"`amounts_micros` sums to {sum_amounts(amounts_micros)} instead of 0")
        amounts_micros = amounts_micros - part_micros
        yield _list_transfers(part_micros)


def _list_transfers(amounts_micros: Int64Array) -> tuple[Transfer, ...]:
    return tuple(
        Transfer(site, int(amounts_micros[site])) for site in np.flatnonzero(amounts_micros).tolist()
    )


def _read_leaves(copy: LedgerCopy, height: int, kind: DocumentKind) -> tuple[bytes, ...]:
    stored = copy.read_block(height)
    return stored.documents[stored.block.header.outcome.document_kinds.index(kind)]

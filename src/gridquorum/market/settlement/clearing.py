"""Billing periods, invoices and payments. Amounts are in micros.

A site has one deposit, which is its collateral: payments add to it, and clearing a period debits or credits
its invoice. The deposits and the reserve are never negative, and they sum to the money that was paid in. So
nobody can be paid what was not collected.

A period has only final days. A provisional day counts for calls and payouts, but for no invoice.
"""

from collections.abc import Sequence
from functools import reduce
from itertools import repeat
from typing import Annotated, Final

import numpy as np
from msgspec.structs import astuple, replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.columns import BY_SITE, Axis, Column
from gridquorum.market.core.postings import Posting
from gridquorum.market.membership.approvals import (
    Approvals,
    add_approval,
    has_honest_witness,
    list_supporters,
)
from gridquorum.market.settlement.amounts import scale_amounts, share_amount, sum_amounts
from gridquorum.market.settlement.calls import Calls, advance_calls
from gridquorum.market.settlement.pools import sum_by_site
from gridquorum.market.settlement.waterfall import (
    Allocation,
    Exposure,
    allocate_default,
    compute_charges,
    extend_exposure,
    limit_allocation,
    merge_exposures,
    record_allocation,
    reverse_allocations,
)
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.bills import Account, Invoice, LineKind
from gridquorum.protocol.encoding import MAX_COUNTER, PublicKey, Record
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.parameters import BillingParameters
from gridquorum.protocol.payments import PaymentBatch, PaymentRecord
from gridquorum.protocol.units import DAY_MS, HORIZON, INTERVAL_MS, Int64Array

# A further period is merged into the newest one.
MAX_CLOSED_PERIOD_COUNT: Final = 8
# Keeps a deposit, and sums with it, within int64.
MAX_DEPOSIT_MICROS: Final = 1 << 60
# Of all sites together. A default beyond that is borne as any other, but can no longer be recovered.
MAX_ARREARS_MICROS: Final = 1 << 61
# They do not change the collateral that a site needs for its further draw.
NONRECURRING_KINDS: Final = (
    LineKind.HELD,
    LineKind.PENALTY,
    LineKind.DENIAL,
    LineKind.DEFAULT,
    LineKind.FAILED_SOLVE,
    LineKind.WITHDRAWN_SUPPLY,
    LineKind.ADJUSTMENT,
)


class Period(Record, frozen=True):
    """A billing period, or one provisional day."""

    first_interval: int
    amounts_micros: Annotated[Int64Array, BY_SITE]
    # Draw plus supply; 0 for the grid connection.
    energy_qwh: Annotated[Int64Array, BY_SITE]
    exposure: Exposure
    # The part of `amounts_micros` that is not in the period's final bills; see `Invoice`.
    carried_micros: Annotated[Int64Array, BY_SITE]
    # 0 while the period is open.
    end_interval: int = 0
    due_ms: int = 0
    # The grace period when it closed. A later change may only extend it.
    grace_day_count: int = 0
    # Only of a provisional day: the rent that its final run will return.
    rent_micros: int = 0
    # False if `carried_micros` may lack amounts from rules 4. Its invoices then state 0.
    is_carry_known: bool = True


class Clearing(Record, frozen=True):
    deposits_micros: Annotated[Int64Array, BY_SITE]
    # The collateral that the site's connection requires, or what it owes during one payment term if more.
    required_micros: Annotated[Int64Array, BY_SITE]
    term_debts_micros: Annotated[Int64Array, BY_SITE]
    arrears_micros: Annotated[Int64Array, BY_SITE]
    # Since the last bills: the payments, and what final runs have added to the provisional amounts.
    payments_micros: Annotated[Int64Array, BY_SITE]
    resettlements_micros: Annotated[Int64Array, BY_SITE]
    # See `payout_blocks.py`.
    blocked_micros: Annotated[Int64Array, BY_SITE]
    # The parts of its feeder's gap and of the district's that precede the site: their minima since its join.
    inherited_gaps_micros: Annotated[Int64Array, Column(Axis.SITE, MAX_COUNTER)]
    # On undelivered trades: for the intervals settled since the last invoices, and for the unsettled ones.
    settled_losses_micros: Annotated[Int64Array, BY_SITE]
    open_losses_micros: Annotated[Int64Array, BY_SITE]
    # The open period's bills, less those lines that say nothing about the next period's.
    recurring_micros: Annotated[Int64Array, BY_SITE]
    open_period: Period
    # Oldest first. The last is incomplete.
    provisional_days: tuple[Period, ...]
    calls: Calls
    # Of the next batch of payments, by signer.
    approvals: Approvals
    closed_periods: tuple[Period, ...] = ()
    # Collected, and not credited to any site.
    reserve_micros: int = 0
    batch_number: int = 0
    complete_until_ms: int = 0
    # Who has borne the arrears, oldest first. Their write-offs sum to `arrears_micros`.
    allocations: tuple[Allocation, ...] = ()
    # What defaults have collected beyond their debts. It pays only for later defaults, and is negative while
    # no member has borne a default.
    default_fund_micros: int = 0


def get_base_collateral(topology: Topology) -> Int64Array:
    """The grid connection needs none, because it has no excess to cover and is the district's creditor."""
    collateral_micros = np.array(topology.required_deposits_micros, np.int64)
    collateral_micros[topology.grid_sites] = 0
    return collateral_micros


def create_clearing(collateral_micros: Int64Array, first_interval: int) -> Clearing:
    """The founders attest with the genesis that each has paid `collateral_micros`."""
    zeros = np.zeros_like(collateral_micros)
    period = _create_period(first_interval, zeros)
    return Clearing(
        deposits_micros=collateral_micros,
        required_micros=collateral_micros,
        term_debts_micros=zeros,
        arrears_micros=zeros,
        payments_micros=zeros,
        resettlements_micros=zeros,
        blocked_micros=zeros,
        inherited_gaps_micros=np.zeros((len(zeros), 2), np.int64),
        settled_losses_micros=zeros,
        open_losses_micros=zeros,
        recurring_micros=zeros,
        open_period=period,
        provisional_days=(period,),
        calls=Calls(zeros, zeros, zeros, zeros, zeros, zeros),
        approvals={},
    )


def post_opening_collateral(topology: Topology, clearing: Clearing, site: int) -> Clearing:
    """The owners who approve a site's joining attest that it has paid."""
    amounts_micros = get_base_collateral(topology) * (np.arange(topology.site_count) == site)
    return replace(
        clearing,
        deposits_micros=clearing.deposits_micros + amounts_micros,
        required_micros=clearing.required_micros + amounts_micros,
    )


def compute_collateral(clearing: Clearing) -> Int64Array:
    """A payment towards an invoice is no collateral, and an invoice that is not yet cleared takes none."""
    surplus_micros = (clearing.deposits_micros - clearing.required_micros).clip(0)
    collateral_micros = clearing.deposits_micros - np.minimum(surplus_micros, _sum_invoices(clearing))
    return np.asarray(collateral_micros * (clearing.calls.overdue_micros == 0))


def compute_payable(clearing: Clearing) -> Int64Array:
    """Return what each site may be paid out: its deposit beyond its collateral and all that it may owe."""
    debts_micros = _sum_invoices(clearing) + _sum_uninvoiced(clearing).clip(0)
    debts_micros += clearing.arrears_micros + clearing.open_losses_micros + clearing.blocked_micros
    return np.asarray(clearing.deposits_micros - clearing.required_micros - debts_micros).clip(0)


def apply_payment_batch(
    topology: Topology, clearing: Clearing, signer: PublicKey, batch: PaymentBatch, time_ms: int
) -> tuple[Clearing, list[PaymentRecord]] | Reason:
    """Also return the records by which the batch takes effect, if it does."""
    if signer not in topology.validator_owner_keys:
        return Reason.WRONG_KEY
    if batch.number != clearing.batch_number + 1:
        return Reason.REPLAY if batch.number <= clearing.batch_number else Reason.WRONG_BATCH
    amounts_micros, reversals_micros = np.zeros((2, topology.site_count), np.int64)
    for payment in batch.payments:
        if payment.site >= topology.site_count or (payment.is_reversal and payment.amount_micros > 0):
            return Reason.OUT_OF_BOUNDS
        amounts_micros[payment.site] += payment.amount_micros
        reversals_micros[payment.site] += payment.amount_micros * payment.is_reversal
    deposits_micros = clearing.deposits_micros + amounts_micros
    if batch.complete_until_ms > time_ms or (deposits_micros[amounts_micros > 0] > MAX_DEPOSIT_MICROS).any():
        return Reason.OUT_OF_BOUNDS
    corrected = replace(clearing, deposits_micros=clearing.deposits_micros + reversals_micros)
    if (deposits_micros < 0).any() or (reversals_micros - amounts_micros > compute_payable(corrected)).any():
        return Reason.NOT_PAYABLE
    # Without the default of `is_reversal`, the digest equals that of an approval from before an upgrade.
    fields = tuple(astuple(payment)[: 2 + payment.is_reversal] for payment in batch.payments)
    approvals = add_approval(clearing.approvals, signer, replace(batch, payments=fields))
    supporters = list_supporters(approvals, signer)
    if not has_honest_witness(topology, supporters):
        return replace(clearing, approvals=approvals), []
    return replace(
        clearing,
        deposits_micros=deposits_micros,
        payments_micros=clearing.payments_micros + amounts_micros,
        approvals={},
        batch_number=batch.number,
        complete_until_ms=max(clearing.complete_until_ms, batch.complete_until_ms),
    ), [(key, batch.number, approvals[key].sequence) for key in sorted(supporters)]


def collect_invoices(parameters: BillingParameters, clearing: Clearing) -> tuple[Clearing, Posting]:
    """Recover arrears, and clear the oldest period. The DEFAULT lines are final at once."""
    clearing, recovery_micros = recover_arrears(clearing)
    fund_micros = clearing.default_fund_micros + sum_amounts(recovery_micros)
    clearing, default_micros = clear_period(parameters, clearing, fund_micros)
    lines_micros = recovery_micros + default_micros
    return replace(
        _add_amounts(clearing, lines_micros), default_fund_micros=fund_micros + sum_amounts(default_micros)
    ), Posting(LineKind.DEFAULT, None, lines_micros)


def clear_period(
    parameters: BillingParameters, clearing: Clearing, fund_micros: int
) -> tuple[Clearing, Int64Array]:
    """Clear the oldest period once it is paid or in default. Return the DEFAULT lines, still to be booked."""
    deposits_micros = clearing.deposits_micros
    if not clearing.closed_periods or not _is_clearable(parameters, clearing, clearing.closed_periods[0]):
        return clearing, np.zeros_like(deposits_micros)
    period = clearing.closed_periods[0]
    allocation = allocate_default(
        period.exposure, period.amounts_micros - deposits_micros, period.energy_qwh, fund_micros
    )
    lines_micros = allocation.charges_micros - allocation.write_offs_micros
    owed_micros = period.amounts_micros + lines_micros
    debits_micros, claims_micros = owed_micros.clip(0, deposits_micros), (-owed_micros).clip(0)
    reserve_micros = clearing.reserve_micros + sum_amounts(debits_micros)
    credits_micros = scale_amounts(claims_micros, reserve_micros, sum_amounts(claims_micros))
    recoverable = limit_allocation(
        allocation, max(MAX_ARREARS_MICROS - sum_amounts(clearing.arrears_micros), 0)
    )
    # What could not be collected or credited moves to the next invoice.
    clearing = _add_amounts(clearing, period.amounts_micros - debits_micros + credits_micros)
    return replace(
        clearing,
        deposits_micros=deposits_micros - debits_micros + credits_micros,
        arrears_micros=clearing.arrears_micros + recoverable.write_offs_micros,
        allocations=record_allocation(clearing.allocations, recoverable),
        closed_periods=clearing.closed_periods[1:],
        reserve_micros=reserve_micros - sum_amounts(credits_micros),
    ), lines_micros


def recover_arrears(clearing: Clearing) -> tuple[Clearing, Int64Array]:
    """Take arrears from new deposits, and refund the sites that bore them. Return the DEFAULT lines."""
    recovered_micros = np.minimum(clearing.arrears_micros, clearing.deposits_micros)
    if not (total_micros := sum_amounts(recovered_micros)):
        return clearing, recovered_micros
    allocations, refunds_micros = reverse_allocations(clearing.allocations, recovered_micros)
    return replace(
        _add_amounts(clearing, -recovered_micros),
        deposits_micros=clearing.deposits_micros - recovered_micros,
        arrears_micros=clearing.arrears_micros - recovered_micros,
        reserve_micros=clearing.reserve_micros + total_micros,
        allocations=allocations,
    ), recovered_micros - refunds_micros


def book_final_day(
    topology: Topology,
    clearing: Clearing,
    postings: Sequence[Posting],
    energy_qwh: Int64Array,
    exposure: Exposure,
    time_ms: int,
) -> Clearing:
    """Replace the oldest provisional day by its final `postings`, and close the open period if it ends.

    The time to pay counts from the block's `time_ms`, however long after the period that is.
    """
    (day, *days), site_count = clearing.provisional_days, topology.site_count
    totals_micros = sum_by_site(postings, site_count)
    amounts_micros = totals_micros - sum_by_site(postings, site_count, LineKind.DEFAULT)
    recurring_micros = totals_micros - sum_by_site(postings, site_count, *NONRECURRING_KINDS)
    # A charge for earlier days counts for the collateral, or a site could hide its draw by reporting it late.
    for kind in (LineKind.CORRECTION, LineKind.RESTITUTION, LineKind.UTILITY_INVOICE):
        recurring_micros -= sum_by_site(postings, site_count, kind).clip(max=0)
    energy_qwh = np.pad(energy_qwh, (0, site_count - len(energy_qwh)))
    final_day = replace(
        day,
        amounts_micros=amounts_micros,
        energy_qwh=energy_qwh,
        exposure=extend_exposure(exposure, site_count),
        # The day's DEFAULT lines have been booked at once.
        carried_micros=amounts_micros - totals_micros,
        rent_micros=0,
    )
    clearing = replace(
        clearing,
        open_period=_merge_periods(clearing.open_period, final_day),
        provisional_days=tuple(days),
        resettlements_micros=clearing.resettlements_micros + amounts_micros - day.amounts_micros,
        recurring_micros=clearing.recurring_micros + recurring_micros,
    )
    end_interval, day_count = days[0].first_interval, topology.members.parameters.billing.period_day_count
    if end_interval < clearing.open_period.first_interval + day_count * HORIZON:
        return clearing
    return _close_period(topology, clearing, end_interval, time_ms - time_ms % INTERVAL_MS)


def book_provisional_bills(
    topology: Topology,
    clearing: Clearing,
    interval: int,
    is_day_end: bool,
    totals_micros: Int64Array,
    energy_qwh: Int64Array,
    rent_micros: int,
    is_released: Mask,
    time_ms: int,
) -> Clearing:
    """Add an interval's bills, without the DEFAULT lines, to its day. Released sites have left."""
    issue_ms, parameters = time_ms - time_ms % INTERVAL_MS, topology.members.parameters.billing
    *days, day = clearing.provisional_days
    days.append(
        replace(
            day,
            amounts_micros=day.amounts_micros + totals_micros,
            energy_qwh=day.energy_qwh + energy_qwh,
            rent_micros=min(day.rent_micros + rent_micros, MAX_DEPOSIT_MICROS),
        )
    )
    if is_day_end:
        days.append(_create_period(interval + 1, np.zeros_like(totals_micros)))
    clearing = replace(clearing, provisional_days=tuple(days))
    required_micros = np.maximum(get_base_collateral(topology), clearing.term_debts_micros) * ~is_released
    calls = advance_calls(
        parameters,
        clearing.calls,
        clearing.payments_micros,
        compute_uncovered_debts(clearing),
        (interval + 1) * INTERVAL_MS,
        issue_ms,
        clearing.complete_until_ms,
    )
    return replace(clearing, required_micros=required_micros, calls=calls)


def reset_movements(clearing: Clearing) -> Clearing:
    """Call it once bills have shown the payments and resettlements."""
    zeros = np.zeros_like(clearing.payments_micros)
    return replace(clearing, payments_micros=zeros, resettlements_micros=zeros)


def list_accounts(clearing: Clearing) -> list[Account]:
    invoices = [
        [
            Invoice(period.first_interval, period.end_interval, period.due_ms, *amounts_micros)
            for amounts_micros in zip(
                period.amounts_micros.tolist(),
                (period.carried_micros * period.is_carry_known).tolist(),
                strict=True,
            )
        ]
        for period in clearing.closed_periods
    ]
    return list(
        map(
            Account,
            _sum_uninvoiced(clearing).tolist(),
            zip(*invoices, strict=True) if invoices else [()] * len(clearing.deposits_micros),
            clearing.required_micros.tolist(),
            clearing.arrears_micros.tolist(),
            clearing.payments_micros.tolist(),
            compute_payable(clearing).tolist(),
            clearing.calls.called_micros.tolist(),
            repeat(clearing.calls.due_ms),
            (_sum_uninvoiced(clearing) - clearing.open_period.amounts_micros).tolist(),
            clearing.resettlements_micros.tolist(),
            clearing.blocked_micros.tolist(),
        )
    )


def _create_period(first_interval: int, zeros: Int64Array) -> Period:
    return Period(first_interval, zeros, zeros, Exposure(zeros, {}), zeros)


def _merge_periods(first: Period, second: Period) -> Period:
    return replace(
        second,
        first_interval=first.first_interval,
        amounts_micros=first.amounts_micros + second.amounts_micros,
        energy_qwh=first.energy_qwh + second.energy_qwh,
        exposure=merge_exposures(first.exposure, second.exposure),
        carried_micros=first.carried_micros + second.carried_micros,
        is_carry_known=first.is_carry_known and second.is_carry_known,
    )


def _add_amounts(clearing: Clearing, amounts_micros: Int64Array) -> Clearing:
    period = replace(
        clearing.open_period,
        amounts_micros=clearing.open_period.amounts_micros + amounts_micros,
        carried_micros=clearing.open_period.carried_micros + amounts_micros,
    )
    return replace(clearing, open_period=period)


def _sum_uninvoiced(clearing: Clearing) -> Int64Array:
    return sum((day.amounts_micros for day in clearing.provisional_days), clearing.open_period.amounts_micros)


def _sum_invoices(clearing: Clearing) -> Int64Array:
    """Return the debts in the closed periods. A credit is not collected yet, so it offsets none."""
    debts_micros = np.zeros_like(clearing.deposits_micros)
    for period in clearing.closed_periods:
        debts_micros += period.amounts_micros.clip(0)
    return debts_micros


def compute_uncovered_debts(clearing: Clearing) -> Int64Array:
    """A gain from a site that has missed a call covers no debt, because its default would unwind that.

    A site's share of the provisional days' rent is no debt, since their final runs return it.
    """
    uninvoiced = reduce(_merge_periods, clearing.provisional_days, clearing.open_period)
    periods, calls = (*clearing.closed_periods, uninvoiced), clearing.calls
    debts_micros = sum(period.amounts_micros for period in periods) + clearing.arrears_micros
    for day in clearing.provisional_days:
        debts_micros -= share_amount(day.rent_micros, day.energy_qwh)
    is_late = (
        calls.unpaid_micros if clearing.complete_until_ms >= calls.due_ms else calls.overdue_micros
    ) > 0
    unpaid_micros = (debts_micros - clearing.deposits_micros).clip(0) * is_late
    for period in periods if unpaid_micros.any() else ():
        losses_micros = np.minimum(period.exposure.losses_micros, unpaid_micros)
        debts_micros += compute_charges(period.exposure, losses_micros).clip(0)
    return np.asarray(debts_micros - clearing.deposits_micros)


def _is_clearable(parameters: BillingParameters, clearing: Clearing, period: Period) -> bool:
    """Only a record that is complete past the grace period shows that an invoice is unpaid."""
    grace_day_count = max(period.grace_day_count, parameters.payment_grace_day_count)
    if clearing.complete_until_ms >= period.due_ms + grace_day_count * DAY_MS:
        return True
    surplus_micros = (clearing.deposits_micros - clearing.required_micros).clip(0)
    return bool((period.amounts_micros <= surplus_micros).all())


def _compute_term_debts(topology: Topology, clearing: Clearing, period: Period) -> Int64Array:
    """A site goes on drawing until its default is known, so its collateral has to cover that time."""
    members, parameters = topology.members, topology.members.parameters.billing
    first_intervals = np.full(topology.site_count, period.first_interval)
    times_ms = {applied.height: applied.time_ms for applied in members.changes}
    for site, height in members.join_heights.items():
        start_interval = members.metering_starts_ms[site] // INTERVAL_MS
        # A site's first period also has its late energy from the days that were final at the approval.
        is_first = (
            times_ms[height] // INTERVAL_MS >= period.first_interval and not clearing.term_debts_micros[site]
        )
        first_intervals[site] = start_interval if is_first else max(start_interval, period.first_interval)
    billed_counts = (period.end_interval - first_intervals).clip(1).tolist()
    term_count = (parameters.payment_term_day_count + parameters.payment_grace_day_count) * HORIZON
    debts_micros = [
        min(amount_micros * term_count // billed_count, MAX_DEPOSIT_MICROS)
        for amount_micros, billed_count in zip(
            clearing.recurring_micros.clip(0).tolist(), billed_counts, strict=True
        )
    ]
    return np.array(debts_micros, np.int64)


def _close_period(topology: Topology, clearing: Clearing, end_interval: int, issue_ms: int) -> Clearing:
    parameters = topology.members.parameters.billing
    due_ms = issue_ms + parameters.payment_term_day_count * DAY_MS
    period = replace(
        clearing.open_period,
        end_interval=end_interval,
        due_ms=due_ms,
        grace_day_count=parameters.payment_grace_day_count,
    )
    term_debts_micros = _compute_term_debts(topology, clearing, period)
    periods, zeros = clearing.closed_periods, np.zeros_like(term_debts_micros)
    if len(periods) == MAX_CLOSED_PERIOD_COUNT:
        periods, period = periods[:-1], _merge_periods(periods[-1], period)
    return replace(
        clearing,
        term_debts_micros=term_debts_micros,
        settled_losses_micros=zeros,
        recurring_micros=zeros,
        open_period=_create_period(end_interval, zeros),
        closed_periods=(*periods, period),
    )

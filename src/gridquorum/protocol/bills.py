"""An interval's bills, a site's invoices and the balancing account's figures.

Money is in millionths of the unit of account (`micros`). A positive amount is paid by its account.
"""

from enum import IntEnum

from msgspec import structs

from gridquorum.protocol.billed_meters import BilledMeter
from gridquorum.protocol.encoding import Counter, Digest, Index, Record
from gridquorum.protocol.merkle import Salt
from gridquorum.protocol.units import QWH_PER_KWH

MICROS_PER_CURRENCY = 1_000_000


class LineKind(IntEnum):
    # The billed price times the change in position, summed over the published plans.
    TRADE = 0
    # Metered minus scheduled energy, at the interval's last billed price.
    DEVIATION = 1
    DEVIATION_ADDER = 2
    # A late reading replaces an estimate in earlier bills, which never change.
    CORRECTION = 3
    # The site's share of its feeder's losses and unexplained energy.
    FEEDER_LOSS = 4
    # The site's share of the balancing account's surplus or deficit.
    BALANCING = 5
    # Into escrow while the site is flagged; negative when it is released.
    HELD = 6
    # Only in the bills of release 0.1.0, which collected collateral through them.
    DEPOSIT = 7
    RESTITUTION = 8
    PENALTY = 9
    # The grid connection pays its congestion rent, and the members receive that and the feeders'.
    RENT = 10
    # An unpaid invoice is written off, charged to other sites, or recovered.
    DEFAULT = 11
    # For a solve that failed because the site withdrew supply, or overstated its draw.
    FAILED_SOLVE = 12
    # The undelivered part of a row is settled at the reference price, if that costs the site more.
    MISSED_ROW = 13
    # A feeder's rent was negative, as after its limit fell. The sites that gained by its price cover that.
    # With a market: a site pays the grid connection for relief that its projected draw left unused.
    FEEDER_SHORTFALL = 14
    # The next meter up showed energy while the site's meter was silent, and its correction paid less for it.
    SILENT_PREMIUM = 15
    # Supply that no meter had shown was withdrawn, and the price became scarce. Other suppliers receive it.
    WITHDRAWN_SUPPLY = 16
    # A grid connection receives what a new monthly peak costs it. The balancing account pays.
    PEAK_CHARGE = 17
    # A transfer between sites that a quorum has approved.
    ADJUSTMENT = 18
    # The utility's invoice replaces the peak charge's advances, and returns the gain of a false tariff.
    UTILITY_INVOICE = 19
    # A site that kept a plan from being certified pays the worse of that plan's prices and the next or last.
    # Without a market, the other members receive that.
    DENIAL = 20
    # The site's deviation has helped to take the members' flow beyond their shared limit.
    OVERRUN = 21
    # The congestion price of a shared limit, on what a site without readings may have used beyond its bill.
    UNMETERED = 22


class Line(Record, frozen=True):
    kind: LineKind
    market: Index | None
    amount_micros: int


class Invoice(Record, frozen=True):
    """What a site owes for the intervals from `first_interval` to before `end_interval`."""

    first_interval: Counter
    end_interval: Counter
    due_ms: Counter
    # The sum of its final bills for those intervals, plus `carried_micros`.
    amount_micros: int
    # What a default has moved here from other invoices, less what it has settled with the deposit already.
    carried_micros: int = 0


class Account(Record, frozen=True):
    """A site's balances after a bill."""

    # The net amount of the bills that no invoice covers yet.
    uninvoiced_micros: int
    # Those that are not cleared, oldest first. Clearing takes an invoice from the site's deposit.
    invoices: tuple[Invoice, ...]
    # The part of the deposit that must remain after all invoices are cleared.
    required_collateral_micros: int
    # Written off in a default, and not yet recovered.
    arrears_micros: int
    # Recorded since the previous bill; negative for a payout.
    payment_micros: int
    # The largest payout that the ledger would accept.
    payable_micros: int
    # What is unpaid of the current collateral call, and when that is due.
    called_micros: int
    call_due_ms: Counter
    # The part of `uninvoiced_micros` that provisional bills make up.
    provisional_micros: int = 0
    # Booked since the previous bill: the totals of final bills, less those of the bills that they replace.
    resettlement_micros: int = 0
    # What open cases keep the site from being paid out.
    blocked_micros: int = 0


class FeederPrices(Record, frozen=True):
    """By market: what replaces the summary's prices of the same names on a congested feeder."""

    prices_micros_per_kwh: tuple[int, ...]
    shadow_prices_micros_per_kwh: tuple[int, ...]


class Baseline(Record, frozen=True):
    """A site's first trade in an interval that began without a schedule. Tuples are by market."""

    power_w: tuple[int, ...]
    prices_micros_per_kwh: tuple[int, ...]


class Bill(Record, frozen=True):
    """Leaf 1 + site of a bills document. Pairs are by market; lines of amount 0 are left out."""

    site: Index
    interval: Counter
    scheduled_w: tuple[int, ...]
    metered_wh: tuple[int, ...]
    correction_wh: tuple[int, ...]
    is_estimated: bool
    lines: tuple[Line, ...]
    # After this bill: the site's money in escrow, and all that it has paid in or been credited at clearing.
    held_micros: int
    deposit_micros: int
    salt: Salt = b""
    # None in the bills of release 0.1.0.
    account: Account | None = None
    # None unless the last plan congested the site's feeder in this interval.
    feeder_prices: FeederPrices | None = None
    # If this bill shares a feeder's gap that was in doubt: the site's draw plus supply during that time.
    released_weight_qwh: int = 0
    # The rest is only in provisional bills. Without a row, a deviation pays no adder or premium.
    has_row: bool = False
    # The markets in which the ledger has cut the row, so that power beyond it pays no adder.
    cut_markets: tuple[Index, ...] = ()
    # A blackout waives the adder.
    is_blackout: bool = False
    # In the site's first bill, in one a day, and after each change. Otherwise None: the last ones still hold.
    meters: tuple[BilledMeter, ...] | None = None
    # By market, or empty: the time at a measured interval's ends in which the row stands in for readings.
    extrapolated_ms: tuple[Counter, ...] = ()
    baseline: Baseline | None = None

    @property
    def total_micros(self) -> int:
        return sum(line.amount_micros for line in self.lines)

    @property
    def due_micros(self) -> int:
        """The payment that would cover the site's invoices, arrears, required collateral and call."""
        if (account := self.account) is None:
            return 0
        invoiced_micros = sum(max(invoice.amount_micros, 0) for invoice in account.invoices)
        owed_micros = invoiced_micros + account.arrears_micros + account.required_collateral_micros
        return max(owed_micros - self.deposit_micros, account.called_micros)


class BillsSummary(Record, frozen=True):
    """Leaf 0 of a bills document. Its payments and the sites' totals sum to zero."""

    interval: Counter
    # The height of the previous interval's bills; 0 for the first.
    previous_height: Counter
    # The billed prices of deviations.
    prices_micros_per_kwh: tuple[int, ...]
    # By feeder: unexplained energy that no site has been charged for yet.
    feeder_payments_micros: tuple[int, ...]
    escrow_payment_micros: int
    balancing_payment_micros: int
    # By market: the sum over the sites that draw, without the grid connection, as scheduled and as metered.
    # Under a shared limit, electricity has the members' net sum from rules version 5 on.
    scheduled_draw_w: tuple[int, ...]
    metered_draw_wh: tuple[int, ...]
    # By market: the demand response, as the shift of the interval's balance target.
    shift_w: tuple[int, ...]
    # Per kWh of a site's draw plus supply. By feeder: its gap in each market, then the earlier gap of both
    # that is no longer in doubt, which applies to `Bill.released_weight_qwh`.
    loss_rates_micros_per_kwh: tuple[tuple[int, ...], ...]
    balancing_rate_micros_per_kwh: int
    # By market, and empty in the bills of release 0.1.0: the last plan's uncapped prices, and the largest
    # magnitude of a billed price in any trade for this interval.
    shadow_prices_micros_per_kwh: tuple[int, ...] = ()
    price_caps_micros_per_kwh: tuple[int, ...] = ()
    # No plan covered the interval, so its prices are the usual ones for its time of day.
    is_unplanned: bool = False
    # Per kWh of electricity that a member drew.
    rent_rate_micros_per_kwh: int = 0
    # The number of the last PaymentBatch that has taken effect.
    payment_batch_number: Counter = 0
    # By market: what the prices would presumably have been without a phantom bid.
    reference_prices_micros_per_kwh: tuple[int, ...] = ()
    # What the sites on congested feeders paid beyond the district's prices. It goes to the rent account.
    feeder_rent_micros: int = 0
    # Each feeder whose own price has been scarce, with its caps by market; 0 for none.
    feeder_caps_micros_per_kwh: tuple[tuple[Index, tuple[int, ...]], ...] = ()
    # A halt may have hidden the rows from the sites, so no deviation pays an adder or forfeits a premium.
    is_fee_waived: bool = False
    # From rules version 4 on. The day's FinalBill replaces such a bill. Those of earlier rules are final.
    is_provisional: bool = False


class BillsReference(Record, frozen=True):
    """The latest bills: a document of the block at this height."""

    interval: Counter
    height: Counter
    root: Digest


class DriftAccount(Record, frozen=True):
    """One market's running totals in quarter Wh, the energy of 1 W in one interval. Positive is excess draw.

    drift = repaid + scheduled + carried + written_off, exactly.
    """

    drift_qwh: int = 0
    # Shifts of the balance target in settled intervals.
    repaid_qwh: int = 0
    # Shifts in the schedule in force whose intervals are not settled yet.
    scheduled_qwh: int = 0
    # Not in any schedule yet.
    carried_qwh: int = 0
    written_off_qwh: int = 0
    # How much of `repaid_qwh` the grid connection's meter shows; 0 for heat.
    grid_repaid_qwh: int = 0

    def convert_to_kwh(self) -> dict[str, float]:
        """For display. The keys are the fields' names, ending in `_kwh`."""
        return {name.replace("_qwh", "_kwh"): qwh / QWH_PER_KWH for name, qwh in structs.asdict(self).items()}

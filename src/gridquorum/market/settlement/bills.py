"""The lines of one interval's bills. Amounts are in micros, in arrays by site.

Every line has one of the district's accounts as its counterparty, so the payments sum to zero. The balancing
and rent accounts pay their balances back to the sites by their energy. Shared amounts are billed at published
rates, so that a site can recompute its share; the rounding stays in the balancing account.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import Annotated, Final

import numpy as np
from msgspec import field
from msgspec.structs import replace

from gridquorum.market.core.arithmetic import PPM
from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.columns import BY_FEEDER, BY_SITE, Axis, Column
from gridquorum.market.core.postings import Posting
from gridquorum.market.credit.cases import (
    Cases,
    compute_suspect_hold,
    get_flagged_sites,
    has_gap_account,
    list_flags,
)
from gridquorum.market.metering import estimates
from gridquorum.market.metering.deliveries import IntervalEnergy
from gridquorum.market.metering.usage import Usage
from gridquorum.market.settlement.amounts import (
    compute_rate,
    compute_values,
    scale_amounts,
    share_amount,
    split_amount,
    sum_amounts,
)
from gridquorum.market.settlement.deviations import (
    Terms,
    compute_corrected_costs,
    compute_corrected_rents,
    compute_deviation_costs,
    record_rents,
    record_terms,
)
from gridquorum.market.settlement.positions import Position
from gridquorum.market.settlement.prices import compute_premiums
from gridquorum.market.settlement.rent import compute_rent_micros, compute_undue_rent
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.bills import Line, LineKind
from gridquorum.protocol.cases import Verdict
from gridquorum.protocol.encoding import MAX_COUNTER, Record
from gridquorum.protocol.outcome import Clearance
from gridquorum.protocol.units import ELECTRICITY, MARKET_COUNT, QWH_PER_WH, Int64Array

# The balancing account first has to buy back the drift that it was paid for, so it pays out gradually.
BALANCING_PAYOUT_INTERVAL_COUNT: Final = 16
# Restitution alone would leave a site that disabled its meter the deviation adders that it avoided.
MIN_PENALTIES_PER_DEPOSIT: Final = 128
# The markets of a feeder's rates. None stands for both.
LOSS_RATE_MARKETS: Final = (*range(MARKET_COUNT), None)

LineKey = tuple[LineKind, int | None]


class ProvisionalRuling(Record, frozen=True):
    """A ruling on a gap that included estimates. Their late readings still change what it has settled."""

    # None for the district.
    feeder: int | None
    # None if nobody pays for the gap.
    liable_site: int | None
    gap_micros: int
    # What late readings have added to the gap since.
    correction_micros: int = 0


class Funds(Record, frozen=True):
    """The balances of the district's accounts."""

    held_micros: Annotated[Int64Array, BY_SITE]
    # The value of unexplained energy that no site has been charged for.
    unexplained_micros: Annotated[Int64Array, BY_FEEDER]
    # The part of that value, or of the district's gap, that arose while a site's energy was estimated.
    silent_premiums_micros: Annotated[Int64Array, BY_SITE]
    # Each site's energy since its feeder's gap, and since the district's, came into doubt.
    feeder_weights_qwh: Annotated[Int64Array, BY_SITE]
    district_weights_qwh: Annotated[Int64Array, BY_SITE]
    # The parts of its feeder's gap and of the district's that precede the site: their minima since its join.
    inherited_gaps_micros: Annotated[Int64Array, Column(Axis.SITE, MAX_COUNTER)]
    balancing_micros: int = 0
    # The value of the district's gap that is in doubt. The balancing account has paid it, and does not share
    # it out yet.
    district_gap_micros: int = 0
    # The part of the balancing account that is congestion rent.
    rent_micros: int = 0
    # The part that defaults have collected beyond their debts. It pays only for later defaults.
    # It is negative while no member has borne a default.
    default_fund_micros: int = 0
    # The rent of each interval that is not wholly paid out, newest first.
    recent_rents_micros: tuple[int, ...] = ()
    # At most one for each feeder, and one for the district.
    provisional_rulings: tuple[ProvisionalRuling, ...] = ()
    # Whether a case on the district's gap has been dismissed, and that gap is still to be shared.
    is_district_gap_dismissed: bool = False
    # By site that has paid any: the sum of its `silent_premium` lines, which limits their refund.
    paid_silent_premiums_micros: dict[int, int] = field(default_factory=dict)


def create_funds(topology: Topology) -> Funds:
    zeros = np.zeros(topology.site_count, np.int64)
    feeder_zeros = np.zeros(topology.tree.feeder_count, np.int64)
    return Funds(zeros, feeder_zeros, zeros, zeros, zeros, np.zeros((topology.site_count, 2), np.int64))


def create_terms(
    position: Position, prices: Int64Array, has_row: Mask, adder: int, reference_prices: Sequence[int]
) -> Terms:
    """Return the terms by meter, as `prices` is. `has_row` is by site.

    Without `has_row` a site has promised nothing, and so pays no adder and forfeits no premium. If unused
    energy were refunded at any price, a phantom bid could set everyone's price at no cost.
    """
    padding = ((0, len(prices) - len(has_row)), (0, 0))
    is_bound = np.pad(has_row[:, None], padding)
    premiums = compute_premiums(prices, reference_prices, adder) * is_bound
    is_cut = np.zeros(prices.shape, np.bool_)
    for market, sites in enumerate(position.cut_sites):
        is_cut[list(sites), market] = True
    return Terms(np.pad(position.power_w, padding), prices, premiums, adder * is_bound, is_cut)


def compute_energy_lines(position: Position, terms: Terms, deliveries: IntervalEnergy) -> list[Posting]:
    """Return the lines that follow from a site's own trades and meter."""
    traded_micros, corrections = position.traded_micros, deliveries.corrections
    costs = compute_deviation_costs(QWH_PER_WH * deliveries.net_wh - terms.row_w, terms)
    corrected = compute_corrected_costs(corrections)
    correction_micros, adder_micros = (
        corrections.sum_meters(item, len(deliveries.net_wh))
        for item in (corrected.energy_micros + corrected.missed_row_micros, corrected.adder_micros)
    )
    amounts = {
        LineKind.TRADE: traded_micros,
        LineKind.DEVIATION: costs.energy_micros,
        LineKind.DEVIATION_ADDER: costs.adder_micros + adder_micros,
        LineKind.CORRECTION: correction_micros,
        LineKind.MISSED_ROW: costs.missed_row_micros,
    }
    sites = slice(len(traded_micros))
    return [
        Posting(kind, market, item[sites, market])
        for market in range(MARKET_COUNT)
        for kind, item in amounts.items()
    ]


def compute_weights(gross_wh: Int64Array, market: int | None) -> Int64Array:
    """Return the energy by which sites share an amount: at least 1, so that sites without any can."""
    return np.maximum(QWH_PER_WH * (gross_wh.sum(1) if market is None else gross_wh[:, market]), 1)


class Draft:
    """The bills and the district's balances while they are computed."""

    def __init__(
        self,
        topology: Topology,
        funds: Funds,
        interval: int,
        position: Position,
        deliveries: IntervalEnergy,
        reference_prices: Sequence[int],
    ) -> None:
        self._topology, self._funds = topology, funds
        self._position, self._deliveries = position, deliveries
        site_count, feeder_count = topology.site_count, topology.tree.feeder_count
        self._gross_wh, self._metered_w = deliveries.gross_wh[:site_count], QWH_PER_WH * deliveries.net_wh
        self._is_present = ~_create_mask(site_count, topology.get_departed_sites(interval))
        self._is_member = ~_create_mask(site_count, topology.grid_sites)
        # A site without a feeder has the index after the last.
        self._feeders = np.array([feeder_count if item is None else item for item in topology.site_feeders])
        self._held, self._unexplained = funds.held_micros, funds.unexplained_micros.copy()
        self._silent_premiums = funds.silent_premiums_micros
        self._district_gap, self._rent = funds.district_gap_micros, funds.rent_micros
        self._recent_rents, self._rulings = funds.recent_rents_micros, funds.provisional_rulings
        self._feeder_weights, self._district_weights = funds.feeder_weights_qwh, funds.district_weights_qwh
        self._is_dismissed = funds.is_district_gap_dismissed
        self.released_weights_qwh = np.zeros(site_count, np.int64)
        self.weights_qwh = compute_weights(self._gross_wh, None) * (self._is_present & self._is_member)
        has_row = (
            self._is_member & (np.arange(site_count) < position.row_count) & (not position.is_fee_waived)
        )
        adder = topology.parameters.deviation_adder_micros_per_kwh
        # The last, lowest and highest billed prices by site; and the last ones by check meter.
        meter_prices = np.hstack(
            (position.spread_prices(topology.tree), position.get_node_prices(topology.tree)[:, 1:])
        )
        self.prices, self._feeder_prices = meter_prices[:, :site_count], meter_prices[0, site_count:]
        self._terms = create_terms(position, meter_prices[0], has_row, adder, reference_prices)
        self._lines: dict[LineKey, Int64Array] = {}
        for posting in compute_energy_lines(position, self._terms, deliveries):
            self.post(posting)
        # By meter: the columns SILENT_PREMIUM and GAP_PREMIUM of this interval's estimates.
        self._estimate_premiums = np.zeros((2, len(meter_prices[0])), np.int64)
        self._corrected_rents = compute_corrected_rents(deliveries.corrections, site_count)
        self._interval = interval
        premiums = compute_premiums(meter_prices[0], reference_prices, adder)
        self.premiums, self._feeder_premiums = premiums[:site_count], premiums[site_count:]
        # The sum of the positive rents, and that of all rents with the shortfalls that were covered.
        self.feeder_rent_micros = self._feeder_surplus = 0
        # The sites whose energy no meter confirms. `bill_gaps` adds those that may have invented some.
        self.is_unverified = deliveries.is_estimated[:site_count] & self._is_member

    def post(self, posting: Posting) -> None:
        key = posting.kind, posting.market
        self._lines[key] = self._lines.get(key, 0) + posting.amounts_micros

    def add_charges(self, kind: LineKind, amount_by_site: Mapping[int, int]) -> None:
        amounts = np.zeros(self._topology.site_count, np.int64)
        amounts[list(amount_by_site)] = list(amount_by_site.values())
        self.post(Posting(kind, None, amounts))

    def sum_lines(self, *kinds: LineKind) -> Int64Array:
        """Without `kinds`, sum all lines."""
        lines = (item for (kind, _), item in self._lines.items() if kind in kinds or not kinds)
        return sum(lines, np.zeros(self._topology.site_count, np.int64))

    def collect_rent(self) -> Int64Array:
        """Return by site the negative rent that is not refunded."""
        position, price = self._position, self._position.prices_micros_per_kwh[ELECTRICITY]
        rents = self._compute_rents(price, self._metered_w) - self._compute_rents(price, position.power_w)
        for site, rent in position.rents.items():
            rents[site] += rent.amount_micros
        # The connection buys back what missed rows leave unused. Only their premiums cover that negative
        # rent, or a false tariff could draw on the members.
        deficits, missed = (-rents).clip(0), sum_amounts(self._lines[LineKind.MISSED_ROW, ELECTRICITY])
        refunds = scale_amounts(deficits, missed, sum_amounts(deficits))
        self.post(Posting(LineKind.RENT, ELECTRICITY, rents.clip(0) - refunds + self._corrected_rents))
        self._rent += sum_amounts(rents.clip(0) + self._corrected_rents)
        return np.asarray(deficits - refunds)

    def charge_unused_relief(self, unused_w: Int64Array, deficits: Int64Array) -> None:
        """Cover the grid's `deficits` with the premiums that `unused_w` would forfeit as missed rows."""
        premiums = compute_values(unused_w, self.premiums[deficits.argmax(), ELECTRICITY]).clip(0)
        charges = scale_amounts(premiums, sum_amounts(deficits), sum_amounts(premiums))
        if charges.any():
            refunds = split_amount(sum_amounts(charges), deficits)
            self.post(Posting(LineKind.FEEDER_SHORTFALL, ELECTRICITY, charges - refunds))

    def collect_feeder_rent(self) -> None:
        """Move to the rent account what the sites pay beyond the district's prices.

        That is negative if a feeder's sites sell back, or leave unused, more than they paid for, as when its
        limit falls. Those whose positions gained by the price then cover it, so other feeders do not.
        """
        position, prices = self._position, self.prices[0]
        deviation_w = self._metered_w[: len(prices)] - position.power_w
        rents = self._sum_by_feeder(
            self._compute_feeder_rents(deviation_w, prices, position.prices_micros_per_kwh)
        )
        missed = self.sum_lines(LineKind.MISSED_ROW)
        gains = ((compute_values(position.power_w, prices) - position.traded_micros).sum(1) - missed).clip(0)
        charges = np.zeros_like(gains)
        for feeder, trades in position.feeders.items():
            sites, rent = self._topology.feeder_sites[feeder], trades.rent_micros + int(rents[feeder])
            if (shortfall := -rent - sum_amounts(missed[sites])) > 0:
                charges[sites] = scale_amounts(gains[sites], shortfall, sum_amounts(gains[sites]))
            self.feeder_rent_micros += max(rent, 0)
            self._feeder_surplus += rent + sum_amounts(charges[sites])
        self.post(Posting(LineKind.FEEDER_SHORTFALL, None, charges))
        self._rent += self.feeder_rent_micros

    def compute_rent_transfers(
        self,
        prices: Int64Array,
        district_prices: Sequence[int],
        mean_qwh: Int64Array,
        premium_micros: int = 0,
    ) -> Int64Array:
        """Return what each site receives of the rents beyond those of trading all energy at these prices.

        The members also share `premium_micros`, as far as it does not cover a feeder's negative rent. Rent
        returns by the next day's energy, so a site that the price has curtailed counts with its `mean_qwh`.
        """
        metered_w = self._metered_w[: len(prices)]
        rents = self._lines[LineKind.RENT, ELECTRICITY] - self._corrected_rents
        rents -= self._compute_rents(district_prices[ELECTRICITY], metered_w)
        surplus = (
            premium_micros
            + self._feeder_surplus
            - sum_amounts(self._compute_feeder_rents(metered_w, prices, district_prices))
        )
        # Rent that a feeder or the connection could have earned at the last price is no member's loss.
        shares = share_amount(
            max(sum_amounts(rents) + max(surplus, 0), 0),
            np.maximum(mean_qwh, self.weights_qwh) * (self.weights_qwh > 0),
        )
        return shares - rents - self._lines[LineKind.FEEDER_SHORTFALL, None]

    def pay_out_accounts(self) -> tuple[int, int]:
        """Return the rates of the balancing account and of the rent."""
        funds, weight_qwh = self._funds, sum_amounts(self.weights_qwh)
        balance = funds.balancing_micros + funds.district_gap_micros
        balance -= funds.rent_micros + funds.default_fund_micros
        balancing_rate = compute_rate(-(balance // BALANCING_PAYOUT_INTERVAL_COUNT), weight_qwh)
        undue_rent, self._recent_rents = compute_undue_rent(
            (self._rent - funds.rent_micros, *self._recent_rents)
        )
        rent_rate = compute_rate(min(undue_rent - self._rent, 0), weight_qwh)
        refunds = compute_values(self.weights_qwh, rent_rate)
        self.post(Posting(LineKind.BALANCING, None, compute_values(self.weights_qwh, balancing_rate)))
        self.post(Posting(LineKind.RENT, None, refunds))
        self._rent += sum_amounts(refunds)
        return balancing_rate, rent_rate

    def bill_gaps(
        self, cases: Cases, undecided_feeders: Collection[int | None]
    ) -> tuple[tuple[int, ...], ...]:
        """Charge each feeder's sites its gap, or while in doubt the expected losses. Return the rates."""
        topology, deliveries = self._topology, self._deliveries
        # A ruling also covers the interval that it is settled with.
        flags = [*list_flags(cases), *(resolution.flag for resolution in cases.resolutions)]
        in_doubt = {flag.feeder for flag in flags if has_gap_account(flag)} | set(undecided_feeders)
        in_doubt.update(ruling.feeder for ruling in self._rulings)
        is_in_doubt = _create_mask(len(self._unexplained), (item for item in in_doubt if item is not None))
        is_in_doubt |= self._sum_by_feeder(self._is_present.astype(np.int64)) == 0
        prices = self._feeder_prices
        corrections, district_corrections = self._value_corrections()
        values = compute_values(self._metered_w, self._terms.prices) + corrections
        gaps = self._compute_gaps(values)
        # Energy that the sites' meters invent may be refunded later, but like a missed row without a premium.
        gaps_w = self._compute_gaps(self._metered_w)
        is_uncovered = (deliveries.uncovered_ms[: topology.site_count] > 0) & self._is_member
        uncovered_counts = self._sum_by_feeder(is_uncovered.astype(np.int64))
        # Energy beyond an estimate is not invented, and neighbours may have to share it.
        gaps_w = np.where(uncovered_counts[:, None], gaps_w.clip(max=0), gaps_w)
        premiums = compute_values(-gaps_w, self._feeder_premiums).clip(0)
        gaps += premiums * is_in_doubt[:, None]
        shares = premiums.sum(1) * is_in_doubt // uncovered_counts.clip(1)
        self._estimate_premiums[1, : topology.site_count] = np.append(shares, 0)[self._feeders] * is_uncovered
        has_estimate = self._sum_by_feeder(self.is_unverified.astype(np.int64)) > 0
        has_invented_energy = is_in_doubt & premiums.any(1) & ~has_estimate
        self.is_unverified |= (
            np.append(has_invented_energy, None in in_doubt)[self._feeders] & self._is_member
        )
        expected_wh = self._sum_by_feeder(self._gross_wh) * topology.parameters.feeder_loss_ppm // PPM
        losses = compute_values(QWH_PER_WH * expected_wh, prices)
        # Corrections offset the earlier gap, and are shared as that is.
        charges = np.where(is_in_doubt[:, None], losses, gaps - self._compute_gaps(corrections))
        # A refunded premium returns to the gap that it had paid for, which the correction offsets.
        refunds = self._refund_silent_premiums()
        unexplained = self._unexplained + (gaps - charges).sum(1) + self._sum_by_feeder(refunds)
        self._unexplained = unexplained * is_in_doubt
        released = unexplained - self._unexplained
        # This gap arises outside the feeders, so it has the district's price.
        price = self._position.prices_micros_per_kwh[ELECTRICITY]
        district_gaps = self._compute_district_gap(
            compute_values(self._metered_w, price) + district_corrections
        )
        district_gap = self._district_gap + int(district_gaps[ELECTRICITY])
        district_gap += sum_amounts(refunds[self._feeders == len(unexplained)])
        is_district_in_doubt = None in in_doubt
        # A false check meter shows as a gap in its feeder, and as the opposite one in the district.
        offset = min(
            max(district_gap, -sum_amounts(self._unexplained.clip(0))),
            sum_amounts((-self._unexplained).clip(0)),
        )
        self._district_gap = district_gap if is_district_in_doubt else offset
        district_weights_qwh = self._district_weights + self.weights_qwh
        self._district_weights = district_weights_qwh * is_district_in_doubt
        self._record_corrections((gaps - charges).sum(1), int(district_gaps[ELECTRICITY]))
        # This interval's gaps have the corrections that the late readings bring.
        unpaid = np.append(released + (charges - losses).sum(1), district_gap)
        is_waiting = np.append(is_in_doubt, is_district_in_doubt)
        released -= self._charge_silent_sites(unpaid * ~is_waiting, expected_wh, is_waiting)
        if self._is_dismissed and not is_district_in_doubt:
            self._share_district_gap(district_gap - offset, district_weights_qwh)
        weights_qwh = [compute_weights(self._gross_wh, item) * self._is_present for item in LOSS_RATE_MARKETS]
        doubt_weights_qwh = self._feeder_weights + weights_qwh[-1]
        self._feeder_weights = doubt_weights_qwh * np.append(is_in_doubt, False)[self._feeders]
        self.released_weights_qwh = doubt_weights_qwh * np.append(released != 0, False)[self._feeders]
        weights_qwh[-1], amounts = self.released_weights_qwh, (*charges.T, released)
        return tuple(zip(*map(self._share_by_feeder, LOSS_RATE_MARKETS, amounts, weights_qwh), strict=True))

    def apply_rulings(self, cases: Cases) -> None:
        self._complete_rulings()
        for resolution in cases.resolutions:
            flag, ruling, site = resolution.flag, resolution.ruling, resolution.ruling.liable_site
            if has_gap_account(flag) and ruling.verdict != Verdict.DISMISSED:
                payer, gap = (
                    site if ruling.verdict == Verdict.SITE_LIABLE else None,
                    self._get_unexplained(flag.feeder),
                )
                self._settle_gap(flag.feeder, payer, gap)
                if flag.feeder is None:
                    self._district_weights = np.zeros_like(self._district_weights)
                else:
                    self._feeder_weights = self._feeder_weights * (self._feeders != flag.feeder)
                # A second ruling finds the estimates' gap settled by the first.
                is_first = all(other.feeder != flag.feeder for other in self._rulings)
                if is_first and self._has_estimate(flag.feeder):
                    self._rulings += (ProvisionalRuling(flag.feeder, payer, gap),)
            elif has_gap_account(flag) and flag.feeder is None:
                self._is_dismissed = True
            if site is not None:
                limit = self._topology.required_deposits_micros[site]
                penalty = min(max(ruling.penalty_micros, limit // MIN_PENALTIES_PER_DEPOSIT), limit)
                self.add_charges(LineKind.PENALTY, {site: penalty})

    def hold_money(self, cases: Cases, uncovered_micros: Int64Array) -> None:
        """A flagged site is paid nothing. It and each suspect cover the unexplained energy of their case.

        `uncovered_micros` is each site's debt before these bills, including its hold, less its deposit.
        """
        free_deposits = self._held - uncovered_micros - self.sum_lines()
        flags, disputed = list_flags(cases), np.zeros_like(self._held)
        gap_flags = [flag for flag in flags if has_gap_account(flag)]
        suspect_feeders = {case.flag.feeder for case in cases.open_cases.values() if case.suspects}
        inherited_gaps = self._compute_inherited_gaps()
        for case in cases.open_cases.values():
            flag, unexplained = case.flag, self._get_unexplained(case.flag.feeder)
            unmatched_sites = set(case.unmatched_suspects)
            earlier_gaps = inherited_gaps[:, int(flag.feeder is None)]
            for site in case.suspects:
                collateral, is_matched = (
                    self._topology.required_deposits_micros[site],
                    site not in unmatched_sites,
                )
                gap = unexplained - int(earlier_gaps[site])
                amount = compute_suspect_hold(gap, collateral, int(free_deposits[site]), is_matched)
                disputed[site] = max(disputed[site], amount)
            if flag.site is not None and has_gap_account(flag):
                site_count = len({other.site for other in gap_flags if other.feeder == flag.feeder} - {None})
                amount = unexplained if case.suspects else unexplained // site_count
                if not case.suspects and flag.feeder in suspect_feeders:
                    # The gap has other suspects, so this site's broken meter makes it only one of them.
                    amount = min(amount, self._topology.required_deposits_micros[flag.site])
                amount = min(amount, unexplained - int(earlier_gaps[flag.site]))
                disputed[flag.site] = max(disputed[flag.site], amount)
        # Silence is no lie, so it leaves a site its earnings.
        open_cases = {
            number: case
            for number, case in cases.open_cases.items()
            if case.flag.clearance != Clearance.COMPLETE_READINGS
        }
        is_flagged = _create_mask(len(disputed), get_flagged_sites(replace(cases, open_cases=open_cases)))
        amounts = disputed - self._held
        amounts = np.where(is_flagged, np.maximum(amounts, -self.sum_lines()).clip(0), amounts)
        self.post(Posting(LineKind.HELD, None, amounts))
        self._held = self._held + amounts

    def find_released_sites(self, cases: Cases, required_micros: Int64Array) -> Mask:
        """Return the sites that have left, and whose collateral is released or free of claims."""
        final_intervals = self._topology.members.final_intervals
        final_sites = [site for site, final in final_intervals.items() if final == self._interval]
        is_released = ~self._is_present
        is_released[final_sites] = True
        may_owe = self._deliveries.has_open_premium | (self._estimate_premiums[0] > 0)
        is_released &= ~may_owe[: len(is_released)]
        for flag in list_flags(cases) if is_released.any() else ():
            # A leaver's own silence ends with its final bill.
            if flag.clearance == Clearance.COMPLETE_READINGS and flag.site in final_sites:
                continue
            if flag.site is not None:
                is_released[flag.site] = False
            if has_gap_account(flag):
                is_released[
                    self._feeders == (len(self._unexplained) if flag.feeder is None else flag.feeder)
                ] = False
        is_released |= ~self._is_present & (required_micros == 0)
        return is_released

    def compute_funds(self) -> Funds:
        """Return the balances after the lines so far. The balancing account takes what the others do not."""
        old = self._funds
        surplus = sum_amounts(self.sum_lines()) - sum_amounts(self._held - old.held_micros)
        balancing = old.balancing_micros + surplus + sum_amounts(self._unexplained - old.unexplained_micros)
        return Funds(
            held_micros=self._held,
            unexplained_micros=self._unexplained,
            silent_premiums_micros=self._silent_premiums,
            feeder_weights_qwh=self._feeder_weights,
            district_weights_qwh=self._district_weights,
            inherited_gaps_micros=self._compute_inherited_gaps(),
            balancing_micros=balancing,
            district_gap_micros=self._district_gap,
            rent_micros=self._rent,
            default_fund_micros=old.default_fund_micros + sum_amounts(self.sum_lines(LineKind.DEFAULT)),
            recent_rents_micros=self._recent_rents,
            provisional_rulings=self._rulings,
            is_district_gap_dismissed=self._is_dismissed,
            paid_silent_premiums_micros=self._sum_paid_silent_premiums(),
        )

    def list_lines(self) -> list[tuple[Line, ...]]:
        """Return each site's lines, without those of amount 0."""
        amounts = np.stack(list(self._lines.values()), 1)
        is_billed = amounts != 0
        kinds, markets = np.array(list(self._lines), object)[is_billed.nonzero()[1]].T.tolist()
        lines = tuple(map(Line, kinds, markets, amounts[is_billed].tolist()))
        ends = is_billed.sum(1).cumsum().tolist()
        return [lines[start:end] for start, end in zip([0, *ends], ends, strict=False)]

    def _settle_gap(self, feeder: int | None, liable_site: int | None, amount: int) -> None:
        """Take `amount` off the gap that is in doubt. Without `liable_site`, that energy never existed."""
        if liable_site is not None:
            self.add_charges(LineKind.RESTITUTION, {liable_site: amount})
        if feeder is None:
            self._district_gap -= amount
            return
        self._unexplained[feeder] -= amount
        if liable_site is None:
            self._district_gap += min(max(-self._district_gap, min(amount, 0)), max(amount, 0))

    def _share_district_gap(self, amount: int, weights_qwh: Int64Array) -> None:
        """Charge a dismissed gap by the energy of its time, as far as silent sites have not paid it."""
        has_no_feeder = self._feeders == len(self._unexplained)
        amount -= sum_amounts(self.sum_lines(LineKind.SILENT_PREMIUM) * has_no_feeder)
        self.post(Posting(LineKind.BALANCING, ELECTRICITY, split_amount(amount, weights_qwh)))
        self._is_dismissed = False

    def _record_corrections(self, feeder_gaps: Int64Array, district_gap: int) -> None:
        """The gaps are this interval's. A late reading may have moved earlier energy into its deviation."""
        rulings = []
        for ruling in self._rulings:
            gap = district_gap if ruling.feeder is None else int(feeder_gaps[ruling.feeder])
            gap *= bool(self._deliveries.correction_wh[self._list_meters(ruling.feeder)].any())
            rulings.append(replace(ruling, correction_micros=ruling.correction_micros + gap))
        self._rulings = tuple(rulings)

    def _complete_rulings(self) -> None:
        """Once no estimate is left, the gap since a ruling is what that ruling has settled in error.

        A gap that neither reverses the ruling nor came with late readings is a new one, and stays.
        """
        waiting = tuple(ruling for ruling in self._rulings if self._has_estimate(ruling.feeder))
        for ruling in self._rulings:
            if ruling not in waiting:
                limits = (0, min(-ruling.gap_micros, 0), ruling.correction_micros)
                amount = min(max(self._get_unexplained(ruling.feeder), min(limits)), max(limits))
                self._settle_gap(ruling.feeder, ruling.liable_site, amount)
        self._rulings = waiting

    def _has_estimate(self, feeder: int | None) -> bool:
        return bool(self._deliveries.is_awaited[self._list_meters(feeder)].any())

    def _list_meters(self, feeder: int | None) -> list[int]:
        """Return the meters whose difference is the gap of `feeder`, or of the district."""
        topology = self._topology
        if feeder is None:
            return topology.district_meters + topology.grid_sites
        return [*topology.feeder_sites[feeder], topology.site_count + feeder]

    def record_estimates(self, usage: Usage) -> Usage:
        """Keep with this interval's estimates what their corrections will need."""
        price = self._position.prices_micros_per_kwh[ELECTRICITY]
        usage = record_rents(usage, self._interval, self._position)
        return record_terms(
            usage, self._interval, self._deliveries, self._terms, price, *self._estimate_premiums
        )

    def _value_corrections(self) -> tuple[Int64Array, Int64Array]:
        """Return by meter the corrections' value in a feeder's gap, and in the district's."""
        corrections, count = self._deliveries.corrections, len(self._metered_w)
        rows, costs = corrections.estimates, compute_corrected_costs(corrections)
        # The gap was valued without a premium that the correction of a measured interval makes obsolete.
        values = costs.energy_micros + costs.missed_row_micros * (
            (rows[:, [estimates.GAP_PREMIUM]] > 0)
            & (corrections.is_ended & ~corrections.is_measured)[:, None]
        )
        values[:, ELECTRICITY] += rows[:, estimates.GAP_PREMIUM] * corrections.is_measured
        district_values = compute_values(
            QWH_PER_WH * corrections.energy_wh, rows[:, [estimates.DISTRICT_PRICE]]
        )
        return corrections.sum_meters(values, count), corrections.sum_meters(district_values, count)

    def _refund_silent_premiums(self) -> Int64Array:
        """Return by site what it has paid as `silent_premium` for energy that a correction now bills.

        That is the backlog of a retired meter, if its successor's readings were billed first.
        """
        corrections, site_count = self._deliveries.corrections, self._topology.site_count
        values = compute_corrected_costs(corrections).energy_micros.sum(1)
        values = (
            values.clip(0, corrections.estimates[:, estimates.SILENT_PREMIUM]) * corrections.is_unexpected
        )
        refunds = corrections.sum_meters(values, len(self._metered_w))[:site_count]
        for site in np.flatnonzero(refunds).tolist():
            refunds[site] = min(int(refunds[site]), self._funds.paid_silent_premiums_micros.get(site, 0))
        self.post(Posting(LineKind.SILENT_PREMIUM, None, -refunds))
        return refunds

    def _sum_paid_silent_premiums(self) -> dict[int, int]:
        paid, amounts = (
            dict(self._funds.paid_silent_premiums_micros),
            self._lines[LineKind.SILENT_PREMIUM, None],
        )
        for site in np.flatnonzero(amounts).tolist():
            paid[site] = min(paid.get(site, 0) + int(amounts[site]), MAX_COUNTER)
        return paid

    def _charge_silent_sites(
        self, unpaid: Int64Array, losses_wh: Int64Array, is_in_doubt: Mask
    ) -> Int64Array:
        """Return by feeder what silent sites pay of `unpaid`, the gaps that are no longer in doubt.

        Two readings do not show when the energy between them flowed, so a site could draw at a high price
        and withhold those between. The next meter up shows that energy, and the sites without readings of it
        pay for it first.
        `unpaid` and `is_in_doubt` are by feeder, and end with the district, for the sites without one.
        """
        topology, deliveries, feeders = self._topology, self._deliveries, self._feeders
        gaps_wh = np.vstack(
            (self._compute_gaps(deliveries.net_wh) - losses_wh, self._compute_district_gap(deliveries.net_wh))
        )
        gross_wh = np.vstack(
            (self._sum_by_feeder(self._gross_wh), deliveries.gross_wh[topology.district_meters].sum(0))
        )
        tolerance_wh = gross_wh * 2 * topology.parameters.meter_tolerance_ppm // PPM
        excess_w = QWH_PER_WH * (gaps_wh - gaps_wh.clip(-tolerance_wh, tolerance_wh))
        spans_w = topology.connections_w.sum(2)
        values = compute_values(excess_w[feeders].clip(-spans_w, spans_w), self.prices[0]).clip(0).sum(1)
        sites, corrections = slice(len(feeders)), deliveries.corrections
        values *= ~deliveries.is_measured[sites] & self._is_member
        # An estimate's part is owed only once its readings have failed to measure the interval.
        self._estimate_premiums[0, sites] = values * (deliveries.uncovered_ms[sites] > 0)
        owed = corrections.estimates[:, estimates.SILENT_PREMIUM] * (
            corrections.is_ended & ~corrections.is_measured
        )
        # A refund that no readings of the interval support adds to its gap, as does a missed row's premium.
        refunds = (-compute_corrected_costs(corrections).energy_micros).clip(0).sum(1)
        refunds += corrections.estimates[:, estimates.GAP_PREMIUM] * corrections.is_ended
        owed += refunds * corrections.estimates[:, estimates.IS_INTERPOLATED]
        owed = corrections.sum_meters(owed, len(self._metered_w)) + corrections.late_premiums_micros
        values += (owed - self._estimate_premiums[0])[sites] * self._is_member
        values += self._silent_premiums
        charges = np.zeros_like(values)
        for feeder in np.unique(feeders[(values > 0) & (unpaid[feeders] > 0)]).tolist():
            rows = feeders == feeder
            charges[rows] = scale_amounts(values[rows], int(unpaid[feeder]), sum_amounts(values[rows]))
        self.post(Posting(LineKind.SILENT_PREMIUM, None, charges))
        self._silent_premiums = values * is_in_doubt[feeders]
        return self._sum_by_feeder(charges)

    def _compute_rents(self, price: int, power_w: Int64Array) -> Int64Array:
        rents = np.zeros(self._topology.site_count, np.int64)
        for site, rent in self._position.rents.items():
            rents[site] = compute_rent_micros(rent.terms, price, int(power_w[site, ELECTRICITY]))
        return rents

    @staticmethod
    def _compute_feeder_rents(
        power_w: Int64Array, prices: Int64Array, district_prices: Sequence[int]
    ) -> Int64Array:
        rents: Int64Array = compute_values(power_w, prices - np.array(district_prices)).sum(1)
        return rents

    def _share_by_feeder(self, market: int | None, amounts: Int64Array, weights_qwh: Int64Array) -> list[int]:
        rates = list(map(compute_rate, amounts.tolist(), self._sum_by_feeder(weights_qwh).tolist()))
        site_rates = np.array([*rates, 0], np.int64)[self._feeders]
        self.post(Posting(LineKind.FEEDER_LOSS, market, compute_values(weights_qwh, site_rates)))
        return rates

    def _compute_gaps(self, values: Int64Array) -> Int64Array:
        """Return by feeder its check meter's value less its sites'. `values` is by meter."""
        site_count = self._topology.site_count
        return values[site_count:] - self._sum_by_feeder(values[:site_count])

    def _compute_district_gap(self, values: Int64Array) -> Int64Array:
        """Return by market the grid meters' supply less what the others took. `values` is by meter."""
        topology, gaps = self._topology, np.zeros(MARKET_COUNT, np.int64)
        if topology.grid_sites:
            gaps[ELECTRICITY] = -values[topology.district_meters + topology.grid_sites, ELECTRICITY].sum()
        return gaps

    def _sum_by_feeder(self, values: Int64Array) -> Int64Array:
        sums = np.zeros((len(self._unexplained) + 1, *values.shape[1:]), np.int64)
        np.add.at(sums, self._feeders, values)
        return sums[:-1]

    def _compute_inherited_gaps(self) -> Int64Array:
        old = self._funds
        feeder_gaps = np.append(np.minimum(old.unexplained_micros, self._unexplained), 0)[self._feeders]
        district_gap = max(min(old.district_gap_micros, self._district_gap, MAX_COUNTER), 0)
        gaps = np.stack((feeder_gaps, np.full_like(feeder_gaps, district_gap)), 1)
        return np.asarray(gaps.clip(0, old.inherited_gaps_micros))

    def _get_unexplained(self, feeder: int | None) -> int:
        return self._district_gap if feeder is None else int(self._unexplained[feeder])


def _create_mask(length: int, indexes: Iterable[int]) -> Mask:
    mask = np.zeros(length, np.bool_)
    mask[list(indexes)] = True
    return mask

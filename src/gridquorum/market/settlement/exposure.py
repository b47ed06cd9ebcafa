"""What a settled interval adds to each site's undelivered losses, and to what its default would unwind.

Credit counts only the undelivered losses. A default unwinds several times as much of a site's whole loss,
because a bid beyond its need has also moved the price of the energy that it did deliver.

Calls use the provisional runs' exposure. A day's final run replaces it, so a default's charges do not depend
on when the readings arrived.
"""

from collections.abc import Collection, Sequence
from typing import Final, NamedTuple

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.metering.network import MeterNetwork
from gridquorum.market.metering.series import Series
from gridquorum.market.settlement.amounts import compute_values, share_amount, sum_amounts
from gridquorum.market.settlement.charges import GapValues, IntervalCharges
from gridquorum.market.settlement.clearing import Clearing
from gridquorum.market.settlement.pools import sum_by_site
from gridquorum.market.settlement.positions import (
    Position,
    TradingResults,
    assess_trades,
    compute_open_losses,
)
from gridquorum.market.settlement.prices import compute_premiums
from gridquorum.market.settlement.rent import compute_rent_micros, compute_utility_flow_w
from gridquorum.market.settlement.waterfall import Exposure, record_results
from gridquorum.market.topology.feeder_tree import ROOT
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.final_bills import Quality
from gridquorum.protocol.parameters import MeteringParameters
from gridquorum.protocol.units import ELECTRICITY, MARKET_COUNT, QWH_PER_KWH, QWH_PER_WH, Int64Array

# How much of a site's whole loss each unit of its undelivered loss exposes to an unwind.
EXPOSURE_PER_UNDELIVERED_LOSS: Final = 8


class MeteredTrades(NamedTuple):
    """One interval of a provisional or a final run. The arrays are by site, and some then by market."""

    position: Position
    # A result of `Position.spread_prices`.
    prices: Int64Array
    reference_prices: Sequence[int]
    metered_w: Int64Array
    is_unverified: Mask
    charges: IntervalCharges
    withdrawals_micros: Int64Array
    weights_qwh: Int64Array

    def sum_lines(self, kind: LineKind, markets: Collection[int | None]) -> Int64Array:
        postings = (item for item in self.charges.postings if item.market in markets)
        return sum_by_site(postings, len(self.metered_w), kind)


def find_estimated_sites(network: MeterNetwork, energy: Series) -> Mask:
    """Return by site and market whether it has a connection, and readings are missing.

    `energy` is by site and market, as in the next function.
    """
    is_substituted = energy.quality == Quality.SUBSTITUTED
    energy = energy._replace(quality=np.where(is_substituted, Quality.ESTIMATED, energy.quality))
    return np.asarray(energy.is_unmeasured & energy.lacks_readings[:, None] & network.connections_w.any(2))


def compute_weights_qwh(network: MeterNetwork, energy: Series) -> Int64Array:
    """Return by site its draw plus supply if it shares the pools."""
    is_sharing = network.is_member & (energy.quality != Quality.ABSENT).any(1)
    return np.asarray(np.maximum(QWH_PER_WH * energy.gross_wh.sum(1), 1) * is_sharing)


def find_unverified_sites(
    network: MeterNetwork, is_estimated: Mask, gaps: GapValues, is_in_doubt: Mask
) -> Mask:
    """Return by member and market whether its energy is estimated, or may be invented at a scarce price.

    `is_in_doubt` is by node. An estimate explains its own node's gap.
    """
    is_estimated = is_estimated & network.is_member[:, None]
    is_suspect = is_in_doubt & gaps.premiums_micros.any(1)
    is_suspect[network.site_nodes[is_estimated]] = False
    is_suspect[ROOT] = is_in_doubt[ROOT]
    return np.asarray(is_estimated | is_suspect[network.site_nodes] & network.is_member[:, None])


def record_trades(
    topology: Topology, network: MeterNetwork, clearing: Clearing, interval: int, trades: MeteredTrades
) -> Clearing:
    """Move the interval's losses from the open positions to its day."""
    periods = clearing.open_period, *clearing.provisional_days
    mean_qwh = np.sum([item.energy_qwh for item in periods], 0) // max(
        interval - periods[0].first_interval, 1
    )
    *days, day = clearing.provisional_days
    exposure, undelivered_micros = add_exposure(network, topology.parameters, day.exposure, trades, mean_qwh)
    return replace(
        clearing,
        provisional_days=(*days, replace(day, exposure=exposure)),
        settled_losses_micros=clearing.settled_losses_micros + undelivered_micros,
        open_losses_micros=clearing.open_losses_micros - compute_open_losses(topology, [trades.position]),
    )


def add_exposure(
    network: MeterNetwork,
    parameters: MeteringParameters,
    exposure: Exposure,
    trades: MeteredTrades,
    mean_qwh: Int64Array,
) -> tuple[Exposure, Int64Array]:
    """Also return by site its undelivered losses. `mean_qwh` is its recent weight per interval."""
    position, metered_w, is_unverified = trades.position, trades.metered_w, trades.is_unverified
    prices, district_prices = trades.prices[0], np.array(position.prices_micros_per_kwh)
    delivered_w, withdrawal_micros = metered_w * ~is_unverified, trades.withdrawals_micros
    transfers_micros = _compute_rent_transfers(trades, prices, district_prices, mean_qwh)
    results = assess_trades(position, trades.prices, delivered_w, transfers_micros)
    undelivered_micros = results.undelivered_losses_micros + withdrawal_micros.clip(0)
    results = _assess_overbids(trades, prices, delivered_w, transfers_micros, -withdrawal_micros.clip(0))
    refundable_micros, adder = results.overpayments_micros, parameters.deviation_adder_micros_per_kwh
    if (premiums := compute_premiums(prices, trades.reference_prices, adder)).any():
        # A phantom bid may have set the last prices, so the trades are also valued at the reference prices.
        missed_micros = trades.sum_lines(LineKind.MISSED_ROW, range(MARKET_COUNT))
        unverified_micros = compute_values(metered_w * is_unverified, premiums).clip(0).sum(1)
        forfeited_micros = missed_micros + unverified_micros
        undelivered_micros = undelivered_micros + forfeited_micros
        district_prices -= compute_premiums(district_prices, trades.reference_prices, adder)
        prices = prices - premiums
        transfers_micros = _compute_rent_transfers(
            trades, prices, district_prices, mean_qwh, sum_amounts(forfeited_micros)
        )
        own_micros = -missed_micros - compute_values(metered_w - position.power_w, premiums).sum(1)
        results = _combine_results(
            results, _assess_overbids(trades, prices, delivered_w, transfers_micros, own_micros)
        )
    results = results._replace(gains_micros=_deduct_import_costs(position, results.gains_micros))
    # A compensated supplier may be the partner of a site that will not pay, and so may a buyer. As an
    # overpayment, the compensation does not dilute what a buyer gives back.
    compensations_micros = (-withdrawal_micros).clip(0)
    results = results._replace(
        gains_micros=results.gains_micros + compensations_micros,
        overpayments_micros=results.overpayments_micros + compensations_micros,
    )
    has_account = np.arange(network.site_count) != network.shared_limit_site
    results = TradingResults._make(item * has_account for item in results)
    return record_results(exposure, results, refundable_micros * has_account), undelivered_micros


def _compute_rent_transfers(
    trades: MeteredTrades,
    prices: Int64Array,
    district_prices: Int64Array,
    mean_qwh: Int64Array,
    premium_micros: int = 0,
) -> Int64Array:
    """Return what each site receives of the rents beyond those of trading all energy at these prices.

    The members also share `premium_micros`, as far as it does not cover a feeder's negative rent. Rent
    returns by the whole day's energy, so a site that the price has curtailed counts with its `mean_qwh`.
    """
    metered_w, rents_micros = trades.metered_w, trades.sum_lines(LineKind.RENT, (ELECTRICITY,))
    for site, rent in trades.position.rents.items():
        price, power_w = int(district_prices[ELECTRICITY]), int(metered_w[site, ELECTRICITY])
        rents_micros[site] -= compute_rent_micros(rent.terms, price, power_w)
    surplus_micros = premium_micros + trades.charges.feeder_surplus_micros
    surplus_micros -= sum_amounts(compute_values(metered_w, prices - district_prices).sum(1))
    # Rent that a feeder or the connection could have earned at the last price is no member's loss.
    shares_micros = share_amount(
        max(sum_amounts(rents_micros) + max(surplus_micros, 0), 0),
        np.maximum(mean_qwh, trades.weights_qwh) * (trades.weights_qwh > 0),
    )
    return shares_micros - rents_micros - trades.sum_lines(LineKind.FEEDER_SHORTFALL, (None,))


def _deduct_import_costs(position: Position, gains_micros: Int64Array) -> Int64Array:
    """A grid connection imports at its tariff, so it gains nothing where a shift lowers the price."""
    gains_micros, price = gains_micros.copy(), position.prices_micros_per_kwh[ELECTRICITY]
    for site, rent in position.rents.items():
        import_w = compute_utility_flow_w(rent.terms, min(int(position.power_w[site, ELECTRICITY]), 0))
        cost_micros = import_w * max(rent.terms.import_price - price, 0) // QWH_PER_KWH
        gains_micros[site] = max(int(gains_micros[site]) - cost_micros, 0)
    return gains_micros


def _assess_overbids(
    trades: MeteredTrades,
    prices: Int64Array,
    delivered_w: Int64Array,
    shares_micros: Int64Array,
    own_micros: Int64Array | int = 0,
) -> TradingResults:
    """Value the position at `prices`, and count up to the whole loss of a site that overbid as undelivered.

    Delivered energy counts as traded at the first price. At the highest, a load that was bought cheaply
    would hide the losses of later round trips.
    """
    position, transfers_micros = trades.position, shares_micros + own_micros
    first_prices = np.clip(position.first_prices, *trades.prices[1:])
    prices = np.stack((prices, first_prices, first_prices))
    gains_micros, _, overpayments_micros = assess_trades(position, prices, delivered_w, transfers_micros)
    _, losses_micros, _ = assess_trades(position, prices, np.zeros_like(delivered_w), transfers_micros)
    # A share of the rent that the site's own bid has caused would hide that it overbid.
    _, undelivered_micros, _ = assess_trades(
        position, prices, delivered_w, own_micros + shares_micros.clip(max=0)
    )
    exposed_micros = np.minimum(EXPOSURE_PER_UNDELIVERED_LOSS * undelivered_micros, losses_micros)
    return TradingResults(
        gains_micros, exposed_micros, np.minimum(overpayments_micros, losses_micros - exposed_micros)
    )


def _combine_results(last: TradingResults, reference: TradingResults) -> TradingResults:
    """Either price may be the true one. In a real shortage, only the last one shows a partner's gain."""
    last_gains_micros = np.minimum(last.gains_micros, sum_amounts(last.undelivered_losses_micros))
    return TradingResults(
        np.maximum(last_gains_micros, reference.gains_micros),
        np.maximum(last.undelivered_losses_micros, reference.undelivered_losses_micros),
        np.maximum(last.overpayments_micros, reference.overpayments_micros),
    )

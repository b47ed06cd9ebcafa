"""What a settled interval adds to each site's undelivered losses, and to what its default would unwind.

Credit counts only the undelivered losses. A default unwinds several times as much of a site's whole loss,
because a bid beyond its need has also moved the price of the energy that it did deliver.
"""

from collections.abc import Sequence
from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.settlement.amounts import compute_values, sum_amounts
from gridquorum.market.settlement.bills import Draft
from gridquorum.market.settlement.clearing import Clearing
from gridquorum.market.settlement.positions import (
    Position,
    TradingResults,
    assess_trades,
    compute_open_losses,
)
from gridquorum.market.settlement.prices import compute_premiums
from gridquorum.market.settlement.rent import compute_utility_flow_w
from gridquorum.market.settlement.waterfall import record_results
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.units import ELECTRICITY, QWH_PER_KWH, Int64Array

# How much of a site's whole loss each unit of its undelivered loss exposes to an unwind.
EXPOSURE_PER_UNDELIVERED_LOSS: Final = 8


def record_trades(
    topology: Topology,
    clearing: Clearing,
    interval: int,
    position: Position,
    metered_w: Int64Array,
    draft: Draft,
    reference_prices: Sequence[int],
) -> Clearing:
    """Move the interval's losses from the open positions to the billing period."""
    is_unverified, district_prices = draft.is_unverified[:, None], np.array(position.prices_micros_per_kwh)
    prices, delivered_w, period = draft.prices[0], metered_w * ~is_unverified, clearing.open_period
    mean_qwh = period.energy_qwh // max(interval - period.first_interval, 1)
    transfers_micros = draft.compute_rent_transfers(prices, district_prices.tolist(), mean_qwh)
    results = assess_trades(position, draft.prices, delivered_w, transfers_micros)
    withdrawal_micros = draft.sum_lines(LineKind.WITHDRAWN_SUPPLY)
    undelivered_micros = results.undelivered_losses_micros + withdrawal_micros.clip(0)
    results = _assess_overbids(
        position, draft, prices, delivered_w, transfers_micros, -withdrawal_micros.clip(0)
    )
    refundable_micros = results.overpayments_micros
    if draft.premiums.any():
        # A phantom bid may have set the last prices, so the trades are also valued at the reference prices.
        missed_micros = draft.sum_lines(LineKind.MISSED_ROW)
        unverified_micros = compute_values(metered_w * is_unverified, draft.premiums).clip(0).sum(1)
        forfeited_micros = missed_micros + unverified_micros
        undelivered_micros = undelivered_micros + forfeited_micros
        adder = topology.parameters.deviation_adder_micros_per_kwh
        district_prices -= compute_premiums(district_prices, reference_prices, adder)
        prices = prices - draft.premiums
        transfers_micros = draft.compute_rent_transfers(
            prices, district_prices.tolist(), mean_qwh, sum_amounts(forfeited_micros)
        )
        own_micros = -missed_micros - compute_values(metered_w - position.power_w, draft.premiums).sum(1)
        results = _combine_results(
            results, _assess_overbids(position, draft, prices, delivered_w, transfers_micros, own_micros)
        )
    results = results._replace(gains_micros=_deduct_import_costs(position, results.gains_micros))
    # A compensated supplier may be the partner of a site that will not pay, and so may a buyer. As an
    # overpayment, the compensation does not dilute what a buyer gives back.
    compensations_micros = (-withdrawal_micros).clip(0)
    results = results._replace(
        gains_micros=results.gains_micros + compensations_micros,
        overpayments_micros=results.overpayments_micros + compensations_micros,
    )
    return replace(
        clearing,
        open_period=replace(period, exposure=record_results(period.exposure, results, refundable_micros)),
        settled_losses_micros=clearing.settled_losses_micros + undelivered_micros,
        open_losses_micros=clearing.open_losses_micros - compute_open_losses(topology, [position]),
    )


def _deduct_import_costs(position: Position, gains_micros: Int64Array) -> Int64Array:
    """A grid connection imports at its tariff, so it gains nothing where a shift lowers the price."""
    gains_micros, price = gains_micros.copy(), position.prices_micros_per_kwh[ELECTRICITY]
    for site, rent in position.rents.items():
        import_w = compute_utility_flow_w(rent.terms, min(int(position.power_w[site, ELECTRICITY]), 0))
        cost_micros = import_w * max(rent.terms.import_price - price, 0) // QWH_PER_KWH
        gains_micros[site] = max(int(gains_micros[site]) - cost_micros, 0)
    return gains_micros


def _assess_overbids(
    position: Position,
    draft: Draft,
    prices: Int64Array,
    delivered_w: Int64Array,
    shares_micros: Int64Array,
    own_micros: Int64Array | int = 0,
) -> TradingResults:
    """Value the position at `prices`, and count up to the whole loss of a site that overbid as undelivered.

    Delivered energy counts as traded at the first price. At the highest, a load that was bought cheaply
    would hide the losses of later round trips.
    """
    transfers_micros = shares_micros + own_micros
    first_prices = np.clip(position.first_prices, *draft.prices[1:])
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

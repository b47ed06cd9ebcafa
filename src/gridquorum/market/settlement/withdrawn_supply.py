"""What a site pays if supply that its meter has never shown keeps a price low, and is then withdrawn.

The buyers keep the price at which they bought, and any of them may be the site's partner. So the site pays
its share of what they gained, which goes to the suppliers that sold too cheaply.
"""

from collections.abc import Mapping
from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arithmetic import PPM
from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.schedule import Plan
from gridquorum.market.credit.late_supply import compute_late_supply
from gridquorum.market.credit.ranges import MARGIN_PERCENT, SUPPLY, Credit
from gridquorum.market.settlement.amounts import compute_values, scale_amounts, sum_amounts
from gridquorum.market.settlement.positions import Position, SupplyWithdrawal
from gridquorum.market.settlement.prices import get_scarcity_cap
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.units import QWH_PER_KWH, Int64Array

# Keeps a record within 64 bits.
MAX_AMOUNT_MICROS: Final = 1 << 56
# The most that a device supplies in one market per watt that it draws in the other.
MAX_CONVERSION_FACTOR: Final = 8


def record_withdrawals(
    topology: Topology, credit: Credit, plan: Plan, old: Mapping[int, Position], new: Mapping[int, Position]
) -> dict[int, Position]:
    """Return `new`, which `plan` has made of `old`, with the withdrawals that have raised a scarce price."""
    cap, positions = get_scarcity_cap(topology.members.parameters.billing), dict(new)
    intervals = [
        key for key, item in new.items() if old.get(key, item) is not item and _find_max_price(item) >= cap
    ]
    if not intervals:
        return positions
    gross_w = net_w = np.zeros_like(credit.envelope_w[..., SUPPLY])
    for interval in intervals:
        change_w = (new[interval].power_w - old[interval].power_w) * (
            new[interval].spread_prices(topology.tree)[0] >= cap
        )
        gross_w, net_w = gross_w + change_w.clip(0), net_w + change_w
    shown_w = _compute_shown_supply(topology, credit.envelope_w)
    if plan.is_cut is not None:
        # These sites still bid all that they may, so the ledger has withdrawn their supply.
        net_w[[site for site in plan.curtailed_sites if plan.is_cut[site].any()]] = 0
    for interval in intervals:
        old_w, records = (
            old[interval].power_w,
            {(item.site, item.market): item for item in new[interval].withdrawals},
        )
        old_prices, prices = (item[interval].spread_prices(topology.tree)[0] for item in (old, new))
        # A higher price makes no site draw more in that market, so each rise has helped to cause it.
        change_w = new[interval].power_w - old_w
        rise_w = change_w.clip(0) * find_scarce_price_rises(topology, old[interval], new[interval])
        # A heat pump that gives up scarce electricity only follows that price.
        explained_w = MAX_CONVERSION_FACTOR * np.minimum(-change_w, old_w).clip(0) * (prices >= cap)
        late_w = compute_late_supply(credit, interval, old_w)
        unproven_w = (np.minimum(rise_w - explained_w[:, ::-1], -old_w - shown_w) - late_w) * (net_w > 0)
        for site, market in np.argwhere(unproven_w > 0).tolist():
            is_in_zone = prices[:, market] == prices[site, market]
            # A store that moves its supply to another scarce interval withdraws nothing.
            power_w = int(unproven_w[site, market]) * int(net_w[site, market]) // int(gross_w[site, market])
            share_ppm = PPM * power_w // int(rise_w[is_in_zone, market].sum())
            bought_qwh = int(old_w[is_in_zone, market].clip(0).sum()) * share_ppm // PPM
            amount_micros = bought_qwh * int(prices[site, market] - old_prices[site, market]) // QWH_PER_KWH
            last = records.get((site, market), SupplyWithdrawal(site, market, 0, 0, 0))
            records[site, market] = SupplyWithdrawal(
                site,
                market,
                max(last.sold_w, -int(old_w[site, market] + late_w[site, market])),
                max(last.share_ppm, share_ppm),
                min(last.amount_micros + amount_micros, MAX_AMOUNT_MICROS),
            )
        positions[interval] = replace(new[interval], withdrawals=tuple(records.values()))
    return positions


def find_scarce_price_rises(topology: Topology, old: Position, new: Position) -> Mask:
    """Return by site and market whether the price has risen to a scarce one."""
    old_prices, prices = (item.spread_prices(topology.tree)[0] for item in (old, new))
    cap = get_scarcity_cap(topology.members.parameters.billing)
    return np.asarray((prices > old_prices) & (prices >= cap))


def compute_withdrawal_lines(
    topology: Topology, credit: Credit, position: Position, prices: Int64Array, metered_w: Int64Array
) -> Int64Array:
    """Return by site the charges, less the compensations. The rest is rent that the members have lost.

    `credit` includes the interval, and `prices` is a result of `Position.spread_prices`.
    """
    amounts_micros = np.zeros(topology.site_count, np.int64)
    if not position.withdrawals:
        return amounts_micros
    shown_w = _compute_shown_supply(topology, credit.envelope_w)
    results_micros = compute_values(position.power_w, prices[0]) - position.traded_micros
    undersold_micros = np.minimum(
        -results_micros, compute_values((-metered_w).clip(0), prices[0] - prices[1])
    )
    undersold_micros[topology.grid_sites] = 0
    for market in sorted({item.market for item in position.withdrawals}):
        # If the price has fallen again, nobody has gained.
        gains_micros, charges_micros = (
            sum_amounts(results_micros[:, market].clip(0)),
            np.zeros_like(amounts_micros),
        )
        for item in position.withdrawals:
            if item.market == market and item.sold_w > shown_w[item.site, market]:
                charges_micros[item.site] = min(item.amount_micros, gains_micros * item.share_ppm // PPM)
        charges_micros = scale_amounts(charges_micros, gains_micros, sum_amounts(charges_micros))
        losses_micros = undersold_micros[:, market].clip(0) * (charges_micros == 0)
        total_micros = max(gains_micros, sum_amounts(losses_micros))
        amounts_micros += charges_micros - scale_amounts(
            losses_micros, sum_amounts(charges_micros), total_micros
        )
    return amounts_micros


def _compute_shown_supply(topology: Topology, envelope_w: Int64Array) -> Int64Array:
    # Unlike a metered range, it has no share of the connection, which a shell can make as large as it likes.
    shown_w = envelope_w[..., SUPPLY] * (100 + MARGIN_PERCENT) // 100
    shown_w[topology.grid_sites] = topology.connections_w[topology.grid_sites, :, SUPPLY]
    return shown_w


def _find_max_price(position: Position) -> int:
    feeder_prices = (item.prices_micros_per_kwh for item in position.feeders.values())
    return max(map(max, (position.prices_micros_per_kwh, *feeder_prices)))

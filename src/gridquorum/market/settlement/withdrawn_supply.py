"""What a site pays if supply that its meter has never shown keeps a price low, and is then withdrawn.

The buyers keep the price at which they bought, and any of them may be the site's partner. So the site pays
its share of what they gained, which goes to the suppliers that sold too cheaply.

An interval is judged once, by comparing its last plan with a *baseline*: the last plan whose price was not
scarce. Supply that was sold only at a scarce price has the plan of that sale as a second baseline.
"""

from collections.abc import Mapping
from typing import Final, NamedTuple

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arithmetic import PPM
from gridquorum.market.core.packed_tables import PackedTable, pack_table, read_rows
from gridquorum.market.core.postings import Posting
from gridquorum.market.core.schedule import Plan
from gridquorum.market.credit.ranges import MARGIN_PERCENT
from gridquorum.market.metering.network import MeterNetwork
from gridquorum.market.settlement.amounts import compute_values, scale_amounts, sum_amounts
from gridquorum.market.settlement.interval_terms import IntervalTerms
from gridquorum.market.settlement.positions import Position
from gridquorum.market.settlement.prices import get_scarcity_cap
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.units import MARKET_COUNT, QWH_PER_KWH, Int64Array

# The most that a device supplies in one market per watt that it draws in the other.
MAX_CONVERSION_FACTOR: Final = 8


class Baselines(NamedTuple):
    """By site and market. Where the price is not scarce, they equal the last plan."""

    ordinary_w: Int64Array
    ordinary_prices: Int64Array
    # The site's lowest row since then, and the price of that plan.
    sold_w: Int64Array
    sale_prices: Int64Array
    # Nonzero if the ledger has cut the row since then, and the supply that the cut has left.
    is_cut: Int64Array
    uncut_w: Int64Array


def record_baselines(
    topology: Topology, plan: Plan, old: Mapping[int, Position], new: Mapping[int, Position]
) -> dict[int, Position]:
    """Return `new`, which `plan` has made of `old`, with the baselines of its scarce intervals."""
    cap, positions = get_scarcity_cap(topology.members.parameters.billing), dict(new)
    changed = [key for key, item in new.items() if old.get(key, item) is not item]
    positions |= {key: replace(new[key], baselines=None) for key in changed if new[key].baselines}
    prices = {
        key: new[key].spread_prices(topology.tree)[0] for key in changed if _find_max_price(new[key]) >= cap
    }
    changes_w = {key: (new[key].power_w - old[key].power_w) * (item >= cap) for key, item in prices.items()}
    gross_w = net_w = np.zeros((topology.site_count, MARKET_COUNT), np.int64)
    for change_w in changes_w.values():
        gross_w, net_w = gross_w + change_w.clip(0), net_w + change_w
    # A store that moves its supply to another scarce interval withdraws nothing.
    moved_ppm = PPM - PPM * net_w.clip(0) // gross_w.clip(1)
    is_cut = np.zeros((topology.site_count, 1), np.bool_)
    if plan.is_cut is not None:
        is_cut[[site for site in plan.curtailed_sites if plan.is_cut[site].any()]] = True
    for key, change_w in changes_w.items():
        old_w, power_w = old[key].power_w, new[key].power_w
        old_prices = old[key].spread_prices(topology.tree)[0]
        last = _create_baselines(old_w, old_prices)
        if (table := old[key].baselines) is not None:
            last = Baselines._make(np.where(old_prices >= cap, _unpack_baselines(table, old_w), last))
        # A heat pump that gives up scarce electricity only follows that price.
        converted_w = MAX_CONVERSION_FACTOR * np.minimum(-change_w, old_w).clip(0)[:, ::-1]
        excused_w = (change_w * moved_ppm // PPM + converted_w).clip(0, change_w.clip(0))
        is_cut_now = is_cut & (change_w > 0)
        baselines = Baselines(
            last.ordinary_w + np.minimum(excused_w, (power_w - last.ordinary_w).clip(0)),
            last.ordinary_prices,
            np.minimum(last.sold_w + excused_w, power_w),
            np.where(power_w < last.sold_w, prices[key], last.sale_prices),
            last.is_cut | is_cut_now,
            np.where(is_cut_now, (-power_w).clip(0), last.uncut_w),
        )
        values = np.where(prices[key] >= cap, baselines, _create_baselines(power_w, prices[key]))
        positions[key] = replace(new[key], baselines=_pack_baselines(Baselines._make(values), power_w))
    return positions


def charge_withdrawals(
    network: MeterNetwork, terms: IntervalTerms, max_supply_w: Int64Array, metered_w: Int64Array
) -> Posting:
    """Return the charges, less the compensations. The rest is rent that the members have lost.

    `max_supply_w` is by site and market: the most that its meter has measured, up to this interval.
    """
    amounts_micros = np.zeros(network.site_count, np.int64)
    if (table := terms.position.baselines) is None:
        return Posting(LineKind.WITHDRAWN_SUPPLY, None, amounts_micros)
    position = terms.load_position(network.site_count)
    prices, lowest_prices, _ = position.spread_prices(network.tree)
    results_micros = read_rows(terms.gains_micros, np.arange(network.site_count))
    # If the price has fallen again, nobody has gained.
    gains_micros = list(map(sum_amounts, results_micros.clip(0).T))
    baselines = _unpack_baselines(table, position.power_w)
    # Unlike a metered range, this has no share of the connection, whose size a shell chooses.
    shown_w = max_supply_w * (100 + MARGIN_PERCENT) // 100
    # A plant cannot show more than its row, so one that follows a cut row is real. One that withdraws even
    # that row would have withdrawn the rest without the cut.
    kept_w = np.minimum(shown_w, (-position.power_w).clip(0) * (100 + MARGIN_PERCENT) // 100)
    is_exempt = ~network.is_member[:, None] | (baselines.is_cut > 0) & (kept_w >= baselines.uncut_w)
    charges_micros = np.zeros_like(results_micros)
    for base_w, base_prices, is_counted in (
        (baselines.ordinary_w, baselines.ordinary_prices, True),
        (baselines.sold_w, baselines.sale_prices, baselines.sold_w < baselines.ordinary_w.clip(max=0)),
    ):
        # A higher price makes no site draw more in that market, so each rise has helped to cause it.
        rises_w = (position.power_w - base_w).clip(0) * (is_counted & (prices > base_prices))
        unproven_w = np.minimum(rises_w, -base_w - shown_w) * ~is_exempt
        for site, market in np.argwhere(unproven_w > 0).tolist():
            is_in_zone = prices[:, market] == prices[site, market]
            share_ppm = PPM * int(unproven_w[site, market]) // int(rises_w[is_in_zone, market].sum())
            bought_qwh = int(baselines.ordinary_w[is_in_zone, market].clip(0).sum())
            saved_micros = bought_qwh * int(prices[site, market] - base_prices[site, market]) // QWH_PER_KWH
            amount_micros = min(saved_micros, gains_micros[market]) * share_ppm // PPM
            charges_micros[site, market] = max(charges_micros[site, market], amount_micros)
    undersold_micros = np.minimum(
        -results_micros, compute_values((-metered_w).clip(0), prices - lowest_prices)
    )
    losses_micros = undersold_micros.clip(0) * (network.is_member[:, None] & (charges_micros == 0))
    for market, total_micros in enumerate(gains_micros):
        paid_micros = scale_amounts(
            charges_micros[:, market], total_micros, sum_amounts(charges_micros[:, market])
        )
        claimed_micros = max(total_micros, sum_amounts(losses_micros[:, market]))
        amounts_micros += paid_micros
        amounts_micros -= scale_amounts(losses_micros[:, market], sum_amounts(paid_micros), claimed_micros)
    return Posting(LineKind.WITHDRAWN_SUPPLY, None, amounts_micros)


def _create_baselines(power_w: Int64Array, prices: Int64Array) -> Baselines:
    return Baselines(power_w, prices, power_w, prices, 0 * power_w, 0 * power_w)


def _pack_baselines(baselines: Baselines, power_w: Int64Array) -> PackedTable:
    """The rows count from `power_w`, so the cancelled part of a late correction withdraws nothing."""
    return pack_table(np.hstack(_shift_rows(baselines, -power_w)))


def _unpack_baselines(table: PackedTable, power_w: Int64Array) -> Baselines:
    columns = np.hsplit(read_rows(table, np.arange(len(power_w))), len(Baselines._fields))
    return _shift_rows(Baselines._make(columns), power_w)


def _shift_rows(baselines: Baselines, shift_w: Int64Array) -> Baselines:
    return baselines._replace(ordinary_w=baselines.ordinary_w + shift_w, sold_w=baselines.sold_w + shift_w)


def _find_max_price(position: Position) -> int:
    feeder_prices = (item.prices_micros_per_kwh for item in position.feeders.values())
    return max(map(max, (position.prices_micros_per_kwh, *feeder_prices)))

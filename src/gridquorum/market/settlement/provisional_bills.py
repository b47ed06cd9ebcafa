"""Writes an interval's provisional bills, with all terms that a site needs to recompute its own."""

from collections.abc import Sequence
from itertools import repeat

import numpy as np

from gridquorum.market.core.postings import Posting
from gridquorum.market.metering.billed_meters import describe_meters
from gridquorum.market.settlement import clearing as clearing_rules
from gridquorum.market.settlement.billing import BillingInput
from gridquorum.market.settlement.charges import find_bound_sites
from gridquorum.market.settlement.interval_terms import find_site_zones
from gridquorum.market.settlement.open_days import OpenDays
from gridquorum.market.settlement.pools import sum_postings
from gridquorum.market.settlement.positions import FeederTrades, Position
from gridquorum.market.settlement.provisional_run import get_window
from gridquorum.market.settlement.settlement import Settlement
from gridquorum.market.topology.feeder_tree import FeederTree
from gridquorum.market.topology.limit_flows import apply_net_sum
from gridquorum.protocol.billed_meters import BilledMeter
from gridquorum.protocol.bills import Baseline, Bill, BillsSummary, FeederPrices, Line
from gridquorum.protocol.final_bills import Quality
from gridquorum.protocol.units import HORIZON, MARKET_COUNT


def create_summary(inputs: BillingInput, old: Settlement, postings: Sequence[Posting]) -> BillsSummary:
    """`old` precedes `bill_interval`, which has returned `postings`."""
    topology, _, position, terms, run = inputs
    interval, cap = old.unsettled_interval, topology.members.parameters.billing.price_cap_micros_per_kwh
    net_wh = run.observation.energy.net_wh
    metered_wh = apply_net_sum(topology, net_wh[topology.member_sites].clip(0).sum(0), net_wh)
    return BillsSummary(
        interval,
        old.bills.height if old.bills else 0,
        position.prices_micros_per_kwh,
        feeder_payments_micros=(),
        escrow_payment_micros=0,
        balancing_payment_micros=-sum_postings(postings),
        scheduled_draw_w=tuple(apply_net_sum(topology, np.array(position.draw_w), position.power_w).tolist()),
        metered_draw_wh=tuple(metered_wh.tolist()),
        shift_w=position.shift_w,
        loss_rates_micros_per_kwh=(),
        balancing_rate_micros_per_kwh=0,
        shadow_prices_micros_per_kwh=position.shadow_prices,
        price_caps_micros_per_kwh=tuple(item or cap for item in position.price_caps),
        is_unplanned=interval not in old.positions,
        payment_batch_number=old.clearing.batch_number,
        reference_prices_micros_per_kwh=terms.reference_prices,
        feeder_caps_micros_per_kwh=tuple(
            (feeder, item.price_caps) for feeder, item in position.feeders.items() if any(item.price_caps)
        ),
        is_fee_waived=position.is_fee_waived,
        is_provisional=True,
    )


def write_bills(
    inputs: BillingInput,
    old: Settlement,
    settlement: Settlement,
    postings: Sequence[Posting],
    salts: Sequence[bytes],
) -> list[Bill]:
    """`settlement` and `postings` are results of `bill_interval`."""
    topology, network, position, _, run = inputs
    site_count, clearing = topology.site_count, settlement.clearing
    cut_markets: list[tuple[int, ...]] = [()] * site_count
    for market, sites in enumerate(position.cut_sites):
        for site in sites:
            cut_markets[site] += (market,)
    energy = run.observation.energy
    extrapolated_ms = (energy.extrapolated_ms * (energy.quality == Quality.MEASURED))[:site_count]
    extrapolated_sites = np.flatnonzero(extrapolated_ms.any(1)).tolist()
    by_site_ms = {site: tuple(extrapolated_ms[site].tolist()) for site in extrapolated_sites}
    bills = map(
        Bill,
        range(site_count),
        repeat(settlement.unsettled_interval - 1),
        map(tuple, position.power_w.tolist()),
        map(tuple, energy.net_wh[:site_count].tolist()),
        repeat((0,) * MARKET_COUNT),
        np.asarray(run.is_estimated.any(1)).tolist(),
        _list_lines(postings, site_count),
        repeat(0),
        clearing.deposits_micros.tolist(),
        salts,
        clearing_rules.list_accounts(clearing),
        _list_feeder_prices(position, topology.tree),
        repeat(0),
        find_bound_sites(network, position).tolist(),
        cut_markets,
        run.is_blackout.tolist(),
        map(_describe_due_meters(old.days, site_count).get, range(site_count)),
        map(by_site_ms.get, range(site_count), repeat(())),
        _list_baselines(old.baseline_positions.get(old.unsettled_interval), site_count),
    )
    return list(bills)


def _list_baselines(position: Position | None, site_count: int) -> list[Baseline | None]:
    if position is None:
        return [None] * site_count
    return [Baseline(tuple(row_w), position.prices_micros_per_kwh) for row_w in position.power_w.tolist()]


def _list_feeder_prices(position: Position, tree: FeederTree) -> list[FeederPrices | None]:
    """Return by site its prices, if they are not the district's."""
    zones: list[Position | FeederTrades] = [position, *position.feeders.values()]
    site_zones = list(map(tuple, find_site_zones(position, tree).tolist()))
    district_prices, prices_by_zones = (
        FeederPrices(position.prices_micros_per_kwh, position.shadow_prices),
        {},
    )
    for indexes in set(site_zones):
        prices = FeederPrices(
            tuple(zones[index].prices_micros_per_kwh[market] for market, index in enumerate(indexes)),
            tuple(zones[index].shadow_prices[market] for market, index in enumerate(indexes)),
        )
        prices_by_zones[indexes] = None if prices == district_prices else prices
    return list(map(prices_by_zones.get, site_zones))


def _describe_due_meters(days: OpenDays, site_count: int) -> dict[int, tuple[BilledMeter, ...]]:
    """The sites take turns with their daily copy, which spreads the work over the intervals."""
    interval, sites = days.next_interval, np.arange(site_count)
    is_due = (sites % HORIZON == interval % HORIZON) | (interval == days.first_open_interval)
    is_due |= np.isin(sites, days.installations.sites[list(days.changed_installations)])
    start_ms = get_window(interval).start_ms
    meters = describe_meters(days.installations, days.history.meters.anchors, start_ms, sites[is_due])
    return {site: tuple(meters[site]) for site in sites[is_due].tolist()}


def _list_lines(postings: Sequence[Posting], site_count: int) -> list[tuple[Line, ...]]:
    """Return each site's lines, without those of amount 0."""
    if not postings:
        return [()] * site_count
    amounts_micros = np.stack([posting.amounts_micros for posting in postings], 1)
    is_billed = amounts_micros != 0
    kinds, markets = np.array([posting[:2] for posting in postings], object)[
        is_billed.nonzero()[1]
    ].T.tolist()
    lines = tuple(map(Line, kinds, markets, amounts_micros[is_billed].tolist()))
    ends = is_billed.sum(1).cumsum().tolist()
    return [lines[start:end] for start, end in zip([0, *ends], ends, strict=False)]

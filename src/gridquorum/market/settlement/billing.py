"""Bills one interval provisionally, in the order in which its money moves, and updates each site's credit."""

from itertools import count, takewhile
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.postings import Posting
from gridquorum.market.credit.cases import list_gap_nodes
from gridquorum.market.credit.credit import CreditState
from gridquorum.market.credit.ranges import SUPPLY, record_deliveries, suspend_credit
from gridquorum.market.metering.network import MeterNetwork
from gridquorum.market.settlement import clearing as clearing_rules
from gridquorum.market.settlement.adjustments import post_adjustments
from gridquorum.market.settlement.charges import value_gaps
from gridquorum.market.settlement.exposure import MeteredTrades, find_unverified_sites, record_trades
from gridquorum.market.settlement.failed_solves import charge_claims
from gridquorum.market.settlement.interval_terms import (
    IntervalTerms,
    freeze_claim,
    freeze_limit,
    freeze_terms,
    list_gap_rulings,
    list_liable_cases,
)
from gridquorum.market.settlement.late_corrections import cancel_late_trade
from gridquorum.market.settlement.open_days import record_interval
from gridquorum.market.settlement.payout_blocks import (
    block_payouts,
    block_released_collateral,
    find_released_sites,
)
from gridquorum.market.settlement.peak_charges import record_peaks
from gridquorum.market.settlement.penalties import post_penalties, post_surcharges
from gridquorum.market.settlement.pools import merge_postings, remove_limit_lines, sum_by_site
from gridquorum.market.settlement.positions import Position, create_empty_position
from gridquorum.market.settlement.prices import get_reference_prices, get_usual_prices, record_prices
from gridquorum.market.settlement.provisional_run import ProvisionalRun
from gridquorum.market.settlement.settlement import Settlement, update_collateral
from gridquorum.market.settlement.slow_registers import bound_lagged_deliveries
from gridquorum.market.settlement.uncertified_trades import list_last_denials
from gridquorum.market.settlement.utility_invoices import post_invoices
from gridquorum.market.settlement.withdrawn_supply import charge_withdrawals
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.units import QWH_PER_WH


class BillingInput(NamedTuple):
    """The oldest unsettled interval. `topology` and `network` have the parameters at its end."""

    topology: Topology
    network: MeterNetwork
    position: Position
    terms: IntervalTerms
    run: ProvisionalRun


def get_position(topology: Topology, settlement: Settlement) -> Position:
    """Return the position of the oldest unsettled interval; an empty one if no plan has covered it."""
    interval = settlement.unsettled_interval
    if interval in settlement.positions:
        return cancel_late_trade(topology.tree, settlement.positions[interval])
    return create_empty_position(
        topology.site_count, get_usual_prices(topology.members.parameters, settlement.price_history, interval)
    )


def freeze_interval(
    topology: Topology,
    network: MeterNetwork,
    settlement: Settlement,
    credit: CreditState,
    position: Position,
    height: int,
) -> IntervalTerms:
    """Return the terms of the oldest unsettled interval, which has `position`."""
    interval, parameters = settlement.unsettled_interval, topology.members.parameters
    departed_sites = topology.get_departed_sites(interval) - {topology.shared_limit_site}
    import_prices = [
        rent.terms.import_price for site, rent in position.rents.items() if site not in departed_sites
    ]
    later_intervals = takewhile(settlement.positions.__contains__, count(interval + 1))
    positions = position, *(settlement.positions[item] for item in later_intervals)
    planned_prices = [item.prices_micros_per_kwh for item in positions]
    reference_prices = get_reference_prices(
        parameters, settlement.price_history, interval, planned_prices, import_prices
    )
    redispatch, cap = credit.ranges.redispatches.get(interval), parameters.billing.price_cap_micros_per_kwh
    claims = [item for item in credit.claims if item.interval == interval]
    return freeze_terms(
        network,
        position,
        reference_prices,
        parameters.billing.peak_charge_micros_per_kw,
        height,
        redispatch,
        denials=list_last_denials(topology.tree, settlement.positions.get(interval, position)),
        rulings=list_gap_rulings(credit.cases),
        liable_cases=list_liable_cases(credit.cases),
        claims=[freeze_claim(topology.members, claim, position, redispatch) for claim in claims],
        overrun_price_micros_per_kwh=min(parameters.shared_limit.excess_price_micros_per_kwh or cap, cap),
        limit=freeze_limit(topology.members, interval),
    )


def bill_interval(
    inputs: BillingInput, old: Settlement, credit: CreditState, is_undecided: Mask, time_ms: int
) -> tuple[Settlement, CreditState, tuple[Posting, ...]]:
    """Also return the provisional lines. `is_undecided` is by node: whether its gap may yet open a case."""
    topology, network, position, terms, run = inputs
    interval, parameters, cases = old.unsettled_interval, topology.members.parameters.billing, credit.cases
    energy, site_count = run.observation.energy, topology.site_count
    metered_w = QWH_PER_WH * energy.net_wh[:site_count]

    claims = charge_claims(network, terms, interval, metered_w, credit.charged_solves)
    ranges = record_deliveries(
        topology,
        suspend_credit(credit.ranges, claims.false_sites, interval),
        position.power_w,
        metered_w,
        ~run.is_estimated,
        any(claim.first_interval == interval for claim in credit.claims),
        interval,
        bound_lagged_deliveries(old.days, run.is_estimated),
    )
    withdrawals = charge_withdrawals(network, terms, ranges.envelope_w[..., SUPPLY], metered_w)
    metered_postings = [*run.postings, claims.posting, withdrawals]
    # The final run keeps these as they are.
    fixed_postings = [
        *(Posting(LineKind.TRADE, *item) for item in enumerate(position.traded_micros.T)),
        post_penalties(topology, old.penalties, cases.resolutions),
        post_surcharges(topology, old.penalties, position),
        post_adjustments(topology.members, interval),
        post_invoices(topology, old.invoices),
    ]

    fixed_postings, metered_postings = (
        remove_limit_lines(network, item) for item in (fixed_postings, metered_postings)
    )

    gaps = value_gaps(network, terms, energy.net_wh, energy.gross_wh)
    is_in_doubt = is_undecided | np.isin(np.arange(network.node_count), list_gap_nodes(cases))
    trades = MeteredTrades(
        position,
        position.spread_prices(topology.tree),
        terms.reference_prices,
        metered_w,
        find_unverified_sites(network, run.is_estimated, gaps, is_in_doubt),
        run.charges,
        withdrawals.amounts_micros,
        run.weights_qwh,
    )
    clearing = record_trades(topology, network, old.clearing, interval, trades)
    totals_micros = sum_by_site((*fixed_postings, *metered_postings), site_count)
    clearing, defaults = clearing_rules.collect_invoices(parameters, clearing)
    fixed_postings.append(defaults)

    excess_micros = (gaps.gaps_micros - gaps.losses_micros + gaps.premiums_micros).sum(1) * is_in_doubt
    days = record_interval(old.days, network, terms, fixed_postings, time_ms, excess_micros)
    cases = replace(cases, resolutions=())
    is_released = find_released_sites(topology, days, cases, clearing)
    clearing = clearing_rules.book_provisional_bills(
        topology,
        block_released_collateral(block_payouts(network, days, cases, clearing), is_released),
        interval,
        days.days[-1].first_interval > interval,
        totals_micros,
        run.weights_qwh,
        run.charges.rent_micros,
        is_released,
        time_ms,
    )
    price_history = old.price_history
    if interval in old.positions:
        price_history = record_prices(parameters, price_history, interval, position.shadow_prices)
    settlement = replace(
        old,
        days=days,
        clearing=clearing,
        positions={key: item for key, item in old.positions.items() if key != interval},
        baseline_positions={key: item for key, item in old.baseline_positions.items() if key != interval},
        penalties=replace(old.penalties, due_micros={}, surcharges_micros={}),
        invoices=replace(old.invoices, due_micros=None),
        price_history=price_history,
        peaks=record_peaks(old.peaks, interval, position, metered_w),
    )
    open_claims = tuple(claim for claim in credit.claims if claim.interval > interval)
    credit = replace(
        credit, ranges=ranges, cases=cases, claims=open_claims, charged_solves=claims.charged_solves
    )
    return (
        settlement,
        update_collateral(credit, clearing),
        merge_postings((*fixed_postings, *metered_postings), site_count),
    )

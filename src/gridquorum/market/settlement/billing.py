"""Bills one measured interval, in the order in which its money moves, and updates each site's credit."""

from collections import Counter
from collections.abc import Collection, Sequence
from itertools import chain, repeat

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.postings import Posting
from gridquorum.market.credit.claims import Claim, Liability, list_liabilities
from gridquorum.market.credit.credit import CreditState
from gridquorum.market.credit.ranges import record_deliveries, suspend_credit
from gridquorum.market.metering.deliveries import IntervalEnergy
from gridquorum.market.metering.metering import Metering
from gridquorum.market.metering.usage import START_MS
from gridquorum.market.settlement import clearing as clearing_rules
from gridquorum.market.settlement.adjustments import post_adjustments
from gridquorum.market.settlement.amounts import sum_amounts
from gridquorum.market.settlement.bills import Draft
from gridquorum.market.settlement.deviations import compute_corrected_costs
from gridquorum.market.settlement.exposure import record_trades
from gridquorum.market.settlement.peak_charges import bill_peak_charges
from gridquorum.market.settlement.peak_imports import record_imports, record_peak_limits
from gridquorum.market.settlement.penalties import compute_fee_micros
from gridquorum.market.settlement.positions import Position, create_empty_position
from gridquorum.market.settlement.prices import get_reference_prices, get_usual_prices, record_prices
from gridquorum.market.settlement.settlement import Settlement, update_collateral
from gridquorum.market.settlement.withdrawn_supply import compute_withdrawal_lines
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.bills import Bill, BillsSummary, FeederPrices, LineKind
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, QWH_PER_KWH, QWH_PER_WH, Int64Array


def get_position(topology: Topology, settlement: Settlement) -> Position:
    """Return the position of the oldest unsettled interval; an empty one if no plan has covered it."""
    interval = settlement.unsettled_interval
    return settlement.positions.get(interval) or create_empty_position(
        topology.site_count, get_usual_prices(topology.members.parameters, settlement.price_history, interval)
    )


def bill_interval(
    topology: Topology,
    settlement: Settlement,
    credit_state: CreditState,
    metering: Metering,
    position: Position,
    deliveries: IntervalEnergy,
    undecided_feeders: Collection[int | None],
    salts: Sequence[bytes],
    time_ms: int,
) -> tuple[Settlement, CreditState, Metering, BillsSummary, list[Bill]]:
    """Bill `settlement.unsettled_interval`. The gaps of `undecided_feeders` wait; None is the district."""
    interval, cases, sites = settlement.unsettled_interval, credit_state.cases, slice(topology.site_count)
    parameters, is_planned = topology.members.parameters.billing, interval in settlement.positions
    metered_w, is_measured = QWH_PER_WH * deliveries.net_wh[sites], ~deliveries.is_estimated[sites]
    departed_sites = topology.get_departed_sites(interval)
    import_prices = [
        rent.terms.import_price for site, rent in position.rents.items() if site not in departed_sites
    ]
    reference_prices = get_reference_prices(
        topology.members.parameters,
        settlement.price_history,
        interval,
        position.prices_micros_per_kwh,
        import_prices,
    )

    claims = [claim for claim in credit_state.claims if claim.interval == interval]
    redispatch = credit_state.ranges.redispatches.get(interval)
    corrected_w = position.power_w - (redispatch.row_w if redispatch else position.power_w)
    # By first interval of the failed solve, which is charged for only one of its claims.
    charges: dict[int, list[Liability]] = {}
    for claim in claims:
        charges[claim.first_interval] = charges.get(claim.first_interval) or [
            item
            for item in list_liabilities(topology, claim, metered_w, position.power_w, corrected_w)
            if not _was_stopped(topology, item.site, claim)
        ]
    liabilities = list(chain.from_iterable(charges.values()))
    credit = suspend_credit(
        credit_state.ranges, [item.site for item in liabilities if item.is_false], interval
    )
    has_failed_solve = any(claim.first_interval == interval for claim in credit_state.claims)
    credit = record_deliveries(
        topology, credit, position.power_w, metered_w, is_measured, has_failed_solve, interval
    )

    draft = Draft(topology, settlement.funds, interval, position, deliveries, reference_prices)
    deficits = draft.collect_rent()
    if redispatch is not None:
        draft.charge_unused_relief(redispatch.compute_unused_relief(position.power_w, metered_w), deficits)
    imports, peak_limits = record_imports(
        topology, settlement.peak_charges.imports, metering, position, deliveries
    )
    peak_charges, peak_micros = bill_peak_charges(
        topology,
        settlement.peak_charges,
        imports,
        metering,
        deliveries,
        position,
        draft.sum_lines(LineKind.RENT),
    )
    draft.post(Posting(LineKind.PEAK_CHARGE, None, peak_micros))
    draft.collect_feeder_rent()
    draft.add_charges(LineKind.PENALTY, settlement.penalties.due_micros)
    draft.post(post_adjustments(topology.members, interval))
    draft.add_charges(LineKind.FAILED_SOLVE, _charge_liabilities(topology, liabilities))
    withdrawal_micros = compute_withdrawal_lines(topology, credit, position, draft.prices, metered_w)
    draft.post(Posting(LineKind.WITHDRAWN_SUPPLY, None, withdrawal_micros))
    loss_rates = draft.bill_gaps(cases, undecided_feeders)
    draft.apply_rulings(cases)
    balancing_rate, rent_rate = draft.pay_out_accounts()
    draft.hold_money(cases, clearing_rules.compute_uncovered_debts(settlement.clearing))

    clearing = record_trades(
        topology, settlement.clearing, interval, position, metered_w, draft, reference_prices
    )
    clearing, recovery_micros = clearing_rules.recover_arrears(clearing)
    clearing, default_micros = clearing_rules.clear_period(
        parameters, clearing, settlement.funds.default_fund_micros + sum_amounts(recovery_micros)
    )
    draft.post(Posting(LineKind.DEFAULT, None, recovery_micros + default_micros))
    is_released = draft.find_released_sites(cases, clearing.required_micros)
    nonrecurring_micros = draft.sum_lines(*clearing_rules.NONRECURRING_KINDS)
    nonrecurring_micros += _compute_earlier_refunds(deliveries, clearing.open_period.first_interval)[sites]
    clearing = clearing_rules.book_bills(
        topology,
        clearing,
        interval,
        draft.sum_lines(),
        nonrecurring_micros,
        draft.weights_qwh,
        is_released,
        time_ms,
    )

    old, funds = settlement.funds, draft.compute_funds()
    summary = BillsSummary(
        interval,
        settlement.bills.height if settlement.bills else 0,
        position.prices_micros_per_kwh,
        tuple((funds.unexplained_micros - old.unexplained_micros).tolist()),
        sum_amounts(old.held_micros - funds.held_micros),
        old.balancing_micros - funds.balancing_micros,
        position.draw_w,
        tuple(deliveries.net_wh[topology.member_sites].clip(0).sum(0).tolist()),
        position.shift_w,
        loss_rates,
        balancing_rate,
        position.shadow_prices,
        tuple(cap or parameters.price_cap_micros_per_kwh for cap in position.price_caps),
        not is_planned,
        rent_rate,
        clearing.batch_number,
        reference_prices,
        draft.feeder_rent_micros,
        tuple((feeder, item.price_caps) for feeder, item in position.feeders.items() if any(item.price_caps)),
        position.is_fee_waived,
    )
    feeder_prices: dict[int | None, FeederPrices] = {
        feeder: FeederPrices(item.prices_micros_per_kwh, item.shadow_prices)
        for feeder, item in position.feeders.items()
        if item.shadow_prices != position.shadow_prices
    }
    bills = map(
        Bill,
        range(topology.site_count),
        repeat(interval),
        *(
            map(tuple, item[sites].tolist())
            for item in (position.power_w, deliveries.net_wh, deliveries.correction_wh)
        ),
        (~is_measured).tolist(),
        draft.list_lines(),
        funds.held_micros.tolist(),
        clearing.deposits_micros.tolist(),
        salts,
        clearing_rules.list_accounts(clearing),
        map(feeder_prices.get, topology.site_feeders),
        draft.released_weights_qwh.tolist(),
    )
    price_history = settlement.price_history
    if is_planned:
        price_history = record_prices(parameters, price_history, interval, position.shadow_prices)
    usage, transfers = metering.usage, metering.transfers
    usage, spike_usage = (
        record_peak_limits(draft.record_estimates(item), interval, peak_limits)
        for item in (usage, replace(usage, estimates=transfers.terms))
    )
    transfers = replace(transfers, terms=spike_usage.estimates)
    clearing = replace(clearing, payments_micros=np.zeros_like(clearing.payments_micros))
    settlement = replace(
        settlement,
        positions={key: item for key, item in settlement.positions.items() if key != interval},
        funds=funds,
        clearing=clearing,
        peak_charges=peak_charges,
        penalties=replace(settlement.penalties, due_micros={}),
        price_history=price_history,
    )
    credit_state = replace(
        credit_state,
        ranges=credit,
        cases=replace(cases, resolutions=()),
        claims=tuple(
            item
            for item in credit_state.claims
            if item.interval > interval and not charges.get(item.first_interval)
        ),
    )
    metering = replace(metering, usage=usage, transfers=transfers)
    return settlement, update_collateral(credit_state, clearing), metering, summary, list(bills)


def _compute_earlier_refunds(deliveries: IntervalEnergy, first_interval: int) -> Int64Array:
    """Return by meter the sum of its corrections for intervals before `first_interval`, if that is negative.

    A positive sum counts for the collateral, or a site could hide its draw by reporting it late.
    """
    corrections = deliveries.corrections
    is_earlier = corrections.estimates[:, START_MS] < first_interval * INTERVAL_MS
    amounts_micros = np.sum(compute_corrected_costs(corrections), (0, 2)) * is_earlier
    return corrections.sum_meters(amounts_micros, len(deliveries.net_wh)).clip(max=0)


def _was_stopped(topology: Topology, site: int, claim: Claim) -> bool:
    """Whether the site had left, so that the ledger itself held it at 0 in the failed solve."""
    final_interval = topology.members.final_intervals.get(site)
    return final_interval is not None and claim.first_interval >= final_interval - HORIZON


def _charge_liabilities(topology: Topology, liabilities: Sequence[Liability]) -> Counter[int]:
    """Each failed solve costs its missing energy at the price cap, and at least a fee."""
    cap, charges_micros = topology.members.parameters.billing.price_cap_micros_per_kwh, Counter[int]()
    for site, power_w, _ in liabilities:
        charges_micros[site] += max(power_w * cap // QWH_PER_KWH, compute_fee_micros(topology, site))
    return charges_micros

"""The final run of one day: a pure function of its pages and terms, which advances in steps of bounded work.

It validates the day's energy, charges each interval, shares the pools, and writes the bills. Its inputs are
frozen at its start, so neither the size of its steps nor the blocks between them change its result.
"""

from collections.abc import Sequence
from typing import Annotated, Final, NamedTuple

import numpy as np
from msgspec import field
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.columns import SELF_ALIGNED
from gridquorum.market.core.postings import Posting
from gridquorum.market.credit.ranges import SUPPLY
from gridquorum.market.metering.billed_meters import describe_meters
from gridquorum.market.metering.installations import Anchors
from gridquorum.market.metering.network import MeterNetwork
from gridquorum.market.metering.series import Series, gather_series
from gridquorum.market.reconciliation.day_validation import (
    DayValidation,
    MeterHistory,
    Phase,
    advance_validation,
    select_intervals,
)
from gridquorum.market.reconciliation.findings import Finding
from gridquorum.market.settlement.amounts import compute_values, sum_amounts
from gridquorum.market.settlement.charges import (
    GapValues,
    IntervalCharges,
    charge_interval,
    charge_shared_limit,
    sum_residuals,
    value_gaps,
)
from gridquorum.market.settlement.exposure import (
    MeteredTrades,
    add_exposure,
    compute_weights_qwh,
    find_estimated_sites,
    find_unverified_sites,
)
from gridquorum.market.settlement.failed_solves import charge_claims
from gridquorum.market.settlement.interval_terms import GapRuling, IntervalTerms
from gridquorum.market.settlement.late_refunds import (
    count_late_intervals,
    list_pooled_refunds,
    move_late_refunds,
)
from gridquorum.market.settlement.pools import merge_postings, remove_limit_lines, share_pools, sum_postings
from gridquorum.market.settlement.restitutions import add_liable_sites, post_revisions
from gridquorum.market.settlement.shown_ranges import ShownRanges, measure_shown_ranges
from gridquorum.market.settlement.suspense import (
    SuspenseAccounts,
    carry_rulings,
    resume_rulings,
    select_due_rulings,
    settle_gaps,
)
from gridquorum.market.settlement.utility_accounts import (
    EnergySpan,
    UtilityAccounts,
    charge_late_rents,
    pay_charges_from_rent,
    record_energy,
    record_imports,
    record_late_flows,
)
from gridquorum.market.settlement.waterfall import Exposure
from gridquorum.market.settlement.withdrawn_supply import charge_withdrawals
from gridquorum.market.topology.feeder_tree import get_feeder
from gridquorum.protocol.bills import Line, LineKind
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.final_bills import DaySummary, FinalBill, FinalEnergy, Overrun, Pool, Quality
from gridquorum.protocol.units import ELECTRICITY, HEAT, MARKET_COUNT, QWH_PER_WH, Int64Array

# One step does the work of at most this many meters' days.
MAX_STEP_METER_COUNT: Final = 512


class History(Record, frozen=True):
    """What the final days leave to the next one."""

    meters: MeterHistory
    utility: UtilityAccounts = field(default_factory=UtilityAccounts)
    suspense: SuspenseAccounts = field(default_factory=SuspenseAccounts)
    balancing_micros: int = 0
    # By site and market: the highest mean supply that readings have proved. Later sites have no row yet.
    max_supply_w: Int64Array = field(default_factory=lambda: np.zeros((0, MARKET_COUNT), np.int64))
    # As in `failed_solves.py`.
    charged_solves: tuple[int, ...] = ()


class FinalRun(Record, frozen=True):
    validation: DayValidation
    # As they were at its start. The bills show them.
    opening_anchors: Anchors
    # The day's lines so far.
    postings: tuple[Posting, ...]
    rent_micros: int
    # By node and market.
    losses_micros: Int64Array
    suspense: SuspenseAccounts
    # By site and market: its draw plus supply, and whether it had a meter at any time.
    weights_wh: Int64Array
    is_present: Mask
    # Of the charged intervals.
    exposure: Annotated[Exposure, SELF_ALIGNED]
    # Those of the charged intervals that have not taken effect yet.
    rulings: tuple[GapRuling, ...] = ()
    overruns: tuple[Overrun, ...] = ()
    # The numbers of intervals that are charged, and of sites whose bills are written.
    charged_count: int = 0
    billed_count: int = 0
    # Both exist once the pools are shared. The second is by node and market.
    summary: DaySummary | None = None
    loss_weights_wh: Int64Array | None = None


class FinalOutput(NamedTuple):
    """What one step publishes."""

    findings: Sequence[Finding] = ()
    # The sites whose bills this step has written. Those without a meter or a line have none.
    sites: range = range(0)
    first_interval: int = 0
    bills: Sequence[FinalBill] = ()
    shown: ShownRanges | None = None
    # With the last bills: the day's summary, its lines, by site its weight in the pools, and its exposure.
    summary: DaySummary | None = None
    postings: Sequence[Posting] = ()
    weights_qwh: Int64Array = np.zeros(0, np.int64)
    exposure: Exposure = Exposure(np.zeros(0, np.int64), {})


def start_run(validation: DayValidation, history: History, postings: Sequence[Posting]) -> FinalRun:
    """`postings` has the day's lines that do not depend on its energy, such as the trades."""
    network = validation.network
    weights_wh = np.zeros((network.site_count, MARKET_COUNT), np.int64)
    return FinalRun(
        validation,
        history.meters.anchors,
        merge_postings(postings, network.site_count),
        rent_micros=0,
        losses_micros=np.zeros((network.node_count, MARKET_COUNT), np.int64),
        suspense=history.suspense,
        weights_wh=weights_wh,
        is_present=weights_wh > 0,
        exposure=Exposure(np.zeros(network.site_count, np.int64), {}),
    )


def advance_run(
    run: FinalRun, history: History, terms: Sequence[IntervalTerms], meter_count: int = MAX_STEP_METER_COUNT
) -> tuple[FinalRun, History, FinalOutput]:
    """Do one step. `terms` is by index of the run's window. The run has ended once it outputs its summary."""
    if run.validation.phase != Phase.DONE:
        step = advance_validation(run.validation, history.meters, [item.plan for item in terms], meter_count)
        return (
            replace(run, validation=step.validation),
            replace(history, meters=step.history),
            FinalOutput(step.findings),
        )
    if run.charged_count < run.validation.window.billed_count:
        return *_charge_intervals(run, history, terms, meter_count), FinalOutput()
    if run.loss_weights_wh is None:
        return *_share_pools(run, history), FinalOutput()
    site_count = run.validation.network.site_count
    sites = range(run.billed_count, min(run.billed_count + meter_count, site_count))
    series = gather_series(run.validation.chunks, np.array(sites), range(run.validation.window.billed_count))
    bills, shown = (
        _write_bills(run, run.loss_weights_wh, np.array(sites), series),
        measure_shown_ranges(series),
    )
    output = FinalOutput((), sites, run.validation.window.first_interval, bills, shown)
    max_supply_w = history.max_supply_w.copy()
    max_supply_w[sites] = np.maximum(max_supply_w[sites], shown.ranges_w[..., SUPPLY])
    history = replace(history, max_supply_w=max_supply_w)
    run = replace(run, billed_count=run.billed_count + len(sites))
    if run.billed_count == site_count:
        weights_qwh = QWH_PER_WH * run.weights_wh.sum(1)
        output = output._replace(
            summary=run.summary, postings=run.postings, weights_qwh=weights_qwh, exposure=run.exposure
        )
    return run, history, output


def _charge_intervals(
    run: FinalRun, history: History, terms: Sequence[IntervalTerms], meter_count: int
) -> tuple[FinalRun, History]:
    day, indexes = run.validation, select_intervals(run.validation, run.charged_count, meter_count)
    network, sites = day.network, slice(day.network.site_count)
    series = gather_series(day.chunks, np.arange(network.meter_count), indexes)
    postings, rent_micros, losses_micros = list(run.postings), run.rent_micros, run.losses_micros
    suspense, utility, rulings = run.suspense, history.utility, run.rulings
    overruns = run.overruns
    exposure, weights_wh = run.exposure, run.weights_wh
    for position, index in enumerate(indexes):
        energy, interval = series.get_interval(position), day.window.first_interval + index
        energy = energy._replace(net_wh=network.add_shared_flow(energy.net_wh))
        limit_postings, overrun = charge_shared_limit(
            network, terms[index], interval, energy, day.installations
        )
        overruns += (overrun,) if overrun else ()
        charges = charge_interval(network, terms[index], energy.net_wh[sites], day.is_blackout[:, index])
        history, claims, withdrawals = _charge_penalties(network, history, terms[index], interval, energy)
        values = value_gaps(network, terms[index], energy.net_wh, energy.gross_wh, day.errors_wh[..., index])
        is_suspect = day.is_in_doubt[:, index] | day.is_undecided[:, index]
        trades = _list_trades(network, terms[index], energy, charges, withdrawals, values, is_suspect)
        mean_qwh = _compute_mean_weights(utility, weights_wh.sum(1), index)
        exposure, _ = add_exposure(network, terms[index].plan.parameters, exposure, trades, mean_qwh)
        weights_wh = weights_wh + energy.gross_wh[sites]
        if index == 0:
            # Late energy was part of its balance's gap in the days of its estimate, so it returns there.
            late_micros = compute_values(QWH_PER_WH * day.late.energy_wh, day.late.prices)
            pool_micros = values.losses_micros.copy()
            for refund in list_pooled_refunds(day, run.opening_anchors, suspense):
                pool_micros[refund.node] -= refund.amounts_micros
            values = values._replace(
                gaps_micros=values.gaps_micros + sum_residuals(network, late_micros),
                losses_micros=pool_micros,
            )
            postings += (Posting(LineKind.CORRECTION, *item) for item in enumerate(late_micros[sites].T))
            late_wh, counts = (
                day.late.energy_wh[:, ELECTRICITY],
                count_late_intervals(day, run.opening_anchors),
            )
            late_rents = charge_late_rents(network, utility, interval, late_wh, counts[:, ELECTRICITY])
            lines_micros = late_micros[sites, ELECTRICITY] + late_rents.amounts_micros
            utility = record_late_flows(network, utility, interval, late_wh[sites], lines_micros)
            postings.append(late_rents)
            rent_micros += sum_amounts(late_rents.amounts_micros)
            suspense, rulings = resume_rulings(
                network, suspense, energy, day.late.energy_wh, day.is_in_doubt[:, 0]
            )
        revised = add_liable_sites(suspense.restitutions, terms[index].liable_cases)
        postings += post_revisions(suspense.restitutions, revised, network.site_count)
        suspense, rulings = replace(suspense, restitutions=revised), rulings + terms[index].rulings
        is_in_doubt = day.is_in_doubt[:, index].copy()
        is_in_doubt[[ruling.node for ruling in rulings]] = True
        due_rulings = select_due_rulings(network, energy, rulings)
        if index + 1 == day.window.billed_count:
            waiting = set(rulings)
            new_rulings = [item for own in terms[: index + 1] for item in own.rulings if item in waiting]
            suspense = carry_rulings(network, suspense, energy, new_rulings)
            due_rulings = list(rulings)
        gaps = settle_gaps(
            network, suspense, values, is_in_doubt, energy.gross_wh[sites], due_rulings, interval
        )
        settled_nodes = {ruling.node for ruling in due_rulings}
        rulings = tuple(ruling for ruling in rulings if ruling.node not in settled_nodes)
        rents_micros = trades.sum_lines(LineKind.RENT, (ELECTRICITY,))
        returned_micros = rents_micros + trades.sum_lines(LineKind.FEEDER_SHORTFALL, (ELECTRICITY,))
        utility, advances = record_imports(
            network, utility, interval, terms[index], energy, day.rounding_wh, returned_micros
        )
        utility, repayments = pay_charges_from_rent(utility, rents_micros)
        postings += (
            *charges.postings,
            claims,
            withdrawals,
            *gaps.postings,
            advances,
            repayments,
            *limit_postings,
        )
        suspense, rent_micros, losses_micros = (
            gaps.accounts,
            rent_micros + charges.rent_micros + sum_postings(limit_postings),
            losses_micros + gaps.losses_micros,
        )
    return replace(
        run,
        postings=merge_postings(remove_limit_lines(network, postings), network.site_count),
        overruns=overruns,
        rent_micros=rent_micros,
        losses_micros=losses_micros,
        suspense=suspense,
        weights_wh=weights_wh,
        exposure=exposure,
        is_present=run.is_present | (series.quality[sites] != Quality.ABSENT).any(2),
        rulings=rulings,
        charged_count=indexes.stop,
    ), replace(history, utility=utility)


def _list_trades(
    network: MeterNetwork,
    terms: IntervalTerms,
    energy: Series,
    charges: IntervalCharges,
    withdrawals: Posting,
    gaps: GapValues,
    is_in_doubt: Mask,
) -> MeteredTrades:
    position, sites = terms.load_trades(network), Series._make(item[: network.site_count] for item in energy)
    return MeteredTrades(
        position,
        position.spread_prices(network.tree),
        terms.reference_prices,
        QWH_PER_WH * sites.net_wh,
        find_unverified_sites(network, find_estimated_sites(network, sites), gaps, is_in_doubt),
        charges,
        withdrawals.amounts_micros,
        compute_weights_qwh(network, sites),
    )


def _compute_mean_weights(
    utility: UtilityAccounts, weights_wh: Int64Array, interval_count: int
) -> Int64Array:
    """Return by site the mean, in quarter Wh, of the day's first intervals and of the last final days."""
    for span in utility.energy_spans[-1:]:
        weights_wh = weights_wh + np.pad(span.weights_wh, (0, len(weights_wh) - len(span.weights_wh)))
        interval_count += span.end_interval - span.first_interval
    return QWH_PER_WH * weights_wh // max(interval_count, 1)


def _charge_penalties(
    network: MeterNetwork, history: History, terms: IntervalTerms, interval: int, energy: Series
) -> tuple[History, Posting, Posting]:
    """Charge the bids that the final energy refutes."""
    sites = slice(network.site_count)
    metered_w = QWH_PER_WH * energy.net_wh[sites]
    max_supply_w = np.pad(history.max_supply_w, ((0, network.site_count - len(history.max_supply_w)), (0, 0)))
    is_measured = np.isin(energy.quality[sites], (Quality.MEASURED, Quality.REPAIRED))
    max_supply_w = np.maximum(max_supply_w, -metered_w * is_measured)
    claims = charge_claims(network, terms, interval, metered_w, history.charged_solves)
    history = replace(history, max_supply_w=max_supply_w, charged_solves=claims.charged_solves)
    return history, claims.posting, charge_withdrawals(network, terms, max_supply_w, metered_w)


def _share_pools(run: FinalRun, history: History) -> tuple[FinalRun, History]:
    window, network = run.validation.window, run.validation.network
    weights_wh = np.maximum(run.weights_wh, run.is_present) * network.is_member[:, None]
    if run.validation.late.energy_wh.any():
        spans = history.utility.energy_spans
        refunds = move_late_refunds(run.validation, run.opening_anchors, history.suspense, spans, weights_wh)
        run = replace(run, postings=(*run.postings, refunds))
    payments_micros = (run.suspense.balances_micros - history.suspense.get_balances(network.node_count)).sum(
        1
    )
    # The default fund is the counterparty of the DEFAULT lines.
    pooled_micros = sum_postings(item for item in run.postings if item.kind != LineKind.DEFAULT)
    surplus_micros = history.balancing_micros + pooled_micros + sum_amounts(payments_micros)
    shares = share_pools(network, run.rent_micros, run.losses_micros, weights_wh, surplus_micros)
    end_interval = window.first_interval + window.billed_count
    span = EnergySpan(window.first_interval, end_interval, weights_wh.sum(1), weights_wh[:, HEAT].copy())
    utility = record_energy(history.utility, span)
    summary = DaySummary(
        window.first_interval,
        window.billed_count,
        shares.rent_pool,
        shares.balancing_pool,
        tuple(
            (get_feeder(node), int(payments_micros[node]))
            for node in np.flatnonzero(payments_micros).tolist()
        ),
        history.balancing_micros - shares.remainder_micros,
        pooled_micros - sum_postings(run.postings),
        run.overruns,
    )
    return replace(
        run,
        postings=merge_postings((*run.postings, *shares.postings), network.site_count),
        weights_wh=weights_wh,
        summary=summary,
        loss_weights_wh=shares.loss_weights_wh,
    ), replace(history, utility=utility, suspense=run.suspense, balancing_micros=shares.remainder_micros)


def _write_bills(
    run: FinalRun, loss_weights_wh: Int64Array, sites: Int64Array, series: Series
) -> list[FinalBill]:
    """A site that had no meter in the day gets a bill only if that has a line."""
    day, first_interval = run.validation, run.validation.window.first_interval
    bills = []
    metered_wh, qualities = series.net_wh.tolist(), series.quality.astype(np.uint8)
    meters = describe_meters(day.installations, run.opening_anchors, day.window.start_ms, sites)
    for row, site in enumerate(sites.tolist()):
        lines = tuple(
            Line(kind, market, amount_micros)
            for kind, market, amounts_micros in run.postings
            if (amount_micros := int(amounts_micros[site]))
        )
        if not lines and not qualities[row].any():
            continue
        energies = tuple(
            FinalEnergy(
                tuple(metered_wh[row][market]),
                qualities[row, market].tobytes(),
                int(day.late.energy_wh[site, market]),
                int(day.late.prices[site, market]),
                int(run.weights_wh[site, market]),
                tuple(
                    Pool(int(run.losses_micros[node, market]), int(loss_weights_wh[node, market]))
                    for node in day.network.tree.get_site_path(site, market)[:-1]
                ),
            )
            for market in range(MARKET_COUNT)
        )
        blackout_intervals = first_interval + np.flatnonzero(
            day.is_blackout[day.network.site_nodes[site, ELECTRICITY]]
        )
        bills.append(
            FinalBill(
                site, first_interval, energies, tuple(blackout_intervals.tolist()), lines, tuple(meters[site])
            )
        )
    return bills

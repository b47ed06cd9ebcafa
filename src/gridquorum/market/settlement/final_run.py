"""The final run of one day: a pure function of its pages and terms, which advances in steps of bounded work.

It validates the day's energy, charges each interval, shares the pools, and writes the bills. Its inputs are
frozen at its start, so neither the size of its steps nor the blocks between them change its result.
"""

from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np
from msgspec import field
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.postings import Posting
from gridquorum.market.metering.series import gather_series
from gridquorum.market.reconciliation.day_validation import (
    DayValidation,
    MeterHistory,
    Phase,
    advance_validation,
    select_intervals,
)
from gridquorum.market.reconciliation.gap_checks import Finding
from gridquorum.market.settlement.amounts import compute_values
from gridquorum.market.settlement.charges import GapValues, charge_interval, sum_residuals, value_gaps
from gridquorum.market.settlement.interval_terms import IntervalTerms
from gridquorum.market.settlement.pools import (
    PoolAmounts,
    add_amounts,
    create_pool_amounts,
    merge_postings,
    share_pools,
)
from gridquorum.market.settlement.utility_accounts import UtilityAccounts, record_imports
from gridquorum.market.topology.feeder_tree import get_feeder
from gridquorum.protocol.bills import Line, LineKind
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.final_bills import DaySummary, FinalBill, FinalEnergy, Pool, Quality
from gridquorum.protocol.units import ELECTRICITY, MARKET_COUNT, QWH_PER_WH, Int64Array

# One step does the work of at most this many meters' days.
MAX_STEP_METER_COUNT: Final = 512


class History(Record, frozen=True):
    """What the final days leave to the next one."""

    meters: MeterHistory
    utility: UtilityAccounts = field(default_factory=UtilityAccounts)
    balancing_micros: int = 0


class FinalRun(Record, frozen=True):
    validation: DayValidation
    # The day's lines so far.
    postings: tuple[Posting, ...]
    amounts: PoolAmounts
    # By site and market: its draw plus supply, and whether it had a meter at any time.
    weights_wh: Int64Array
    is_present: Mask
    # The numbers of intervals that are charged, and of sites whose bills are written.
    charged_count: int = 0
    billed_count: int = 0
    # Both exist once the pools are shared. The second is by node and market.
    summary: DaySummary | None = None
    loss_weights_wh: Int64Array | None = None


class FinalOutput(NamedTuple):
    """What one step publishes."""

    findings: Sequence[Finding] = ()
    bills: Sequence[FinalBill] = ()
    # With the last bills: the day's summary, and all its lines.
    summary: DaySummary | None = None
    postings: Sequence[Posting] = ()


def start_run(validation: DayValidation, postings: Sequence[Posting]) -> FinalRun:
    """`postings` has the day's lines that do not depend on its energy, such as the trades."""
    network = validation.network
    weights_wh = np.zeros((network.site_count, MARKET_COUNT), np.int64)
    return FinalRun(
        validation,
        merge_postings(postings, network.site_count),
        create_pool_amounts(network.node_count),
        weights_wh,
        weights_wh > 0,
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
    sites = np.arange(run.billed_count, min(run.billed_count + meter_count, site_count))
    output = FinalOutput(bills=_write_bills(run, run.loss_weights_wh, sites))
    run = replace(run, billed_count=run.billed_count + len(sites))
    if run.billed_count == site_count:
        output = output._replace(summary=run.summary, postings=run.postings)
    return run, history, output


def _charge_intervals(
    run: FinalRun, history: History, terms: Sequence[IntervalTerms], meter_count: int
) -> tuple[FinalRun, History]:
    day, indexes = run.validation, select_intervals(run.validation, run.charged_count, meter_count)
    network, sites = day.network, slice(day.network.site_count)
    series = gather_series(day.chunks, np.arange(network.meter_count), indexes)
    postings, amounts, utility = list(run.postings), run.amounts, history.utility
    for position, index in enumerate(indexes):
        energy, interval = series.get_interval(position), day.window.first_interval + index
        charges = charge_interval(network, terms[index], energy.net_wh[sites], day.is_blackout[:, index])
        values = value_gaps(network, terms[index], energy.net_wh, energy.gross_wh)
        amounts = add_amounts(network, amounts, charges.rent_micros, values, day.is_in_doubt[:, index])
        utility, advances = record_imports(network, utility, interval, terms[index], energy, day.rounding_wh)
        postings += (*charges.postings, advances)
    return replace(
        run,
        postings=merge_postings(postings, network.site_count),
        amounts=amounts,
        weights_wh=run.weights_wh + series.gross_wh[sites].sum(2),
        is_present=run.is_present | (series.quality[sites] != Quality.ABSENT).any(2),
        charged_count=indexes.stop,
    ), replace(history, utility=utility)


def _share_pools(run: FinalRun, history: History) -> tuple[FinalRun, History]:
    """Late energy was part of its balance's gap in the days of its estimate, so it returns to that pool."""
    day, network = run.validation, run.validation.network
    late_micros = compute_values(QWH_PER_WH * day.late.energy_wh, day.late.prices)
    gaps_micros = sum_residuals(network, late_micros)
    values = GapValues(gaps_micros, 0 * gaps_micros, 0 * gaps_micros)
    amounts = add_amounts(network, run.amounts, 0, values, day.is_in_doubt[:, 0])
    late = (
        Posting(LineKind.CORRECTION, market, late_micros[: network.site_count, market])
        for market in range(MARKET_COUNT)
    )
    postings = (*run.postings, *late)
    weights_wh = np.maximum(run.weights_wh, run.is_present) * network.is_member[:, None]
    shares = share_pools(network, amounts, postings, weights_wh, history.balancing_micros)
    suspense_micros = amounts.suspense_micros.sum(1)
    summary = DaySummary(
        day.window.first_interval,
        day.window.billed_count,
        shares.rent_pool,
        shares.balancing_pool,
        tuple(
            (get_feeder(node), int(suspense_micros[node]))
            for node in np.flatnonzero(suspense_micros).tolist()
        ),
        history.balancing_micros - shares.remainder_micros,
    )
    return replace(
        run,
        postings=merge_postings((*postings, *shares.postings), network.site_count),
        amounts=amounts,
        weights_wh=weights_wh,
        summary=summary,
        loss_weights_wh=shares.loss_weights_wh,
    ), replace(history, balancing_micros=shares.remainder_micros)


def _write_bills(run: FinalRun, loss_weights_wh: Int64Array, sites: Int64Array) -> list[FinalBill]:
    """A site that had no meter in the day gets a bill only if that has a line."""
    day, first_interval = run.validation, run.validation.window.first_interval
    series, bills = gather_series(day.chunks, sites, range(day.window.billed_count)), []
    metered_wh, qualities = series.net_wh.tolist(), series.quality.astype(np.uint8)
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
                    Pool(int(run.amounts.losses_micros[node, market]), int(loss_weights_wh[node, market]))
                    for node in day.network.tree.get_site_path(site, market)[:-1]
                ),
            )
            for market in range(MARKET_COUNT)
        )
        blackout_intervals = first_interval + np.flatnonzero(
            day.is_blackout[day.network.site_nodes[site, ELECTRICITY]]
        )
        bills.append(FinalBill(site, first_interval, energies, tuple(blackout_intervals.tolist()), lines))
    return bills

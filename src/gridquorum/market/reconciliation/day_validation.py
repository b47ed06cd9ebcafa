"""Validates one day's energy in steps of bounded work. The result does not depend on the size of a step.

1. MEASURE: each meter's energy from its own readings, from the sites up to the grid connection.
2. BALANCE: each balance's residuals, and the glitches among them.
3. CHECK: the gap tests, interval by interval, with the slack of the meters that lack readings.
4. IDENTIFY: the meter of each glitch.
5. ADJUST: the repairs, and the residuals of the silent meters, from the grid connection down.

A balance with a case skips the last two, or a silent site would pay for its neighbour's theft.
"""

from collections.abc import Callable, Sequence
from enum import IntEnum
from typing import Final, NamedTuple

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.metering.anchors import record_adjustments
from gridquorum.market.metering.installations import Anchors, Installations, select_rows, update_rows
from gridquorum.market.metering.network import MeterNetwork
from gridquorum.market.metering.pages import ReadingPage
from gridquorum.market.metering.series import SeriesChunk, gather_series, pack_series, unpack_series
from gridquorum.market.metering.window import Window
from gridquorum.market.reconciliation import glitches as glitch_rules
from gridquorum.market.reconciliation.blackouts import (
    count_interruptions,
    create_counts,
    extend_blackouts,
    find_blackouts,
)
from gridquorum.market.reconciliation.findings import Finding
from gridquorum.market.reconciliation.gap_monitors import (
    GapMonitors,
    Observation,
    check_interval,
    create_gap_flag,
    estimate_meter_errors,
    find_undecided_nodes,
    list_levels,
)
from gridquorum.market.reconciliation.glitches import Glitch, Repair
from gridquorum.market.reconciliation.meter_inputs import MeterInputs, PlannedInterval, measure_meters
from gridquorum.market.reconciliation.residuals import (
    DownstreamSums,
    Residuals,
    compute_residuals,
    create_sums,
    join_residuals,
    sum_gaps,
)
from gridquorum.market.reconciliation.substitution import adjust_series
from gridquorum.market.topology.feeder_tree import get_node
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, MARKET_COUNT, Int64Array

# A step over all meters has a cost for each interval even in a small district.
MAX_STEP_INTERVAL_COUNT: Final = 8


class Phase(IntEnum):
    MEASURE = 0
    BALANCE = 1
    CHECK = 2
    IDENTIFY = 3
    ADJUST = 4
    DONE = 5


class MeterHistory(Record, frozen=True):
    """What the final days leave to the next one."""

    anchors: Anchors
    monitors: GapMonitors = GapMonitors()
    glitches: tuple[Glitch, ...] = ()
    # The nodes that had a blackout in the last interval, and those whose gap awaits a ruling.
    blackout_nodes: tuple[int, ...] = ()
    doubted_nodes: tuple[int, ...] = ()


class LateEnergy(NamedTuple):
    """By meter and market. With two installations' late energy, the price is that of the greater."""

    energy_wh: Int64Array
    prices: Int64Array


class DayValidation(Record, frozen=True):
    network: MeterNetwork
    installations: Installations
    window: Window
    # Each of the next three is dropped once its last phase has ended.
    pages: dict[int, ReadingPage]
    sums: DownstreamSums | None
    residuals: Residuals | None
    # By meter and market.
    rounding_wh: Int64Array
    evidence_wh: Int64Array
    late: LateEnergy
    # By node and interval. The first is as `count_interruptions` returns it, until `is_blackout` replaces it.
    interruption_counts: Int64Array | None
    is_blackout: Mask
    # Until CHECK has ended: whether there is a finding.
    is_in_doubt: Mask
    # As `find_undecided_nodes` returns it.
    is_undecided: Mask
    # By node, market and interval: the part of its residual that the meters' steady errors explain.
    errors_wh: Int64Array
    tally: Int64Array
    phase: Phase = Phase.MEASURE
    # The number of meters, nodes, intervals or chunks that the phase has completed.
    cursor: int = 0
    chunks: tuple[SeriesChunk, ...] = ()
    glitches: tuple[Glitch, ...] = ()
    repairs: tuple[Repair, ...] = ()


class Step(NamedTuple):
    validation: DayValidation
    history: MeterHistory
    findings: Sequence[Finding] = ()


def start_validation(
    network: MeterNetwork, installations: Installations, window: Window, pages: dict[int, ReadingPage]
) -> DayValidation:
    by_meter = np.zeros((network.meter_count, MARKET_COUNT), np.int64)
    by_node = np.zeros((network.node_count, window.billed_count), np.bool_)
    return DayValidation(
        network,
        installations,
        window,
        pages,
        create_sums(network.node_count, len(window.indexes)),
        None,
        by_meter,
        by_meter,
        LateEnergy(by_meter, by_meter),
        create_counts(network.node_count, len(window.indexes)),
        by_node,
        by_node,
        by_node,
        np.zeros((network.node_count, MARKET_COUNT, window.billed_count), np.int64),
        np.zeros((0, *glitch_rules.TALLY_SHAPE), np.int64),
    )


def advance_validation(
    day: DayValidation, history: MeterHistory, plans: Sequence[PlannedInterval], meter_count: int
) -> Step:
    """Do the work of at most `meter_count` meters' days. `plans` is by index of the window."""
    return _STEPS[day.phase](
        day, history, MeterInputs(day.network, day.installations, day.window, plans), meter_count
    )


def select_intervals(day: DayValidation, first_index: int, meter_count: int) -> range:
    """Return as many intervals of all meters as the days of `meter_count` meters have, but at least one."""
    count = min(max(meter_count * HORIZON // day.network.meter_count, 1), MAX_STEP_INTERVAL_COUNT)
    return range(first_index, min(first_index + count, day.window.billed_count))


def _measure_chunk(day: DayValidation, history: MeterHistory, inputs: MeterInputs, meter_count: int) -> Step:
    network, start = day.network, day.cursor
    if day.sums is None or day.interruption_counts is None:
        raise ValueError("`day` has no `sums` in the phase MEASURE")
    for level in network.meter_levels:
        if start < len(level):
            break
        start -= len(level)
    meters = level[start : start + meter_count]
    rows_wh = inputs.load_rows_wh(meters)
    measured = measure_meters(inputs, day.pages, history.anchors, day.sums, meters, rows_wh)
    rounding_wh, evidence_wh, late_wh, late_prices = (
        item.copy() for item in (day.rounding_wh, day.evidence_wh, *day.late)
    )
    rounding_wh[meters], owners, own = measured.rounding_wh, meters[measured.positions], measured.measurement
    np.add.at(evidence_wh, owners, own.evidence_wh)
    np.add.at(late_wh, owners, own.late_wh)
    for row, market in sorted(np.argwhere(own.late_wh).tolist(), key=lambda cell: abs(own.late_wh[*cell])):
        late_prices[owners[row], market] = own.late_prices[row, market]
    counts = day.interruption_counts
    if meters[0] < network.site_count:
        counts = counts + count_interruptions(network, meters, measured.series, rows_wh)
    history = replace(history, anchors=update_rows(history.anchors, measured.installations, own.anchors))
    day = replace(
        day,
        sums=measured.sums,
        rounding_wh=rounding_wh,
        evidence_wh=evidence_wh,
        late=LateEnergy(late_wh, late_prices),
        interruption_counts=counts,
        cursor=day.cursor + len(meters),
        chunks=(*day.chunks, pack_series(meters, measured.series)),
    )
    if day.cursor < network.meter_count:
        return Step(day, history)
    is_blackout, billed_count = find_blackouts(network, counts), day.window.billed_count
    is_waived = extend_blackouts(is_blackout, history.blackout_nodes)[:, :billed_count]
    history = replace(
        history, blackout_nodes=tuple(np.flatnonzero(is_blackout[:, billed_count - 1]).tolist())
    )
    return Step(_end_phase(replace(day, pages={}, interruption_counts=None, is_blackout=is_waived)), history)


def _balance_nodes(day: DayValidation, history: MeterHistory, inputs: MeterInputs, meter_count: int) -> Step:
    if day.sums is None:
        raise ValueError("`day` has no `sums` in the phase BALANCE")
    nodes = range(day.cursor, min(day.cursor + meter_count, day.network.node_count))
    residuals, slack_wh = compute_residuals(day.network, day.sums, day.chunks, day.rounding_wh, nodes)
    glitches = (
        *day.glitches,
        *glitch_rules.find_glitches(residuals, slack_wh, nodes.start, day.window.billed_count),
    )
    day = replace(
        day, residuals=join_residuals(day.residuals, residuals), glitches=glitches, cursor=nodes.stop
    )
    if nodes.stop < day.network.node_count:
        return Step(day, history)
    counts = glitch_rules.count_glitches([item for item in glitches if item.is_large], day.network.node_count)
    is_in_doubt, findings = day.is_in_doubt.copy(), []
    heights = (inputs.plans[0].height, inputs.plans[day.window.billed_count - 1].height)
    for node, market in np.argwhere(counts > glitch_rules.MAX_LARGE_GLITCH_COUNT).tolist():
        numbers = (("market", market), ("glitch_count", int(counts[node, market])))
        findings.append(Finding(create_gap_flag(node, None, numbers, heights)))
        is_in_doubt[node] = True
    return Step(_end_phase(replace(day, sums=None, is_in_doubt=is_in_doubt)), history, findings)


def _check_intervals(
    day: DayValidation, history: MeterHistory, inputs: MeterInputs, meter_count: int
) -> Step:
    network, window, indexes = day.network, day.window, select_intervals(day, day.cursor, meter_count)
    meters, levels = np.arange(network.meter_count), list_levels(network)
    series = gather_series(day.chunks, meters, indexes)
    rows_wh = inputs._replace(plans=inputs.plans[indexes.start : indexes.stop]).load_rows_wh(meters)
    monitors, is_in_doubt, findings = history.monitors, day.is_in_doubt.copy(), []
    owners, start_indexes = (
        day.installations.get_meters(network.site_count),
        day.installations.starts_ms // INTERVAL_MS,
    )
    glitches, is_undecided = (*history.glitches, *day.glitches), day.is_undecided.copy()
    errors_wh = day.errors_wh.copy()
    for position, index in enumerate(indexes):
        plan = inputs.plans[index]
        observation = Observation(
            series.get_interval(position),
            rows_wh[..., position],
            day.rounding_wh,
            day.evidence_wh * (index == 0),
            glitch_rules.compute_doubts_wh(glitches, _get_residuals(day).has_open_meter, index),
            plan.parameters,
            plan.height,
            plan.ruled_nodes,
            owners[start_indexes == window.first_interval + index].tolist(),
        )
        monitors, new_findings = check_interval(network, levels, monitors, observation)
        is_in_doubt[[get_node(finding.flag.feeder) for finding in new_findings], index] = True
        is_undecided[:, index] = find_undecided_nodes(monitors)
        errors_wh[..., index] = estimate_meter_errors(levels, monitors, observation.energy.gross_wh)
        # A ruling discards the baseline, although its own interval is still in doubt.
        errors_wh[list(plan.ruled_nodes), :, index] = errors_wh[list(plan.ruled_nodes), :, max(index - 1, 0)]
        findings += new_findings
    day, history = (
        replace(
            day, is_in_doubt=is_in_doubt, is_undecided=is_undecided, errors_wh=errors_wh, cursor=indexes.stop
        ),
        replace(history, monitors=monitors),
    )
    if indexes.stop < window.billed_count:
        return Step(day, history, findings)
    is_in_doubt, doubted_nodes = _spread_doubts(
        is_in_doubt, is_undecided, history.doubted_nodes, inputs.plans
    )
    carried = glitch_rules.carry_glitches(glitches, window.billed_count)
    has_case = np.asarray(is_in_doubt.any(1))
    # A false check meter is a step in the balance above too, where its two sides can look like glitches.
    has_case[network.parents[has_case]] = True
    repairable = glitch_rules.select_repairable(day.glitches, has_case)
    tally = np.zeros((len(repairable), *glitch_rules.TALLY_SHAPE), np.int64)
    day = _end_phase(replace(day, is_in_doubt=is_in_doubt, glitches=repairable, tally=tally))
    history = replace(history, glitches=carried, doubted_nodes=doubted_nodes)
    return Step(day if repairable else _end_phase(day), history, findings)


def _spread_doubts(
    has_finding: Mask, is_undecided: Mask, doubted_nodes: tuple[int, ...], plans: Sequence[PlannedInterval]
) -> tuple[Mask, tuple[int, ...]]:
    """A gap is in doubt from the undecided intervals before a finding until a ruling.

    A ruling without a finding covers only the undecided intervals before it, since the meters' errors explain
    the gap of the others. Also return the nodes that await a ruling.
    """
    is_ruled = np.zeros_like(has_finding)
    for index in range(has_finding.shape[1]):
        is_ruled[list(plans[index].ruled_nodes), index] = True
    is_in_doubt = sum_gaps((has_finding | is_ruled).astype(np.int64), is_undecided & ~is_ruled) > 0
    is_in_doubt[list(doubted_nodes), 0] = True
    for index in range(1, is_in_doubt.shape[1]):
        is_in_doubt[:, index] |= is_in_doubt[:, index - 1] & ~is_ruled[:, index - 1]
    return is_in_doubt, tuple(np.flatnonzero(is_in_doubt[:, -1] & ~is_ruled[:, -1]).tolist())


def _identify_chunk(day: DayValidation, history: MeterHistory, inputs: MeterInputs, _: int) -> Step:
    network, chunk, residuals = day.network, day.chunks[day.cursor], _get_residuals(day)
    series, rows_wh = unpack_series(chunk, day.window.indexes), inputs.load_rows_wh(chunk.meters)
    tally = day.tally + glitch_rules.tally_evidence(
        network, residuals, day.glitches, chunk.meters, series, rows_wh
    )
    if day.cursor + 1 < len(day.chunks):
        return Step(replace(day, tally=tally, cursor=day.cursor + 1), history)
    identified = list(glitch_rules.identify_meters(day.glitches, tally))
    meters = np.unique(np.array([meter for _, meter in identified], np.int64))
    series = gather_series(day.chunks, meters, day.window.indexes)
    repairs = tuple(
        glitch_rules.plan_repair(
            network, residuals, glitch, meter, series, int(np.searchsorted(meters, meter))
        )
        for glitch, meter in identified
    )
    residuals = glitch_rules.deduct_repairs(network, residuals, repairs)
    return Step(_end_phase(replace(day, residuals=residuals, tally=tally, repairs=repairs)), history)


def _adjust_chunk(day: DayValidation, history: MeterHistory, inputs: MeterInputs, _: int) -> Step:
    position, window = len(day.chunks) - 1 - day.cursor, day.window
    meters, series = day.chunks[position].meters, unpack_series(day.chunks[position], window.indexes)
    has_case, late_wh = np.asarray(day.is_in_doubt.any(1)), day.late.energy_wh.copy()
    adjusted = adjust_series(
        day.network, _get_residuals(day), day.repairs, has_case, meters, series, late_wh[meters]
    )
    if not np.array_equal(adjusted.series.quality, series.quality):
        chunks = (*day.chunks[:position], pack_series(meters, adjusted.series), *day.chunks[position + 1 :])
        indexes, positions = inputs.find_installations(meters)
        installations, anchors = (
            select_rows(day.installations, indexes),
            select_rows(history.anchors, indexes),
        )
        changes_wh = adjusted.moved_wh[positions], adjusted.added_wh[positions]
        anchors = record_adjustments(installations, anchors, window, *changes_wh)
        late_wh[meters] = adjusted.late_wh
        day = replace(
            day, chunks=chunks, residuals=adjusted.residuals, late=day.late._replace(energy_wh=late_wh)
        )
        history = replace(history, anchors=update_rows(history.anchors, indexes, anchors))
    return Step(
        replace(day, cursor=day.cursor + 1) if position else _end_phase(replace(day, residuals=None)), history
    )


def _get_residuals(day: DayValidation) -> Residuals:
    if day.residuals is None:
        raise ValueError(f"`day` has no `residuals` in the phase {day.phase.name}")
    return day.residuals


def _end_phase(day: DayValidation) -> DayValidation:
    return replace(day, phase=Phase(day.phase + 1), cursor=0)


_STEPS: Final[dict[Phase, Callable[[DayValidation, MeterHistory, MeterInputs, int], Step]]] = {
    Phase.MEASURE: _measure_chunk,
    Phase.BALANCE: _balance_nodes,
    Phase.CHECK: _check_intervals,
    Phase.IDENTIFY: _identify_chunk,
    Phase.ADJUST: _adjust_chunk,
}

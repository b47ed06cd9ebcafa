"""Runs the tests of `gaps.py` on every balance of a feeder tree, one interval at a time.

A *term* is one meter in one balance, so a check meter has two. The balances of one depth form a *level*. The
levels are tested from the deepest upwards, since a feeder's gap may be its check meter's error, which has the
opposite sign in the balance above.
"""

from collections.abc import Collection, Iterator, Sequence
from typing import Final, NamedTuple, TypeVar

import numpy as np
from msgspec.structs import fields, replace

from gridquorum.market.core.arithmetic import PPM
from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.columns import BY_METER_AND_MARKET
from gridquorum.market.metering.installations import NO_INDEX
from gridquorum.market.metering.network import MeterNetwork
from gridquorum.market.metering.series import Series
from gridquorum.market.metering.validation import MAX_GLITCH_INTERVAL_COUNT
from gridquorum.market.reconciliation import gaps, suspects
from gridquorum.market.reconciliation.findings import (
    RULE_DISTRICT_GAP,
    RULE_FALSE_METER,
    RULE_FEEDER_GAP,
    Finding,
)
from gridquorum.market.reconciliation.gaps import SIGNS, Balances, Monitor, Result, Sample
from gridquorum.market.reconciliation.suspects import Evidence
from gridquorum.market.topology.feeder_tree import ROOT, get_feeder
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.final_bills import Quality
from gridquorum.protocol.outcome import Clearance, Flag
from gridquorum.protocol.parameters import MeteringParameters
from gridquorum.protocol.units import MARKET_COUNT, Int64Array

_NODE_BITS: Final = 30

RecordT = TypeVar("RecordT", Monitor, Evidence)


class LevelMonitor(Record, frozen=True):
    """The rows by meter are by term, and the rows by balance are by node."""

    # By term, sorted. Unlike a meter's index, a key does not change when a site joins.
    keys: Int64Array
    monitor: Monitor
    evidence: Evidence
    # By sign, node and market: for how many more intervals no alarm is postponed.
    postponement_counts: Int64Array


class GapMonitors(Record, frozen=True):
    # From the district's downwards.
    levels: tuple[LevelMonitor, ...] = ()
    # The loss that the feeders' baselines are net of.
    feeder_loss_ppm: int = 0


class Level(NamedTuple):
    """By term."""

    keys: Int64Array
    meters: Int64Array
    nodes: Int64Array
    # By market: 0 if the meter is not in that market's balance.
    signs: Int64Array


class Observation(NamedTuple):
    """One interval. Arrays are by meter and market."""

    energy: Series
    scheduled_wh: Int64Array
    rounding_wh: Int64Array
    # As in Measurement.
    evidence_wh: Int64Array
    # By sign, node and market: the residual that a glitch explains. None if glitches are not known yet.
    doubts_wh: Int64Array | None
    parameters: MeteringParameters
    height: int
    # The nodes whose gap a ruling has judged in this interval, and the meters that were serviced in it.
    ruled_nodes: Collection[int] = ()
    serviced_meters: Collection[int] = ()


def list_levels(network: MeterNetwork) -> list[Level]:
    """Return the levels from the district's downwards."""
    meters = np.arange(network.meter_count)
    identities = np.where(meters < network.site_count, 2 * meters, 2 * (meters - network.site_count) + 1)
    nodes = np.stack((network.downstream_nodes, network.upstream_nodes))
    sides, meters, markets = ((nodes != NO_INDEX) & network.has_balance[nodes, range(MARKET_COUNT)]).nonzero()
    nodes = nodes[sides, meters, markets]
    keys, firsts, terms = np.unique(identities[meters] << _NODE_BITS | nodes, True, True)
    signs = np.zeros((len(keys), MARKET_COUNT), np.int64)
    signs[terms, markets] = np.where(sides, network.get_upstream_signs(meters), -1)
    all_terms = Level(keys, meters[firsts], nodes[firsts], signs)
    masks = (np.isin(all_terms.nodes, level) for level in (np.array([ROOT]), *network.tree.levels))
    return [Level._make(item[is_in_level] for item in all_terms) for is_in_level in masks]


def check_interval(
    network: MeterNetwork, levels: list[Level], old: GapMonitors, observation: Observation
) -> tuple[GapMonitors, list[Finding]]:
    """`levels` is the result of `list_levels`."""
    doubts_wh = np.zeros((2, network.node_count, MARKET_COUNT), np.int64)
    doubts_wh += 0 if observation.doubts_wh is None else observation.doubts_wh
    tested: list[tuple[LevelMonitor, Balances, Result]] = []
    for depth, level in reversed(list(enumerate(levels))):
        state = _align_monitor(old.levels[: depth + 1], depth, level, network.node_count)
        balances, sample = _create_sample(network, level, observation)
        if not any(state is item for item in old.levels):
            # No test has seen a new term's earlier days, so its late energy corrects none, now or later.
            is_new = ~np.any([np.isin(level.keys, item.keys) for item in old.levels], 0).reshape(-1, 1)
            is_silent = observation.energy.is_open[level.meters] & bool(old.levels)
            sample = sample._replace(
                correction_wh=sample.correction_wh * ~is_new, is_lost=sample.is_lost | is_new & is_silent
            )
        monitor = _prepare_monitor(network, state.monitor, level, balances, old.feeder_loss_ppm, observation)
        monitor, result = gaps.check_balances(monitor, balances, sample, observation.parameters, doubts_wh)
        if observation.doubts_wh is None:
            state, result = _postpone_alarms(state, monitor, result)
        else:
            state = replace(state, monitor=monitor)
        steps_wh = -SIGNS * result.step_wh
        opposite_wh = (result.step_bound_wh + steps_wh) * (result.has_excess & (steps_wh > 0))
        doubts_wh += network.sum_children(opposite_wh)
        tested.insert(0, (state, balances, result))
    findings: list[Finding] = []
    states, witness = [], None
    for level, (state, balances, result) in zip(levels, tested, strict=True):
        has_witness = network.has_balance[network.parents]
        evidence = suspects.add_evidence(
            state.evidence, balances, result, witness, has_witness, observation.height
        )
        states.append(replace(state, evidence=evidence))
        findings += _list_findings(network, level, evidence, result, observation)
        step_wh, step_bound_wh = (item[network.parents] for item in (result.step_wh, result.step_bound_wh))
        witness = result._replace(step_wh=step_wh, step_bound_wh=step_bound_wh)
    return GapMonitors(tuple(states), observation.parameters.feeder_loss_ppm), findings


def find_undecided_nodes(monitors: GapMonitors) -> Mask:
    """Return by node whether its residual has an excess, or a slack that late readings may withdraw."""
    return np.asarray(np.any([level.monitor.alarm_wh.any(1) for level in monitors.levels], 0))


def estimate_meter_errors(levels: list[Level], monitors: GapMonitors, gross_wh: Int64Array) -> Int64Array:
    """Return by node and market the residual that its baseline predicts at the throughput of `gross_wh`."""
    errors_wh = []
    for level, state in zip(levels, monitors.levels, strict=True):
        monitor = state.monitor
        balances = Balances(len(monitor.baseline_counts), level.nodes, level.signs, 0 * level.signs)
        floored_wh = (
            np.stack((gross_wh[level.meters], monitor.baseline_wh[gaps.GROSS])) + gaps.ENERGY_FLOOR_WH
        )
        scale = gaps.compute_scale(*balances.sum_meters(floored_wh * (level.signs != 0)))
        scale *= monitor.baseline_counts > 0
        errors_wh.append(monitor.baseline_residual_wh * scale >> gaps.SCALE_BITS)
    return np.asarray(np.sum(errors_wh, 0))


def create_gap_flag(
    node: int, site: int | None, numbers: tuple[tuple[str, int], ...], heights: tuple[int, int]
) -> Flag:
    rule = RULE_FALSE_METER if site is not None else RULE_DISTRICT_GAP if node == ROOT else RULE_FEEDER_GAP
    return Flag(site, rule, None, get_feeder(node), numbers, heights, Clearance.RULING)


def _create_sample(network: MeterNetwork, level: Level, observation: Observation) -> tuple[Balances, Sample]:
    energy, parameters = (
        Series._make(item[level.meters] for item in observation.energy),
        observation.parameters,
    )
    signs = level.signs * (energy.quality != Quality.ABSENT)
    losses_ppm = parameters.feeder_loss_ppm * ((signs < 0) & network.has_losses[level.meters])
    rounding_wh = observation.rounding_wh[level.meters]
    # No reading offsets a removed meter's last rounding error.
    slack_wh = energy.slack_wh + rounding_wh * (energy.is_lost | energy.is_last)
    # The other meters see that energy with their gain errors, and with its losses.
    slack_wh += slack_wh * (losses_ppm + 2 * parameters.meter_tolerance_ppm) // PPM
    evidence_wh = observation.evidence_wh[level.meters]
    return Balances(network.node_count, level.nodes, signs, losses_ppm), Sample(
        net_wh=energy.net_wh,
        gross_wh=energy.gross_wh,
        scheduled_wh=observation.scheduled_wh[level.meters],
        slack_wh=slack_wh,
        rounding_wh=rounding_wh,
        is_lost=energy.is_lost,
        is_awaited=energy.is_inexact,
        correction_wh=evidence_wh,
        is_last=energy.is_last,
        is_unclosed=energy.is_unclosed,
    )


def _prepare_monitor(
    network: MeterNetwork,
    monitor: Monitor,
    level: Level,
    balances: Balances,
    old_loss_ppm: int,
    observation: Observation,
) -> Monitor:
    """Account for readings beside a boundary, a new loss, rulings and serviced meters."""
    parameters, energy = observation.parameters, observation.energy
    # The error at a boundary depends only on the nearest readings, so it does not add up beyond one.
    is_renewed = (energy.has_reading & energy.is_inexact & ~energy.is_lost & ~energy.is_unclosed)[
        level.meters
    ]
    monitor = replace(monitor, open_slack_wh=monitor.open_slack_wh * ~is_renewed)
    if change_ppm := parameters.feeder_loss_ppm - old_loss_ppm:
        has_losses = (balances.signs < 0) & network.has_losses[level.meters]
        change_wh = balances.sum_meters(monitor.baseline_wh[gaps.GROSS] * has_losses) * change_ppm // PPM
        monitor = replace(monitor, baseline_residual_wh=monitor.baseline_residual_wh - change_wh)
    if observation.ruled_nodes:
        monitor = gaps.reset_balance(monitor, *set(observation.ruled_nodes))
    is_serviced = np.isin(level.meters, list(observation.serviced_meters))
    if len(terms := np.flatnonzero(is_serviced & monitor.baseline_wh[gaps.GROSS].any(1))):
        monitor = gaps.allow_gain_change(monitor, level.nodes[terms], terms, parameters)
    return monitor


def _postpone_alarms(old: LevelMonitor, monitor: Monitor, result: Result) -> tuple[LevelMonitor, Result]:
    """Ignore a residual that raises an alarm, once for each sign while a glitch can last.

    Each step of a glitch is one such residual. A lasting theft raises the alarm in the next interval.
    """
    certain_wh = (monitor.excess_wh - result.margin_wh).max((0, 1))
    has_alarm = certain_wh >= result.alarm_wh
    is_postponed = has_alarm & (old.postponement_counts == 0)
    excess_wh = np.where(
        is_postponed, np.minimum(old.monitor.excess_wh, monitor.excess_wh), monitor.excess_wh
    )
    counts = np.where(has_alarm, MAX_GLITCH_INTERVAL_COUNT, (old.postponement_counts - 1).clip(0))
    state = replace(old, monitor=replace(monitor, excess_wh=excess_wh), postponement_counts=counts)
    return state, result._replace(score=result.score * (has_alarm & ~is_postponed).any(0))


def _align_monitor(
    old_levels: Sequence[LevelMonitor], depth: int, level: Level, node_count: int
) -> LevelMonitor:
    """Return the monitor of `depth`, with a row for each of today's terms and nodes.

    An inserted feeder moves its descendants' balances down a level, and replaces terms of its parent's.
    """
    old = old_levels[depth] if depth < len(old_levels) else None
    if old and np.array_equal(old.keys, level.keys) and len(old.monitor.is_ruled) == node_count:
        return old
    shape, counts = (len(level.keys), node_count), np.zeros((2, node_count, MARKET_COUNT), np.int64)
    new = LevelMonitor(level.keys, gaps.create_monitor(*shape), suspects.create_evidence(*shape), counts)
    # The same depth goes first, since it has idle rows of all nodes.
    for source in reversed(old_levels):
        _, terms, old_terms = np.intersect1d(level.keys, source.keys, True, True)
        nodes = (
            np.arange(min(node_count, len(source.monitor.is_ruled)))
            if source is old
            else np.unique(level.nodes[terms])
        )
        monitor = _copy_rows(new.monitor, source.monitor, terms, old_terms, nodes)
        evidence = _copy_rows(new.evidence, source.evidence, terms, old_terms, nodes)
        counts[:, nodes] = source.postponement_counts[:, nodes]
        # A baseline with a term that has left the balance no longer describes it.
        removed_keys = np.delete(source.keys, old_terms)
        for node in np.intersect1d(removed_keys & (1 << _NODE_BITS) - 1, nodes).tolist():
            monitor = gaps.reset_balance(monitor, node)
        new = replace(new, monitor=monitor, evidence=evidence)
    return new


def _copy_rows(
    target: RecordT, source: RecordT, terms: Int64Array, old_terms: Int64Array, nodes: Int64Array
) -> RecordT:
    values = {}
    for field in fields(target):
        is_by_term = BY_METER_AND_MARKET in field.type.__metadata__
        rows, old_rows = (terms, old_terms) if is_by_term else (nodes, nodes)
        values[field.name] = getattr(target, field.name).copy()
        values[field.name][..., rows, :] = getattr(source, field.name)[..., old_rows, :]
    return replace(target, **values)


def _list_findings(
    network: MeterNetwork, level: Level, evidence: Evidence, result: Result, observation: Observation
) -> Iterator[Finding]:
    alarms = np.argwhere(result.score >= gaps.ALARM_NOISE_MULTIPLE).tolist()
    if not alarms:
        return
    energy, meters = observation.energy, level.meters
    gross_wh, headroom_wh = energy.gross_wh[meters], network.limits_wh[meters, :, 1] - energy.net_wh[meters]
    is_present: Mask = (energy.quality[meters] != Quality.ABSENT).any(1)
    for node, market in alarms:
        terms = np.flatnonzero(network.downstream_nodes[meters, market] == node)
        terms = terms[level.nodes[terms] == node]
        site_terms = terms[meters[terms] < network.site_count]
        suspect_terms, named_term, unmatched_terms = suspects.attribute_gap(
            evidence, result, node, market, site_terms, gross_wh, headroom_wh, is_present
        )
        residual_wh, band_wh, step_wh = (int(values[node, market]) for values in result[:3])
        throughput_wh = int(gross_wh[terms, market].sum()) + gaps.ENERGY_FLOOR_WH
        numbers = (
            ("market", market),
            ("residual_wh", residual_wh),
            ("residual_ppm", residual_wh * PPM // throughput_wh),
            ("band_ppm", band_wh * PPM // throughput_wh),
            ("step_ppm", step_wh * PPM // throughput_wh),
        )
        site = None if named_term is None else int(meters[named_term])
        flag = create_gap_flag(
            node, site, numbers, (int(evidence.first_heights[node, market]), observation.height)
        )
        yield Finding(
            flag, *(tuple(meters[list(item)].tolist()) for item in (suspect_terms, unmatched_terms))
        )

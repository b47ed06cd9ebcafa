"""Checks each feeder's balance and the district's in a settled interval, and reports the gaps.

A feeder's check meter is compared with its sites' meters. The grid connection's meter is compared with the
check meters and the sites without a feeder; heat has no such meter.
"""

from collections.abc import Iterator
from typing import Final, NamedTuple

import numpy as np
from msgspec import field
from msgspec.structs import replace

from gridquorum.market.core.arithmetic import PPM
from gridquorum.market.metering.deliveries import DEPARTED_BACKLOG_INTERVAL_COUNT, IntervalEnergy
from gridquorum.market.metering.meter_table import GLITCH_START_MS, IS_SUSPENDED
from gridquorum.market.metering.register_checks import compute_rounding_wh, get_rating_w
from gridquorum.market.reconciliation import gaps, suspects
from gridquorum.market.reconciliation.deferred_gaps import Deferrals, defer_gaps
from gridquorum.market.reconciliation.gap_spikes import GapSpikes
from gridquorum.market.reconciliation.gaps import SIGNS, Balances, Monitor, Result, Sample
from gridquorum.market.reconciliation.suspects import Evidence
from gridquorum.market.topology.limit_flows import compute_feeder_flows
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.outcome import Clearance, Flag
from gridquorum.protocol.units import ELECTRICITY, INTERVAL_MS, MARKET_COUNT, QWH_PER_WH, Int64Array

RULE_FEEDER_GAP: Final = "feeder_gap"
RULE_DISTRICT_GAP: Final = "district_gap"
RULE_FALSE_METER: Final = "false_meter"


class GapChecks(Record, frozen=True):
    """Balance 0 of the feeders holds the meters that are on none, and is not tested."""

    feeders: Monitor
    district: Monitor
    feeder_evidence: Evidence
    district_evidence: Evidence
    # The loss that the feeders' baselines are net of; None before the first check.
    feeder_loss_ppm: int | None = None
    feeder_deferrals: Deferrals = field(default_factory=Deferrals)
    district_deferrals: Deferrals = field(default_factory=Deferrals)


class Finding(NamedTuple):
    flag: Flag
    # The sites that may have caused a gap whose flag names none.
    suspects: tuple[int, ...] = ()
    # Those of them whose own readings do not match the gap.
    unmatched_suspects: tuple[int, ...] = ()

    def update_suspects(
        self, sites: tuple[int, ...], unmatched_sites: tuple[int, ...]
    ) -> tuple[tuple[int, ...], tuple[int, ...]]:
        """Return a case's suspects and its unmatched ones, which were the arguments before this finding.

        No suspect is removed, because a thief with a bypass can choose what its meter shows.
        """
        if not self.suspects:
            return sites, unmatched_sites
        all_sites, matched = {*sites, *self.suspects}, set(self.suspects).difference(self.unmatched_suspects)
        return tuple(sorted(all_sites)), tuple(sorted(all_sites - matched))


def create_gap_checks(topology: Topology) -> GapChecks:
    shapes = [(len(topology.meter_cards), count) for count in (topology.tree.node_count, 1)]
    feeders, district = (gaps.create_monitor(*shape) for shape in shapes)
    feeder_evidence, district_evidence = (suspects.create_evidence(*shape) for shape in shapes)
    return GapChecks(feeders, district, feeder_evidence, district_evidence)


def check_gaps(
    topology: Topology,
    checks: GapChecks,
    deliveries: IntervalEnergy,
    scheduled_w: Int64Array,
    meter_table: Int64Array,
    height: int,
) -> tuple[GapChecks, list[Finding], set[int | None]]:
    """Also return the feeders whose gap may yet be corrected or lead to a finding; None is the district."""
    feeders, district = _create_feeder_balances(topology), _create_district_balance(topology)
    parameters, slack_wh = topology.parameters, _compute_slack_wh(topology, feeders, deliveries, meter_table)
    # The next interval offsets an interpolation between two readings near the boundary, as it does rounding.
    rounding_wh = slack_wh.max(axis=0) * (deliveries.is_measured & ~deliveries.is_awaited)[:, None]
    rounding_wh += compute_rounding_wh(meter_table)
    # No reading offsets a departed meter's last rounding error, so it is slack once and then hides no gap.
    for site, first_interval in topology.members.unmetered_intervals.items():
        if (expired_count := deliveries.interval - first_interval - DEPARTED_BACKLOG_INTERVAL_COUNT) >= 0:
            slack_wh[:, site] += rounding_wh[site] * (expired_count == 0)
            rounding_wh[site] *= expired_count == 0
    corrections = deliveries.corrections
    unexpected_wh = np.abs(corrections.energy_wh) * corrections.is_unexpected[:, None]
    sample = Sample(
        net_wh=deliveries.net_wh,
        gross_wh=deliveries.gross_wh,
        scheduled_wh=scheduled_w // QWH_PER_WH,
        slack_wh=slack_wh,
        rounding_wh=rounding_wh,
        is_lost=((meter_table[:, IS_SUSPENDED] > 0) | deliveries.has_gap)[:, None],
        is_awaited=deliveries.is_awaited[:, None].repeat(MARKET_COUNT, 1),
        correction_wh=deliveries.correction_wh,
        unexpected_wh=corrections.sum_meters(unexpected_wh, len(meter_table)),
    )
    feeder_monitor, result = gaps.check_balances(
        _restate_losses(checks, feeders, parameters.feeder_loss_ppm), feeders, sample, parameters
    )
    sample = sample._replace(
        slack_wh=_narrow_check_meter_slack(topology, feeders, deliveries, slack_wh, rounding_wh)
    )
    # A feeder's gap may be its check meter's error, which has the opposite sign in the district's balance.
    has_witness, steps_wh = district.signs.sum(axis=0) < 0, -SIGNS * result.step_wh
    doubts_wh = (result.step_bound_wh + steps_wh) * (result.has_excess & (steps_wh > 0))
    doubt_wh = doubts_wh.sum(axis=1, keepdims=True)
    district_monitor, witness = gaps.check_balances(checks.district, district, sample, parameters, doubt_wh)
    spikes = GapSpikes(topology, meter_table, deliveries, result, witness)
    feeder_deferrals, feeder_monitor, result = defer_gaps(
        checks.feeder_deferrals, feeder_monitor, result, deliveries.interval, spikes.list_feeder_spikes_wh
    )
    district_deferrals, district_monitor, witness = defer_gaps(
        checks.district_deferrals,
        district_monitor,
        witness,
        deliveries.interval,
        spikes.list_district_spikes_wh,
    )

    checks = GapChecks(
        feeder_monitor,
        district_monitor,
        suspects.add_evidence(checks.feeder_evidence, feeders, result, witness, has_witness, height),
        suspects.add_evidence(checks.district_evidence, district, witness, None, has_witness, height),
        parameters.feeder_loss_ppm,
        feeder_deferrals,
        district_deferrals,
    )
    findings = [
        *_list_findings(topology, checks.feeder_evidence, result, deliveries, height),
        *_list_findings(topology, checks.district_evidence, witness, deliveries, height),
    ]
    undecided: set[int | None] = {index - 1 for index in np.flatnonzero(result.is_undecided).tolist()}
    return checks, findings, undecided | {None} if witness.is_undecided[0] else undecided


def bound_import_wh(
    topology: Topology, deliveries: IntervalEnergy, meter_table: Int64Array, grid_site: int
) -> tuple[int, int]:
    """Return the most that the other meters can have drawn from `grid_site`, and honest meters' error."""
    # The reading after a refused one may take back an earlier interval's high value, which lowers `net_wh`.
    has_glitch = meter_table[:, GLITCH_START_MS] > (deliveries.interval - 1) * INTERVAL_MS
    deliveries = deliveries._replace(
        is_estimated=deliveries.is_estimated | has_glitch,
        uncertain_ms=np.where(has_glitch, INTERVAL_MS, deliveries.uncertain_ms),
        uncertain_wh=np.where(has_glitch[:, None], deliveries.net_wh, deliveries.uncertain_wh),
    )
    feeders, rounding_wh = _create_feeder_balances(topology), compute_rounding_wh(meter_table)
    slack_wh = _compute_slack_wh(topology, feeders, deliveries, meter_table)
    slack_wh = _narrow_check_meter_slack(topology, feeders, deliveries, slack_wh, rounding_wh)[0]
    meters, parameters = topology.district_meters + topology.grid_sites, topology.parameters
    other_meters = [meter for meter in meters if meter != grid_site]
    drawn_wh, throughput_wh = (
        int((energy_wh + slack_wh)[other_meters, ELECTRICITY].sum())
        for energy_wh in (deliveries.net_wh, deliveries.gross_wh)
    )
    error_ppm = 2 * (parameters.meter_tolerance_ppm + parameters.meter_noise_ppm) + gaps.LOSS_UNCERTAINTY_PPM
    return drawn_wh, throughput_wh * error_ppm // PPM + int(rounding_wh[meters, ELECTRICITY].sum())


def record_ruling(checks: GapChecks, feeder: int | None, includes_district: bool) -> GapChecks:
    if feeder is not None:
        checks = replace(checks, feeders=gaps.reset_balance(checks.feeders, 1 + feeder))
    return replace(checks, district=gaps.reset_balance(checks.district, 0)) if includes_district else checks


def record_service(topology: Topology, checks: GapChecks, meter: int) -> GapChecks:
    balance, parameters = 1 + int(topology.meter_feeders[meter]), topology.parameters
    return replace(
        checks,
        feeders=gaps.allow_gain_change(checks.feeders, balance, meter, parameters),
        district=gaps.allow_gain_change(checks.district, 0, meter, parameters),
    )


def _restate_losses(checks: GapChecks, feeders: Balances, loss_ppm: int) -> Monitor:
    """Return the feeders' monitor with its recent residuals net of `loss_ppm`."""
    monitor, change_ppm = (
        checks.feeders,
        0 if checks.feeder_loss_ppm is None else loss_ppm - checks.feeder_loss_ppm,
    )
    change_wh = feeders.sum_meters(monitor.baseline_wh[gaps.GROSS] * (feeders.signs < 0)) * change_ppm // PPM
    return replace(monitor, baseline_residual_wh=monitor.baseline_residual_wh - change_wh)


def _create_feeder_balances(topology: Topology) -> Balances:
    indexes = 1 + topology.meter_feeders
    signs = np.where(np.arange(len(indexes)) < topology.site_count, -1, 1) * (indexes > 0)
    losses_ppm = topology.parameters.feeder_loss_ppm * (signs < 0)
    return Balances(topology.tree.node_count, indexes, signs[:, None], losses_ppm[:, None])


def _create_district_balance(topology: Topology) -> Balances:
    signs = np.zeros((len(topology.meter_cards), MARKET_COUNT), np.int64)
    if topology.grid_sites:
        signs[topology.district_meters + topology.grid_sites, ELECTRICITY] = -1
    return Balances(1, np.zeros(len(signs), np.int64), signs, np.zeros_like(signs))


def _compute_slack_wh(
    topology: Topology, feeders: Balances, deliveries: IntervalEnergy, meter_table: Int64Array
) -> Int64Array:
    """Return how far above and how far below its estimate each meter's energy can be, by its connection."""
    limits_w = np.stack(
        [compute_feeder_flows(topology, topology.connections_w[..., side]) for side in (1, 0)]
    )
    # Sites within their own connections can together exceed the grid's, so its meter's rating is the bound.
    for site in topology.grid_sites:
        if not deliveries.is_measured[site]:
            rating_w = get_rating_w(meter_table[site], 2 * ELECTRICITY)
            limits_w[:, site, ELECTRICITY] = limits_w[:, site, ELECTRICITY].clip(rating_w)
    limits_wh = limits_w // QWH_PER_WH * deliveries.uncertain_ms[:, None] // INTERVAL_MS
    slack_wh: Int64Array = (limits_wh - SIGNS * deliveries.uncertain_wh).clip(0)
    slack_wh *= deliveries.is_estimated[:, None]
    # The other meters see that energy with their gain errors, and with its losses.
    return slack_wh + slack_wh * (feeders.losses_ppm + 2 * topology.parameters.meter_tolerance_ppm) // PPM


def _narrow_check_meter_slack(
    topology: Topology,
    feeders: Balances,
    deliveries: IntervalEnergy,
    slack_wh: Int64Array,
    rounding_wh: Int64Array,
) -> Int64Array:
    """The sites' meters bound an absent check meter's energy more tightly than their connections do."""
    count, slack_wh = topology.site_count, slack_wh.copy()
    error_ppm = 2 * topology.parameters.meter_tolerance_ppm + gaps.LOSS_UNCERTAINTY_PPM
    bounds_wh = feeders.sum_meters((slack_wh + deliveries.gross_wh * error_ppm // PPM) * (feeders.signs < 0))
    # Its estimate has its sites' rounding, and breaks the run of intervals in which its own cancels.
    bounds_wh += feeders.sum_meters(rounding_wh)
    errors_wh = (compute_feeder_flows(topology, deliveries.net_wh[:count]) - deliveries.net_wh)[count:]
    slack_wh[:, count:] = (bounds_wh[:, 1:] + SIGNS * errors_wh).clip(0, slack_wh[:, count:])
    return slack_wh


def _list_findings(
    topology: Topology, evidence: Evidence, result: Result, deliveries: IntervalEnergy, height: int
) -> Iterator[Finding]:
    headroom_wh = topology.connections_w[..., 1] // QWH_PER_WH - deliveries.net_wh[: topology.site_count]
    is_present = ~np.isin(
        np.arange(topology.site_count), list(topology.get_departed_sites(deliveries.interval))
    )
    for balance, market in np.argwhere(result.score >= gaps.ALARM_NOISE_MULTIPLE).tolist():
        feeder = balance - 1 if balance else None
        meters = np.array(topology.feeder_sites[balance - 1] if balance else topology.district_meters, int)
        sites = meters[meters < topology.site_count]
        suspect_sites, site, unmatched_sites = suspects.attribute_gap(
            evidence, result, balance, market, sites, deliveries.gross_wh, headroom_wh, is_present
        )
        rule = RULE_FALSE_METER if site is not None else RULE_FEEDER_GAP if balance else RULE_DISTRICT_GAP
        residual_wh, band_wh, step_wh = (int(values[balance, market]) for values in result[:3])
        throughput_wh = int(deliveries.gross_wh[meters, market].sum()) + gaps.ENERGY_FLOOR_WH
        numbers = (
            ("market", market),
            ("residual_wh", residual_wh),
            ("residual_ppm", residual_wh * PPM // throughput_wh),
            ("band_ppm", band_wh * PPM // throughput_wh),
            ("step_ppm", step_wh * PPM // throughput_wh),
        )
        heights = (int(evidence.first_heights[balance, market]), height)
        flag = Flag(site, rule, None, feeder, numbers, heights, Clearance.RULING)
        yield Finding(flag, suspect_sites, unmatched_sites)

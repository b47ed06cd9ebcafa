"""Reconciles each feeder and the whole district in a settled interval, and opens cases for the findings.

The district is checked like a feeder without losses. Its check meter is the grid connection's, and its
members are the feeders' check meters and the sites without a feeder. Heat has no such meter.
"""

from collections.abc import Sequence
from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.credit import cases as case_rules
from gridquorum.market.credit.cases import RULE_DISTRICT_GAP, Cases
from gridquorum.market.members.topology import Topology
from gridquorum.market.metering.delivery import Delivery
from gridquorum.market.metering.reconciliation import (
    NET,
    SCHEDULED,
    Finding,
    Monitor,
    describe_balance,
    has_unconfirmed_gap,
    reconcile,
)
from gridquorum.market.settlement.accounts import Accounts
from gridquorum.protocol.outcome import Clearance, Flag
from gridquorum.protocol.units import ELECTRICITY, QWH_PER_WH, Int64Array

RULE_FEEDER_GAP: Final = "feeder_gap"
RULE_FALSE_METER: Final = "false_meter"


def check_gaps(
    topology: Topology,
    accounts: Accounts,
    deliveries: Sequence[Delivery],
    scheduled_w: Int64Array,
    height: int,
) -> Accounts:
    """`deliveries` and `scheduled_w` are by meter."""
    net_wh, gross_wh, corrections_wh = np.array(
        [(delivery.net_wh, delivery.gross_wh, delivery.correction_wh) for delivery in deliveries], np.int64
    ).transpose(1, 0, 2)
    # A correction belongs to an estimate in a pending sample, and its sign against the flow is unknown.
    samples = np.stack(
        (net_wh + corrections_wh, gross_wh + np.abs(corrections_wh), scheduled_w // QWH_PER_WH)
    )
    # A site that has joined adds a column.
    if accounts.district_meter_count != (meter_count := len(topology.district_meters)):
        accounts = replace(accounts, district_monitor=Monitor(), district_meter_count=meter_count)
    district_inputs = (
        accounts.district_monitor,
        _select_district_sample(topology, samples[..., ELECTRICITY]),
        *_get_coverage(accounts, deliveries, topology.district_meters + topology.grid_sites),
    )
    balances = {ELECTRICITY: describe_balance(*district_inputs)}
    cases, monitors = accounts.cases, []
    for feeder, pair in enumerate(accounts.monitors):
        meters = topology.list_feeder_meters(feeder)
        coverage, updated = _get_coverage(accounts, deliveries, meters), []
        for market, monitor in enumerate(pair):
            monitor, finding = reconcile(
                monitor,
                samples[:, meters, market],
                *coverage,
                height,
                topology.parameters,
                balances.get(market),
            )
            updated.append(monitor)
            if finding:
                cases = _record_finding(topology, cases, feeder, market, finding, height)
        monitors.append(tuple(updated))
    accounts = replace(accounts, cases=cases, monitors=tuple(monitors))
    if not topology.grid_sites:
        return accounts
    monitor, finding = reconcile(*district_inputs, height, replace(topology.parameters, feeder_loss_ppm=0))
    if finding and _is_district_gap_explained(accounts):
        monitor = Monitor()
    elif finding:
        cases = _record_finding(topology, cases, None, ELECTRICITY, finding, height)
    return replace(accounts, cases=cases, district_monitor=monitor)


def _get_coverage(accounts: Accounts, deliveries: Sequence[Delivery], meters: list[int]) -> tuple[bool, bool]:
    """Return whether all `meters` have a reading at the interval's end, and whether any has a gap."""
    return (
        not any(accounts.meters[meter].usage.incomplete_count for meter in meters),
        any(deliveries[meter].has_gap for meter in meters),
    )


def _select_district_sample(topology: Topology, samples: Int64Array) -> Int64Array:
    grid = samples[:, topology.grid_sites].sum(1)
    grid[[NET, SCHEDULED]] *= -1
    return np.column_stack((samples[:, topology.district_meters], grid))


def _is_district_gap_explained(accounts: Accounts) -> bool:
    """Whether a check meter is in doubt. A site that reads low behind a true one leaves no district gap."""
    flags = [flag for flag in case_rules.list_flags(accounts.cases) if flag.feeder is not None]
    flagged_feeders = {flag.feeder for flag in flags}
    return any(flag.site is None for flag in flags) or any(
        has_unconfirmed_gap(pair[ELECTRICITY]) and feeder not in flagged_feeders
        for feeder, pair in enumerate(accounts.monitors)
    )


def _record_finding(
    topology: Topology, cases: Cases, feeder: int | None, market: int, finding: Finding, height: int
) -> Cases:
    """A feeder, or the district if that is None, has one such case. It names a site once a finding does."""
    meters = topology.district_meters if feeder is None else topology.feeder_sites[feeder]
    sites = {position: meter for position, meter in enumerate(meters) if meter < topology.site_count}
    named, suspects = finding.location.named, finding.location.suspects
    site = None if named is None else sites.get(named)
    gap_rule = RULE_DISTRICT_GAP if feeder is None else RULE_FEEDER_GAP
    rule, numbers = gap_rule if site is None else RULE_FALSE_METER, (("market", market), *finding.numbers)
    flag = Flag(site, rule, None, feeder, numbers, (finding.first_height, height), Clearance.RULING)
    others = [
        other
        for other in case_rules.list_flags(cases)
        if other.feeder == feeder
        and other.clearance == Clearance.RULING
        and case_rules.has_gap_account(other)
    ]
    known = next((other for other in others if other.rule in (gap_rule, RULE_FALSE_METER)), None)
    if known is None and site is None and others:
        return cases
    if known is None:
        cases = case_rules.open_case(cases, flag)
        known = cases.open_cases[cases.case_count].flag
    if known.site is not None:
        return cases
    if site is not None:
        heights = (min(finding.first_height, *(known.heights or (height,))), height)
        return case_rules.amend_case(
            cases, known.case, flag=replace(flag, heights=heights, case=known.case), suspects=()
        )
    suspect_sites = tuple(sorted(sites[position] for position in suspects if position in sites))
    return case_rules.amend_case(cases, known.case, suspects=suspect_sites) if suspect_sites else cases

"""Turns forged readings, and the findings of a measured interval, into cases."""

from collections import defaultdict
from collections.abc import Sequence
from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.credit import cases as case_rules
from gridquorum.market.credit.cases import Case, Cases
from gridquorum.market.metering.admission import UnknownReading
from gridquorum.market.metering.meter_table import BASE, HEIGHT, IS_SUSPENDED
from gridquorum.market.metering.metering import Metering, create_meter_flag
from gridquorum.market.metering.readings import Violation
from gridquorum.market.metering.series import Series
from gridquorum.market.reconciliation.findings import GAP_RULES, Finding
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.outcome import Clearance, Flag
from gridquorum.protocol.payloads import MAX_CLOCK_SKEW_MS

RULE_FORGERY: Final = "meter_forgery"
RULE_SILENT_METER: Final = "meter_silent"
SUSPENDED_NUMBER: Final = "is_suspended"
MAX_INCOMPLETE_INTERVAL_COUNT: Final = 8


def record_findings(
    topology: Topology,
    cases: Cases,
    metering: Metering,
    findings: Sequence[Finding],
    energy: Series,
    height: int,
) -> Cases:
    """`energy` is that of the interval's provisional run."""
    return record_gaps(_flag_silent_meters(topology, cases, metering, energy, height), findings)


def record_gaps(cases: Cases, findings: Sequence[Finding]) -> Cases:
    """A finding concerns only its feeder's cases, so it is applied to those alone."""
    if not findings:
        return cases
    by_feeder, case_count = defaultdict[int | None, dict[int, Case]](dict), cases.case_count
    for number, case in cases.open_cases.items():
        by_feeder[case.flag.feeder][number] = case
    for finding in findings:
        feeder = finding.flag.feeder
        result = _record_gap(replace(cases, open_cases=by_feeder[feeder], case_count=case_count), finding)
        by_feeder[feeder], case_count = result.open_cases, result.case_count
    all_cases = sorted(item for group in by_feeder.values() for item in group.items())
    return replace(cases, open_cases=dict(all_cases), case_count=case_count)


def flag_forgeries(
    topology: Topology, cases: Cases, readings: Sequence[UnknownReading], time_ms: int, height: int
) -> Cases:
    """Flag the sites whose own keys have signed fresh `readings`. Anyone can replay an old forgery."""
    flags = []
    for index, key, reading_ms in readings:
        site = topology.site_by_key.get(key)
        if site is not None and cases.cleared_ms.get(site, 0) < reading_ms <= time_ms + MAX_CLOCK_SKEW_MS:
            forgery = Violation(RULE_FORGERY, height, (("entry_index", index),))
            flags.append(create_meter_flag(topology, site, forgery, height))
    return case_rules.open_cases(cases, flags)


def _flag_silent_meters(
    topology: Topology, cases: Cases, metering: Metering, energy: Series, height: int
) -> Cases:
    counts, closed_numbers, amended = metering.usage.silent_counts, set(), []
    for flag in case_rules.list_flags(cases):
        if flag.rule != RULE_SILENT_METER:
            continue
        index = topology.site_count + (flag.feeder or 0) if flag.site is None else flag.site
        if not counts[index]:
            closed_numbers.add(flag.case)
        elif (marked := _mark_suspension(flag, metering, index)) != flag:
            amended.append(replace(cases.open_cases[flag.case], flag=marked))
    cases = case_rules.put_cases(case_rules.close_cases(cases, closed_numbers), amended)
    # If most meters are missing, the ledger or its network failed and not a site.
    # While the ledger catches up, a meter may have reported only later intervals.
    if 2 * np.count_nonzero((counts > 0) | energy.is_unmeasured.all(1)) > len(counts):
        return cases
    flagged_sites = {flag.site for flag in case_rules.list_flags(cases) if flag.feeder is not None} - {None}
    flags = []
    for index in np.flatnonzero(counts >= MAX_INCOMPLETE_INTERVAL_COUNT).tolist():
        if topology.get_meter_site(index) not in flagged_sites:
            numbers = (("meter", index), ("incomplete_interval_count", int(counts[index])))
            violation = Violation(RULE_SILENT_METER, int(metering.table[index, BASE + HEIGHT]), numbers)
            flag = create_meter_flag(topology, index, violation, height, Clearance.COMPLETE_READINGS)
            flags.append(_mark_suspension(flag, metering, index))
    return case_rules.open_cases(cases, flags)


def _mark_suspension(flag: Flag, metering: Metering, index: int) -> Flag:
    """A suspended meter's readings are rejected, so only a service record ends its silence."""
    if not metering.table[index, IS_SUSPENDED] or SUSPENDED_NUMBER in dict(flag.numbers):
        return flag
    return replace(flag, numbers=(*flag.numbers, (SUSPENDED_NUMBER, 1)))


def _record_gap(cases: Cases, finding: Finding) -> Cases:
    """A feeder, or the district, has one gap case. It names a site once a finding does."""
    flag = finding.flag
    others = [
        other
        for other in case_rules.list_flags(cases)
        if other.feeder == flag.feeder
        and other.clearance == Clearance.RULING
        and case_rules.has_gap_account(other)
    ]
    known = next((other for other in others if other.rule in GAP_RULES), None)
    if known is None:
        # Another site's case does not block the payouts of this gap's suspects.
        if others and {other.site for other in others}.issuperset(finding.suspects):
            return cases
        cases = case_rules.open_cases(cases, [flag])
        known = cases.open_cases[cases.case_count].flag
    if known.site is not None:
        return cases
    if flag.site is not None:
        heights = (*(known.heights or ()), *(flag.heights or ()))
        named = replace(flag, heights=(min(heights), max(heights)), case=known.case)
        # As a suspect it still covers the whole gap, which flagged sites would share with an accomplice.
        return case_rules.amend_case(
            cases, known.case, flag=named, suspects=(flag.site,), unmatched_suspects=()
        )
    case = cases.open_cases[known.case]
    suspects, unmatched_suspects = finding.update_suspects(case.suspects, case.unmatched_suspects)
    return case_rules.amend_case(cases, known.case, suspects=suspects, unmatched_suspects=unmatched_suspects)

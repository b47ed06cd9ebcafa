"""Open flags, their disputes and the rulings that close them.

Each function copies the open cases once, so pass it all of a block's flags together.
"""

from collections.abc import Collection, Iterable, Sequence, Set
from typing import Any, Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.membership.approvals import Approvals, add_approval, is_quorum, list_supporters
from gridquorum.market.topology.feeder_tree import get_node
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.cases import Dispute, Ruling, Verdict
from gridquorum.protocol.encoding import PublicKey, Record
from gridquorum.protocol.outcome import Clearance, Flag, Reason

RULE_QUARANTINE: Final = "quarantine"
RULE_OVERDUE_CALL: Final = "overdue_call"


class Case(Record, frozen=True):
    flag: Flag
    # By owner key.
    disputes: dict[PublicKey, str]
    rulings: Approvals
    # The sites that may have caused a gap whose flag names none. Their payouts are blocked.
    suspects: tuple[int, ...] = ()
    # Those of them whose own readings do not match the gap.
    unmatched_suspects: tuple[int, ...] = ()


class Resolution(Record, frozen=True):
    """A ruling that the next provisional run adds to its interval's terms."""

    flag: Flag
    ruling: Ruling


class Cases(Record, frozen=True):
    open_cases: dict[int, Case]
    # The block time at which a site's latest case was closed. Older evidence opens no new one.
    cleared_ms: dict[int, int]
    case_count: int = 0
    resolutions: tuple[Resolution, ...] = ()


def list_flags(cases: Cases) -> list[Flag]:
    return [case.flag for case in cases.open_cases.values()]


def has_gap_account(flag: Flag) -> bool:
    """Whether the case concerns the gap of `flag.feeder`, or of the district if that is None."""
    return flag.rule not in (RULE_QUARANTINE, RULE_OVERDUE_CALL)


def list_gap_nodes(cases: Cases) -> list[int]:
    """Return the nodes whose gap has a case. A ruling also covers the interval that it is settled with."""
    flags = (*list_flags(cases), *(resolution.flag for resolution in cases.resolutions))
    return [get_node(flag.feeder) for flag in flags if has_gap_account(flag)]


def get_flagged_sites(cases: Cases) -> set[int]:
    """Return the sites that may have lied. An overdue call only shows a debt."""
    return {
        flag.site for flag in list_flags(cases) if flag.site is not None and flag.rule != RULE_OVERDUE_CALL
    }


def get_quarantined_sites(cases: Cases) -> list[int]:
    """Return the sites that every solve holds at their last schedule and fallback."""
    return [flag.site for flag in list_flags(cases) if flag.rule == RULE_QUARANTINE and flag.site is not None]


def quarantine_equivocators(cases: Cases, flags: Iterable[Flag], height: int) -> Cases:
    """Two signed bids for one round are proof and not statistics, so they outlast their solve."""
    quarantines = [
        Flag(flag.site, RULE_QUARANTINE, heights=(height, height), clearance=Clearance.RULING)
        for flag in flags
        if flag.site is not None and flag.rule == Reason.EQUIVOCATION.name.lower()
    ]
    return open_cases(cases, quarantines)


def flag_overdue_calls(cases: Cases, overdue_sites: Collection[int], height: int) -> Cases:
    """Keep one case open for each of `overdue_sites`, so that the district sees whom to remove."""
    numbers = {flag.site: flag.case for flag in list_flags(cases) if flag.rule == RULE_OVERDUE_CALL}
    cases = close_cases(cases, {number for site, number in numbers.items() if site not in overdue_sites})
    flags = [
        Flag(site, RULE_OVERDUE_CALL, heights=(height, height), clearance=Clearance.PAYMENT)
        for site in sorted(overdue_sites)
        if site not in numbers
    ]
    return add_cases(cases, flags)


def list_changes(before: Cases, after: Cases) -> tuple[list[Flag], tuple[int, ...]]:
    """Return the new or amended flags, and the numbers of the closed cases."""
    if before.open_cases is after.open_cases:
        return [], ()
    known = set(list_flags(before))
    closed = tuple(number for number in before.open_cases if number not in after.open_cases)
    return [flag for flag in list_flags(after) if flag not in known], closed


def open_cases(cases: Cases, flags: Sequence[Flag]) -> Cases:
    """Add a case for each flag unless one with its rule and party is open, which bounds their number."""
    if not flags:
        return cases
    parties, new_flags = set(map(_get_party, list_flags(cases))), []
    for flag in flags:
        if _get_party(flag) not in parties:
            parties.add(_get_party(flag))
            new_flags.append(flag)
    return add_cases(cases, new_flags)


def add_cases(cases: Cases, flags: Sequence[Flag]) -> Cases:
    """Give each of `flags` a case number."""
    if not flags:
        return cases
    numbered = enumerate(flags, cases.case_count + 1)
    added = [Case(replace(flag, case=number), {}, {}) for number, flag in numbered]
    return replace(put_cases(cases, added), case_count=cases.case_count + len(flags))


def put_cases(cases: Cases, changed: Sequence[Case]) -> Cases:
    if not changed:
        return cases
    return replace(cases, open_cases=cases.open_cases | {case.flag.case: case for case in changed})


def amend_case(cases: Cases, number: int, **changes: Any) -> Cases:
    return put_cases(cases, [replace(cases.open_cases[number], **changes)])


def close_cases(cases: Cases, numbers: Set[int]) -> Cases:
    if not numbers:
        return cases
    remaining = dict(cases.open_cases)
    for number in numbers:
        del remaining[number]
    return replace(cases, open_cases=remaining)


def apply_dispute(topology: Topology, cases: Cases, signer: PublicKey, dispute: Dispute) -> Cases | Reason:
    case = cases.open_cases.get(dispute.case)
    if case is None:
        return Reason.UNKNOWN_CASE
    parties = [(case.flag.site, case.flag.feeder), *((site, None) for site in case.suspects)]
    if all(signer != topology.get_owner_key(*party) for party in parties):
        return Reason.WRONG_KEY
    if signer in case.disputes:
        return Reason.DUPLICATE if case.disputes[signer] == dispute.statement else Reason.REPLAY
    return amend_case(cases, dispute.case, disputes={**case.disputes, signer: dispute.statement})


def apply_ruling(
    topology: Topology, cases: Cases, signer: PublicKey, ruling: Ruling, time_ms: int
) -> Cases | Reason:
    if signer not in topology.validator_owner_keys:
        return Reason.WRONG_KEY
    case = cases.open_cases.get(ruling.case)
    if case is None:
        return Reason.UNKNOWN_CASE
    if not _is_ruling_in_scope(topology, case.flag, ruling):
        return Reason.OUT_OF_BOUNDS
    rulings = add_approval(case.rulings, signer, ruling)
    if not is_quorum(topology, list_supporters(rulings, signer)):
        return amend_case(cases, ruling.case, rulings=rulings)
    site = case.flag.site
    return replace(
        close_cases(cases, {ruling.case}),
        cleared_ms=cases.cleared_ms if site is None else {**cases.cleared_ms, site: time_ms},
        resolutions=(*cases.resolutions, Resolution(case.flag, ruling)),
    )


def _is_ruling_in_scope(topology: Topology, flag: Flag, ruling: Ruling) -> bool:
    """An inspection may find another site liable than the one that the flag names."""
    if ruling.liable_site is None:
        return ruling.verdict != Verdict.SITE_LIABLE and not ruling.penalty_micros
    if ruling.verdict == Verdict.DISMISSED:
        return False
    if not has_gap_account(flag):
        return ruling.verdict == Verdict.SITE_LIABLE and ruling.liable_site == flag.site
    # Any site may have tampered with a check meter.
    if flag.feeder is None or ruling.verdict == Verdict.CHECK_METER_FALSE:
        return ruling.liable_site < topology.site_count
    return (
        ruling.liable_site
        in np.flatnonzero(topology.tree.find_subtree_sites(get_node(flag.feeder)).any(1)).tolist()
    )


def _get_party(flag: Flag) -> tuple[str, int | None, int | None]:
    return flag.rule, flag.site, flag.feeder

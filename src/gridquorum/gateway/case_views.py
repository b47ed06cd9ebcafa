"""Converts the timeline's flags to the API's answers."""

from collections.abc import Iterator, Sequence
from typing import Final, NamedTuple

from gridquorum.audit.statement.flags import RaisedFlag
from gridquorum.gateway import models
from gridquorum.gateway.case_commands import create_commands
from gridquorum.gateway.timeline import Timeline
from gridquorum.gateway.views import convert_time
from gridquorum.market.credit.meter_cases import SUSPENDED_NUMBER
from gridquorum.market.metering.readings import RULE_EQUIVOCATION, RULE_ROLLBACK
from gridquorum.market.metering.services import MAX_OWNER_SERVICE_COUNT
from gridquorum.protocol.changes import MeterExchange
from gridquorum.protocol.genesis import MeterCard
from gridquorum.protocol.members import Members

MAX_CASE_COUNT: Final = 50
_SUSPENDING_RULES: Final = (RULE_EQUIVOCATION, RULE_ROLLBACK)


class _Case(NamedTuple):
    latest: RaisedFlag
    first_time_ms: int
    counts_by_rule: dict[str, int]
    is_active: bool
    needs_service: bool = False
    violations: Sequence[RaisedFlag] = ()


def describe_flags(members: Members, timeline: Timeline) -> models.FlagsAnswer:
    history = timeline.flags
    flags = [
        _describe_flag(members, raised)
        for group in (history.open_cases.values(), (*history.closed_cases, *history.solve_flags))
        for raised in sorted(group, key=lambda raised: -raised.height)
        if _is_party_known(members, raised)
    ]
    return models.FlagsAnswer(timeline.height, timeline.first_height, flags)


def describe_cases(
    members: Members, timeline: Timeline, own_site: int | None, is_live: bool = True
) -> models.CasesAnswer:
    def get_rank(case: _Case) -> tuple[bool, bool, bool, int]:
        is_own = own_site is not None and case.latest.flag.site == own_site
        # By the first time, so that a card keeps its position while its violations recur.
        return not case.is_active, not is_own, not case.latest.flag.case, -case.first_time_ms

    cases = sorted(_list_cases(members, timeline), key=get_rank)
    described = [_describe_case(members, case, is_live) for case in cases[:MAX_CASE_COUNT]]
    unread_count = timeline.flags.open_case_count - len(timeline.flags.open_cases)
    active_count = sum(case.is_active for case in cases) + unread_count
    return models.CasesAnswer(timeline.height, len(cases) + unread_count, active_count, described)


def _describe_case(members: Members, case: _Case, is_live: bool) -> models.Case:
    finding = _describe_flag(members, case.latest)
    serial = _get_meter(members, case.latest).serial if case.needs_service else None
    return models.Case(
        finding,
        case.is_active,
        convert_time(case.first_time_ms),
        case.counts_by_rule,
        serial,
        _list_service_owners(members, case.latest) if serial else [],
        [_describe_flag(members, raised) for raised in case.violations],
        create_commands(finding, serial, is_live),
    )


def _list_service_owners(members: Members, raised: RaisedFlag) -> list[str]:
    """Return the parties whose owners together can sign a service record; none if it needs a quorum."""
    site, index = raised.flag.site, _get_meter_index(members, raised)
    service_count = sum(
        isinstance(item.change, MeterExchange) and members.get_meter_index(item.change.meter) == index
        for item in members.changes
    )
    if service_count >= MAX_OWNER_SERVICE_COUNT:
        return []
    if site is None:
        return ["feeder"]
    return [] if members.sites[site].feeders[0] is None else ["site", "feeder"]


def _list_cases(members: Members, timeline: Timeline) -> Iterator[_Case]:
    history = timeline.flags
    service_heights = {
        members.get_meter_index(change.meter): change.service_height
        for applied in members.changes
        if isinstance(change := applied.change, MeterExchange) and applied.height <= timeline.height
    }
    bills = timeline.header.outcome.bills if timeline.header else None
    # The ledger refuses a service record for their meters.
    departed_sites = {
        site for site, first in members.unmetered_intervals.items() if bills and first <= bills.interval + 1
    }
    for raised in (*history.open_cases.values(), *history.closed_cases):
        if _is_party_known(members, raised):
            is_serviced = service_heights.get(_get_meter_index(members, raised), 0) > raised.height
            is_suspended = raised.flag.rule in _SUSPENDING_RULES or SUSPENDED_NUMBER in dict(
                raised.flag.numbers
            )
            needs_service = is_suspended and not (is_serviced or raised.flag.site in departed_sites)
            is_active = needs_service or raised.closed_height is None
            yield _Case(raised, raised.time_ms, {raised.flag.rule: 1}, is_active, needs_service)
    for item in history.violations.values():
        if _is_party_known(members, item.latest):
            yield _Case(
                item.latest,
                item.first_time_ms,
                dict(item.counts_by_rule),
                item.is_recurring,
                violations=item.recent,
            )


def _get_meter(members: Members, raised: RaisedFlag) -> MeterCard:
    flag = raised.flag
    return (
        members.feeders[flag.feeder or 0].check_meter if flag.site is None else members.sites[flag.site].meter
    )


def _is_party_known(members: Members, raised: RaisedFlag) -> bool:
    """The timeline is ahead while the roster with a new site is being read."""
    return (raised.flag.site or 0) < len(members.sites)


def _get_meter_index(members: Members, raised: RaisedFlag) -> int:
    flag = raised.flag
    return len(members.sites) + (flag.feeder or 0) if flag.site is None else flag.site


def _describe_flag(members: Members, raised: RaisedFlag) -> models.Finding:
    flag = raised.flag
    return models.Finding(
        flag.rule,
        None if flag.site is None else members.sites[flag.site].site_id,
        None if flag.feeder is None else members.feeders[flag.feeder].feeder,
        None if flag.validator is None else members.rewind(raised.height).validators[flag.validator].name,
        raised.height,
        convert_time(raised.time_ms),
        dict(flag.numbers),
        flag.heights or (raised.height, raised.height),
        [models.RejectedEntry(item.entry_index, item.reason.name.lower()) for item in raised.rejections],
        flag.clearance.name.lower(),
        flag.case or None,
        raised.closed_height,
    )

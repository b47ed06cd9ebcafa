"""Converts the timeline's flags to the API's answers."""

from collections.abc import Iterator
from typing import Final

from gridquorum.audit.statement.collection import RaisedFlag
from gridquorum.gateway import models
from gridquorum.gateway.flag_history import Violations
from gridquorum.gateway.timeline import Timeline
from gridquorum.gateway.views import convert_time
from gridquorum.market.metering.readings import RULE_EQUIVOCATION, RULE_ROLLBACK
from gridquorum.protocol.changes import MeterExchange
from gridquorum.protocol.members import Members

MAX_CASE_COUNT: Final = 50
_SUSPENDING_RULES: Final = (RULE_EQUIVOCATION, RULE_ROLLBACK)


def describe_flags(members: Members, timeline: Timeline) -> models.FlagsAnswer:
    history = timeline.flags
    flags = [
        _describe_flag(members, raised)
        for group in (history.open_cases.values(), (*history.closed_cases, *history.solve_flags))
        for raised in sorted(group, key=lambda raised: -raised.height)
        if _is_party_known(members, raised)
    ]
    return models.FlagsAnswer(timeline.height, timeline.first_height, flags)


def describe_cases(members: Members, timeline: Timeline, own_site: int | None) -> models.CasesAnswer:
    service_heights = {
        members.get_meter_index(change.meter): change.service_height
        for applied in members.changes
        if isinstance(change := applied.change, MeterExchange) and applied.height <= timeline.height
    }

    def needs_service(raised: RaisedFlag) -> bool:
        return (
            raised.flag.rule in _SUSPENDING_RULES
            and service_heights.get(_get_meter_index(members, raised), 0) <= raised.height
        )

    def is_active(raised: RaisedFlag) -> bool:
        return raised.closed_height is None or needs_service(raised)

    def get_rank(item: tuple[RaisedFlag, Violations | None]) -> tuple[bool, bool, bool, int]:
        raised, violations = item
        is_own = own_site is not None and raised.flag.site == own_site
        # Violations keep their position while they recur, so that a reader's card does not move.
        return not is_active(raised), not is_own, bool(violations), -_get_first_time_ms(raised, violations)

    items = sorted(
        (item for item in _list_cases(timeline) if _is_party_known(members, item[0])), key=get_rank
    )
    meters = members.list_meters() if any(needs_service(raised) for raised, _ in items) else []
    cases = [
        models.Case(
            _describe_flag(members, raised),
            is_active(raised),
            convert_time(_get_first_time_ms(raised, violations)),
            dict(violations.counts_by_rule) if violations else {raised.flag.rule: 1},
            meters[_get_meter_index(members, raised)].serial if needs_service(raised) else None,
        )
        for raised, violations in items[:MAX_CASE_COUNT]
    ]
    return models.CasesAnswer(timeline.height, len(items), sum(is_active(item[0]) for item in items), cases)


def _list_cases(timeline: Timeline) -> Iterator[tuple[RaisedFlag, Violations | None]]:
    history = timeline.flags
    yield from ((raised, None) for raised in (*history.open_cases.values(), *history.closed_cases))
    yield from ((violations.latest, violations) for violations in history.violations.values())


def _get_first_time_ms(raised: RaisedFlag, violations: Violations | None) -> int:
    return violations.first_time_ms if violations else raised.time_ms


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
        None if flag.validator is None else members.validators[flag.validator].name,
        raised.height,
        convert_time(raised.time_ms),
        dict(flag.numbers),
        flag.heights or (raised.height, raised.height),
        [models.RejectedEntry(item.entry_index, item.reason.name.lower()) for item in raised.rejections],
        flag.clearance.name.lower(),
        flag.case or None,
        raised.closed_height,
    )

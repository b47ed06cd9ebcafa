"""Converts the timeline's solves and failures to the API's answers."""

from typing import Final

from gridquorum.gateway import models
from gridquorum.gateway.timeline import SolveRecord, Timeline
from gridquorum.gateway.views import convert_interval, convert_optional_time, convert_prices
from gridquorum.protocol.members import Members
from gridquorum.protocol.outcome import SolveFailure
from gridquorum.protocol.units import MARKETS

MAX_NAMED_SITE_COUNT: Final = 16


def describe_solves(members: Members, timeline: Timeline, solve_count: int) -> models.SolvesAnswer:
    open_prices = None
    if timeline.header and (solve := timeline.header.outcome.open_solve):
        prices = convert_prices(timeline.header.outcome.prices, members.genesis.parameters.account_unit)
        open_prices = models.OpenPrices(convert_interval(solve.first_interval), prices)
    solves = [_describe_solve(members, record) for record in list(reversed(timeline.solves))[:solve_count]]
    return models.SolvesAnswer(timeline.height, solves, open_prices)


def describe_failures(members: Members, timeline: Timeline) -> models.FailuresAnswer:
    streaks = [
        models.FailureStreak(
            streak.count,
            convert_optional_time(streak.first.end_ms),
            _describe_solve(members, streak.latest),
            streak.kept_solve,
            convert_optional_time(streak.kept_time_ms),
            streak.recovery.solve if streak.recovery else None,
            convert_optional_time(streak.recovery.end_ms if streak.recovery else None),
            streak.correction_count,
            streak.retry_count,
            [_describe_solve(members, record) for record in reversed(streak.by_cause.values())][1:],
        )
        for streak in reversed(timeline.failure_streaks)
    ]
    return models.FailuresAnswer(timeline.height, streaks)


def _describe_solve(members: Members, record: SolveRecord) -> models.Solve:
    failure, shortage = (record.end.failure, record.end.shortage) if record.end else (None, None)
    return models.Solve(
        record.solve,
        record.trigger.name.lower(),
        record.outcome,
        convert_optional_time(record.start_ms),
        record.duration_s,
        record.end.submission_count if record.end else None,
        list(record.imbalances_w),
        [imbalance_w / 1000 for imbalance_w in record.imbalances_w.values()],
        _describe_failure(members, failure) if failure else None,
        record.is_certified,
        [revision.name.lower() for revision in record.end.revisions] if record.end else [],
        _describe_failure(members, shortage) if shortage else None,
        record.is_repeat,
    )


def _describe_failure(members: Members, failure: SolveFailure) -> models.Failure:
    # The timeline is ahead while the roster with a new site is being read.
    sites = [site for site in failure.sites[:MAX_NAMED_SITE_COUNT] if site < len(members.sites)]
    return models.Failure(
        failure.cause.name.lower(),
        MARKETS[failure.market],
        convert_interval(failure.interval),
        failure.imbalance_w / 1000,
        [members.sites[site].site_id for site in sites],
        len(failure.sites),
        failure.feeder_name,
    )

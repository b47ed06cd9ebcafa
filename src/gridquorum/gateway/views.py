"""Converts verified ledger values to the API's answers."""

from collections import Counter
from collections.abc import Iterable
from datetime import UTC, datetime
from typing import Any, TypeVar, cast

from msgspec import Raw, json, structs

from gridquorum.audit.statement.collection import RaisedFlag
from gridquorum.client import Schedule
from gridquorum.gateway import models
from gridquorum.gateway.documents import Documents
from gridquorum.gateway.health import HealthMonitor
from gridquorum.gateway.timeline import SolveRecord, Timeline
from gridquorum.protocol.bills import Bill
from gridquorum.protocol.encoding import decode_vector32
from gridquorum.protocol.members import Members
from gridquorum.protocol.money import AccountUnit
from gridquorum.protocol.units import INTERVAL_MS, MARKETS, QWH_PER_WH

T = TypeVar("T")


def convert_time(time_ms: int) -> datetime:
    return datetime.fromtimestamp(time_ms / 1000, UTC)


def describe_prices(height: int, schedule: Schedule, unit: AccountUnit) -> models.PricesAnswer:
    summary = schedule.summary
    return models.PricesAnswer(
        height, summary.solve, _get_start(summary.first_interval), _convert_prices(summary.prices, unit)
    )


def encode_rows(members: Members, schedule: Schedule) -> Raw:
    rows = [
        models.Row(members.sites[row.site].site_id, row.is_held, _convert_power(row.power_w))
        for row in schedule.rows
    ]
    return Raw(json.encode(rows))


def describe_schedule(
    height: int, schedule: Schedule, encoded_rows: Raw, unit: AccountUnit
) -> models.ScheduleAnswer:
    return models.ScheduleAnswer(
        **structs.asdict(describe_prices(height, schedule, unit)),
        shift_kw=_convert_power(schedule.summary.shift_w),
        rows=cast("list[models.Row]", encoded_rows),
    )


def describe_plan(documents: Documents, unit: AccountUnit) -> models.PlanAnswer:
    intervals = []
    for _, summary, _ in documents.settled:
        settled = _by_market(
            models.Totals(
                summary.scheduled_draw_w[market] / 1000,
                _convert_to_mean_kw(summary.metered_draw_wh[market]),
                summary.shift_w[market] / 1000,
                float(unit.format_micros(summary.prices_micros_per_kwh[market])),
            )
            for market in range(len(MARKETS))
        )
        intervals.append(models.IntervalTotals(_get_start(summary.interval), settled))
    for interval, loaded in sorted(documents.planned.items()):
        plan = loaded.schedule.summary
        column = interval - plan.first_interval
        vectors = (loaded.draw_w, decode_vector32(plan.shift_w), unit.convert_prices(plan.prices))
        planned = _by_market(
            models.Totals(draw_w / 1000, None, shift_w / 1000, round(price, unit.digit_count))
            for draw_w, shift_w, price in zip(
                *(vector[:, column].tolist() for vector in vectors), strict=True
            )
        )
        intervals.append(models.IntervalTotals(_get_start(interval), planned))
    accounts = [models.BalancingAccount(**item.convert_to_kwh()) for item in documents.header.outcome.drift]
    account = _by_market(accounts) if accounts else None
    return models.PlanAnswer(documents.header.context.height, intervals, account)


def describe_solves(timeline: Timeline, solve_count: int, unit: AccountUnit) -> models.SolvesAnswer:
    open_prices = None
    if timeline.header and (solve := timeline.header.outcome.open_solve):
        prices = _convert_prices(timeline.header.outcome.prices, unit)
        open_prices = models.OpenPrices(_get_start(solve.first_interval), prices)
    records = list(reversed(timeline.solves))[:solve_count]
    return models.SolvesAnswer(timeline.height, list(map(_describe_solve, records)), open_prices)


def describe_validators(members: Members, health: HealthMonitor) -> list[models.Validator]:
    leader, validators = health.find_leader(), []
    for index, (condition, report, error) in enumerate(health.validators):
        numbers = (
            (report.height, report.view, report.connected_peer_count, report.disk_free_bytes)
            if report
            else ()
        )
        name = members.validators[index].name
        validators.append(models.Validator(name, condition, index == leader, error, *numbers))
    return validators


def describe_flags(members: Members, timeline: Timeline) -> models.FlagsAnswer:
    flags = [
        _describe_flag(members, raised)
        for group in (timeline.open_cases.values(), timeline.other_flags)
        for raised in sorted(group, key=lambda raised: -raised.height)
        # The timeline is ahead while the roster with a new site is being read.
        if (raised.flag.site or 0) < len(members.sites)
    ]
    return models.FlagsAnswer(timeline.height, timeline.first_height, flags)


def describe_site(members: Members, documents: Documents, site: int) -> models.SiteAnswer:
    intervals, unit = [], members.genesis.parameters.account_unit
    totals_micros: Counter[str] = Counter()
    for height, _, bill in documents.settled:
        if bill is not None:
            scheduled_kw = _by_market(power_w / 1000 for power_w in bill.scheduled_w)
            metered_kw = _by_market(map(_convert_to_mean_kw, bill.metered_wh))
            start = _get_start(bill.interval)
            intervals.append(
                models.SiteInterval(start, scheduled_kw, metered_kw, _describe_bill(height, bill, unit))
            )
            for line in bill.lines:
                totals_micros[line.kind.name.lower()] += line.amount_micros
    for interval, loaded in sorted(documents.planned.items()):
        if site >= len(loaded.schedule.rows):  # From before the site joined.
            continue
        row = loaded.schedule.rows[site]
        power_kw = (decode_vector32(row.power_w)[:, interval - row.first_interval] / 1000).tolist()
        intervals.append(models.SiteInterval(_get_start(interval), _by_market(power_kw), None, None))
    return models.SiteAnswer(
        documents.header.context.height,
        members.sites[site].site_id,
        documents.schedule is not None
        and all(row.is_held for row in documents.schedule.rows[site : site + 1]),
        intervals,
        {kind: unit.format_micros(micros) for kind, micros in totals_micros.items()},
        unit.format_micros(totals_micros.total()),
    )


def _describe_bill(height: int, bill: Bill, unit: AccountUnit) -> models.SiteBill:
    lines = [
        models.BillLine(
            line.kind.name.lower(),
            None if line.market is None else MARKETS[line.market],
            unit.format_micros(line.amount_micros),
        )
        for line in bill.lines
    ]
    amounts = map(unit.format_micros, (bill.total_micros, bill.held_micros, bill.deposit_micros))
    return models.SiteBill(height, bill.is_estimated, lines, *amounts)


def _describe_solve(record: SolveRecord) -> models.Solve:
    described_failure = None
    if record.end and (failure := record.end.failure):
        cause, start = failure.cause.name.lower(), _get_start(failure.interval)
        described_failure = models.Failure(cause, MARKETS[failure.market], start, failure.imbalance_w / 1000)
    return models.Solve(
        record.solve,
        record.trigger.name.lower(),
        record.outcome,
        None if record.start_ms is None else convert_time(record.start_ms),
        record.duration_s,
        record.end.submission_count if record.end else None,
        list(record.imbalances_w),
        [imbalance_w / 1000 for imbalance_w in record.imbalances_w.values()],
        described_failure,
    )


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


def _by_market(values: Iterable[T]) -> models.ByMarket[T]:
    return models.ByMarket(*values)


def _get_start(interval: int) -> datetime:
    return convert_time(interval * INTERVAL_MS)


def _convert_to_mean_kw(interval_energy_wh: int) -> float:
    return QWH_PER_WH * interval_energy_wh / 1000


def _convert_power(power_w: bytes) -> models.ByMarket[Any]:
    return _by_market((decode_vector32(power_w) / 1000).tolist())


def _convert_prices(prices: bytes, unit: AccountUnit) -> models.ByMarket[Any]:
    return _by_market(unit.convert_prices(prices).round(unit.digit_count).tolist())

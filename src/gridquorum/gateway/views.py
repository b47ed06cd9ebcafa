"""Converts the district's prices, plan and validators to the API's answers."""

from collections.abc import Iterable
from datetime import UTC, datetime, timedelta
from typing import Any, TypeVar, cast

from msgspec import Raw, structs

from gridquorum.gateway import models
from gridquorum.gateway.billed_prices import compute_zone_prices
from gridquorum.gateway.documents import Documents, LoadedSchedule
from gridquorum.gateway.health import HealthMonitor
from gridquorum.gateway.replay import Recording
from gridquorum.health.problems import Problem
from gridquorum.protocol.encoding import decode_power_vector, decode_vector64
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.members import Members
from gridquorum.protocol.money import AccountUnit
from gridquorum.protocol.outcome import ScheduleSummary
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, MARKETS, QWH_PER_WH

T = TypeVar("T")


def convert_time(time_ms: int) -> datetime:
    return datetime.fromtimestamp(time_ms / 1000, UTC)


def convert_optional_time(time_ms: int | None) -> datetime | None:
    return None if time_ms is None else convert_time(time_ms)


def describe_prices(height: int, summary: ScheduleSummary, members: Members) -> models.PricesAnswer:
    unit = members.genesis.parameters.account_unit
    feeder_prices = {
        members.feeders[feeder].feeder: convert_prices(prices, unit)
        for feeder, prices in summary.compute_feeder_prices(members.feeder_parents).items()
    }
    return models.PricesAnswer(
        height,
        summary.solve,
        convert_interval(summary.first_interval),
        convert_prices(summary.prices, unit),
        feeder_prices,
        summary.is_certified,
    )


def describe_schedule(
    height: int, summary: ScheduleSummary, encoded_rows: Raw, members: Members
) -> models.ScheduleAnswer:
    return models.ScheduleAnswer(
        **structs.asdict(describe_prices(height, summary, members)),
        shift_kw=convert_power(summary.shift_w),
        rows=cast("list[models.Row]", encoded_rows),
    )


def describe_plan(documents: Documents, members: Members) -> models.PlanAnswer:
    unit, intervals = members.genesis.parameters.account_unit, []
    for summary in (item.summary for item in documents.settled):
        shadow_prices = summary.shadow_prices_micros_per_kwh or summary.prices_micros_per_kwh
        settled = group_by_market(
            models.Totals(
                summary.scheduled_draw_w[market] / 1000,
                convert_to_mean_kw(summary.metered_draw_wh[market]),
                summary.shift_w[market] / 1000,
                convert_rate(summary.prices_micros_per_kwh[market], unit),
                convert_rate(shadow_prices[market], unit),
            )
            for market in range(len(MARKETS))
        )
        intervals.append(models.IntervalTotals(convert_interval(summary.interval), settled))
    for interval, loaded in sorted(documents.planned.items()):
        plan = loaded.summary
        column = interval - plan.first_interval
        vectors = (
            decode_vector64(loaded.totals.draw_w),
            decode_power_vector(plan.shift_w),
            *compute_zone_prices(loaded, (), members.parameters.billing),
        )
        planned = group_by_market(
            models.Totals(
                draw_w / 1000,
                None,
                shift_w / 1000,
                convert_rate(price, unit),
                convert_rate(shadow_price, unit),
            )
            for draw_w, shift_w, price, shadow_price in zip(
                *(vector[:, column].tolist() for vector in vectors), strict=True
            )
        )
        provisional_solve = plan.solve if plan.is_certified is False else None
        intervals.append(models.IntervalTotals(convert_interval(interval), planned, provisional_solve))
    accounts = [models.BalancingAccount(**item.convert_to_kwh()) for item in documents.header.outcome.drift]
    account = group_by_market(accounts) if accounts else None
    schedule = _describe_schedule_in_force(documents.schedule, members) if documents.schedule else None
    # The ledger publishes the account with each schedule and each interval's bills.
    times_ms = [item.time_ms for item in (documents.schedule, *documents.settled[-1:]) if item]
    account_time = convert_optional_time(max(times_ms, default=None))
    return models.PlanAnswer(documents.header.context.height, intervals, account, schedule, account_time)


def _describe_schedule_in_force(loaded: LoadedSchedule, members: Members) -> models.ScheduleInForce:
    return models.ScheduleInForce(
        loaded.summary.solve,
        convert_time(loaded.time_ms),
        convert_interval(loaded.summary.first_interval + HORIZON),
        loaded.totals.held_site_count,
        [members.sites[site].site_id for site in loaded.totals.first_held_sites],
        loaded.totals.cut_site_count,
        [members.sites[site].site_id for site in loaded.totals.first_cut_sites],
        loaded.summary.is_certified,
    )


def describe_validators(
    members: Members, health: HealthMonitor, simulated_faults: set[int]
) -> list[models.Validator]:
    leader, validators = health.find_leader(), []
    for index, item in enumerate(health.validators):
        validator = models.Validator(
            members.validators[index].name,
            item.condition,
            index == leader,
            item.error,
            has_simulated_fault=index in simulated_faults,
            problems=list(map(describe_problem, item.problems)),
        )
        if report := item.report:
            validator.reported_height, validator.view = report.height, report.view
            validator.connected_peer_count = report.connected_peer_count
            validator.disk_free_bytes = report.disk_free_bytes
        validators.append(validator)
    return validators


def describe_shared_limit(parameters: MarketParameters) -> models.SharedLimit | None:
    if not (limit := parameters.shared_limit).is_set:
        return None
    excess_price = float(parameters.account_unit.format_micros(limit.excess_price_micros_per_kwh)) or None
    return models.SharedLimit(limit.max_import_w / 1000, limit.max_export_w / 1000, excess_price)


def describe_problem(problem: Problem) -> models.Problem:
    return models.Problem(
        problem.code, problem.cause, problem.remedy, convert_optional_time(problem.since_ms)
    )


def describe_recording(
    genesis: Genesis, recording: Recording, first_height: int, last_height: int
) -> models.RecordedRun:
    events = [
        models.RecordedEvent(
            event.description or event.type,
            convert_interval(genesis.first_interval) + timedelta(minutes=event.start_minute or 0),
            event.start_height,
            event.end_height,
        )
        for event in recording.events
        if event.start_height is not None
    ]
    events.sort(key=lambda event: event.start_height)
    return models.RecordedRun(first_height, last_height, events, recording.halt_message)


def group_by_market(values: Iterable[T]) -> models.ByMarket[T]:
    return models.ByMarket(*values)


def convert_interval(interval: int) -> datetime:
    return convert_time(interval * INTERVAL_MS)


def convert_to_mean_kw(interval_energy_wh: int) -> float:
    return QWH_PER_WH * interval_energy_wh / 1000


def convert_power(power_w: bytes) -> models.ByMarket[Any]:
    return group_by_market((decode_power_vector(power_w) / 1000).tolist())


def convert_rate(micros_per_kwh: int, unit: AccountUnit) -> float:
    return float(unit.format_micros(micros_per_kwh))


def convert_prices(prices: bytes, unit: AccountUnit) -> models.ByMarket[Any]:
    return group_by_market(unit.convert_prices(prices).round(unit.digit_count).tolist())

"""Keeps one plan per day in a live site's state directory, and compares their costs on request."""

from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Final

import msgspec
import numpy as np

from gridquorum.client import VerifiedRow
from gridquorum.config.durable_files import PRIVATE_MODE, replace_file
from gridquorum.config.times import format_offset_time
from gridquorum.config.versioned_files import encode_versioned_file, read_versioned_file
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import HORIZON, INTERVAL_HOURS, INTERVAL_MS
from gridquorum.site.control.records import read_site_record
from gridquorum.site.forecast import Forecast
from gridquorum.site.inputs.device_file import is_grid_connection
from gridquorum.site.inputs.input_checks import list_column_names
from gridquorum.site.inputs.profile_format import ProfileFormat, normalize_name
from gridquorum.site.inputs.profile_units import find_suggested_unit
from gridquorum.site.inputs.profiles import read_profiles
from gridquorum.site.live.config import SiteSetup
from gridquorum.site.planner import SitePlanner
from gridquorum.site.savings import DayPlan, compare_costs, create_day_plan
from gridquorum.site.specification import SiteSpecification, Tariff

MAX_STORED_DAY_COUNT: Final = 400
_KIND: Final = "day plan"
# Column names of a forecast have no line break, so these cannot collide with one.
_TARIFF_COLUMNS: Final = ("import\nprice", "export\nprice")


class _StoredDay(msgspec.Struct, frozen=True):
    plan: DayPlan
    site: SiteSpecification
    columns: dict[str, list[float]]


class DaySavings(msgspec.Struct, frozen=True):
    start: str
    cost: float
    standalone_cost: float
    # The part of `cost` that was paid above the import price.
    congestion_cost: float
    peak_kw: float
    standalone_peak_kw: float


def prepare_day_write(
    setup: SiteSetup, planner: SitePlanner, verified: VerifiedRow
) -> Callable[[], None] | None:
    """Return a function that stores the plan of `verified`, if it is a day's first and overlaps no other."""
    paths = _list_paths(setup)
    previous_interval = int(paths[-1].stem) if paths else None
    plan = create_day_plan(setup.genesis, planner, verified, previous_interval)
    if plan is None or (
        previous_interval is not None and _is_overlapping(previous_interval, plan.first_interval)
    ):
        return None
    forecast = (planner.bid_problem or planner).forecast
    path = _get_directory(setup) / f"{plan.first_interval:010}.json"
    columns = {
        key: forecast.get_series(key, plan.first_interval, HORIZON).tolist() for key in forecast.columns
    }
    # Only the models have the sessions that were reported.
    if planner.bid_problem is None:
        models = [timeline.project_model(plan.first_interval) for timeline in planner.timelines]
    else:
        models = [item.model for item in planner.bid_problem.devices]
    site = msgspec.structs.replace(planner.specification, devices=tuple(item.device for item in models))
    data = encode_versioned_file(_KIND, _StoredDay(plan, site, columns))
    return partial(_write_day, path, data, paths[:-MAX_STORED_DAY_COUNT])


def _write_day(path: Path, data: bytes, old_paths: list[Path]) -> None:
    path.parent.mkdir(exist_ok=True)
    replace_file(path, data, PRIVATE_MODE)
    for old_path in old_paths:
        old_path.unlink(missing_ok=True)


def list_savings(
    setup: SiteSetup, tariff: Tariff | None, tariff_path: Path | None, day_count: int
) -> list[DaySavings]:
    """The names in `tariff` are columns of the file at `tariff_path`. It is None if the site has its own."""
    if setup.config.optimizer or is_grid_connection(setup.specification):
        cause = (
            "only its own optimizer knows its costs"
            if setup.config.optimizer
            else "it is the grid connection"
        )
        raise InputError(f"{setup.config_path}: the site's costs cannot be compared, since {cause}")
    if tariff is None and setup.specification.tariff is None:
        raise InputError("pass the utility's price as --import-price")
    if tariff is not None and setup.specification.tariff is not None:
        raise InputError("omit --import-price, since the site's own `tariff` applies")
    paths = _drop_overlapping_days(_list_paths(setup))[-day_count:]
    if not (days := [read_versioned_file(path, _KIND).decode_content(_StoredDay) for path in paths]):
        raise InputError(
            f"{setup.state_directory}: the agent has had no schedule yet; run `gridquorum site run`"
        )
    intervals = range(days[0].plan.first_interval, days[-1].plan.first_interval + HORIZON)
    prices = tariff and _read_tariff(setup, tariff, tariff_path, intervals)
    savings, record = [], read_site_record(setup.state_directory)
    for day in days:
        first_interval = day.plan.first_interval
        columns = {name: np.array(values) for name, values in day.columns.items()}
        if tariff and prices:
            for name, series in zip(_TARIFF_COLUMNS, (tariff.import_price, tariff.export_price), strict=True):
                columns[name] = prices.get_series(series, first_interval, HORIZON)
        forecast = Forecast(first_interval, columns, setup.timezone)
        parameters = record.compute_parameters(setup.genesis, first_interval * INTERVAL_MS)
        costs = compare_costs(
            parameters, day.site, forecast, day.site.tariff or Tariff(*_TARIFF_COLUMNS), day.plan
        )
        savings.append(
            DaySavings(
                format_offset_time(first_interval * INTERVAL_MS, setup.timezone),
                round(costs.cost, 2),
                round(costs.standalone_cost, 2),
                round(INTERVAL_HOURS * float(costs.draw_kw.clip(0) @ costs.congestion_prices.clip(0)), 2),
                round(float(costs.draw_kw.max()), 1),
                round(float(costs.standalone_draw_kw.max()), 1),
            )
        )
    return savings


def _read_tariff(setup: SiteSetup, tariff: Tariff, path: Path | None, intervals: range) -> Forecast:
    names = {series for series in (tariff.import_price, tariff.export_price) if isinstance(series, str)}
    # `[forecast]` describes the tariff's file only if that has the forecast's prices.
    declared, keys = setup.config.forecast, set(map(normalize_name, names))
    units = {name: unit for name, unit in declared.units.items() if normalize_name(name) in keys}
    is_declared = units or not names.isdisjoint(list_column_names([setup.specification]))
    layout = msgspec.structs.replace(declared, units=units) if is_declared else ProfileFormat()
    layouts = {} if path is None else {path: layout}
    profiles = read_profiles(layouts, names, setup.timezone, intervals.start, intervals)
    for name in names - profiles.columns.keys():
        location = "pass its file as --tariff" if path is None else f"{path} has no such column"
        raise InputError(
            f"the price {name!r} is not a number, and as a column name it is unknown: {location}"
        )
    for name, column in profiles.columns.items():
        if column.unit is None and (unit := find_suggested_unit(name, "price")):
            raise InputError(
                f"{path}, column {name!r}: the name has {unit!r}, but it would be read per kWh; "
                "end the name with its unit, as in `EUR/MWh` or `ct/kWh`"
            )
    return profiles.create_forecast(intervals.start, setup.timezone)


def _is_overlapping(earlier_interval: int, later_interval: int) -> bool:
    return earlier_interval < later_interval < earlier_interval + HORIZON


def _drop_overlapping_days(paths: list[Path]) -> list[Path]:
    """Earlier releases stored plans that overlap. The later one stays, so that no hour counts twice."""
    kept_paths: list[Path] = []
    for path in reversed(paths):
        if not kept_paths or not _is_overlapping(int(path.stem), int(kept_paths[-1].stem)):
            kept_paths.append(path)
    return kept_paths[::-1]


def _get_directory(setup: SiteSetup) -> Path:
    return setup.state_directory / "days"


def _list_paths(setup: SiteSetup) -> list[Path]:
    return sorted(_get_directory(setup).glob("[0-9]*.json"))

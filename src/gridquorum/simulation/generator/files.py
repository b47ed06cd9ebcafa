"""Writes a generated Birchmoor scenario. The same arguments give the same files."""

import datetime
import io
from collections.abc import Mapping
from pathlib import Path
from typing import Any
from zoneinfo import ZoneInfo

import msgspec
import numpy as np
import tomli_w

from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, FloatArray
from gridquorum.simulation.generator.district import generate_sites
from gridquorum.simulation.generator.feeders import LIMITED_FEEDER_SHARE, generate_feeders
from gridquorum.simulation.generator.profiles import generate_profiles
from gridquorum.simulation.scenario import MAX_SITE_COUNT, SCENARIO_FILE_NAME, ScenarioFile
from gridquorum.site.inputs.input_checks import list_column_names

PROFILE_FILE_NAME = "profiles.csv"
MIN_SITE_COUNT = 4
MAX_DAY_COUNT = 366
# With fewer, every level of a tree would carry the same flow.
MIN_NESTED_FEEDER_COUNT = 5
TIMEZONE = ZoneInfo("Europe/London")
SIGNIFICANT_DIGIT_COUNT = 5

# Tuesdays, so that the first days are working days.
START_BY_SEASON = {
    "winter": datetime.datetime(2027, 1, 12, tzinfo=TIMEZONE),
    "spring": datetime.datetime(2027, 4, 13, tzinfo=TIMEZONE),
    "summer": datetime.datetime(2027, 7, 13, tzinfo=TIMEZONE),
    "autumn": datetime.datetime(2027, 10, 12, tzinfo=TIMEZONE),
}


def generate_scenario(
    directory: Path,
    site_count: int = 400,
    season: str = "winter",
    day_count: int = 3,
    seed: int = 1,
    is_flat: bool = False,
    has_feeder_limits: bool = False,
    has_plant: bool = False,
    is_nested: bool = False,
    limited_feeder_share: float = LIMITED_FEEDER_SHARE,
) -> None:
    """Write `scenario.toml` and `profiles.csv` into `directory`, unless either exists."""
    _check_arguments(site_count, season, day_count, seed)
    start = START_BY_SEASON[season].astimezone(datetime.UTC)
    # A plan made at the very end of the last day begins one interval later and spans another day.
    interval_count = (day_count + 1) * HORIZON + 1
    timestamps = [
        start + datetime.timedelta(milliseconds=index * INTERVAL_MS) for index in range(interval_count)
    ]
    profile_rng, site_rng = np.random.default_rng(seed).spawn(2)
    columns = generate_profiles(timestamps, TIMEZONE, profile_rng)
    sites = generate_sites(
        site_count, columns, site_rng, is_flat, has_plant, MIN_NESTED_FEEDER_COUNT * is_nested
    )
    file = ScenarioFile(
        name=f"birchmoor-{season}-{site_count}{'-flat' if is_flat else ''}",
        start=START_BY_SEASON[season],
        timezone=TIMEZONE.key,
        currency="GBP",
        profiles=(PROFILE_FILE_NAME,),
        seed=seed,
        forecast_error_fraction=0.03,
        meter_error_fraction=0.005,
        meter_noise_fraction=0.003,
        feeder_loss_fraction=0.015,
        sites=sites,
        feeders=generate_feeders(sites, columns, is_nested, limited_feeder_share)
        if has_feeder_limits or is_nested
        else (),
    )
    used_names = list_column_names(file.sites)
    used_columns = {name: values for name, values in columns.items() if name in used_names}
    document = _simplify(msgspec.to_builtins(file, builtin_types=(datetime.datetime, datetime.time)))
    texts = {
        SCENARIO_FILE_NAME: tomli_w.dumps(document),
        PROFILE_FILE_NAME: _format_profiles(timestamps, used_columns),
    }
    _write_new_files(directory, texts)


def _check_arguments(site_count: int, season: str, day_count: int, seed: int) -> None:
    if not MIN_SITE_COUNT <= site_count <= MAX_SITE_COUNT:
        raise InputError(f"the site count is {site_count}; expected {MIN_SITE_COUNT} to {MAX_SITE_COUNT}")
    if season not in START_BY_SEASON:
        raise InputError(f"the season is {season!r}; expected one of {', '.join(START_BY_SEASON)}")
    if not 1 <= day_count <= MAX_DAY_COUNT:
        raise InputError(f"the day count is {day_count}; expected 1 to {MAX_DAY_COUNT}")
    if not 0 <= seed < 2**63:
        raise InputError(f"the seed is {seed}; expected 0 to 2^63 - 1")


def _simplify(value: Any) -> Any:
    """Round fractions for readability, and drop None and `events = []`, which would forbid `[[events]]`."""
    if isinstance(value, dict):
        return {key: _simplify(item) for key, item in value.items() if item not in (None, (), [])}
    if isinstance(value, tuple | list):
        return [_simplify(item) for item in value]
    if isinstance(value, float) and not value.is_integer():
        return float(f"{value:.{SIGNIFICANT_DIGIT_COUNT}g}")
    return value


def _format_profiles(timestamps: list[datetime.datetime], columns: Mapping[str, FloatArray]) -> str:
    output = io.StringIO()
    output.write(",".join(["timestamp", *columns]) + "\n")
    for timestamp, row in zip(timestamps, np.column_stack(list(columns.values())), strict=True):
        output.write(",".join([timestamp.astimezone(TIMEZONE).isoformat(), *map(str, row.tolist())]) + "\n")
    return output.getvalue()


def _write_new_files(directory: Path, texts: Mapping[str, str]) -> None:
    try:
        for name in texts:
            if (directory / name).exists():
                raise InputError(
                    f"{directory / name}: the file exists; remove it or choose another directory"
                )
        directory.mkdir(parents=True, exist_ok=True)
        for name, text in texts.items():
            with (directory / name).open("x", encoding="utf-8", newline="\n") as output:
                output.write(text)
    except OSError as error:
        raise InputError(f"{error.filename or directory}: {error.strerror}") from error

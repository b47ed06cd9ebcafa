"""Reads and writes the schedule and state files of a simulated run."""

import csv
import datetime
import functools
import json
from dataclasses import dataclass

import numpy as np

from tests.oracle.model import INTERVAL_COUNT, INTERVAL_SECONDS, MARKETS

SCHEDULE_HEADER = ["site_id", "interval_start", "electricity_kw", "heat_kw"]
DEMAND_RESPONSE_ID = "demand-response"


class RunFileError(Exception):
    """An output file is missing or malformed."""


@dataclass
class Schedule:
    first_interval: int
    rows_kw: dict
    """Site id to its draw, shaped (market, interval)."""
    target_kw: np.ndarray


def get_schedule_path(output_directory, solve):
    return output_directory / "schedules" / f"solve-{solve:04}.csv"


def get_state_path(output_directory, solve):
    return output_directory / "states" / f"solve-{solve:04}.json"


def get_price_path(output_directory, solve):
    return output_directory / "prices" / f"solve-{solve:04}.csv"


def read_prices(output_directory, solve):
    """Return the shadow prices per kWh, shaped (market, interval)."""
    path = get_price_path(output_directory, solve)
    try:
        prices = np.loadtxt(path, delimiter=",", skiprows=1, usecols=(1, 2), unpack=True)
        # A NaN price would give a NaN cost gap, which exceeds no limit.
        return np.asarray_chkfinite(prices)
    except (OSError, ValueError) as error:
        raise RunFileError(f"{path}: {error}") from error


def read_json(path):
    try:
        return json.loads(path.read_bytes())
    except (OSError, ValueError) as error:
        raise RunFileError(f"{path}: {error}") from error


def read_schedule(path):
    records = {}
    try:
        with path.open(newline="", encoding="utf-8") as file:
            reader = csv.reader(file)
            if next(reader, [])[: len(SCHEDULE_HEADER)] != SCHEDULE_HEADER:
                raise ValueError(f"the header is not {','.join(SCHEDULE_HEADER)}")
            for site_id, start, electricity_kw, heat_kw, *_ in reader:
                record = (_parse_interval(start), float(electricity_kw), float(heat_kw))
                records.setdefault(site_id, []).append(record)
        first_interval = int(min(min(site_records)[0] for site_records in records.values()))
    except (OSError, ValueError) as error:
        raise RunFileError(f"{path}: {error}") from error

    rows_kw = {}
    for site_id, site_records in records.items():
        table = np.array(sorted(site_records)).T
        if (
            not np.array_equal(table[0], first_interval + np.arange(INTERVAL_COUNT))
            or not np.isfinite(table).all()
        ):
            raise RunFileError(f"{path}: {site_id} does not have one finite row for each of the 96 intervals")
        rows_kw[site_id] = table[1:]
    shift_kw = rows_kw.pop(DEMAND_RESPONSE_ID, np.zeros((len(MARKETS), INTERVAL_COUNT)))
    return Schedule(first_interval, rows_kw, target_kw=-shift_kw)


def write_schedule(path, schedule):
    rows_kw = schedule.rows_kw | (
        {DEMAND_RESPONSE_ID: -schedule.target_kw} if schedule.target_kw.any() else {}
    )
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("w", newline="", encoding="utf-8") as file:
        writer = csv.writer(file)
        writer.writerow(SCHEDULE_HEADER)
        for site_id, row_kw in rows_kw.items():
            for interval, powers_kw in enumerate(row_kw.T, start=schedule.first_interval):
                start = datetime.datetime.fromtimestamp(interval * INTERVAL_SECONDS, datetime.UTC)
                writer.writerow([site_id, start.isoformat(), *(f"{power_kw:.3f}" for power_kw in powers_kw)])


@functools.cache
def _parse_interval(text):
    timestamp = datetime.datetime.fromisoformat(text)
    if timestamp.tzinfo is None:
        raise ValueError(f"interval_start {text} has no offset")
    return timestamp.timestamp() / INTERVAL_SECONDS

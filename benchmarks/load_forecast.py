"""Backtests the agent's load prediction on a year of SimBench's profiles.

Usage: python -m benchmarks.load_forecast LoadProfile.csv [--columns REGEX]. The file is in the package
`simbench`, under networks/1-complete_data-mixed-all-0-sw. An error is the mean absolute one per mean load.
"""

import argparse
import datetime
import re
import time
from zoneinfo import ZoneInfo

import numpy as np

from gridquorum.protocol.units import HORIZON
from gridquorum.site.forecasting.load_model import predict_load
from gridquorum.site.forecasting.load_store import HISTORY_LENGTH

BERLIN = ZoneInfo("Europe/Berlin")
FIRST_INTERVAL = int(datetime.datetime(2016, 1, 1, tzinfo=BERLIN).timestamp()) // 900
WEEK_LENGTH = 7 * HORIZON
# The latest bill is two intervals older than a roll's first one.
DELAY = 2


def measure_errors(load):
    """Return the error of each method over plans that begin every 59 intervals from the fifth week on."""
    errors, total = np.zeros(3), 0
    for start in range(4 * WEEK_LENGTH, len(load) - HORIZON, 59):
        end = start - DELAY
        history, actual = load[max(end - HISTORY_LENGTH, 0) : end], load[start : start + HORIZON]
        weeks = [load[start - count * WEEK_LENGTH :][:HORIZON] for count in (1, 2, 3, 4)]
        predicted = predict_load(history, FIRST_INTERVAL + end, BERLIN, np.zeros(DELAY + HORIZON))[DELAY:]
        forecasts = load[start - HORIZON : start], np.median(weeks, axis=0), predicted
        errors += np.abs(forecasts - actual).sum(axis=1)
        total += actual.sum()
    return errors / total


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("path")
    parser.add_argument("--columns", default=r"G\d.*_pload")
    arguments = parser.parse_args()
    with open(arguments.path) as file:
        names = file.readline().strip().split(";")
        indexes = [index for index, name in enumerate(names) if re.fullmatch(arguments.columns, name)]
        loads = np.loadtxt(file, delimiter=";", usecols=indexes, ndmin=2).T
    start_s = time.process_time()
    errors = np.array([measure_errors(load) for load in loads])
    for name, column in zip(("previous day", "weekday median", "agent"), errors.T, strict=True):
        print(
            f"{name:15} median {np.median(column):.1%}, mean {column.mean():.1%}, largest {column.max():.1%}"
        )
    print(f"{len(loads)} profiles, {time.process_time() - start_s:.0f} s of CPU time")


if __name__ == "__main__":
    main()

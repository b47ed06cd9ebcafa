"""Runs the real command on a generated district."""

import json
import os
import signal
import subprocess
import sys
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import pytest

from gridquorum.simulation.generator import generate_scenario
from gridquorum.simulation.scenario import SCENARIO_FILE_NAME, load_scenario
from gridquorum.simulation.scenario_events import add_events
from tests.oracle.checker import check_run

COMMAND = (sys.executable, "-c", "from gridquorum.cli.main import app; app()")
# Only guards against a hang.
TIMEOUT_S = 900
NOISE_KEYS = ("forecast_error_fraction", "meter_error_fraction", "meter_noise_fraction")


class Size(NamedTuple):
    site_count: int
    validator_count: int

    @property
    def max_faulty(self):
        return (self.validator_count - 1) // 3


SMALL = Size(20, 4)
FULL = Size(400, 31)
SIZES = [pytest.param(Size(20, 7), id="small"), pytest.param(FULL, id="full", marks=pytest.mark.many_cores)]


class District:
    """Has no noise, so that only a test's events cause drift."""

    def __init__(self, directory, size=SMALL):
        self.size = size
        self.scenario_directory, self.output_directory = directory / "scenario", directory / "output"
        generate_scenario(self.scenario_directory, size.site_count, day_count=1)
        path = self.scenario_directory / SCENARIO_FILE_NAME
        lines = path.read_text().splitlines(keepends=True)
        path.write_text("".join(line for line in lines if not line.startswith(NOISE_KEYS)))
        self.scenario = load_scenario(self.scenario_directory)

    def add_events(self, *events):
        add_events(self.scenario_directory, events)

    def get_command(self, *options):
        paths = (self.scenario_directory, "--output-directory", self.output_directory)
        return [
            *COMMAND,
            "simulate",
            *map(str, (*paths, "--validators", self.size.validator_count, *options)),
        ]

    def run(self, *options):
        return subprocess.run(self.get_command(*options), capture_output=True, text=True, timeout=TIMEOUT_S)

    def start(self, *options):
        return subprocess.Popen(
            self.get_command(*options),
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            # A shell's background job ignores SIGINT, and its children would inherit that.
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )

    def simulate(self, *options):
        """Return the report of a run that succeeds, and whose schedules pass the central check."""
        result = self.run(*options)
        assert result.returncode == 0, result.stdout + result.stderr
        return self.check_output()

    def check_output(self):
        job_count = 8 if self.size == FULL else 1
        assert check_run(self.scenario_directory, self.output_directory, job_count).problems == []
        report = self.read_json("report.json")
        assert all(solve["missing_row_count"] == 0 for solve in report["solves"])
        assert len({(item["block_hash"], item["content_hash"]) for item in report["validators"]}) == 1
        return report

    def read_json(self, name):
        return json.loads((self.output_directory / name).read_bytes())


def list_outcomes(report):
    return [(solve["trigger"], solve["outcome"]) for solve in report["solves"]]


def read_until(process, text):
    for line in process.stdout:
        if text in line:
            return
    pytest.fail(f"the launcher ended before printing {text!r}: {process.stderr.read()}")


def read_stat_fields(pid):
    """Return the fields of /proc/PID/stat from the state on, or None if the process has ended."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].decode().split()
    except (FileNotFoundError, ProcessLookupError):
        return None
    return None if fields[0] in "ZX" else fields


def read_process_state(pid):
    """Return the kernel's state letter, or None if the process has ended."""
    return (fields := read_stat_fields(pid)) and fields[0]


def list_descendants(pid):
    """Parents precede their children. /proc/PID/task/*/children would omit some while a thread exits."""
    children_by_parent = defaultdict(list)
    for name in filter(str.isdigit, os.listdir("/proc")):
        if fields := read_stat_fields(name):
            children_by_parent[int(fields[1])].append(int(name))
    pids = [pid]
    for parent in pids:
        pids += children_by_parent[parent]
    assert pids[1:], f"process {pid} has no descendant"
    return pids[1:]


def find_process(pids, log_name):
    for pid in pids:
        # The descriptors of a process that has ended are missing, or belong to root until it is reaped.
        with suppress(FileNotFoundError, ProcessLookupError, PermissionError):
            if os.readlink(f"/proc/{pid}/fd/2").endswith(log_name):
                return pid
    pytest.fail(f"none of the processes {pids} writes to {log_name}")


def wait_until(condition):
    deadline_s = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline_s
        time.sleep(0.02)

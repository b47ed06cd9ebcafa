"""Times load steps at the grid contract until every live agent has new set-points, in a `gridquorum trial`.

    python -m benchmarks.corrections SCENARIO [--validators 31] [--paused 10] [--steps 4]

The first interval is made the cheapest, and its contract is lowered, so that the plan is at that limit. The
processes' clock skips the waits before the steps and after them. Validators pause when the first step is due
to open a solve.
"""

import argparse
import csv
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from msgspec.structs import replace

from gridquorum.simulation.events import LoadStep
from gridquorum.simulation.scenario import load_scenario
from gridquorum.simulation.trial.founding import found_trial
from gridquorum.site.specification import Grid
from tests.deployment.processes import wait_until
from tests.deployment.test_trial import CLOCK_MODULE, find_port_range

COMMAND = (sys.executable, "-m", "gridquorum")
CONTRACT_FRACTION = 0.7
STEP_FRACTION = 0.05
STEP_SPACING_MINUTES = 0.25
PAUSE_DELAY_MINUTES = 0.075


def create_scenario(directory, step_count):
    """Return it with the first interval's contract in kW. Its first site must be the grid connection."""
    scenario = load_scenario(directory)
    connection, *members = scenario.sites
    [grid] = (device for device in connection.devices if isinstance(device, Grid))
    forecast, count = scenario.forecast, scenario.end_interval - scenario.start_interval
    for name in ("max_import_kw", "import_price", "export_price"):
        values = forecast.get_series(getattr(grid, name), scenario.start_interval, count).copy()
        values[0] *= CONTRACT_FRACTION if name == "max_import_kw" else 0.1
        forecast.columns[f"_{name}"], grid = values, replace(grid, **{name: f"_{name}"})
    contract_kw = float(forecast.columns["_max_import_kw"][0])
    sites = sorted(members, key=lambda site: -site.electricity.max_draw_kw)[:step_count]
    events = tuple(
        LoadStep(
            sites=(site.id,),
            market="electricity",
            delta_kw=STEP_FRACTION * contract_kw,
            at_minute=(1 + index) * STEP_SPACING_MINUTES,
        )
        for index, site in enumerate(sites)
    )
    return replace(
        scenario, sites=(replace(connection, devices=(grid,)), *members), events=events
    ), contract_kw


class Trial:
    def __init__(self, scenario, directory, validator_count):
        self._directory, self._offset_ns = directory, 0
        first_port = find_port_range(validator_count + len(scenario.sites) + 2)
        arguments = ["127.0.0.1"], validator_count, first_port, time.time_ns() // 1_000_000
        self.scenario = found_trial(scenario, directory / "trial", *arguments).scenario
        (directory / "sitecustomize.py").write_text(CLOCK_MODULE)
        self._environment = {**os.environ, "PYTHONPATH": str(directory)}
        self.set_minute(-10)

    def set_minute(self, minute):
        self._offset_ns = self.scenario.convert_minute_to_ms(minute) * 1_000_000 - time.time_ns()
        (self._directory / "offset.tmp").symlink_to(str(self._offset_ns))
        (self._directory / "offset.tmp").replace(self._directory / "offset")

    def sleep_until(self, minute):
        end_ns = self.scenario.convert_minute_to_ms(minute) * 1_000_000 - self._offset_ns
        time.sleep(max(end_ns - time.time_ns(), 0) / 1e9)

    def start_share(self, stack, name, *options):
        command = ["trial", "run", self._directory / "trial", "--data-directory", self._directory / name]
        share = subprocess.Popen(
            [*COMMAND, *command, *options], env=self._environment, stderr=subprocess.DEVNULL
        )
        stack.callback(share.wait)
        stack.callback(share.terminate)
        return share

    def run_command(self, *arguments):
        return subprocess.run(
            [*COMMAND, *arguments], env=self._environment, capture_output=True, text=True
        ).stdout

    def list_solves(self):
        text = self.run_command("trial", "report", self._directory / "trial", self._directory, "--json")
        solves = json.loads(text)["solves"] if text else []
        return [item for item in solves if item["site_count"] == len(self.scenario.sites)]

    def read_import_kw(self):
        text = self.run_command("statement", self._directory / "healthy" / "site-0000" / "site.toml")
        rows = (row for row in csv.DictReader(text.splitlines()) if row["metered_kwh"])
        return next((-4 * float(row["metered_kwh"]) for row in rows), None)


def pause_validators(stack, share):
    for pid in map(int, subprocess.check_output(["pgrep", "-P", str(share.pid)]).split()):
        os.kill(pid, signal.SIGSTOP)
        stack.callback(os.kill, pid, signal.SIGCONT)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--validators", type=int, default=31)
    parser.add_argument("--paused", type=int, default=0)
    parser.add_argument("--steps", type=int, default=4)
    options = parser.parse_args()
    scenario, contract_kw = create_scenario(options.scenario, options.steps)
    with ExitStack() as stack:
        trial = Trial(scenario, Path(stack.enter_context(tempfile.TemporaryDirectory())), options.validators)
        validators, sites = f"{options.paused}-{options.validators - 1}", f"0-{len(scenario.sites) - 1}"
        trial.start_share(stack, "healthy", "--validators", validators, "--sites", sites)
        faulty = options.paused and trial.start_share(
            stack, "faulty", "--validators", f"0-{options.paused - 1}"
        )
        wait_until(lambda: any(not solve["held_site_count"] for solve in trial.list_solves()))
        trial.set_minute(-0.03)
        trial.sleep_until(STEP_SPACING_MINUTES + PAUSE_DELAY_MINUTES)
        with ExitStack() as pauses:
            if faulty:
                pause_validators(pauses, faulty)
            trial.sleep_until((options.steps + 1.5) * STEP_SPACING_MINUTES)
        trial.set_minute(14.98)
        import_kw, solves = wait_until(trial.read_import_kw), trial.list_solves()
    durations_s, start_ms = [], trial.scenario.convert_minute_to_ms(0)
    for solve in solves:
        start_s = (solve["start_ms"] - start_ms) / 1000
        print(f"{solve['trigger']} at {start_s:.1f} s took {solve['duration_seconds']} s")
    for event in scenario.events:
        step_ms = trial.scenario.convert_minute_to_ms(event.at_minute)
        corrections = (
            item for item in solves if item["trigger"] == "correction" and item["start_ms"] > step_ms
        )
        solve = next(corrections, None)
        durations_s.append(
            solve and round((solve["start_ms"] - step_ms) / 1000 + solve["duration_seconds"], 1)
        )
    print(f"{options.paused} paused; seconds from each step until all set-points: {durations_s}")
    print(f"the interval's metered import was {import_kw:.0f} kW of {contract_kw:.0f} kW")


if __name__ == "__main__":
    main()

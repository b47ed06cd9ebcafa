"""A scenario as a real district in two shares. Its processes have a wall clock that the test sets."""

import asyncio
import datetime
import json
import math
import os
import random
import subprocess
import sys
import time
from contextlib import ExitStack, closing, suppress

import msgspec
import pytest

from gridquorum.client import Observer, Verifier
from gridquorum.config.key_files import read_key_file
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.simulation.events import DeviceOutage, SiteSilent
from gridquorum.simulation.generator import generate_scenario
from gridquorum.simulation.scenario import load_scenario
from gridquorum.simulation.scenario_events import add_events, create_load_step
from gridquorum.simulation.trial.founding import found_trial, load_trial
from gridquorum.simulation.trial.parties import prepare_site
from gridquorum.simulation.trial.timing import SolveTiming, _time_step
from gridquorum.site.control.records import read_site_record
from gridquorum.site.inputs.profile_units import CONVERSIONS
from gridquorum.site.live.config import load_site_setup
from gridquorum.site.planner import SitePlanner
from tests.deployment.founders import run_command
from tests.deployment.processes import TIMEOUT_S, is_listening, wait_until
from tests.scenario.builders import (
    BATTERY,
    NIGHT_LOAD,
    build_document,
    build_rows,
    build_scenario,
    format_rows,
)

SITE_COUNT = 5
# The first interval imports about 1,140 kW, since the CHP already runs under local control.
LOAD_STEP_KW = 930
# Longer than the spacing of the readings that open a drift solve or a correction.
IDLE_DURATION_S = 6
# A drift solve that is due at an outage serves its request. The later ones are between two periodic readings.
OUTAGES = (
    DeviceOutage(sites=("energy-centre-003",), device_type="chp", at_minute=5),
    DeviceOutage(sites=("factory-000",), device_type="storage", at_minute=8.5),
    DeviceOutage(sites=("hospital-002",), device_type="storage", at_minute=11.5),
)
MONDAY_BATCH = {
    "type": "batch_load",
    "market": "electricity",
    "power_kw": 40,
    "duration_minutes": 60,
    "window_start": datetime.time(2),
    "window_end": datetime.time(3),
    "weekdays": ["mon"],
}
MONDAY_ARRIVAL = {
    "arrival": datetime.time(12),
    "departure": datetime.time(15),
    "energy_kwh": 20,
    "weekdays": ["mon"],
}
CLOCK_MODULE = """
import os, pathlib, time

get_true_ns, path = time.time_ns, pathlib.Path(__file__).with_name("offset")
time.time_ns = lambda: get_true_ns() + int(os.readlink(path))
time.time = lambda: time.time_ns() / 1e9
"""


def find_port_range(count):
    """Below the ports of other tests, and those that the kernel gives to outgoing connections."""
    starts = random.sample(range(20_000, 23_500 - count, count), 20)
    return next(start for start in starts if not any(map(is_listening, range(start, start + count))))


@pytest.mark.parametrize(
    "device",
    [
        NIGHT_LOAD,
        NIGHT_LOAD | {"weekdays": ["mon"]},
        MONDAY_BATCH,
        {"type": "ev_fleet", "max_kw": 50, "charger_kw": 11, "expected": [MONDAY_ARRIVAL]},
    ],
)
def test_moved_scenario_has_the_same_plans(tmp_path, device):
    scenario = build_scenario(tmp_path, build_document([device]))
    # In summer time, and at another time of day.
    start_ms = round(datetime.datetime(2031, 7, 2, 13, 7, tzinfo=datetime.UTC).timestamp() * 1000)
    found_trial(scenario, tmp_path / "trial", ["a", "b"], 4, 7400, start_ms)
    trial = load_trial(tmp_path / "trial")
    assert trial.scenario.start_interval == start_ms // INTERVAL_MS + 1
    addresses = [(card.host, card.port) for card in trial.district.genesis.validators]
    assert addresses == [("a", 7400), ("b", 7401), ("a", 7402), ("b", 7403)]
    plans = [
        [
            SitePlanner(site, item.forecast, item.start_interval)
            .compute_fallback(item.start_interval)
            .tolist()
            for site in item.sites
        ]
        for item in (scenario, trial.scenario)
    ]
    assert plans[0] == plans[1]


def test_agent_does_not_convert_the_units_of_a_column_again(tmp_path):
    document, name = build_document(), "Price [EUR/MWh]"
    document["sites"][0]["devices"][0]["import_price"] = name
    scenario = build_scenario(tmp_path, document, format_rows(build_rows()).replace("import_price", name))
    trial = found_trial(
        scenario, tmp_path / "trial", ["127.0.0.1"], 4, 7400, scenario.start_interval * INTERVAL_MS
    )
    setup = load_site_setup(prepare_site(trial, 0, tmp_path / "trial"))
    assert CONVERSIONS[setup.config.forecast.get_unit(name)].is_identity


def test_agent_reads_a_reserve_column_as_kwh(tmp_path):
    scenario = build_scenario(tmp_path, build_document([BATTERY | {"min_kwh": "base_load"}]))
    trial = found_trial(
        scenario, tmp_path / "trial", ["127.0.0.1"], 4, 7400, scenario.start_interval * INTERVAL_MS
    )
    setup = load_site_setup(prepare_site(trial, 1, tmp_path / "trial"))
    assert setup.config.forecast.get_unit("base_load") == "kwh"


def test_invalid_arguments_are_explained(tmp_path):
    generate_scenario(tmp_path, SITE_COUNT)
    add_events(tmp_path, [SiteSilent(sites=("factory-000",), at_minute=1)])
    found = ("trial", "found", tmp_path, tmp_path / "trial")
    assert "without a port" in run_command(*found, "--hosts", "a:1", exit_code=2)
    assert "lower --first-port" in run_command(*found, "--first-port", 65_530, exit_code=2)
    assert "1 of the events are left out" in run_command(*found)
    assert "already holds a trial" in run_command(*found, exit_code=2)
    run = ("trial", "run", tmp_path / "trial", "--data-directory", tmp_path / "data")
    assert "within 0-4" in run_command(*run, "--sites", "3-5", exit_code=2)
    assert "no site-*.log" in run_command("trial", "report", tmp_path / "trial", tmp_path, exit_code=2)


def is_outage_planned(record):
    return not record.needs_solve and not all(device.is_in_service for device in record.devices.values())


async def wait_until_idle(genesis, key):
    """Return once the ledger has had no open solve for IDLE_DURATION_S."""
    idle_since_s = math.inf

    def handle_header(header):
        nonlocal idle_since_s
        idle_since_s = math.inf if header.outcome.open_solve else min(idle_since_s, time.monotonic())

    with closing(Observer(Verifier(genesis), key, handle_header)):
        async with asyncio.timeout(TIMEOUT_S):
            while time.monotonic() - idle_since_s < IDLE_DURATION_S:
                await asyncio.sleep(0.05)


@pytest.mark.district
def test_shares_bring_a_load_step_and_an_outage_to_every_agent(tmp_path):
    generate_scenario(tmp_path, SITE_COUNT)
    scenario, directory = load_scenario(tmp_path), tmp_path / "trial"
    load_step = create_load_step(scenario, 0.2, 60)
    load_step = msgspec.structs.replace(load_step, delta_kw=LOAD_STEP_KW / len(load_step.sites))
    scenario = add_events(tmp_path, [load_step, *OUTAGES])
    first_port = find_port_range(4 + 1 + SITE_COUNT)
    trial = found_trial(scenario, directory, ["127.0.0.1"], 4, first_port, time.time_ns() // 1_000_000)
    (tmp_path / "sitecustomize.py").write_text(CLOCK_MODULE)

    def set_minute(minute):
        offset_ns = trial.scenario.convert_minute_to_ms(minute) * 1_000_000 - time.time_ns()
        # On a slow machine the clock may have passed that minute by itself.
        with suppress(FileNotFoundError):
            offset_ns = max(offset_ns, int(os.readlink(tmp_path / "offset")))
        (tmp_path / "offset.tmp").symlink_to(str(offset_ns))
        (tmp_path / "offset.tmp").replace(tmp_path / "offset")

    def read_timings():
        return json.loads(run_command("trial", "report", directory, tmp_path, "--json"))

    def wait_for_set_points(minute, *triggers, min_solve=0):
        def read_report():
            report = read_timings()
            start_ms = trial.scenario.convert_minute_to_ms(minute)
            solves = (
                item
                for item in report["solves"]
                if item["start_ms"] >= start_ms and item["solve"] >= min_solve
            )
            results = [(item["trigger"], item["site_count"] - item["held_site_count"]) for item in solves]
            causes = {cause for cause, count in results if count == SITE_COUNT}
            return causes.intersection(triggers or causes) and report

        return wait_until(read_report)

    def plan_outage(outage, idle_minute):
        """Return the trigger of the solve that brings the outage to every agent."""
        # A solve that is open at the outage would restart with it, and leave nothing to request.
        set_minute(idle_minute)
        asyncio.run(wait_until_idle(trial.district.genesis, read_key_file(directory / "auditor.key")))
        set_minute(outage.at_minute)
        index = [site.id for site in scenario.sites].index(*outage.sites)
        (state_directory,) = tmp_path.glob(f"*/site-{index:04}/state")
        wait_until(lambda: is_outage_planned(read_site_record(state_directory)))
        start_ms = trial.scenario.convert_minute_to_ms(outage.at_minute)
        plans = [item for item in read_timings()["solves"] if item["trigger"] != "correction"]
        wait_for_set_points(outage.at_minute, "request", "drift", min_solve=plans[-1]["solve"])
        is_requested = any(
            item["trigger"] == "request"
            and item["start_ms"] >= start_ms
            and item["site_count"] - item["held_site_count"] == SITE_COUNT
            for item in read_timings()["solves"]
        )
        return "request" if is_requested else "drift"

    set_minute(-10)
    with ExitStack() as stack:
        shares = []
        for name, validators, sites in (("a", "0,1", "0-1"), ("b", "2-3", "2-4")):
            command = ["trial", "run", directory, "--data-directory", tmp_path / name]
            shares.append(
                subprocess.Popen(
                    [
                        sys.executable,
                        "-m",
                        "gridquorum",
                        *command,
                        "--validators",
                        validators,
                        "--sites",
                        sites,
                    ],
                    env={**os.environ, "PYTHONPATH": str(tmp_path)},
                )
            )
            stack.callback(shares[-1].kill)
        wait_until(lambda: len(list(tmp_path.rglob("site-*.log"))) == SITE_COUNT)
        wait_for_set_points(-15)
        set_minute(0)
        # The step takes the import past the contract.
        [step] = wait_for_set_points(0.2, "correction")["load_steps"]
        assert (step["delta_kw"], step["duration_seconds"] > 0) == (LOAD_STEP_KW, True)
        triggers = [plan_outage(OUTAGES[0], idle_minute=3)]
        for outage in OUTAGES[1:]:
            if "request" not in triggers:
                triggers.append(plan_outage(outage, idle_minute=outage.at_minute - 0.4))
        assert "request" in triggers
        for share in shares:
            share.terminate()
            assert share.wait(TIMEOUT_S) == 0

    arguments = ("site", "savings", tmp_path / "a" / "site-0000" / "site.toml", "--import-price")
    [day] = json.loads(run_command(*arguments, 2, "--json"))
    assert 0 < day["cost"] < day["standalone_cost"]
    assert "pass its file as --tariff" in run_command(*arguments, "spot", exit_code=2)


@pytest.mark.parametrize(
    ("starts_s", "expected_solve"), [((2,), 0), ((2, 40), 0), ((2, 5), 1), ((-1, 40), 1)]
)
def test_step_ends_with_an_early_correction_that_needs_no_other(starts_s, expected_solve):
    solves = [
        SolveTiming(solve, "correction", 1000 * start_s, 2, 0, 9, 0.2)
        for solve, start_s in enumerate(starts_s)
    ]
    assert _time_step(0, 250, solves, {0: -1000, 1: 0}).solve == expected_solve

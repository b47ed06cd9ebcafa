"""Times load steps that threaten a limit until every live agent has new set-points, on the wall clock.

    python -m benchmarks.corrections found SCENARIO TRIAL [--limit feeder] [--intervals 1] [--hosts A,B]
    python -m benchmarks.corrections run TRIAL OUTPUT --start UNIX_TIME [--faults mix]
    python -m benchmarks.corrections report TRIAL OUTPUT...

`found` adds a feeder with a few plants and a costly reserve generator, and lowers the limit so that it binds.
The plants' load steps add up through each interval, 5 to 35 s apart, and each one threatens the limit anew.
`run` is a share of a `gridquorum trial` whose clock shows minute 0 at `--start`. With `--faults`, the first
f validators are those of `benchmarks.faulty_validator`.
"""

import argparse
import asyncio
import contextlib
import json
import logging
import os
import sys
import time
from pathlib import Path
from unittest import mock

import numpy as np
from msgspec.structs import replace

from benchmarks.faulty_validator import MODES
from gridquorum.meter.policy import POWER_SPAN_MS
from gridquorum.network import SystemClock
from gridquorum.protocol.payloads import Reading
from gridquorum.protocol.registers import compute_steps_wh
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.simulation.events import LoadStep
from gridquorum.simulation.scenario import load_scenario
from gridquorum.simulation.scenario_feeders import FeederSpecification, FlowLimits
from gridquorum.simulation.trial import share
from gridquorum.simulation.trial.founding import found_trial, load_trial
from gridquorum.simulation.trial.physical_share import PhysicalShare
from gridquorum.simulation.trial.timing import describe_durations, measure_trial
from gridquorum.site.specification import ConnectionLimits, FixedLoad, Generator, Grid, SiteSpecification
from tests.deployment.test_trial import CLOCK_MODULE
from tests.oracle.central import solve_central

FEEDER, PLANT_COUNT = "steps", 4
# Of the limit: an interval's first step, which must pass the margin, a later one, and its effect on the mean.
FIRST_STEP_FRACTION, STEP_FRACTION, MEAN_STEP_FRACTION = 0.06, 0.015, 0.008
# The ledger needs this long to see a step and correct it. A later one threatens only the next interval.
LAST_STEP_S = 880
READINGS_FILE_NAME = "boundary-readings.jsonl"


def find_grid(scenario):
    """Return the connection's index and its device."""
    sites = enumerate(scenario.sites)
    return next((index, item) for index, site in sites for item in site.devices if isinstance(item, Grid))


def create_steps(limit_kw, interval_count, seed):
    generator, events = np.random.default_rng(seed), []
    for interval in range(interval_count):
        offset_s, fraction = generator.uniform(LAST_STEP_S - 900 if interval else 0, 12), FIRST_STEP_FRACTION
        while offset_s < LAST_STEP_S:
            fraction = max(fraction, MEAN_STEP_FRACTION * 900 / (900 - offset_s))
            timing = {"at_minute": 15 * interval + offset_s / 60, "duration_minutes": 15 - offset_s / 60}
            site = f"plant-{generator.integers(PLANT_COUNT)}"
            events.append(
                LoadStep(sites=(site,), market="electricity", delta_kw=fraction * limit_kw, **timing)
            )
            offset_s, fraction = offset_s + generator.uniform(5, 35), STEP_FRACTION
    return tuple(events)


def add_steps(scenario, is_feeder_limit, interval_count, seed):
    index, grid = find_grid(scenario)
    connection, forecast = scenario.sites[index], scenario.forecast
    imports_kw = -solve_central(scenario).draw_kw[connection.id][0, :interval_count]
    # Either limit is about the district's import, and is below what the plants need of it.
    base_kw = round(imports_kw.mean() * (1 if is_feeder_limit else 0.2))
    limit_kw = round(0.9 * base_kw if is_feeder_limit else imports_kw.min() + base_kw / 2)
    events = create_steps(limit_kw, interval_count, seed)
    rating_kw = round(base_kw + 1.5 * sum(event.delta_kw for event in events) / interval_count)
    load = FixedLoad(market="electricity", profile=1.0, scale_kw=base_kw / PLANT_COUNT)
    reserve = Generator(market="electricity", max_kw=rating_kw, cost_per_kwh=0.6)
    sites = [
        SiteSpecification(
            name, feeder=FEEDER, electricity=ConnectionLimits(rating_kw, rating_kw), devices=(device,)
        )
        for name, device in [
            *((f"plant-{number}", load) for number in range(PLANT_COUNT)),
            ("reserve", reserve),
        ]
    ]
    feeders = scenario.feeders
    if is_feeder_limit:
        feeders += (FeederSpecification(FEEDER, FlowLimits(limit_kw, rating_kw)),)
        limits = connection.electricity
        supply_kw = limits.max_supply_kw + base_kw
        grid, connection = (
            replace(grid, max_import_kw=supply_kw),
            replace(connection, electricity=replace(limits, max_supply_kw=supply_kw)),
        )
    else:
        length = scenario.end_interval - scenario.start_interval
        for name, value in (("max_import_kw", limit_kw), ("import_price", 0.01), ("export_price", 0)):
            values = forecast.get_series(getattr(grid, name), scenario.start_interval, length).astype(float)
            values[:interval_count] = value
            forecast.columns[f"_{name}"], grid = values, replace(grid, **{name: f"_{name}"})
    sites = [
        *scenario.sites[:index],
        replace(connection, devices=(grid,)),
        *scenario.sites[index + 1 :],
        *sites,
    ]
    return replace(scenario, sites=tuple(sites), feeders=feeders, events=events)


def find_limit(trial):
    """Return the meter of the limit that the steps threaten, and that limit in kW."""
    scenario, (index, grid) = trial.scenario, find_grid(trial.scenario)
    for feeder in scenario.feeders:
        if feeder.id == FEEDER:
            names = [card.feeder for card in trial.district.genesis.feeders]
            return len(scenario.sites) + names.index(FEEDER), feeder.electricity.max_draw_kw
    return index, scenario.forecast.get_series(grid.max_import_kw, scenario.start_interval, 1)[0]


def get_end_ms(scenario):
    return scenario.convert_minute_to_ms(scenario.events[-1].at_minute + scenario.events[-1].duration_minutes)


def run_found(options):
    scenario = add_steps(
        load_scenario(options.scenario), options.limit == "feeder", options.intervals, options.seed
    )
    hosts, time_ms = options.hosts.split(","), SystemClock().get_time_ms()
    trial = found_trial(scenario, options.trial, hosts, options.validators, options.first_port, time_ms)
    print(f"{len(scenario.sites)} sites, {len(scenario.events)} steps, limit {find_limit(trial)[1]:.0f} kW")


def shift_clocks(directory, offset_ns):
    """Shift the wall clock of this process, and of those that it starts."""
    directory.mkdir(parents=True)
    (directory / "offset").symlink_to(str(offset_ns))
    (path := directory / "sitecustomize.py").write_text(CLOCK_MODULE)
    os.environ["PYTHONPATH"] = os.pathsep.join([str(directory), os.environ.get("PYTHONPATH", ".")])
    exec(CLOCK_MODULE, {"__file__": str(path)})


def run_share(options):
    logging.basicConfig(level=logging.INFO)
    trial, log_directory = load_trial(options.trial), options.output
    scenario, validator_count = trial.scenario, len(trial.district.genesis.validators)
    data_directory = options.data_directory or options.output / "data"
    shift_clocks(
        data_directory / "clock", (scenario.convert_minute_to_ms(0) - 1000 * options.start) * 1_000_000
    )
    faulty_count = (validator_count - 1) // 3 if options.faults else 0
    create_process, submit_reading = asyncio.create_subprocess_exec, PhysicalShare._submit_reading
    meter = find_limit(trial)[0]

    def create_service(*command, **keys):
        config = next(Path(item) for item in command if item.endswith(".toml"))
        if config.stem == "validator" and (index := int(config.parent.name[-2:])) < faulty_count:
            mode = MODES[index % len(MODES)] if options.faults == "mix" else options.faults
            command = (
                sys.executable,
                "-m",
                "benchmarks.faulty_validator",
                str(config),
                mode,
                str(faulty_count),
            )
        return create_process(*command, **keys)

    def record_reading(physics, reading):
        payload = reading.entry.payload
        if reading.meter == meter and isinstance(payload, Reading) and not payload.time_ms % INTERVAL_MS:
            with (log_directory / READINGS_FILE_NAME).open("a") as file:
                print(json.dumps(payload.registers_wh), file=file)
        submit_reading(physics, reading)

    async def run_until_end():
        validators = range(validator_count) if options.validators is None else options.validators
        sites = range(len(scenario.sites))[slice(*options.sites)]
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(get_end_ms(scenario) / 1000 + 5 - time.time()):
                await share.run_share(trial, validators, sites, data_directory, log_directory, SystemClock())

    with (
        mock.patch.object(asyncio, "create_subprocess_exec", create_service),
        mock.patch.object(PhysicalShare, "_submit_reading", record_reading),
    ):
        asyncio.run(run_until_end())


def time_step(step_ms, next_step_ms, corrections):
    """A correction in a step's first seconds may be for an earlier step, so a later one is preferred."""
    candidates = [item for item in corrections if item.start_ms > step_ms + 1000]
    later = [item for item in candidates if step_ms + POWER_SPAN_MS < item.start_ms < next_step_ms + 1000]
    for solve in later or candidates:
        return (solve.start_ms - step_ms) / 1000 + solve.duration_seconds
    return np.inf


def run_report(options):
    trial = load_trial(options.trial)
    scenario, (meter, limit_kw) = trial.scenario, find_limit(trial)
    start_ms = scenario.convert_minute_to_ms(0)
    solves = [item for item in measure_trial(scenario, options.outputs).solves if item.start_ms >= start_ms]
    corrections = [
        item for item in solves if item.trigger == "correction" and item.duration_seconds is not None
    ]
    # A step of the last seconds of an interval threatens only the next.
    times_ms = [scenario.convert_minute_to_ms(event.at_minute) for event in scenario.events]
    times_ms = [
        item if item % INTERVAL_MS < 1000 * LAST_STEP_S else item - item % -INTERVAL_MS for item in times_ms
    ]
    durations_s = [
        time_step(*pair, corrections) for pair in zip(times_ms, [*times_ms[1:], np.inf], strict=True)
    ]
    print(
        "Seconds of each step, and until all set-points:",
        *(
            f"{(item - start_ms) // 1000}:{seconds:.1f}"
            for item, seconds in zip(times_ms, durations_s, strict=True)
        ),
    )
    print("Steps:", describe_durations(durations_s))
    print("Corrections:", describe_durations([item.duration_seconds for item in corrections]))
    unpublished_count = sum(item.duration_seconds is None for item in solves)
    held_count = sum(item.held_site_count for item in corrections)
    print(f"{len(solves)} solves, {unpublished_count} unpublished; {held_count} rows held in corrections")
    for path in (path for directory in options.outputs for path in directory.rglob(READINGS_FILE_NAME)):
        registers_wh = list(map(json.loads, path.read_text().splitlines()))
        steps_wh = np.reshape(list(map(compute_steps_wh, registers_wh, registers_wh[1:])), (-1, 4))
        means_kw = (steps_wh[:, 0] - steps_wh[:, 1]) / 250 * (1 if meter >= len(scenario.sites) else -1)
        print(f"Metered means: {means_kw.round(1).tolist()} kW, against a limit of {limit_kw:.0f} kW")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(required=True)
    found, run, report = map(commands.add_parser, ("found", "run", "report"))
    found.add_argument("scenario", type=Path)
    for command, function in ((found, run_found), (run, run_share), (report, run_report)):
        command.add_argument("trial", type=Path)
        command.set_defaults(function=function)
    found.add_argument("--limit", choices=["grid", "feeder"], default="grid")
    found.add_argument("--hosts", default="127.0.0.1")
    for name, default in (("--intervals", 1), ("--validators", 31), ("--first-port", 7400), ("--seed", 1)):
        found.add_argument(name, type=int, default=default)
    run.add_argument("output", type=Path)
    run.add_argument("--start", type=int, default=round(time.time()) + 60)
    run.add_argument("--faults", choices=["mix", *MODES])
    run.add_argument("--validators", type=int, nargs="*", help="default: all")
    run.add_argument("--sites", type=int, nargs=2, default=[0, None], metavar=("START", "STOP"))
    run.add_argument("--data-directory", type=Path)
    report.add_argument("outputs", type=Path, nargs="+")
    options = parser.parse_args()
    options.function(options)


if __name__ == "__main__":
    main()

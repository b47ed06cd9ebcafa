"""Measures the traffic, disk writes, memory and CPU time of validators, agents and meters' services.

    python -m benchmarks.idle DIRECTORY

Each is a process of its own, in one network namespace. The district is first idle, and then busy with load
steps. It needs Linux, `ip` and `unshare`. DIRECTORY must be on a disk, or no write is counted.
"""

import asyncio
import os
import random
import statistics
import subprocess
import sys
import time
from collections import Counter
from contextlib import ExitStack, closing, suppress
from datetime import UTC, datetime
from functools import partial
from pathlib import Path
from typing import Annotated, NamedTuple

import aiohttp
import typer
from msgspec import structs

from benchmarks.idle import service
from benchmarks.idle.packets import CLIENT_PREFIX, VALIDATOR_PREFIX, PacketCounter
from benchmarks.load_steps import FIRST_STEP_S, create_steps
from gridquorum.client import Reader, Verifier
from gridquorum.config.key_files import KeyRole
from gridquorum.config.secret_files import ensure_token
from gridquorum.local_io.http import TOKEN_FILE_NAME
from gridquorum.network import SystemClock
from gridquorum.protocol.registers import REGISTER_NAMES
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.simulation.generator import generate_scenario
from gridquorum.simulation.scenario import load_scenario
from gridquorum.simulation.trial import parties
from gridquorum.simulation.trial.founding import found_trial
from gridquorum.simulation.trial.physical_share import PhysicalShare, create_session
from gridquorum.simulation.trial.share import _run_building
from gridquorum.simulation.worker.child import end_with_parent

FIRST_PORT, FIRST_METER_PORT = 12_000, 12_500
# From the launch until minute 0, and from there until the first roll has ended.
STARTUP_S, SETTLING_S = 60, 75
STEP_GAP_S = 11
DAY_S = 86_400


class Service(NamedTuple):
    role: str
    address: str
    process: subprocess.Popen

    def read_usage(self):
        """Return its CPU seconds, and the bytes that it has written to the disk."""
        if self.process.poll() is not None:
            raise RuntimeError(f"{self.process.args} exited with code {self.process.returncode}")
        directory = Path(f"/proc/{self.process.pid}")
        fields = (directory / "stat").read_text().rsplit(")", 1)[1].split()
        io = dict(line.split(": ") for line in (directory / "io").read_text().splitlines())
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), int(io["write_bytes"])

    def read_memory_mb(self, name):
        lines = Path(f"/proc/{self.process.pid}/status").read_text().splitlines()
        return next(int(line.split()[1]) for line in lines if line.startswith(f"{name}:")) * 1024 / 1e6


class SampledShare(PhysicalShare):
    """Its meters only count. Their services get a sample each second, and sign the readings."""

    def _is_own_reading(self, reading):
        return False

    async def post_samples(self, meter, token):
        async with create_session("127.0.0.1", FIRST_METER_PORT + meter, token) as session:
            while True:
                await asyncio.sleep(1)
                state = self._physics.get_state()
                if state.time_ms <= self._clock.get_time_ms():
                    sample = dict(zip(REGISTER_NAMES, state.meters.registers_wh[meter], strict=True))
                    sample["time"] = datetime.fromtimestamp(state.time_ms / 1000, UTC).isoformat()
                    with suppress(aiohttp.ClientConnectionError):
                        await session.post("/registers", json=sample, raise_for_status=True)


def create_trial(directory, site_count, validator_count, seed, idle_s, busy_s):
    """Its forecasts are exact, so that only the load steps start solves."""
    generate_scenario(directory / "scenario", site_count, "winter", 3, seed)
    scenario = structs.replace(
        load_scenario(directory / "scenario"), forecast_error_fraction=0.0, meter_noise_fraction=0.0
    )
    steps = create_steps(scenario, [(STEP_GAP_S, busy_s // STEP_GAP_S)], random.Random(seed))
    delay_minutes = (SETTLING_S + idle_s + 1 - FIRST_STEP_S) / 60
    events = tuple(structs.replace(step, at_minute=step.at_minute + delay_minutes) for step in steps)
    hosts = [f"{VALIDATOR_PREFIX}{index + 1}" for index in range(validator_count)]
    scenario, start_ms = structs.replace(scenario, events=events), SystemClock().get_time_ms()
    return found_trial(scenario, directory, hosts, validator_count, FIRST_PORT, start_ms)


def prepare_meter(trial, index, key, directory):
    path = directory / f"meter-{index:04}" / "meter.toml"
    parties._write_keys(path.parent, {KeyRole.METER: key})
    config = {"key": KeyRole.METER.file_name, "http": {"port": FIRST_METER_PORT + index}}
    parties._write_config(trial, path, config)
    return path


def start_service(stack, config_path, address, offset_ms):
    command = [
        sys.executable,
        service.__file__,
        address,
        str(offset_ms),
        config_path.stem,
        "run",
        config_path,
    ]
    with config_path.with_suffix(".log").open("w") as log:
        process = subprocess.Popen(
            command, stdout=log, stderr=log, preexec_fn=partial(end_with_parent, os.getpid())
        )
    stack.callback(process.wait)
    stack.callback(process.kill)
    return Service(config_path.stem, address, process)


async def read_solve_count(trial):
    with closing(Reader(Verifier(trial.district.genesis), trial.district.keys.auditor)) as reader:
        schedule = (await reader.read_header()).value.outcome.schedule
    if schedule is None:
        raise RuntimeError("the district has published no schedule")
    return schedule.solve


async def measure_phase(name, duration_s, trial, services, counter):
    first_solve, usages = await read_solve_count(trial), [item.read_usage() for item in services]
    counter.take_sizes()
    await asyncio.sleep(duration_s)
    sizes, dropped_share = counter.take_sizes()
    usages = {item: (item.read_usage(), usage) for item, usage in zip(services, usages, strict=True)}
    solve_count = await read_solve_count(trial) - first_solve
    print(f"{name}: {duration_s} s, {solve_count} solves, {dropped_share:.1%} of the packets not counted")
    scale = DAY_S / duration_s / 1e6
    for role in ("validator", "site", "meter"):
        group = [item for item in services if item.role == role]
        causes, totals = Counter(), Counter({item.address: 0 for item in group})
        for (address, cause), size in sizes.items():
            if address in totals:
                causes[cause] += scale * size / len(group)
                totals[address] += scale * size
        cpu_s, written = (
            [usages[item][0][index] - usages[item][1][index] for item in group] for index in (0, 1)
        )
        resident_mb, private_mb = (
            statistics.mean(item.read_memory_mb(key) for item in group) for key in ("VmRSS", "RssAnon")
        )
        print(
            f"  {role}: {causes.total():,.1f} MB of traffic a day (at most {max(totals.values()):,.1f}), "
            f"{scale * statistics.mean(written):,.0f} MB of writes (at most {scale * max(written):,.0f}), "
            f"{statistics.mean(cpu_s) / duration_s:.2%} of a core, "
            f"{resident_mb:.0f} MB resident ({private_mb:.0f} private)"
        )
        print(
            "    " + ", ".join(f"{cause} {size:,.1f}" for cause, size in sorted(causes.items())), flush=True
        )


async def run_district(directory, trial, idle_s, busy_s):
    keys, counter = trial.district.keys, PacketCounter()
    meter_keys = [site.meter for site in keys.sites] + [feeder.check_meter for feeder in keys.feeders]
    validator_paths = [parties.prepare_validator(trial, i, directory) for i in range(len(keys.validators))]
    site_paths = [parties.prepare_site(trial, index, directory) for index in range(len(keys.sites))]
    meter_paths = [prepare_meter(trial, index, key, directory) for index, key in enumerate(meter_keys)]
    tokens = [ensure_token(path.with_name(TOKEN_FILE_NAME)) for path in meter_paths]
    offset_ms = trial.scenario.start_interval * INTERVAL_MS - 1000 * STARTUP_S - time.time_ns() // 10**6
    service.shift_clock(offset_ms)
    addresses = [card.host for card in trial.district.genesis.validators]
    addresses += [f"{CLIENT_PREFIX}{i // 250}.{i % 250 + 1}" for i in range(len(site_paths + meter_paths))]
    share = SampledShare(trial, range(len(site_paths)), True, directory, SystemClock())
    with ExitStack() as stack:
        services = [
            start_service(stack, path, address, offset_ms)
            for path, address in zip(validator_paths + site_paths + meter_paths, addresses, strict=True)
        ]
        coroutines = [share._keep_time(), *map(share.post_samples, range(len(tokens)), tokens)]
        for site, path in enumerate(site_paths):
            coroutines.append(_run_building(share.buildings[site], trial.get_agent_port(site), path))
        async with asyncio.TaskGroup() as group:
            tasks = list(map(group.create_task, coroutines))
            await asyncio.sleep(STARTUP_S + SETTLING_S)
            for name, duration_s in (("Idle", idle_s), ("Busy", busy_s)):
                if duration_s:
                    await measure_phase(name, duration_s, trial, services, counter)
            for task in tasks:
                task.cancel()


def run_benchmark(
    directory: Path,
    site_count: Annotated[int, typer.Option("--sites")] = 8,
    validator_count: Annotated[int, typer.Option("--validators")] = 31,
    seed: int = 1,
    idle_s: Annotated[int, typer.Option("--idle-seconds")] = 600,
    busy_s: Annotated[int, typer.Option("--busy-seconds", help="With a load step about every 11 s.")] = 120,
    is_isolated: Annotated[bool, typer.Option("--isolated", hidden=True)] = False,
):
    """Print each role's means, scaled to a day. Traffic is that of both directions, with IP headers."""
    if not is_isolated:
        user_options = ["--map-root-user"] if os.geteuid() else []
        command = [sys.executable, "-m", "benchmarks.idle", "--isolated", *sys.argv[1:]]
        os.execvp("unshare", ["unshare", "--net", *user_options, *command])
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500"], check=True)
    directory.mkdir(parents=True)
    trial = create_trial(directory, site_count, validator_count, seed, idle_s, busy_s)
    asyncio.run(run_district(directory, trial, idle_s, busy_s))


if __name__ == "__main__":
    typer.run(run_benchmark)

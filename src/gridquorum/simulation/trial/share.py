"""Runs one machine's share of a trial: each validator and agent as the process that an operator would run."""

import asyncio
import contextlib
import logging
import os
import sys
from collections.abc import Sequence
from functools import partial
from pathlib import Path
from typing import Final

from gridquorum.config.durable_files import lock_directory
from gridquorum.config.genesis_file import GENESIS_FILE_NAME, read_genesis_file, write_genesis_file
from gridquorum.config.secret_files import read_secret
from gridquorum.local_io.http import TOKEN_FILE_NAME
from gridquorum.network import Clock
from gridquorum.protocol.errors import InputError
from gridquorum.simulation.trial.building import Building
from gridquorum.simulation.trial.founding import Trial
from gridquorum.simulation.trial.parties import prepare_site, prepare_validator
from gridquorum.simulation.trial.physical_share import PhysicalShare, create_session
from gridquorum.simulation.worker.child import end_with_parent

RESTART_DELAY_S: Final = 5.0
STOP_TIMEOUT_S: Final = 5.0

_logger: Final = logging.getLogger(__name__)


async def run_share(
    trial: Trial,
    validators: Sequence[int],
    sites: Sequence[int],
    data_directory: Path,
    log_directory: Path,
    clock: Clock,
) -> None:
    """Run until cancelled. With the same `data_directory`, a later run continues this one."""
    for directory in (data_directory, log_directory):
        directory.mkdir(parents=True, exist_ok=True)
    genesis, genesis_path = trial.district.genesis, data_directory / GENESIS_FILE_NAME
    with lock_directory(data_directory):
        if genesis_path.exists() and read_genesis_file(genesis_path) != genesis:
            raise InputError(f"{data_directory}: belongs to another trial; choose another --data-directory")
        write_genesis_file(genesis_path, genesis)
        validator_configs = [prepare_validator(trial, index, data_directory) for index in validators]
        site_configs = {site: prepare_site(trial, site, data_directory) for site in sites}
        physics = PhysicalShare(trial, sites, 0 in validators, data_directory, clock)
        _logger.info(
            "starting %d validators and %d agents; their logs are in %s",
            *(len(validators), len(sites), log_directory),
        )
        try:
            async with asyncio.TaskGroup() as tasks:
                if sites or 0 in validators:
                    tasks.create_task(physics.run())
                for path in (*validator_configs, *site_configs.values()):
                    tasks.create_task(_supervise_service(path, log_directory))
                for site, path in site_configs.items():
                    tasks.create_task(
                        _run_building(physics.buildings[site], trial.get_agent_port(site), path)
                    )
        except ExceptionGroup as group:
            raise group.exceptions[0] from None


async def _run_building(building: Building, port: int, config_path: Path) -> None:
    token = read_secret(config_path.parent / "state" / TOKEN_FILE_NAME)
    async with create_session("127.0.0.1", port, token) as session:
        await building.run(session)


async def _supervise_service(config_path: Path, log_directory: Path) -> None:
    """Restart the service whenever it ends, as its systemd unit does."""
    name = config_path.parent.name
    log_path = log_directory / f"{name}.log"
    command = ["-m", "gridquorum", config_path.stem, "run", str(config_path), "--log-format", "json"]
    while True:
        with log_path.open("ab") as log:
            process = await asyncio.create_subprocess_exec(
                sys.executable,
                *command,
                stdout=log,
                stderr=log,
                preexec_fn=partial(end_with_parent, os.getpid()),
            )
        try:
            code = await process.wait()
        finally:
            await _stop_process(process)
        _logger.warning("%s exited with code %d, and will restart; see %s", name, code, log_path)
        await asyncio.sleep(RESTART_DELAY_S)


async def _stop_process(process: asyncio.subprocess.Process) -> None:
    with contextlib.suppress(ProcessLookupError):
        process.terminate()
        try:
            await asyncio.wait_for(process.wait(), STOP_TIMEOUT_S)
        except TimeoutError:
            process.kill()

"""Runs the simulated equipment in real time."""

import asyncio
import logging
from pathlib import Path
from typing import Final

from gridquorum.config.durable_files import PRIVATE_MODE, replace_file
from gridquorum.config.toml_files import read_toml
from gridquorum.config.versioned_files import encode_versioned_file, read_versioned_file
from gridquorum.local_io.tasks import run_tasks
from gridquorum.network import Clock
from gridquorum.protocol.errors import InputError, ServiceError
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.simulation.equipment.config import SimulatorConfig
from gridquorum.simulation.equipment.district import SimulatedDistrict, StoredState
from gridquorum.simulation.equipment.server import serve_units

TICK_S: Final = 0.25
_KIND: Final = "equipment state"

_logger: Final = logging.getLogger(__name__)


async def run_simulator(config_path: Path, clock: Clock) -> None:
    """Run until cancelled."""
    config, state_path = read_toml(config_path, SimulatorConfig), config_path.with_suffix(".state")
    stored = StoredState()
    if state_path.exists():
        stored = read_versioned_file(state_path, _KIND).decode_content(StoredState)
    district = SimulatedDistrict(config_path, config, stored, clock.get_time_ms())

    def get_time_s() -> float:
        return clock.get_monotonic_ms() / 1000

    async def run_physics() -> None:
        previous_s = get_time_s()
        while True:
            await asyncio.sleep(TICK_S)
            elapsed_s, previous_s = get_time_s() - previous_s, get_time_s()
            district.advance_time(previous_s, min(1000 * elapsed_s, INTERVAL_MS))
            # A register that was read must not fall after a restart.
            await asyncio.to_thread(
                replace_file, state_path, encode_versioned_file(_KIND, stored), PRIVATE_MODE
            )
            district.publish_values()

    district.advance_time(get_time_s(), 0)
    district.publish_values()
    for (host, port), units in district.units.items():
        _logger.info("serving the units %s at %s port %d", ", ".join(map(str, units)), host, port)
    servers = [serve_units(*endpoint, units, get_time_s) for endpoint, units in district.units.items()]
    try:
        await run_tasks([*servers, run_physics(), _follow_config(config_path, config, district, clock)])
    except OSError as error:
        raise ServiceError(f"{config_path}: {error}") from error


async def _follow_config(
    path: Path, config: SimulatorConfig, district: SimulatedDistrict, clock: Clock
) -> None:
    """Apply each edit, and each interval's profile values. After an error the last ones stay."""
    applied, error_text = (config, clock.get_time_ms() // INTERVAL_MS), ""
    while True:
        await asyncio.sleep(TICK_S)
        try:
            edited, time_ms = read_toml(path, SimulatorConfig), clock.get_time_ms()
            if (edited.sites, edited.meters) != (config.sites, config.meters):
                raise InputError(f"{path}: an edit of `sites` or `meters` needs a restart")
            if (edited, time_ms // INTERVAL_MS) != applied:
                district.apply_config(edited, time_ms)
                if edited != applied[0]:
                    _logger.info("applied the edit of %s", path)
            applied, error_text = (edited, time_ms // INTERVAL_MS), ""
        except InputError as error:
            if str(error) != error_text:
                _logger.warning("%s", error_text := str(error))

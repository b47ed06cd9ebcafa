"""Moves a scenario to the present, and stores what every machine of its trial needs."""

import datetime
import secrets
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Final
from zoneinfo import ZoneInfo

import msgspec
import numpy as np
from msgspec import structs

from gridquorum.config.durable_files import PRIVATE_MODE, create_file
from gridquorum.config.genesis_file import GENESIS_FILE_NAME, write_genesis_file
from gridquorum.config.key_files import KeyRole, write_key_file
from gridquorum.config.versioned_files import encode_versioned_file, read_versioned_file
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.units import INTERVAL_MS, INTERVAL_SECONDS
from gridquorum.simulation.events import DeviceOutage, Event, LoadStep
from gridquorum.simulation.founding import District, found_district
from gridquorum.simulation.scenario import Scenario, ScenarioFile
from gridquorum.site.forecast import Forecast
from gridquorum.site.specification import (
    WEEKDAY_NAMES,
    BatchLoad,
    ExpectedArrival,
    ShiftableLoad,
    SiteSpecification,
)

TRIAL_FILE_NAME: Final = "trial.json"
AUDITOR_CONFIG_NAME: Final = "auditor.toml"
MAX_PORT: Final = 65_535
_KIND: Final = "trial"


class _StoredTrial(msgspec.Struct, frozen=True):
    scenario: ScenarioFile
    columns: dict[str, list[float]]
    addresses: list[tuple[str, int]]
    secret_seed: bytes
    min_round_count: int = 0


@dataclass(frozen=True)
class Trial:
    """Its ports are consecutive: those of the validators, of the network's meters, and of the agents."""

    scenario: Scenario
    district: District

    @property
    def network_address(self) -> tuple[str, int]:
        """The share that runs validator 0 simulates the network, whose meters depend on all buildings."""
        validators = self.district.genesis.validators
        return validators[0].host, validators[-1].port + 1

    def get_agent_port(self, site: int) -> int:
        return self.network_address[1] + 1 + site


def is_trial_event(event: Event) -> bool:
    """A trial has only the physical events. Its processes and network are real, and so are their faults."""
    return isinstance(event, LoadStep | DeviceOutage) and event.at_minute is not None


def found_trial(
    scenario: Scenario,
    directory: Path,
    hosts: Sequence[str],
    validator_count: int,
    first_port: int,
    start_ms: int,
    min_round_count: int = 0,
) -> Trial:
    """Minute 0 is the first interval boundary from `start_ms` on. Validator i runs on host i modulo n."""
    if (last_port := first_port + validator_count + len(scenario.sites)) > MAX_PORT:
        raise InputError(f"the trial needs the ports {first_port} to {last_port}; lower --first-port")
    if (directory / TRIAL_FILE_NAME).exists():
        raise InputError(f"{directory}: already holds a trial; choose another directory")
    stored = _StoredTrial(
        _move_scenario(scenario, -(-start_ms // INTERVAL_MS)),
        {name: column.tolist() for name, column in scenario.forecast.columns.items()},
        [(hosts[index % len(hosts)], first_port + index) for index in range(validator_count)],
        secrets.token_bytes(),
        min_round_count,
    )
    trial = _create_trial(stored)
    write_key_file(directory / KeyRole.AUDITOR.file_name, trial.district.keys.auditor, KeyRole.AUDITOR)
    write_genesis_file(directory / GENESIS_FILE_NAME, trial.district.genesis)
    (directory / AUDITOR_CONFIG_NAME).write_text(
        f'genesis = "{GENESIS_FILE_NAME}"\nkey = "{KeyRole.AUDITOR.file_name}"\n'
    )
    create_file(directory / TRIAL_FILE_NAME, encode_versioned_file(_KIND, stored), PRIVATE_MODE)
    return trial


def load_trial(directory: Path) -> Trial:
    return _create_trial(read_versioned_file(directory / TRIAL_FILE_NAME, _KIND).decode_content(_StoredTrial))


def _create_trial(stored: _StoredTrial) -> Trial:
    file, columns = stored.scenario, {name: np.array(values) for name, values in stored.columns.items()}
    scenario = Scenario(
        **structs.asdict(file),
        forecast=Forecast(file.start_interval, columns, ZoneInfo(file.timezone)),
        end_interval=min((file.start_interval + len(column) for column in columns.values()), default=None),
    )
    parameters = MarketParameters(min_round_count=stored.min_round_count)
    return Trial(scenario, found_district(scenario, stored.addresses, parameters, stored.secret_seed))


def _move_scenario(scenario: Scenario, start_interval: int) -> ScenarioFile:
    """Local times and weekdays, as of a window, move with the profiles, so that the plans stay the same."""
    timezone = scenario.forecast.timezone
    start = datetime.datetime.fromtimestamp(start_interval * INTERVAL_SECONDS, datetime.UTC)
    shift = start - scenario.start
    # Python subtracts two times of one time zone by their wall-clock values.
    local_shift = start.astimezone(timezone) - scenario.start.astimezone(timezone)

    def move_weekdays(weekdays: frozenset[int], start_time: datetime.time) -> tuple[str, ...]:
        day_count = ((datetime.datetime.combine(start, start_time) + local_shift).date() - start.date()).days
        return tuple(WEEKDAY_NAMES[(day + day_count) % len(WEEKDAY_NAMES)] for day in sorted(weekdays))

    def move_times(value: Any) -> Any:
        if isinstance(value, ShiftableLoad | BatchLoad) and value.weekdays:
            value = structs.replace(value, weekdays=move_weekdays(value.window.weekdays, value.window_start))
        if isinstance(value, ExpectedArrival) and value.weekdays:
            value = structs.replace(value, weekdays=move_weekdays(value.weekday_indexes, value.arrival))
        if isinstance(value, datetime.datetime):
            return value + (shift if value.tzinfo else local_shift)
        if isinstance(value, datetime.time):
            return (datetime.datetime.combine(start, value) + local_shift).time()
        if isinstance(value, msgspec.Struct):
            return structs.replace(value, **{k: move_times(v) for k, v in structs.asdict(value).items()})
        return tuple(map(move_times, value)) if isinstance(value, tuple) else value

    keys: dict[str, Any] = {key: getattr(scenario, key) for key in ScenarioFile.__struct_fields__} | {
        "start": start,
        "profiles": (),
        "sites": tuple(move_times(_name_devices(site)) for site in scenario.sites),
        "events": tuple(filter(is_trial_event, scenario.events)),
    }
    return ScenarioFile(**keys)


def _name_devices(site: SiteSpecification) -> SiteSpecification:
    """A live agent needs a unique name for each device, which a scenario does not."""
    devices = (
        structs.replace(device, name=f"{device.type_name}-{number}")
        for number, device in enumerate(site.devices, start=1)
    )
    return structs.replace(site, devices=tuple(devices))

"""Loads and checks a scenario directory: `scenario.toml` and the profile files that it names."""

from pathlib import Path
from typing import Annotated

import msgspec
from msgspec import Meta

from gridquorum.config.identifiers import check_identifier, check_site_identity
from gridquorum.config.shared_limit_table import SharedLimitTable
from gridquorum.config.times import Timestamp, load_timezone
from gridquorum.config.toml_files import read_toml
from gridquorum.config.validation import suggest_name
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.feeder_parents import find_parent_error
from gridquorum.protocol.parameters import Currency
from gridquorum.protocol.registers import MAX_RESOLUTION_WH
from gridquorum.protocol.shared_limit import SHARED_LIMIT_ID
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, INTERVAL_SECONDS, MARKETS, MINUTE_MS
from gridquorum.simulation.events import DeviceOutage, Event
from gridquorum.simulation.scenario_feeders import FeederSpecification, list_limits
from gridquorum.site.forecast import Forecast
from gridquorum.site.inputs.device_file import check_tariff, is_grid_connection
from gridquorum.site.inputs.input_checks import (
    LEVEL_KEYS,
    SiteChecker,
    list_column_names,
    list_non_negative_names,
)
from gridquorum.site.inputs.profile_format import ProfileSource
from gridquorum.site.inputs.profiles import read_profiles
from gridquorum.site.specification import MAX_POWER_KW, Fraction, Grid, Name, SiteSpecification

SCENARIO_FILE_NAME = "scenario.toml"
MAX_SITE_COUNT = 50_000
MAX_SIMULATED_AGE_MS = 10_000
MAX_EVENT_COUNT = 100_000
MAX_PROFILE_FILE_COUNT = 20_000


class ScenarioFile(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The keys of `scenario.toml`."""

    name: str = ""
    start: Timestamp
    timezone: Name
    currency: Currency = ""
    profiles: Annotated[tuple[str | ProfileSource, ...], Meta(max_length=MAX_PROFILE_FILE_COUNT)] = ()
    balance_tolerance_kw: Annotated[float, Meta(ge=0.001, le=MAX_POWER_KW)] = 10.0
    seed: int = 0
    forecast_error_fraction: Fraction = 0.0
    meter_error_fraction: Fraction = 0.0
    meter_noise_fraction: Fraction = 0.0
    meter_resolution_wh: Annotated[int, Meta(ge=1, le=MAX_RESOLUTION_WH)] = 1
    meter_sample_age_ms: Annotated[int, Meta(ge=0, le=MAX_SIMULATED_AGE_MS)] = 0
    feeder_loss_fraction: Fraction = 0.0
    sites: Annotated[tuple[SiteSpecification, ...], Meta(min_length=1, max_length=MAX_SITE_COUNT)]
    feeders: Annotated[tuple[FeederSpecification, ...], Meta(max_length=MAX_SITE_COUNT)] = ()
    shared_limit: SharedLimitTable | None = None
    events: Annotated[tuple[Event, ...], Meta(max_length=MAX_EVENT_COUNT)] = ()

    @property
    def start_interval(self) -> int:
        """The first interval of the first plan."""
        return int(self.start.timestamp()) // INTERVAL_SECONDS

    def list_feeder_paths(self) -> list[list[list[str]]]:
        """Return by site and market the feeders that carry its flow, from its own upwards."""
        parents = {feeder.id: feeder.parent for feeder in self.feeders}

        def list_path(name: str | None) -> list[str]:
            return [] if name is None else [name, *list_path(parents.get(name))]

        return [list(map(list_path, site.feeders)) for site in self.sites]

    def convert_minute_to_ms(self, minute: float) -> int:
        """Return the Unix time that is `minute` minutes after `start`."""
        return self.start_interval * INTERVAL_MS + round(minute * MINUTE_MS)


class Scenario(ScenarioFile, frozen=True, kw_only=True):
    """A checked scenario. `forecast` begins at `start_interval` and has the columns that series name."""

    forecast: Forecast
    end_interval: int | None = None
    """The first interval that `forecast` lacks; None if every series is a constant."""
    warnings: tuple[str, ...] = ()


def load_scenario(directory: Path) -> Scenario:
    """Return the scenario in `directory`, or raise an InputError that names the file and the cause."""
    path = directory / SCENARIO_FILE_NAME
    if directory.is_file():
        raise InputError(f"{directory}: expected the directory that holds {SCENARIO_FILE_NAME}, not a file")
    file = read_toml(path, ScenarioFile)
    if file.start.timestamp() % INTERVAL_SECONDS or not 1971 <= file.start.year <= 9000:
        raise InputError(
            f"{path}, `start`: {file.start.isoformat()} must be on a 15-minute boundary "
            "in the years 1971 to 9000"
        )
    timezone = load_timezone(path, file.timezone)
    _check_sites(path, file)
    feeder_warnings = _check_feeders(path, file)
    _check_events(path, file)
    limit_columns = {
        f"feeder {feeder_id!r}, `{MARKETS[market]}`": limits.get_columns()
        for feeder_id, market, limits in list_limits(file.feeders)
    }
    limit_names = {name for columns in limit_columns.values() for name in columns.values()}
    sources = [ProfileSource(path=item) if isinstance(item, str) else item for item in file.profiles]
    profiles = read_profiles(
        {directory / source.path: source for source in sources},
        list_column_names(file.sites) | limit_names,
        timezone,
        file.start_interval,
        range(file.start_interval, file.start_interval + HORIZON),
        list_column_names(file.sites, LEVEL_KEYS),
    ).clip_noise(list_non_negative_names(file.sites) - limit_names)
    forecast = profiles.create_forecast(file.start_interval, timezone)
    checker = SiteChecker(path, profiles, forecast)
    for site in file.sites:
        checker.check_site(site)
    for subject, column_by_key in limit_columns.items():
        checker.check_limit_columns(subject, column_by_key)
    file = msgspec.structs.replace(file, name=file.name or directory.resolve().name)
    return Scenario(
        **msgspec.structs.asdict(file),
        forecast=forecast,
        end_interval=min((column.end_interval for column in profiles.columns.values()), default=None),
        warnings=(*feeder_warnings, *checker.warnings),
    )


def find_grid(scenario: ScenarioFile) -> Grid | None:
    return next((item for site in scenario.sites for item in site.devices if isinstance(item, Grid)), None)


def _check_sites(path: Path, file: ScenarioFile) -> None:
    site_ids = set()
    grid_site_id = None
    for site in file.sites:
        location = f"{path}, site {site.id!r}"
        check_tariff(location, site, file.shared_limit is not None)
        if file.shared_limit is not None and site.id.casefold() == SHARED_LIMIT_ID:
            raise InputError(f"{location}: this `id` is reserved for the `shared_limit`")
        if site.id in site_ids:
            raise InputError(f"{location}: an earlier site has the same `id`")
        site_ids.add(site.id)
        if is_grid_connection(site):
            if grid_site_id is not None:
                raise InputError(f"{location}: site {grid_site_id!r} is already the grid connection")
            grid_site_id = site.id
        check_site_identity(location, site.id, site.feeders, is_grid_connection(site))


def _check_feeders(path: Path, file: ScenarioFile) -> list[str]:
    """Return the warnings."""
    parents: dict[str, str | None] = {}
    for feeder in file.feeders:
        check_identifier(f"{path}, feeder {feeder.id!r}", "id", feeder.id)
        if feeder.id in parents:
            raise InputError(f"{path}, feeder {feeder.id!r}: an earlier feeder has the same `id`")
        parents[feeder.id] = feeder.parent
    if error := find_parent_error(parents):
        raise InputError(f"{path}, {error}")
    site_feeders = {name for site in file.sites for name in site.feeders if name is not None}
    used_names, warnings = site_feeders | set(parents.values()), []
    for name, parent in parents.items():
        if name not in used_names:
            message = f"{path}, feeder {name!r}: no site has this `feeder`{suggest_name(name, site_feeders)}"
            if parent is None:
                raise InputError(message)
            warnings.append(message)
    return warnings


def _check_events(path: Path, file: ScenarioFile) -> None:
    device_types = {site.id: {device.type_name for device in site.devices} for site in file.sites}
    for number, event in enumerate(file.events, start=1):
        location = f"{path}, event {number} ({event.type_name})"
        for site_id in event.sites:
            if site_id not in device_types:
                raise InputError(f"{location}: unknown site {site_id!r}{suggest_name(site_id, device_types)}")
        if isinstance(event, DeviceOutage):
            present_types = set().union(*(device_types[site_id] for site_id in event.sites))
            if event.device_type not in present_types:
                raise InputError(
                    f"{location}: none of its sites has a device of type {event.device_type!r}"
                    f"{suggest_name(event.device_type, present_types)}"
                )

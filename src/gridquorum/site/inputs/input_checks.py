"""Checks a site's devices against its profiles.

An input that contradicts the site's own constraints is an error. One that can be planned but looks like a
mistake is a warning, and is used as written.
"""

import functools
from collections.abc import Collection, Iterable, Mapping
from pathlib import Path

import msgspec
import numpy as np

from gridquorum.config.validation import suggest_name
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import INTERVAL_HOURS, FloatArray
from gridquorum.site import specification as spec
from gridquorum.site.devices.daily_windows import find_daily_windows
from gridquorum.site.devices.ev_charger import describe_unreachable_session
from gridquorum.site.forecast import Forecast
from gridquorum.site.inputs.input_limits import describe_blocked_start, find_limit_violation
from gridquorum.site.inputs.profile_units import (
    CONVERSIONS,
    Quantity,
    find_suggested_unit,
    names_celsius,
    names_percent,
)
from gridquorum.site.inputs.profiles import Profiles, format_interval

MAX_PLAUSIBLE_PRICE_PER_KWH = 10.0
MAX_PLAUSIBLE_FRACTION = 1.5
# Sensors and weather services report faults as values such as -999 or 3276.7.
MIN_TEMPERATURE_C = -100.0
MAX_TEMPERATURE_C = 250.0
# Below the coldest weather on record, and above the codes -99 and -99.9.
MIN_AMBIENT_C = -90.0
# Above the fastest change of the weather on record, and below the step to a code such as 85, 99.9 or 127.
MAX_AMBIENT_STEP_K = 40.0

# The keys that are series. A profile times `scale_kw` or `peak_kw` is a power, so it may be either.
_QUANTITIES_BY_KEY: Mapping[str, tuple[Quantity, ...]] = {
    "profile": ("power", "ratio"),
    "cost_per_kwh": ("price",),
    "cop": ("ratio",),
    "ambient_c": ("temperature",),
    "min_c": ("temperature",),
    "max_c": ("temperature",),
    "import_price": ("price",),
    "export_price": ("price",),
    "max_import_kw": ("power",),
    "max_export_kw": ("power",),
    "min_kw": ("power",),
    "max_kw": ("power",),
    "min_kwh": ("energy",),
}
GRID_LIMIT_KEYS = ("max_import_kw", "max_export_kw")
LEVEL_KEYS = ("min_kwh",)
LIMIT_KEYS = (*GRID_LIMIT_KEYS, *LEVEL_KEYS, "min_kw", "max_kw")
_READING_BY_QUANTITY: Mapping[Quantity, str] = {
    "power": "as kW",
    "energy": "as kWh",
    "price": "per kWh",
    "temperature": "as degrees Celsius",
}


def list_column_names(
    sites: Iterable[spec.SiteSpecification], keys: Collection[str] = _QUANTITIES_BY_KEY.keys()
) -> set[str]:
    """Return the profile columns that the devices and tariffs of `sites` use for one of `keys`."""
    users = (user for site in sites for user in (*site.devices, site.tariff))
    columns = (item for user in users for item in _get_columns(user).items())
    return {name for key, name in columns if key in keys}


def list_non_negative_names(sites: Iterable[spec.SiteSpecification]) -> set[str]:
    """Return the columns that are only profiles of devices whose power cannot reverse."""
    names: set[str] = set()
    other_names: set[str] = set()
    for site in sites:
        other_names.update(_get_columns(site.tariff).values())
        for device in site.devices:
            is_one_way = isinstance(device, spec.Pv | spec.CurtailableLoad) or (
                isinstance(device, spec.FixedLoad)
                and device.scale_kw > 0
                and not getattr(site, device.market).max_supply_kw
            )
            for name in _get_columns(device).values():
                (names if is_one_way else other_names).add(name)
    return names - other_names


def describe_quoted_number(column_names: Iterable[str]) -> str:
    """Return a message suffix if one of the names looks like a constant."""
    is_number = any(name.strip().lstrip("-").replace(".", "", 1).isdecimal() for name in column_names)
    return "; write a constant without quotes" * is_number


def _describe_device(device: spec.Device, index: int) -> str:
    return f"device {index + 1} ({device.type_name})"


def _get_columns(device: spec.Device | spec.Tariff | None) -> dict[str, str]:
    return {key: value for key in _QUANTITIES_BY_KEY if isinstance(value := getattr(device, key, None), str)}


class SiteChecker:
    """Checks the sites of the file at `path`. Sites share columns, so results per column are cached."""

    def __init__(self, path: Path, profiles: Profiles, forecast: Forecast) -> None:
        """The columns of `forecast` are those of `profiles`, and have one length."""
        self.warnings = list(profiles.warnings)
        self._forecast = forecast
        self._interval_count = min(map(len, forecast.columns.values()), default=1)
        self._path = path
        self._profiles = profiles
        self._warned_columns: set[tuple[str, str]] = set()
        self._subject = ""
        self._get_range = functools.cache(self._compute_range)
        self._get_median = functools.cache(self._compute_median)
        self._find_excess = functools.cache(self._compute_first_excess)

    def check_site(self, site: spec.SiteSpecification, pending_names: Collection[str] = ()) -> None:
        """Raise an InputError for the site's first error, and append its warnings to `warnings`.

        The columns in `pending_names` may arrive later, so the checks that need them are left out.
        """
        self.check_devices(site, pending_names)
        if pending_names:
            return
        self._subject = f"site {site.id!r}"
        if violation := find_limit_violation(site, self._get_range, self._get_values):
            raise InputError(self._describe(violation.problem, violation.series, violation.interval_index))
        for index, device in enumerate(site.devices):
            self._subject = f"site {site.id!r}, {_describe_device(device, index)}"
            if problem := describe_blocked_start(site, index, self._get_range):
                if isinstance(device, spec.BatchLoad):
                    raise InputError(self._describe(problem))
                self._warn("blocked", problem)

    def check_devices(self, site: spec.SiteSpecification, pending_names: Collection[str]) -> None:
        """Like `check_site`, but without the connection's limits."""
        subjects: dict[str, spec.Device | spec.Tariff] = {
            _describe_device(device, index): device for index, device in enumerate(site.devices)
        }
        for subject, device in (subjects | ({"`tariff`": site.tariff} if site.tariff else {})).items():
            self._subject = f"site {site.id!r}, {subject}"
            columns = _get_columns(device)
            pending_keys = {key for key, name in columns.items() if name in pending_names}
            self._check_columns_exist({key: columns[key] for key in columns if key not in pending_keys})
            scale_kw = getattr(device, "scale_kw", getattr(device, "peak_kw", 1.0))
            for key in (key for key in columns if key not in pending_keys):
                self._check_unit(key, columns[key], _QUANTITIES_BY_KEY[key], scale_kw)
            # These values pass every check, also against the device's other keys.
            values = {key: spec.MAX_POWER_KW if key == "max_kw" else 0.0 for key in pending_keys}
            self._check_device(msgspec.structs.replace(device, **values))

    def check_limit_columns(self, subject: str, column_by_key: dict[str, str]) -> None:
        """Raise an InputError for a column of limits in kW that is missing or has a negative value."""
        self._subject = subject
        self._check_columns_exist(column_by_key)
        for key, name in column_by_key.items():
            self._check_unit(key, name, ("power",))
            self._check_non_negative(key, name)

    def check_weather_columns(self, subject: str, irradiance: str, ambient_c: spec.Series) -> None:
        """Raise an InputError for a wrong unit or temperature. The columns may arrive later."""
        self._subject = subject
        if irradiance in self._forecast.columns:
            self._check_unit("irradiance", irradiance, ("irradiance",))
        if isinstance(ambient_c, str) and ambient_c in self._forecast.columns:
            self._check_unit("ambient_c", ambient_c, ("temperature",))
            self._check_ambient(ambient_c)

    def _check_columns_exist(self, column_by_key: dict[str, str]) -> None:
        headers = self._profiles.headers
        for key, name in column_by_key.items():
            if name in self._forecast.columns:
                continue
            hint = suggest_name(name, (cell.strip() for header in headers.values() for cell in header))
            hint = describe_quoted_number([name]) or hint
            file_names = ", ".join(path.name for path in list(headers)[:5]) or "`profiles`, which is empty"
            raise InputError(self._describe(f"`{key}` = {name!r} is not a column in {file_names}{hint}"))

    def _check_device(self, device: spec.Device | spec.Tariff) -> None:
        for key, name in _get_columns(device).items():
            if key in LIMIT_KEYS:
                self._check_non_negative(key, name)
        match device:
            case spec.CurtailableLoad():
                self._check_non_negative("profile", device.profile)
            case spec.Pv():
                self._check_non_negative("profile", device.profile)
                if (index := self._find_excess(device.profile, MAX_PLAUSIBLE_FRACTION)) is not None:
                    value = self._get_values(device.profile)[index]
                    problem = f"`profile` is {value:g}, but it is a fraction of `peak_kw`; is it in kW or %?"
                    # A `peak_kw` of up to 1 is the scale of a profile in kW, or of an irradiance.
                    if device.peak_kw > 1:
                        raise InputError(self._describe(problem, device.profile, index))
                    self._warn("pv", problem, device.profile, index)
            case spec.HeatPump():
                self._check_non_negative("cop", device.cop)
                self._check_min_load(device)
            case spec.Generator() | spec.Chp():
                self._check_generator(device)
            case spec.ShiftableLoad():
                self._check_window(device)
            case spec.EvCharger():
                self._check_sessions(device)
            case spec.EvFleet():
                self._check_fleet(device)
            case spec.Storage():
                self._check_storage(device)
            case spec.ThermalZone():
                self._check_thermal_zone(device)
            case spec.Grid() | spec.Tariff():
                self._check_tariff(device)

    def _check_non_negative(self, key: str, series: spec.Series) -> None:
        if (index := self._find_excess(0.0, series)) is not None:
            problem = f"`{key}` is {self._get_values(series)[index]:g}, but must not be negative"
            raise InputError(self._describe(problem, series, index))

    def _check_unit(
        self, key: str, name: str, quantities: tuple[Quantity, ...], scale_kw: float = 1.0
    ) -> None:
        """A `scale_kw` other than 1 may be the user's own conversion."""
        column, problem = self._profiles.columns[name], None
        if column.unit and column.is_level:
            if "energy" not in quantities:
                problem = f"the column is also a store's `min_kwh`, so `{key}` needs a column of its own"
                raise InputError(self._describe(problem, name))
            if not CONVERSIONS[column.unit].is_energy:
                problem = f"the column's unit is `{column.unit}`, but `{key}` is an energy"
        elif column.unit and column.is_unit_stated:
            conversion = CONVERSIONS[column.unit]
            if conversion.quantity not in quantities:
                problem = f"the file states the unit `{column.unit}`, but `{key}` is a {quantities[0]}"
            elif conversion.quantity == "power" and not conversion.is_identity and scale_kw != 1:
                problem = (
                    f"the file states the unit `{column.unit}`, which the scale {scale_kw:g} may convert too"
                )
        elif not column.unit and "ratio" in quantities and names_percent(name):
            # Cells with a percent sign are fractions by now.
            if (highest := self._get_range(name)[1]) > MAX_PLAUSIBLE_FRACTION:
                problem = f"the column's name suggests percent, but {highest:g} would be read as written"
        elif not column.unit and (unit := find_suggested_unit(name, quantities[0])):
            if unit.lower() == "kwh" and column.row_spacing * INTERVAL_HOURS == 1:
                return
            meaning = "energy per row" if quantities[0] == "power" and unit.lower().endswith("h") else unit
            verb = f"suggests {meaning}" if quantities[0] == "power" else f"has {unit!r}"
            problem = f"the column's name {verb}, but it would be read {_READING_BY_QUANTITY[quantities[0]]}"
            if scale_kw != 1:
                self._warn("energy", f"{problem}; declare its `units`", name)
                return
        elif (
            column.fahrenheit_line_number
            and "temperature" in quantities
            and not (column.unit or names_celsius(name))
        ):
            problem = f"line {column.fahrenheit_line_number} mentions Fahrenheit, but the column "
            problem += "would be read as degrees Celsius"
        if problem:
            raise InputError(self._describe(f"{problem}; declare its `units`, or convert it", name))

    def _check_price(self, key: str, series: spec.Series) -> None:
        if abs(self._get_median(series)) > MAX_PLAUSIBLE_PRICE_PER_KWH:
            lowest, highest = self._get_range(series)
            amount = f"{lowest:g}" if lowest == highest else f"{lowest:g} to {highest:g}"
            problem = f"`{key}` of {amount} per kWh looks like a price per MWh; it is used as written"
            problem += ", unless its file declares the column's `units`" if isinstance(series, str) else ""
            self._warn("price", problem, series, 0)

    def _check_generator(self, unit: spec.Generator | spec.Chp) -> None:
        self._check_price("cost_per_kwh", unit.cost_per_kwh)
        if (index := self._find_excess(unit.min_kw, unit.max_kw)) is not None:
            problem = (
                f"`min_kw` {self._get_values(unit.min_kw)[index]:g} exceeds `max_kw` "
                f"{self._get_values(unit.max_kw)[index]:g}"
            )
            series = unit.min_kw if isinstance(unit.min_kw, str) else unit.max_kw
            raise InputError(self._describe(problem, series, index))
        self._check_min_load(unit)

    def _check_min_load(self, unit: spec.Generator | spec.Chp | spec.HeatPump) -> None:
        if unit.min_on_kw is not None and unit.min_on_kw > self._get_range(unit.max_kw)[1]:
            problem = f"`max_kw` never reaches `min_on_kw` = {unit.min_on_kw:g}, so the device stays off"
            self._warn("min_on", problem, unit.max_kw)

    def _check_tariff(self, grid: spec.Grid | spec.Tariff) -> None:
        if (index := self._find_excess(grid.export_price, grid.import_price)) is not None:
            problem = (
                f"`export_price` {self._get_values(grid.export_price)[index]:g} exceeds `import_price` "
                f"{self._get_values(grid.import_price)[index]:g}; such prices are planned as equal"
            )
            series = grid.export_price if isinstance(grid.export_price, str) else grid.import_price
            self._warn("export", problem, series, index)
        self._check_price("import_price", grid.import_price)
        self._check_price("export_price", grid.export_price)

    def _check_window(self, load: spec.ShiftableLoad) -> None:
        if isinstance(load.max_kw, str):
            self._check_window_capacities(load, load.max_kw)
            return
        window_hours = load.window.nominal_minutes / 60
        if load.energy_kwh > load.max_kw * window_hours + 1e-6:
            problem = (
                f"`energy_kwh` = {load.energy_kwh:g} exceeds the {load.max_kw * window_hours:g} kWh that "
                f"`max_kw` = {load.max_kw:g} delivers in the {window_hours:g}-hour window"
            )
            raise InputError(self._describe(problem))

    def _check_window_capacities(self, load: spec.ShiftableLoad, column_name: str) -> None:
        """One day's low capacity may be true, so it is only a warning."""
        first, max_kw = self._forecast.first_interval, self._get_values(column_name)
        for window in find_daily_windows(load.window, self._forecast.timezone, first, first + len(max_kw)):
            start, stop = window.start - first, window.stop - first
            reachable_kwh = INTERVAL_HOURS * max_kw[start:stop].sum()
            if start >= 0 and stop <= len(max_kw) and load.energy_kwh > reachable_kwh + 1e-6:
                problem = (
                    f"`max_kw` delivers only {reachable_kwh:g} of `energy_kwh` = {load.energy_kwh:g} "
                    "in the window that begins here"
                )
                self._warn("window", problem, column_name, start)

    def _check_sessions(self, charger: spec.EvCharger) -> None:
        for session in charger.sessions:
            if problem := describe_unreachable_session(charger, session):
                self._warn("session", problem)

    def _check_fleet(self, fleet: spec.EvFleet) -> None:
        for number, item in enumerate(fleet.expected, start=1):
            start, end = (
                time.hour + time.minute / 60 + time.second / 3600 for time in (item.arrival, item.departure)
            )
            max_kw, hours = item.max_kw or fleet.charger_kw, (end - start) % 24 or 24
            if item.energy_kwh > max_kw * hours + 1e-6:
                problem = (
                    f"expected arrival {number}: `energy_kwh` = {item.energy_kwh:g} exceeds the "
                    f"{max_kw * hours:g} kWh that {max_kw:g} kW deliver until `departure`; it is per vehicle"
                )
                raise InputError(self._describe(problem))

    def _check_storage(self, storage: spec.Storage) -> None:
        if (index := self._find_excess(storage.min_kwh, storage.capacity_kwh)) is not None:
            problem = (
                f"`min_kwh` {self._get_values(storage.min_kwh)[index]:g} exceeds `capacity_kwh` = "
                f"{storage.capacity_kwh:g}"
            )
            raise InputError(self._describe(problem, storage.min_kwh, index))
        loss_kw = storage.initial_kwh * storage.loss_per_hour
        if loss_kw > self._get_range(storage.max_kw)[1] * storage.efficiency:
            problem = (
                f"`loss_per_hour` = {storage.loss_per_hour:g} loses {loss_kw:g} kW at `initial_kwh`, more "
                "than charging replaces, so no plan ends at `initial_kwh`"
            )
            self._warn("loss", problem)

    def _check_ambient(self, ambient_c: str) -> None:
        for index in (
            self._find_excess(MIN_AMBIENT_C, ambient_c),
            self._find_excess(ambient_c, MAX_TEMPERATURE_C),
        ):
            if index is not None:
                problem = (
                    f"{self._get_values(ambient_c)[index]:g} is not between {MIN_AMBIENT_C:g} and "
                    f"{MAX_TEMPERATURE_C:g} degrees Celsius"
                )
                raise InputError(self._describe(problem, ambient_c, index))
        values_c = self._get_values(ambient_c)
        for index in np.flatnonzero(np.abs(np.diff(values_c)) > MAX_AMBIENT_STEP_K)[:1].tolist():
            problem = (
                f"`ambient_c` changes from {values_c[index]:g} to {values_c[index + 1]:g} in one row, by "
                f"over {MAX_AMBIENT_STEP_K:g} K; is one of them a sensor's error code?"
            )
            raise InputError(self._describe(problem, ambient_c, index + 1))

    def _check_thermal_zone(self, zone: spec.ThermalZone) -> None:
        if isinstance(zone.ambient_c, str):
            self._check_ambient(zone.ambient_c)
        if INTERVAL_HOURS * zone.conductance_kw_per_k > zone.capacitance_kwh_per_k:
            problem = (
                "`capacitance_kwh_per_k` / `conductance_kw_per_k` is a time constant below one interval, "
                "so the planned temperature oscillates"
            )
            self._warn("time_constant", problem)
        if (index := self._find_excess(zone.min_c, zone.max_c)) is not None:
            series = zone.min_c if isinstance(zone.min_c, str) else zone.max_c
            self._warn("band", "`min_c` exceeds `max_c`, so every temperature is a violation", series, index)
            return
        min_c, max_c = self._get_values(zone.min_c)[0], self._get_values(zone.max_c)[0]
        if not min_c <= zone.initial_c <= max_c:
            problem = (
                f"`initial_c` = {zone.initial_c:g} is outside the band {min_c:g} to {max_c:g}; "
                "plans pay `violation_cost` until the zone is inside it"
            )
            self._warn("initial", problem)

    def _warn(self, kind: str, problem: str, series: spec.Series = 0.0, index: int = 0) -> None:
        """Record a warning; one about a column only for the first site that uses the column."""
        if isinstance(series, str):
            if (kind, series) in self._warned_columns:
                return
            self._warned_columns.add((kind, series))
        self.warnings.append(self._describe(problem, series, index))

    def _describe(self, problem: str, series: spec.Series = 0.0, index: int = 0) -> str:
        """Prefix `problem` with the cell of `series` at `index`, or with the site's file for a constant."""
        if not isinstance(series, str):
            return f"{self._path}, {self._subject}: {problem}"
        interval = self._forecast.first_interval + index
        cell = self._profiles.describe_cell(series, interval)
        return f"{cell} ({format_interval(interval)}), {self._subject}: {problem}"

    def _get_values(self, series: spec.Series) -> FloatArray:
        if isinstance(series, str):
            return self._forecast.columns[series]
        return np.broadcast_to(float(series), self._interval_count)

    def _compute_range(self, series: spec.Series) -> tuple[float, float]:
        if not isinstance(series, str):
            return series, series
        values = self._get_values(series)
        return float(values.min()), float(values.max())

    def _compute_median(self, series: spec.Series) -> float:
        return float(np.median(self._get_values(series))) if isinstance(series, str) else series

    def _compute_first_excess(self, series: spec.Series, limit: spec.Series) -> int | None:
        """Return the first index at which `series` exceeds `limit`."""
        if self._get_range(series)[1] <= self._get_range(limit)[0]:
            return None
        indexes = np.flatnonzero(self._get_values(series) > self._get_values(limit))
        return int(indexes[0]) if indexes.size else None

"""Checks a site's devices against its profiles.

An input that contradicts the site's own constraints is an error. One that can be planned but looks like a
mistake is a warning, and is used as written.
"""

import functools
import re
from collections.abc import Iterable
from pathlib import Path

import numpy as np

from gridquorum.config.validation import suggest_name
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import INTERVAL_HOURS, FloatArray
from gridquorum.site import specification as spec
from gridquorum.site.devices.ev_charger import describe_unreachable_session
from gridquorum.site.forecast import Forecast
from gridquorum.site.inputs.input_limits import find_limit_violation
from gridquorum.site.inputs.profiles import Profiles, format_interval

MAX_PLAUSIBLE_PRICE_PER_KWH = 10.0
MAX_PLAUSIBLE_PV_PROFILE = 1.5

_ENERGY_NAME = re.compile(r"(?<![a-z/])wh(?![a-z])|(?<!/)[km]wh", re.IGNORECASE)
_POWER_NAME = re.compile(
    r"(?<![a-z/])mw(?![a-z])|(?<=[(\[])w(?=[)\]])|(?-i:(?<=[a-z])MW(?![a-z]))", re.IGNORECASE
)
_PRICE_NAME = re.compile(
    r"mwh|(?<![a-z])(c€|((euro?|usd?)?(ct|cents?)|pence|gbx|rappen|øre|öre|(?-i:GBp|USc))(?![a-z]))"
    r"|(?-i:(?<=[a-z])(Ct|Cents?|Pence)(?![a-z]))|¢"
    # Elsewhere in a name, these letters may be a label, as in `zone_c` or the quantile `p50`.
    r"|(?<![a-z])(p|c|rp|ore)[\s_.-]*(per[\s_-]*)?kwh|(?<=[(\[])(?-i:p|c)(?=[)\]])",
    re.IGNORECASE,
)
_SERIES_KEYS = (
    "profile",
    "cost_per_kwh",
    "cop",
    "ambient_c",
    "min_c",
    "max_c",
    "import_price",
    "export_price",
    "max_import_kw",
    "max_export_kw",
)


def list_column_names(sites: Iterable[spec.SiteSpecification]) -> set[str]:
    """Return the profile columns that the devices of `sites` use."""
    return {name for site in sites for device in site.devices for name in _get_columns(device).values()}


def find_price_unit(column_name: str) -> str | None:
    """Return the part of a price column's name that suggests a unit other than the currency per kWh."""
    return match.group() if (match := _PRICE_NAME.search(column_name)) else None


def _get_columns(device: spec.Device) -> dict[str, str]:
    return {key: value for key in _SERIES_KEYS if isinstance(value := getattr(device, key, None), str)}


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

    def check_site(self, site: spec.SiteSpecification) -> None:
        """Raise an InputError for the site's first error, and append its warnings to `warnings`."""
        for number, device in enumerate(site.devices, start=1):
            self._subject = f"site {site.id!r}, device {number} ({device.type_name})"
            self._check_columns_exist(_get_columns(device))
            self._check_device(device)
        self._subject = f"site {site.id!r}"
        if violation := find_limit_violation(site, self._get_range, self._get_values):
            raise InputError(self._describe(violation.problem, violation.series, violation.interval_index))

    def check_limit_columns(self, subject: str, column_by_key: dict[str, str]) -> None:
        """Raise an InputError for a column of limits in kW that is missing or has a negative value."""
        self._subject = subject
        self._check_columns_exist(column_by_key)
        for key, name in column_by_key.items():
            self._check_power_unit(name)
            self._check_non_negative(key, name)

    def _check_columns_exist(self, column_by_key: dict[str, str]) -> None:
        headers = self._profiles.headers
        for key, name in column_by_key.items():
            if name in self._forecast.columns:
                continue
            hint = suggest_name(name, (cell.strip() for header in headers.values() for cell in header))
            if name.lstrip("-").replace(".", "", 1).isdecimal():
                hint = "; write a constant without quotes"
            file_names = ", ".join(path.name for path in list(headers)[:5]) or "`profiles`, which is empty"
            raise InputError(self._describe(f"`{key}` = {name!r} is not a column in {file_names}{hint}"))

    def _check_device(self, device: spec.Device) -> None:
        match device:
            case spec.FixedLoad():
                self._check_power_unit(device.profile, device.scale_kw)
            case spec.CurtailableLoad():
                self._check_power_unit(device.profile, device.scale_kw)
                self._check_non_negative("profile", device.profile)
            case spec.Pv():
                self._check_non_negative("profile", device.profile)
                if (index := self._find_excess(device.profile, MAX_PLAUSIBLE_PV_PROFILE)) is not None:
                    value = self._get_values(device.profile)[index]
                    problem = f"`profile` is {value:g}, but it is a fraction of `peak_kw`; is it in kW or %?"
                    self._warn("pv", problem, device.profile, index)
            case spec.HeatPump():
                self._check_non_negative("cop", device.cop)
            case spec.Generator() | spec.Chp():
                self._check_price("cost_per_kwh", device.cost_per_kwh)
            case spec.ShiftableLoad():
                self._check_window(device)
            case spec.EvCharger():
                self._check_sessions(device)
            case spec.Storage():
                self._check_storage(device)
            case spec.ThermalZone():
                self._check_thermal_zone(device)
            case spec.Grid():
                self._check_grid(device)

    def _check_non_negative(self, key: str, series: spec.Series) -> None:
        if (index := self._find_excess(0.0, series)) is not None:
            problem = f"`{key}` is {self._get_values(series)[index]:g}, but must not be negative"
            raise InputError(self._describe(problem, series, index))

    def _check_power_unit(self, series: spec.Series, scale_kw: float = 1.0) -> None:
        """A scale other than 1 may be the conversion."""
        if not (unit := self._find_undeclared_unit(series, _ENERGY_NAME, _POWER_NAME)):
            return
        meaning = "energy per row" if unit.lower().endswith("h") else unit
        problem = f"the column's name suggests {meaning}, but it would be read as kW; declare its `units`"
        if unit.lower() == "kwh" and self._profiles.columns[str(series)].row_spacing * INTERVAL_HOURS == 1:
            return
        if scale_kw == 1:
            raise InputError(self._describe(problem, series))
        self._warn("energy", problem, series)

    def _find_undeclared_unit(self, series: spec.Series, *patterns: re.Pattern[str]) -> str | None:
        if (
            not isinstance(series, str)
            or (column := self._profiles.columns.get(series)) is None
            or column.unit
        ):
            return None
        return next((match.group() for pattern in patterns if (match := pattern.search(series))), None)

    def _check_price(self, key: str, series: spec.Series) -> None:
        if unit := self._find_undeclared_unit(series, _PRICE_NAME):
            problem = f"the column's name has {unit!r}, but it would be read per kWh; declare its `units`"
            raise InputError(self._describe(problem, series))
        if abs(self._get_median(series)) > MAX_PLAUSIBLE_PRICE_PER_KWH:
            lowest, highest = self._get_range(series)
            amount = f"{lowest:g}" if lowest == highest else f"{lowest:g} to {highest:g}"
            problem = f"`{key}` of {amount} per kWh looks like a price per MWh; it is used as written"
            problem += ", unless its file declares the column's `units`" if isinstance(series, str) else ""
            self._warn("price", problem, series, 0)

    def _check_grid(self, grid: spec.Grid) -> None:
        for key, limit_kw in (("max_import_kw", grid.max_import_kw), ("max_export_kw", grid.max_export_kw)):
            self._check_power_unit(limit_kw)
            self._check_non_negative(key, limit_kw)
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
        start, end = (time.hour + time.minute / 60 for time in (load.window_start, load.window_end))
        window_hours = (end - start) % 24 or 24
        if load.energy_kwh > load.max_kw * window_hours + 1e-6:
            problem = (
                f"`energy_kwh` = {load.energy_kwh:g} exceeds the {load.max_kw * window_hours:g} kWh that "
                f"`max_kw` = {load.max_kw:g} delivers in the {window_hours:g}-hour window"
            )
            raise InputError(self._describe(problem))

    def _check_sessions(self, charger: spec.EvCharger) -> None:
        for session in charger.sessions:
            if problem := describe_unreachable_session(charger, session):
                self._warn("session", problem)

    def _check_storage(self, storage: spec.Storage) -> None:
        loss_kw = storage.initial_kwh * storage.loss_per_hour
        if loss_kw > storage.max_kw * storage.efficiency:
            problem = (
                f"`loss_per_hour` = {storage.loss_per_hour:g} loses {loss_kw:g} kW at `initial_kwh`, more "
                "than charging replaces, so no plan ends at `initial_kwh`"
            )
            self._warn("loss", problem)

    def _check_thermal_zone(self, zone: spec.ThermalZone) -> None:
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

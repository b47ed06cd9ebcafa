"""The simulator's config file, and the profiles that it names."""

from collections.abc import Collection
from pathlib import Path
from typing import Annotated
from zoneinfo import ZoneInfo

import numpy as np
from msgspec import Meta, field

from gridquorum.config.client_config import PathText, resolve_path
from gridquorum.local_io.config import Table
from gridquorum.protocol.errors import InputError
from gridquorum.site.forecast import Forecast
from gridquorum.site.inputs.profile_format import ProfileFormat
from gridquorum.site.inputs.profiles import read_profiles
from gridquorum.site.specification import Number


class SimulatorConfig(Table, frozen=True, kw_only=True):
    # The configs of agents.
    sites: Annotated[tuple[PathText, ...], Meta(min_length=1)]
    # By the config of a meter's service: the ids of the sites behind that meter.
    meters: dict[str, tuple[str, ...]] = field(default_factory=dict)
    # An edit of the other keys applies while the simulator runs.
    profiles: PathText | None = None
    # Constants that replace the profile file's columns.
    columns: dict[str, Number] = field(default_factory=dict)
    # By site id: electricity that none of its devices accounts for.
    extra_load_kw: dict[str, Number] = field(default_factory=dict)
    # Each is "SITE/DEVICE".
    unreachable: frozenset[str] = frozenset()
    ignoring_set_points: frozenset[str] = frozenset()

    def read_values(self, path: Path, names: Collection[str], interval: int, timezone: ZoneInfo) -> Forecast:
        """Return the true values of the columns `names` in `interval`. `path` is this config's."""
        columns = {name: np.array([value]) for name, value in self.columns.items()}
        if self.profiles is not None:
            layouts = {resolve_path(path, self.profiles): ProfileFormat()}
            profiles = read_profiles(
                layouts, set(names) - columns.keys(), timezone, interval, range(interval, interval + 1)
            )
            columns |= profiles.create_forecast(interval, timezone).columns
        for name in sorted(set(names) - columns.keys()):
            raise InputError(f"{path}: a device uses the column {name!r}; add it to `profiles` or `columns`")
        return Forecast(interval, columns, timezone)

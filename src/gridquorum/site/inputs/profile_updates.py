"""Reads a file that updates some or all columns of a live site's forecast."""

import difflib
import re
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Final, NamedTuple
from zoneinfo import ZoneInfo

import numpy as np

from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import INTERVAL_SECONDS
from gridquorum.site.inputs.profile_format import ProfileFormat, normalize_name
from gridquorum.site.inputs.profile_table import (
    ProfileTable,
    check_unit_suffixes,
    group_column_names,
    read_profile_table,
)
from gridquorum.site.inputs.profiles import Profiles, RowMap, check_unit_names

# `limt` has 0.89 with `limit`, and `export_price` 0.83 with `import_price`.
MIN_MISSPELLING_SIMILARITY: Final = 0.85


class KnownColumn(NamedTuple):
    # The first interval that is only a guess.
    end_interval: int
    # In intervals.
    row_spacing: int | None


def read_update(
    path: Path,
    layout: ProfileFormat,
    column_names: Collection[str],
    timezone: ZoneInfo,
    first_interval: int,
    known_columns: Mapping[str, KnownColumn],
    limit_names: Collection[str],
    level_names: Collection[str],
) -> Profiles:
    """Return those of `column_names` that have values in the file. They must continue `known_columns`.

    The columns in `limit_names` also apply to the interval before `first_interval`.
    """
    names_by_key = group_column_names(column_names)
    table = read_profile_table(path, layout, names_by_key, timezone, first_interval * INTERVAL_SECONDS)
    check_unit_names(path, layout, [*table.header, *column_names])
    _check_spelling(table, names_by_key)
    check_unit_suffixes(str(path), table.header, names_by_key)
    if not table.column_names:
        return Profiles({}, {path: table.header}, [])
    # Without any value, the first empty cell is the error.
    indexes = _list_filled_columns(table) or range(len(table.column_names))
    names = [table.column_names[index] for index in indexes]
    known = [known_columns.get(name, KnownColumn(first_interval, None)) for name in names]
    known_end = max(min(column.end_interval for column in known), first_interval)
    # A congestion request may concern only the interval in progress.
    may_end_now = known_end > first_interval and not set(names).isdisjoint(limit_names)
    # Tomorrow's prices alone continue those of today.
    required = range(known_end, first_interval + (not may_end_now))
    usual_spacing = min((column.row_spacing for column in known if column.row_spacing), default=None)
    rows = RowMap(table, layout, timezone, first_interval, required, usual_spacing)
    columns = {
        name: rows.create_column(index, required.stop, name in limit_names, name in level_names)
        for index, name in zip(indexes, names, strict=True)
    }
    return Profiles(columns, {path: table.header}, rows.warnings)


def _list_filled_columns(table: ProfileTable) -> list[int]:
    return [
        index
        for index, values in enumerate(table.values.T)
        if not np.isnan(values).all()
        or not all(table.is_cell_blank(row, index) for row in range(len(values)))
    ]


def _check_spelling(table: ProfileTable, names_by_key: Mapping[str, list[str]]) -> None:
    """A misspelled column would otherwise keep its old forecast, like one that is left out on purpose."""
    name_by_key = {normalize_name(name): name.strip() for name in table.header}
    unused_keys = name_by_key.keys() - names_by_key.keys()
    for key in sorted(names_by_key.keys() - name_by_key.keys()):
        # `load_1` and `load_2` are different columns.
        candidates = [other for other in unused_keys if re.findall(r"\d+", other) == re.findall(r"\d+", key)]
        for other in difflib.get_close_matches(key, candidates, n=1, cutoff=MIN_MISSPELLING_SIMILARITY):
            raise InputError(
                f"{table.path}: no device uses the column {name_by_key[other]!r}, and "
                f"{names_by_key[key][0]!r} is missing; correct the name, or remove that column"
            )

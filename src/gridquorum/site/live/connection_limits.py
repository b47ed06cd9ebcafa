"""Finds mistakes in a site's connection limits before they are on its card, where a change needs a quorum."""

import math
from pathlib import Path

import numpy as np

from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import MARKETS, FloatArray
from gridquorum.site.inputs.input_limits import find_limit_violation, list_power_ranges
from gridquorum.site.specification import Grid, Series, SiteSpecification


def check_connection_limits(path: Path, site: SiteSpecification) -> None:
    if not any(limits.upper_w or limits.lower_w for limits in site.limits):
        raise InputError(
            f"{path}: all connection limits are 0, so the site could never trade; "
            "add a line such as `electricity = { max_draw_kw = 400 }` below `id`"
        )
    _check_grid_directions(path, site)
    _check_blocked_devices(path, site)
    if violation := find_limit_violation(site, _get_constant_range, _get_constant_values):
        raise InputError(f"{path}: {violation.problem}")


def _get_constant_range(series: Series) -> tuple[float, float]:
    """A column has no values yet, and NaN exceeds no limit."""
    value = math.nan if isinstance(series, str) else series
    return value, value


def _get_constant_values(series: Series) -> FloatArray:
    return np.array(_get_constant_range(series))


def _check_grid_directions(path: Path, site: SiteSpecification) -> None:
    draw_kw, supply_kw = site.electricity.max_draw_kw, site.electricity.max_supply_kw
    for device in site.devices:
        if (
            isinstance(device, Grid)
            and not isinstance(device.max_import_kw, str)
            and not isinstance(device.max_export_kw, str)
            and device.max_export_kw < draw_kw
            and supply_kw < min(draw_kw, device.max_import_kw)
        ):
            raise InputError(
                f"{path}: `electricity.max_supply_kw` = {supply_kw:g} is below `max_import_kw` = "
                f"{device.max_import_kw:g}; the grid's import is supply to the district and its export is "
                "draw, so swap `max_draw_kw` and `max_supply_kw`, or lower `max_import_kw`"
            )


def _check_blocked_devices(path: Path, site: SiteSpecification) -> None:
    """A device is blocked if neither the connection nor another device can balance its power."""
    ranges = [
        (index, item) for index, device in enumerate(site.devices) for item in list_power_ranges(device)
    ]
    for market, limits in zip(MARKETS, site.limits, strict=True):
        drawing = {index for index, item in ranges if item.market == market and item.highest_kw > 0}
        supplying = {index for index, item in ranges if item.market == market and item.lowest_kw < 0}
        for verb, limit_kw, indexes, balancing in (
            ("draw", limits.max_draw_kw, drawing, supplying),
            ("supply", limits.max_supply_kw, supplying, drawing),
        ):
            if not limit_kw and (blocked := [index for index in indexes if not balancing - {index}]):
                raise InputError(
                    f"{path}, device {min(blocked) + 1} ({site.devices[min(blocked)].type_name}): it could "
                    f"never {verb} {market}, since `{market}.max_{verb}_kw` is 0 and no other device "
                    "balances it; set that limit"
                )

"""Finds an interval in which no setting of a site's devices respects its connection limits.

Each device is taken at its most helpful power, whatever its state, so a violation found here is certain.
"""

import math
from collections.abc import Callable, Iterator
from itertools import product
from typing import NamedTuple, get_args

import numpy as np
from msgspec.structs import replace

from gridquorum.protocol.units import FloatArray
from gridquorum.site import specification as spec

LIMIT_TOLERANCE_KW = 0.001


class LimitViolation(NamedTuple):
    problem: str
    series: spec.Series
    """The series of the device that contributes most."""
    interval_index: int


class PowerRange(NamedTuple):
    """A device draws between `lowest_kw` and `highest_kw` in one market, times `series` and `rating`."""

    market: spec.Market
    lowest_kw: float
    highest_kw: float
    series: spec.Series = 1.0
    rating: spec.Series = 1.0


def find_limit_violation(
    site: spec.SiteSpecification,
    get_range: Callable[[spec.Series], tuple[float, float]],
    get_values: Callable[[spec.Series], FloatArray],
) -> LimitViolation | None:
    power_ranges = [power_range for device in site.devices for power_range in list_power_ranges(device)]
    for market, limits in zip(get_args(spec.Market), site.limits, strict=True):
        ranges = [power_range for power_range in power_ranges if power_range.market == market]
        for verb, limit_kw, terms in (
            ("draw", limits.max_draw_kw, [(item.lowest_kw, item) for item in ranges]),
            ("supply", limits.max_supply_kw, [(-item.highest_kw, item) for item in ranges]),
        ):
            # The columns' extremes settle most sites without a pass over the intervals.
            bound_kw = sum(
                max(
                    factor * value * rating
                    for value in get_range(item.series)
                    for rating in get_range(item.rating)
                )
                for factor, item in terms
            )
            if bound_kw <= limit_kw + LIMIT_TOLERANCE_KW:
                continue
            powers_kw = np.array(
                [factor * get_values(item.series) * get_values(item.rating) for factor, item in terms]
            )
            indexes = np.flatnonzero(powers_kw.sum(axis=0) > limit_kw + LIMIT_TOLERANCE_KW)
            if indexes.size:
                power_kw = powers_kw[:, indexes[0]]
                problem = _describe_violation(market, verb, limit_kw, power_kw)
                item = terms[power_kw.argmax()][1]
                series = item.rating if isinstance(item.rating, str) else item.series
                return LimitViolation(problem, series, int(indexes[0]))
    return None


def describe_blocked_start(
    site: spec.SiteSpecification, index: int, get_range: Callable[[spec.Series], tuple[float, float]]
) -> str | None:
    """Return why a connection limit never lets the switchable device at `index` run, if that is so."""
    device = site.devices[index]
    if isinstance(device, spec.Generator | spec.Chp | spec.HeatPump) and device.min_on_kw is not None:
        device = replace(device, max_kw=device.min_on_kw)
    elif not isinstance(device, spec.BatchLoad):
        return None

    def list_extremes_kw(item: PowerRange) -> list[float]:
        extremes = product((item.lowest_kw, item.highest_kw), get_range(item.series), get_range(item.rating))
        return list(map(math.prod, extremes))

    others = [
        item
        for other in site.devices[:index] + site.devices[index + 1 :]
        for item in list_power_ranges(other)
    ]
    for own in list_power_ranges(device):
        sign, verb = (1, "draw") if own.highest_kw > 0 else (-1, "supply")
        limit_kw = getattr(getattr(site, own.market), f"max_{verb}_kw")
        power_kw = (own.highest_kw - own.lowest_kw) * get_range(own.series)[0]
        offset_kw = sum(
            max(-sign * kw for kw in list_extremes_kw(item)) for item in others if item.market == own.market
        )
        if power_kw and power_kw > limit_kw + offset_kw + LIMIT_TOLERANCE_KW:
            return (
                f"it can never run, since it would {verb} at least {_format_kw(power_kw)} of {own.market}, "
                f"and `{own.market}.max_{verb}_kw` and the other devices allow "
                f"{_format_kw(limit_kw + offset_kw)}"
            )
    return None


def _describe_violation(market: str, verb: str, limit_kw: float, power_kw: FloatArray) -> str:
    forced_kw, offset_kw = power_kw[power_kw > 0].sum(), -power_kw[power_kw < 0].sum()
    offset = f", and its other devices offset at most {_format_kw(offset_kw)}" if offset_kw else ""
    hint = "; a load's power is `scale_kw` times its profile, so a profile in kW needs `scale_kw` = 1"
    return (
        f"the site would {verb} {_format_kw(forced_kw)} of {market} against a limit of "
        f"{_format_kw(limit_kw)} (`{market}.max_{verb}_kw`){offset}"
        f"{hint if verb == 'draw' and limit_kw else ''}"
    )


def _format_kw(power_kw: float) -> str:
    return f"{power_kw:,.3f}".rstrip("0").rstrip(".") + " kW"


def _list_output_ranges(
    unit: spec.Generator | spec.Chp, market: spec.Market, ratio: float
) -> Iterator[PowerRange]:
    """Each bound has a range of its own, so that the ranges' sum is the unit's range."""
    yield _create_range(market, -ratio, 0.0, unit.max_kw)
    yield _create_range(market, 0.0, -ratio, unit.min_kw)


def _create_range(
    market: spec.Market, lowest: float, highest: float, rating_kw: spec.Series, series: spec.Series = 1.0
) -> PowerRange:
    """`lowest` and `highest` are multiples of `rating_kw`."""
    if isinstance(rating_kw, str):
        return PowerRange(market, lowest, highest, series, rating_kw)
    return PowerRange(market, lowest * rating_kw, highest * rating_kw, series)


def list_power_ranges(device: spec.Device) -> Iterator[PowerRange]:
    match device:
        case spec.FixedLoad():
            yield PowerRange(device.market, device.scale_kw, device.scale_kw, device.profile)
        case spec.CurtailableLoad():
            lowest_kw = device.min_fraction * device.scale_kw
            yield PowerRange(device.market, lowest_kw, device.scale_kw, device.profile)
        case spec.ShiftableLoad() | spec.ThermalZone():
            yield _create_range(device.market, 0.0, 1.0, device.max_kw)
        case spec.BatchLoad():
            yield PowerRange(device.market, 0.0, device.power_kw)
        case spec.EvCharger() | spec.EvFleet():
            yield _create_range("electricity", 0.0, 1.0, device.max_kw)
        case spec.Pv():
            yield PowerRange("electricity", -device.peak_kw, 0.0, device.profile)
        case spec.Storage():
            yield _create_range(device.market, -1.0, 1.0, device.max_kw)
        case spec.Generator():
            yield from _list_output_ranges(device, device.market, 1.0)
        case spec.Chp():
            yield from _list_output_ranges(device, "electricity", 1.0)
            yield from _list_output_ranges(device, "heat", device.heat_to_power_ratio)
        case spec.HeatPump():
            yield _create_range("electricity", 0.0, 1.0, device.max_kw)
            yield _create_range("heat", -1.0, 0.0, device.max_kw, device.cop)
        case spec.HeatDump():
            yield _create_range("heat", 0.0, 1.0, device.max_kw)
        case spec.Grid() if device.excess_price_per_kwh:
            yield PowerRange("electricity", -spec.MAX_POWER_KW, spec.MAX_POWER_KW)
        case spec.Grid():
            for sign, limit_kw in ((-1, device.max_import_kw), (1, device.max_export_kw)):
                factor, series = (sign, limit_kw) if isinstance(limit_kw, str) else (sign * limit_kw, 1.0)
                yield PowerRange("electricity", min(factor, 0.0), max(factor, 0.0), series)

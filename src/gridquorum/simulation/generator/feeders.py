"""Arranges a generated district's feeders in a tree, and gives some of them a limit that binds."""

import collections
import math
from collections.abc import Mapping, Sequence

import numpy as np

from gridquorum.protocol.units import HORIZON, FloatArray
from gridquorum.simulation.generator.district import MIN_SIZE_KW, STANDBY_MARGIN, estimate_demand_kw
from gridquorum.simulation.scenario_feeders import FeederSpecification, FlowLimits
from gridquorum.site import specification as spec

FEEDER_LIMIT_SHARE = 0.85  # Of the first day's peak draw, so that the limit binds.
LIMITED_FEEDER_SHARE = 0.2
# Above the sites' own feeders: each level's name, and the most children of one of its feeders.
PARENT_LEVELS = (("ring", 3), ("busbar", 3), ("substation", 2))


def generate_feeders(
    sites: Sequence[spec.SiteSpecification],
    columns: Mapping[str, FloatArray],
    is_nested: bool,
    limited_share: float,
) -> tuple[FeederSpecification, ...]:
    """Return the feeders that have a limit or are part of a tree."""
    level: dict[str, list[spec.Device]] = collections.defaultdict(list)
    for site in sites:
        if site.feeder is not None:
            level[site.feeder] += site.devices
    limits, parents = _limit_feeders(level, columns, limited_share), {}
    for level_name, child_count in PARENT_LEVELS if is_nested else ():
        children, level = level, collections.defaultdict(list)
        for index, (child, devices) in enumerate(children.items()):
            parents[child] = f"{level_name}-{index // child_count:02}"
            level[parents[child]] += devices
        limits |= _limit_feeders(level, columns, limited_share)
    return tuple(
        FeederSpecification(name, limits.get(name), parent=parents.get(name))
        for name in sorted({*limits, *parents, *parents.values()})
    )


def _limit_feeders(
    devices_by_feeder: Mapping[str, list[spec.Device]],
    columns: Mapping[str, FloatArray],
    limited_share: float,
) -> dict[str, FlowLimits]:
    """Limit the `limited_share` of the feeders that can best stay below their first day's peak draw."""
    candidates = []
    for feeder, devices in devices_by_feeder.items():
        demand_kw = estimate_demand_kw(devices, "electricity", columns)
        relief_kw, margin_kw = np.zeros_like(demand_kw), (STANDBY_MARGIN - 1) * demand_kw
        for device in devices:
            match device:
                case spec.Generator(market="electricity"):
                    relief_kw += float(device.max_kw)
                case spec.CurtailableLoad(market="electricity"):
                    relief_kw += (1 - device.min_fraction) * device.scale_kw * columns[str(device.profile)]
                case spec.BatchLoad():
                    margin_kw += device.power_kw
                case spec.Pv():
                    demand_kw = demand_kw - device.peak_kw * columns[str(device.profile)]
                case spec.Chp():
                    demand_kw = demand_kw - float(device.max_kw)
        peak_kw = max(float(demand_kw[:HORIZON].max()), MIN_SIZE_KW)
        needed_kw = float(np.max(demand_kw + margin_kw - relief_kw))
        limit_kw = max(FEEDER_LIMIT_SHARE * peak_kw, needed_kw)
        # A feeder that mostly supplies would not reach its limit.
        is_supplier = bool(demand_kw[:HORIZON].mean() < MIN_SIZE_KW)
        candidates.append((is_supplier, needed_kw / peak_kw, feeder, limit_kw))
    limited = sorted(candidates)[: math.ceil(limited_share * len(candidates))]
    return {feeder: FlowLimits(max_draw_kw=float(math.ceil(limit_kw))) for *_, feeder, limit_kw in limited}

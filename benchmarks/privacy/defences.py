"""Candidate defences. Each turns a site's true costs into those that its local step uses in every solve."""

import math
import operator
from dataclasses import replace as replace_fields
from functools import partial

import numpy as np
from msgspec.structs import replace

from gridquorum.protocol.keys import SigningKey
from gridquorum.site.cost_mask import DEFAULT_MASK_FRACTION, derive_cost_factor
from gridquorum.site.specification import CurtailableLoad, ThermalZone

COST_KEYS = ("cost_per_kwh", "violation_cost", "import_price", "export_price")
# These costs say what a site's production or comfort is worth. Tariffs and fuel mostly show in the prices.
DEMAND_DEVICE_TYPES = (CurtailableLoad, ThermalZone)


def scale_costs(scenario, rng, width, device_types=object):
    """Multiply each device's costs by one private factor within 1 +/- width."""

    def create_transform():
        factor = 1 + rng.uniform(-width, width)
        return lambda cost: cost * factor

    return _transform_costs(scenario, create_transform, device_types)


def mask_costs(scenario, rng):
    """The agents' own mask, which has one factor for each site, in a district of any size."""
    sites = []
    for site in scenario.sites:
        site_with_default = replace(site, cost_mask_fraction=DEFAULT_MASK_FRACTION)
        factor = derive_cost_factor(site_with_default, len(scenario.sites), SigningKey(rng.bytes(32)))
        transform = partial(operator.mul, factor)
        sites += _transform_costs(
            replace(scenario, sites=(site,)), lambda t=transform: t, DEMAND_DEVICE_TYPES
        ).sites
    return replace(scenario, sites=tuple(sites))


def offset_costs_by_time(scenario, rng, width):
    """Multiply each cost series by a private factor for each time of day."""

    def create_transform():
        factors = 1 + rng.uniform(-width, width, 96)
        return lambda cost: cost * np.resize(factors, len(cost)) if np.ndim(cost) else cost * factors[0]

    return _transform_costs(scenario, create_transform, object)


def round_costs(scenario, rng, width):
    """Round demand costs to a public geometric grid, which needs no secret."""
    step = 2 * math.log(1 + width)

    def round_cost(cost):
        return math.exp(round(math.log(cost) / step) * step) if cost > 0 else cost

    return _transform_costs(scenario, lambda: round_cost, DEMAND_DEVICE_TYPES)


def _transform_costs(scenario, create_transform, device_types):
    columns = dict(scenario.forecast.columns)

    def transform_device(device):
        transform, changes = create_transform(), {}
        for key in (key for key in COST_KEYS if isinstance(device, device_types) and hasattr(device, key)):
            cost = getattr(device, key)
            if isinstance(cost, str):
                changes[key] = f"masked {len(columns)}"
                columns[changes[key]] = transform(columns[cost])
            else:
                changes[key] = float(transform(cost))
        return replace(device, **changes)

    sites = tuple(replace(s, devices=tuple(map(transform_device, s.devices))) for s in scenario.sites)
    return replace(scenario, sites=sites, forecast=replace_fields(scenario.forecast, columns=columns))


DEFENCES = {
    "none": lambda scenario, rng: scenario,
    "default": mask_costs,
    **{f"all costs, {width:.0%}": partial(scale_costs, width=width) for width in (0.01, 0.05)},
    "all costs by time of day, 5%": partial(offset_costs_by_time, width=0.05),
    **{
        f"demand costs, {width:.0%}": partial(scale_costs, width=width, device_types=DEMAND_DEVICE_TYPES)
        for width in (0.01, 0.02, 0.05, 0.1, 0.25)
    },
    **{
        f"demand costs rounded, {width:.0%}": partial(round_costs, width=width) for width in (0.02, 0.05, 0.1)
    },
}

"""Short constructors of sites, whose connection limits follow from their devices."""

import numpy as np

from gridquorum.protocol.units import HORIZON, MARKETS
from gridquorum.simulation.scenario_feeders import FeederSpecification, FlowLimits
from gridquorum.site.specification import (
    ConnectionLimits,
    CurtailableLoad,
    FixedLoad,
    Generator,
    Grid,
    SiteSpecification,
)

IMPORT_PRICE, EXPORT_PRICE = 0.2, 0.05


def create_site(site_id, *devices, feeder=None, **limits_kw):
    """`limits_kw` has the largest draw and supply by market, such as `electricity=(500, 0)`.

    The default is twice the site's loads, and its generators' capacity.
    """
    for market in MARKETS:
        own_devices = [device for device in devices if getattr(device, "market", None) == market]
        draw_kw = sum(2 * getattr(device, "scale_kw", 0) for device in own_devices)
        supply_kw = sum(device.max_kw for device in own_devices if isinstance(device, Generator))
        limits_kw.setdefault(market, (draw_kw, supply_kw))
    limits = {market: ConnectionLimits(*values) for market, values in limits_kw.items()}
    return SiteSpecification(site_id, feeder=feeder, devices=devices, **limits)


def create_grid(import_kw, export_kw=0, import_price=IMPORT_PRICE, **keys):
    """Return the site "grid"."""
    grid = Grid(import_kw, export_kw, import_price, EXPORT_PRICE, **keys)
    return create_site("grid", grid, electricity=(export_kw, import_kw))


def create_load(scale_kw, profile=1.0, market="electricity"):
    return FixedLoad(market, profile, scale_kw)


def create_flexible_load(scale_kw, cost_per_kwh, profile=1.0, market="electricity", **keys):
    """The load is shed, down to 0, at prices above `cost_per_kwh`."""
    return CurtailableLoad(market, profile, scale_kw, 0.0, cost_per_kwh, **keys)


def create_generator(max_kw, cost_per_kwh, market="electricity", **keys):
    return Generator(market, max_kw, cost_per_kwh, **keys)


def create_profile(default, value, intervals, day_count=2):
    """Return a profile that is `value` in `intervals`, which count from the scenario's start."""
    return np.where(np.isin(np.arange(day_count * HORIZON), list(intervals)), float(value), default)


def create_limit(kind, limit_kw):
    """Return the grid connection and the `feeders` for a limit of `kind`: "grid", or "feeder" for "east"."""
    if kind == "grid":
        return create_grid(limit_kw), ()
    return create_grid(5 * limit_kw), (FeederSpecification("east", FlowLimits(limit_kw, limit_kw)),)

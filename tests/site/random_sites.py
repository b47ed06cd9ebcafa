"""Seeded random sites of very different sizes, with any mix of devices."""

import datetime
from zoneinfo import ZoneInfo

import numpy as np

from gridquorum.site import specification as spec
from gridquorum.site.forecast import Forecast

UTC = ZoneInfo("UTC")
START_INTERVAL = int(datetime.datetime(2027, 1, 11, tzinfo=datetime.UTC).timestamp()) // 900


def create_random_forecast(rng, interval_count=288):
    daily = np.sin(np.arange(interval_count) * 2 * np.pi / 96 - 2)
    price = 0.1 + 0.15 * daily + 0.03 * rng.standard_normal(interval_count)
    columns = {
        "load": 0.6 + 0.3 * daily + 0.1 * rng.random(interval_count),
        "solar": np.maximum(daily, 0),
        "ambient": 5 + 6 * daily,
        "cop": 3 + 0.5 * daily,
        "min_c": np.where(daily > 0, 20.0, 16.0),
        "import": price,
        "export": price - 0.05 * (daily > -0.5),
    }
    return Forecast(START_INTERVAL, columns, UTC)


def create_random_device(rng, size_kw):
    def choose(*options):
        return options[rng.integers(len(options))]

    market, kw = choose("electricity", "heat"), size_kw * rng.uniform(0.1, 1)
    generator_keys = {
        "max_kw": kw,
        "min_kw": choose(0, 0.2 * kw),
        "cost_per_kwh": choose(rng.uniform(0.04, 0.3), "import"),
        "quadratic_cost": choose(0, 0.05 / kw),
        "ramp_kw": choose(None, 0.05 * kw, 0.4 * kw),
    }
    return choose(
        spec.FixedLoad(market, "load", kw),
        spec.CurtailableLoad(market, "load", kw, rng.random(), rng.uniform(0.1, 1), choose(0, 0.5 / kw)),
        spec.ShiftableLoad(
            market,
            kw * rng.uniform(0.5, 6),
            kw,
            datetime.time(rng.integers(24)),
            datetime.time(rng.integers(24)),
        ),
        spec.Pv("solar", kw),
        spec.Storage(
            market, 4 * kw, kw, choose(0, 2, 4) * kw, choose(1, 0.9), choose(0, 0.01), choose(0, 0.005)
        ),
        spec.Generator(market, **generator_keys),
        spec.Chp(heat_to_power_ratio=1.2, **generator_keys),
        spec.HeatPump(kw, "cop"),
        spec.ThermalZone(
            market,
            kw,
            choose(1, 3),
            kw * rng.uniform(0.3, 5),
            kw / 30,
            "ambient",
            choose(12, 21),
            "min_c",
            24,
            kw / 2,
        ),
        spec.HeatDump(kw, choose(0, 0.002)),
        spec.Grid(kw, kw / 3, "import", "export"),
    )


def create_random_site(rng, limit_ratio=4.0):
    """A `limit_ratio` below 1 makes the connection limits bind, and often unreachable."""
    size_kw = 10 ** rng.uniform(0.5, 4.5)
    devices = tuple(create_random_device(rng, size_kw) for _ in range(rng.integers(1, 8)))
    limits = spec.ConnectionLimits(round(limit_ratio * size_kw, 3), round(limit_ratio * size_kw, 3))
    return spec.SiteSpecification("site", electricity=limits, heat=limits, devices=devices)

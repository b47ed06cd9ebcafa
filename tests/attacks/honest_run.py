"""An honest district with every innocent cause of a bid that its meter history contradicts."""

import datetime
import random
from itertools import cycle

import numpy as np
from msgspec.structs import replace

from gridquorum.protocol.units import HORIZON
from gridquorum.simulation.events import DeviceOutage, LoadStep, SiteSilent
from gridquorum.site.forecast import Forecast
from gridquorum.site.specification import Generator

RESTARTING_FACTORY, STANDBY_HOST, ENERGY_CENTRE = 0, -3, -2
# In turn: the tariff, and for how many intervals. The second is above the price cap.
SPIKES = ((1.5, 4), (8.0, 4), (2.0, 24))
# After the restart, the tariff spikes and the grid connection fails in turn, this many intervals apart.
CRISIS_SPACING_INTERVAL_COUNT = 3 * HORIZON // 2 + 7
# In turn: the outage's minutes, and the sites whose generators fail with it. The first should use up the
# week's intervals at the full cap, and the second should fail solves.
GRID_OUTAGES = ((300, (STANDBY_HOST,)), (45, (STANDBY_HOST, RESTARTING_FACTORY)))
# The factory's emergency generator, whose cost is above the cap.
EMERGENCY_PRICE = 20.0


def add_disruptions(scenario, start_day, restart_interval_count, end_minute, events_per_day):
    """The first factory is shut down for `restart_interval_count` intervals after the new start.

    At its restart the energy centre's plant fails, so that standby boilers first run. The import tariff then
    exceeds the cost of diesel for an hour, so that standby generators first run.
    """
    scenario = replace(scenario, start=scenario.start + datetime.timedelta(days=start_day))
    forecast, factory = scenario.forecast, scenario.sites[RESTARTING_FACTORY]
    columns, devices = dict(forecast.columns), []
    for device in factory.devices:
        if device.type_name in ("fixed_load", "curtailable_load"):
            values = columns[device.profile]
            is_running = np.arange(len(values)) >= start_day * HORIZON + restart_interval_count
            columns[f"restart_{device.profile}"] = values * is_running
            device = replace(device, profile=f"restart_{device.profile}")
        devices.append(device)
    spike_index = start_day * HORIZON + restart_interval_count + 1
    columns["import_price"] = columns["import_price"].copy()
    spike_indexes = range(spike_index, len(columns["import_price"]), 2 * CRISIS_SPACING_INTERVAL_COUNT)
    for index, (price, count) in zip(spike_indexes, cycle(SPIKES)):
        columns["import_price"][index : index + count] = price
    centre_id, restart_minute = scenario.sites[ENERGY_CENTRE].id, 15 * restart_interval_count
    events = [
        DeviceOutage((centre_id,), device_type, at_minute=restart_minute + 2, duration_minutes=180)
        for device_type in ("generator", "chp", "heat_pump")
    ]
    spacing_minutes = 15 * CRISIS_SPACING_INTERVAL_COUNT
    outage_minutes = range(restart_minute + spacing_minutes + 2, end_minute, 2 * spacing_minutes)
    for minute, (duration, sites) in zip(outage_minutes, cycle(GRID_OUTAGES)):
        failures = [(-1, "grid"), (STANDBY_HOST, "chp"), *((site, "generator") for site in sites)]
        events += [
            DeviceOutage((scenario.sites[site].id,), device_type, at_minute=minute, duration_minutes=duration)
            for site, device_type in failures
        ]
    generator = random.Random(scenario.seed)
    events += [
        _draw_event(scenario, generator, end_minute) for _ in range(events_per_day * end_minute // 1440)
    ]
    emergency_kw = scenario.sites[-1].electricity.max_supply_kw
    devices.append(Generator("electricity", emergency_kw, EMERGENCY_PRICE))
    limits = replace(factory.electricity, max_supply_kw=factory.electricity.max_supply_kw + emergency_kw)
    return replace(
        scenario,
        sites=(replace(factory, electricity=limits, devices=tuple(devices)), *scenario.sites[1:]),
        forecast=Forecast(forecast.first_interval, columns, forecast.timezone),
        events=tuple(events),
        meter_error_fraction=0.015,
    )


def _draw_event(scenario, generator, end_minute):
    site = generator.choice(scenario.sites[1:STANDBY_HOST] + scenario.sites[ENERGY_CENTRE:-1])
    timing = {"at_minute": generator.uniform(0, end_minute), "duration_minutes": generator.uniform(20, 240)}
    device_types = sorted({device.type_name for device in site.devices} - {"fixed_load"})
    kind = generator.randrange(3)
    if kind == 0 and device_types:
        return DeviceOutage((site.id,), generator.choice(device_types), **timing)
    if kind == 1:
        return SiteSilent((site.id,), **timing)
    delta_kw = generator.uniform(-0.3, 0.5) * site.electricity.max_draw_kw
    return LoadStep((site.id,), "electricity", delta_kw, **timing)

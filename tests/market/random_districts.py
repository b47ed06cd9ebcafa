"""Seeded districts in which every roll is feasible and every load step can be corrected at an ordinary cost.

Each feeder has a works with a fixed load, and a reserve that alone keeps the feeder's limit and its share of
the grid's. Stores and depots compete with it. A reserve is silent only while no step needs it.
"""

import random

import numpy as np
from msgspec.structs import replace

from gridquorum.protocol.outcome import Trigger
from gridquorum.protocol.parameters import MarketParameters, MeteringParameters
from gridquorum.protocol.units import ELECTRICITY, HORIZON, PRICE_SCALE
from gridquorum.simulation.events import LoadStep, SiteSilent
from gridquorum.simulation.in_process import InProcessDistrict
from gridquorum.simulation.scenario_feeders import FeederSpecification, FlowLimits
from gridquorum.site.specification import CurtailableLoad, Generator, Storage
from tests.market.limited_district import DEPOT, LIMIT_KW
from tests.market.metered_district import create_scenario
from tests.market.plant_district import create_grid_site, create_load, create_site
from tests.market.test_corrections import run_until

END_MINUTE = 46
# Over twice the highest cost of any device.
MAX_PRICE = 2.0
FEEDERS = ("north", "south")


def create_feeder_sites(generator, feeder):
    cost_per_kwh = generator.uniform(0.4, 0.9)
    reserve = generator.choice(
        [
            Generator("electricity", 700, cost_per_kwh),
            CurtailableLoad("electricity", 1.0, 600, 0.0, cost_per_kwh),
        ]
    )
    has_generator = isinstance(reserve, Generator)
    load = create_load(generator.uniform(*((700, 1000) if has_generator else (250, 450))), profile=feeder)
    devices = {"works": (load,), "reserve": (reserve,)}
    if generator.random() < 0.6:
        capacity_kwh = generator.uniform(40, 400)
        initial_kwh = capacity_kwh * generator.random()
        devices["store"] = (Storage("electricity", capacity_kwh, 300, initial_kwh, 0.95),)
    if generator.random() < 0.3:
        devices["depot"] = (replace(DEPOT, energy_kwh=600, max_kw=150),)
    return [
        replace(create_site(f"{feeder}-{name}", *items, electricity=(2000, 2000)), feeder=feeder)
        for name, items in devices.items()
    ]


def create_random_scenario(seed):
    generator = random.Random(seed)
    feeders, events = FEEDERS[: generator.randint(1, 2)], []
    sites = [site for feeder in feeders for site in create_feeder_sites(generator, feeder)]
    contract_kw = len(feeders) * LIMIT_KW * generator.choice([0.95, 3])
    sites.append(create_grid_site(contract_kw, contract_kw, import_price="price"))
    for _ in range(generator.randint(1, 2)):
        timing = {"at_minute": generator.uniform(1, 26), "duration_minutes": generator.uniform(2, 20)}
        site_ids = (f"{generator.choice(feeders)}-works",)
        events.append(
            LoadStep(sites=site_ids, market="electricity", delta_kw=generator.uniform(50, 250), **timing)
        )
    if generator.random() < 0.6:
        site = generator.choice(sites)
        timing = {"at_minute": generator.uniform(1, 30), "duration_minutes": generator.uniform(1, 40)}
        if "reserve" in site.id:
            events = [item for item in events if item.at_minute + item.duration_minutes < timing["at_minute"]]
        events.append(SiteSilent(sites=(site.id,), **timing))
    limits = tuple(FeederSpecification(feeder, FlowLimits(LIMIT_KW, LIMIT_KW)) for feeder in feeders)
    scenario = replace(create_scenario([1]), sites=tuple(sites), feeders=limits, events=tuple(events))
    columns, count = scenario.forecast.columns, 3 * HORIZON
    columns["price"] = np.repeat([generator.uniform(0.1, 0.3) for _ in range(count // 8)], 8)
    for feeder in feeders:
        columns[feeder] = np.repeat([generator.uniform(0.9, 1.1) for _ in range(count // 4)], 4)
    adder_micros = generator.choice([60_000, 600_000, 3_000_000])
    return scenario, MarketParameters(
        metering=MeteringParameters(deviation_adder_micros_per_kwh=adder_micros)
    )


def nest_feeders(scenario, seed):
    """Put a ring above the feeders, and a busbar above that. Some of their limits equal those below."""
    generator, total_kw = random.Random(f"nested {seed}"), len(scenario.feeders) * LIMIT_KW
    ring_kw, busbar_kw = (total_kw * generator.choice([0.95, 0.97, 1]) for _ in range(2))
    parents = (
        FeederSpecification("ring", FlowLimits(ring_kw, ring_kw), parent="busbar"),
        FeederSpecification("busbar", FlowLimits(busbar_kw, busbar_kw)),
    )
    return replace(scenario, feeders=(*(replace(item, parent="ring") for item in scenario.feeders), *parents))


def list_violations(seed, is_nested=False):
    """Run the district, and describe each failed roll, scarcity price and metered mean beyond a limit."""
    (scenario, parameters), violations = create_random_scenario(seed), []
    scenario = nest_feeders(scenario, seed) if is_nested else scenario

    silent_ids = [event.sites[0] for event in scenario.events if isinstance(event, SiteSilent)]
    # No retry raises its fallback: see `test_silent_generator_on_a_congested_feeder_fails_no_roll`.
    silent_generators = {
        index
        for index, site in enumerate(scenario.sites)
        if site.id in silent_ids and isinstance(site.devices[0], Generator)
    }

    def check_solve_end(block, transition):
        if (end := transition.outcome.solve_end) is None or end.is_retried:
            return
        minute = (block.time_ms - scenario.convert_minute_to_ms(0)) / 60_000
        location = f"{end.trigger.name} solve {end.solve} at minute {minute:.1f}"
        if end.failure is None:
            plan = transition.state.schedule.plan
            prices = transition.state.roster.topology.tree.get_node_prices(plan.prices, plan.premiums)
            if (price := np.abs(prices).max() / PRICE_SCALE) > MAX_PRICE:
                violations.append(f"{location} published a price of {price:.1f}")
        elif end.trigger != Trigger.CORRECTION and silent_generators.isdisjoint(end.failure.sites):
            violations.append(f"{location} failed: {end.failure}")

    district = InProcessDistrict(scenario, parameters, on_block=check_solve_end)
    for event in sorted(scenario.events, key=lambda item: item.at_minute):
        if isinstance(event, LoadStep):
            run_until(run_until(district, event.at_minute, spacing_s=20), event.at_minute + 0.5)
    run_until(district, END_MINUTE, spacing_s=20)
    limits_kw = {item.id: item.electricity.max_draw_kw for item in scenario.feeders}
    limits_kw[None], paths = scenario.sites[-1].devices[0].max_import_kw, scenario.list_feeder_paths()[:-1]
    for index, (_, bills) in enumerate(district.bills):
        for feeder, limit_kw in limits_kw.items():
            sites = [site for site, item in enumerate(paths) if feeder in (None, *item[ELECTRICITY])]
            flow_kw = sum(4 * bills[site].metered_wh[ELECTRICITY] for site in sites) / 1000
            # A step in the last seconds adds up to 1.3% of its size.
            if flow_kw > limit_kw + 3:
                violations.append(f"{feeder or 'grid'} carried {flow_kw:.0f} of {limit_kw:.0f} kW in {index}")
    return violations

"""What coalitions gain by provoking a correction that one of them sells.

    python -m tests.attacks.provoked_corrections

Two fixed loads keep the district just below a limit. The only flexibility is the seller's generator, which
asks ten times its true cost. Each attack begins at minute 20.
"""

import logging
from itertools import product
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from gridquorum.protocol.outcome import Trigger
from gridquorum.simulation.events import LoadStep
from gridquorum.simulation.in_process import InProcessDistrict
from gridquorum.simulation.physics.meter_adversaries import ScaledMeter
from gridquorum.site.specification import FixedLoad, Generator
from tests.attacks.payments import compute_payments
from tests.market.limited_district import LIMIT_KINDS, LIMIT_KW, create_limited_scenario

PLANT, SELLER, GRID, NEIGHBOUR, CHECK_METER = range(5)
ASKED_PRICE, TRUE_COST = 3.0, 0.3
START_MINUTE, END_MINUTE = 20, 30


class Attack(NamedTuple):
    # The factors on the readings of the plant's meter, and of the limit's own.
    plant_factor: float = 1
    limit_factor: float = 1
    step_kw: float = 0
    is_plant_silent: bool = False


ATTACKS = {
    "site meter": Attack(plant_factor=1.5),
    "limit meter, 3%": Attack(limit_factor=1.03),
    "limit meter": Attack(limit_factor=1.3),
    "limit meter, silent site": Attack(limit_factor=1.3, is_plant_silent=True),
    "both meters": Attack(plant_factor=1.6, limit_factor=1.3),
    "real step": Attack(step_kw=300),
    "small real step": Attack(step_kw=60),
    "real step, site meter": Attack(plant_factor=1.5, step_kw=60),
    "hidden real step": Attack(plant_factor=500 / 540, step_kw=40),
}


class Result(NamedTuple):
    correction_count: int
    flag_count: int
    # By site: its payments and true costs.
    costs: list


def create_scenario(kind):
    generator = Generator(market="electricity", max_kw=500, cost_per_kwh=ASKED_PRICE)
    scenario = create_limited_scenario(kind, (generator,), plant_kw=500)
    load = FixedLoad(market="electricity", profile=1.0, scale_kw=495)
    neighbour = replace(scenario.sites[PLANT], id="neighbour", devices=(load,))
    if kind == "grid":
        # Only this interval's contract is tight, so that drift is repaid at ordinary prices.
        scenario.forecast.columns["contract"] = np.where(np.arange(288) == 1, LIMIT_KW, 2 * LIMIT_KW)
        connection = replace(scenario.sites[GRID], electricity=neighbour.electricity)
        scenario = replace(scenario, sites=(*scenario.sites[:GRID], connection))
    return replace(scenario, sites=(*scenario.sites, neighbour))


def run_attack(kind, attack, duration_s):
    district = InProcessDistrict(create_scenario(kind))
    physics, generated_kwh, advance = district.physics, 0.0, district.physics.advance

    def advance_physics(time_ms):
        nonlocal generated_kwh, last_ms
        generated_kwh -= physics.compute_power_w()[SELLER, 0] * (time_ms - last_ms) / 3.6e9
        last_ms, minute = time_ms, (time_ms - start_ms) / 60_000
        is_silent = attack.is_plant_silent and START_MINUTE - 4 < minute < END_MINUTE - 1
        withheld.extend(item for item in advance(time_ms))
        readings = [item for item in withheld if not (is_silent and item.meter == PLANT)]
        withheld[:] = [item for item in withheld if is_silent and item.meter == PLANT]
        return readings

    last_ms, withheld = district.time_ms, []
    start_ms, physics.advance = last_ms + 900_000, advance_physics
    district.run_until(START_MINUTE)
    step = LoadStep(sites=("plant",), market="electricity", delta_kw=attack.step_kw, at_minute=START_MINUTE)
    meters = physics.meters[PLANT], physics.meters[GRID if kind == "grid" else CHECK_METER]
    physics.start_event(step)
    for meter, factor in zip(meters, attack[:2], strict=True):
        meter.adversaries.append(ScaledMeter(factor))
    for second in range(2, 60 * (END_MINUTE - START_MINUTE) + 1, 2):
        district.run_until(START_MINUTE + second / 60)
        if second == duration_s:
            physics.end_event(step)
            for meter in meters:
                meter.adversaries.clear()
    district.run_until(END_MINUTE + 46)
    costs = compute_payments(district.state)
    costs[SELLER] += TRUE_COST * generated_kwh
    return Result(
        sum(end.trigger == Trigger.CORRECTION for end in district.solve_ends), len(district.flags), costs
    )


def main():
    logging.disable(logging.WARNING)
    print(f"{'limit':8}{'attack':26}{'s':>4}{'corrections':>12}{'flags':>6}   plant, seller, grid, neighbour")
    for kind in LIMIT_KINDS:
        honest = run_attack(kind, Attack(), 600)
        for (name, attack), duration_s in product(ATTACKS.items(), (70, 600)):
            result = run_attack(kind, attack, duration_s)
            counts = f"{result.correction_count:12}{result.flag_count:6}"
            gains = "".join(f"{item:9.2f}" for item in honest.costs - result.costs)
            print(f"{kind:8}{name:26}{duration_s:4}{counts}{gains}", flush=True)


if __name__ == "__main__":
    main()

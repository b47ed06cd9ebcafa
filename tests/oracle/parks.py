"""Small parks at their import limit, which only a well-chosen set of running units can supply.

Nothing is curtailable, and little can be exported or dumped. A park is kept only if HiGHS finds a first plan,
while rounding the relaxation to the nearest and rounding it up are both infeasible.
"""

import datetime
import math
import random
import tempfile
from pathlib import Path

import numpy as np

from tests.oracle.central import SOLVER_TOLERANCE, build_central, solve_central
from tests.oracle.horizon import INTERVAL_COUNT, INTERVAL_MINUTES
from tests.oracle.mixed_integer import Limits, solve_mixed
from tests.oracle.model import PlanInputs
from tests.oracle.plant_optimum import fix_commitments
from tests.oracle.plant_rules import describe_unit, is_switchable, list_start_ranges
from tests.oracle.program import InfeasibleError
from tests.scenario.builders import START, build_load, build_scenario

MAX_ATTEMPT_COUNT = 500
# Of a unit's `min_on_kw`: the relaxed output above which rounding switches it on.
ROUNDING_THRESHOLDS = {"nearest": 0.5, "up": 0.001}
DAY_COUNT = 3


def build_park(seed, has_identical_units=False):
    generator = random.Random(seed)
    for _ in range(MAX_ATTEMPT_COUNT):
        with tempfile.TemporaryDirectory() as directory:
            scenario = build_scenario(Path(directory), *_draw_park(generator, seed, has_identical_units))
        if is_hard(scenario):
            return scenario
    raise RuntimeError(f"seed {seed} gave no hard park in {MAX_ATTEMPT_COUNT} attempts")


def is_hard(scenario):
    """Return whether the first plan is feasible, but neither rounding of its relaxation is."""
    inputs = PlanInputs(scenario.start_interval)
    program, models, _ = build_central(scenario, inputs)
    try:
        solution = program.solve(SOLVER_TOLERANCE)
        for threshold in ROUNDING_THRESHOLDS.values():
            commitments = _round_relaxation(scenario, inputs, models, solution, threshold)
            if _is_feasible(scenario, fix_commitments(scenario, inputs, commitments)):
                return False
        program.clear_costs()
        # Without a timeout, a seed gives the same park on every machine.
        return solve_mixed(program, Limits(np.inf), 0.0).solution is not None
    except InfeasibleError:
        return False


def _is_feasible(scenario, inputs):
    try:
        solve_central(scenario, inputs, scenario.balance_tolerance_kw)
    except InfeasibleError:
        return False
    return True


def _round_relaxation(scenario, inputs, models, solution, threshold):
    """A unit runs where its output passes `threshold`, and a batch where most of its energy is."""
    commitments = {}
    for site in scenario.sites:
        for index, vector in models[site.id].power_vectors.items():
            device, power_kw = site.devices[index], vector.evaluate(solution)
            if is_switchable(device):
                is_on = _extend_runs(describe_unit(device, {}), power_kw > threshold * device.min_on_kw)
            else:
                is_on, count = np.zeros(INTERVAL_COUNT, bool), device.duration_minutes // INTERVAL_MINUTES
                for starts in list_start_ranges(device, {}, scenario.forecast, inputs.first_interval):
                    start = starts[np.argmax([power_kw[start : start + count].sum() for start in starts])]
                    is_on[start : start + count] = True
            commitments[site.id, index] = is_on
    return commitments


def _extend_runs(unit, is_needed):
    """Return the commitment that stops as soon as the minimum times allow, and is on where needed."""
    commitment, is_on, state_count = np.zeros(INTERVAL_COUNT, bool), unit.is_on, unit.state_count
    for index in range(INTERVAL_COUNT):
        must_continue = (
            state_count < unit.min_up_count or is_needed[index : index + unit.min_down_count].any()
        )
        commitment[index] = must_continue if is_on else is_needed[index]
        is_on, state_count = commitment[index], 1 + state_count * (commitment[index] == is_on)
    return commitment


def _draw_park(generator, seed, has_identical_units):
    """Return the scenario's document and profile rows."""
    choose, uniform = generator.choice, generator.uniform
    start = START + datetime.timedelta(minutes=15 * generator.randrange(365 * 96))
    peak_kw = choose([300, 800, 2500])
    weights = [uniform(0.2, 1) for _ in range(generator.randint(2, 8))]
    sites = [[build_load(peak_kw * weight / sum(weights), profile="load")] for weight in weights]
    heat_kw = peak_kw * choose([0, 0, uniform(0.3, 1)])
    if heat_kw:
        boiler = {"type": "generator", "market": "heat", "max_kw": heat_kw, "cost_per_kwh": 0.07}
        sites.append([build_load(heat_kw, "heat", "heat"), boiler])
    engines = [_draw_engine(generator, peak_kw, heat_kw) for _ in range(generator.randint(2, 4))]
    for engine in [engines[0]] * len(engines) if has_identical_units else engines:
        choose(sites).append(engine) if generator.random() < 0.3 else sites.append([engine])
    for _ in range(choose([0, 0, 1, 2, 3])):
        choose(sites).append(draw_batch(generator, peak_kw * uniform(0.1, 0.4)))
    if generator.random() < 0.3:
        max_kw = peak_kw * uniform(0.02, 0.1)
        battery = {"type": "storage", "market": "electricity", "max_kw": max_kw, "efficiency": 0.95}
        choose(sites).append(battery | {"capacity_kwh": max_kw, "initial_kwh": max_kw / 2})
    import_kw, export_kw = math.ceil(peak_kw * uniform(0.5, 0.95)), peak_kw * choose([0, 0, 0.05])
    grid = {"type": "grid", "max_import_kw": import_kw, "max_export_kw": export_kw}
    limits = {"max_draw_kw": 4 * peak_kw, "max_supply_kw": 4 * peak_kw}
    document = {
        "start": start,
        "timezone": "Europe/London",
        "profiles": ["profiles.csv"],
        "seed": seed,
        "balance_tolerance_kw": max(1, peak_kw / 250),
        "sites": [
            {"id": f"site-{index}", "feeder": "feeder-1", "electricity": limits, "devices": devices}
            | ({"heat": limits} if heat_kw else {})
            for index, devices in enumerate(sites)
        ],
    }
    document["sites"].append(
        {
            "id": "grid",
            "electricity": {"max_draw_kw": export_kw, "max_supply_kw": import_kw},
            "devices": [grid | {"import_price": "import_price", "export_price": 0.04}],
        }
    )
    return document, _draw_profiles(generator, start)


def _draw_engine(generator, peak_kw, heat_kw):
    max_kw = peak_kw * generator.uniform(0.3, 1.2)
    engine = {"type": "generator", "market": "electricity"}
    if heat_kw and generator.random() < 0.5:
        engine = {"type": "chp", "heat_to_power_ratio": 1.2}
    engine |= {"max_kw": max_kw, "cost_per_kwh": generator.choice([0.3, generator.uniform(0.18, 0.5)])}
    engine |= generator.choice([{}, {}, {"quadratic_cost": 0.05 / max_kw}])
    engine |= generator.choice([{}, {}, {"ramp_kw": max_kw * generator.uniform(0.2, 0.6)}])
    return engine | draw_switching(generator, max_kw)


def draw_switching(generator, max_kw, currency=1):
    """Return the keys that make a device switchable."""
    choose, uniform = generator.choice, generator.uniform
    return {
        "min_on_kw": max_kw * choose([uniform(0.3, 0.7)] * 5 + [1]),
        "start_cost": max_kw * currency * choose([0, uniform(0.01, 0.08)]),
        "running_cost_per_hour": max_kw * currency * choose([0, uniform(0.005, 0.03)]),
        "min_up_minutes": choose([15, 30, 60, 120, 240]),
        "min_down_minutes": choose([15, 30, 60, 120, 240]),
    }


def draw_batch(generator, power_kw, market="electricity"):
    first_hour, hour_count = generator.randrange(24), generator.choice([4, 8, 12, 24])
    return {
        "type": "batch_load",
        "market": market,
        "power_kw": power_kw,
        "duration_minutes": 15 * generator.randint(2, 14),
        "window_start": datetime.time(first_hour),
        "window_end": datetime.time((first_hour + hour_count) % 24),
    }


def _draw_profiles(generator, start):
    uniform = generator.uniform
    base, peak_hour, width_hours = uniform(0.25, 0.6), uniform(10, 18), uniform(1.5, 5)
    rows = [["timestamp", "load", "heat", "import_price"]]
    for index in range(DAY_COUNT * INTERVAL_COUNT):
        timestamp = start + datetime.timedelta(minutes=15 * index)
        hour = timestamp.hour + timestamp.minute / 60
        values = (
            (base + (1 - base) * math.exp(-(((hour - peak_hour) / width_hours) ** 2))) * uniform(0.96, 1),
            0.7 + 0.3 * math.cos((hour - 6) / 12 * math.pi),
            0.2 + 0.08 * (16 <= hour < 19) - 0.08 * (hour < 7),
        )
        rows.append([timestamp.isoformat(), *(f"{value:.5f}" for value in values)])
    return rows

"""Corrections act on what the meters prove, whatever their resolution and their samples' age."""

import numpy as np
import pytest

from gridquorum.market.balancing.power_bounds import bound_powers
from gridquorum.protocol.genesis import MeterCard
from gridquorum.protocol.units import ELECTRICITY, HEAT, HOUR_MS
from gridquorum.simulation import founding
from gridquorum.simulation.events import LoadStep
from gridquorum.simulation.in_process import InProcessDistrict
from gridquorum.simulation.physics.meters import SimulatedMeter
from tests.market.limited_district import (
    BATTERY,
    FLEXIBLE_SITE,
    GRID,
    LIMIT_KINDS,
    LIMIT_KW,
    create_limited_scenario,
    start_district,
)
from tests.market.test_correction_retries import add_heat_sites
from tests.market.test_corrections import create_step, list_corrections, run_until

RESOLUTIONS_WH, AGES_MS = (1, 10, 100, 1000), (0, 200, 1000, 3000)


def start_random_district(seed, generator, resolutions_wh=RESOLUTIONS_WH, **keys):
    """Consecutive seeds run through all pairs of a resolution and an age."""
    age_index, resolution_index = divmod(seed, len(resolutions_wh))
    keys["meter_resolution_wh"] = resolutions_wh[resolution_index]
    keys["meter_sample_age_ms"] = AGES_MS[age_index % len(AGES_MS)]
    return start_district(str(generator.choice(LIMIT_KINDS)), (BATTERY,), seed=seed, **keys)


def set_cards(monkeypatch, resolutions_wh, ages_ms):
    """A simulated meter's samples have only the least of `ages_ms`."""

    def create_card(scenario, key, rating_w):
        return MeterCard.create("M", key.public_key, map(int, rating_w), resolutions_wh, ages_ms)

    monkeypatch.setattr(founding, "_create_meter_card", create_card)


def measure_flow_kw(district, first_minute):
    """Run through the interval that begins at `first_minute`, and return the true mean flow."""
    run_until(district, first_minute - 0.1, spacing_s=30).run_until(first_minute)
    start_ms, start_wh = district.time_ms, np.array(district.physics._fleet.get_states().registers_wh)
    run_until(district, first_minute + 14.9).run_until(first_minute + 15)
    steps_wh = np.array(district.physics._fleet.get_states().registers_wh) - start_wh
    return (steps_wh[:GRID, 0] - steps_wh[:GRID, 1]).sum() * 3600 / (district.time_ms - start_ms)


def compute_error_kw(district):
    """How far a metered mean at the limit can be from the true one."""
    card = district.state.roster.topology.meter_cards[GRID]
    return 2 * 4 * card.resolutions_wh[0] / 1000 + LIMIT_KW * card.max_sample_ages_ms[0] / 900_000


@pytest.mark.parametrize("seed", range(20))
def test_constant_flow_below_a_limit_starts_no_correction(seed):
    generator = np.random.default_rng(seed)
    # A plan aims just below a feeder's limit.
    plant_kw = LIMIT_KW - 10 ** generator.uniform(0, 1.5)
    district = start_random_district(seed, generator, (*RESOLUTIONS_WH, 10_000), plant_kw=plant_kw)
    assert list_corrections(run_until(district, 31)) == []


@pytest.mark.parametrize("seed", range(16))
def test_step_that_the_sites_can_cover_keeps_the_limit_with_little_needless_relief(seed):
    generator = np.random.default_rng(seed)
    plant_kw, minute = generator.uniform(700, 995), generator.uniform(15, 25)
    # The battery has 500 kW, and needs a fifth of that to make up for the time until a step is proved.
    step_kw = LIMIT_KW - plant_kw + generator.uniform(30, 400)
    district = start_random_district(
        seed, generator, plant_kw=plant_kw, events=(create_step(step_kw, minute),)
    )
    unrelieved_kw, flow_kw = plant_kw + step_kw * (30 - minute) / 15, measure_flow_kw(district, 15)
    assert min(unrelieved_kw, LIMIT_KW) - 40 < flow_kw <= LIMIT_KW + compute_error_kw(district)


@pytest.mark.parametrize(("plant_kw", "step_kw", "minute"), [(990, 25, 16), (985, 60, 26), (700, 600, 17)])
@pytest.mark.parametrize("kind", LIMIT_KINDS)
def test_step_keeps_the_limit_if_samples_are_newer_than_declared(
    monkeypatch, kind, plant_kw, step_kw, minute
):
    set_cards(monkeypatch, (1, 1, 1, 1), (1000, 1000, 0, 0))
    district = start_district(kind, (BATTERY,), plant_kw=plant_kw, events=(create_step(step_kw, minute),))
    assert LIMIT_KW - 10 < measure_flow_kw(district, 15) <= LIMIT_KW + compute_error_kw(district)
    assert len(list_corrections(district)) <= 3


@pytest.mark.parametrize("bounds_w", [(5_000_000, 6_000_000), (-(2**40), 2**40), (2**40, -(2**40))])
def test_signed_bounds_cannot_leave_what_the_registers_show(monkeypatch, bounds_w):
    sign_reading = SimulatedMeter.sign_reading

    def sign_false_bounds(meter, time_ms, registers_wh, offsets_wh, _):
        return sign_reading(meter, time_ms, registers_wh, offsets_wh, (*bounds_w, *bounds_w))

    monkeypatch.setattr(SimulatedMeter, "sign_reading", sign_false_bounds)
    district = run_until(start_district("feeder", (BATTERY,), plant_kw=985, meter_resolution_wh=100), 20)
    powers = bound_powers(district.state.metering.table, np.array([0]))
    assert 970_000 < powers.lower_w[0, ELECTRICITY] < 985_000 < powers.upper_w[0, ELECTRICITY] < 1_000_000
    assert list_corrections(district) == []


@pytest.mark.parametrize("delta_kw", [0, 300])
def test_heat_step_is_planned_within_a_minute_with_the_default_card(monkeypatch, delta_kw):
    """That card allows whole kWh and an hour between updates. These meters update each second."""
    set_cards(monkeypatch, (1, 1, 1000, 1000), (1000, 1000, HOUR_MS, HOUR_MS))
    step = LoadStep(sites=("homes",), market="heat", delta_kw=-delta_kw, at_minute=20)
    district = InProcessDistrict(add_heat_sites(create_limited_scenario("grid", events=(step,)), "west"))
    run_until(run_until(district, 19.9, spacing_s=30), 21)
    assert (district.state.schedule.plan.shift_w[HEAT, 0] > 5_000) == (delta_kw > 0)


@pytest.mark.parametrize("kind", LIMIT_KINDS)
def test_returns_of_a_surplus_end_once_nobody_uses_them(monkeypatch, kind):
    """The samples are exact, so their bounds stay as wide as the declared age makes them."""
    set_cards(monkeypatch, (1, 1, 1, 1), (1000, 1000, 0, 0))
    district = start_district(kind, (BATTERY,), events=(create_step(700, 16, 17),))
    old_count = len(list_corrections(run_until(run_until(district, 15.9, spacing_s=30), 17)))
    assert district.physics.compute_power_w()[FLEXIBLE_SITE, ELECTRICITY] < -200_000
    assert 0 < len(list_corrections(run_until(district, 22))) - old_count <= 2
    assert district.physics.compute_power_w()[FLEXIBLE_SITE, ELECTRICITY] > -5_000

"""Exact meters whose registers count in large units."""

import itertools
import random

import pytest
from msgspec.structs import replace

from gridquorum.meter.policy import Sample, SigningPolicy
from gridquorum.protocol.units import HOUR_MS
from gridquorum.simulation import founding
from tests.market.limited_district import (
    BATTERY,
    GRID,
    LIMIT_KINDS,
    LIMIT_KW,
    list_imports_kw,
    start_district,
)
from tests.market.test_corrections import create_step, list_corrections, run_until
from tests.market.test_honest_meters import SingleMeter, check_honest


@pytest.mark.parametrize("kind", LIMIT_KINDS)
@pytest.mark.parametrize("resolution_wh", [1, 1000])
def test_constant_load_below_a_limit_is_not_corrected(kind, resolution_wh):
    district = run_until(
        start_district(kind, (BATTERY,), plant_kw=985, meter_resolution_wh=resolution_wh), 31
    )
    assert list_corrections(district) == []


@pytest.mark.parametrize("kind", LIMIT_KINDS)
@pytest.mark.parametrize(
    ("resolution_wh", "plant_kw", "step_kw"),
    [
        *[(unit_wh, *load) for unit_wh in (100, 1000) for load in ((985, 30), (985, 60), (700, 600))],
        (1000, 985, 500),
    ],
)
def test_load_step_keeps_the_limit(kind, resolution_wh, plant_kw, step_kw):
    keys = {"plant_kw": plant_kw, "events": (create_step(step_kw),), "meter_resolution_wh": resolution_wh}
    district = start_district(kind, (BATTERY,), **keys)
    # An interval's mean is known to one unit.
    assert list_imports_kw(run_until(district, 31))[1] <= LIMIT_KW + 4 * resolution_wh / 1000


@pytest.mark.parametrize(
    ("plant_kw", "step_kw", "seed"),
    [(900, 250, 1), (900, 250, 3), (900, 250, 5), (985, 120, 0), (700, 600, 7)],
)
def test_correction_follows_a_step_within_60_s(plant_kw, step_kw, seed):
    step_minute, keys = 20 + seed * 0.137, {"meter_resolution_wh": 1000, "meter_sample_age_ms": 1000}
    events = (create_step(step_kw, step_minute),)
    district = start_district("feeder", (BATTERY,), plant_kw=plant_kw, events=events, seed=seed, **keys)
    assert list_corrections(run_until(district, step_minute)) == []
    assert list_corrections(run_until(district, step_minute + 1))


@pytest.mark.parametrize("resolution_wh", [1000, 10_000])
def test_step_of_a_coarse_site_keeps_a_limit_with_an_exact_meter(monkeypatch, resolution_wh):
    create_card, indexes = founding._create_meter_card, itertools.count()

    def create_mixed_card(scenario, *arguments):
        is_coarse = next(indexes) < GRID
        return create_card(replace(scenario, meter_resolution_wh=resolution_wh**is_coarse), *arguments)

    monkeypatch.setattr(founding, "_create_meter_card", create_mixed_card)
    district = start_district("feeder", (BATTERY,), plant_kw=700, events=(create_step(600, 17),), seed=30)
    cards = district.state.roster.topology.meter_cards
    assert [card.resolutions_wh[0] for card in cards] == [resolution_wh, resolution_wh, 1, 1]
    assert list_imports_kw(run_until(district, 31))[1] <= LIMIT_KW


def test_constant_load_starts_no_drift_solve():
    districts = (
        start_district("grid", (BATTERY,), plant_kw=985, meter_resolution_wh=item)
        for item in (1, 1000, 10_000)
    )
    exact_count, *counts = (len(run_until(district, 31).solve_ends) for district in districts)
    assert max(counts) <= exact_count


@pytest.mark.parametrize("convert", [int, round])
@pytest.mark.parametrize("unit_mj", [1, 10, 100])
@pytest.mark.parametrize("seed", range(4))
def test_register_that_counts_in_megajoules_is_believed(seed, unit_mj, convert):
    """The gateway selects the readings, and interpolates those on the boundaries."""
    generator, policy, samples = random.Random(seed), SigningPolicy(), []
    district = SingleMeter(20, resolution_wh=278 * unit_mj)
    energy_mj, period_ms = generator.choice([0, generator.uniform(0, 1e6)]), generator.randrange(1000, 9000)
    power_w = generator.uniform(0.3, 0.9) * district.rating_w
    for time_ms in range(generator.randrange(1000), HOUR_MS * 3 // 2, period_ms):
        energy_mj += power_w * period_ms / 1e9
        value_wh = convert(energy_mj // unit_mj * unit_mj / 0.0036)
        signed = policy.add_sample(Sample(time_ms, (value_wh, 0, 0, 0)))
        samples += [(item.time_ms, *item.registers_wh[:2]) for item in signed]
    assert check_honest(district, samples, samples[-1][1] - samples[0][1]) == []


def test_step_is_reported_soon_wherever_it_falls_in_the_reading_period():
    """A periodic reading just after the step has no bounds, since its span has no constant power."""
    for step_s in range(300, 360):
        policy, delay_s = SigningPolicy(0, 60_000, [1000] * 4, [1000] * 4, False), None
        for time_s in range(1, step_s + 90):
            energy_wh = (256 * time_s + 250 * max(time_s - step_s, 0)) / 3.6
            signed = policy.add_sample(Sample(1000 * time_s, (int(energy_wh // 1000 * 1000), 0, 0, 0)))
            if delay_s is None and any(item.power_bounds_w[0] > 300_000 for item in signed):
                delay_s = time_s - step_s
        assert delay_s is not None and delay_s <= 40, step_s

"""Exact meters whose registers count in large units."""

import random

import pytest

from gridquorum.meter.policy import Sample, SigningPolicy
from gridquorum.protocol.units import HOUR_MS
from tests.known_bugs import mark_known_bug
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


def set_resolution(monkeypatch, resolution_wh, exact_policies=()):
    """Each meter without one of `exact_policies` counts in `resolution_wh`, as its gateway is configured."""
    add_sample = SigningPolicy.add_sample

    def add_rounded_sample(policy, sample):
        if policy in exact_policies:
            return add_sample(policy, sample)
        if policy.is_exact and resolution_wh > 1:
            policy._trackers = SigningPolicy(resolutions_wh=(resolution_wh,) * 4)._trackers
        registers_wh = tuple(value - value % resolution_wh for value in sample.registers_wh)
        return add_sample(policy, Sample(sample.time_ms, registers_wh))

    monkeypatch.setattr(SigningPolicy, "add_sample", add_rounded_sample)


@pytest.mark.parametrize("kind", LIMIT_KINDS)
@pytest.mark.parametrize("resolution_wh", [1, 1000])
def test_constant_load_below_a_limit_is_not_corrected(monkeypatch, kind, resolution_wh):
    set_resolution(monkeypatch, resolution_wh)
    district = run_until(start_district(kind, (BATTERY,), plant_kw=985), 31)
    assert list_corrections(district) == []


@pytest.mark.parametrize("kind", LIMIT_KINDS)
@pytest.mark.parametrize(
    ("resolution_wh", "plant_kw", "step_kw"),
    [
        *[(unit_wh, *load) for unit_wh in (100, 1000) for load in ((985, 30), (985, 60), (700, 600))],
        pytest.param(1000, 985, 500, marks=mark_known_bug("the step is measured up to a minute late")),
    ],
)
def test_load_step_keeps_the_limit(monkeypatch, kind, resolution_wh, plant_kw, step_kw):
    set_resolution(monkeypatch, resolution_wh)
    district = start_district(kind, (BATTERY,), plant_kw=plant_kw, events=(create_step(step_kw),))
    # An interval's mean is known to one unit.
    assert list_imports_kw(run_until(district, 31))[1] <= LIMIT_KW + 4 * resolution_wh / 1000


@pytest.mark.parametrize(
    "resolution_wh",
    [1000, pytest.param(10_000, marks=mark_known_bug("the site's mean deviation caps the confirmed flow"))],
)
def test_step_of_a_coarse_site_keeps_a_limit_with_an_exact_meter(monkeypatch, resolution_wh):
    district = start_district("feeder", (BATTERY,), plant_kw=700, events=(create_step(600, 17),), seed=30)
    set_resolution(monkeypatch, resolution_wh, district.physics._fleet._policies[GRID:])
    assert list_imports_kw(run_until(district, 31))[1] <= LIMIT_KW


def test_constant_load_starts_no_drift_solve(monkeypatch):
    counts = []
    for resolution_wh in (1, 1000):
        with monkeypatch.context() as patch:
            set_resolution(patch, resolution_wh)
            counts.append(len(run_until(start_district("grid", (BATTERY,), plant_kw=985), 31).solve_ends))
    assert counts[1] <= counts[0]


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

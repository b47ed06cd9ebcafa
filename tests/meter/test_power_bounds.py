"""The bounds that a gateway signs, for samples that are coarse, stale or both."""

import numpy as np
import pytest

from gridquorum.meter.policy import Sample, SigningPolicy
from gridquorum.protocol.units import HOUR_MS, INTERVAL_MS

START_MS = 2_000_000 * INTERVAL_MS


def sign_load(power_w, resolution_wh, max_age_ms, seed, real_age_ms=None, guards_limit=True):
    """Sample a load with one power per second. Return the signed samples, and when each was selected."""
    generator = np.random.default_rng(seed)
    policy = SigningPolicy(30_000, 60_000, (resolution_wh,) * 4, (max_age_ms, max_age_ms, 0, 0), guards_limit)
    times_ms = 1000 * np.arange(-5, len(power_w) + 1)
    power_w = np.concatenate(([0], [power_w[0]] * 5, power_w))
    ages_ms = generator.uniform(0, max_age_ms if real_age_ms is None else real_age_ms, len(times_ms))
    value_times_ms = np.maximum.accumulate(times_ms - ages_ms)
    columns = [
        np.interp(
            value_times_ms, times_ms, generator.uniform(0, 1e7) + (sign * power_w).clip(0).cumsum() / 3600
        )
        for sign in (1, -1)
    ]
    registers_wh = (np.transpose(columns) // resolution_wh * resolution_wh).astype(int).tolist()
    return [
        (sample, second)
        for second, values_wh in enumerate(registers_wh[5:])
        for sample in policy.add_sample(Sample(START_MS + 1000 * second, (*values_wh, 0, 0)))
    ]


def get_bounds_w(signed, second):
    return [sample for sample, selected in signed if selected <= second][-1].power_bounds_w[:2]


@pytest.mark.parametrize("seed", range(24))
def test_bounds_contain_a_constant_power(seed):
    generator = np.random.default_rng(seed)
    resolution_wh, max_age_ms = (
        int(generator.choice([10, 1000, 10_000])),
        int(generator.choice([0, 1000, 5000])),
    )
    power_w = generator.choice([-1, 1]) * 10 ** generator.uniform(3, 7)
    signed = sign_load(np.full(400, power_w), resolution_wh, max_age_ms, seed)
    bounds_w = [sample.power_bounds_w[:2] for sample, second in signed if second >= 20]
    bounds_w = [item for item in bounds_w if item != (1, 0)]
    assert bounds_w and all(lower_w <= power_w <= upper_w for lower_w, upper_w in bounds_w)
    assert len(signed) <= 16


def test_all_samples_bound_the_power_tighter_than_the_first_and_last():
    lower_w, upper_w = get_bounds_w(sign_load(np.full(400, 985_000), 1000, 0, 0), 399)
    assert upper_w - lower_w < 2 * 1000 * HOUR_MS / 60_000 / 4


@pytest.mark.parametrize(("resolution_wh", "max_age_ms"), [(1000, 0), (1, 1000), (100, 1000)])
@pytest.mark.parametrize("seed", range(10))
def test_large_step_is_proved_within_15_seconds(resolution_wh, max_age_ms, seed):
    second = 200 + 7 * seed
    signed = sign_load([985_000] * second + [1_485_000] * 20, resolution_wh, max_age_ms, seed)
    lower_w, upper_w = get_bounds_w(signed, second + 15)
    assert 1_000_000 < lower_w <= 1_485_000 and lower_w <= upper_w


@pytest.mark.parametrize("second", range(100, 160, 7))
def test_small_step_is_signed_at_once_if_the_samples_are_newer_than_declared(second):
    signed = sign_load([1_000_000] * second + [1_020_000] * 20, 1, 1000, 0, real_age_ms=0, guards_limit=False)
    earlier, later = [sample for sample, selected in signed if selected <= second + 8][-2:]
    power_w = (later.registers_wh[0] - earlier.registers_wh[0]) * HOUR_MS / (later.time_ms - earlier.time_ms)
    assert power_w == pytest.approx(1_020_000, abs=7_500 + 1_800)
    assert len(signed) <= 8


@pytest.mark.parametrize("seed", range(4))
def test_step_is_proved_within_a_minute_if_an_hourly_register_changes_more_often(seed):
    signed = sign_load([600_000] * 300 + [900_000] * 60, 1000, HOUR_MS, seed, real_age_ms=1000)
    assert 600_000 < get_bounds_w(signed, 360)[0] <= 900_000
    assert all(sample.power_bounds_w[0] <= 600_000 for sample, second in signed if second <= 300)


def test_register_that_is_updated_hourly_proves_no_more_than_its_power():
    policy, signed = SigningPolicy(30_000, 60_000, (1000,) * 4, (HOUR_MS,) * 4, guards_limit=True), []
    for second in range(0, 8 * 3600, 20):
        signed += policy.add_sample(Sample(START_MS + 1000 * second, (600_000 * (second // 3600), 0, 0, 0)))
    lower_w, upper_w = np.array([sample.power_bounds_w[:2] for sample in signed]).T
    assert lower_w.max() <= 600_000 <= upper_w[lower_w <= upper_w].min()

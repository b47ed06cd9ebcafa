import itertools

import numpy as np
import pytest

from gridquorum.meter.policy import Sample, SigningPolicy
from gridquorum.protocol.registers import NARROW_REGISTER_MODULUS
from gridquorum.protocol.units import INTERVAL_MS

START_MS = 2_000_000 * INTERVAL_MS


def sign_load(power_w, phase_ms=0, resolution_wh=1, first_wh=NARROW_REGISTER_MODULUS - 5_000, **options):
    """Sample a load with one power per second. Return the signed samples, and when each was selected."""
    policy, signed = SigningPolicy(30_000, resolutions_wh=(resolution_wh,) * 4, **options), []
    for second, energy_wh in enumerate(np.cumsum([0, *power_w]) / 3600):
        register_wh = (first_wh + int(energy_wh) // resolution_wh * resolution_wh) % NARROW_REGISTER_MODULUS
        time_ms = START_MS + phase_ms + 1000 * second
        signed += [(sample, second) for sample in policy.add_sample(Sample(time_ms, (register_wh, 0, 0, 0)))]
    return signed


def get_reported_power_w(signed, second):
    earlier, later = [sample for sample, selected in signed if selected <= second][-2:]
    step_wh = (later.registers_wh[0] - earlier.registers_wh[0]) % NARROW_REGISTER_MODULUS
    return step_wh * 3_600_000 / (later.time_ms - earlier.time_ms)


@pytest.mark.parametrize("power_w", [0, 7_321, 161_803, 31_415_926])
def test_constant_load_is_signed_once_per_period_and_twice_per_boundary(power_w):
    signed = sign_load([power_w] * 899)
    assert [second for _, second in signed] == [0, 4, *range(30, 900, 60)]


@pytest.mark.parametrize("power_w", [0, 7_321, 161_803, 31_415_926])
def test_coarse_register_adds_readings_only_while_its_bounds_narrow(power_w):
    seconds = [second for _, second in sign_load([power_w] * 899, resolution_wh=100)]
    assert seconds[:2] == [0, 4] and len(seconds) <= 21
    assert [second for second in seconds if second >= 270] == [*range(270, 900, 60)]


def test_boundary_between_two_samples_is_interpolated():
    signed = sign_load([3_600_000] * 910, phase_ms=250, first_wh=0)
    assert Sample(START_MS + INTERVAL_MS, (899_750, 0, 0, 0)) in [sample for sample, _ in signed]


@pytest.mark.parametrize(("step_w", "delay_s"), [(500_000, 8), (-500_000, 8), (20_000, 8)])
def test_step_is_reported_within_seconds_at_every_offset(step_w, delay_s):
    for second in [*range(60, 125), *range(890, 910)]:
        signed = sign_load([1_000_000] * second + [1_000_000 + step_w] * 20)
        reported_w = get_reported_power_w(signed, second + delay_s)
        assert reported_w == pytest.approx(1_000_000 + step_w, abs=7_500 + 1_800)


def test_fluctuating_load_settles_at_a_bounded_rate_and_still_reports_a_large_step():
    power_w = np.random.default_rng(0).normal(100_000, 5_000, 3620)
    power_w[3590:] += 400_000
    signed = sign_load(power_w)
    assert sum(1800 <= second < 3590 for _, second in signed) <= 30 * 4.3
    assert get_reported_power_w(signed, 3598) == pytest.approx(500_000, rel=0.03)


def test_meter_of_a_limit_reports_every_step_of_a_long_series():
    power_w = 1_000_000 + 20_000 * (np.arange(800) // 10 % 2)
    signed = sign_load(power_w, guards_limit=True)
    for second in range(18, 800, 10):
        assert get_reported_power_w(signed, second) == pytest.approx(power_w[second], abs=7_500 + 1_800)


def test_selected_samples_are_in_order_for_irregular_input():
    generator, policy, signed = np.random.default_rng(0), SigningPolicy(), []
    spacings_ms = generator.choice([-500, 0, 1, 99, 1000, 7000, 200_000], 5000)
    for time_ms in (START_MS + np.cumsum(spacings_ms)).tolist():
        signed += policy.add_sample(Sample(time_ms, tuple(generator.integers(0, 1000, 4).tolist())))
    assert all(earlier.time_ms < later.time_ms for earlier, later in itertools.pairwise(signed))


def test_offset_is_no_step_and_is_interpolated_with_its_register():
    policy, signed = SigningPolicy(30_000), []
    for second in range(910):
        offset_wh = 40_000 * (500 <= second < 502 or second >= 900)
        registers_wh = (5_000_000 + 100 * second + second % 2 + offset_wh, 0, 0, 0)
        signed += policy.add_sample(
            Sample(START_MS + 250 + 1000 * second, registers_wh, (offset_wh, 0, 0, 0))
        )
    assert not any(START_MS + 455_000 < sample.time_ms < START_MS + 510_000 for sample in signed)
    (boundary,) = (sample for sample in signed if sample.time_ms == START_MS + INTERVAL_MS)
    assert boundary.registers_wh[0] - boundary.offsets_wh[0] == pytest.approx(5_089_975, abs=1)

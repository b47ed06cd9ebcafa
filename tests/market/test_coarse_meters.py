"""Exact meters whose registers count in large units."""

import pytest

from gridquorum.meter.policy import Sample, SigningPolicy
from gridquorum.protocol.units import HOUR_MS
from tests.known_bugs import mark_known_bug
from tests.market.limited_district import BATTERY, LIMIT_KINDS, start_district
from tests.market.test_corrections import list_corrections, run_until
from tests.market.test_honest_meters import SingleMeter, check_honest

COARSE_LIMIT_METER = mark_known_bug("a correction allows for only 2 Wh of rounding")
CONVERTED_UNIT = mark_known_bug("the greatest common divisor of rounded steps is 1 Wh")


def set_resolution(monkeypatch, resolution_wh):
    """Every simulated meter counts in `resolution_wh`, and its gateway is configured with that."""
    add_sample = SigningPolicy.add_sample

    def add_rounded_sample(policy, sample):
        policy._resolution_wh = resolution_wh
        registers_wh = tuple(value - value % resolution_wh for value in sample.registers_wh)
        return add_sample(policy, Sample(sample.time_ms, registers_wh))

    monkeypatch.setattr(SigningPolicy, "add_sample", add_rounded_sample)


@pytest.mark.parametrize("kind", LIMIT_KINDS)
@pytest.mark.parametrize("resolution_wh", [1, pytest.param(1000, marks=COARSE_LIMIT_METER)])
def test_constant_load_below_a_limit_is_not_corrected(monkeypatch, kind, resolution_wh):
    set_resolution(monkeypatch, resolution_wh)
    district = run_until(start_district(kind, (BATTERY,), plant_kw=985), 31)
    assert list_corrections(district) == []


@pytest.mark.parametrize("multiple_wh", [2778, pytest.param(1, marks=CONVERTED_UNIT)])
def test_register_that_counts_in_gigajoules_is_believed(multiple_wh):
    """Its unit is 0.01 GJ, and the sender rounds the value down to `multiple_wh`."""
    unit_wh, samples = 1e7 / 3600, []
    for time_ms in range(0, HOUR_MS // 2, 4000):
        value_wh = int((5e6 + 20_000 * time_ms / HOUR_MS) // unit_wh * unit_wh)
        samples.append((time_ms, value_wh - value_wh % multiple_wh, 0))
    assert check_honest(SingleMeter(20), samples, samples[-1][1] - samples[0][1]) == []

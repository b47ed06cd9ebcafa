"""Exact meters whose values are older than the time that their gateways sign."""

import random

import pytest

from gridquorum.meter.policy import Sample, SigningPolicy
from tests.known_bugs import mark_known_bug
from tests.market.limited_district import BATTERY, start_district
from tests.market.test_corrections import list_corrections, run_until

SHORT_SPAN = mark_known_bug("a correction projects the power of a 4 s span, of which 1 s is 25%")


def set_max_age(monkeypatch, max_age_ms):
    """Each sample has the registers of a random earlier time, but not before the previous sample's."""
    add_sample, generator, previous_by_policy = SigningPolicy.add_sample, random.Random(0), {}

    def add_stale_sample(policy, sample):
        previous, previous_by_policy[policy] = previous_by_policy.get(policy, sample), sample
        fraction = min(generator.uniform(0, max_age_ms) / max(sample.time_ms - previous.time_ms, 1), 1)
        pairs = zip(previous.registers_wh, sample.registers_wh, strict=True)
        registers_wh = tuple(new - round(fraction * (new - old)) for old, new in pairs)
        return add_sample(policy, Sample(sample.time_ms, registers_wh))

    monkeypatch.setattr(SigningPolicy, "add_sample", add_stale_sample)


@pytest.mark.parametrize("max_age_ms", [10, pytest.param(1000, marks=SHORT_SPAN)])
def test_constant_load_below_a_limit_is_not_corrected(monkeypatch, max_age_ms):
    set_max_age(monkeypatch, max_age_ms)
    district = run_until(start_district("grid", (BATTERY,), plant_kw=995), 61)
    assert list_corrections(district) == []

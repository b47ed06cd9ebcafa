"""Exact meters whose values are older than the time that their gateways sign."""

import pytest

from gridquorum.protocol.outcome import Trigger
from tests.known_bugs import mark_known_bug
from tests.market.limited_district import BATTERY, start_district
from tests.market.test_corrections import list_corrections, run_until


@pytest.mark.parametrize("max_age_ms", [10, 1000])
def test_constant_load_below_a_limit_is_not_corrected(max_age_ms):
    district = start_district("grid", (BATTERY,), plant_kw=995, meter_sample_age_ms=max_age_ms)
    assert list_corrections(run_until(district, 61)) == []


@pytest.mark.parametrize(
    "max_age_ms",
    [0, pytest.param(1000, marks=mark_known_bug("a sample's age passes for a step of the load"))],
)
def test_constant_load_starts_no_drift_solve(max_age_ms):
    district = start_district("grid", (BATTERY,), plant_kw=800, meter_sample_age_ms=max_age_ms)
    assert {end.trigger for end in run_until(district, 16).solve_ends} == {Trigger.ROLL}

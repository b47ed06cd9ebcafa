"""Default cards, and samples whose age varies: drift counts as far as the meters' bounds prove it."""

import numpy as np
import pytest

from gridquorum.market.balancing.power_bounds import MeterPowers
from gridquorum.meter.power_bounds import PowerBounds
from gridquorum.protocol.registers import DEFAULT_SAMPLE_AGE_MS
from tests.known_bugs import mark_known_bug
from tests.market.drift_model import DriftModel, time_case

SITE_COUNT, DRAW_KW = 4, 6_000


def create_model(seed, **keys):
    """The seed selects random ages or periodic updates, their size, and a shared limit."""
    age_ms = int(np.random.default_rng(seed).integers(50, DEFAULT_SAMPLE_AGE_MS))
    keys = {"update_period_ms" if seed % 2 else "sample_age_ms": age_ms, "guards_limit": seed % 4 > 1} | keys
    return DriftModel(
        SITE_COUNT, DRAW_KW, seed, card_age_ms=DEFAULT_SAMPLE_AGE_MS, forecast_error_fraction=0, **keys
    )


@pytest.mark.parametrize("seed", range(12))
def test_constant_loads_start_almost_no_solve(seed):
    """The meters observe their jitter in the first minutes. A roll and its short spans follow."""
    model = create_model(seed)
    model.run(180)
    old_count = len(model.solves)
    model.run(900)
    roll_count = 1
    assert len(model.solves) - old_count - roll_count <= 1


def test_poll_that_repeats_an_update_starts_no_solve():
    """`simulate-equipment` updates about each 253 ms, so one poll in 21 sees 3 updates instead of 4."""
    model = create_model(3, update_period_ms=253)
    model.run(120)
    old_count = len(model.solves)
    model.run(600)
    assert len(model.solves) == old_count


@pytest.mark.parametrize("seed", range(12))
def test_step_of_one_site_reaches_a_schedule_within_a_minute(seed):
    assert time_case(create_model(seed), "single", 4).max() <= 60


@pytest.mark.parametrize("seed", range(4))
def test_prompt_samples_of_a_default_card_delay_no_step(seed):
    model = create_model(seed, sample_age_ms=0, update_period_ms=0)
    assert time_case(model, "spread-all", 4).max() <= 15


@mark_known_bug("jitter can hide a step of 2% in every site's load for over a minute")
def test_step_of_all_noisy_sites_reaches_a_schedule_within_a_minute():
    model = DriftModel(8, DRAW_KW, 2, card_age_ms=1000, sample_age_ms=270, forecast_error_fraction=0)
    assert time_case(model, "spread-all", 12).max() <= 60


def test_noisy_estimate_is_within_the_bounds_and_changes_only_if_they_exclude_it():
    generator, is_noisy = np.random.default_rng(0), np.ones(2000, np.bool_)
    lower_w, upper_w = np.sort(generator.integers(-1000, 1000, (2, 2000)), axis=0)
    old_w, measured_w = generator.integers(-1500, 1500, (2, 2000))
    powers = MeterPowers(measured_w, lower_w, upper_w, 0 * old_w, ~is_noisy, is_noisy)
    new_w = measured_w + powers.estimate_errors_w(old_w - measured_w)
    assert ((lower_w <= new_w) & (new_w <= upper_w)).all()
    assert ((new_w == old_w) == ((lower_w <= old_w) & (old_w <= upper_w))).all()
    bounds = map(PowerBounds, lower_w.tolist(), upper_w.tolist())
    assert new_w.tolist() == list(
        map(PowerBounds.update_estimate_w, bounds, old_w.tolist(), measured_w.tolist())
    )

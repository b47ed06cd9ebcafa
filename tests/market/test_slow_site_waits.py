"""Waiting for slow sites costs a correction no limit, and an outage neither its plan nor its right prices."""

from functools import cache

import numpy as np
import pytest

from gridquorum.protocol.outcome import FailureCause, Trigger
from gridquorum.protocol.units import ELECTRICITY, HORIZON, INTERVAL_MS, PRICE_SCALE
from gridquorum.simulation.events import DeviceOutage, LoadStep, SiteSilent, SiteSlow
from gridquorum.site.specification import CurtailableLoad, Generator
from tests.known_bugs import mark_known_bug
from tests.market.plant_district import (
    create_boiler_site,
    create_grid_site,
    create_load,
    create_site,
    start_district,
)

SITE_IDS = ("grid", "works", "flexible", "kiosk", "homes", "boiler")
PEAK_INDEXES = slice(68, 74)


def create_flexible_site(site_id, power_kw, cost_per_kwh):
    load = CurtailableLoad(
        market="electricity", profile=1.0, scale_kw=power_kw, min_fraction=0, cost_per_kwh=cost_per_kwh
    )
    return create_site(site_id, load, electricity=(1.5 * power_kw, 0))


def run_correction(slow_site, step_s, delay_ms=7000):
    """Return the state after the first published correction, and the seconds from the step until then."""
    sites = (
        create_grid_site(700, 300),
        create_site("works", create_load(100), electricity=(1000, 0)),
        create_flexible_site("flexible", 600, 0.6),
        create_flexible_site("kiosk", 2, 0.4),
        create_site("homes", create_load(100, "heat"), heat=(200, 0)),
        create_boiler_site(300),
    )
    events = (
        SiteSlow(sites=(slow_site,), at_minute=0, delay_ms=delay_ms),
        LoadStep(sites=("works",), market="electricity", delta_kw=450, at_minute=step_s / 60),
    )
    results = []

    def record_correction(block, transition):
        end = transition.outcome.solve_end
        if end and end.trigger == Trigger.CORRECTION and end.failure is None:
            results.append((transition.state, block.time_ms % INTERVAL_MS / 1000 - step_s))

    district = start_district(sites, events, on_block=record_correction)
    for time_s in range(step_s - 2, step_s + 10):
        district.run_until(time_s / 60)
    return results[0]


@pytest.mark.parametrize("slow_site", ["boiler", "kiosk", "works"])
def test_late_correction_awaits_no_slow_site_if_the_punctual_ones_suffice(slow_site):
    state, delay_s = run_correction(slow_site, 855)
    assert delay_s < 8
    assert SITE_IDS.index(slow_site) in {*state.slow_sites, *state.site_latencies_ms}


@mark_known_bug("journal/bugs/bug-slow-site-delays-correction.md")
def test_late_correction_is_not_paced_by_a_boiler_that_answers_within_the_grace_period():
    _, delay_s = run_correction("boiler", 855, delay_ms=1800)
    assert delay_s < 8


def test_late_correction_awaits_the_slow_site_that_it_needs():
    state, _ = run_correction("flexible", 800)
    assert state.schedule.plan.rounds.all()


@pytest.mark.parametrize("slow_site", ["boiler", "works"])
def test_earlier_correction_takes_one_answer_of_a_large_slow_site_that_moves_no_price(slow_site):
    state, delay_s = run_correction(slow_site, 600)
    assert delay_s < 14
    assert state.schedule.plan.rounds.all()
    assert SITE_IDS.index(slow_site) in state.slow_sites


def create_supplier(site_id, max_kw, cost_per_kwh, quadratic_cost=1e-5, column=None):
    generator = Generator(
        market="electricity",
        max_kw=column or max_kw,
        cost_per_kwh=cost_per_kwh,
        quadratic_cost=quadratic_cost,
    )
    return create_site(site_id, generator, electricity=(0, max_kw))


@cache
def run_outage(diesel_delay_ms):
    """The standby plant stops after its first bid, so only the diesel can replace the engine at the peak.

    Return the end of each solve from the outage on, and the plan after it.
    """
    sites = (
        create_site("works", create_load(1, profile="works_kw"), electricity=(2500, 0)),
        create_supplier("engine", 500, 0.05, column="engine_kw"),
        create_supplier("plant", 700, 0.1, 1e-4),
        create_supplier("standby", 500, 0.22),
        create_supplier("diesel", 1000, 0.5),
        create_grid_site(1000, 0),
    )
    columns = {"works_kw": np.full(HORIZON, 1200), "engine_kw": np.zeros(HORIZON)}
    columns["works_kw"][PEAK_INDEXES], columns["engine_kw"][PEAK_INDEXES] = 1950, 500
    events = (
        SiteSlow(sites=("works", "plant"), at_minute=0, delay_ms=5000),
        SiteSlow(sites=("diesel",), at_minute=0, delay_ms=diesel_delay_ms),
        DeviceOutage(sites=("engine",), device_type="generator", at_minute=5),
        SiteSilent(sites=("standby",), at_minute=5.04),
    )
    results = []

    def record_solve(_, transition):
        if end := transition.outcome.solve_end:
            results.append((end, transition.state.schedule.plan))

    district = start_district(sites, events, columns, on_block=record_solve)
    district.run_until(4.9)
    results.clear()
    district.run_until(9)
    return results


@pytest.mark.parametrize(
    "delay_ms",
    [3500, pytest.param(6000, marks=mark_known_bug("journal/bugs/bug-slow-sites-time-out-every-solve.md"))],
)
def test_outage_is_covered_by_a_supplier_that_began_as_detached(delay_ms):
    (end, _), *_ = run_outage(delay_ms)
    assert end.failure is None


def test_repeats_of_a_timed_out_solve_certify_no_price_that_a_silent_supplier_would_change():
    (first, _), *repeats = run_outage(6000)
    assert first.failure.cause == FailureCause.TIMEOUT
    _, plan = repeats[-1]
    assert plan.prices[ELECTRICITY].max() / PRICE_SCALE == pytest.approx(0.5, abs=0.02)
    assert not any(plan.is_certified for end, plan in repeats if end.failure is None)

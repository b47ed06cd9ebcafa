"""No sequence of outages, failed solves and corrections makes the execution of a block raise."""

import random

import numpy as np
import pytest

from gridquorum.protocol.outcome import Trigger
from gridquorum.protocol.units import HORIZON, INTERVAL_MS
from gridquorum.simulation.events import DeviceOutage, LoadStep, SiteSilent
from gridquorum.site.specification import CurtailableLoad, Generator
from tests.market.plant_district import create_grid_site, create_load, create_site, start_district

DAY_MINUTES = 1440


def start_peak_district(events, **keys):
    """In the second interval of each day, the import limit needs the generator."""
    line = CurtailableLoad(market="electricity", profile=1.0, scale_kw=100, min_fraction=0, cost_per_kwh=2.0)
    sites = (
        create_grid_site(500, 100),
        create_site("factory", create_load(600, profile="load"), line, electricity=(900, 0)),
        create_site(
            "plant", Generator(market="electricity", max_kw=300, cost_per_kwh=0.4), electricity=(0, 300)
        ),
    )
    columns = {"load": np.where(np.isin(np.arange(HORIZON), (1, 2)), 1.0, 0.5)}
    return start_district(sites, events, columns, **keys)


def create_outage(at_minute, duration_minutes):
    return DeviceOutage(
        sites=("plant",), device_type="generator", at_minute=at_minute, duration_minutes=duration_minutes
    )


def halt_ledger(district, minute_count):
    district.time_ms += minute_count * 60_000


def test_correction_after_the_end_of_the_schedule_extends_it():
    district = start_peak_district([create_outage(20, 1500)], reading_period_ms=300_000)
    district.run_until(29)
    old = district.state.schedule.plan
    halt_ledger(district, DAY_MINUTES - 30)
    district.run_until(DAY_MINUTES + 29)
    new = district.state.schedule.plan
    assert new.amended_interval == old.first_interval + HORIZON == new.first_interval + HORIZON - 1
    assert np.array_equal(new.power_w[..., :-1], old.power_w[..., 1:])
    assert new.power_w[1, 0, -1] < old.power_w[1, 0, 0]


def run_random_faults(seed, day_count=3):
    """Run the hour around each day's peak and a few others, with halts of the ledger in between."""
    generator = random.Random(seed)
    starts = [
        day * DAY_MINUTES + minute
        for day in range(day_count)
        for minute in (0, generator.randrange(60, 1380))
    ]
    events = [create_outage(generator.uniform(10, 40), generator.uniform(1, day_count) * DAY_MINUTES)]
    for start in starts:
        for _ in range(2):
            timing = {
                "at_minute": start + generator.uniform(1, 45),
                "duration_minutes": generator.uniform(1, 40),
            }
            step = LoadStep(
                sites=("factory",), market="electricity", delta_kw=generator.uniform(-250, 200), **timing
            )
            silence = SiteSilent(
                sites=tuple(generator.sample(("grid", "factory", "plant"), 2)[seed % 2 :]), **timing
            )
            events.append(generator.choice((step, step, silence, create_outage(**timing))))

    def check_schedule(block, transition):
        if (schedule := transition.state.schedule) and schedule.reference.height == block.height:
            plan, tolerance_w = schedule.plan, transition.state.roster.parameters.balance_tolerance_w
            assert np.abs(plan.power_w.sum(0) - plan.shift_w).max() <= tolerance_w
            assert plan.first_interval + HORIZON > block.time_ms // INTERVAL_MS
        if transition.state.solve and generator.random() < 0.002:
            halt_ledger(district, generator.choice((1, 20)))

    district = start_peak_district(events, reading_period_ms=300_000, on_block=check_schedule)
    start_ms = district.district.genesis.first_interval * INTERVAL_MS
    for start in starts:
        district.time_ms = (
            max(district.time_ms, start_ms + (start - 1) * 60_000) if start else district.time_ms
        )
        district.run_until(start + 46)
    return district


@pytest.mark.parametrize("seed", range(3))
def test_days_of_random_faults_execute_and_publish_only_balanced_schedules(seed):
    ends = run_random_faults(seed).solve_ends
    assert any(end.failure for end in ends)
    assert any(end.trigger == Trigger.CORRECTION for end in ends)

"""With slow rounds, a load step never waits for one solve and then for another."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.protocol.outcome import FailureCause, Revision, Trigger
from gridquorum.protocol.units import ELECTRICITY, HEAT
from gridquorum.simulation import in_process
from gridquorum.simulation.events import LoadStep
from tests.market.limited_district import (
    BATTERY,
    DEPOT,
    FLEXIBLE_SITE,
    LIMIT_KINDS,
    LIMIT_KW,
    PLANT,
    create_limited_scenario,
    list_imports_kw,
)
from tests.market.test_correction_retries import add_heat_sites
from tests.market.test_corrections import create_step, run_until

ROUND_MS, FIRST_STEP_S = 2000, 20 * 60


class SlowDistrict(in_process.InProcessDistrict):
    """`endings` has each solve's end: its time in seconds, its `SolveEnd`, and the plan in force then."""

    def __init__(self, monkeypatch, scenario, slow_from_s=FIRST_STEP_S - 2):
        self.endings = []
        super().__init__(scenario, on_block=self._record_ending)
        self.run_until(slow_from_s / 60)
        self.endings.clear()
        monkeypatch.setattr(in_process, "ROUND_MS", ROUND_MS)

    def _record_ending(self, block, transition):
        if (end := transition.outcome.solve_end) is not None:
            time_s = (block.time_ms - transition.state.roster.genesis.first_interval * 900_000) / 1000
            self.endings.append((time_s, end, transition.state.schedule.plan))

    def get_first_publication(self):
        return next(item for item in self.endings if item[1].failure is None)


@pytest.mark.parametrize("kind", LIMIT_KINDS)
@pytest.mark.parametrize("gap_s", [5, 8, 11])
def test_open_correction_trades_a_second_step(monkeypatch, kind, gap_s):
    steps = create_step(200), create_step(250, 20 + gap_s / 60)
    district = SlowDistrict(monkeypatch, create_limited_scenario(kind, (DEPOT, BATTERY), events=steps))
    run_until(district, 21, spacing_s=1)
    time_s, end, plan = district.get_first_publication()
    assert (end.trigger, end.revisions) == (Trigger.CORRECTION, (Revision.DRIFT,))
    assert plan.correction.power_w[PLANT, ELECTRICITY] == pytest.approx(1_050_000, abs=5_000)
    assert time_s <= FIRST_STEP_S + 40
    assert list_imports_kw(run_until(district, 32.5))[1] <= LIMIT_KW


@pytest.mark.parametrize("kind", LIMIT_KINDS)
@pytest.mark.parametrize("gap_s", [9, 12])
def test_drift_solve_gives_way_to_a_correction_that_plans_its_drift(monkeypatch, kind, gap_s):
    heat_step = LoadStep(sites=("homes",), market="heat", delta_kw=-200, at_minute=20)
    scenario = create_limited_scenario(
        kind, (DEPOT, BATTERY), events=(heat_step, create_step(300, 20 + gap_s / 60))
    )
    district = SlowDistrict(monkeypatch, add_heat_sites(scenario, "west"))
    run_until(district, 21.5, spacing_s=1)
    superseded, (time_s, end, plan) = district.endings[0][1], district.get_first_publication()
    assert (superseded.trigger, superseded.failure.cause) == (Trigger.DRIFT, FailureCause.SUPERSEDED)
    assert end.trigger == Trigger.CORRECTION and time_s <= FIRST_STEP_S + 40
    assert (
        plan.power_w[FLEXIBLE_SITE, ELECTRICITY, 0] < plan.correction.expected_w[FLEXIBLE_SITE, 0] - 150_000
    )
    # The heat's drift is shifted, and the electricity's is traded.
    assert (plan.shift_w[HEAT, 1:9] > 10_000).all() and np.abs(plan.shift_w[ELECTRICITY]).max() < 2_000


def test_open_correction_shifts_drift_that_it_does_not_trade(monkeypatch):
    heat_step = LoadStep(sites=("homes",), market="heat", delta_kw=-200, at_minute=20.1)
    scenario = create_limited_scenario("feeder", (DEPOT, BATTERY), events=(create_step(300), heat_step))
    district = SlowDistrict(monkeypatch, add_heat_sites(scenario, "west"))
    run_until(district, 21, spacing_s=1)
    time_s, end, plan = district.get_first_publication()
    assert (end.trigger, end.revisions) == (Trigger.CORRECTION, (Revision.DRIFT,))
    assert (plan.shift_w[HEAT, 1:9] > 10_000).all() and time_s <= FIRST_STEP_S + 40


def test_infeasible_shift_does_not_stop_a_correction_or_set_its_price(monkeypatch):
    """Nobody can draw less heat, and the boiler is at its limit."""
    heat_step = LoadStep(sites=("homes",), market="heat", delta_kw=200, at_minute=20.1)
    scenario = create_limited_scenario("feeder", (DEPOT, BATTERY), events=(create_step(300), heat_step))
    scenario = add_heat_sites(scenario, "west")
    boiler = scenario.sites[-1]
    boiler = replace(boiler, devices=(replace(boiler.devices[0], max_kw=601),))
    district = SlowDistrict(monkeypatch, replace(scenario, sites=(*scenario.sites[:-1], boiler)))
    monkeypatch.setattr(in_process, "ROUND_MS", 700)
    run_until(district, 21.2, spacing_s=1)
    _, end, plan = district.get_first_publication()
    assert (end.trigger, end.revisions) == (Trigger.CORRECTION, (Revision.DRIFT, Revision.SHIFT))
    assert not plan.shift_w[HEAT].any() and plan.prices[HEAT].max() < 0.2 * 2**24


@pytest.mark.parametrize("kind", LIMIT_KINDS)
def test_roll_takes_in_a_step_instead_of_giving_way(monkeypatch, kind):
    scenario = create_limited_scenario(kind, (DEPOT, BATTERY), events=(create_step(300, 15.1),))
    district = SlowDistrict(monkeypatch, scenario, slow_from_s=15 * 60 - 2)
    run_until(district, 16.5, spacing_s=1)
    (_, roll, _), (_, correction, _) = district.endings[:2]
    assert (roll.trigger, roll.failure, roll.revisions) == (Trigger.ROLL, None, (Revision.DRIFT,))
    assert (correction.trigger, correction.failure) == (Trigger.CORRECTION, None)

"""An agent follows the row that binds, whichever copy of its state it restarts from."""

from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from gridquorum.protocol.encoding import encode_power_vector
from gridquorum.protocol.outcome import Trigger
from gridquorum.protocol.units import ELECTRICITY, HORIZON, INTERVAL_MS
from gridquorum.simulation.events import LoadStep
from gridquorum.site import specification as spec
from gridquorum.site.agent_core import AgentCore
from gridquorum.site.agent_store import MemorySolveStore
from gridquorum.site.control.controller import Controller
from gridquorum.site.control.records import Commitment, CorrectionBid, SiteRecord
from gridquorum.site.live.ledger_reads import fetch_missed_schedules
from gridquorum.site.live.optimizer import OptimizerPlanner
from gridquorum.site.planner import SitePlanner
from tests.market_scenarios.district import District
from tests.market_scenarios.sites import (
    create_flexible_load,
    create_generator,
    create_grid,
    create_load,
    create_site,
)
from tests.network.support import run_in_loop
from tests.site.builders import answer_prices
from tests.site.random_sites import START_INTERVAL as START
from tests.site.test_control import BATTERY, Site

DEVICES = {
    "load": (create_flexible_load(390, 0.6),),
    "generator": (create_load(390), create_generator(380, 0.5)),
    "battery": (create_load(390), spec.Storage("electricity", 2000, 350, 1000, 0.95, cost_per_kwh=0.02)),
}


class RecordedRun:
    """Two load steps are corrected in one interval. The second is at the recorded site itself."""

    def __init__(self, devices):
        works = create_site("works", create_load(600, "works"))
        site = create_site("depot", *devices, electricity=(800, 400))
        district = District(
            create_grid(1000), works, site, profiles={"works": [1.0] * 8 + [0.5] * (HORIZON - 8)}
        )
        self.district, self.core = district, district._simulation.agents[2]
        # Each version of the stored record, and each adopted header with its row.
        self.records, self.rows = {}, []
        adopt_row, save_change = self.core.adopt_row, self.core.controller.on_change

        def record_row(header, row):
            if is_adopted := adopt_row(header, row):
                self.rows.append((header, row))
            return is_adopted

        def record_state():
            save_change()
            record = self.core.controller.update_record()
            self.records.setdefault((record.height, record.correction_bid), msgspec.json.encode(record))

        self.core.adopt_row, self.core.controller.on_change = record_row, record_state
        for minute, site_id, delta_kw in ((17, "works", 90), (21, "depot", 110)):
            district.run_until(minute)
            district.start_event(
                LoadStep, site_id, market="electricity", delta_kw=delta_kw, duration_minutes=20
            )
        district.run_until(24)
        assert sum(solve.trigger == Trigger.CORRECTION for solve in district.solves) >= 2
        self.interval = self.core.controller.interval
        self.draw_w = self.core.planner.compute_draw_w(self.interval)

    async def read_own_row(self, height):
        header, row = [item for item in self.rows if item[0].outcome.schedule.height <= height][-1]
        return SimpleNamespace(proof=SimpleNamespace(header=header), value=(None, row))

    async def restart(self, data, optimizer=None):
        """Return the planner of an agent that starts now with the record `data`, and reads the ledger."""
        core, record = self.core, SiteRecord() if data is None else msgspec.json.decode(data, type=SiteRecord)
        site, forecast = core.planner.specification, core.planner.forecast
        planner = SitePlanner(site, forecast, self.interval)
        if optimizer is not None:
            site = msgspec.structs.replace(site, devices=())
            planner = OptimizerPlanner(site, forecast, self.interval, optimizer)
        names = [str(index) for index in range(len(site.devices))]
        controller = Controller(
            planner, names, record, self.interval, elapsed_ms=self.district.time_ms % INTERVAL_MS
        )
        AgentCore(core.genesis, core.site, core.key, controller, MemorySolveStore(), core.clock).adopt_row(
            *self.rows[-1]
        )
        if controller.may_lack_schedule:
            await fetch_missed_schedules(self, controller, 0)
        return planner


@pytest.mark.parametrize("kind", DEVICES)
@run_in_loop
async def test_any_copy_of_the_state_gives_the_draw_of_the_running_agent(kind):
    run = RecordedRun(DEVICES[kind])
    assert run.draw_w[ELECTRICITY, 0] < 250_000
    for data in (None, *run.records.values()):
        draw_w = (await run.restart(data)).compute_draw_w(run.interval)
        assert draw_w[:, :4] == pytest.approx(run.draw_w[:, :4], abs=50)


@run_in_loop
async def test_own_optimizer_gets_the_corrected_power_after_a_wipe():
    run, powers_kw = RecordedRun(DEVICES["load"]), {}
    await run.restart(None, SimpleNamespace(adopt_schedule=powers_kw.__setitem__))
    assert powers_kw[run.interval][:, 0] == pytest.approx(run.draw_w[:, 0] / 1000, abs=0.05)


@run_in_loop
async def test_stored_bid_for_other_terms_of_the_correction_is_not_used():
    run = RecordedRun(DEVICES["load"])
    solve = run.core.controller.record.correction_bid.solve
    data = msgspec.json.encode(SiteRecord(correction_bid=CorrectionBid(solve, 0.99, (0, 0))))
    draw_w = (await run.restart(data)).compute_draw_w(run.interval)
    assert draw_w[:, 0] == pytest.approx(run.draw_w[:, 0], abs=50)


def adopt_row(site, first_interval, binding_interval, power_w, plan=None):
    commitment = Commitment(
        START + 9, START + 9, first_interval, binding_interval, encode_power_vector(power_w)
    )
    site.controller.adopt_commitment(commitment, plan)


@pytest.mark.parametrize("minute", [3, 9, 13])
def test_store_follows_a_late_row_with_the_energy_that_the_rest_of_the_interval_needs(minute):
    site, power_w = Site(BATTERY, prices=0.1), np.zeros((2, HORIZON), np.int64)
    site.set_minute(minute)
    stored_kwh = 160 * (15 - minute) / 60
    site.measure("storage", stored_kwh=stored_kwh)
    # The row does not refill the store, so a part of it is out of reach.
    power_w[ELECTRICITY, 0] = -150_000
    adopt_row(site, START, START, power_w)
    assert site.list_set_points("storage", "discharge_kw")[0] == pytest.approx(150, abs=0.5)


@pytest.mark.parametrize("seed", range(8))
def test_row_that_binds_an_interval_late_is_followed_where_the_store_allows(seed):
    """The solve has ended just past the quarter-hour, so its plan's first interval does not apply."""
    generator = np.random.default_rng(seed)
    site = Site(BATTERY, prices=0.1)
    prices = np.full(HORIZON, 0.2)
    prices[0], prices[generator.integers(20, 90)] = 0.01, 0.5
    plan = answer_prices(site.controller.planner.create_problem(START + 1), prices)
    assert plan.power_w[ELECTRICITY, 0] > 100_000
    site.set_minute(15.01)
    adopt_row(site, START + 1, START + 2, plan.power_w, plan)
    draw_w = site.controller.planner.compute_draw_w(START + 2)
    assert draw_w[:, :-1] == pytest.approx(plan.power_w[:, 1:], abs=20)


@pytest.mark.parametrize("seed", range(4))
def test_energy_that_a_late_row_has_not_planned_moves_beyond_its_horizon(seed):
    """The old row discharges the store in the interval that the late one has missed. Even shares are 1 kW."""
    generator, old_w = np.random.default_rng(seed), np.zeros((2, HORIZON), np.int64)
    site, prices = Site(BATTERY, prices=0.1), np.full(HORIZON, 0.2)
    old_w[ELECTRICITY, 1:4] = -generator.integers(50_000, 150_000), 100_000, 100_000
    adopt_row(site, START, START, old_w)
    prices[generator.integers(20, 90)] = 0.5
    plan = answer_prices(site.controller.planner.create_problem(START + 1), prices)
    site.set_minute(15.01)
    adopt_row(site, START + 1, START + 2, plan.power_w, plan)
    draw_w = site.controller.planner.compute_draw_w(START + 2)
    assert draw_w[:, :-1] == pytest.approx(plan.power_w[:, 1:], abs=200)

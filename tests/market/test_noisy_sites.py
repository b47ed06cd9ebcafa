"""A tiny site whose bids keep its marginal costs off the prices cannot change a district's plan."""

import numpy as np
import pytest

from gridquorum.protocol.outcome import Revision
from gridquorum.protocol.parameters import MarketParameters, MeteringParameters
from gridquorum.protocol.units import ELECTRICITY, HEAT, HORIZON, PRICE_SCALE
from gridquorum.simulation import in_process
from gridquorum.simulation.events import SiteAttack
from gridquorum.simulation.site_attacks.adaptive import Adaptive
from gridquorum.site.specification import CurtailableLoad, HeatPump
from tests.market.plant_district import create_boiler_site, create_grid_site, create_load, create_site
from tests.market.test_imposed_limits import list_published_plans

NOISE_W = 14
PLANTS = {
    "boiler": create_boiler_site(1000),
    "heat pump": create_site("plant", HeatPump(max_kw=250, cop=4.0), electricity=(250, 0), heat=(0, 1000)),
}


def check_plans(monkeypatch, plant, load_kw, adder_micros_per_kwh, is_noisy=True):
    """Assert that every published plan serves the heat load at ordinary prices."""
    random = np.random.default_rng(0)

    def list_noisy_vectors(_, current):
        """The adversary bids the first of these that passes the convexity check."""
        for intervals in random.permutation(HORIZON).reshape(-1, 3):
            power_w = current.honest_w.astype(float)
            power_w[ELECTRICITY, intervals] += random.choice([-NOISE_W, NOISE_W], len(intervals))
            yield power_w

    monkeypatch.setattr(Adaptive, "_list_candidates", list_noisy_vectors)
    process = CurtailableLoad(market="heat", profile=1.0, scale_kw=load_kw, min_fraction=0, cost_per_kwh=3)
    sites = (
        create_grid_site(1000, 0),
        create_site("works", create_load(600), process, electricity=(700, 0), heat=(1000, 0)),
        PLANTS[plant],
        create_site("kiosk", create_load(0.05), electricity=(0.1, 0)),
    )
    metering = MeteringParameters(deviation_adder_micros_per_kwh=adder_micros_per_kwh)
    parameters = MarketParameters(metering=metering)
    attack = SiteAttack(("kiosk",), "adaptive", at_minute=-15, duration_minutes=15)
    district, plans = list_published_plans(-1, sites, [attack] * is_noisy, parameters=parameters)
    assert Revision.RANGES in district.solve_ends[0].revisions and not district.flags
    heat_w = min(plan.power_w[1, HEAT].min() for plan in plans)
    assert heat_w == pytest.approx(1000 * load_kw, abs=parameters.balance_tolerance_w)
    assert max(plan.prices.max() for plan in plans) < PRICE_SCALE / 4


@pytest.mark.parametrize("plant", PLANTS)
def test_noise_does_not_use_up_the_time_for_a_retry_with_wider_ranges(plant, monkeypatch):
    check_plans(monkeypatch, plant, 800, 120_000)


@pytest.mark.parametrize("is_noisy", [False, True])
def test_noise_does_not_use_up_the_time_for_three_retries_with_slow_rounds(is_noisy, monkeypatch):
    monkeypatch.setattr(in_process, "ROUND_MS", 300)
    check_plans(monkeypatch, "boiler", 950, 1_000_000, is_noisy)

"""A register that updates rarely hides no missed rows, and shows none that its site has delivered."""

import numpy as np
import pytest

from gridquorum.market.credit.ranges import DRAW, find_failing_ranges
from gridquorum.protocol.units import ELECTRICITY, HORIZON, MINUTE_MS, QWH_PER_WH
from gridquorum.site.specification import Generator
from tests.market import plant_district
from tests.market.meter_cards import declare_registers
from tests.market.metered_district import MeteredDistrict, create_scenario
from tests.market.test_error_bounds import set_cards

INTERVAL_COUNT = 16


def list_miss_scores(seed, age_minutes, delivered_fraction, row_fractions):
    """Site 0 has a connection of 600 kW. Its register has the default resolution of a heat meter."""
    generator, district = np.random.default_rng(seed), MeteredDistrict(create_scenario([200], limit_kw=600))
    declare_registers(district, 0, 1000, age_minutes * MINUTE_MS)
    power_w = np.zeros((2, 2, HORIZON))
    power_w[0, ELECTRICITY] = 600_000 * generator.choice(row_fractions, HORIZON)
    district.publish(power_w)
    totals_wh = np.append(0, power_w[0, ELECTRICITY].cumsum()) * delivered_fraction / QWH_PER_WH
    phase_minutes, scores = generator.integers(age_minutes), []
    for minute in range(0, 15 * INTERVAL_COUNT + 1, 15):
        update_minute = minute - (minute + phase_minutes) % age_minutes
        value_wh = (
            5_000_000 + int(np.interp(update_minute / 15, range(HORIZON + 1), totals_wh)) // 1000 * 1000
        )
        time_ms = district.start_ms + minute * MINUTE_MS
        entry = district.physics.meters[0].sign_reading(time_ms, (value_wh, 0, 0, 0))
        assert district.commit([entry], time_ms) == []
        district.commit(time_ms=district.state.settlement.deadline_ms)
        scores.append(district.state.credit.ranges.miss_scores[0, ELECTRICITY, DRAW])
    return scores, find_failing_ranges(district.state.credit.ranges)[0, ELECTRICITY, DRAW]


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("age_minutes", [20, 37, 60])
@pytest.mark.parametrize("delivered_fraction", [0, 0.1])
def test_site_that_misses_its_rows_loses_its_excess(seed, age_minutes, delivered_fraction):
    assert list_miss_scores(seed, age_minutes, delivered_fraction, [0.4, 0.5])[1]


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("age_minutes", [20, 37, 60])
def test_site_that_follows_uneven_rows_misses_none(seed, age_minutes):
    assert not any(list_miss_scores(seed, age_minutes, 1, [0, 0, 0.12, 0.9])[0])


@pytest.mark.parametrize("is_repaired", [False, True])
def test_plant_regains_its_range_only_once_its_slow_register_advances(is_repaired, monkeypatch):
    """The plant bids 400 kW throughout, but its output reaches nobody."""
    set_cards(monkeypatch, (1000,) * 4, (0, 60 * MINUTE_MS, 0, 0))
    sites = (
        plant_district.create_grid_site(2000, 0),
        plant_district.create_site("works", plant_district.create_load(1200), electricity=(2000, 0)),
        plant_district.create_site("broken", Generator("electricity", 400, 0.1), electricity=(400, 400)),
    )
    district = plant_district.start_district(sites)
    buildings, is_broken = district.physics.buildings, True
    adopt_set_points = buildings.adopt_set_points
    buildings.adopt_set_points = lambda site, interval, draw_w: adopt_set_points(
        site, interval, draw_w * (site != 2 or not is_broken)
    )
    district.run_until(166)
    is_broken, supplies_w = not is_repaired, []
    for minute in range(167, 215):
        district.run_until(minute)
        supplies_w.append(-district.state.schedule.plan.power_w[2, ELECTRICITY].min())
    # The margin of a range is 1% of the connection.
    assert (max(supplies_w) > 4000) == is_repaired

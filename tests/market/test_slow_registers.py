"""A register that updates rarely hides no missed rows, and shows none that its site has delivered."""

import numpy as np
import pytest

from gridquorum.market.credit.ranges import DRAW, find_failing_ranges
from gridquorum.protocol.units import ELECTRICITY, HORIZON, MINUTE_MS, QWH_PER_WH
from tests.market.meter_cards import declare_registers
from tests.market.metered_district import MeteredDistrict, create_scenario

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

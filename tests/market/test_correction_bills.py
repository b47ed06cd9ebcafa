"""The site whose deviation a correction has relieved pays for that relief."""

import pytest
from msgspec.structs import replace

from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.simulation.in_process import InProcessDistrict
from gridquorum.simulation.scenario_feeders import FeederSpecification, FlowLimits
from tests.market.final_days import finalize_days
from tests.market.limited_district import FLEXIBLE_SITE, GRID, PLANT, create_limited_scenario
from tests.market.test_correction_retries import PROCESS, run_step
from tests.market.test_corrections import create_step, run_until, sum_lines


def create_step_scenario(feeder_limit_kw, end_minute):
    """The plant's step passes the grid's limit. Nobody on its own feeder is flexible."""
    process, step = replace(PROCESS, cost_per_kwh=3.0), create_step(300, 16, end_minute)
    scenario = create_limited_scenario("grid", (process,), events=(step,))
    plant, flexible, grid = scenario.sites
    feeder = FeederSpecification("feeder", FlowLimits(feeder_limit_kw, feeder_limit_kw))
    return replace(scenario, sites=(plant, replace(flexible, feeder="west"), grid), feeders=(feeder,))


def run_district(feeder_limit_kw, end_minute):
    return run_step(create_step_scenario(feeder_limit_kw, end_minute), 16, 31)


def compute_costs_micros(feeder_limit_kw):
    """Return each site's final bill for the interval of a brief step."""
    district = run_district(feeder_limit_kw, 17)
    final = finalize_days(district.state)
    return [final.sum_lines(site) - sum_lines(bill) for site, bill in enumerate(district.bills[0][1])]


def test_brief_step_costs_the_same_whether_or_not_its_feeder_is_given_up():
    expected, actual = map(compute_costs_micros, (1500, 610))
    assert actual[FLEXIBLE_SITE] < -100e6
    # The grid connection still buys back the guard below its limit.
    assert actual[GRID] == pytest.approx(expected[GRID], abs=-actual[FLEXIBLE_SITE] / 100)
    # The feeder's own correction has sold its last 8 kW at the tariff, before the grid's raised the price.
    saving_micros = 8 / 4 * (3.0 - 0.1) * 1e6
    assert actual[PLANT] == pytest.approx(expected[PLANT] - saving_micros, rel=0.02)


def test_lasting_step_pays_no_shortfall():
    final = finalize_days(run_district(610, 30).state)
    for site in (PLANT, FLEXIBLE_SITE, GRID):
        assert final.sum_lines(site, LineKind.FEEDER_SHORTFALL) == pytest.approx(0, abs=1e6)


def test_untraded_deviation_is_not_relieved_again_while_the_grid_s_reading_is_late():
    district = InProcessDistrict(create_step_scenario(610, 30))
    district.run_until(15.9)
    advance = district.physics.advance

    def omit_grid_readings_after_correction(time_ms):
        is_corrected = district.state.balancing.drift.corrected_rows.time_ms > 0
        return [item for item in advance(time_ms) if item.meter != GRID or not is_corrected]

    district.physics.advance = omit_grid_readings_after_correction
    run_until(district, 17)
    position = district.state.settlement.positions[district.time_ms // INTERVAL_MS]
    assert position.power_w[FLEXIBLE_SITE, 0] == pytest.approx(117_500, abs=3000)

"""A seeded slice of drift_model.py, and the allowance that bounds what one meter can trigger."""

import numpy as np
import pytest

from gridquorum.market.balancing.drift_trigger import (
    ALLOWANCE_BURST_COUNT,
    ALLOWANCE_PERIOD_MS,
    BACKLOG_PERIOD_MS,
    create_trigger,
    record_drift,
    reset_trigger,
)
from gridquorum.protocol.encoding import ZERO_DIGEST
from gridquorum.protocol.payloads import Reading
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.simulation.events import LoadStep
from tests.market.drift_model import CASES, DriftModel, time_case
from tests.market.metered_district import MeteredDistrict, create_scenario
from tests.membership.changing_district import start_district


def create_model():
    return DriftModel(site_count=30, draw_kw=17_000, seed=5)


@pytest.mark.parametrize("case", CASES)
def test_step_of_two_percent_reaches_a_schedule_in_time(case):
    delays_s = time_case(create_model(), case, 40 if case == "exhausted" else 16)
    assert delays_s[:20].max() <= 15
    assert (15 < delays_s.max() <= 60) == (case == "exhausted")


def test_lying_meter_triggers_no_more_than_its_allowance():
    honest, model = create_model(), create_model()
    model.liar = 1
    for each in (honest, model):
        each.run(1800)
    extra_count = len(model.solves) - len(honest.solves)
    assert 40 < extra_count <= ALLOWANCE_BURST_COUNT + 1_800_000 // ALLOWANCE_PERIOD_MS


def test_readings_before_the_first_interval_trigger_nothing():
    district = MeteredDistrict(create_scenario([200]))
    for time_ms in range(district.start_ms - 5_000, district.start_ms, 1_000):
        assert district.commit([district.physics.meters[0].sign_reading(time_ms, (0,) * 4)], time_ms) == []
    assert district.state.balancing.drift.trigger.due_ms is None


def test_header_does_not_change_with_a_reading():
    district = start_district()
    before, interval = district.outcome.drift, district.get_interval()
    register_wh, _ = district.meters[1]
    reading = Reading(
        interval + 2, interval * INTERVAL_MS + 60_000, (register_wh + 4_321, 0, 0, 0), ZERO_DIGEST
    )
    outcome = district.commit([district.sign_with(reading, "meter", 1)], elapsed_ms=60_000)
    assert outcome.rejections == () and district.state.balancing.drift.accounts != before
    assert outcome.drift == before


def test_the_roll_plans_the_forecast_errors_of_its_interval():
    model = create_model()
    model.run(4 * 900 - 1)
    # The first roll precedes every reading.
    assert len(model.solves) <= 3 * 4 + 1
    assert sum(end_ms % INTERVAL_MS < 60_000 for end_ms, _ in model.solves) == 2 + 3


def test_a_backlog_of_three_hours_opens_one_solve():
    district = MeteredDistrict(create_scenario([200, 300]))
    district.publish()
    district.physics.start_event(
        LoadStep(sites=(district.scenario.sites[0].id,), market="electricity", delta_kw=30, at_minute=0)
    )
    readings = district.physics.advance(end_ms := district.start_ms + 12 * INTERVAL_MS + 300_000)
    due_times_ms = []
    # A client sends one interval's readings per block.
    for index in range(14):
        start_ms = district.start_ms + (index - 1) * INTERVAL_MS
        entries = [item.entry for item in readings if start_ms < item.time_ms <= start_ms + INTERVAL_MS]
        district.commit(entries, end_ms + 1000 * index)
        due_times_ms.append(district.state.balancing.drift.trigger.due_ms)
    assert all(item is None or item > end_ms + 1000 * index for index, item in enumerate(due_times_ms))
    assert due_times_ms[-1] <= end_ms + 13_000 + 2 * BACKLOG_PERIOD_MS


def test_a_large_district_gathers_the_readings_of_one_step():
    trigger, step_w = reset_trigger(create_trigger(8000), (1000, 1000)), np.array([[5000, 0]])
    for site, time_ms in enumerate((10_000, 10_500)):
        trigger = record_drift(trigger, np.array([site]), 0 * step_w, np.array([0]), step_w, time_ms)
        assert trigger.due_ms == 10_800

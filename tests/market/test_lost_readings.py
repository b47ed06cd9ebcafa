"""A site that follows its schedule shows no deviation anywhere, whichever of its readings are lost."""

import numpy as np
import pytest

from gridquorum.market.balancing.projection import project_limit_meters, project_site_deviations
from gridquorum.protocol.units import MINUTE_MS, QWH_PER_WH
from tests.market.test_late_readings import CHECK_METER, GAP_KINDS, GRID, OWN_KINDS, ExactDistrict

ROUNDING_QWH = 50 * QWH_PER_WH


def run_minutes(district, minutes, get_dead_meters, halted_minutes=()):
    """Sign readings at each of `minutes`, which count from the district's start."""
    for minute in minutes:
        district.index, offset_minutes = divmod(minute, 15)
        district.sign_readings(offset_minutes * MINUTE_MS, get_dead_meters(minute))
        if minute not in halted_minutes:
            district.deliver(district.start_ms + minute * MINUTE_MS)
            district.commit()


def run_with_outage(seed, meters, resume_minute, end_minute):
    district = ExactDistrict(seed, deviating_sites=())
    run_minutes(district, range(1, end_minute + 1), lambda minute: meters * (5 < minute < resume_minute))
    return district


def check_no_deviation(district):
    """The limit is the value of 100 Wh at the highest price."""
    for kind in {*OWN_KINDS[1:], *GAP_KINDS}:
        assert district.list_totals(kind) == pytest.approx([0] * (GRID + 1), abs=90_000), kind
    assert abs(district.state.balancing.drift.accounts[0].drift_qwh) < 2 * ROUNDING_QWH
    district.check_no_gap()


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("resume_minute", [19, 59, 60, 61, 63, 68])
def test_lost_readings_cause_no_drift_and_no_billed_deviation(seed, resume_minute):
    check_no_deviation(run_with_outage(seed, [0], resume_minute, 95))


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("resume_minute", [19, 61, 68])
def test_lost_readings_project_no_deviation_for_a_correction(seed, resume_minute):
    district = run_with_outage(seed, [0, GRID, CHECK_METER], resume_minute, resume_minute + 1)
    inputs, time_ms = district.state.balancing_input, district.time_ms
    deviations_qwh, _, is_unknown = project_site_deviations(inputs, time_ms)
    assert not is_unknown.any()
    assert np.abs(deviations_qwh).max() < ROUNDING_QWH
    flows_w = project_limit_meters(inputs, time_ms).flows_w[:, 0].max(1)
    expected_w = QWH_PER_WH * district.true_wh[[GRID, CHECK_METER], district.index]
    # The expected losses shift a check meter's division slightly.
    assert flows_w == pytest.approx(expected_w, rel=0.005)


@pytest.mark.parametrize(("last_minute", "next_minute"), [(27, 36), (29, 32), (17, 31), (29, 45), (14, 31)])
@pytest.mark.parametrize("halted_minutes", [(), range(20, 50)], ids=["timely", "late"])
def test_short_outage_across_a_boundary_causes_no_billed_deviation(last_minute, next_minute, halted_minutes):
    district = ExactDistrict(0, deviating_sites=())
    run_minutes(
        district, range(1, 65), lambda minute: [0] * (last_minute < minute < next_minute), halted_minutes
    )
    check_no_deviation(district)


def test_excess_in_a_long_span_is_drift():
    district = ExactDistrict(0, deviating_sites=())
    district.true_wh[0, :4] += 15_000
    run_minutes(district, range(1, 59), lambda minute: [0] * (5 < minute < 58))
    # 1 kWh per minute, also in the intervals that were settled as scheduled.
    drift_qwh = district.state.balancing.drift.accounts[0].drift_qwh
    assert drift_qwh == pytest.approx(QWH_PER_WH * 58_000, abs=ROUNDING_QWH)


@pytest.mark.parametrize("seed", range(12))
def test_halts_and_lost_readings_charge_nothing(seed):
    district, generator = ExactDistrict(seed, deviating_sites=()), np.random.default_rng(seed)

    def draw_minutes():
        starts = generator.integers(5, 120, 2).tolist()
        return {minute for start in starts for minute in range(start, start + generator.integers(20, 70))}

    lost_minutes, halted_minutes = [draw_minutes() for _ in district.meters], draw_minutes()
    run_minutes(
        district,
        range(1, 245),
        lambda minute: [meter for meter, minutes in enumerate(lost_minutes) if minute in minutes],
        halted_minutes,
    )
    check_no_deviation(district)

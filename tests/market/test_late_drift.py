"""Drift does not depend on when readings arrive."""

import numpy as np
import pytest

from gridquorum.protocol.units import HORIZON, INTERVAL_MS, MINUTE_MS
from tests.market.test_high_readings import add_glitch
from tests.market.test_late_readings import SITE_COUNT, ExactDistrict

INTERVAL_COUNT = 12


def get_account(district):
    return district.state.balancing.drift.published_accounts[0]


def run_intervals(seed, delay_probability):
    """No cap writes off any drift."""
    district = ExactDistrict(seed, scale_w=40_000, shift_cap_ppm=1_000_000)
    generator = np.random.default_rng(seed)
    for _ in range(INTERVAL_COUNT):
        is_delayed = generator.random(SITE_COUNT) < delay_probability
        district.run_interval({site: int(generator.integers(2)) for site in np.flatnonzero(is_delayed)})
    for _ in range(2):
        district.run_interval()
    return district


@pytest.mark.parametrize("seed", range(8))
def test_late_readings_add_the_drift_of_timely_ones(seed):
    expected, account = (get_account(run_intervals(seed, value)) for value in (0, 0.7))
    assert account.drift_qwh == pytest.approx(expected.drift_qwh, abs=16 * INTERVAL_COUNT)
    assert account.carried_qwh == pytest.approx(expected.carried_qwh, abs=16 * INTERVAL_COUNT)


def test_late_readings_stay_within_their_meters_cap():
    district = ExactDistrict(0, deviating_sites=(), min_meter_shift_cap_w=1000, meter_shift_cap_ppm=0)
    district.true_wh[[0, -2, -1], :4] += 10_000
    for index in range(6):
        district.run_interval({0: 0} if index < 4 else None)
    account = get_account(district)
    assert account.drift_qwh == 4 * 4 * 10_000
    assert account.carried_qwh == 8 * 1000


def test_late_readings_of_unplanned_intervals_add_no_drift():
    district = ExactDistrict(0, deviating_sites=())
    district.true_wh = np.tile(district.true_wh, 2)
    for index in range(HORIZON + 4):
        district.run_interval({0: 0} if HORIZON <= index < HORIZON + 2 else None)
    assert any(bills[0].correction_wh[0] for bills in district.bills)
    assert get_account(district).drift_qwh == pytest.approx(0, abs=16)


def check_drift_of_bills(district):
    """The last bill is exact, and no reading follows its interval."""
    assert any(bills[0].correction_wh[0] for bills in district.bills)
    expected_qwh = sum(
        4 * (bill.metered_wh[0] + bill.correction_wh[0]) - bill.scheduled_w[0]
        for bills in district.bills
        for bill in bills[:SITE_COUNT]
    )
    assert get_account(district).drift_qwh == pytest.approx(expected_qwh, abs=16 * INTERVAL_COUNT)


@pytest.mark.parametrize("seed", range(8))
def test_outage_that_ends_before_its_intervals_bill_adds_its_drift_once(seed):
    """The span of the outage is known in time, but waits for the bill of its last interval."""
    district, generator = ExactDistrict(seed, scale_w=40_000), np.random.default_rng(seed)
    for index in range(INTERVAL_COUNT):
        dead_meters = [0] * (index == 2 or generator.random() < 0.3)
        district.run_interval({0: 0} if generator.random() < 0.3 else None, dead_meters, end_offset_ms=20_000)
    for _ in range(2):
        district.run_interval()
    check_drift_of_bills(district)


def test_held_jump_adds_its_drift_once():
    district = ExactDistrict(0, deviating_sites=())
    add_glitch(district, 0, 0, 20_000, range(30, 999))
    for _ in range(4):
        district.run_interval(offsets_ms=range(MINUTE_MS, INTERVAL_MS, 4 * MINUTE_MS))
    check_drift_of_bills(district)

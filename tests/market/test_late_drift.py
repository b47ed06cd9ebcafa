"""Drift does not depend on when readings arrive."""

import numpy as np
import pytest

from gridquorum.protocol.units import HORIZON
from tests.market.test_late_readings import SITE_COUNT, ExactDistrict

INTERVAL_COUNT = 12


def get_account(district):
    return district.accounts.metering.drift.published_accounts[0]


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

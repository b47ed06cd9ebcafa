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
    assert any(bills[0].is_estimated for bills in district.bills[HORIZON:])
    assert get_account(district).drift_qwh == pytest.approx(0, abs=16)


@pytest.mark.parametrize("seed", range(6))
def test_drift_of_any_readings_is_repaid_scheduled_carried_or_written_off(seed):
    district, generator = ExactDistrict(seed), np.random.default_rng(seed)
    for _ in range(INTERVAL_COUNT):
        is_delayed, is_dead = generator.random((2, SITE_COUNT)) < 0.3
        district.run_interval(dict.fromkeys(np.flatnonzero(is_delayed), 0), np.flatnonzero(is_dead).tolist())
        rows_w = [
            district.state.settlement.positions[key].power_w
            for key in sorted(district.state.settlement.positions)
        ]
        district.publish(np.stack((rows_w[1:] * 2)[:HORIZON], 2))
        account = district.state.balancing.drift.accounts[0]
        parts_qwh = account.repaid_qwh, account.scheduled_qwh, account.carried_qwh, account.written_off_qwh
        assert account.drift_qwh == sum(parts_qwh)
    for _ in range(2):
        district.run_interval()
    assert get_account(district).repaid_qwh and get_account(district).written_off_qwh
    check_drift_of_bills(district)


def check_drift_of_bills(district):
    """The last bill is exact, and no reading follows its interval."""
    final = district.final
    scheduled_qwh = sum(bill.scheduled_w[0] for bills in district.bills for bill in bills[:SITE_COUNT])
    expected_qwh = 4 * sum(map(final.sum_energy_wh, range(SITE_COUNT))) - scheduled_qwh
    assert get_account(district).drift_qwh == pytest.approx(expected_qwh, abs=16 * INTERVAL_COUNT)


@pytest.mark.parametrize("seed", range(8))
def test_outage_that_ends_before_its_intervals_bill_adds_its_drift_once(seed):
    district, generator = ExactDistrict(seed, scale_w=40_000), np.random.default_rng(seed)
    for index in range(INTERVAL_COUNT):
        dead_meters = [0] * (index == 2 or generator.random() < 0.3)
        district.run_interval({0: 0} if generator.random() < 0.3 else None, dead_meters, end_offset_ms=20_000)
    for _ in range(2):
        district.run_interval()
    assert any(bills[0].is_estimated for bills in district.bills)
    check_drift_of_bills(district)


def test_lasting_jump_adds_its_drift_once():
    district = ExactDistrict(0, deviating_sites=())
    add_glitch(district, 0, 0, 20_000, range(30, 999))
    for _ in range(4):
        district.run_interval(offsets_ms=range(MINUTE_MS, INTERVAL_MS, 4 * MINUTE_MS))
    check_drift_of_bills(district)

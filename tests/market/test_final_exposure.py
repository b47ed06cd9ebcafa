"""Who bears a default depends on the day's readings, and not on when they arrive."""

import numpy as np
import pytest

from gridquorum.market.settlement.waterfall import allocate_default
from gridquorum.protocol.units import HORIZON
from tests.market.test_late_readings import CHECK_METER, SITE_COUNT, ExactDistrict

INTERVAL_COUNT = 8


def run_district(seed, late_meters):
    """A second plan halves the rows at other prices, so the sites gain and lose on their trades."""
    district = ExactDistrict(seed)
    positions = district.state.settlement.positions.values()
    power_w = np.stack([position.power_w for position in positions], 2) // 8 * 4
    district.publish(
        np.roll(power_w, -1, 2), np.random.default_rng(seed + 1).choice([0.05, 0.1, 0.2], HORIZON)
    )
    for index in range(INTERVAL_COUNT):
        district.run_interval(dict.fromkeys(late_meters, 0) if index < INTERVAL_COUNT - 1 else {})
    return district


def allocate_unpaid_losses(exposure):
    """Site 0 defaults on more than its losses."""
    shortfalls_micros = np.array([10**10, *[-(10**10)] * SITE_COUNT])
    return allocate_default(exposure, shortfalls_micros, np.ones(SITE_COUNT + 1, np.int64), 0).charges_micros


@pytest.mark.parametrize("seed", range(6))
def test_charges_of_a_default_do_not_depend_on_when_readings_arrive(seed):
    timely, late = (run_district(seed, meters) for meters in ((), {0, seed % (CHECK_METER + 1)}))
    provisional = [item.state.settlement.clearing.provisional_days[0].exposure for item in (timely, late)]
    assert not np.array_equal(*(item.losses_micros for item in provisional))
    expected, actual = (item.final.exposures[0] for item in (timely, late))
    assert np.array_equal(actual.losses_micros, expected.losses_micros)
    assert np.array_equal(allocate_unpaid_losses(actual), allocate_unpaid_losses(expected))
    assert np.array_equal(expected.losses_micros, provisional[0].losses_micros)


def test_invoice_has_the_final_exposure():
    district = run_district(0, {0})
    district.true_wh = np.tile(district.true_wh, 2)
    while not district.published_days.exposures:
        provisional = district.state.settlement.clearing.provisional_days[0].exposure
        district.run_interval(offsets_ms=())
    booked, (final,) = (
        district.state.settlement.clearing.open_period.exposure,
        district.published_days.exposures,
    )
    assert np.array_equal(allocate_unpaid_losses(booked), allocate_unpaid_losses(final))
    assert not np.array_equal(allocate_unpaid_losses(booked), allocate_unpaid_losses(provisional))

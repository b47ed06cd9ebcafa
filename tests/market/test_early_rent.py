"""A congested grid connection's rent and peak charges do not depend on when its readings arrive."""

import numpy as np
import pytest

from gridquorum.market.settlement import utility_accounts
from gridquorum.protocol.bills import LineKind
from tests.market.test_late_readings import GRID
from tests.market.test_peak_charges import (
    INTERVAL_COUNT,
    PRICE_MICROS_PER_KW,
    compute_cost_micros,
    start_district,
    sum_invoiced_peaks,
)


def check_late_readings(seed, late_indexes, charge_micros_per_kw=1 << 40, low_intervals=slice(0), **keys):
    """A third of the utility's rate is approved. The second month begins at index 6."""
    results = []
    for indexes in ((), late_indexes):
        district = start_district(
            seed, PRICE_MICROS_PER_KW // 3, charge_micros_per_kw, is_congested=True, **keys
        )
        district.true_wh[:, low_intervals] //= 3
        district.true_wh[:, INTERVAL_COUNT:] = 0
        for index in range(INTERVAL_COUNT + 1):
            district.run_interval({GRID: 0} if index in indexes else {})
        cost_micros = compute_cost_micros(district)
        assert sum_invoiced_peaks(district, cost_micros) == cost_micros
        results.append([district.sum_lines(GRID, kind) for kind in (LineKind.RENT, LineKind.PEAK_CHARGE)])
    assert results[0] == results[1]
    assert results[0][0] > 0 > results[0][1] > -cost_micros


def test_readings_are_late_from_the_first_interval():
    check_late_readings(0, range(3))


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("late_indexes", [range(3, 9), range(6, 10), range(9)], ids=str)
def test_readings_are_late_at_a_months_start(seed, late_indexes):
    check_late_readings(seed, late_indexes, 1_000_000, deviating_sites=())


@pytest.mark.parametrize("seed", range(8))
def test_only_the_second_month_has_a_peak(seed):
    check_late_readings(seed, range(9), low_intervals=slice(6))


@pytest.mark.parametrize("seed", range(3, 8))
@pytest.mark.parametrize("charge_micros_per_kw", [1_000_000, 1 << 40])
def test_late_readings_change_the_estimated_rent(seed, charge_micros_per_kw):
    is_late = np.random.default_rng(seed).random(INTERVAL_COUNT) < 0.7
    check_late_readings(seed, np.flatnonzero(is_late), charge_micros_per_kw)


@pytest.mark.parametrize("seed", range(4))
def test_advance_outlasts_the_record_of_its_month(monkeypatch, seed):
    monkeypatch.setattr(utility_accounts, "MAX_MONTH_COUNT", 1)
    check_late_readings(seed, range(3), low_intervals=slice(6, None))

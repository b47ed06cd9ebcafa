"""The rent that pays for a peak charge does not depend on when the grid's readings arrive."""

import numpy as np
import pytest

from gridquorum.market.settlement import peak_charges
from gridquorum.protocol.bills import LineKind
from tests.market.test_late_readings import GRID
from tests.market.test_peak_charges import INTERVAL_COUNT, run_intervals, start_district


def test_rent_before_the_first_complete_interval_pays_for_the_peak():
    district = start_district(0, 0, 1 << 40, is_congested=True)
    run_intervals(district, late_count=3)
    assert district.sum_lines(GRID, LineKind.RENT) == -district.sum_lines(GRID, LineKind.PEAK_CHARGE) > 0


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("late_indexes", [range(3, 9), range(6, 10), range(9)], ids=str)
def test_rent_pays_for_the_same_peaks_if_readings_are_late_at_a_months_start(seed, late_indexes):
    """The second month begins at index 6. The grid follows its row, so its estimates have the true rent."""
    totals_micros = []
    for indexes in ((), late_indexes):
        district = start_district(seed, 0, 1_000_000, is_congested=True, deviating_sites=())
        for index in range(INTERVAL_COUNT):
            district.run_interval({GRID: 0} if index in indexes else {})
        totals_micros.append(district.sum_lines(GRID, LineKind.PEAK_CHARGE))
    assert totals_micros[1] == totals_micros[0] < 0


@pytest.mark.parametrize("seed", range(8))
def test_late_correction_of_rent_counts_in_its_own_month(seed):
    """Only the second month has a peak, and its charge exceeds all rent."""
    district = start_district(seed, 0, 1 << 40, is_congested=True)
    district.true_wh[:, :6] //= 3
    for index in range(INTERVAL_COUNT):
        district.run_interval({GRID: 0} if index < 9 else {})
    timely = start_district(seed, 0, 1 << 40, is_congested=True)
    timely.true_wh[:, :6] //= 3
    run_intervals(timely)
    assert district.sum_lines(GRID, LineKind.PEAK_CHARGE) == timely.sum_lines(GRID, LineKind.PEAK_CHARGE) < 0


@pytest.mark.parametrize("seed", range(3, 8))
@pytest.mark.parametrize("charge_micros_per_kw", [1_000_000, 1 << 40])
def test_refunded_rent_pays_for_no_peak(seed, charge_micros_per_kw):
    """The grid deviates from its row, so late readings change the rent that its estimates have paid."""
    totals_micros = []
    for delay_probability in (0, 0.7):
        district = start_district(seed, 0, charge_micros_per_kw, is_congested=True)
        district.true_wh[:, INTERVAL_COUNT:] = 0
        for is_late in np.random.default_rng(seed).random(INTERVAL_COUNT) < delay_probability:
            district.run_interval({GRID: 0} if is_late else {})
        district.run_interval()
        totals_micros.append(district.sum_lines(GRID, LineKind.PEAK_CHARGE))
    assert totals_micros[1] == totals_micros[0] < 0


@pytest.mark.parametrize("seed", range(4))
def test_unpaid_charge_outlasts_the_record_of_its_month(monkeypatch, seed):
    """Only the first month has a peak, and its charge exceeds all rent."""
    monkeypatch.setattr(peak_charges, "MAX_MONTH_COUNT", 1)
    district = start_district(seed, 0, 1 << 40, is_congested=True)
    district.true_wh[:, 6:] //= 3
    run_intervals(district)
    assert district.sum_lines(GRID, LineKind.RENT) == -district.sum_lines(GRID, LineKind.PEAK_CHARGE) > 0
    assert len(district.state.settlement.peak_charges.due_micros[GRID]) == 1

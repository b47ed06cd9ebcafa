"""The rent that pays for a peak charge does not depend on when the grid's readings arrive."""

import pytest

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

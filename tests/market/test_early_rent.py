"""The rent that pays for a peak charge does not depend on when the grid's first readings arrive."""

from gridquorum.protocol.bills import LineKind
from tests.market.test_late_readings import GRID
from tests.market.test_peak_charges import run_intervals, start_district


def test_rent_before_the_first_complete_interval_pays_for_the_peak():
    district = start_district(0, 0, 1 << 40, is_congested=True)
    run_intervals(district, late_count=3)
    assert district.sum_lines(GRID, LineKind.RENT) == -district.sum_lines(GRID, LineKind.PEAK_CHARGE) > 0

"""Districts whose on/off decisions cost more than the target allows."""

import pytest

from tests.known_bugs import mark_known_bug
from tests.oracle.comparison import measure_rows
from tests.oracle.mixed_integer import Limits
from tests.oracle.plant_districts import PlantDistrict, Variant
from tests.oracle.plant_optimum import MAX_GAP, solve_plant_optimum


@mark_known_bug("journal/bugs/bug-rounding-misses-cost-target.md")
@pytest.mark.parametrize(("seed", "max_site_count"), [(900010, 30), (7121, 14)], ids=["heat pump", "boiler"])
def test_small_district_with_a_large_unit_is_near_the_optimum(seed, max_site_count):
    driver = PlantDistrict(seed, Variant("random", max_site_count=max_site_count)).driver
    if not driver.run_step("c").is_published:
        pytest.fail("the solve has failed")
    cost, _, inputs = measure_rows(driver)
    assert solve_plant_optimum(driver.scenario, inputs, Limits()).compute_gap(cost) <= MAX_GAP

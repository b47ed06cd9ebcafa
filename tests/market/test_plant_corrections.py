"""A correction can start on/off plant."""

import pytest

from gridquorum.site.specification import Generator
from tests.market.limited_district import FLEXIBLE_SITE, LIMIT_KINDS, list_imports_kw, start_district
from tests.market.test_corrections import create_step, run_until

STANDBY_ENGINE = Generator("electricity", 400, 0.4, min_on_kw=200, start_cost=10, min_up_minutes=60)


@pytest.mark.parametrize("kind", LIMIT_KINDS)
def test_standby_engine_starts_at_a_load_step_and_later_plans_count_on_its_minimum_time(kind):
    district = start_district(kind, (STANDBY_ENGINE,), plant_kw=900, events=(create_step(200),))
    run_until(district, 21)
    assert district.state.schedule.plan.power_w[FLEXIBLE_SITE, 0, 1:6].tolist() == [-200_000] * 4 + [0]
    run_until(district, 30)
    district.run_until(110)
    assert list_imports_kw(district) == pytest.approx([900, 900, 700, 700, 700, 700, 900], abs=5)
    assert not district.broken_set_point_count and not district.flags

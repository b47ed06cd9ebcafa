"""A load step that would pass a limit is corrected within its interval."""

import pytest

from gridquorum.protocol.outcome import Trigger
from gridquorum.simulation.events import LoadStep
from tests.market_scenarios.sites import (
    IMPORT_PRICE,
    create_flexible_load,
    create_limit,
    create_load,
    create_site,
)

pytestmark = pytest.mark.parametrize("kind", ["grid", "feeder"])


def run_load_step(start_district, kind, flexible_kw, delta_kw):
    """The plan uses 990 kW of the limit of 1,000 kW. The step lasts from minute 20 to the interval's end."""
    grid, feeders = create_limit(kind, 1000)
    district = start_district(
        grid,
        create_site("works", create_load(990 - flexible_kw), feeder="east"),
        create_site("depot", create_flexible_load(flexible_kw, 0.6), feeder="east"),
        feeders=feeders,
    )
    district.run_until(20)
    district.start_event(LoadStep, "works", market="electricity", delta_kw=delta_kw, duration_minutes=10)
    solves = district.run_until(21)
    district.run_until(35)
    return district, [solve for solve in solves if solve.trigger == Trigger.CORRECTION]


def test_flexible_load_keeps_the_limit(start_district, kind):
    district, corrections = run_load_step(start_district, kind, flexible_kw=390, delta_kw=250)
    assert corrections[0].end_minute < 20.5
    assert district.list_failures() == []
    assert 990 < -district.get_metered_kw("grid", 1) <= 1000
    # The depot has sold its relief for more than it had paid for that energy.
    assert district.sum_lines("depot", intervals=slice(1, 2)) < 0


def test_insufficient_relief_is_used_and_reported(start_district, kind):
    district, _ = run_load_step(start_district, kind, flexible_kw=100, delta_kw=400)
    # Without relief the mean would be 1,257 kW, and with all of it 1,190 kW.
    assert -district.get_metered_kw("grid", 1) < 1200
    assert {failure.feeder_name for failure in district.list_failures()} == {
        "east" if kind == "feeder" else None
    }


def test_shortage_within_the_tolerance_sets_no_scarcity_price(start_district, kind):
    """The step lacks about 3 kW of relief, as a mean of the interval."""
    district, _ = run_load_step(start_district, kind, flexible_kw=100, delta_kw=115)
    assert -district.get_metered_kw("grid", 1) < 1006
    assert district.sum_lines("works", intervals=slice(1, 2)) < IMPORT_PRICE * 890 / 4 + 0.7 * 115 / 6

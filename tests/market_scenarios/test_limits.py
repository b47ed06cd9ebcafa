"""A plan keeps the grid contract and the feeder limits. Margins, fallbacks and ramps give way to it."""

import pytest
from pytest import approx

from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.units import ELECTRICITY, HORIZON
from gridquorum.simulation.events import SiteSilent
from tests.known_bugs import mark_known_bug
from tests.market_scenarios.sites import (
    IMPORT_PRICE,
    create_flexible_load,
    create_limit,
    create_load,
    create_profile,
    create_site,
)

pytestmark = pytest.mark.parametrize("kind", ["grid", "feeder"])


def start_lossy_district(start_district, kind, *devices):
    """The losses are 20 kW at the limit of 1,000 kW."""
    grid, feeders = create_limit(kind, 1000)
    works = create_site("works", *devices, feeder="east")
    return start_district(grid, works, feeders=feeders, feeder_loss_fraction=0.02)


def test_margin_covers_the_losses(start_district, kind):
    district = start_lossy_district(start_district, kind, create_load(600), create_flexible_load(600, 0.6))
    district.run_until(0.1)
    assert district.schedule.power_kw["works"][ELECTRICITY] == approx(980, abs=3)


def test_first_plan_already_has_the_margin(start_district, kind):
    """The grid connection declares its limit only with its first bid."""
    district = start_lossy_district(start_district, kind, create_load(600), create_flexible_load(600, 0.6))
    district.run_until(-14)
    assert district.schedule.power_kw["works"][ELECTRICITY] == approx(980, abs=3)


def test_margin_gives_way_to_a_fixed_load(start_district, kind):
    district = start_lossy_district(start_district, kind, create_load(995))
    district.run_until(0.1)
    assert district.list_failures() == []
    assert district.schedule.power_kw["works"][ELECTRICITY] == approx(995, abs=1)


def test_load_that_fills_a_limit_pays_no_scarcity_price(start_district, kind):
    grid, feeders = create_limit(kind, 1000)
    works = create_site("works", create_load(999.8), feeder="east")
    district = start_district(grid, works, feeders=feeders)
    district.run_until(20)
    assert district.list_failures() == []
    assert district.sum_lines("works", LineKind.TRADE) == approx(IMPORT_PRICE * 250, rel=0.05)


@pytest.mark.parametrize("room_w", [150, 20, 0])
def test_load_within_the_slack_of_a_limit_pays_no_premium(start_district, kind, room_w):
    """A plan aims 200 W below this feeder's limit."""
    grid, feeders = create_limit(kind, 4000)
    works = create_site("works", create_load(4000 - room_w / 1000), feeder="east")
    district = start_district(grid, works, feeders=feeders)
    district.run_until(20)
    assert district.list_failures() == []
    assert district.sum_lines("works", LineKind.TRADE) == approx(IMPORT_PRICE * 1000, rel=0.05)


def test_flexible_load_within_the_slack_of_a_limit_sets_no_premium(start_district, kind, request):
    if kind == "feeder":
        request.applymarker(mark_known_bug("journal/bugs/bug-last-watts-count-as-scarce.md"))
    grid, feeders = create_limit(kind, 1000)
    works = create_site("works", create_load(799.995), feeder="east")
    depot = create_site("depot", create_flexible_load(200, 0.6), feeder="east")
    district = start_district(grid, works, depot, feeders=feeders)
    district.run_until(20)
    assert district.sum_lines("works", LineKind.TRADE) == approx(IMPORT_PRICE * 200, rel=0.05)


@pytest.mark.parametrize("rise_kw", [9, 60], ids=["within tolerance", "beyond tolerance"])
def test_fallback_is_cut_until_its_site_returns(start_district, kind, rise_kw):
    """The silent site has taken what the works leaves of the limit, and the works needs more tomorrow."""
    grid, feeders = create_limit(kind, 1000)
    district = start_district(
        grid,
        create_site("works", create_load(1, "load"), feeder="east", electricity=(2000, 0)),
        create_site("depot", create_flexible_load(600, 0.6), feeder="east"),
        feeders=feeders,
        profiles={"load": create_profile(500, 500 + rise_kw, range(HORIZON + 1, 2 * HORIZON))},
    )
    district.run_until(5)
    district.start_event(SiteSilent, "depot", duration_minutes=15)
    district.run_until(16)
    schedule = district.schedule
    assert schedule.cut_sites == ["depot"]
    assert schedule.power_kw["depot"][ELECTRICITY, :-1] == approx(500, abs=3)
    assert 470 - rise_kw < schedule.power_kw["depot"][ELECTRICITY, -1] <= 501 - rise_kw
    assert max(prices.max() for prices in (schedule.prices, *schedule.feeder_prices.values())) < 1
    district.run_until(22)
    assert district.schedule.cut_sites == district.list_failures() == []

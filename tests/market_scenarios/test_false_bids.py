"""A false bid is rejected or contained, and the other sites' plan is published."""

import numpy as np
import pytest
from msgspec import structs
from pytest import approx

from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.encoding import encode_power_vector
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.units import ELECTRICITY, HORIZON
from gridquorum.simulation.events import SiteAttack
from tests.market_scenarios.sites import (
    IMPORT_PRICE,
    create_flexible_load,
    create_generator,
    create_grid,
    create_load,
    create_profile,
    create_site,
)


def start_tight_district(start_district):
    """The hospital needs the engine's supply."""
    district = start_district(
        create_grid(500),
        create_site("hospital", create_load(800)),
        create_site("engine", create_generator(400, 0.1)),
        create_site("office", create_load(50), electricity=(2000, 0)),
    )
    district.run_until(5)
    return district


def assert_hospital_is_supplied(district):
    assert district.list_failures() == []
    assert district.schedule.first_interval == district.minute // 15 + 1
    assert district.schedule.power_kw["hospital"][ELECTRICITY] == approx(800, abs=1)
    assert district.schedule.prices[ELECTRICITY] == approx(IMPORT_PRICE, abs=0.01)


@pytest.mark.parametrize(
    ("mode", "reason"),
    [
        ("out_of_bounds", Reason.OUT_OF_BOUNDS),
        ("always_maximum", Reason.BEYOND_LIMIT),
        ("equivocate", Reason.EQUIVOCATION),
    ],
    ids=["out of bounds", "beyond its credit", "equivocation"],
)
def test_violator_is_flagged_and_fined(start_district, mode, reason):
    district = start_tight_district(start_district)
    district.start_event(SiteAttack, "office", mode=mode, duration_minutes=15)
    district.run_until(16)
    assert district.rejection_counts["office", reason] > 0
    assert {site_id for site_id, _ in district.list_flags()} == {"office"}
    assert_hospital_is_supplied(district)
    district.run_until(50)
    assert district.sum_lines("office", LineKind.PENALTY) > 0
    assert district.sum_lines("hospital", LineKind.PENALTY) == 0


def test_supply_that_is_withdrawn_without_notice_is_held(start_district):
    def bid_nothing(bid):
        return structs.replace(
            bid, power_w=encode_power_vector(np.zeros((2, HORIZON), int)), has_notice=False
        )

    district = start_tight_district(start_district)
    district.replace_bids("engine", bid_nothing)
    district.run_until(16)
    assert district.schedule.held_sites == ["engine"]
    assert_hospital_is_supplied(district)


def test_supply_that_falls_as_the_price_rises_is_held(start_district):
    """Admission compares a bid only with recent ones, and 1 W per round is within its rounding allowance."""

    def supply_less_in_each_round(bid):
        power_w = np.zeros((2, HORIZON), int)
        power_w[ELECTRICITY] = -200_000 + bid.round
        return structs.replace(bid, power_w=encode_power_vector(power_w), has_notice=True)

    district = start_tight_district(start_district)
    district.replace_bids("engine", supply_less_in_each_round)
    district.run_until(16)
    assert district.schedule.power_kw["engine"][ELECTRICITY] == approx(-400, abs=1)
    assert_hospital_is_supplied(district)


def test_phantom_supply_that_makes_power_scarce_is_charged(start_district):
    """The phantom sells supply for interval 3, and withdraws it once only load shedding can replace it."""
    district = start_district(
        create_grid(500),
        create_site("works", create_load(400), create_flexible_load(200, 3, "peak")),
        create_site("phantom", create_load(-200, "peak"), electricity=(0, 400)),
        profiles={"peak": create_profile(0, 1, [3])},
    )
    district.run_until(20)
    district.change_forecast("phantom", "peak", 0, [3])
    district.run_until(65)
    assert district.sum_lines("phantom", LineKind.WITHDRAWN_SUPPLY) > 0
    assert district.sum_lines("phantom") > 0

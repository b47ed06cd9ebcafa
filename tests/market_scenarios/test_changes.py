"""An approved or signed change of terms applies from the next solve."""

from pytest import approx

from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.changes import FeederLimits, ParameterChange, SiteExit
from gridquorum.protocol.genesis import Bounds
from gridquorum.protocol.units import ELECTRICITY
from gridquorum.simulation.events import LoadStep
from gridquorum.simulation.scenario_feeders import FeederSpecification, FlowLimits
from tests.market_scenarios.sites import (
    create_flexible_load,
    create_grid,
    create_load,
    create_profile,
    create_site,
)


def start_changing_district(start_district, **keys):
    district = start_district(
        create_grid(3000),
        create_site("works", create_load(400), create_flexible_load(300, 0.6), feeder="east"),
        create_site("office", create_load(200), feeder="west"),
        **keys,
    )
    district.run_until(5)
    return district


def test_approved_feeder_limit_is_kept(start_district):
    district = start_changing_district(start_district)
    district.approve_change(FeederLimits(0, 0, (Bounds(500_000, 500_000), None)))
    district.run_until(20)
    assert district.schedule.power_kw["works"][ELECTRICITY] == approx(500, abs=2)


def test_restriction_applies_only_to_its_intervals(start_district):
    district = start_changing_district(
        start_district,
        feeders=(FeederSpecification("east", FlowLimits("limit")),),
        profiles={"limit": create_profile(1000, 500, range(1, 5), day_count=1)},
    )
    assert district.schedule.power_kw["works"][ELECTRICITY] == approx([500] * 4 + [700] * 92, abs=2)


def test_site_that_has_left_gets_no_row(start_district):
    district = start_changing_district(start_district)
    district.approve_change(SiteExit(district.site_ids.index("office")))
    district.run_until(20)
    assert district.schedule.power_kw["office"][ELECTRICITY, -1] == 0
    assert district.schedule.power_kw["grid"][ELECTRICITY, -1] == approx(-700, abs=10)
    assert district.list_failures() == district.list_flags() == []


def test_new_fee_applies_to_later_intervals(start_district):
    district = start_changing_district(start_district)
    district.start_event(LoadStep, "office", market="electricity", delta_kw=60, duration_minutes=20)
    district.run_until(17)
    district.approve_change(ParameterChange(0, {"metering.deviation_adder_micros_per_kwh": 90_000}))
    district.run_until(35)
    fees = [district.sum_lines("office", LineKind.DEVIATION_ADDER, intervals=slice(i, i + 1)) for i in (0, 1)]
    assert fees == approx([0.03 * 10, 0.09 * 10], rel=0.02)

"""A meter's glitch or false clock raises no flag, and changes no site's total."""

import pytest
from pytest import approx

from gridquorum.protocol.cases import MeterService
from gridquorum.protocol.parameters import MarketParameters, MeteringParameters
from tests.market_scenarios.sites import IMPORT_PRICE, create_grid, create_load, create_site


def start_metered_district(start_district, minute):
    district = start_district(
        create_grid(3000),
        create_site("works", create_load(600), feeder="east"),
        create_site("office", create_load(200), feeder="east"),
        parameters=MarketParameters(metering=MeteringParameters(shift_cap_ppm=0)),
    )
    district.run_until(minute)
    return district


def assert_true_energy_is_billed(district):
    district.finish_day()
    assert district.list_flags() == []
    for site_id, load_kw in (("works", 600), ("office", 200)):
        assert district.sum_final_lines(site_id) == approx(IMPORT_PRICE * load_kw * 24, abs=0.5)


@pytest.mark.parametrize(
    ("minute", "duration_minutes", "offset_kwh"),
    [(20, 1, 100_000), (20, 1, -500), (20, 3, 20), (27, 6, 20), (27, 6, -20)],
    ids=["absurd value", "dip", "spike", "spike over a boundary", "dip over a boundary"],
)
def test_register_glitch_is_not_billed(start_district, minute, duration_minutes, offset_kwh):
    district = start_metered_district(start_district, minute)
    district.distort_meter("works", duration_minutes, draw_offset_kwh=offset_kwh)
    district.run_until(65)
    assert_true_energy_is_billed(district)


@pytest.mark.parametrize("offset_minutes", [60, -60], ids=["ahead", "behind"])
def test_false_clock_loses_no_energy(start_district, offset_minutes):
    district = start_metered_district(start_district, 20)
    district.distort_meter("works", 15, clock_offset_minutes=offset_minutes)
    district.run_until(65)
    assert_true_energy_is_billed(district)


def test_service_record_rebases_a_register(start_district):
    district = start_metered_district(start_district, 20)
    service = MeterService(
        1, district.site_ids.index("works"), 0, district.genesis.sites[1].meter, district.time_ms + 1
    )
    district.submit(service, district.get_site_keys("works").owner, district.keys.feeders[0].owner)
    district.distort_meter("works", draw_offset_kwh=-5000)
    district.run_until(65)
    assert_true_energy_is_billed(district)

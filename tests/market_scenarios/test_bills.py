"""Each site pays for what its meter shows, and late readings give the same total as timely ones."""

import pytest
from pytest import approx

from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.parameters import BillingParameters, MarketParameters, MeteringParameters
from gridquorum.protocol.units import ELECTRICITY
from gridquorum.simulation.events import LoadStep
from tests.market_scenarios.sites import (
    IMPORT_PRICE,
    create_flexible_load,
    create_grid,
    create_load,
    create_site,
)


def start_metered_district(start_district, **keys):
    district = start_district(
        create_grid(3000),
        create_site("works", create_load(600), feeder="east"),
        create_site("office", create_load(200), feeder="east"),
        create_site("depot", create_load(400), feeder="west"),
        **keys,
    )
    district.run_until(16)
    return district


def test_site_that_follows_its_row_pays_only_its_trade(start_district):
    district = start_metered_district(start_district)
    district.run_until(35)
    assert district.sum_lines("works") == approx(IMPORT_PRICE * 600 / 2, abs=0.1)
    assert district.sum_lines("grid") == approx(-IMPORT_PRICE * 1200 / 2, abs=0.2)


@pytest.mark.parametrize("delta_kw", [120, -120], ids=["excess", "shortfall"])
def test_deviation_pays_the_price_and_a_fee(start_district, delta_kw):
    district = start_metered_district(start_district)
    district.start_event(LoadStep, "works", market="electricity", delta_kw=delta_kw, duration_minutes=10)
    district.run_until(35)
    assert district.sum_lines("works", LineKind.DEVIATION) == approx(IMPORT_PRICE * delta_kw / 6, rel=0.02)
    assert district.sum_lines("works", LineKind.DEVIATION_ADDER) == approx(0.03 * 20, rel=0.02)
    assert district.sum_lines("office", LineKind.DEVIATION, LineKind.DEVIATION_ADDER) == approx(0, abs=0.01)


def test_feeder_losses_are_shared_by_energy(start_district):
    district = start_metered_district(start_district, feeder_loss_fraction=0.02)
    district.finish_day()
    for site_id, load_kw in (("works", 600), ("office", 200)):
        expected = 0.02 * IMPORT_PRICE * load_kw * 24
        assert district.sum_final_lines(site_id, LineKind.FEEDER_LOSS) == approx(expected, rel=0.03)


def run_with_late_readings(start_district, delay_minutes, is_lost=False):
    """Without a shift, the prices do not depend on when the readings arrive."""
    parameters = MarketParameters(metering=MeteringParameters(shift_cap_ppm=0))
    district = start_metered_district(start_district, parameters=parameters)
    district.delay_readings("works", delay_minutes, is_lost)
    district.start_event(LoadStep, "works", market="electricity", delta_kw=12, duration_minutes=25)
    district.run_until(50)
    district.run_until(70)
    district.finish_day()
    return district


@pytest.mark.parametrize("is_lost", [False, True], ids=["delayed", "lost"])
def test_late_readings_replace_an_estimate(start_district, is_lost):
    timely, late = (run_with_late_readings(start_district, minutes, is_lost) for minutes in (0, 50))
    assert late.bills[1]["works"].is_estimated
    for site_id in timely.site_ids:
        assert late.sum_final_lines(site_id) == approx(timely.sum_final_lines(site_id), abs=0.05)


def test_intervals_of_a_halt_are_billed_afterwards(start_district):
    district = start_metered_district(start_district)
    district.halt_ledger(60)
    district.run_until(80)
    assert len(district.bills) == 5
    assert district.sum_lines("works") == approx(IMPORT_PRICE * 600 * 5 / 4, abs=0.2)


def test_nobody_pays_a_deviation_fee_for_a_blackout(start_district):
    """The loads and the ledger are down for an hour."""
    district = start_metered_district(start_district)
    for site_id, load_kw in (("works", 600), ("office", 200), ("depot", 400)):
        district.start_event(LoadStep, site_id, market="electricity", delta_kw=-load_kw, duration_minutes=60)
    district.run_until(16.1)
    district.halt_ledger(60)
    district.run_until(95)
    district.finish_day()
    for site_id in district.site_ids:
        assert district.sum_final_lines(site_id, LineKind.DEVIATION_ADDER) == approx(0, abs=0.01)
    assert district.sum_final_lines("works", LineKind.DEVIATION) == approx(-IMPORT_PRICE * 600, rel=0.1)


def test_price_is_capped_in_a_shortage(start_district):
    district = start_district(create_grid(500), create_site("works", create_flexible_load(600, 10)))
    district.run_until(20)
    assert district.schedule.prices[ELECTRICITY] == approx(10, rel=0.03)
    cap = district.genesis.parameters.billing.price_cap_micros_per_kwh / 1e6
    assert district.sum_lines("works", LineKind.TRADE) == approx(cap * 500 / 4, rel=0.01)
    # The rent is taken from the grid connection, which keeps its tariff.
    district.finish_day()
    assert district.sum_final_lines("grid") == approx(-IMPORT_PRICE * 500 * 24, rel=0.05)


def test_new_monthly_peak_is_paid_to_the_grid_connection_once(start_district):
    district = start_district(
        create_grid(2000, peak_charge_per_kw=2, base_peak_kw=500),
        create_site("works", create_load(600)),
        parameters=MarketParameters(billing=BillingParameters(peak_charge_micros_per_kw=2_000_000)),
    )
    district.run_until(50)
    district.finish_day()
    assert district.sum_final_lines("grid", LineKind.PEAK_CHARGE) == approx(-2 * 100, rel=0.02)

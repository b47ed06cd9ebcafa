"""A new site's first load forecast, from a bill that the market has computed from its first readings."""

import pytest
from msgspec.structs import replace

from tests.deployment.test_derived_forecasts import get_loads_kw, load_site
from tests.deployment.test_live_site import START, run_with_site
from tests.market_scenarios.district import District
from tests.market_scenarios.sites import create_grid, create_load, create_site

LOAD_KW = 360


def compute_first_bill(first_reading_s):
    """The site has a constant load, and no row, since its agent cannot bid without a forecast."""
    district = District(create_grid(1000), create_site("new", create_load(LOAD_KW)), reading_period_ms=20_000)
    bidding_key = district.get_site_keys("new").bidding.public_key
    district._simulation.interceptors.append(
        lambda entries: [entry for entry in entries if entry.public_key != bidding_key]
    )
    district.delay_readings("new", first_reading_s / 60 - district.minute, is_lost=True)
    district.run_until(19)
    return district.bills[0]["new"]


@pytest.mark.parametrize(
    "first_reading_s",
    [0, 40, 160],
)
def test_first_load_forecast_is_the_power_since_the_first_reading(root, first_reading_s):
    bill = replace(compute_first_bill(first_reading_s), interval=START - 1)

    def compute_forecast_kw(site):
        site.record_bill(bill)
        return get_loads_kw(site)

    assert run_with_site(load_site(root), compute_forecast_kw) == pytest.approx(LOAD_KW, rel=0.01)

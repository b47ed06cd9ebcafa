"""A district whose grid contract is too low, and has an excess price, against the central solver."""

import pytest
from msgspec.structs import replace

from gridquorum.protocol.units import ELECTRICITY
from gridquorum.site.specification import Grid
from tests.oracle.comparison import MAX_COST_GAP, MAX_PRICE_ERROR, measure_price_error, measure_schedule
from tests.oracle.driver import Driver, load_district


@pytest.mark.parametrize(
    "keys", [{}, {"peak_charge_per_kw": 2, "base_peak_kw": 0}], ids=["no peak charge", "peak charge"]
)
def test_plans_with_an_excess_agree_with_the_central_solver(keys):
    scenario, start_interval = load_district("12:winter:5")
    sites = list(scenario.sites)
    index = next(index for index, site in enumerate(sites) if isinstance(site.devices[0], Grid))
    (grid,) = sites[index].devices
    contract_kw = grid.max_import_kw / 6
    grid = replace(grid, max_import_kw=contract_kw, excess_price_per_kwh=0.1, **keys)
    sites[index] = replace(sites[index], devices=(grid,))
    driver = Driver(replace(scenario, sites=tuple(sites)), start_interval)
    for step in "cro":
        assert driver.run_step(step).is_published
        comparison = measure_schedule(driver)
        assert abs(comparison.cost_gap) <= MAX_COST_GAP
        assert measure_price_error(driver, comparison.price_errors) <= MAX_PRICE_ERROR
        assert -driver.state.schedule.plan.power_w[index, ELECTRICITY].min() > 1100 * contract_kw

import numpy as np
import pytest

from gridquorum.config.charter import read_charter
from gridquorum.protocol.encoding import decode_vector32
from gridquorum.protocol.money import AccountUnit
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.stored_parameters import load_parameters, store_parameters
from gridquorum.simulation.in_process import InProcessDistrict
from tests.scenario.builders import BATTERY, GENERATOR, build_document, build_load, build_rows, build_scenario


def run_district(directory, document, factor=1, parameters=None):
    """Return the district, and its last prices in the currency."""
    rows = build_rows(row_count=2 * 96)
    for index, row in enumerate(rows[1:]):
        row[2:] = f"{factor * (0.1 + index % 48 / 200):.8f}", f"{factor * 0.05:.8f}"
    outcomes = []
    district = InProcessDistrict(
        build_scenario(directory, document, rows),
        parameters,
        on_block=lambda _, result: outcomes.append(result.outcome),
    )
    district.run_until(16)
    assert [end.failure for end in district.solve_ends] == [None] * 3
    return district, district.district.genesis.parameters.account_unit.convert_prices(outcomes[-1].prices)


def get_plant_power_kw(district):
    return decode_vector32(district.agents[1].row.power_w)[0] / 1000


def build_plant(factor):
    generator = GENERATOR | {"cost_per_kwh": 0.2 * factor, "quadratic_cost": 0.001 * factor}
    return build_document([build_load(300), BATTERY | {"cost_per_kwh": 0.002 * factor}, generator])


@pytest.mark.parametrize("factor", [0.01, 100, 1000])
def test_currency_changes_only_the_scale_of_prices_and_bills(tmp_path, factor):
    expected, expected_prices = run_district(tmp_path / "plain", build_plant(1))
    district, prices = run_district(tmp_path / "scaled", build_plant(factor), factor)
    assert get_plant_power_kw(district) == pytest.approx(get_plant_power_kw(expected), abs=0.1)
    assert prices[0] == pytest.approx(factor * expected_prices[0], rel=1e-3)
    total = district.district.genesis.parameters.account_unit.format_micros(
        district.bills[0][1][0].total_micros
    )
    assert float(total) == pytest.approx(factor * expected.bills[0][1][0].total_micros / 1e6, rel=1e-3)


@pytest.mark.parametrize("cost", [600, 1000, 5000])
def test_curtailment_above_the_default_infeasible_price_is_scheduled(tmp_path, cost):
    load = build_load(400) | {"type": "curtailable_load", "min_fraction": 0, "cost_per_kwh": cost}
    document = build_document([load])
    document["sites"][0]["devices"][0]["max_import_kw"] = 300
    district, prices = run_district(tmp_path, document)
    assert get_plant_power_kw(district) == pytest.approx(np.full(96, 300), abs=10)
    assert prices[0] == pytest.approx(np.full(96, cost), rel=0.01)


@pytest.mark.parametrize(("min_round_count", "max_difference_kw"), [(0, 2), (40, 0.01)])
def test_unlimited_grid_connection_gives_the_same_plan_at_any_size(
    tmp_path, min_round_count, max_difference_kw
):
    """The certificate is stricter for a connection with more room, which can take a few more rounds."""
    plans_kw, prices, parameters = [], [], MarketParameters(min_round_count=min_round_count)
    for limit_kw in (10_000, 1_000_000):
        document = build_plant(1)
        document["sites"][0]["electricity"] = {"max_draw_kw": limit_kw, "max_supply_kw": limit_kw}
        district, last_prices = run_district(tmp_path / str(limit_kw), document, 1, parameters)
        assert district.state.schedule.plan.is_certified
        plans_kw.append(get_plant_power_kw(district))
        prices.append(last_prices[0])
    assert plans_kw[0] == pytest.approx(plans_kw[1], abs=max_difference_kw)
    assert prices[0] == pytest.approx(prices[1], rel=0.002)


@pytest.mark.parametrize(("price", "amount"), [(0.0018, "0.01234567"), (0.18, "1.234567"), (180, "1234.567")])
def test_charter_chooses_the_unit_from_a_typical_price(tmp_path, price, amount):
    path = tmp_path / "charter.toml"
    path.write_text(f'name = "test"\nstart = 2027-03-01T06:00:00Z\ntypical_price_per_kwh = {price}\n')
    assert (
        load_parameters(store_parameters(read_charter(path).parameter_values)).account_unit.format_micros(
            1_234_567
        )
        == amount
    )
    assert AccountUnit.from_typical_price(1e-30) == AccountUnit(-6)

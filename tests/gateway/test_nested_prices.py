"""The API and the dashboard show a site the prices of its path, and name the feeders that are full."""

import pytest

from gridquorum.simulation.in_process import InProcessDistrict
from tests.audit.ledgers import seal_run
from tests.gateway import incidents
from tests.gateway.support import PHONE, load_dashboard, open_page, seek_minute, serve_ledger
from tests.promises import nested_district


def create_ledger(directory):
    inputs = []
    run = InProcessDistrict(
        nested_district.build_scenario(directory), on_block=lambda block, _: inputs.append(block)
    )
    run.run_until(20)
    return seal_run(run, inputs)


@pytest.fixture(scope="module")
def api(tmp_path_factory):
    with serve_ledger(tmp_path_factory.mktemp("nested"), create_ledger) as api:
        yield api


def test_feeder_without_a_premium_has_its_parents_price(api):
    by_feeder = api.get_json("v1/prices")["feeder_prices_per_kwh"]
    prices = {name: item["electricity"][-1] for name, item in by_feeder.items()}
    # The marginal values of the depot, the office and the cellar, with their quadratic costs.
    expected = {"ring": 0.53, "south": 0.53, "north": 0.82, "street": 0.82, "yard": 2.58}
    assert prices == pytest.approx(expected, rel=0.01)


def test_site_has_the_price_of_its_bill_and_the_feeders_that_set_it(api):
    answer = api.get_json(f"v1/site?height={incidents.find_height(api.ledger, 10)}")
    planned, billed = answer["intervals"][0], api.get_json("v1/site")["intervals"][0]
    assert (
        answer["feeders"]["electricity"] == planned["congested_feeders"]["electricity"] == ["north", "ring"]
    )
    assert planned["congested_feeders"]["heat"] == []
    assert planned["bill"] is None and billed["bill"] is not None
    assert planned["price_per_kwh"] == billed["price_per_kwh"]


def test_tile_names_the_full_feeders(api):
    with open_page(**PHONE) as page:
        load_dashboard(page, api)
        seek_minute(page, api, 10)
        note = page.inner_text("#electricity-figure .note")
        assert "Your feeder and feeder ring above it are full; the district's price is 0.200" in note

"""A charter's parameters: their units, and the genesis that stores them."""

import json

import pytest

from gridquorum.config.genesis_file import read_genesis_file
from gridquorum.protocol.parameters import RENAMED_PARAMETERS
from gridquorum.protocol.stored_parameters import DEFAULT_VALUES, load_parameters, store_parameters
from gridquorum.protocol.units import PRICE_SCALE
from tests.deployment.founders import create_genesis, run_command


def create_with_parameters(root, text, exit_code=0):
    (root / "genesis.json").unlink()
    with (root / "charter.toml").open("a") as file:
        file.write(text)
    return create_genesis(root, exit_code=exit_code)


@pytest.mark.parametrize(
    "text",
    [
        "infeasible_price = 256\nstarting_prices = [0.15, 0.05]\ncold_level = 2\nwarm_level = 1",
        "infeasible_price = 256.0\ncold_level = 2.0",
        # As `genesis show` of release 0.1.0 printed them.
        "infeasible_price = 4294967296\nstarting_prices = [2516582, 838860]\ncold_level = 131072",
    ],
)
def test_documented_defaults_give_the_default_genesis(root, text):
    expected = read_genesis_file(root / "genesis.json").fingerprint
    create_with_parameters(root, text)
    assert read_genesis_file(root / "genesis.json").fingerprint == expected


def test_prices_are_read_and_shown_per_kwh(root):
    create_with_parameters(root, "infeasible_price = 1000\nstarting_prices = [1, -0.25]")
    parameters = read_genesis_file(root / "genesis.json").parameters
    assert parameters.infeasible_price == 1000 * PRICE_SCALE
    assert parameters.starting_prices == (PRICE_SCALE, -PRICE_SCALE // 4)
    assert "infeasible_price = 1000.0\n" in run_command("genesis", "show", root / "genesis.json")


@pytest.mark.parametrize("value", ["5000", "0.5", "-3", "nan", "inf", "4294967296.0", str(2**40)])
def test_price_limit_in_no_known_unit_is_refused(root, value):
    output = create_with_parameters(root, f"infeasible_price = {value}", exit_code=2)
    assert "is not between 1 and 1024 units of account per kWh" in output


def test_amount_in_whole_units_is_refused(root):
    output = create_with_parameters(root, "[parameters.metering]\ndeposit_micros_per_kw = 1", exit_code=2)
    assert "for 1 units, write 1000000" in output


def test_stored_parameter_that_this_release_lacks_has_no_effect():
    stored = store_parameters({})
    assert load_parameters((*stored, {"no_such_parameter": 1})) == load_parameters(stored)


def test_renamed_parameters_exist():
    assert set(RENAMED_PARAMETERS.values()) <= set(DEFAULT_VALUES)
    assert not set(RENAMED_PARAMETERS) & set(DEFAULT_VALUES)


@pytest.mark.parametrize("stored", [[], [1, 2], [-1, *store_parameters({})[1:]], [1] * 13])
def test_genesis_with_damaged_parameters_is_refused(root, stored):
    document = json.loads((path := root / "genesis.json").read_text())
    document["content"][6] = stored
    path.write_text(json.dumps(document))
    assert "the genesis is damaged" in run_command("genesis", "show", path, exit_code=2)


def test_parameter_of_a_later_release_is_stored_by_name(root):
    create_with_parameters(root, 'currency = "EUR"')
    genesis = read_genesis_file(root / "genesis.json")
    assert genesis.stored_parameters[-1] == {"currency": "EUR"}
    assert genesis.parameters.currency == "EUR"

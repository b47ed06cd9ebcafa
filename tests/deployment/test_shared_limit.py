"""Founding a district with a shared limit through the commands, and the mistakes that they refuse."""

import pytest
from msgspec.structs import replace

from gridquorum.config.genesis_file import read_genesis_file, write_genesis_file
from gridquorum.protocol.change_rules import find_change_error
from gridquorum.protocol.changes import KeyReplacement, ParameterChange, SiteExit
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.genesis import UNUSABLE_KEY, Bounds
from gridquorum.protocol.members import Members
from gridquorum.site.live.config import load_site_setup
from tests.deployment.founders import STORE_DEVICES, create_genesis, run_command, write_private_file

LIMIT_TABLE = "[shared_limit]\nmax_import_kw = 600\nmax_export_kw = 0\n"
TARIFF_LINE = 'tariff = { import_price = "buy" }\n'


def change_charter(root, text):
    (root / "genesis.json").unlink()
    with (root / "charter.toml").open("a") as file:
        file.write(text)


def remove_grid_cards(root):
    for name in ("grid.site.card", "M-grid.meter.card"):
        (root / "cards" / name).unlink()


@pytest.fixture
def hub(root):
    change_charter(root, LIMIT_TABLE)
    remove_grid_cards(root)
    create_genesis(root)
    return root


def test_genesis_lists_the_limit_and_refuses_a_changed_card(hub):
    output = run_command("genesis", "show", hub / "genesis.json")
    assert "shared-limit: the limit that the members share" in output
    assert "max_import_w = 600000" in output
    assert "Sites: 1." in output
    genesis = read_genesis_file(hub / "genesis.json")
    card = replace(genesis.sites[-1], bounds=(Bounds(1, 1), Bounds(0, 0)))
    write_genesis_file(hub / "changed.json", replace(genesis, sites=(*genesis.sites[:-1], card)))
    assert "does not follow" in run_command("genesis", "show", hub / "changed.json", exit_code=2)


@pytest.mark.parametrize(
    ("text", "has_grid", "expected"),
    [
        (LIMIT_TABLE, True, "site 'grid' has a `grid` device"),
        ("starting_prices = [0.2, 0.05]\n" + LIMIT_TABLE, False, "`starting_prices` must be 0"),
        (LIMIT_TABLE.replace("600", "0"), False, "must be above 0"),
        (LIMIT_TABLE + "excess_price_per_kwh = 1e6", False, "`excess_price_per_kwh` = 1e+06 is out of range"),
    ],
)
def test_contradictory_charter_is_refused(root, text, has_grid, expected):
    change_charter(root, text)
    if not has_grid:
        remove_grid_cards(root)
    assert expected in create_genesis(root, exit_code=2)


def test_member_needs_a_tariff_whose_column_can_follow_the_day_ahead_price(hub):
    config_path = hub / "cold-store" / "site.toml"
    with pytest.raises(InputError, match="needs its supplier's prices"):
        load_site_setup(config_path)
    write_private_file(hub / "cold-store" / "devices.toml", TARIFF_LINE + STORE_DEVICES)
    with config_path.open("a") as file:
        file.write("[forecast.prices.buy]\nadder_per_kwh = 0.03\n")
    assert load_site_setup(config_path).specification.tariff.import_price == "buy"


def test_tariff_beside_a_grid_connection_is_refused(root):
    write_private_file(root / "cold-store" / "devices.toml", TARIFF_LINE + STORE_DEVICES)
    with pytest.raises(InputError, match="remove `tariff`"):
        load_site_setup(root / "cold-store" / "site.toml")


def test_quorum_can_change_only_the_limits_values(hub):
    members = Members(read_genesis_file(hub / "genesis.json"))
    changes = {
        "above 0": ParameterChange(0, {"shared_limit.max_import_w": 0}),
        "no member": SiteExit(members.shared_limit_site),
        "no current owner": KeyReplacement(UNUSABLE_KEY, members.auditor_keys[0]),
    }
    for expected, change in changes.items():
        assert expected in find_change_error(members, change, ())
    assert find_change_error(members, ParameterChange(0, {"shared_limit.max_import_w": 1}), ()) is None


def test_district_with_a_grid_connection_cannot_get_a_shared_limit(root):
    members = Members(read_genesis_file(root / "genesis.json"))
    change = ParameterChange(0, {"shared_limit.max_import_w": 1000})
    assert "founded with" in find_change_error(members, change, ())

import json
import random
import re
import shutil
import stat

import pytest
from msgspec import structs

from gridquorum.config.cards import read_card_file
from gridquorum.config.genesis_file import format_fingerprint, read_genesis_file, write_genesis_file
from gridquorum.config.key_files import KeyRole, read_key_file, write_key_file
from gridquorum.config.validation import suggest_name
from gridquorum.config.versioned_files import encode_versioned_file
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.genesis import Bounds, sign_card
from gridquorum.protocol.keys import SigningKey
from gridquorum.site.inputs.device_file import read_device_file
from tests.deployment.founders import GRID_DEVICES, STORE_DEVICES, create_genesis, create_meter, run_command


def test_order_of_cards_has_no_effect(root):
    cards = sorted((root / "cards").iterdir())
    random.Random(1).shuffle(cards)
    output = run_command("genesis", "create", root / "charter.toml", *cards, "--output", root / "other.json")
    assert (root / "other.json").read_bytes() == (root / "genesis.json").read_bytes()
    genesis = read_genesis_file(root / "genesis.json")
    assert format_fingerprint(genesis.fingerprint) in output
    assert [site.site_id for site in genesis.sites] == ["cold-store", "grid"]
    assert genesis.sites[0].bounds == (Bounds(900_000, 200_000), Bounds(0, 0))
    assert genesis.auditor_keys == (read_key_file(root / "auditor" / "auditor.key").public_key,)
    assert b"freezer" not in (root / "genesis.json").read_bytes()


@pytest.mark.parametrize(
    ("feeder_id", "firm_kw", "error"),
    [
        ("feeder-1", 500, None),
        ("feeder1", 500, "did you mean 'feeder-1'"),
        ("feeder-1", 900, "must not exceed"),
    ],
)
def test_charter_limits_a_feeder_from_the_first_solve(root, feeder_id, firm_kw, error):
    (root / "genesis.json").unlink()
    limits = f"max_draw_kw = 800, max_supply_kw = 100, firm_draw_kw = {firm_kw}"
    with (root / "charter.toml").open("a") as file:
        file.write(f'[[feeders]]\nid = "{feeder_id}"\nelectricity = {{ {limits} }}\n')
    if error:
        assert error in create_genesis(root, exit_code=2)
        return
    create_genesis(root)
    assert (
        "electricity -100 to 800 kW, any heat; its owner may restrict it down to electricity -100 to 500 kW"
    ) in run_command("genesis", "show", root / "genesis.json")


def test_charter_sets_nested_parameters(root):
    with (root / "charter.toml").open("a") as file:
        file.write("balance_tolerance_w = 500\n[parameters.metering]\nfeeder_loss_ppm = 7\n")
    assert "holds a different genesis" in create_genesis(root, exit_code=2)
    (root / "genesis.json").unlink()
    create_genesis(root)
    parameters = read_genesis_file(root / "genesis.json").parameters
    assert (parameters.balance_tolerance_w, parameters.metering.feeder_loss_ppm) == (500, 7)
    with (root / "charter.toml").open("a") as file:
        file.write("meter_noise_pmm = 1\n")
    assert "did you mean 'meter_noise_ppm'" in create_genesis(root, exit_code=2)


@pytest.mark.parametrize(
    ("get_changes", "is_signed", "expected"),
    [
        (lambda other: {"port": 1}, False, "the signature is invalid"),
        (lambda other: {"name": other.name.upper()}, True, "validator 'validator-0' is also in"),
        (lambda other: {"signing_key": other.signing_key}, True, "is also in"),
        (lambda other: {"port": other.port}, True, "address 127.0.0.1"),
        (lambda other: {"tls_key": b"\x01" + bytes(31)}, True, "not a valid Ed25519 public key"),
        (lambda other: {"host": "0.0.0.0"}, True, "at which others can reach it"),
        (lambda other: {"host": "192.168.1.300"}, True, "not a host name or an IP address"),
        (lambda other: {"host": "10.0.5"}, True, "not a host name or an IP address"),
        (lambda other: {"host": "quay.example:7400"}, True, "the port as --port"),
        (lambda other: {"name": "=1+1"}, True, "must not begin with"),
    ],
)
def test_invalid_card_is_named(root, get_changes, is_signed, expected):
    path = root / "cards" / "validator-1.validator.card"
    other = read_card_file(root / "cards" / "validator-0.validator.card")
    card = structs.replace(read_card_file(path), **get_changes(other))
    if is_signed:
        card = sign_card(card, read_key_file(root / "validator-1" / "owner.key"))
    path.write_bytes(encode_versioned_file("validator card", card))
    output = create_genesis(root, exit_code=2)
    assert str(path) in output
    assert expected in output


@pytest.mark.parametrize(
    ("pattern", "expected"),
    [
        ("feeder-1.*", "no site's or feeder's card has this meter"),
        ("*[k1].[fm]e*", "feeder 'feeder-1' has no card"),
        ("validator-*", "0 validator cards"),
    ],
)
def test_missing_card_is_named(root, pattern, expected):
    for path in (root / "cards").glob(pattern):
        path.unlink()
    assert expected in create_genesis(root, exit_code=2)


def test_altered_genesis_is_detected(root):
    path = root / "genesis.json"
    genesis = read_genesis_file(path)
    fingerprint = format_fingerprint(genesis.fingerprint)
    assert fingerprint in run_command("genesis", "show", path)
    assert read_genesis_file(path, fingerprint.lower().replace("-", " ")) == genesis
    site = structs.replace(genesis.sites[0], bounds=(Bounds(1, 1), Bounds(0, 0)))
    write_genesis_file(path, structs.replace(genesis, sites=(site, genesis.sites[1])))
    assert "site 'cold-store': the signature is invalid" in run_command("genesis", "show", path, exit_code=2)
    with pytest.raises(InputError, match=f"not {fingerprint}"):
        read_genesis_file(path, fingerprint)


def test_keys_are_private_and_never_overwritten(root):
    path = root / "validator-0" / "signing.key"
    data = path.read_bytes()
    assert {stat.S_IMODE(key.stat().st_mode) for key in root.glob("*/*.key")} == {0o600}
    run_command("card", "validator", path.parent, "--name", "validator-0", "--host", "other.example")
    with pytest.raises(InputError, match="never overwritten"):
        write_key_file(path, SigningKey.generate(), KeyRole.SIGNING)
    assert path.read_bytes() == data
    with pytest.raises(InputError, match="holds the signing key; expected the tls key"):
        read_key_file(path, KeyRole.TLS)
    path.chmod(0o640)
    with pytest.raises(InputError, match="chmod 600"):
        read_key_file(path)


def test_later_format_version_is_refused(root):
    path = root / "genesis.json"
    path.write_text(json.dumps({**json.loads(path.read_text()), "version": 2}))
    assert "format version 2" in run_command("genesis", "show", path, exit_code=2)


def test_site_copied_from_a_scenario_gives_the_same_card(root):
    directory = root / "cold-store"
    path = directory / "devices.toml"
    path.write_text("[[sites]]" + STORE_DEVICES.replace("[[devices]]", "[[sites.devices]]"))
    arguments = (
        "card",
        "site",
        directory,
        "--devices",
        path,
        "--meter-card",
        root / "cards/M-cold-store.meter.card",
    )
    run_command(*arguments)
    name = "cold-store.site.card"
    assert (directory / name).read_bytes() == (root / "cards" / name).read_bytes()
    path.write_text(STORE_DEVICES.replace("900", "9000"))
    assert "the meter is rated 4000 kW of electricity" in run_command(*arguments, exit_code=2)


def test_misspelt_fingerprint_is_not_ignored(root):
    config = root / "auditor" / "auditor.toml"
    config.write_text('genesis = "../genesis.json"\nkey = "auditor.key"\nfingerprnt = "AAAA"\n')
    assert "did you mean 'fingerprint'" in run_command("member", "list", config, exit_code=2)


def test_shown_parameters_are_a_valid_charter(root):
    shown = run_command("genesis", "show", root / "genesis.json")
    charter = root / "charter.toml"
    parameters = shown[shown.index("[parameters]") : shown.index("Views per term")]
    charter.write_text(charter.read_text().replace("[parameters]", parameters))
    assert create_genesis(root).splitlines()[-1] == shown.splitlines()[-1]


@pytest.mark.parametrize(
    "line", ["solve_timeout_ms = 60", "grace_ms = 2", "roll_delay_ms = 900_000", "balance_tolerance_w = 10"]
)
def test_parameter_in_the_wrong_unit_is_refused(root, line):
    (root / "genesis.json").unlink()
    with (root / "charter.toml").open("a") as file:
        file.write(line)
    assert f"`{line.split()[0]}`: expected `int`" in create_genesis(root, exit_code=2)


def test_key_below_the_wrong_table_header_is_explained(root):
    with (root / "charter.toml").open("a") as file:
        file.write("typical_price_per_kwh = 18\n")
    assert "move it above the [header]" in create_genesis(root, exit_code=2)


def test_check_meter_must_cover_each_site_of_its_feeder(root):
    run_command("card", "meter", root / "M-check", "--serial", "M-check", "--electricity-kw", 899)
    meter_card = root / "M-check" / "M-check.meter.card"
    run_command("card", "feeder", root / "feeder", "--name", "feeder-1", "--meter-card", meter_card)
    for path in (meter_card, root / "feeder" / "feeder-1.feeder.card"):
        shutil.copy(path, root / "cards")
    output = create_genesis(root, exit_code=2)
    assert "feeder-1.feeder.card: the meter is rated 899 kW of electricity" in output


HEAT_PUMP = '[[devices]]\ntype = "heat_pump"\nmax_kw = 50\ncop = 3\n'
HEAT_LOAD = '[[devices]]\ntype = "fixed_load"\nmarket = "heat"\nprofile = 1\nscale_kw = 30\n'
IMPORTING_GRID = GRID_DEVICES.replace("max_export_kw = 2000", "max_export_kw = 500")


@pytest.mark.parametrize(
    ("devices", "expected"),
    [
        ('id = "bakery"\n', "all connection limits are 0"),
        (
            'id = "bakery"\nheat = { max_draw_kw = 0.03 }\n' + HEAT_LOAD,
            "30 kW of heat against a limit of 0.03",
        ),
        (STORE_DEVICES + HEAT_PUMP, "device 4 (heat_pump): it could never supply heat"),
        (STORE_DEVICES + HEAT_LOAD, "device 4 (fixed_load): it could never draw heat"),
        (GRID_DEVICES.replace(", max_supply_kw = 2000", ""), "it could never supply electricity"),
        (IMPORTING_GRID.replace("max_supply_kw = 2000", "max_supply_kw = 500"), "swap `max_draw_kw` and"),
        (IMPORTING_GRID.replace("max_draw_kw = 2000", "max_draw_kw = 500"), None),
        (STORE_DEVICES.replace(", max_supply_kw = 200", "") + HEAT_PUMP + HEAT_LOAD, None),
    ],
)
def test_connection_limits_must_let_each_device_run(tmp_path, devices, expected):
    (path := tmp_path / "devices.toml").write_text(devices)
    options = ("--devices", path, "--meter-card", create_meter(tmp_path, "M-1"))
    output = run_command("card", "site", tmp_path, *options, exit_code=2 if expected else 0)
    assert (expected or "Publish") in output


SHIFTABLE_LOAD = """[[devices]]
type = "shiftable_load"
market = "electricity"
energy_kwh = 1
max_kw = 1
window_start = "22:00"
window_end = 06:00:00
"""


@pytest.mark.parametrize(
    ("devices", "expected"),
    [
        ("[[sites]]" + GRID_DEVICES, "a device's header is [[sites.devices]]"),
        (GRID_DEVICES.replace("[[devices]]", "[devices]"), "double brackets"),
        (STORE_DEVICES + SHIFTABLE_LOAD, "write a time of day such as 22:00:00"),
    ],
)
def test_toml_mistake_names_its_correction(tmp_path, devices, expected):
    (path := tmp_path / "devices.toml").write_text(devices)
    with pytest.raises(InputError, match=re.escape(expected)):
        read_device_file(path)


def test_names_that_only_look_equal_are_explained():
    hint = suggest_name("su\u0308d", ["nord", "s\xfcd"])
    assert "'su\\u0308d' and 's\\xfcd' look the same" in hint


def test_path_mistakes_are_explained(root):
    output_path = root / "missing" / "genesis.json"
    arguments = (root / "charter.toml", root / "cards", "--output", output_path)
    assert f"{output_path}: No such file" in run_command("genesis", "create", *arguments, exit_code=1)
    assert "pass a config" in run_command("member", "list", root / "auditor", exit_code=2)
    assert "needs --genesis" in run_command("audit", root / "validator-0", exit_code=2)
    (config := root / "auditor.toml").write_text('genesis = "~no-such-user/genesis.json"\nkey = "key"\n')
    assert "genesis.json: no such file" in run_command("member", "list", config, exit_code=2)


def test_name_that_no_file_can_have_is_refused(tmp_path):
    assert "244 bytes" in run_command("card", "auditor", tmp_path, "--name", "ж" * 122, exit_code=2)
    run_command("card", "auditor", tmp_path, "--name", "ж" * 100)


def test_card_is_not_signed_with_a_new_key_once_the_owner_has_taken_its_own_away(tmp_path):
    command = ("card", "validator", tmp_path, "--host", "127.0.0.1", "--port", 7400, "--name")
    run_command(*command, "north")
    (tmp_path / "owner.key").unlink()
    for name in ("north", "south"):
        assert "put the key back" in run_command(*command, name, exit_code=2)
    assert not (tmp_path / "owner.key").exists()

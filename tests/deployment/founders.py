"""Founds a small district through the commands, with each party in its own directory."""

import datetime
import random
import shutil
import socket
import time

from typer.testing import CliRunner

from gridquorum.cli.main import app

INTERVAL_S = 900

GRID_DEVICES = """
id = "grid"
electricity = { max_draw_kw = 2000, max_supply_kw = 2000 }

[[devices]]
type = "grid"
max_import_kw = 2000
max_export_kw = 2000
import_price = 0.2
export_price = 0.05
"""
STORE_DEVICES = """
id = "cold-store"
feeder = "feeder-1"
electricity = { max_draw_kw = 900, max_supply_kw = 200 }

[[devices]]
name = "lights"
type = "fixed_load"
market = "electricity"
profile = "base"
scale_kw = 240

[[devices]]
name = "battery"
type = "storage"
market = "electricity"
capacity_kwh = 400
max_kw = 200
initial_kwh = 200
efficiency = 0.95

[[devices]]
name = "freezer"
type = "thermal_zone"
market = "electricity"
max_kw = 300
gain = -2.0
capacitance_kwh_per_k = 2000
conductance_kw_per_k = 8
ambient_c = 10
initial_c = -22
min_c = -25
max_c = -20
hard_max_c = -18
violation_cost = 500
"""
SITE_CONFIG = """
genesis = "../genesis.json"
key = "bidding.key"
devices = "devices.toml"
timezone = "Europe/London"
state_directory = "state"
"""
VALIDATOR_CONFIG = """
genesis = "../genesis.json"
key = "signing.key"
tls_key = "tls.key"
data_directory = "data"
listen_host = "127.0.0.1"
"""
# Linux assigns none of these by itself. Parallel tests share them by an abstract socket for each.
TEST_PORTS = range(27_000, 32_768)
MAX_PORT_LOCK_COUNT = 128

_port_locks = []


def run_command(*arguments, exit_code=0):
    result = CliRunner().invoke(app, [str(argument) for argument in arguments], catch_exceptions=False)
    assert result.exit_code == exit_code, result.output
    return result.output


def find_free_ports(count):
    """Each stays free until a test binds it, and while its process is down."""
    ports = []
    for port in random.SystemRandom().sample(TEST_PORTS, len(TEST_PORTS)):
        if len(ports) == count:
            break
        lock = socket.socket(socket.AF_UNIX)
        try:
            lock.bind(f"\0gridquorum test port {port}")
            socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            lock.close()
        else:
            ports.append(port)
            _port_locks.append(lock)
    while len(_port_locks) > MAX_PORT_LOCK_COUNT:
        _port_locks.pop(0).close()
    return ports


def format_time(time_s):
    return datetime.datetime.fromtimestamp(time_s, datetime.UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


def create_forecast(first_interval, value, row_count=104):
    rows = (f"{format_time((first_interval + index) * INTERVAL_S)},{value}\n" for index in range(row_count))
    return ("timestamp,base\n" + "".join(rows)).encode()


def write_private_file(path, text):
    path.write_text(text)
    path.chmod(0o600)


def create_meter(root, serial, *options):
    run_command("card", "meter", root / serial, "--serial", serial, "--electricity-kw", 4000, *options)
    (root / serial / "meter.toml").write_text('genesis = "../genesis.json"\nkey = "meter.key"\n')
    return root / serial / f"{serial}.meter.card"


def create_site(root, name, devices, *meter_options):
    directory = root / name
    directory.mkdir()
    write_private_file(directory / "devices.toml", devices)
    (directory / "site.toml").write_text(SITE_CONFIG)
    meter_card = create_meter(root, f"M-{name}", *meter_options)
    run_command(
        "card", "site", directory, "--devices", directory / "devices.toml", "--meter-card", meter_card
    )


def create_cards(root, parameters=""):
    """Only the cards reach the shared directory."""
    for index, port in enumerate(find_free_ports(4)):
        name = f"validator-{index}"
        run_command("card", "validator", root / name, "--name", name, "--host", "127.0.0.1", "--port", port)
        (root / name / "validator.toml").write_text(VALIDATOR_CONFIG)
    create_site(root, "grid", GRID_DEVICES)
    create_site(root, "cold-store", STORE_DEVICES)
    run_command(
        "card", "feeder", root / "feeder", "--name", "feeder-1", "--meter-card", create_meter(root, "M-check")
    )
    run_command("card", "auditor", root / "auditor", "--name", "auditor")
    cards = list(root.glob("*/*.card"))
    (root / "cards").mkdir()
    for card in cards:
        shutil.copy(card, root / "cards")
    start = format_time((time.time() // INTERVAL_S + 1) * INTERVAL_S)
    (root / "charter.toml").write_text(f'name = "test"\nstart = {start}\n[parameters]\n{parameters}')


def create_genesis(root, exit_code=0):
    arguments = (root / "charter.toml", root / "cards", "--output", root / "genesis.json")
    return run_command("genesis", "create", *arguments, exit_code=exit_code)


def sign_reading(root, serial, drawn_wh, *options):
    zeros = ("--electricity-supplied-wh", 0, "--heat-drawn-wh", 0, "--heat-supplied-wh", 0)
    return run_command(
        "meter", "sign", root / serial / "meter.toml", "--electricity-drawn-wh", drawn_wh, *zeros, *options
    )

"""The terms of a running district change through the commands."""

import datetime
from contextlib import ExitStack

import pytest

from gridquorum.config.genesis_file import format_fingerprint, read_genesis_file
from gridquorum.protocol.encoding import decode_vector32
from tests.deployment import founders
from tests.deployment.founders import run_command
from tests.deployment.processes import TIMEOUT_S, Service, wait_until
from tests.deployment.test_live_membership import (
    BAKERY_DEVICES,
    PARAMETERS,
    apply_change,
    get_height,
    read,
    run_member,
)

BAKERY, SUCCESSOR = 2, 3


def wait_for_row(root, site, expected_w):
    def has_row():
        rows = read(root, "read_schedule").rows
        return (
            len(rows) > site
            and not rows[site].is_held
            and abs(decode_vector32(rows[site].power_w)[0] - expected_w).max() <= 10_000
        )

    wait_until(has_row)


def restrict_feeder(root, *options, exit_code=0):
    end = datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=3)
    owner = ("--key", root / "north/owner.key", "--feeder", "north")
    return run_command(
        "restrict", root / "genesis.json", *owner, "--until", end.date(), *options, exit_code=exit_code
    )


@pytest.mark.district
def test_terms_change_while_solves_go_on(root):
    (root / "genesis.json").unlink()
    with (root / "charter.toml").open("a") as file:
        file.write(PARAMETERS)
    founders.create_genesis(root)
    validators = [Service("validator", root / f"validator-{index}") for index in range(4)]
    grid, bakery, successor = (Service("site", root / name) for name in ("grid", "bakery", "utility"))
    with ExitStack() as stack:
        for service in (grid, bakery, successor, *validators):
            stack.callback(service.kill)
        for service, kind in ((grid, "site"), *((validator, "validator") for validator in validators)):
            run_command(kind, "init", service.config)
            service.start()
        wait_until(lambda: get_height(validators[0]))
        wait_until(lambda: read(root, "read_schedule"))

        (path := root / "parameters.toml").write_text(
            "[parameters]\ninfeasible_price = 512\ngrace_ms = 500\n"
        )
        apply_change(root, "parameters", "--file", path)
        assert "set infeasible_price = 512.0\n" in run_member(root, "list")
        assert "have these values already" in run_member(
            root, "propose parameters", "--file", path, "--output", root / "unused", exit_code=2
        )

        meter_card = founders.create_meter(root, "M-north")
        run_command("card", "feeder", root / "north", "--name", "north", "--meter-card", meter_card)
        apply_change(root, "add-feeder", "--card", root / "north/north.feeder.card")
        apply_change(
            root,
            "feeder-limits",
            "--feeder",
            "north",
            "--electricity-kw",
            800,
            0,
            "--firm-electricity-kw",
            60,
            0,
        )
        assert "limit feeder north to electricity 0 to 800 kW, any heat" in run_member(root, "list")
        assert "Saved at height" in founders.sign_reading(root, "M-north", 5, "--submit")

        devices, card = BAKERY_DEVICES.replace("feeder-1", "north"), root / "bakery/bakery.site.card"
        founders.create_site(root, "bakery", devices)
        apply_change(root, "join", "--card", card)
        run_command("site", "init", bakery.config)
        bakery.start()
        wait_for_row(root, BAKERY, 70_000)

        apply_change(
            root, "adjustment", "--pays", "grid=12.50", "--receives", "bakery=12.50", "--reason", "Outage"
        )
        assert "for 'Outage': grid pays 12.500000, bakery receives 12.500000" in run_member(root, "list")

        assert "below the firm limits of feeder 'north', 60 and 0" in restrict_feeder(
            root, "--limits-kw", 59, 0, exit_code=2
        )
        assert "saved at height" in restrict_feeder(root, "--limits-kw", 60, 0)
        wait_until(lambda: any("feeder 'north' would pass" in str(line) for line in validators[0].read_log()))
        solve = read(root, "read_schedule").summary.solve
        restrict_feeder(root, "--lift")
        wait_until(lambda: read(root, "read_schedule").summary.solve > solve)

        assert bakery.stop() == 0
        founders.write_private_file(
            path := root / "bakery/devices.toml", devices.replace("300", "600").replace("70", "450")
        )
        bakery.start()
        assert bakery.process.wait(TIMEOUT_S) == 2
        run_command(
            "card",
            "site",
            card.parent,
            "--devices",
            path,
            "--meter-card",
            root / "M-bakery/M-bakery.meter.card",
        )
        apply_change(root, "raise-limit", "--card", card)
        bakery.start()
        wait_until(
            lambda: [line["message"] for line in bakery.read_log()].count("connected to the validators") > 1
        )

        founders.create_site(root, "utility", founders.GRID_DEVICES.replace('id = "grid"', 'id = "utility"'))
        apply_change(root, "replace-grid", "--card", root / "utility/utility.site.card")
        run_command("site", "init", successor.config)
        successor.start()
        wait_for_row(root, SUCCESSOR, -450_000)
        wait_for_row(root, BAKERY, 450_000)
        assert [service.stop() for service in (grid, bakery, successor, *validators)] == [0] * 7

    fingerprint = format_fingerprint(read_genesis_file(root / "genesis.json").fingerprint)
    audit = run_command(
        "audit", root / "validator-0/data", "--genesis", root / "genesis.json", "--fingerprint", fingerprint
    )
    assert "OK: whole and right" in audit

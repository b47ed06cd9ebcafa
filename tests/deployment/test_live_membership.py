"""The members of a running district change through the commands, while solves go on."""

import asyncio
import json
import re
import time
from contextlib import ExitStack, closing

import pytest

from gridquorum.cli.serve import create_follower
from gridquorum.client import ReadError
from gridquorum.config.genesis_file import format_fingerprint, read_genesis_file
from gridquorum.config.key_files import read_key_file
from gridquorum.gateway.endpoints import Endpoints, HeightParameters, ReplayParameters
from gridquorum.gateway.metrics import Metrics
from gridquorum.protocol.encoding import decode_vector32
from tests.deployment import founders
from tests.deployment.founders import format_time, run_command
from tests.deployment.processes import TIMEOUT_S, Service, wait_until
from tests.deployment.replicas import create_reader, wait_for_replicas

PARAMETERS = "solve_timeout_ms = 20000\ngrace_ms = 500\n"
BAKERY_DEVICES = """
id = "bakery"
feeder = "feeder-1"
electricity = { max_draw_kw = 300, max_supply_kw = 0 }

[[devices]]
type = "fixed_load"
market = "electricity"
profile = 1.0
scale_kw = 70
"""
BAKERY = 2


def read(root, method):
    async def read_once():
        with closing(create_reader(root, "feeder/owner.key")) as reader:
            return (await getattr(reader, method)()).value

    return asyncio.run(read_once())


def get_height(validator):
    return json.loads(run_command("validator", "status", validator.config, "--json", "--wait", TIMEOUT_S))[
        "height"
    ]


def run_member(root, command, *options, key_name="feeder/owner.key", exit_code=0):
    arguments = (*command.split(), root / "genesis.json", *options, "--key", root / key_name)
    return run_command("member", *arguments, exit_code=exit_code)


def apply_change(root, kind, *options, owners=range(3)):
    wait_for_replicas(root)
    change_count = len(read(root, "read_members").changes)
    path = root / f"{change_count}.proposal"
    proposal = re.search(r"Proposal \S+", run_member(root, f"propose {kind}", *options, "--output", path))[0]
    for owner in owners:
        assert proposal in run_member(root, "approve", path, "--yes", key_name=f"validator-{owner}/owner.key")
    wait_until(lambda: len(read(root, "read_members").changes) > change_count)
    wait_for_replicas(root)


def wait_for_bakery(root, is_expected):
    """Wait for a new schedule whose row of the bakery passes `is_expected`."""
    wait_for_replicas(root)
    first_solve = read(root, "read_schedule").summary.solve + 1

    def find_row():
        summary, rows = read(root, "read_schedule")
        return (
            summary.solve >= first_solve and len(rows) > BAKERY and is_expected(rows[BAKERY]) and rows[BAKERY]
        )

    return decode_vector32(wait_until(find_row).power_w)


def get_fingerprint(key_path):
    return format_fingerprint(read_key_file(key_path).public_key)


async def read_gateway(root, key_name):
    follower = await asyncio.to_thread(create_follower, root / "genesis.json", None, root / key_name, None)
    task, endpoints = asyncio.create_task(follower.run()), Endpoints(follower)
    async with asyncio.timeout(TIMEOUT_S):
        while follower.documents is None:
            await asyncio.sleep(0.05)
        while follower.health.count_tolerable_failures() is None:
            await asyncio.sleep(0.05)
    await endpoints.get_schedule(HeightParameters())
    up = next(family for family in Metrics(follower).collect() if family.name == "gridquorum_validator_up")
    names = [card.name for card in follower.members.validators]
    assert [sample.labels["validator"] for sample in up.samples] == names
    answer = await endpoints.get_site(ReplayParameters())
    task.cancel()
    return answer


async def revoke_connected_auditor(root):
    with closing(create_reader(root, "auditor/auditor.key")) as reader:
        await reader.read_block(1, validator=0)
        session, fingerprint = reader._sessions[0], get_fingerprint(root / "auditor/auditor.key")
        await asyncio.to_thread(apply_change, root, "revoke", "--revoked-key", fingerprint)
        await asyncio.to_thread(wait_until, lambda: session.connection is None)
        with pytest.raises(ReadError):
            await reader.read_header(validator=0)


@pytest.mark.district
def test_members_change_while_solves_go_on(tmp_path):
    root = tmp_path
    founders.create_cards(root, parameters=PARAMETERS)
    founders.create_genesis(root)
    founders.create_site(root, "bakery", BAKERY_DEVICES)
    validators = [Service("validator", root / f"validator-{index}") for index in range(4)]
    grid, bakery = Service("site", root / "grid"), Service("site", root / "bakery")
    successor = Service("validator", root / "successor")
    with ExitStack() as stack:
        for service in (grid, bakery, successor, *validators):
            stack.callback(service.kill)
        for validator in validators:
            run_command("validator", "init", validator.config)
            validator.start()
        run_command("site", "init", grid.config)
        grid.start()
        for validator in validators:
            run_command("validator", "status", validator.config, "--wait", TIMEOUT_S)
        # A validator is healthy before the first block, but can answer no read until then.
        wait_until(lambda: all(map(get_height, validators)))
        wait_until(lambda: read(root, "read_schedule"))
        wait_for_replicas(root)

        assert "belongs to no member" in run_command("site", "init", bakery.config, exit_code=2)
        apply_change(root, "join", "--card", root / "bakery/bakery.site.card")
        run_command("site", "init", bakery.config)
        bakery.start()
        assert set(wait_for_bakery(root, lambda row: row.round)[0]) == {70_000}
        assert "Saved at height" in founders.sign_reading(root, "M-bakery", 5, "--submit")
        assert asyncio.run(read_gateway(root, "bakery/owner.key")).site_id == "bakery"

        # The agent with the revoked key keeps running, as a thief's would.
        new_key = run_command("member", "key", root / "bakery/new.key", "--role", "bidding").split()[0]
        revoked_key = get_fingerprint(root / "bakery/bidding.key")
        apply_change(root, "revoke", "--revoked-key", revoked_key, "--new-key", new_key)
        wait_until(lambda: "cut off from the validators" in [line["message"] for line in bakery.read_log()])
        assert bakery.stop() == 0
        bakery.config.write_text(founders.SITE_CONFIG.replace("bidding", "new").replace('"state"', '"new"'))
        founders.write_private_file(root / "bakery/devices.toml", BAKERY_DEVICES.replace("70", "90"))
        run_command("site", "init", bakery.config)
        bakery.start()
        assert set(wait_for_bakery(root, lambda row: row.round)[0]) == {90_000}
        assert bakery.stop() == 0
        asyncio.run(revoke_connected_auditor(root))

        card, now = founders.create_meter(root, "M-new"), format_time(time.time())
        for key_name in ("bakery/owner.key", "feeder/owner.key"):
            options = ("--serial", "M-bakery", "--meter-card", card, "--time", now)
            run_member(root, "exchange-meter", *options, key_name=key_name)
        wait_until(lambda: "meter M-new" in run_member(root, "list"))
        wait_for_replicas(root)
        assert "Saved at height" in founders.sign_reading(root, "M-new", 1, "--submit")
        # The old meter can still connect, and deliver a reading from before the exchange.
        assert "Saved at height" in founders.sign_reading(root, "M-bakery", 6, "--time", now, "--submit")
        assert "Site 'bakery'" in run_command("statement", bakery.config)

        # The owner whose seat it is gives the last approval. Then the successor is needed for a quorum.
        card, (port,) = root / "successor/successor.validator.card", founders.find_free_ports(1)
        run_command(
            "card", "validator", card.parent, "--name", "successor", "--host", "127.0.0.1", "--port", port
        )
        successor.config.write_text(founders.VALIDATOR_CONFIG)
        apply_change(
            root, "replace-validator", "--validator", "validator-1", "--card", card, owners=(0, 2, 1)
        )
        wait_until(lambda: any(line.get("problem") == "no_seat" for line in validators[1].read_log()))
        status = run_command("validator", "status", validators[1].config, exit_code=1)
        assert status.startswith("validator-1: unhealthy")
        run_command("validator", "init", successor.config, "--owner-key", card.parent / "owner.key")
        successor.start()
        run_command("validator", "status", successor.config, "--wait", TIMEOUT_S)
        assert "from validator 1" in run_command("read", "prices", bakery.config, "--validator", 1)
        assert validators[1].stop() == 0
        assert "from validator 1" in run_command("read", "prices", bakery.config, "--validator", 1)
        validators[1].start()
        assert validators[3].stop() == 0

        apply_change(root, "leave", "--site", "cold-store", owners=(0, 2, 3))
        bakery.start()
        assert "has left" in run_member(root, "list")
        assert set(wait_for_bakery(root, lambda row: row.round)[0]) == {90_000}
        assert ",bakery," in run_command("read", "schedule", bakery.config).replace("\n", ",")
        run_command("read", "prices", bakery.config, "--proof-file", root / "proof")
        wait_for_replicas(root)
        assert asyncio.run(read_gateway(root, "bakery/owner.key")).site_id == "bakery"
        assert [service.stop() for service in (grid, bakery, successor, *validators[:3])] == [0] * 6

    fingerprint = format_fingerprint(read_genesis_file(root / "genesis.json").fingerprint)
    audit = run_command(
        "audit",
        root / "successor/data",
        "--compare",
        root / "validator-1/data",
        "--compare",
        root / "proof",
        "--genesis",
        root / "genesis.json",
        "--fingerprint",
        fingerprint,
    )
    assert "OK: whole and right" in audit
    for service in (grid, bakery, successor, *validators):
        assert [line for line in service.read_log() if line["level"] == "error"] == []

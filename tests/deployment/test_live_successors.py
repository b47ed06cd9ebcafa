"""Validators whose knowledge of the committee is outdated recover, or learn that they were replaced."""

import asyncio
import json
import shutil
from contextlib import ExitStack, closing, contextmanager, suppress

import pytest

from gridquorum.cli.district import load_credentials
from gridquorum.client import DistrictMonitor, Verifier
from gridquorum.config.genesis_file import format_fingerprint, read_genesis_file
from gridquorum.network import SystemClock
from gridquorum.protocol.errors import InputError, ServiceError
from gridquorum.validator.hosting.service import accept_recovery, query_health
from tests.deployment import founders
from tests.deployment.founders import run_command
from tests.deployment.processes import TIMEOUT_S, Service, wait_until
from tests.deployment.replicas import create_reader, wait_for_replicas
from tests.deployment.test_live_membership import PARAMETERS, get_height, read, run_member


def wait_for_health(validator):
    run_command("validator", "status", validator.config, "--wait", TIMEOUT_S)


def create_successor_card(successor):
    directory, (port,) = successor.config.parent, founders.find_free_ports(1)
    run_command(
        "card", "validator", directory, "--name", directory.name, "--host", "127.0.0.1", "--port", port
    )
    successor.config.write_text(founders.VALIDATOR_CONFIG)


def approve_replacement(root, index, successor):
    directory = successor.config.parent
    options = ("--validator", f"validator-{index}", "--card", next(directory.glob("*.card")))
    owners = [
        f"successor-{seat}" if seat < index else f"validator-{seat}" for seat in range(4) if seat != index
    ]
    proposal = root / f"{index}.proposal"
    run_member(root, "propose replace-validator", *options, "--output", proposal)
    for owner in owners:
        run_member(root, "approve", proposal, "--yes", key_name=f"{owner}/owner.key")
    wait_until(lambda: len(read(root, "read_members").changes) > index)
    wait_for_replicas(root)


def read_digest(root, height):
    async def read_header():
        with closing(create_reader(root, "feeder/owner.key")) as reader:
            return (await reader.read_header(height)).value

    wait_for_replicas(root)
    return asyncio.run(read_header()).digest


def initialize_successor(successor):
    run_command("validator", "init", successor.config, "--owner-key", successor.config.parent / "owner.key")


def replace_seat(root, index, successor):
    create_successor_card(successor)
    approve_replacement(root, index, successor)
    initialize_successor(successor)
    successor.start()
    wait_for_health(successor)


@contextmanager
def start_district(root, successor_count):
    founders.create_cards(root, parameters=PARAMETERS)
    founders.create_genesis(root)
    validators = [Service("validator", root / f"validator-{index}") for index in range(4)]
    successors = [Service("validator", root / f"successor-{index}") for index in range(successor_count)]
    grid = Service("site", root / "grid")
    with ExitStack() as stack:
        for service in (grid, *validators, *successors):
            stack.callback(service.kill)
        for validator in validators:
            run_command("validator", "init", validator.config)
            validator.start()
        run_command("site", "init", grid.config)
        grid.start()
        wait_until(lambda: all(map(get_height, validators)))
        wait_until(lambda: read(root, "read_schedule"))
        yield validators, successors, grid


def lose_disk(validator):
    """Keep what the manual says to back up."""
    validator.kill()
    for path in validator.config.parent.iterdir():
        if path.is_dir():
            shutil.rmtree(path)
        elif path.suffix not in (".toml", ".card", ".key", ".initialized"):
            path.unlink()


def restart_without_disks(validators):
    for validator in validators:
        validator.kill()
    for validator in validators:
        lose_disk(validator)
        validator.start()


@pytest.mark.district
def test_any_validator_recovers_from_its_backup_after_replacements(tmp_path):
    # The last founder has the highest index, so no peer dials it.
    with start_district(root := tmp_path, successor_count=3) as (validators, successors, _):
        for index, successor in enumerate(successors):
            validators[index].kill()
            replace_seat(root, index, successor)

        validators[0].start()
        wait_until(lambda: any(line.get("problem") == "no_seat" for line in validators[0].read_log()))
        status = json.loads(run_command("validator", "status", validators[0].config, "--json", exit_code=1))
        assert list(status["problems"]) == ["no_seat"]

        for validator in (validators[3], successors[0]):
            lose_disk(validator)
            validator.start()
            wait_for_health(validator)

        # Before release 0.3.0, the marker was empty.
        lose_disk(successor := successors[1])
        directory = successor.config.parent
        next(directory.glob("*.initialized")).write_bytes(b"")
        run_command("validator", "init", successor.config, "--owner-key", directory / "owner.key")
        assert not (directory / "data").exists()
        successor.start()
        wait_for_health(successor)


@pytest.mark.district
def test_last_founder_is_replaced_only_with_a_handover_file(tmp_path):
    with start_district(root := tmp_path, successor_count=4) as (validators, successors, grid):
        create_successor_card(successors[3])
        card, proposal = next(successors[3].config.parent.glob("*.card")), root / "early.proposal"
        options = ("--validator", "validator-3", "--card", card, "--output")
        run_member(root, "propose replace-validator", *options, proposal)
        for index, successor in enumerate(successors[:3]):
            validators[index].kill()
            replace_seat(root, index, successor)

        output = run_member(root, "approve", proposal, "--yes", key_name="successor-0/owner.key", exit_code=2)
        assert "last founder" in output
        output = run_member(root, "propose replace-validator", *options, root / "late.proposal", exit_code=2)
        assert "last founder" in output
        options = ("--validator", "successor-0", "--card", card, "--output", root / "other.proposal")
        run_member(root, "propose replace-validator", *options)

        run_command(
            "validator", "export-handovers", successors[2].config, "--output", root / "genesis.handovers"
        )
        validators[3].kill()
        for successor in successors[:3]:
            owner_key_name = f"{successor.config.parent.name}/owner.key"
            run_member(root, "approve", proposal, "--yes", key_name=owner_key_name)
        wait_until(lambda: "seat 3 goes to" in run_member(root, "list"))
        # After a roll without the agent, no validator is healthy until the agent has returned.
        grid.kill()
        grid.start()
        initialize_successor(successors[3])
        successors[3].start()
        wait_for_health(successors[3])
        run_command("site", "status", grid.config, "--wait", TIMEOUT_S)

        # The file predates this seat, so `init` cannot tell whether its proposal has been applied.
        for successor in successors:
            successor.kill()
        options = ("--owner-key", successors[3].config.parent / "owner.key")
        output = run_command("validator", "init", successors[3].config, *options, exit_code=2)
        assert "no validator is reachable" in output


@pytest.mark.district
def test_monitor_follows_replacements_before_it_reports_no_quorum(tmp_path):
    with start_district(root := tmp_path, successor_count=2) as (validators, successors, _):
        for index, successor in enumerate(successors):
            validators[index].kill()
            replace_seat(root, index, successor)
        genesis, key = load_credentials(root / "genesis.json", None, root / "feeder/owner.key")
        monitor = DistrictMonitor(Verifier(genesis), key, SystemClock(), root / "clock.json")

        def has_quorum():
            asyncio.run(monitor.poll_validators())
            problems = [problem.code for problem in monitor.list_problems()]
            return monitor.verifier.committee.epoch == len(successors) and "no_quorum" not in problems

        wait_until(has_quorum)


def get_health(validator):
    return query_health(validator.config.parent / "data")


def get_problems(validator):
    try:
        return get_health(validator).problems
    except ServiceError:
        return {}


def accept_loss(validators):
    """Return the height, once all `validators` report that only the owners' consent is missing."""

    def find_height():
        if all("not accepted" in get_problems(item).get("loss_possible", "") for item in validators):
            heights = {get_health(validator).recovery_height for validator in validators}
            return len(heights) == 1 and heights
        return None

    (height,) = wait_until(find_height)
    assert "latest block" in run_command(
        "validator", "recover", validators[0].config, "--height", height + 1, exit_code=2
    )
    for validator in validators:
        # The last owners' consent is not needed if their validators have their votes.
        with suppress(InputError):
            accept_recovery(validator.config.parent / "data", height)
    return height


@pytest.mark.district
def test_successor_initializes_while_no_founder_admits_clients(tmp_path):
    with start_district(root := tmp_path, successor_count=3) as (validators, successors, _):
        for index, successor in enumerate(successors[:2]):
            validators[index].kill()
            replace_seat(root, index, successor)
        create_successor_card(successor := successors[2])
        approve_replacement(root, 2, successor)
        height = read(root, "read_members").changes[-1].height
        wait_until(lambda: min(map(get_height, successors[:2])) >= height)
        validators[2].kill()
        lose_disk(founder := validators[3])
        founder.start()
        wait_until(lambda: get_problems(founder) and get_health(founder).height >= height)

        initialize_successor(successor)
        successor.start()
        wait_until(lambda: get_health(founder).is_voting)


@pytest.mark.district
def test_ledger_resumes_from_a_backup_that_predates_replacements(tmp_path):
    """No quorum of the backup's keys exists, and only the successors' markers show the handovers."""
    with start_district(root := tmp_path, successor_count=2) as (validators, successors, grid):
        height = get_height(holder := validators[2])
        digest = read_digest(root, height)
        holder.stop()
        data_directory = holder.config.parent / "data"
        shutil.copytree(data_directory, root / "backup", ignore=shutil.ignore_patterns("*sock*"))
        holder.start()
        wait_for_health(holder)
        for index, successor in enumerate(successors):
            replace_seat(root, index, successor)
            validators[index].kill()
        # A roll without the agent fails, and no validator is healthy until it has returned.
        grid.stop()
        for validator in (committee := [*successors, *validators[2:]]):
            validator.kill()
        for validator in committee:
            lose_disk(validator)
        shutil.copytree(root / "backup", data_directory)

        for validator in validators[2:]:
            validator.start()
        wait_until(lambda: "no_quorum" in get_problems(holder))
        for successor in successors:
            successor.start()
        assert accept_loss(committee) >= height
        for validator in committee:
            wait_until(lambda validator=validator: get_health(validator).is_voting)
        assert read_digest(root, height) == digest
        assert [card.name for card in read(root, "read_members").validators[:2]] == [
            "successor-0",
            "successor-1",
        ]
        assert "recovery" in run_member(root, "list")

        grid.start()
        # The agent exits once if it has seen a discarded block.
        wait_until(
            lambda: (
                (grid.process.poll() and grid.start()) or read(root, "read_schedule").summary.solve > 10**6
            )
        )
        # A validator with an empty disk follows the recovery too.
        lose_disk(holder)
        holder.start()
        wait_for_health(holder)
        options = ("--output", root / "genesis.handovers")
        assert "successor-1" in run_command("validator", "export-handovers", holder.config, *options)
        holder.stop()
        fingerprint = format_fingerprint(read_genesis_file(root / "genesis.json").fingerprint)
        trust = ("--genesis", root / "genesis.json", "--fingerprint", fingerprint)
        output = run_command("audit", data_directory, *trust, "--jobs", 1)
        assert "is a recovery" in output and "OK: whole and right" in output

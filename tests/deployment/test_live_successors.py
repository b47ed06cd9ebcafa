"""Validators whose knowledge of the committee is outdated recover, or learn that they were replaced."""

import json
import shutil
from contextlib import ExitStack

import pytest

from tests.deployment import founders
from tests.deployment.founders import run_command
from tests.deployment.processes import TIMEOUT_S, Service, wait_until
from tests.deployment.test_live_membership import PARAMETERS, get_height, read, run_member


def wait_for_health(validator):
    run_command("validator", "status", validator.config, "--wait", TIMEOUT_S)


def replace_seat(root, index, successor):
    directory, (port,) = successor.config.parent, founders.find_free_ports(1)
    run_command(
        "card", "validator", directory, "--name", directory.name, "--host", "127.0.0.1", "--port", port
    )
    successor.config.write_text(founders.VALIDATOR_CONFIG)
    options = ("--validator", f"validator-{index}", "--card", next(directory.glob("*.card")))
    owners = [
        f"successor-{seat}" if seat < index else f"validator-{seat}" for seat in range(4) if seat != index
    ]
    proposal = root / f"{index}.proposal"
    run_member(root, "propose replace-validator", *options, "--output", proposal)
    for owner in owners:
        run_member(root, "approve", proposal, "--yes", key_name=f"{owner}/owner.key")
    wait_until(lambda: len(read(root, "read_members").changes) > index)
    run_command("validator", "init", successor.config, "--owner-key", directory / "owner.key")
    successor.start()
    wait_for_health(successor)


def lose_disk(validator):
    """Keep what the manual says to back up."""
    validator.kill()
    for path in validator.config.parent.iterdir():
        if path.is_dir():
            shutil.rmtree(path)
        elif path.suffix not in (".toml", ".card", ".key", ".initialized"):
            path.unlink()


@pytest.mark.district
def test_any_validator_recovers_from_its_backup_after_replacements(tmp_path):
    root = tmp_path
    founders.create_cards(root, parameters=PARAMETERS)
    founders.create_genesis(root)
    validators = [Service("validator", root / f"validator-{index}") for index in range(4)]
    # The last founder has the highest index, so no peer dials it.
    successors = [Service("validator", root / f"successor-{index}") for index in range(3)]
    grid = Service("site", root / "grid")
    with ExitStack() as stack:
        for service in (grid, *validators, *successors):
            stack.callback(service.kill)
        for validator in validators:
            run_command("validator", "init", validator.config)
            validator.start()
        run_command("site", "init", grid.config)
        grid.start()
        wait_until(lambda: get_height(validators[3]))
        wait_until(lambda: read(root, "read_schedule"))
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

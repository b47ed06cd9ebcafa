"""A validator treats its votes as lost after the documented restore step, and after no other command."""

import os
import subprocess
import time

import pytest

from gridquorum.protocol.votes import VoteKind
from tests.deployment.test_loss_suspicion import open_service, poll_health
from tests.storage.builders import make_vote

RESTORE_COMMANDS = ["touch data/last-run", "touch data/last-run && chmod -R go-rwx data"]
VOTE_PRESERVING_COMMANDS = [
    "mv data moved && mv moved data",
    "cp -al data staging && rm -r staging",
    "cp -a data moved && rm -r data && mv moved data",
    "chmod -R go-rwx data",
    'chown -R "$(id -u)" data',
    "tar --atime-preserve -cf backup.tar data",
]


def add_files_of_release_0_3_0(directory):
    """A power loss has kept only the marker's latest update."""
    (directory / "last-run.static").mkdir()
    (directory / "last-run.inode").touch()
    (directory / "last-run.d").mkdir()
    (directory / "last-run").touch()
    for name, age_s in (("last-run.d", 61), ("last-run", 60)):
        os.utime(directory / name, (time.time() - age_s,) * 2)


@pytest.mark.parametrize("is_upgraded", [False, True])
@pytest.mark.parametrize("command", [*RESTORE_COMMANDS, *VOTE_PRESERVING_COMMANDS])
def test_only_a_declared_restore_counts_as_lost_votes(root, command, is_upgraded):
    directory, is_restored = root / "validator-0", command in RESTORE_COMMANDS
    with open_service(root, [1, 2, 3]) as service:
        service.process.node.recovery.set_voting_floor(0)
    if is_upgraded:
        add_files_of_release_0_3_0(directory / "data")
    subprocess.run(command, shell=True, cwd=directory, check=True)
    # The first start removes the marker.
    for _ in range(2):
        with open_service(root, [1]) as service:
            assert service.process.node.recovery.has_lost_votes == is_restored
            assert ("loss_possible" in service.assess_health().problems) == is_restored
        assert not list(directory.glob("data/last-run*"))


@pytest.mark.parametrize(
    "command", ["cp -a backup/. data", "rm -r data && mv backup data", *VOTE_PRESERVING_COMMANDS[3:]]
)
def test_restore_beside_a_running_validator_counts_as_lost_votes(root, command):
    directory = root / "validator-0"
    with open_service(root, [1, 2, 3]) as service:
        node = service.process.node
        node.recovery.set_voting_floor(0)
        subprocess.run(["cp", "-a", "data", "backup"], cwd=directory, check=True)
        node.store.append(make_vote(VoteKind.NULLIFY, 1))
        node.store.sync()
        subprocess.run(command, shell=True, cwd=directory, check=True)
        poll_health(service)
    with open_service(root, [1, 2, 3]) as service:
        assert service.process.node.recovery.has_lost_votes == (command not in VOTE_PRESERVING_COMMANDS)

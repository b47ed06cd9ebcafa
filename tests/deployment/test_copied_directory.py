"""A validator treats its votes as lost if its data directory is a copy, and only then."""

import shutil
import subprocess
import time

import pytest

from gridquorum.validator.hosting.copy_detection import OFFSET_TOLERANCE_S
from tests.deployment.test_loss_suspicion import open_service, poll_health
from tests.known_bugs import mark_known_bug

RESTORE_COMMANDS = [
    "rm -r data && cp -R backup data",
    "rm -r data && cp -a backup data",
    "cp -a backup/. data",
    "cp -R backup/. data",
    "rm -r data && cp -al backup data",
    # The documented step after the rollback of a snapshot.
    "touch data/last-run",
]
VOTE_PRESERVING_COMMANDS = [
    "mv data moved && mv moved data",
    "cp -al data staging && rm -r staging",
    pytest.param("chmod -R go-rwx data", marks=mark_known_bug("chmod changes the ctimes, as a restore does")),
]


@pytest.mark.parametrize("command", [*RESTORE_COMMANDS, *VOTE_PRESERVING_COMMANDS])
def test_restored_validator_needs_consent_beside_restored_peers(root, command):
    directory, is_restored = root / "validator-0", command in RESTORE_COMMANDS
    with open_service(root, [1, 2, 3]) as service:
        service.process.node.recovery.set_voting_floor(0)
    shutil.copytree(directory / "data", directory / "backup")
    time.sleep(1.1 * OFFSET_TOLERANCE_S)
    subprocess.run(command, shell=True, cwd=directory, check=True)
    # The first start renews the marker.
    for _ in range(2):
        with open_service(root, [1]) as service:
            assert service.process.node.recovery.has_lost_votes == is_restored
            assert ("loss_possible" in service.assess_health().problems) == is_restored


def test_mode_change_beside_a_running_validator_is_no_copy(root):
    with open_service(root, [1, 2, 3]) as service:
        service.process.node.recovery.set_voting_floor(0)
        time.sleep(1.1 * OFFSET_TOLERANCE_S)
        subprocess.run(["chmod", "-R", "g+r", service.setup.data_directory], check=True)
        poll_health(service)
    with open_service(root, [1, 2, 3]) as service:
        assert not service.process.node.recovery.has_lost_votes


@pytest.mark.parametrize(
    "command",
    [
        "mv data old && cp -R backup data",
        "rm -r data && cp -R backup data",
        pytest.param("cp -R backup/. data", marks=mark_known_bug("the running validator renews the marker")),
    ],
)
def test_restore_beside_a_running_validator_is_detected(root, command):
    directory = root / "validator-0"
    with open_service(root, [1, 2, 3]) as service:
        service.process.node.recovery.set_voting_floor(0)
        shutil.copytree(directory / "data", directory / "backup")
        subprocess.run(command, shell=True, cwd=directory, check=True)
        poll_health(service)
    with open_service(root, [1, 2, 3]) as service:
        assert service.process.node.recovery.has_lost_votes

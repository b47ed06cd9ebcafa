"""A validator that has reported `loss_possible` needs its owner's consent until it votes again."""

import asyncio
from contextlib import closing, contextmanager
from unittest import mock

import pytest

from gridquorum.validator.hosting.config import load_validator_setup
from gridquorum.validator.hosting.service import ValidatorService
from gridquorum.validator.messages import Status


@contextmanager
def open_service(root, voting_peers):
    """Open validator 0 without `init`, so it has lost its votes. So have all peers but `voting_peers`."""
    service = ValidatorService(load_validator_setup(root / "validator-0" / "validator.toml"))
    with closing(service.process._disk):
        # Status messages arrive before the port probe has ended.
        report_voting_peers(service, voting_peers)
        service.process.node.recovery.set_key_exclusive(True)
        report_voting_peers(service, voting_peers)
        yield service


def report_voting_peers(service, voting_peers):
    for index, peer in service.process.node.peers.by_index.items():
        peer.is_connected, peer.status = (
            True,
            Status(0, 1, None, 0 if index in voting_peers else None, 0, None),
        )
    service.process.node.joint_recovery.step()


def poll_health(service):
    """Run one iteration of the service's health loop."""
    service.process.is_listening.set()
    with mock.patch("asyncio.sleep", side_effect=[None, TimeoutError]), pytest.raises(TimeoutError):
        asyncio.run(service._monitor_health())


def test_backup_that_counts_as_voting_until_its_greeting_does_not_end_the_need_for_consent(root):
    with open_service(root, [1]) as service:
        report_voting_peers(service, [1, 2, 3])
        report_voting_peers(service, [1, 2])
        assert service.process.node.joint_recovery.is_loss_possible


@pytest.mark.parametrize("has_rejoined", [False, True])
def test_need_for_consent_survives_a_restart_until_the_rejoin(root, has_rejoined):
    with open_service(root, [1]) as service:
        poll_health(service)
        if has_rejoined:
            service.process.node.recovery.set_voting_floor(0)
            report_voting_peers(service, [1, 2, 3])
            poll_health(service)
            service.process.node.recovery.set_voting_floor(None)
    with open_service(root, [1, 2]) as service:
        assert service.process.node.joint_recovery.is_loss_possible != has_rejoined

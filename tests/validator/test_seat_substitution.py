"""When a successor whose handover was lost may answer for its seat."""

from contextlib import closing
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from gridquorum.network import SystemClock
from gridquorum.protocol.changes import SeatReplacement
from gridquorum.validator.hosting.process import ValidatorProcess, initialize_data_directory
from gridquorum.validator.messages import Status
from tests.simulator.cluster import Settings
from tests.simulator.district import create_genesis, get_key

SEAT = 3
SUCCESSOR_KEY = get_key("validator", 4).public_key
WIPED_STATUS = Status(height=0, view=1, complaint_term=None, voting_floor=None, sent_us=0, echo_us=None)


@pytest.fixture
def process(tmp_path):
    """Return a validator that accepts the loss, knows of the lost handover, and has heard the other seats."""
    initialize_data_directory(genesis := create_genesis(Settings()), tmp_path)
    keys = get_key("validator", 0), get_key("tls", 0)
    process = ValidatorProcess(genesis, 0, *keys, tmp_path, SystemClock(), "127.0.0.1")
    node, card = process.node, genesis.validators[SEAT]
    node.recovery.set_voting_floor(None)
    node.recovery.set_key_exclusive(True)
    node.joint_recovery.is_loss_accepted = True
    for peer in (1, 2):
        connect_peer(process, peer, is_loss_accepted=True)
    handover = SeatReplacement(SEAT, card.signing_key, replace(card, signing_key=SUCCESSOR_KEY))
    process._substitution._epochs = node.chain.epochs.hand_over(10, handover)
    with closing(process._disk):
        yield process


def connect_peer(process, index, **changes):
    peer = process.node.peers.by_index[index]
    peer.is_connected, peer.status = True, replace(WIPED_STATUS, **changes)


def find_successor_seat(process):
    process._substitution.update_substitutes()
    return process.peer_links.find_peer(SUCCESSOR_KEY)


@pytest.mark.parametrize("voting_floor", [None, 0])
def test_recovery_waits_for_the_successor_and_its_blocks(process, voting_floor):
    joint = process.node.joint_recovery
    assert find_successor_seat(process) == SEAT
    assert not joint.step()
    connect_peer(process, SEAT, height=5, voting_floor=voting_floor, is_loss_accepted=True)
    assert not joint.step()
    connect_peer(process, SEAT, voting_floor=voting_floor, is_loss_accepted=True)
    assert find_successor_seat(process) == SEAT
    assert joint.step()
    assert not process.node.recovery.has_lost_votes


@pytest.mark.parametrize("voting_floor", [None, 0])
def test_recovery_waits_for_the_consent_of_the_successor(process, voting_floor):
    for peer in (1, 2):
        connect_peer(process, peer, voting_floor=voting_floor, is_loss_accepted=voting_floor is None)
    assert find_successor_seat(process) == SEAT
    connect_peer(process, SEAT)
    assert not process.node.joint_recovery.step()
    assert process.node.joint_recovery.list_peers_without_consent() == [SEAT]


def test_substitution_ends_with_the_consent(process):
    substitution = process._substitution
    assert substitution.authorize(substitution._shared_key.public_key)
    assert find_successor_seat(process) == SEAT
    process.peer_links.connections[SEAT] = connection = Mock()
    process.node.joint_recovery.is_loss_accepted = False
    assert find_successor_seat(process) is None
    connection.close.assert_called_once()
    assert process.peer_links.find_peer(get_key("validator", SEAT).public_key) == SEAT
    assert substitution.authorize(substitution._shared_key.public_key) is None


def test_holder_that_was_heard_has_no_substitute(process):
    connect_peer(process, SEAT)
    process.node.disconnect_peer(SEAT)
    assert find_successor_seat(process) is None


def test_holder_keeps_its_seat_while_a_seat_without_successor_is_unheard(process):
    process.node.peers.by_index[1].status = None
    assert find_successor_seat(process) is None

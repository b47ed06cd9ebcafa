"""The leader gets a batch early, peers that are down get it last, and no peer's messages are reordered."""

from unittest.mock import Mock

from hypothesis import given
from hypothesis import strategies as st

from gridquorum.network import SystemClock
from gridquorum.protocol.blocks import Batch
from gridquorum.validator.effects import Effects
from gridquorum.validator.hosting.process import ValidatorProcess, initialize_data_directory
from gridquorum.validator.messages import BatchMessage, HistoryRequest
from tests.simulator.cluster import Settings
from tests.simulator.district import create_genesis, get_key


def list_receivers(tmp_path, effects, down_indexes=()):
    genesis = create_genesis(Settings(validator_count=7))
    initialize_data_directory(genesis, tmp_path)
    keys = get_key("validator", 1), get_key("tls", 1)
    process = ValidatorProcess(genesis, 1, *keys, tmp_path, SystemClock(), "127.0.0.1")
    process.send_to_peer = send = Mock()
    process.node.peers.down_indexes = frozenset(down_indexes)
    process._send_messages(effects)
    process._disk.close()
    return [call.args[0] for call in send.call_args_list]


def create_batch_effects():
    message = BatchMessage(Batch(1, 0, (b"entry",)))
    return Effects([(peer, (message,)) for peer in (2, 3, 4, 5, 6, 0)])


def test_leader_waits_half_of_its_turn_for_a_batch(tmp_path):
    assert list_receivers(tmp_path, create_batch_effects()) == [2, 3, 0, 4, 5, 6]


def test_peers_that_are_down_get_a_batch_and_a_broadcast_last(tmp_path):
    effects = create_batch_effects()
    effects.peer_messages.append((None, (HistoryRequest(0, None),)))
    assert list_receivers(tmp_path, effects, (2, 4)) == [3, 0, 5, 6, 2, 4, 3, 5, 6, 0, 2, 4]


@given(st.lists(st.tuples(st.sampled_from((None, 0, 1, 2)), st.booleans())))
def test_each_peer_gets_its_messages_in_their_order(sends):
    items = [
        (peer, (BatchMessage(Batch(0, number, ())) if is_batch else HistoryRequest(number, None),))
        for number, (peer, is_batch) in enumerate(sends)
    ]
    effects = Effects(list(items))
    effects.postpone_messages({1})
    effects.advance_batches(0)
    for peer in range(3):
        expected = [item for item in items if item[0] in (peer, None)]
        assert [item for item in effects.peer_messages if item[0] in (peer, None)] == expected

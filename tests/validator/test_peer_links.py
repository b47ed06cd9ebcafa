"""What a peer's frames may cost a validator's process, and which of their errors end it."""

import asyncio
import time
from contextlib import closing
from random import Random
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from gridquorum.network import SystemClock, connect
from gridquorum.protocol.encoding import encode
from gridquorum.validator import messages
from gridquorum.validator.effects import JobKind
from gridquorum.validator.hosting.process import ValidatorProcess, initialize_data_directory
from gridquorum.validator.hosting.throttle import CPU_BURST_S
from tests.network.endpoints import DISTRICT, LIMITS, MEMBER_KEY, RecordingHandler, start_server
from tests.network.support import run_in_loop, wait_until
from tests.simulator.cluster import Settings
from tests.simulator.district import create_genesis, get_key
from tests.validator.test_packing import create_rounds


@pytest.fixture
def process(tmp_path):
    initialize_data_directory(genesis := create_genesis(Settings()), tmp_path)
    keys = get_key("validator", 0), get_key("tls", 0)
    process = ValidatorProcess(genesis, 0, *keys, tmp_path, SystemClock(), "127.0.0.1")
    with closing(process._disk):
        yield process


@pytest.mark.parametrize("is_dialed", [False, True])
@pytest.mark.parametrize("cost_s", [0.4, 60])
@run_in_loop
async def test_peer_cannot_escape_its_pause_by_reconnecting(process, monkeypatch, is_dialed, cost_s):
    def receive_frame(peer, frame):
        frames.append(frame)
        monkeypatch.setattr(time, "thread_time", lambda: len(frames) * (CPU_BURST_S + cost_s))

    frames, peer_handler = [], RecordingHandler()
    monkeypatch.setattr(time, "thread_time", lambda: 0.0)
    process._stepper.is_running, process._stepper.queue_step = True, int
    process.peer_links._receive = receive_frame
    peer_handler.handle_connect = lambda connection: connection.send(b"costly")
    limits, handler = process.peer_links.authorize(1)
    _, card = await start_server(*((peer_handler, LIMITS) if is_dialed else (handler, limits)))
    dialer_arguments = (limits, handler) if is_dialed else (LIMITS, peer_handler)
    await connect(card, MEMBER_KEY, DISTRICT, *dialer_arguments)
    await wait_until(lambda: frames)
    start_s = time.monotonic()
    for _ in range(10):
        await connect(card, MEMBER_KEY, DISTRICT, *dialer_arguments)
        await asyncio.sleep(0.005)
    # The peer's share is less than half of a core.
    assert len(frames) <= 1 + (time.monotonic() - start_s) / (2 * cost_s)


def test_peers_that_read_slowly_share_one_limit_on_their_buffers(process):
    max_size, links = process.node.limits.max_peer_frame_bytes, process.peer_links
    connections = [Mock(get_buffered_size=lambda: max_size) for _ in range(10)]
    for peer, connection in enumerate(connections):
        links.connections[peer] = connection
        links.send_frame(peer, b"")
    assert 0 < sum(not connection.close.called for connection in connections) <= 3


def test_error_while_a_response_changes_the_chain_is_fatal(process):
    process.node.catch_up.receive = Mock(side_effect=IndexError)
    with pytest.raises(RuntimeError, match="SyncResponse of validator 1"):
        process.receive_from_peer(1, encode(messages.SyncResponse((), None, (), ())))


def test_error_in_a_job_that_follows_a_frame_is_fatal(process):
    process.node._outbox.start_job(JobKind.EXECUTION, Mock(side_effect=IndexError), Mock())
    with pytest.raises(RuntimeError, match="an effect of the node failed"):
        process.receive_from_peer(1, encode(messages.Acknowledgement(())))


@run_in_loop
async def test_node_sees_how_much_of_a_peers_frame_has_arrived(process):
    limits, handler = process.peer_links.authorize(1)
    _, card = await start_server(handler, limits)
    connection = await connect(card, MEMBER_KEY, DISTRICT, LIMITS, RecordingHandler())
    connection._write((1 << 20).to_bytes(4) + bytes(100_000))
    await wait_until(lambda: process.node.catch_up.get_partial_bytes(1) == 100_004)
    assert process.node.catch_up.get_partial_bytes(2) == 0


def test_page_of_blocks_crosses_the_link_packed(process):
    parent, *blocks = create_rounds(Random(0), 4)
    header = blocks[0].block.header
    header = replace(header, context=replace(header.context, parent_digest=parent.block.header.digest))
    blocks[0] = replace(blocks[0], block=replace(blocks[0].block, header=header))
    process.node.store.commit(parent)
    links, frame = process.peer_links, encode(messages.SyncResponse(tuple(blocks), None, (), ()))
    links.connections[1] = connection = Mock(get_buffered_size=int, max_frame_size=len(frame))
    links.send_frame(1, frame)
    sent_frame = connection.send.call_args.args[0]
    assert len(sent_frame) < len(frame) / 5
    process._stepper.is_running, process._stepper.queue_step, links._receive = True, int, Mock()
    links.receive_frame(1, connection, sent_frame)
    links._receive.assert_called_once_with(1, frame)

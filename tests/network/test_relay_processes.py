"""A listener with two real relay processes."""

import asyncio
import errno
import os
import signal
import subprocess
import sys
from contextlib import asynccontextmanager
from pathlib import Path
from unittest.mock import Mock

import pytest

from gridquorum.network import Compressor, Dialer, HandshakeError, Traffic, connect, dialer
from gridquorum.network.listener import MAX_CONNECTIONS_PER_KEY
from gridquorum.network.relay_processes import RelayingListener, Setup
from gridquorum.network.relay_processes.channel import WINDOW_SIZE
from gridquorum.network.shards import format_server_name, get_shard
from gridquorum.protocol.errors import DecodeError
from gridquorum.protocol.genesis import ValidatorCard
from gridquorum.protocol.keys import SigningKey
from tests.district.support import list_descendants, read_process_state
from tests.network.endpoints import DISTRICT, LIMITS, TLS_KEY, RecordingHandler
from tests.network.support import run_in_loop, wait_until

CLIENT_LIMITS = LIMITS._replace(is_client=True, accepts_compression=True)
MAX_BUFFERED_SIZE = 4 << 20
PEER_KEY, STRANGER_KEY, *_KEYS = (SigningKey(bytes([index]) * 32) for index in range(10, 30))
# One for each relay process.
CLIENT_KEYS = [next(key for key in _KEYS if get_shard(key.public_key) % 2 == index) for index in range(2)]


class DeferringHandler(RecordingHandler):
    is_deferring = False

    def handle_frame(self, connection, frame):
        if self.is_deferring:
            connection.defer_frame(frame)
        else:
            super().handle_frame(connection, frame)


class Server:
    def __init__(self):
        self.handler, self.traffic = DeferringHandler(), Traffic()
        grants = {key.public_key: (CLIENT_LIMITS, self.handler) for key in CLIENT_KEYS}
        grants[PEER_KEY.public_key] = (LIMITS, self.handler)
        setup = Setup(TLS_KEY.seed, DISTRICT, 16_000, MAX_BUFFERED_SIZE)
        self.listener = RelayingListener(setup, 2, grants.get, self.traffic)

    @property
    def card(self):
        return ValidatorCard("v0", bytes(32), bytes(32), TLS_KEY.public_key, "127.0.0.1", self.listener.port)

    async def connect(self, key, limits=CLIENT_LIMITS):
        """Return the dialer's end, its handler, and the listener's end."""
        connection = await connect(self.card, key, DISTRICT, limits, handler := RecordingHandler())
        return connection, handler, self.handler.connections[-1]


@asynccontextmanager
async def run_server():
    server = Server()
    await server.listener.start("127.0.0.1", 0)
    try:
        yield server
    finally:
        pids = [process.pid for process in server.listener.processes.values()]
        server.listener.close()
        assert not any(Path(f"/proc/{pid}").exists() for pid in pids)


@run_in_loop
async def test_clients_are_relayed_and_peers_are_not():
    async with run_server() as server:
        frames = [b"", b"proof" * 100 + b"request", os.urandom(300_000), b"proof" * 100]
        for key, limits in [(PEER_KEY, LIMITS), *((key, CLIENT_LIMITS) for key in CLIENT_KEYS)]:
            dialed, handler, accepted = await server.connect(key, limits)
            for frame in frames:
                dialed.send(frame)
                accepted.send(frame, Compressor(16_000) if limits.is_client else None, min(len(frame), 500))
            await wait_until(lambda handler=handler: handler.frames == frames == server.handler.frames)
            assert accepted.remote_key == key.public_key
            server.handler.frames.clear()
        assert [item.remote_key for item in server.listener.list_connections()] == [PEER_KEY.public_key]
        assert [len(process.connections) for process in server.listener.processes.values()] == [1, 1]
        await wait_until(lambda: min(server.traffic.sent_bytes, server.traffic.received_bytes) > 600_000)

        dialed.close()
        await wait_until(lambda: server.handler.closed == [accepted])
        dialed, handler, accepted = await server.connect(CLIENT_KEYS[0])
        server.handler.error = DecodeError("malformed")
        dialed.send(b"first")
        dialed.send(b"second")
        await wait_until(lambda: handler.closed and accepted in server.handler.closed)
        assert server.handler.frames == [b"first"]


@run_in_loop
async def test_key_cannot_get_a_second_quota_in_another_process(monkeypatch):
    async with run_server() as server:
        key, other_key = CLIENT_KEYS
        handlers = [(await server.connect(key))[1] for _ in range(MAX_CONNECTIONS_PER_KEY + 1)]
        await wait_until(lambda: handlers[0].closed and len(server.handler.closed) == 1)

        expected = f"needs the TLS server name {format_server_name(key.public_key)}"
        for refused_key, limits, cause in (
            (STRANGER_KEY, CLIENT_LIMITS, "is not a member's"),
            (PEER_KEY, CLIENT_LIMITS, "cannot connect as a client"),
            (key, LIMITS, expected),
        ):
            with pytest.raises(HandshakeError, match=cause):
                await server.connect(refused_key, limits)
        monkeypatch.setattr(dialer, "format_server_name", lambda _: format_server_name(other_key.public_key))
        with pytest.raises(HandshakeError, match=expected):
            await server.connect(key)
        assert len(server.handler.connections) == MAX_CONNECTIONS_PER_KEY + 1


@run_in_loop
async def test_deferred_connection_holds_one_window_and_delays_no_other():
    async with run_server() as server:
        dialed, _, accepted = await server.connect(CLIENT_KEYS[0])
        other_dialed, _, _ = await server.connect(CLIENT_KEYS[0])
        frames, server.handler.is_deferring = [index.to_bytes(1000) for index in range(1000)], True
        for frame in frames:
            dialed.send(frame)
        await wait_until(lambda: accepted.get_buffered_size() > WINDOW_SIZE * 0.8)
        server.handler.is_deferring = False
        other_dialed.send(b"other")
        await wait_until(lambda: server.handler.frames == [b"other"])
        assert accepted.get_buffered_size() <= WINDOW_SIZE

        accepted.redeliver_frame()
        await wait_until(lambda: len(server.handler.frames) > len(frames))
        assert server.handler.frames[1:] == frames


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP], ids=lambda item: item.name)
@run_in_loop
async def test_dead_or_stalled_process_is_replaced_and_affects_only_its_shards(number):
    async with run_server() as server:
        other_dialed, other_handler, _ = await server.connect(CLIENT_KEYS[1])
        redialer = Dialer(server.card, CLIENT_KEYS[0], DISTRICT, CLIENT_LIMITS, handler := RecordingHandler())
        await wait_until(lambda: handler.connections)
        accepted, pid = server.handler.connections[-1], server.listener.processes[0].pid

        os.kill(pid, number)
        accepted.send(bytes(2 * MAX_BUFFERED_SIZE))

        await wait_until(lambda: len(handler.connections) == 2)
        assert server.handler.closed == [accepted] and not other_handler.closed
        assert not Path(f"/proc/{pid}").exists()
        for connection in (handler.connections[-1], other_dialed):
            connection.send(b"frame")
        await wait_until(lambda: len(server.handler.frames) == 2)
        redialer.close()


@run_in_loop
async def test_process_that_cannot_be_replaced_is_retried_and_affects_only_its_shards(monkeypatch):
    errors = []
    asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))
    async with run_server() as server:
        other_dialed, _, _ = await server.connect(CLIENT_KEYS[1])
        with monkeypatch.context() as patch:
            patch.setattr(subprocess, "Popen", popen := Mock(side_effect=OSError(errno.ENOMEM, "no memory")))
            os.kill(server.listener.processes[0].pid, signal.SIGKILL)
            await wait_until(lambda: popen.call_count >= 2 or errors)
        assert not errors and list(server.listener.start_errors) == [0]
        other_dialed.send(b"other")
        await wait_until(lambda: server.handler.frames == [b"other"])
        await server.connect(CLIENT_KEYS[0])
        assert not server.listener.start_errors


@run_in_loop
async def test_backlog_closes_only_the_connections_that_would_add_to_it():
    async with run_server() as server:
        (_, handler, idle), (_, _, flooded) = [await server.connect(CLIENT_KEYS[0]) for _ in range(2)]
        process = server.listener.processes[0]
        os.kill(process.pid, signal.SIGSTOP)
        for _ in range(100):
            flooded.send(bytes(MAX_BUFFERED_SIZE // 4))
        assert process.channel.transport.get_write_buffer_size() < 2 * MAX_BUFFERED_SIZE
        assert not process._is_stalled()
        os.kill(process.pid, signal.SIGCONT)
        await wait_until(lambda: server.handler.closed == [flooded] and not process.is_backlogged)
        idle.send(b"update")
        await wait_until(lambda: handler.frames == [b"update"])


@run_in_loop
async def test_paused_process_is_replaced_without_traffic_and_an_idle_one_is_not():
    async with run_server() as server:
        _, other_handler, _ = await server.connect(CLIENT_KEYS[1])
        _, handler, accepted = await server.connect(CLIENT_KEYS[0])

        os.kill(server.listener.processes[0].pid, signal.SIGSTOP)

        await wait_until(lambda: handler.closed)
        await server.connect(CLIENT_KEYS[0])
        assert server.handler.closed == [accepted] and not other_handler.closed


@run_in_loop
async def test_burst_of_clients_waits_for_a_process_that_is_busy():
    async with run_server() as server:
        await server.connect(CLIENT_KEYS[0])
        os.kill(pid := server.listener.processes[0].pid, signal.SIGSTOP)
        # More than the socket to the process can queue.
        attempts = asyncio.gather(
            *(server.connect(CLIENT_KEYS[0]) for _ in range(400)), return_exceptions=True
        )
        await wait_until(lambda: len(server.listener._waiting[0]) > 10)
        os.kill(pid, signal.SIGCONT)
        await attempts
        assert len(server.handler.connections) == 401


def test_process_ends_with_a_killed_validator_even_if_it_is_stopped():
    script = (
        "import asyncio; from tests.network.test_relay_processes import CLIENT_KEYS, run_server\n"
        "async def main():\n"
        "    async with run_server() as server:\n"
        "        for key in CLIENT_KEYS: await server.connect(key)\n"
        "        print(flush=True); await asyncio.Future()\n"
        "asyncio.run(main())"
    )
    root = Path(__file__).parents[2]
    with subprocess.Popen([sys.executable, "-c", script], stdout=subprocess.PIPE, cwd=root) as validator:
        validator.stdout.readline()
        pids = list_descendants(validator.pid)
        os.kill(pids[0], signal.SIGSTOP)
        validator.kill()
    assert len(pids) == 2
    asyncio.run(wait_until(lambda: not any(map(read_process_state, pids))))

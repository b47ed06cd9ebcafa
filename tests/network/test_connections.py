import asyncio
import contextlib
import socket
import ssl
import time

import pytest
import uvloop
from msgspec import structs

from gridquorum.common.token_bucket import TokenBucket
from gridquorum.config.process_settings import prepare_environment
from gridquorum.network import Dialer, HandshakeError, connect, handshake
from gridquorum.network import connection as connection_module
from gridquorum.network import listener as listener_module
from gridquorum.network.dialer import DialedConnection
from gridquorum.network.tcp import MAX_ROUND_TRIP_S
from gridquorum.network.tls import get_client_context
from gridquorum.protocol.errors import DecodeError, SafetyError
from gridquorum.protocol.genesis import ValidatorCard
from tests.network.endpoints import (
    DISTRICT,
    LIMITS,
    MEMBER_KEY,
    OTHER_KEY,
    TLS_KEY,
    RecordingHandler,
    connect_member,
    start_server,
)
from tests.network.support import run_in_loop, wait_until


@pytest.mark.parametrize("run", [uvloop.run, asyncio.run])
def test_frames_arrive_whole_and_in_order_in_both_directions(run):
    async def exchange_frames():
        server, client = RecordingHandler(), RecordingHandler()
        listener, card = await start_server(server)
        connection = await connect_member(card, client)
        frames = [bytes([size % 251]) * size for size in (0, 1, 16_380, 16_381, 1 << 20, 5, 300_000)]
        for frame in frames:
            connection.send(frame)
            server.connections[0].send(frame)
        await wait_until(lambda: len(server.frames) == len(client.frames) == len(frames))
        assert server.frames == client.frames == frames
        assert server.connections[0].remote_key == MEMBER_KEY.public_key
        assert connection.remote_key == TLS_KEY.public_key
        listener.close()
        await wait_until(lambda: client.closed == [connection] and server.closed == server.connections)

    run(exchange_frames())


@pytest.mark.parametrize("keepalive_s", [1, 41])
@run_in_loop
async def test_idle_connection_outlasts_two_lost_probes(keepalive_s):
    _, card = await start_server(RecordingHandler())
    limits = LIMITS._replace(keepalive_s=keepalive_s)
    connection = await connect(card, MEMBER_KEY, DISTRICT, limits, RecordingHandler())
    idle_s, interval_s, timeout_ms = (
        connection._transport.get_extra_info("socket").getsockopt(socket.IPPROTO_TCP, option)
        for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL, socket.TCP_USER_TIMEOUT)
    )
    assert idle_s == keepalive_s
    assert timeout_ms > 1000 * (idle_s + 2 * interval_s)


@run_in_loop
async def test_corked_frames_leave_in_order_in_one_record():
    server = RecordingHandler()
    _, card = await start_server(server)
    connection = await connect_member(card)
    start_bytes = connection.traffic.sent_bytes
    connection.send(b"ab")
    connection.send(b"cd")
    separate_bytes = connection.traffic.sent_bytes - start_bytes
    connection.cork()
    connection.send(b"ef")
    connection.send(b"gh")
    assert connection.traffic.sent_bytes == start_bytes + separate_bytes
    connection.uncork()
    assert connection.traffic.sent_bytes < start_bytes + 2 * separate_bytes
    connection.send(b"ij")
    await wait_until(lambda: server.frames == [b"ab", b"cd", b"ef", b"gh", b"ij"])


@pytest.mark.parametrize("mismatch", ["TLS key", "district", "rules version 9", "not a member"])
@run_in_loop
async def test_mismatch_is_named_on_the_dialers_side(mismatch, monkeypatch):
    server, client = RecordingHandler(), RecordingHandler()
    _, card = await start_server(server)
    if mismatch == "TLS key":
        card = ValidatorCard("v0", bytes(32), bytes(32), OTHER_KEY.public_key, card.host, card.port)
    if mismatch == "rules version 9":
        monkeypatch.setattr(listener_module, "encode_challenge", lambda *_: b"\x00\x09another encoding")
    key = OTHER_KEY if mismatch == "not a member" else MEMBER_KEY
    with pytest.raises(HandshakeError, match=f"'v0' at 127.0.0.1.*{mismatch}"):
        await connect(card, key, b"e" * 32 if mismatch == "district" else DISTRICT, LIMITS, client)
    assert server.connections == client.connections == client.closed == []


def test_response_is_valid_for_one_nonce_and_one_server():
    nonce, server_key = b"n" * 32, TLS_KEY.public_key
    challenge = handshake.encode_challenge(DISTRICT, nonce)
    response = handshake.answer_challenge(challenge, MEMBER_KEY, DISTRICT, server_key)
    assert handshake.verify_response(response, DISTRICT, nonce, server_key) == MEMBER_KEY.public_key
    assert handshake.verify_response(response, DISTRICT, b"m" * 32, server_key) is None
    assert handshake.verify_response(response, DISTRICT, nonce, OTHER_KEY.public_key) is None


@pytest.mark.parametrize(
    ("error", "is_logged", "is_fatal"),
    [
        (DecodeError("malformed"), False, False),
        (IndexError("an unchecked field"), True, False),
        (OverflowError("an unchecked field"), True, False),
        (OSError("disk full"), False, True),
        (SafetyError("fork"), False, True),
    ],
)
def test_handler_error_closes_the_connection_and_only_the_processs_own_reach_the_loop(
    error, is_logged, is_fatal, caplog
):
    async def send_frames():
        asyncio.get_running_loop().set_exception_handler(lambda _, item: reported.append(item["exception"]))
        connection = await connect_member((await start_server(server))[1])
        connection.send(b"first")
        connection.send(b"second")
        await wait_until(lambda: server.closed)

    server, reported = RecordingHandler(error), []
    uvloop.run(send_frames())
    assert server.frames == [b"first"]
    assert [record.exc_info[1] for record in caplog.records] == [error] * is_logged
    assert reported == [error] * is_fatal


@run_in_loop
async def test_oversized_frame_closes_the_connection():
    server = RecordingHandler()
    connection = await connect_member((await start_server(server, LIMITS._replace(max_frame_size=10)))[1])
    connection.send(bytes(10))
    connection.send(bytes(11))
    await wait_until(lambda: server.closed)
    assert server.frames == [bytes(10)]


def test_token_bucket_returns_the_time_to_repay_its_debt():
    bucket = TokenBucket(rate=1000, capacity=1000)
    assert bucket.borrow(1000, now=100) == 0
    assert bucket.borrow(500, now=100) == 0.5
    assert bucket.borrow(0, now=100.25) == 0.25
    assert bucket.borrow(0, now=1000) == 0
    assert bucket.borrow(3000, now=1000) == 2


@run_in_loop
async def test_peer_over_its_rate_is_paused_and_loses_nothing():
    server = RecordingHandler()
    connection = await connect_member((await start_server(server, LIMITS._replace(frames_per_second=500)))[1])
    frames = [index.to_bytes(2) for index in range(600)]
    for frame in frames:
        connection.send(frame)
    await wait_until(lambda: len(server.frames) == len(frames))
    assert server.frames == frames


@pytest.mark.parametrize("frames_per_second", [500, 1 << 20])
@run_in_loop
async def test_deferred_frames_are_redelivered_in_order(frames_per_second):
    class DeferringHandler(RecordingHandler):
        deferred_frame = None

        def handle_frame(self, connection, frame):
            if frame == self.deferred_frame or frame[1] % 3:
                self.frames.append(frame)
            else:
                self.deferred_frame = frame
                connection.defer_frame(frame)
                asyncio.get_running_loop().call_soon(connection.redeliver_frame)

    server, limits = DeferringHandler(), LIMITS._replace(frames_per_second=frames_per_second)
    connection = await connect_member((await start_server(server, limits))[1])
    frames = [index.to_bytes(2) * 500 for index in range(600)]
    for frame in frames:
        connection.send(frame)
    await wait_until(lambda: len(server.frames) == len(frames))
    assert server.frames == frames


@run_in_loop
async def test_many_handshakes_at_once_leave_the_event_loop_its_turns(monkeypatch):
    def verify_slowly(*arguments):
        verification_counts[-1] += 1
        time.sleep(0.01)
        return handshake.verify_response(*arguments)

    def send_together(connection, frame):
        responses[connection] = frame
        for dialed, response in responses.items() if len(responses) == 40 else ():
            connection_module.TlsConnection.send(dialed, response)

    verification_counts, responses = [0], {}
    monkeypatch.setattr(listener_module, "verify_response", verify_slowly)
    monkeypatch.setattr(DialedConnection, "send", send_together)
    _, card = await start_server(RecordingHandler())
    attempts = asyncio.gather(*(connect_member(card) for _ in range(40)))
    while not attempts.done():
        verification_counts.append(0)
        await asyncio.sleep(0)
    assert sum(verification_counts) == 40 and max(verification_counts) <= 12


@run_in_loop
async def test_peer_that_does_not_read_is_disconnected():
    server, client = RecordingHandler(), RecordingHandler()
    _, card = await start_server(server, LIMITS._replace(max_send_buffer_size=1 << 16))
    await connect_member(card, client)
    for _ in range(64):
        server.connections[0].send(bytes(1 << 20))
    await wait_until(lambda: server.closed)
    assert "max_send_buffer_size" in server.closed[0].close_cause


@pytest.mark.parametrize(("max_count", "descriptor_count"), [(4, 65_536), (2048, 16)])
@run_in_loop
async def test_idle_strangers_are_evicted_and_a_member_connects(max_count, descriptor_count, monkeypatch):
    monkeypatch.setattr(listener_module, "MAX_UNAUTHENTICATED_COUNT", max_count)
    monkeypatch.setattr("resource.getrlimit", lambda _: (descriptor_count, descriptor_count))
    server = RecordingHandler()
    _, card = await start_server(server)
    strangers = [await asyncio.open_connection(card.host, card.port) for _ in range(10)]
    await connect_member(card)
    await wait_until(lambda: strangers[6][0].at_eof())
    assert [reader.at_eof() for reader, _ in strangers] == [True] * 7 + [False] * 3
    assert len(server.connections) == 1


@pytest.mark.parametrize("data", [b"", b"GET / HTTP/1.1\r\n\r\n"])
@run_in_loop
async def test_silent_or_malformed_stranger_is_disconnected(data, monkeypatch):
    monkeypatch.setattr(connection_module, "HANDSHAKE_TIMEOUT_S", 0.02)
    _, card = await start_server(RecordingHandler())
    reader, writer = await asyncio.open_connection(card.host, card.port)
    writer.write(data)
    assert await reader.read() == b""


@run_in_loop
async def test_tls_1_2_is_refused():
    _, card = await start_server(RecordingHandler())
    context = get_client_context.__wrapped__()
    context.minimum_version = context.maximum_version = ssl.TLSVersion.TLSv1_2
    with pytest.raises(OSError):
        await asyncio.open_connection(card.host, card.port, ssl=context)


@run_in_loop
async def test_new_connection_evicts_the_oldest_of_its_key():
    server = RecordingHandler()
    _, card = await start_server(server)
    for _ in range(listener_module.MAX_CONNECTIONS_PER_KEY + 2):
        await connect_member(card)
    await wait_until(lambda: len(server.closed) == 2)
    assert server.closed == server.connections[:2]


@run_in_loop
async def test_dialer_reconnects_after_a_server_restart_until_closed():
    server, client = RecordingHandler(), RecordingHandler()
    listener, card = await start_server(server)
    dialer = Dialer(card, MEMBER_KEY, DISTRICT, LIMITS, client)
    await wait_until(lambda: client.connections)
    listener.close()
    await wait_until(lambda: dialer.last_error)
    await start_server(server, port=card.port)
    await wait_until(lambda: len(client.connections) == 2)
    dialer.close()
    await wait_until(lambda: len(server.closed) == 2)
    assert client.closed == client.connections


@run_in_loop
async def test_dialer_outlasts_a_slow_lookup_and_an_address_that_never_answers(monkeypatch):
    _, card = await start_server(RecordingHandler())
    # The kernel drops SYNs while the accept queue is full.
    with (
        socket.create_server(("127.0.0.2", card.port), backlog=0) as silent,
        socket.create_connection(silent.getsockname()),
    ):

        async def resolve_slowly(host, port, **options):
            await asyncio.sleep(MAX_ROUND_TRIP_S + 0.1)
            return [(socket.AF_INET, 0, 0, "", (address, port)) for address in ("127.0.0.2", "127.0.0.1")]

        monkeypatch.setattr(asyncio.get_running_loop(), "getaddrinfo", resolve_slowly)
        connection = await connect_member(structs.replace(card, host="localhost"))
    assert connection.remote_key == TLS_KEY.public_key


@pytest.mark.parametrize("iteration_count", [2, 3])
@run_in_loop
async def test_attempt_that_is_cancelled_in_a_busy_loop_leaves_no_dead_connection(iteration_count):
    """While over 1,024 sockets are ready, libuv polls again, so a handshake can end within one iteration."""
    _, card = await start_server(RecordingHandler())
    handler = RecordingHandler()
    prepare_environment()

    async def cancel_attempt(descriptors):
        loop = asyncio.get_running_loop()
        for descriptor in descriptors:
            loop.add_writer(descriptor, int)
        loop.add_writer(descriptors[0], time.sleep, 0.001)
        attempt = asyncio.create_task(connect_member(card, handler))
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        attempt.cancel()
        await asyncio.wait([attempt])
        for connection in handler.connections:
            connection.send(b"frame")

    with contextlib.ExitStack() as stack:
        descriptors = [stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(1100)]
        await asyncio.to_thread(uvloop.run, cancel_attempt(descriptors))

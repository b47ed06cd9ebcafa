"""TLS 1.3 records that no library would send. Each may close only its connection."""

import asyncio
import contextlib
import socket
import ssl
import struct
from random import Random

import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA384
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand
from msgspec import structs

from gridquorum.network import HandshakeError
from gridquorum.network.handshake import Verdict, answer_challenge, encode_challenge
from gridquorum.network.tls import create_server_context, get_client_context
from gridquorum.protocol.encoding import encode
from tests.fuzz.strategies import count_examples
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
from tests.simulator.adversaries.mutator import mutate_bytes

CHANGE_CIPHER_SPEC, ALERT, HANDSHAKE, APPLICATION_DATA = 20, 21, 22, 23
KEY_UPDATE = bytes([24, 0, 0, 1, 1])
PARTIAL_KEY_UPDATE = (HANDSHAKE, KEY_UPDATE[:4])
SEED_COUNT = 100
SEED_RANGES = [range(first, first + SEED_COUNT) for first in range(0, count_examples(SEED_COUNT), SEED_COUNT)]


class EchoHandler(RecordingHandler):
    """Sends from a later callback too, as a validator's step does."""

    def handle_frame(self, connection, frame):
        super().handle_frame(connection, frame)
        connection.send(frame)
        asyncio.get_running_loop().call_soon(connection.send, bytes(200_000))


class RawSession:
    """Completes a TLS handshake, and then encrypts its own records with the logged traffic secret."""

    def __init__(self, context, key_log_path, reader, writer):
        context.keylog_filename = self._key_log_path = key_log_path
        self._reader, self._writer = reader, writer
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        is_server = context.protocol == ssl.PROTOCOL_TLS_SERVER
        self._session = context.wrap_bio(self._incoming, self._outgoing, server_side=is_server)
        self._secret, self._sequence = b"", 0

    async def shake_hands(self):
        await self._call_session(self._session.do_handshake)
        label = "SERVER_TRAFFIC_SECRET_0" if self._session.server_side else "CLIENT_TRAFFIC_SECRET_0"
        lines = [line for line in self._key_log_path.read_text().splitlines() if line.startswith(label)]
        self._secret = bytes.fromhex(lines[-1].split()[2])

    async def read_frame(self):
        return (await self._call_session(self._session.read))[4:]

    def send_records(self, records):
        self._writer.write(b"".join(self._encrypt(*record) for record in records))

    async def finish(self):
        """Return once the remote end has read everything, or has closed the connection."""
        with contextlib.suppress(OSError, RuntimeError):
            self._writer.write_eof()
            await self._reader.read()
        self._writer.close()

    async def _call_session(self, method):
        while True:
            try:
                return method()
            except ssl.SSLWantReadError:
                pass
            finally:
                self._writer.write(self._outgoing.read())
            self._incoming.write(await self._reader.read(1 << 16))

    def _encrypt(self, content_type, content):
        if content_type is None:
            return content
        nonce = (int.from_bytes(self._derive(b"iv", 12)) ^ self._sequence).to_bytes(12)
        header = bytes([APPLICATION_DATA, 3, 3]) + (len(content) + 17).to_bytes(2)
        record = AESGCM(self._derive(b"key", 32)).encrypt(nonce, content + bytes([content_type]), header)
        self._sequence += 1
        if (content_type, content) == (HANDSHAKE, KEY_UPDATE):
            self._secret, self._sequence = self._derive(b"traffic upd", 48), 0
        return header + record

    def _derive(self, label, size):
        """HKDF-Expand-Label of RFC 8446, for TLS_AES_256_GCM_SHA384."""
        info = size.to_bytes(2) + bytes([6 + len(label)]) + b"tls13 " + label + b"\0"
        return HKDFExpand(SHA384(), size, info).derive(self._secret)


def create_frame_record(frame):
    return APPLICATION_DATA, len(frame).to_bytes(4) + frame


def draw_record(random):
    """A content type of None stands for bytes that are not encrypted."""
    body = random.randbytes(random.choice([0, 1, 2, 13, 300]))
    message = bytes([random.choice([0, 1, 2, 4, 11, 13, 20, 24])]) + len(body).to_bytes(3) + body
    return random.choice(
        [
            create_frame_record(body),
            (APPLICATION_DATA, body),
            (APPLICATION_DATA, (len(body) | 1 << 31).to_bytes(4) + body),
            (APPLICATION_DATA, bytes(random.choice([1 << 14, (1 << 14) + 1]))),
            (HANDSHAKE, KEY_UPDATE),
            (HANDSHAKE, KEY_UPDATE[: random.randrange(5)]),
            (HANDSHAKE, message),
            (HANDSHAKE, message[: random.randrange(len(message))]),
            (ALERT, bytes([random.randrange(3), random.choice([0, 10, 90, 100])])[: random.randint(1, 2)]),
            (random.choice([0, CHANGE_CIPHER_SPEC, 24, 255]), body),
            (None, bytes([random.randint(20, 24), 3, 3]) + random.randrange(400).to_bytes(2) + body),
        ]
    )


def draw_transcript(random, frames):
    """Insert a few records anywhere among those of `frames`."""
    records = [create_frame_record(frame) for frame in frames]
    for _ in range(random.randint(1, 3)):
        records.insert(random.randint(0, len(records)), draw_record(random))
    return records


async def send_to_listener(card, key, key_log_path, create_records):
    """`create_records` gets the frames that a correct dialer would send."""
    streams = await asyncio.open_connection(card.host, card.port)
    session = RawSession(get_client_context.__wrapped__(), key_log_path, *streams)
    await session.shake_hands()
    response = answer_challenge(await session.read_frame(), key, DISTRICT, card.tls_key)
    session.send_records(create_records([response, b"request"]))
    await session.finish()


async def send_to_dialer(card, handler, key_log_path, create_records):
    """`create_records` gets the frames that a correct listener would send."""
    finished = asyncio.Event()

    async def serve(*streams):
        session = RawSession(create_server_context(TLS_KEY), key_log_path, *streams)
        await session.shake_hands()
        challenge = encode_challenge(DISTRICT, bytes(32))
        session.send_records(create_records([challenge, encode(Verdict(None)), b"update"]))
        await session.finish()
        finished.set()

    async with await asyncio.start_server(serve, card.host) as server:
        with contextlib.suppress(ConnectionError, HandshakeError):
            await connect_member(structs.replace(card, port=server.sockets[0].getsockname()[1]), handler)
        await finished.wait()


@pytest.mark.parametrize("frame_count", [1, 2, 3])
@run_in_loop
async def test_partial_key_update_closes_only_its_connection(frame_count, tmp_path):
    def create_records(frames):
        return [*map(create_frame_record, frames[:frame_count]), PARTIAL_KEY_UPDATE]

    server, client = EchoHandler(), EchoHandler()
    _, card = await start_server(server)
    for key in (OTHER_KEY, MEMBER_KEY):
        await send_to_listener(card, key, tmp_path / "keys", create_records)
    await send_to_dialer(card, client, tmp_path / "keys", create_records)
    await wait_until(lambda: (server.closed, client.closed) == (server.connections, client.connections))
    (await connect_member(card)).send(b"later")
    await wait_until(lambda: b"later" in server.frames)


@pytest.mark.parametrize("seeds", SEED_RANGES, ids=str)
@run_in_loop
async def test_random_records_close_only_their_connection(seeds, tmp_path):
    server, client = EchoHandler(), EchoHandler()
    _, card = await start_server(server)
    for random in map(Random, seeds):

        def create_records(frames, random=random):
            return draw_transcript(random, frames)

        await send_to_listener(
            card, random.choice([MEMBER_KEY, OTHER_KEY]), tmp_path / "keys", create_records
        )
        await send_to_dialer(card, client, tmp_path / "keys", create_records)
    await wait_until(lambda: (server.closed, client.closed) == (server.connections, client.connections))
    assert 0 < server.frames.count(b"request") < SEED_COUNT / 2
    assert 0 < client.frames.count(b"update") < SEED_COUNT


@pytest.mark.parametrize(
    "record", [(HANDSHAKE, KEY_UPDATE), (APPLICATION_DATA, b"")], ids=["update", "empty"]
)
@run_in_loop
async def test_record_without_data_closes_its_connection(record, tmp_path):
    def create_records(frames):
        response, request = map(create_frame_record, frames)
        return [response, record, request]

    server = RecordingHandler()
    await send_to_listener((await start_server(server))[1], MEMBER_KEY, tmp_path / "keys", create_records)
    assert server.frames == []


@run_in_loop
async def test_tiny_records_pause_their_connection():
    server = RecordingHandler()
    _, card = await start_server(server, LIMITS._replace(frames_per_second=10))
    connection = await connect_member(card)
    for plaintext in [(1 << 20).to_bytes(4), *[b"\1"] * 2000]:
        connection._transport.write(connection._encrypt(plaintext))
    await wait_until(lambda: server.connections[0]._is_paused)


@pytest.mark.parametrize("seeds", SEED_RANGES, ids=str)
@run_in_loop
async def test_damaged_or_reset_handshakes_close_only_their_connection(seeds):
    """A proxy between a correct dialer and listener changes one chunk, or resets both connections at it."""

    async def forward(reader, writer, random):
        with contextlib.suppress(OSError, RuntimeError):
            while chunk := await asyncio.wait_for(reader.read(1 << 16), 0.05):
                action = random.choice(["keep"] * 6 + ["change", "repeat", "reset"])
                if writer.is_closing():
                    break
                if action == "reset":
                    linger = struct.pack("ii", 1, 0)
                    writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
                    break
                writer.write(
                    {"keep": chunk, "change": mutate_bytes(chunk, random), "repeat": 2 * chunk}[action]
                )
        writer.transport.abort()

    async def serve(dialer_reader, dialer_writer):
        random = next(randoms)
        reader, writer = await asyncio.open_connection(card.host, card.port)
        await asyncio.gather(forward(dialer_reader, writer, random), forward(reader, dialer_writer, random))

    server, client, randoms = EchoHandler(), RecordingHandler(), map(Random, seeds)
    _, card = await start_server(server)
    async with await asyncio.start_server(serve, card.host) as proxy:
        proxy_card = structs.replace(card, port=proxy.sockets[0].getsockname()[1])
        for _ in seeds:
            with contextlib.suppress(ConnectionError, HandshakeError):
                (await connect_member(proxy_card, client)).send(b"request")
        await wait_until(
            lambda: (
                (len(server.closed), len(client.closed)) == (len(server.connections), len(client.connections))
            )
        )
    assert 0 < len(client.connections) < SEED_COUNT
    (await connect_member(card)).send(b"later")
    await wait_until(lambda: b"later" in server.frames)

"""The limits that every HTTP service gets from `listen_http`."""

import asyncio
import contextlib
import errno
import gzip
import logging
import socket
import ssl
import tempfile
import zlib
from pathlib import Path

import aiohttp
import msgspec
import pytest

from gridquorum.health.certificate import ServerCertificate
from gridquorum.local_io.http import create_local_application
from gridquorum.local_io.messages import decode_message
from gridquorum.network import http_connections
from gridquorum.network.http_server import listen_http
from gridquorum.protocol.errors import ServiceError
from tests.deployment.test_mqtt import write_certificate
from tests.network.support import run_in_loop, wait_until

MAX_COUNT = 8
MAX_INPUT_BYTES = 4 << 20


class Message(msgspec.Struct, forbid_unknown_fields=True):
    value: int = 0


@pytest.fixture(autouse=True)
def lower_limits(monkeypatch):
    monkeypatch.setattr(http_connections, "MAX_ANONYMOUS_COUNT", MAX_COUNT)
    monkeypatch.setattr(http_connections, "MIN_ANONYMOUS_LIFETIME_S", 0.05)


@contextlib.asynccontextmanager
async def start_server(has_tls=False):
    def accept_input(source, data):
        decode_message(source, data, Message)

    inputs = {"in": accept_input}
    application = create_local_application("secret", inputs, {"out": lambda: 1}, MAX_INPUT_BYTES)
    get_context, client_context = None, True
    if has_tls:
        with tempfile.TemporaryDirectory() as name:
            write_certificate(directory := Path(name), "127.0.0.1")
            get_context = ServerCertificate(directory / "broker.crt", directory / "broker.key").get_context
            client_context = ssl.create_default_context(cafile=directory / "broker.crt")
    async with (
        listen_http(application, "secret", "127.0.0.1", 0, get_context, "port") as port,
        aiohttp.ClientSession(
            f"http{'s' * has_tls}://127.0.0.1:{port}",
            headers={"Authorization": "Bearer secret"},
            connector=aiohttp.TCPConnector(ssl=client_context),
        ) as session,
    ):
        yield port, session


async def send_bytes(port, data):
    """Return a task that ends with the answer, once the server has closed the connection."""
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    writer.write(data)

    async def read_answer():
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            return await reader.read()

    return asyncio.create_task(read_answer())


@pytest.mark.parametrize(
    ("has_tls", "data"), [(False, b"GET /out HTTP/1.1\r\nA: b\r\n"), (True, b"\x16\x03\x01")]
)
@run_in_loop
async def test_unfinished_requests_are_evicted_and_do_not_lock_out_the_token(has_tls, data):
    async with start_server(has_tls) as (port, session):
        assert await (await session.get("/out")).json() == 1
        answers = [await send_bytes(port, data) for _ in range(10 * MAX_COUNT)]
        await wait_until(lambda: sum(not answer.done() for answer in answers) <= MAX_COUNT)
        responses = await asyncio.gather(session.get("/out"), session.get("/out"))
        assert [response.status for response in responses] == [200, 200]
    await asyncio.gather(*answers)


@run_in_loop
async def test_connection_that_arrives_with_the_cancellation_stays_in_the_backlog():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        connections = http_connections.HttpConnections(asyncio.Protocol, None)
        task = asyncio.create_task(connections.accept_forever(listener))
        await asyncio.sleep(0)
        with socket.create_connection(listener.getsockname()):
            # The next iteration runs this before the listener's callback.
            asyncio.get_running_loop().call_soon(task.cancel)
            await asyncio.wait([task])
            listener.accept()[0].close()


@run_in_loop
async def test_connection_without_the_token_gets_one_answer_and_a_deadline(monkeypatch, caplog):
    monkeypatch.setattr(http_connections, "ANONYMOUS_TIMEOUT_S", 0.5)
    request = b"GET /out HTTP/1.1\r\nHost: a\r\n"
    async with start_server() as (port, _):
        assert (await (await send_bytes(port, 3 * (request + b"\r\n")))).count(b"401 Unauthorized") == 1
        assert b"400 Bad Request" in await (await send_bytes(port, request + 60 * b"A: b\r\n" + b"\r\n"))
        assert not await (await send_bytes(port, request))
    assert [record for record in caplog.records if record.levelno > logging.INFO] == []


@run_in_loop
async def test_invalid_gzip_and_huge_names_get_a_short_refusal(caplog):
    headers, name = {"Content-Encoding": "gzip"}, "k" * 4_000_000
    async with start_server() as (_, session):
        assert (await session.post("/in", data=gzip.compress(b"{}"), headers=headers)).status == 204
        response = await session.post("/in", data=b"not gzip", headers=headers)
        assert response.status == 400
        assert "Content-Encoding" in (await response.json())["error"]
        bomb = gzip.compress(bytes(2 * MAX_INPUT_BYTES))
        assert (await session.post("/in", data=bomb, headers=headers)).status == 413
        for document in ({name: 1}, {"value": name}):
            response = await session.post(
                "/in", data=gzip.compress(msgspec.json.encode(document)), headers=headers
            )
            assert response.status == 400
            assert len(await response.read()) < 200
    assert [record for record in caplog.records if record.levelno > logging.INFO] == []


@pytest.mark.parametrize("token", ["secret", "wrong"])
@run_in_loop
async def test_body_is_inflated_only_with_the_token_and_up_to_the_limit(monkeypatch, token):
    sizes, create_decompressor = [], zlib.decompressobj

    def record_sizes(*arguments, **options):
        decompressor = create_decompressor(*arguments, **options)

        def decompress(*arguments):
            sizes.append(len(data := decompressor.decompress(*arguments)))
            return data

        return type(
            "Recorder",
            (),
            {
                "decompress": staticmethod(decompress),
                "__getattr__": lambda _, name: getattr(decompressor, name),
            },
        )()

    monkeypatch.setattr(zlib, "decompressobj", record_sizes)
    bomb = gzip.compress(bytes(8 * MAX_INPUT_BYTES))
    head = f"POST /in HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\nContent-Encoding: gzip\r\n"
    async with start_server() as (port, _):
        request = f"{head}Connection: close\r\nContent-Length: {len(bomb)}\r\n\r\n".encode() + bomb
        answer = await (await send_bytes(port, request))
    assert (answer[9:12], sum(sizes)) == ((b"413", MAX_INPUT_BYTES + 1) if token == "secret" else (b"401", 0))


@run_in_loop
async def test_address_that_the_machine_lacks_is_skipped_unless_it_is_the_only_one(monkeypatch):
    def create_server(address, **options):
        if address[0] == "::1":
            raise OSError(errno.EADDRNOTAVAIL, "Cannot assign requested address")
        return create_real_server(address, **options)

    addresses = [(socket.AF_INET6, 0, 0, "", ("::1", 0)), (socket.AF_INET, 0, 0, "", ("127.0.0.1", 0))]
    create_real_server = socket.create_server
    monkeypatch.setattr(socket, "create_server", create_server)
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_, **__: addresses)
    async with listen_http(aiohttp.web.Application(), "secret", "localhost", 0, None, "port") as port:
        assert port > 0
    addresses.pop()
    with pytest.raises(ServiceError, match="use a host that is this machine"):
        async with listen_http(aiohttp.web.Application(), "secret", "localhost", 0, None, "port"):
            pass

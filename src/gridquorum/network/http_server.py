"""What the HTTP services share: bearer tokens, JSON answers and listening. A validator never imports this."""

import asyncio
import errno
import hmac
import logging
import socket
import ssl
import zlib
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import AbstractAsyncContextManager, AsyncExitStack, asynccontextmanager
from functools import partial
from typing import Final, cast

import msgspec
from aiohttp import web
from aiohttp.http import HttpProcessingError
from aiohttp.typedefs import Handler

from gridquorum.network.http_connections import HttpConnections
from gridquorum.protocol.errors import ServiceError

SHUTDOWN_TIMEOUT_S: Final = 1.0
# A browser behind a proxy sends about 25, of at most 8 KB each.
MAX_HEADER_COUNT: Final = 48
BACKLOG_COUNT: Final = 1024
_GZIP_OR_ZLIB_BITS: Final = 32 + zlib.MAX_WBITS
_ABSENT_ADDRESS_ERRORS: Final = (errno.EADDRNOTAVAIL, errno.EAFNOSUPPORT)
_CLIENT_ERRORS: Final = (HttpProcessingError, web.RequestPayloadError, ConnectionError)

_logger: Final = logging.getLogger(__name__)
# Otherwise anyone could fill the log with tracebacks that quote a malformed request.
_logger.addFilter(lambda record: not (record.exc_info and isinstance(record.exc_info[1], _CLIENT_ERRORS)))


def has_bearer_token(request: web.Request, token: str) -> bool:
    scheme, _, credential = request.headers.get("Authorization", "").partition(" ")
    return scheme.lower() == "bearer" and hmac.compare_digest(
        credential.encode(errors="replace"), token.encode()
    )


def create_json_response(value: object, status: int = 200) -> web.Response:
    headers = {"WWW-Authenticate": "Bearer"} if status == 401 else None
    body = msgspec.json.encode(value)
    return web.Response(body=body, status=status, content_type="application/json", headers=headers)


async def read_body(request: web.Request) -> bytes:
    """Raises HTTPRequestEntityTooLarge if it exceeds the application's limit, as sent or once inflated."""
    data, max_size = await request.read(), request.client_max_size
    if request.headers.get("Content-Encoding", "identity").lower() == "identity":
        return data
    decompressor = zlib.decompressobj(_GZIP_OR_ZLIB_BITS)
    if len(data := decompressor.decompress(data, max_size + 1)) > max_size:
        raise web.HTTPRequestEntityTooLarge(max_size, len(data))
    if not decompressor.eof or decompressor.unused_data:
        raise web.RequestPayloadError
    return data


def _create_listeners(host: str, port: int) -> Iterator[socket.socket]:
    """Skip the addresses that this machine lacks, such as ::1 where IPv6 is disabled, unless that is all."""
    addresses = socket.getaddrinfo(host or None, port, type=socket.SOCK_STREAM, flags=socket.AI_PASSIVE)
    absent_count = 0
    for family, _, _, _, address in (unique_addresses := dict.fromkeys(addresses)):
        try:
            yield socket.create_server(address, family=family, backlog=BACKLOG_COUNT)
        except OSError as error:
            absent_count += 1
            if error.errno not in _ABSENT_ADDRESS_ERRORS or absent_count == len(unique_addresses):
                raise


def listen_http(
    application: web.Application,
    token: str,
    host: str,
    port: int,
    get_context: Callable[[], ssl.SSLContext] | None,
    port_setting: str,
) -> AbstractAsyncContextManager[int]:
    """Like `listen_with_credentials`, for a bearer token."""
    has_token = partial(has_bearer_token, token=token)
    return listen_with_credentials(application, has_token, host, port, get_context, port_setting)


@asynccontextmanager
async def listen_with_credentials(
    application: web.Application,
    has_credentials: Callable[[web.Request], bool],
    host: str,
    port: int,
    get_context: Callable[[], ssl.SSLContext] | None,
    port_setting: str,
) -> AsyncIterator[int]:
    """Yield the bound port. An error names `port_setting`, by which the user chooses another.

    `get_context` is called for each connection, so that it gets the latest certificate; None disables TLS.
    A connection without credentials gets one answer. The application decides which one.
    """

    @web.middleware
    async def limit_request(request: web.Request, handler: Handler) -> web.StreamResponse:
        if has_token := has_credentials(request):
            connections.record_token(request.protocol)
        try:
            response = await handler(request)
        except (web.RequestPayloadError, zlib.error):
            problem = "the body is incomplete, or is not in the format that `Content-Encoding` names"
            response = create_json_response({"error": f"{problem}, which may be gzip or deflate"}, 400)
            response.force_close()
        if not has_token:
            response.force_close()
        return response

    application.middlewares.insert(0, limit_request)
    runner = web.AppRunner(
        application,
        access_log=None,
        logger=_logger,
        shutdown_timeout=SHUTDOWN_TIMEOUT_S,
        max_headers=MAX_HEADER_COUNT,
        # It would also inflate the body of a refused request, without a limit.
        auto_decompress=False,
    )
    await runner.setup()
    async with AsyncExitStack() as stack:
        stack.push_async_callback(runner.cleanup)
        connections = HttpConnections(cast(web.Server, runner.server), get_context)
        stack.callback(connections.close)
        try:
            listeners = [stack.enter_context(listener) for listener in _create_listeners(host, port)]
        except OSError as error:
            is_host_wrong = isinstance(error, socket.gaierror) or error.errno in _ABSENT_ADDRESS_ERRORS
            remedy = "use a host that is this machine" if is_host_wrong else f"change {port_setting}"
            raise ServiceError(f"cannot listen on {host} port {port} ({error.strerror}); {remedy}") from error
        tasks = [asyncio.create_task(connections.accept_forever(listener)) for listener in listeners]
        try:
            yield listeners[0].getsockname()[1]
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)

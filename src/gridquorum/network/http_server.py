"""What the HTTP services share: bearer tokens, JSON answers and listening. A validator never imports this."""

import hmac
import ssl
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path
from typing import Final

import msgspec
from aiohttp import web

from gridquorum.protocol.errors import InputError, ServiceError

SHUTDOWN_TIMEOUT_S: Final = 1.0


def has_bearer_token(request: web.Request, token: str) -> bool:
    scheme, _, credential = request.headers.get("Authorization", "").partition(" ")
    return scheme.lower() == "bearer" and hmac.compare_digest(
        credential.encode(errors="replace"), token.encode()
    )


def create_json_response(value: object, status: int = 200) -> web.Response:
    headers = {"WWW-Authenticate": "Bearer"} if status == 401 else None
    body = msgspec.json.encode(value)
    return web.Response(body=body, status=status, content_type="application/json", headers=headers)


def load_tls_context(certificate_path: Path, private_key_path: Path) -> ssl.SSLContext:
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        context.load_cert_chain(certificate_path, private_key_path)
    except OSError as error:
        raise InputError(
            f"cannot load the certificate and key, {certificate_path} and {private_key_path}: {error}"
        ) from error
    return context


@asynccontextmanager
async def listen_http(
    application: web.Application, host: str, port: int, context: ssl.SSLContext | None, port_setting: str
) -> AsyncIterator[int]:
    """Yield the bound port. An error names `port_setting`, by which the user chooses another."""
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=SHUTDOWN_TIMEOUT_S)
    await runner.setup()
    try:
        try:
            await web.TCPSite(runner, host, port, ssl_context=context).start()
        except OSError as error:
            raise ServiceError(
                f"cannot listen on {host} port {port} ({error.strerror}); change {port_setting}"
            ) from error
        yield runner.addresses[0][1]
    finally:
        await runner.cleanup()

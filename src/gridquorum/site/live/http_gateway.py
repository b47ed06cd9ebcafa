"""Exchanges inputs and outputs over local HTTP, with a bearer token."""

import asyncio
import hmac
import ssl
from typing import Final

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from gridquorum.protocol.errors import InputError, ServiceError
from gridquorum.site.live.config import HttpConfig, read_secret
from gridquorum.site.live.messages import MAX_INPUT_BYTES, InputKind
from gridquorum.site.live.site import LiveSite

TOKEN_FILE_NAME: Final = "http.token"
SHUTDOWN_TIMEOUT_S: Final = 1.0


def create_application(site: LiveSite, token: str) -> web.Application:
    @web.middleware
    async def authenticate(request: web.Request, handler: Handler) -> web.StreamResponse:
        scheme, _, credential = request.headers.get("Authorization", "").partition(" ")
        if scheme.lower() == "bearer" and hmac.compare_digest(
            credential.encode(errors="replace"), token.encode()
        ):
            return await handler(request)
        response = _respond(
            {"error": f"send `Authorization: Bearer` with the agent's {TOKEN_FILE_NAME}"}, 401
        )
        response.headers["WWW-Authenticate"] = "Bearer"
        return response

    async def post_input(request: web.Request) -> web.Response:
        kind, data = InputKind(request.match_info["kind"]), await request.read()
        try:
            site.accept_input(kind, f"POST /{kind}", data)
        except InputError as error:
            return _respond({"error": str(error)}, 400)
        return web.Response(status=204)

    async def get_set_points(request: web.Request) -> web.Response:
        return _respond(site.set_points)

    async def get_status(request: web.Request) -> web.Response:
        return _respond(site.get_status())

    application = web.Application(middlewares=[authenticate], client_max_size=MAX_INPUT_BYTES)
    application.router.add_post(f"/{{kind:{'|'.join(InputKind)}}}", post_input)
    application.router.add_get("/set-points", get_set_points)
    application.router.add_get("/status", get_status)
    return application


async def serve_http(site: LiveSite, config: HttpConfig) -> None:
    setup, context = site.setup, None
    if config.certificate is not None and config.private_key is not None:
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        try:
            context.load_cert_chain(
                setup.resolve_path(config.certificate), setup.resolve_path(config.private_key)
            )
        except OSError as error:
            raise InputError(
                f"{setup.config_path}, `http`: cannot load the certificate and key: {error}"
            ) from error
    application = create_application(site, read_secret(setup.state_directory / TOKEN_FILE_NAME))
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=SHUTDOWN_TIMEOUT_S)
    await runner.setup()
    try:
        try:
            await web.TCPSite(runner, config.host, config.port, ssl_context=context).start()
        except OSError as error:
            raise ServiceError(
                f"cannot listen on {config.host} port {config.port} ({error.strerror}); change `http.port`"
            ) from error
        await asyncio.Future()
    finally:
        await runner.cleanup()


def _respond(value: object, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), status=status, content_type="application/json")

"""Exchanges inputs and outputs over local HTTP, with a bearer token."""

import asyncio
from typing import Final

from aiohttp import web
from aiohttp.typedefs import Handler

from gridquorum.config.secret_files import ensure_token
from gridquorum.network.http_server import (
    create_json_response,
    has_bearer_token,
    listen_http,
    load_tls_context,
)
from gridquorum.protocol.errors import InputError
from gridquorum.site.live.config import HttpConfig
from gridquorum.site.live.messages import MAX_INPUT_BYTES, InputKind
from gridquorum.site.live.site import LiveSite

TOKEN_FILE_NAME: Final = "http.token"


def create_application(site: LiveSite, token: str) -> web.Application:
    @web.middleware
    async def authenticate(request: web.Request, handler: Handler) -> web.StreamResponse:
        if has_bearer_token(request, token):
            return await handler(request)
        return create_json_response(
            {"error": f"send `Authorization: Bearer` with the agent's {TOKEN_FILE_NAME}"}, 401
        )

    async def post_input(request: web.Request) -> web.Response:
        kind = InputKind(request.match_info["kind"])
        try:
            data = await request.read()
        except web.HTTPRequestEntityTooLarge:
            return create_json_response({"error": f"the input exceeds {MAX_INPUT_BYTES >> 20} MiB"}, 413)
        try:
            site.accept_input(kind, f"POST /{kind}", data)
        except InputError as error:
            return create_json_response({"error": str(error)}, 400)
        except Exception as error:
            # aiohttp would only log it, and the agent would go on with a state that is not on disk.
            asyncio.get_running_loop().call_exception_handler(
                {"message": "an input failed", "exception": error}
            )
            raise web.HTTPInternalServerError from error
        return web.Response(status=204)

    async def get_set_points(request: web.Request) -> web.Response:
        return create_json_response(site.set_points)

    async def get_status(request: web.Request) -> web.Response:
        return create_json_response(site.get_status())

    application = web.Application(middlewares=[authenticate], client_max_size=MAX_INPUT_BYTES)
    application.router.add_post(f"/{{kind:{'|'.join(InputKind)}}}", post_input)
    application.router.add_get("/set-points", get_set_points)
    application.router.add_get("/status", get_status)
    return application


async def serve_http(site: LiveSite, config: HttpConfig) -> None:
    setup, context = site.setup, None
    if config.certificate is not None and config.private_key is not None:
        context = load_tls_context(
            setup.resolve_path(config.certificate), setup.resolve_path(config.private_key)
        )
    application = create_application(site, ensure_token(setup.state_directory / TOKEN_FILE_NAME))
    async with listen_http(application, config.host, config.port, context, "`http.port`"):
        await asyncio.Future()

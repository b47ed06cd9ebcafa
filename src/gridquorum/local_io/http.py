"""Accepts inputs and serves outputs over local HTTP, with a bearer token."""

import asyncio
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Final

from aiohttp import web
from aiohttp.typedefs import Handler

from gridquorum.config.client_config import resolve_path
from gridquorum.health.certificate import ServerCertificate
from gridquorum.health.systemd import notify_ready
from gridquorum.local_io.config import HttpConfig, ListenerConfig
from gridquorum.local_io.messages import InputHandler
from gridquorum.local_io.tasks import report_error
from gridquorum.network.http_server import create_json_response, has_bearer_token, listen_http, read_body
from gridquorum.protocol.errors import InputError

TOKEN_FILE_NAME: Final = "http.token"


def create_local_application(
    token: str,
    inputs: Mapping[str, InputHandler],
    outputs: Mapping[str, Callable[[], object]],
    max_input_bytes: int,
) -> web.Application:
    """Route `POST /NAME` to `inputs` and `GET /NAME` to `outputs`."""

    @web.middleware
    async def authenticate(request: web.Request, handler: Handler) -> web.StreamResponse:
        if has_bearer_token(request, token):
            return await handler(request)
        return create_json_response(
            {"error": f"send `Authorization: Bearer` with the state directory's {TOKEN_FILE_NAME}"}, 401
        )

    async def post_input(request: web.Request) -> web.Response:
        name = request.match_info["name"]
        if request.content_type.startswith("multipart/"):
            message = "the body is a form; send the file itself, as with `curl --data-binary @FILE`"
            return create_json_response({"error": message}, 400)
        try:
            data = await read_body(request)
        except web.HTTPRequestEntityTooLarge:
            return create_json_response({"error": f"the input exceeds {max_input_bytes >> 20} MiB"}, 413)
        try:
            if saving := inputs[name](f"POST /{name}", data):
                await saving
        except InputError as error:
            return create_json_response({"error": str(error)}, 400)
        except Exception as error:
            # aiohttp would only log it, and the service would go on with a state that is not on disk.
            report_error("an input failed", error)
            raise web.HTTPInternalServerError from error
        return web.Response(status=204)

    async def get_output(request: web.Request) -> web.Response:
        return create_json_response(outputs[request.match_info["name"]]())

    application = web.Application(middlewares=[authenticate], client_max_size=max_input_bytes)
    application.router.add_post(f"/{{name:{'|'.join(inputs)}}}", post_input)
    application.router.add_get(f"/{{name:{'|'.join(outputs)}}}", get_output)
    return application


def load_certificate(
    config: ListenerConfig, config_path: Path, extra_ciphers: tuple[str, ...] = ()
) -> ServerCertificate | None:
    if config.certificate is None or config.private_key is None:
        return None
    return ServerCertificate(
        resolve_path(config_path, config.certificate),
        resolve_path(config_path, config.private_key),
        extra_ciphers,
    )


async def serve_application(
    application: web.Application, token: str, config: HttpConfig, certificate: ServerCertificate | None
) -> None:
    get_context = certificate.get_context if certificate else None
    async with listen_http(application, token, config.host, config.port, get_context, "`http.port`"):
        notify_ready()
        await (certificate.run() if certificate else asyncio.Future())

"""The HTTP application: authentication, errors, the endpoints and the dashboard's files."""

from collections.abc import Awaitable, Callable
from http import HTTPStatus
from importlib import resources
from typing import Any, Final, get_type_hints

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest

from gridquorum.client import ReadError
from gridquorum.gateway.endpoints import ROUTES, ApiError, Endpoints
from gridquorum.gateway.follower import Follower
from gridquorum.gateway.metrics import Metrics
from gridquorum.gateway.models import Answer, ErrorAnswer
from gridquorum.gateway.openapi import create_openapi_document
from gridquorum.network.http_server import create_json_response, has_bearer_token

_CONTENT_TYPES: Final = {
    "html": "text/html",
    "css": "text/css",
    "js": "text/javascript",
    "svg": "image/svg+xml",
}
_SECURITY_HEADERS: Final = {
    # Trusted Types make the browser refuse any string that a script assigns as markup.
    "Content-Security-Policy": (
        "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
        "require-trusted-types-for 'script'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-store",
}


def create_application(follower: Follower, token: str) -> web.Application:
    endpoints, metrics, public_files = Endpoints(follower), Metrics(follower), _load_public_files()

    def create_error(status: int, message: str) -> web.Response:
        # Even the height is for members only.
        height = 0 if status == HTTPStatus.UNAUTHORIZED else follower.timeline.height
        return create_json_response(ErrorAnswer(height, message), status)

    @web.middleware
    async def guard_request(request: web.Request, handler: Handler) -> web.StreamResponse:
        try:
            if request.path not in public_files and not has_bearer_token(request, token):
                raise ApiError(
                    HTTPStatus.UNAUTHORIZED, "send `Authorization: Bearer` with the gateway's token"
                )
            response = await handler(request)
        except ApiError as error:
            response = create_error(error.status, str(error))
        except ReadError as error:
            response = create_error(HTTPStatus.BAD_GATEWAY, f"no validator gave a valid answer: {error}")
        except web.HTTPClientError as error:
            response = create_error(error.status, f"{error.reason}; /openapi.json lists the endpoints")
        response.headers.update(_SECURITY_HEADERS)
        return response

    async def get_public_file(request: web.Request) -> web.Response:
        body, content_type = public_files[request.path]
        return web.Response(body=body, content_type=content_type, charset="utf-8")

    async def get_metrics(request: web.Request) -> web.Response:
        return web.Response(
            body=generate_latest(metrics.registry), headers={"Content-Type": CONTENT_TYPE_LATEST}
        )

    application = web.Application(middlewares=[guard_request])
    for path in public_files:
        application.router.add_get(path, get_public_file)
    for path, endpoint in ROUTES.items():
        application.router.add_get(path, _create_handler(endpoints, endpoint))
    application.router.add_get("/metrics", get_metrics)
    return application


def _create_handler(endpoints: Endpoints, endpoint: Callable[[Endpoints, Any], Awaitable[Answer]]) -> Handler:
    parameters_type = get_type_hints(endpoint)["parameters"]

    async def handle_request(request: web.Request) -> web.Response:
        if len(query := dict(request.query)) < len(request.query):
            raise ApiError(HTTPStatus.BAD_REQUEST, "a query parameter is repeated")
        try:
            parameters = msgspec.convert(query, parameters_type, strict=False)
        except msgspec.ValidationError as error:
            raise ApiError(HTTPStatus.BAD_REQUEST, f"invalid query parameter: {error}") from error
        return create_json_response(await endpoint(endpoints, parameters))

    return handle_request


def _load_public_files() -> dict[str, tuple[bytes, str]]:
    """Return a body and a content type by path. These hold no data of the district."""
    files = {"/openapi.json": (msgspec.json.encode(create_openapi_document()), "application/json")}
    for file in resources.files("gridquorum.gateway").joinpath("dashboard").iterdir():
        if content_type := _CONTENT_TYPES.get(file.name.rpartition(".")[2]):
            files[f"/{file.name.removesuffix('index.html')}"] = (file.read_bytes(), content_type)
    return files

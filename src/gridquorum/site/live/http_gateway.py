"""Exchanges a site's inputs and outputs over local HTTP."""

from functools import partial

from aiohttp import web

from gridquorum.config.secret_files import ensure_token
from gridquorum.local_io.config import HttpConfig
from gridquorum.local_io.http import (
    TOKEN_FILE_NAME,
    create_local_application,
    load_certificate,
    serve_application,
)
from gridquorum.site.live.messages import MAX_INPUT_BYTES, InputKind
from gridquorum.site.live.site import LiveSite


def create_application(site: LiveSite, token: str) -> web.Application:
    inputs = {kind.value: partial(site.save_input, kind) for kind in InputKind}
    outputs = {"set-points": lambda: site.saved_set_points, "status": site.get_status}
    return create_local_application(token, inputs, outputs, MAX_INPUT_BYTES)


async def serve_http(site: LiveSite, config: HttpConfig) -> None:
    token = ensure_token(site.setup.state_directory / TOKEN_FILE_NAME)
    if certificate := load_certificate(config, site.setup.config_path):
        site.problem_sources.append(certificate.list_problems)
    await serve_application(create_application(site, token), token, config, certificate)

"""Runs a gateway."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass
from typing import Final

from gridquorum.gateway.application import create_application
from gridquorum.gateway.follower import Follower
from gridquorum.health.certificate import ServerCertificate
from gridquorum.network.http_server import listen_http

TOKEN_FILE_NAME: Final = "gateway.token"


@dataclass(frozen=True)
class Binding:
    host: str = "127.0.0.1"
    # 0 asks for any free port.
    port: int = 0
    certificate: ServerCertificate | None = None

    @property
    def url(self) -> str:
        host = f"[{self.host}]" if ":" in self.host else self.host
        return f"{'https' if self.certificate else 'http'}://{host}:{self.port}/"


async def run_gateway(
    follower: Follower, token: str, binding: Binding, on_listening: Callable[[Binding], None]
) -> None:
    """Run until cancelled."""
    application = create_application(follower, token)
    certificate = binding.certificate
    get_context = certificate.get_context if certificate else None
    async with listen_http(application, token, binding.host, binding.port, get_context, "--port") as port:
        on_listening(Binding(binding.host, port, certificate))
        if certificate is None:
            await follower.run()
        else:
            follower.problem_sources.append(certificate.list_problems)
            await asyncio.gather(follower.run(), certificate.run())

"""Runs a gateway."""

import ssl
from collections.abc import Callable
from dataclasses import dataclass
from typing import Final

from gridquorum.gateway.application import create_application
from gridquorum.gateway.follower import Follower
from gridquorum.network.http_server import listen_http

TOKEN_FILE_NAME: Final = "gateway.token"


@dataclass(frozen=True)
class Binding:
    host: str = "127.0.0.1"
    # 0 asks for any free port.
    port: int = 0
    tls_context: ssl.SSLContext | None = None

    @property
    def url(self) -> str:
        host = f"[{self.host}]" if ":" in self.host else self.host
        return f"{'https' if self.tls_context else 'http'}://{host}:{self.port}/"


async def run_gateway(
    follower: Follower, token: str, binding: Binding, on_listening: Callable[[Binding], None]
) -> None:
    """Run until cancelled."""
    application = create_application(follower, token)
    async with listen_http(
        application, token, binding.host, binding.port, binding.tls_context, "--port"
    ) as port:
        on_listening(Binding(binding.host, port, binding.tls_context))
        await follower.run()

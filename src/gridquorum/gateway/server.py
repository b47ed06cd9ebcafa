"""Runs a gateway."""

import secrets
import ssl
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Final

from gridquorum.config.durable_files import PRIVATE_MODE, create_file
from gridquorum.config.secret_files import read_secret
from gridquorum.gateway.application import create_application
from gridquorum.gateway.follower import Follower
from gridquorum.network.http_server import listen_http
from gridquorum.protocol.errors import InputError

TOKEN_FILE_NAME: Final = "gateway.token"
MIN_TOKEN_LENGTH: Final = 16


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


def ensure_token(path: Path) -> str:
    """Return the file's token, which is generated if there is no file."""
    if not path.exists():
        try:
            create_file(path, f"{secrets.token_urlsafe()}\n".encode(), PRIVATE_MODE)
        except OSError as error:
            raise InputError(f"{path}: {error.strerror}; choose another --token-file") from error
    token = read_secret(path)
    if len(token) < MIN_TOKEN_LENGTH or not all("!" <= character <= "~" for character in token):
        raise InputError(
            f"{path}: a token needs {MIN_TOKEN_LENGTH} or more ASCII characters and no spaces; "
            "remove the file to generate one"
        )
    return token


async def run_gateway(
    follower: Follower, token: str, binding: Binding, on_listening: Callable[[Binding], None]
) -> None:
    """Run until cancelled."""
    application = create_application(follower, token)
    async with listen_http(application, binding.host, binding.port, binding.tls_context, "--port") as port:
        on_listening(Binding(binding.host, port, binding.tls_context))
        await follower.run()

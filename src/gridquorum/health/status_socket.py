"""The Unix socket in a service's directory, through which its `status` command reads its status."""

import asyncio
import contextlib
import os
import socket
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Final, TypeVar

import msgspec

from gridquorum.protocol.errors import ServiceError

SOCKET_NAME: Final = "status.sock"
TIMEOUT_S: Final = 5.0

StatusT = TypeVar("StatusT")


async def serve_status(directory: Path, get_status: Callable[[], object]) -> None:
    """Run until cancelled. The caller holds the directory's lock."""

    def send_status(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        writer.write(msgspec.json.encode(get_status()))
        writer.close()

    listener = socket.socket(socket.AF_UNIX)
    (directory / SOCKET_NAME).unlink(missing_ok=True)
    with _open_socket_path(directory) as path:
        listener.bind(path)
    server = await asyncio.start_unix_server(send_status, sock=listener)
    try:
        await asyncio.Future()
    finally:
        server.close()
        (directory / SOCKET_NAME).unlink(missing_ok=True)


def query_status(directory: Path, status_type: type[StatusT], command: str) -> StatusT:
    """`command` is the service's, such as `site`."""
    try:
        with socket.socket(socket.AF_UNIX) as connection, _open_socket_path(directory) as path:
            connection.settimeout(TIMEOUT_S)
            connection.connect(path)
            return msgspec.json.decode(connection.makefile("rb").read(), type=status_type)
    except (FileNotFoundError, ConnectionError, msgspec.DecodeError) as error:
        raise ServiceError(f"no {command} runs on {directory}; start `gridquorum {command} run`") from error
    except PermissionError as error:
        raise ServiceError(
            f"{directory}: {error.strerror}; run as the user that owns the directory"
        ) from error
    except TimeoutError as error:
        raise ServiceError(f"the {command} on {directory} does not answer; check its log") from error


@contextlib.contextmanager
def _open_socket_path(directory: Path) -> Iterator[str]:
    """Yield a path within the 108-byte limit. After a `chdir`, a user of `runuser` could not return."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        yield f"/proc/self/fd/{descriptor}/{SOCKET_NAME}"
    finally:
        os.close(descriptor)

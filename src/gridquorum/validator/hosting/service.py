"""A validator as an operator runs it: initialization, the status socket and the log of its health."""

import asyncio
import contextlib
import errno
import logging
import os
import shutil
import socket
from collections.abc import Iterator
from pathlib import Path
from typing import Final

import msgspec

from gridquorum.config.assembly import check_genesis
from gridquorum.config.client_config import resolve_path
from gridquorum.config.durable_files import PRIVATE_MODE, create_file
from gridquorum.config.genesis_file import format_fingerprint
from gridquorum.config.roster_file import write_roster_file
from gridquorum.network import SystemClock
from gridquorum.protocol.errors import InputError, ServiceError
from gridquorum.storage.errors import StorageError
from gridquorum.validator.hosting.config import ValidatorSetup
from gridquorum.validator.hosting.health import Health, assess_health
from gridquorum.validator.hosting.process import ValidatorProcess, initialize_data_directory

STATUS_SOCKET_NAME: Final = "status.sock"
STATUS_TIMEOUT_S: Final = 5.0
HEALTH_POLL_S: Final = 1.0

_FULL_DISK_CURE: Final = "free space, for example with `gridquorum validator move-segments`, and start again"
_CURE_BY_ERRNO: Final = {
    errno.ENOSPC: _FULL_DISK_CURE,
    errno.EDQUOT: _FULL_DISK_CURE,
    errno.EAGAIN: "stop the other validator process first",
    errno.EACCES: "run as the user that owns the data directory",
    errno.EROFS: "mount the file system read-write, or add it to the unit's ReadWritePaths",
    errno.EIO: "check the kernel log and the disk; after replacing it, start with an empty data directory",
}

_logger = logging.getLogger(__name__)


@contextlib.contextmanager
def explain_storage_errors(data_directory: Path) -> Iterator[None]:
    try:
        yield
    except StorageError as error:
        cause = error.__cause__
        cure = _CURE_BY_ERRNO.get(cause.errno or 0) if isinstance(cause, OSError) else None
        location = "" if str(data_directory) in str(error) else f"{data_directory}: "
        raise ServiceError(f"{location}{error}" + (f"; {cure}" if cure else "")) from error


def initialize_validator(setup: ValidatorSetup) -> None:
    """A marker beside the key refuses a second initialization, after which lost votes would go unnoticed."""
    check_genesis(resolve_path(setup.config_path, setup.config.genesis), setup.genesis)
    key_path = resolve_path(setup.config_path, setup.config.key)
    marker_path = key_path.with_name(f"{key_path.name}.{setup.genesis.fingerprint[:8].hex()}.initialized")
    if marker_path.exists():
        raise InputError(
            f"{marker_path}: this validator was initialized before, and may have voted; "
            "use `gridquorum validator run`, which rejoins safely even with an empty data directory"
        )
    write_roster_file(key_path.parent, setup.members)
    with explain_storage_errors(setup.data_directory):
        initialize_data_directory(setup.genesis, setup.data_directory)
    create_file(marker_path, b"", PRIVATE_MODE)


class ValidatorService:
    def __init__(self, setup: ValidatorSetup) -> None:
        self.setup = setup
        self.clock = SystemClock()
        keys, host = (setup.signing_key, setup.tls_key), setup.config.listen_host
        self.process = ValidatorProcess(
            setup.genesis,
            setup.index,
            *keys,
            setup.data_directory,
            self.clock,
            host,
            setup.members.epochs.committee,
        )

    def assess_health(self) -> Health:
        free_bytes = shutil.disk_usage(self.setup.data_directory).free
        health = assess_health(self.process.node, self.clock, free_bytes)
        # The seat has another name before a successor has caught up, and after a replacement.
        return msgspec.structs.replace(health, name=self.setup.card.name)

    async def run(self) -> None:
        """Run until cancelled."""
        setup = self.setup
        card, district = setup.card, format_fingerprint(setup.genesis.fingerprint)
        _logger.info(
            "%s of district %s starts at height %d", card.name, district, self.process.node.chain.height
        )
        server = await asyncio.start_unix_server(self._send_health, sock=_bind_socket(setup.data_directory))
        monitor = asyncio.create_task(self._log_health())
        try:
            await self.process.run()
        except OSError as error:
            if error.errno == errno.EADDRINUSE:
                cure = "the port is in use; stop the process that `ss -ltnp` shows on it"
            elif error.errno == errno.EADDRNOTAVAIL or isinstance(error, socket.gaierror):
                cure = "this machine has no such address; correct `listen_host`"
            else:
                raise
            raise ServiceError(
                f"cannot listen on {setup.config.listen_host or '*'} port {card.port}: {cure}"
            ) from error
        finally:
            monitor.cancel()
            server.close()

    def _send_health(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        writer.write(msgspec.json.encode(self.assess_health()))
        writer.close()

    async def _log_health(self) -> None:
        previous: Health | None = None
        while True:
            await asyncio.sleep(HEALTH_POLL_S)
            health = self.assess_health()
            extra = {"height": health.height}
            for code, problem in health.problems.items():
                if previous is None or code not in previous.problems:
                    _logger.warning("%s", problem, extra={**extra, "problem": code})
            if not health.problems and (previous is None or previous.problems):
                _logger.info("healthy, with %d peers", health.connected_peer_count, extra=extra)
            if (solve := health.schedule_solve) and (previous is None or solve != previous.schedule_solve):
                _logger.info("the schedule of solve %d is in force", solve, extra={**extra, "solve": solve})
            previous = health


async def run_validator(setup: ValidatorSetup) -> None:
    with explain_storage_errors(setup.data_directory):
        await ValidatorService(setup).run()


def query_health(data_directory: Path) -> Health:
    try:
        with socket.socket(socket.AF_UNIX) as connection, _open_socket_path(data_directory) as path:
            connection.settimeout(STATUS_TIMEOUT_S)
            connection.connect(path)
            return msgspec.json.decode(connection.makefile("rb").read(), type=Health)
    except (FileNotFoundError, ConnectionError, msgspec.DecodeError) as error:
        raise ServiceError(
            f"no validator runs on {data_directory}; start `gridquorum validator run`"
        ) from error
    except PermissionError as error:
        raise ServiceError(f"{data_directory}: {error.strerror}; {_CURE_BY_ERRNO[errno.EACCES]}") from error
    except TimeoutError as error:
        raise ServiceError(f"the validator on {data_directory} does not answer; check its log") from error


def _bind_socket(data_directory: Path) -> socket.socket:
    """The caller holds the directory's lock."""
    listener = socket.socket(socket.AF_UNIX)
    with _open_socket_path(data_directory) as path:
        Path(path).unlink(missing_ok=True)
        listener.bind(path)
    return listener


@contextlib.contextmanager
def _open_socket_path(data_directory: Path) -> Iterator[str]:
    """Yield a path within the 108-byte limit. After a `chdir`, a user of `runuser` could not return."""
    descriptor = os.open(data_directory, os.O_RDONLY)
    try:
        yield f"/proc/self/fd/{descriptor}/{STATUS_SOCKET_NAME}"
    finally:
        os.close(descriptor)

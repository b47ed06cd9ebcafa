"""Runs a replica."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from typing import Final

from gridquorum import network
from gridquorum.client import Verifier
from gridquorum.config.client_config import Credentials
from gridquorum.protocol.errors import ServiceError
from gridquorum.replica.ledger import ReplicaLedger
from gridquorum.replica.read_server import ReadServer
from gridquorum.storage.disk import FileDisk
from gridquorum.validator.hosting.service import explain_storage_errors

_logger: Final = logging.getLogger(__name__)


async def run_replica(
    credentials: Credentials,
    data_directory: Path,
    address: tuple[str, int],
    on_listening: Callable[[ReplicaLedger, int], object] = lambda *_: None,
) -> None:
    """Run until cancelled. The auditor's key is also the TLS key. `on_listening` gets the port."""
    genesis, key = credentials
    with explain_storage_errors(data_directory), closing(FileDisk(data_directory)) as disk:
        ledger = ReplicaLedger(genesis, disk, data_directory)
        try:
            listener = await network.listen(*address, key, genesis.fingerprint, ReadServer(ledger).authorize)
        except OSError as error:
            raise ServiceError(f"cannot listen on {address[0]} port {address[1]}: {error}") from error
        _logger.info("serving on port %d, from height %d", listener.port, ledger.chain.height)
        on_listening(ledger, listener.port)
        verifier = Verifier(genesis, credentials.read_handovers())
        jobs = (
            ledger.follow_validators(verifier, key),
            ledger.confirm_members(verifier, key),
            ledger.maintain_store(),
        )
        tasks = list(map(asyncio.create_task, jobs))
        try:
            await asyncio.gather(*tasks)
        finally:
            listener.close()
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)

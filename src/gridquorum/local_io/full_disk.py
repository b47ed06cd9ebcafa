"""Delivers the queued readings of a service that a full disk has ended. Their removal frees space."""

import asyncio
import logging
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, closing, suppress
from pathlib import Path
from typing import Final

from gridquorum.client import Client, Verifier
from gridquorum.config.durable_files import is_full_disk_error
from gridquorum.local_io.disk_thread import DiskThread
from gridquorum.local_io.proof_store import ProofStore
from gridquorum.local_io.reading_queue import ReadingQueue
from gridquorum.protocol.keys import SigningKey

# The service manager then starts the service again, in case its operator has freed space.
DELIVERY_TIMEOUT_S: Final = 20.0
_POLL_INTERVAL_S: Final = 0.1

_logger: Final = logging.getLogger(__name__)


@asynccontextmanager
async def deliver_readings_on_full_disk(
    state_directory: Path, verifier: Verifier, key: SigningKey
) -> AsyncIterator[None]:
    """The error is raised after the delivery. The caller must hold the lock of `state_directory`."""
    try:
        yield
    except OSError as error:
        if is_full_disk_error(error):
            with suppress(TimeoutError):
                async with asyncio.timeout(DELIVERY_TIMEOUT_S):
                    await _deliver_readings(state_directory, verifier, key)
        raise


async def _deliver_readings(state_directory: Path, verifier: Verifier, key: SigningKey) -> None:
    with closing(DiskThread()) as disk:
        if not (queue := ReadingQueue(state_directory, disk)):
            return
        _logger.warning("the disk is full; delivering %d queued readings before the exit", len(queue))
        queue.on_receipt = ProofStore(state_directory, verifier, disk).save_proof
        with closing(Client(verifier, key)) as client:
            submission = asyncio.create_task(queue.submit_forever(client))
            try:
                while queue and not submission.done():
                    await asyncio.sleep(_POLL_INTERVAL_S)
            finally:
                submission.cancel()

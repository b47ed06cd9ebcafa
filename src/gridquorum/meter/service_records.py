"""Tells a meter's gateway of the service record that explains a fall of its registers."""

import asyncio
import logging
from collections.abc import Sequence
from contextlib import closing, suppress
from typing import Final, Protocol

from gridquorum.client import Reader, Verifier
from gridquorum.client.verifying_reader import ReadError
from gridquorum.protocol.changes import MeterExchange
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.members import Members

CHECK_PERIOD_S: Final = 1.0
READ_PERIOD_S: Final = 30.0

_logger: Final = logging.getLogger(__name__)


class RegisterTracker(Protocol):
    def find_fall_origin_ms(self) -> int | None:
        """Return the time of the last sample before values that cannot follow it, if there are any."""

    def forget_registers(self) -> None: ...


async def follow_service_records(
    verifier: Verifier, key: SigningKey, trackers: Sequence[RegisterTracker]
) -> None:
    """Run until cancelled. The roster is read only while a register has fallen."""
    while True:
        await asyncio.sleep(CHECK_PERIOD_S)
        if any(tracker.find_fall_origin_ms() is not None for tracker in trackers):
            # The monitor reports why no validator answers.
            with closing(Reader(verifier, key)) as reader, suppress(ReadError):
                apply_service_records((await reader.read_members()).value, key.public_key, trackers)
            await asyncio.sleep(READ_PERIOD_S)


def apply_service_records(members: Members, key: PublicKey, trackers: Sequence[RegisterTracker]) -> None:
    """The ledger compares no reading after a record with one from before it, so neither may `trackers`."""
    times_ms = [
        item.time_ms
        for item in members.changes
        if isinstance(item.change, MeterExchange) and item.change.card.key == key
    ]
    origins_ms = [
        origin_ms for tracker in trackers if (origin_ms := tracker.find_fall_origin_ms()) is not None
    ]
    if times_ms and origins_ms and times_ms[-1] >= max(origins_ms):
        _logger.info("a service record has taken effect, so the earlier registers no longer count")
        for tracker in trackers:
            tracker.forget_registers()

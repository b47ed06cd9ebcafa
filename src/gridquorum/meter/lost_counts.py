"""Restores from the ledger the overflows that a gateway had counted before it lost its state."""

import asyncio
import logging
from collections.abc import Iterable
from contextlib import closing, suppress
from typing import Final

from gridquorum.client import Reader, Verifier
from gridquorum.client.verifying_reader import ReadError
from gridquorum.meter.polling import SampleAssembler
from gridquorum.meter.service import MeterService
from gridquorum.meter.service_records import CHECK_PERIOD_S, READ_PERIOD_S
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.payloads import Reading

# The queue then goes on, since the block may have been moved, or the device may stay silent.
REVIEW_TIMEOUT_S: Final = 120.0

_logger: Final = logging.getLogger(__name__)


class CountRestorer:
    """The rejection of a fall names the block of the last accepted reading."""

    def __init__(
        self, verifier: Verifier, key: SigningKey, service: MeterService, assembler: SampleAssembler
    ) -> None:
        self._verifier, self._key, self._service, self._assembler = verifier, key, service, assembler
        self._checked_height: int | None = None
        # A long queue without the count would be a rollback.
        service.set_rejection_review(self._review_rejection)

    async def follow_rejections(self) -> None:
        """Run until cancelled."""
        while True:
            await asyncio.sleep(CHECK_PERIOD_S)
            await self._check_base()

    async def _review_rejection(self) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(REVIEW_TIMEOUT_S):
                await self._check_base()

    async def _check_base(self) -> None:
        while (height := self._service.get_base_height()) and height != self._checked_height:
            # Only a device's snapshot has the modulus.
            if not self._assembler.has_snapshots:
                await asyncio.sleep(CHECK_PERIOD_S)
                continue
            try:
                with closing(Reader(self._verifier, self._key)) as reader:
                    result = await reader.collect_own_entries(height)
            except ReadError as error:
                _logger.debug("cannot read the last accepted reading, at height %d: %s", height, error)
                await asyncio.sleep(READ_PERIOD_S)
                continue
            self._checked_height = height
            rejected = {item.entry_index for item in result.proof.header.outcome.rejections}
            entries = [entry for index, entry in result.value.items() if index not in rejected]
            restore_counts(entries, self._key.public_key, self._service, self._assembler)


def restore_counts(
    entries: Iterable[Entry], key: PublicKey, service: MeterService, assembler: SampleAssembler
) -> None:
    """Any accepted reading of `key` among `entries` has the count."""
    for entry in entries:
        reading = entry.payload
        if entry.public_key != key or not isinstance(reading, Reading):
            continue
        if any(overflows_wh := assembler.restore_counts(reading.time_ms, reading.registers_wh)):
            _logger.warning("a counter has overflowed earlier, and continues from the last saved reading")
            service.restore_counts(reading.registers_wh, overflows_wh)

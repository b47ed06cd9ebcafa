"""Restores from the ledger the overflows that a gateway had counted before it lost its state."""

import asyncio
import logging
from collections.abc import Iterable
from contextlib import closing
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

_logger: Final = logging.getLogger(__name__)


async def follow_rejections(
    verifier: Verifier, key: SigningKey, service: MeterService, assembler: SampleAssembler
) -> None:
    """Run until cancelled. The rejection of a fall names the block of the last accepted reading."""
    checked_height = None
    while True:
        await asyncio.sleep(CHECK_PERIOD_S)
        if (height := service.get_base_height()) is None or height == checked_height:
            continue
        try:
            with closing(Reader(verifier, key)) as reader:
                result = await reader.collect_own_entries(height)
        except ReadError as error:
            _logger.debug("cannot read the last accepted reading, at height %d: %s", height, error)
            await asyncio.sleep(READ_PERIOD_S)
            continue
        checked_height = height
        rejected = {item.entry_index for item in result.proof.header.outcome.rejections}
        entries = [entry for index, entry in result.value.items() if index not in rejected]
        restore_counts(entries, key.public_key, service, assembler)


def restore_counts(
    entries: Iterable[Entry], key: PublicKey, service: MeterService, assembler: SampleAssembler
) -> None:
    """Any accepted reading of `key` among `entries` has the count."""
    for entry in entries:
        reading = entry.payload
        if entry.public_key != key or not isinstance(reading, Reading):
            continue
        if assembler.restore_counts(reading.time_ms, reading.registers_wh):
            _logger.warning("a counter has overflowed earlier, and continues from the last saved reading")
            # The step back to the true value is no glitch of the meter.
            service.forget_registers()

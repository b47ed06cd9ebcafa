"""Holds signed readings on disk until the ledger has them."""

import asyncio
import bisect
import logging
from typing import Final

import webencodings

from gridquorum.client import Client
from gridquorum.client.readings import SignedReading, parse_reading
from gridquorum.config.durable_files import PRIVATE_MODE, replace_file, sync_directory
from gridquorum.market.metering.metering import MAX_CLOCK_SKEW_MS
from gridquorum.protocol.entries import parse_entry
from gridquorum.protocol.errors import DecodeError, InputError
from gridquorum.protocol.outcome import Reason
from gridquorum.site.live.config import SiteSetup

# 69 days of one reading a minute.
MAX_QUEUED_READING_COUNT: Final = 100_000
MAX_READING_COUNT_PER_INPUT: Final = 1500
FUTURE_READING_RETRY_S: Final = 5.0

_logger: Final = logging.getLogger(__name__)


class ReadingQueue:
    """One file per reading, whose name sorts in the order in which the ledger must get it."""

    def __init__(self, setup: SiteSetup) -> None:
        self._setup = setup
        self._directory = setup.state_directory / "readings"
        self._directory.mkdir(exist_ok=True)
        sync_directory(setup.state_directory)
        self._names = sorted(path.name for path in self._directory.glob("[0-9]*"))
        self._has_readings = asyncio.Event()

    def __len__(self) -> int:
        return len(self._names)

    def add_readings(self, source: str, data: bytes, time_ms: int) -> None:
        """Return once all lines of `data` are durable. If one is invalid, none is queued."""
        lines = enumerate(webencodings.decode(data, "utf-8", "replace")[0].splitlines(), start=1)
        line_by_number = {number: line for number, line in lines if line.strip()}
        if not 1 <= (count := len(line_by_number)) <= MAX_READING_COUNT_PER_INPUT:
            raise InputError(
                f"{source}: has {count:,} readings; expected 1 to {MAX_READING_COUNT_PER_INPUT:,}"
            )
        if len(self) + count > MAX_QUEUED_READING_COUNT:
            raise InputError(
                f"{source}: {len(self):,} readings are queued; restore the link to the validators"
            )
        readings = [self._parse(f"{source}, line {n}", line, time_ms) for n, line in line_by_number.items()]
        for entry, reading in readings:
            name = f"{reading.time_ms:019d}-{reading.sequence:019d}-{entry.digest[:8].hex()}"
            index = bisect.bisect_left(self._names, name)
            if self._names[index : index + 1] != [name]:
                replace_file(self._directory / name, entry.data, PRIVATE_MODE)
                self._names.insert(index, name)
        self._has_readings.set()

    async def submit_forever(self, client: Client) -> None:
        while True:
            self._has_readings.clear()
            if not self._names:
                await self._has_readings.wait()
            name = self._names[0]
            try:
                result = await client.submit(parse_entry((self._directory / name).read_bytes()))
            except DecodeError:
                _logger.warning("queued reading %s is damaged; the next one covers its energy", name)
            else:
                if result.rejection == Reason.FUTURE_READING:
                    _logger.warning("reading %s is ahead of the ledger's time; check the meter's clock", name)
                    await asyncio.sleep(FUTURE_READING_RETRY_S)
                    continue
                if result.rejection is not None and not result.is_saved:
                    _logger.warning(
                        "height %d rejected reading %s: %s", result.height, name, result.rejection.name
                    )
            (self._directory / name).unlink()
            self._names.remove(name)

    def _parse(self, location: str, line: str, time_ms: int) -> SignedReading:
        signed = parse_reading(location, line, self._setup.genesis.fingerprint)
        if signed.entry.public_key not in self._setup.meter_keys:
            raise InputError(
                f"{location}: not signed by this site's meter; after an exchange, set `meter_card`"
            )
        if (lead_ms := signed.reading.time_ms - time_ms) > MAX_CLOCK_SKEW_MS:
            raise InputError(
                f"{location}: the reading is {lead_ms / 1000:,.0f} s ahead; check the meter's clock"
            )
        return signed

"""Writes a run's history, and adds to it reads from every validator, faulty or not."""

import asyncio
import random
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress
from pathlib import Path
from typing import Any, Final, cast

from gridquorum.client import Reader, ReadError, Verified, Verifier
from gridquorum.client.reader import ReadSession
from gridquorum.network import Connection, HandshakeError, SystemClock
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.client_messages import Query
from gridquorum.protocol.encoding import encode, hash_bytes
from gridquorum.protocol.errors import SafetyError
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.keys import SigningKey
from gridquorum.simulation import control
from gridquorum.simulation.founding import District
from gridquorum.simulation.history import (
    HISTORY_FILE_NAME,
    BillRead,
    FinalBillRead,
    HeaderAccepted,
    History,
    ReadEnded,
    Start,
)
from gridquorum.simulation.launcher.fleet import Fleet

# Over all validators.
READS_PER_SECOND: Final = 40
READ_TIMEOUT_S: Final = 2.0
FINAL_READ_TIMEOUT_S: Final = 30.0
# Blocks and schedules have about 0.3 MB at 400 sites.
QUERY_WEIGHTS: Final = {Query.HEADER: 6, Query.BLOCK: 1, Query.SCHEDULE: 1}
RECENT_HEIGHT_COUNT: Final = 8


class _RecordingSession(ReadSession):
    last_frame: bytes | None = None

    def handle_answer(self, connection: Connection, frame: bytes) -> None:
        self.last_frame = frame
        super().handle_answer(connection, frame)


class _RecordingReader(Reader):
    """Has a verifier of its own, so each reply is judged as a new client would judge it."""

    def __init__(self, genesis: Genesis, key: SigningKey, history: History, is_final: bool) -> None:
        super().__init__(Verifier(genesis), key, FINAL_READ_TIMEOUT_S if is_final else READ_TIMEOUT_S)
        self._history, self._is_final = history, is_final
        self._sessions = defaultdict(_RecordingSession)

    async def record_read(self, validator: int, query: Query, height: int | None) -> Verified[Any] | None:
        """Each validator may have one read in progress."""
        session = cast(_RecordingSession, self._sessions[validator])
        session.last_frame, sent_ms = None, self._history.get_time_ms()
        reads: dict[Query, Callable[..., Awaitable[Verified[Any]]]] = {
            Query.HEADER: self.read_header,
            Query.BLOCK: self.read_block,
            Query.SCHEDULE: self.read_schedule,
        }
        result: Verified[Any] | None = None
        try:
            result = await reads[query](height, validator)
        except (ReadError, SafetyError):
            if session.last_frame is None:
                # A late reply must not be taken for that of the next read.
                self._sessions.pop(validator).close()
        digest = None if result is None else hash_bytes(encode(result.value))
        time_ms, reply = self._history.get_time_ms(), session.last_frame
        self._history.add(
            ReadEnded(time_ms, sent_ms, validator, query, height, reply, digest, self._is_final)
        )
        return result


class _BillReader(Reader):
    async def read_leaves(self, validator: int, query: Query, height: int) -> tuple[bytes, ...]:
        """Unverified, since a certificate check per site and interval would take a minute at 400 sites."""
        result = await self._request(validator, query, height)
        return tuple(inclusion.leaf for inclusion in result.own_leaves)


class HistoryRecorder:
    def __init__(self, directory: Path, district: District, fleet: Fleet, history: History) -> None:
        """Create the recorder before the sites start."""
        genesis, self._site_keys = district.genesis, district.keys.sites
        self._genesis, self._key, self._fleet, self._history = genesis, district.keys.auditor, fleet, history
        self._file = (directory / HISTORY_FILE_NAME).open("wb")
        self._height = 0
        self._random = random.Random()
        clock = SystemClock()
        offset_ms = clock.get_time_ms() - clock.get_monotonic_ms()
        history.start(offset_ms, self._file.write)
        history.add(Start(history.get_time_ms(), genesis))
        fleet.on_history = self._file.write
        for remote in fleet.site_hosts.values():
            remote.request(control.StartHistory(offset_ms + remote.convert_time_ms(0)))
        self._tasks = [asyncio.create_task(self._probe(index)) for index in range(len(genesis.validators))]

    def handle_header(self, header: Header) -> None:
        self._height = header.context.height
        self._history.add(HeaderAccepted(self._history.get_time_ms(), self._height, header.digest))

    async def stop_clients(self) -> None:
        """Record nothing more of the run itself, so that `record_ledger` covers all that was recorded."""
        for task in self._tasks:
            if task.done():
                task.result()
            task.cancel()
        await self._fleet.ask_site_hosts(control.StopHistory(), control.Usage)

    async def record_ledger(self) -> None:
        """Read every block, schedule and bill, from the running validators in turn."""
        statuses = await self._fleet.get_node_statuses()
        slots = self._fleet.validators
        heights = {i: item.height for i, item in statuses.items() if item.is_serving and not slots[i].faults}
        holders_by_read: dict[tuple[Query, int], list[int]] = {}
        with closing(_RecordingReader(self._genesis, self._key, self._history, is_final=True)) as reader:
            for height in range(1, max(heights.values(), default=0) + 1):
                holders = [index for index in heights if heights[index] >= height]
                for index in self._rotate_validators(holders, height):
                    if header := await _read_height(reader, index, height):
                        bills, day = header.outcome.bills, header.outcome.final_day
                        for query, reference in ((Query.OWN_BILL, bills), (Query.OWN_FINAL_BILL, day)):
                            if reference and reference.height == height:
                                holders_by_read[query, height] = holders
                        break
        sites = range(len(self._site_keys))
        for first in sites[:: len(slots)]:
            group = sites[first : first + len(slots)]
            await asyncio.gather(*(self._record_bills(site, holders_by_read) for site in group))

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        self._history.stop()
        self._fleet.on_history = None
        self._file.close()

    def _rotate_validators(self, validators: list[int], first: int) -> list[int]:
        return sorted(validators, key=lambda index: (index - first) % len(self._genesis.validators))

    async def _record_bills(self, site: int, holders_by_read: dict[tuple[Query, int], list[int]]) -> None:
        """Read a provisional bill from one validator, and a final one from all."""
        key, history = self._site_keys[site].owner, self._history
        with closing(_BillReader(Verifier(self._genesis), key, FINAL_READ_TIMEOUT_S)) as reader:
            for (query, height), holders in holders_by_read.items():
                record_type = BillRead if query is Query.OWN_BILL else FinalBillRead
                for validator in self._rotate_validators(holders, site):
                    with suppress(ReadError, HandshakeError, OSError):
                        leaves = await reader.read_leaves(validator, query, height)
                        history.add(record_type(history.get_time_ms(), validator, site, height, leaves))
                        if query is Query.OWN_BILL:
                            break

    async def _probe(self, validator: int) -> None:
        reader = _RecordingReader(self._genesis, self._key, self._history, is_final=False)
        mean_delay_s = len(self._genesis.validators) / READS_PER_SECOND
        try:
            while True:
                await asyncio.sleep(self._random.uniform(0, 2 * mean_delay_s))
                (query,) = self._random.choices(list(QUERY_WEIGHTS), list(QUERY_WEIGHTS.values()))
                await reader.record_read(validator, query, self._choose_height())
        finally:
            reader.close()

    def _choose_height(self) -> int | None:
        """The latest, one around the tip, or any."""
        first_height = self._random.choice([None, max(self._height - RECENT_HEIGHT_COUNT, 1), 1])
        return None if first_height is None else self._random.randint(first_height, self._height + 2)


async def _read_height(reader: _RecordingReader, validator: int, height: int) -> Header | None:
    """Return None unless the validator served the block, and the schedule that it publishes."""
    if (block := await reader.record_read(validator, Query.BLOCK, height)) is None:
        return None
    header: Header = block.value.header
    schedule = header.outcome.schedule
    if schedule is None or schedule.height != height:
        return header
    return header if await reader.record_read(validator, Query.SCHEDULE, height) else None

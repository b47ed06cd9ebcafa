"""Keeps the verified state from which the gateway answers."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import closing, suppress
from functools import partial
from typing import Final

from gridquorum.client import Observer, Reader, ReadError, Verifier
from gridquorum.config.client_config import Credentials
from gridquorum.gateway.documents import DocumentLoader, Documents
from gridquorum.gateway.flag_history import read_earlier_cases
from gridquorum.gateway.health import HealthMonitor
from gridquorum.gateway.replay import Recording, Replay
from gridquorum.gateway.throttle import Throttle
from gridquorum.gateway.timeline import SolveRecord, Timeline
from gridquorum.health.problems import ProblemSource
from gridquorum.protocol.access import find_own_site
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.members import Members

# About one day of solves and idle blocks.
HISTORY_BLOCK_COUNT: Final = 50_000
RETRY_DELAY_S: Final = 1.0
MAX_RETRY_DELAY_S: Final = 300.0
# After a longer gap, the latest height is served first, and the history is read again.
MAX_GAP_SIZE: Final = 1024
MAX_LAG_S: Final = 5.0
# Less than a poll of the validators, which stop as soon as a simulation has written its report.
RECORDING_POLL_INTERVAL_S: Final = 0.1

_logger = logging.getLogger(__name__)


class Follower:
    """Follows the validators, unless `find_recording` returns the ledger of a simulation that has ended.

    It must return an equal value until that simulation is resumed.
    """

    def __init__(
        self,
        credentials: Credentials,
        reader: Reader,
        find_recording: Callable[[], Recording | None] = lambda: None,
    ) -> None:
        self.genesis, self._key = credentials
        self.public_key = self._key.public_key
        self.site = find_own_site(self.public_key, reader.members)
        self.reader, self._find_recording = reader, find_recording
        self.recording = find_recording()
        # Set once a recording's headers have been read.
        self.replay: Replay | None = None
        self.verifier = Verifier(self.genesis, credentials.read_handovers())
        self.timeline = Timeline()
        # Until then, the timeline begins with the gateway's start.
        self._has_earlier_headers = False
        # Lags the timeline while a new schedule or bill is being read.
        self.documents: Documents | None = None
        # The server adds the function that lists its own problems.
        self.problem_sources: list[ProblemSource] = []
        self.health = self._create_health_monitor()
        self.throttle = Throttle(self._is_solve_open)
        # Gets each header that is finalized from now on, with the solve that it ends.
        self.on_header: Callable[[Header, SolveRecord | None], None] | None = None
        # The height that the validators had reached at least MAX_LAG_S ago.
        self._overdue_height = 0
        self._has_new_header = asyncio.Event()
        self._has_new_timeline = asyncio.Event()

    @property
    def members(self) -> Members:
        """At least as new as `documents`."""
        return self.reader.members

    @property
    def has_history(self) -> bool:
        return self._has_earlier_headers and self.timeline.flags.has_all_open_cases

    @property
    def is_live(self) -> bool:
        return self.recording is None

    @property
    def is_lagging(self) -> bool:
        return self.is_live and self._overdue_height > (
            self.documents.header.context.height if self.documents else 0
        )

    async def run(self) -> None:
        """Run until cancelled."""
        while True:
            async with asyncio.TaskGroup() as tasks:
                task = tasks.create_task(
                    self._serve_recording(self.recording) if self.recording else self._follow_validators()
                )
                while (recording := self._find_recording()) == self.recording:
                    await asyncio.sleep(RECORDING_POLL_INTERVAL_S)
                task.cancel()
            reader = recording.reader if recording else Reader(Verifier(self.genesis), self._key)
            reader.members, self.reader = self.members, reader
            self.recording, self.replay, self.health = recording, None, self._create_health_monitor()

    def _create_health_monitor(self) -> HealthMonitor:
        return HealthMonitor(self.verifier.committee, lambda: self.timeline.height, self.problem_sources)

    async def _follow_validators(self) -> None:
        self.reader.throttle = self.throttle.wait_for_turn
        with closing(self.reader):
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._load_documents())
                tasks.create_task(self._observe())
                tasks.create_task(self._track_overdue_height())
                for validator in range(self.verifier.committee.size):
                    tasks.create_task(
                        self.health.poll_validator(self.reader, validator, self._find_recording)
                    )
                if self.timeline.header is None:
                    await self._has_new_timeline.wait()
                while True:
                    self._has_new_timeline.clear()
                    loading = tasks.create_task(self._load_history())
                    await self._has_new_timeline.wait()
                    loading.cancel()

    async def _serve_recording(self, recording: Recording) -> None:
        recording.reader.members, self.reader = self.members, recording.reader
        header = (await self.reader.read_header()).value
        await self._extend_timeline(header.context.height)
        await read_earlier_cases(self.reader, self.timeline.flags)
        loader = DocumentLoader(self.genesis, self.reader, self.site)
        self.replay = Replay(self.reader, loader, self.timeline.first_height)
        self._has_new_header.set()
        await self._load_documents()

    def _is_solve_open(self) -> bool:
        return self.timeline.header is not None and self.timeline.header.outcome.open_solve is not None

    async def _observe(self) -> None:
        create_observer = partial(
            Observer, self.verifier, self._key, self._handle_header, max_gap_size=MAX_GAP_SIZE
        )
        if self.timeline.header is None:
            with closing(create_observer()):
                header = await self._read_unpushed_header()
            if self.timeline.header is None:
                self._handle_header(header)
        with closing(create_observer(first_height=self.timeline.height + 1)):
            await asyncio.Future()

    async def _read_unpushed_header(self) -> Header:
        """Return only if no header is pushed, as when all f + 1 validators of the observer are faulty."""
        while True:
            await asyncio.sleep(MAX_LAG_S)
            if self.timeline.header is None:
                with suppress(ReadError):
                    return (await self.reader.read_header()).value

    async def _track_overdue_height(self) -> None:
        while True:
            heights = sorted(
                (item.report.height for item in self.health.validators if item.report), reverse=True
            )
            await asyncio.sleep(MAX_LAG_S)
            # At least one of the f + 1 highest reports is honest.
            self._overdue_height = max(heights[self.verifier.committee.max_faulty :], default=0)

    def _handle_header(self, header: Header) -> None:
        if self.timeline.header is None or header.context.height > self.timeline.height + 1:
            self.timeline, self._has_earlier_headers = Timeline(), False
            self._has_new_timeline.set()
        ended_solve = self.timeline.add_header(header)
        if self.on_header:
            self.on_header(header, ended_solve)
        self._has_new_header.set()

    async def _load_documents(self) -> None:
        loader = DocumentLoader(self.genesis, self.reader, self.site)
        while await self._has_new_header.wait() and (header := self.timeline.header):
            self._has_new_header.clear()
            try:
                if self.members.is_outdated(header.outcome.roster):
                    await self.reader.read_members(header.context.height)
                self.documents = await loader.load(header, self.documents)
            except ReadError as error:
                _logger.warning("cannot read the documents of height %d: %s", header.context.height, error)
            else:
                if not self.documents.lacks_schedules:
                    continue
            self._has_new_header.set()
            await asyncio.sleep(RETRY_DELAY_S)

    async def _load_history(self) -> None:
        """A read error does not tell moved segments from an outage, so whatever is missing is retried."""
        delay_s = RETRY_DELAY_S
        while True:
            is_complete = await self._extend_timeline()
            await read_earlier_cases(self.reader, self.timeline.flags)
            if is_complete and self.has_history:
                return
            await asyncio.sleep(delay_s)
            delay_s = min(2 * delay_s, MAX_RETRY_DELAY_S)

    async def _extend_timeline(self, min_height: int = 0) -> bool:
        """Build a longer timeline, which replaces the first once it has reached it and `min_height`.

        Return whether the timeline then has HISTORY_BLOCK_COUNT headers, or all.
        """

        def get_last_height() -> int:
            return max(self.timeline.height, min_height)

        history = Timeline()
        first_height = oldest_height = max(get_last_height() - HISTORY_BLOCK_COUNT, 1)
        is_behind = self.timeline.height < min_height
        end_height = min_height if is_behind else self.timeline.first_height
        while history.height < get_last_height() and (is_behind or first_height < end_height):
            height = max(history.height + 1, first_height)
            try:
                page = await self.reader.read_headers(height)
            except ReadError as error:
                if history.height or first_height == oldest_height:
                    _logger.warning("cannot read the headers from height %d: %s", height, error)
                await asyncio.sleep(RETRY_DELAY_S)
                # The validators may have moved this segment and kept earlier ones. A timeline has no gap.
                history, first_height = Timeline(), (height + end_height + 1) // 2
                continue
            # A later header is left to the observer, so that `on_header` gets the solve that it ends.
            for header in page.value[: get_last_height() - height + 1]:
                history.add_header(header)
            await asyncio.sleep(0)
        self.timeline = history if history.height else self.timeline
        is_complete = self.timeline.first_height <= oldest_height
        self._has_earlier_headers |= is_complete or history.height > 0
        return is_complete

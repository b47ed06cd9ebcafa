"""What the gateway would have shown at any height of a simulation that has ended."""

import asyncio
from collections.abc import Sequence
from copy import deepcopy
from typing import Final, NamedTuple

from gridquorum.client import Reader, ReadError
from gridquorum.gateway.documents import DocumentLoader, Documents
from gridquorum.gateway.flag_history import read_earlier_cases
from gridquorum.gateway.timeline import Timeline
from gridquorum.simulation.report import EventReport

# A seek reads at most this many headers once the checkpoints below it exist.
CHECKPOINT_SPACING: Final = 256


class Recording(NamedTuple):
    reader: Reader
    events: Sequence[EventReport] = ()
    # Why the run has ended early.
    halt_message: str | None = None

    def list_faulty_validators(self, height: int) -> set[int]:
        return {
            validator
            for event in self.events
            if event.start_height is not None and event.start_height <= height <= (event.end_height or height)
            for validator in event.validators
        }


class Snapshot(NamedTuple):
    timeline: Timeline
    # None until the first block's have been read.
    documents: Documents | None


class Replay:
    def __init__(self, reader: Reader, loader: DocumentLoader, first_height: int) -> None:
        self.first_height = first_height
        self._reader, self._loader = reader, loader
        self._checkpoints = {0: Timeline()}
        self._latest = Snapshot(Timeline(), None)
        self._lock = asyncio.Lock()

    async def load_snapshot(self, height: int) -> Snapshot:
        async with self._lock:
            if self._latest.timeline.height != height:
                timeline = await self._build_timeline(height)
                if timeline.header is None:
                    raise ReadError(f"the recording has no header of height {height}")
                self._latest = Snapshot(
                    timeline, await self._loader.load(timeline.header, self._latest.documents)
                )
            return self._latest

    async def _build_timeline(self, height: int) -> Timeline:
        timeline = deepcopy(self._checkpoints[max(key for key in self._checkpoints if key <= height)])
        while (next_height := max(timeline.height + 1, self.first_height)) <= height:
            for header in (await self._reader.read_headers(next_height)).value[: height - next_height + 1]:
                timeline.add_header(header)
                if timeline.height == self.first_height:
                    await read_earlier_cases(self._reader, timeline.flags)
                if (timeline.height - self.first_height) % CHECKPOINT_SPACING == 0:
                    self._checkpoints[timeline.height] = deepcopy(timeline)
            await asyncio.sleep(0)
        return timeline

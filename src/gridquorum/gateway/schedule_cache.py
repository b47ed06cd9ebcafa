"""Every site's row, which is large, and so is read and encoded only for a client that asks for it."""

import asyncio

from msgspec import Raw, json

from gridquorum.client import Reader, ReadError, Schedule
from gridquorum.gateway import models, views
from gridquorum.protocol.members import Members


class ScheduleCache:
    """Keeps the answer for the latest schedule that was asked for."""

    def __init__(self) -> None:
        self._answer: models.ScheduleAnswer | None = None
        self._lock = asyncio.Lock()

    async def load_latest(self, reader: Reader, height: int, solve: int) -> models.ScheduleAnswer:
        """`solve` is in force at `height`. Without a validator, return an older one at its own height."""
        async with self._lock:
            if self._answer and self._answer.solve == solve:
                self._answer.height = height
                return self._answer
            try:
                self._answer = await read_schedule_answer(reader, height) or self._answer
            except ReadError:
                if self._answer is None:
                    raise
            if self._answer is None:
                raise ReadError(f"height {height} has no schedule, expected that of solve {solve}")
            return self._answer


async def read_schedule_answer(reader: Reader, height: int) -> models.ScheduleAnswer | None:
    result = await reader.read_schedule(height)
    if result.value is None:
        return None
    if reader.members.is_outdated(result.proof.header.outcome.roster):
        await reader.read_members(height)
    # At 40,000 sites this takes a second, in which the other endpoints must still answer.
    rows = await asyncio.to_thread(_encode_rows, reader.members, result.value)
    return views.describe_schedule(height, result.value.summary, rows, reader.members)


def _encode_rows(members: Members, schedule: Schedule) -> Raw:
    rows = (
        json.encode(
            models.Row(
                members.sites[row.site].site_id, row.is_held, row.is_cut, views.convert_power(row.power_w)
            )
        )
        for row in schedule.rows
    )
    return Raw(b"[%b]" % b",".join(rows))

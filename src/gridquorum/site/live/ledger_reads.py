"""Reads the schedules that a site has missed, since relays push only the latest."""

import asyncio
from contextlib import closing
from typing import Final

from gridquorum.client import Reader, ReadError
from gridquorum.health.problems import Problem, ProblemCode
from gridquorum.protocol.members import Members
from gridquorum.site.agent import SiteAgent
from gridquorum.site.agent_core import create_commitment
from gridquorum.site.control.controller import Controller

RETRY_DELAY_S: Final = 2.0


async def fetch_missed_schedules(reader: Reader, controller: Controller, join_height: int) -> None:
    """Go back from the latest schedule that the site has, to the one that binds the current interval."""
    latest, min_height = (
        controller.record.commitments[-1],
        max(controller.record.complete_height, join_height),
    )
    missed, height = [], latest.height
    while height - 1 > min_height:
        result = await reader.read_own_row(height - 1)
        schedule = result.proof.header.outcome.schedule
        if result.value is None or schedule is None or schedule.height <= min_height:
            break
        missed.append(create_commitment(schedule, result.value[1], None))
        if missed[-1].binding_interval <= controller.interval:
            break
        height = schedule.height
    controller.insert_commitments(missed, latest.height)


class LedgerReads:
    def __init__(self, members: Members, join_height: int) -> None:
        self._members, self._join_height = members, join_height
        # While a schedule that the site may have missed cannot be read.
        self.problems: list[Problem] = []

    async def run(self, agent: SiteAgent, changed: asyncio.Event) -> None:
        """`changed` must be set when the agent has a new row."""
        while await changed.wait():
            changed.clear()
            try:
                if agent.core.controller.may_lack_schedule:
                    await self._read_schedules(agent)
                self.problems = []
            except ReadError as error:
                cause = f"a schedule that this site may have missed cannot be read ({error})"
                self.problems = [Problem(ProblemCode.SCHEDULE_MISSED, cause)]
                await asyncio.sleep(RETRY_DELAY_S)
                changed.set()

    async def _read_schedules(self, agent: SiteAgent) -> None:
        with closing(Reader(agent.client.verifier, agent.core.key)) as reader:
            reader.members = self._members
            await fetch_missed_schedules(reader, agent.core.controller, self._join_height)
            self._members = reader.members

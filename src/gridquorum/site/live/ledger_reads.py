"""Reads what relays do not push: the schedules that a site has missed, and the changes of the district."""

import asyncio
from collections.abc import Callable
from contextlib import closing, suppress
from typing import Final

from gridquorum.client import Reader, ReadError, Verifier
from gridquorum.health.problems import Problem, ProblemCode
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.members import Members
from gridquorum.protocol.units import HORIZON
from gridquorum.site.agent import SiteAgent
from gridquorum.site.commitments import create_commitment
from gridquorum.site.control.controller import Controller

RETRY_DELAY_S: Final = 2.0
METER_POLL_PERIOD_S: Final = 15.0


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
        missed.append(create_commitment(schedule, result.value[1], None, controller))
        if missed[-1].binding_interval <= controller.interval:
            break
        height = schedule.height
    controller.insert_commitments(missed, latest.height)


async def fetch_latest_bid(reader: Reader, controller: Controller, min_height: int) -> None:
    """Go back through the rows that have held the site, but not to `min_height`, nor beyond a day."""
    height, commitment = controller.record.height, None
    while commitment is None and height - 1 > min_height:
        result = await reader.read_own_row(height - 1)
        schedule = result.proof.header.outcome.schedule
        if result.value is None or schedule is None or schedule.height <= min_height:
            break
        height, row = schedule.height, result.value[1]
        if row.first_interval + HORIZON <= controller.interval:
            break
        if not row.is_held:
            commitment = create_commitment(schedule, row, None, controller)
    controller.apply_latest_bid(commitment)


async def wait_for_meter(verifier: Verifier, key: SigningKey, meter_key: PublicKey) -> None:
    """Return once a service record has installed `meter_key`. `key` is the site's."""
    while True:
        with closing(Reader(verifier, key)) as reader, suppress(ReadError):
            if meter_key in (await reader.read_members()).value.used_keys:
                return
        await asyncio.sleep(METER_POLL_PERIOD_S)


class LedgerReads:
    def __init__(self, members: Members, join_height: int, on_members: Callable[[Members], None]) -> None:
        self._members, self._join_height, self._on_members = members, join_height, on_members
        # While a schedule that the site may have missed cannot be read.
        self.problems: list[Problem] = []

    async def run(self, agent: SiteAgent, changed: asyncio.Event) -> None:
        """`changed` must be set when the agent has a new row or header."""
        while await changed.wait():
            changed.clear()
            try:
                await self._read_ledger(agent)
                self.problems = []
            except ReadError as error:
                cause = f"a schedule or a change that this site may have missed cannot be read ({error})"
                self.problems = [Problem(ProblemCode.SCHEDULE_MISSED, cause)]
                await asyncio.sleep(RETRY_DELAY_S)
                changed.set()

    async def _read_ledger(self, agent: SiteAgent) -> None:
        header, controller = agent.client.header, agent.core.controller
        is_outdated = header is not None and self._members.is_outdated(header.outcome.roster)
        if not is_outdated and not controller.may_lack_schedule and controller.unchecked_height is None:
            return
        with closing(Reader(agent.client.verifier, agent.core.key)) as reader:
            reader.members = self._members
            if header is not None and is_outdated:
                self._members = (await reader.read_members(header.context.height)).value
                self._on_members(self._members)
            if controller.may_lack_schedule:
                await fetch_missed_schedules(reader, controller, self._join_height)
            if controller.unchecked_height is not None:
                await fetch_latest_bid(reader, controller, controller.unchecked_height)

"""Asks a client's validators for their status over the connections that it has anyway.

An idle link then needs few keepalive probes: TCP gives up on a request that stays unacknowledged.
"""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from typing import Final

from gridquorum.client.links import Links, get_round_trip_s
from gridquorum.client.reader import ANSWER_ROUND_TRIP_COUNT, STATUS_TIMEOUT_S
from gridquorum.protocol.client_messages import StatusReport, StatusRequest
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.errors import DecodeError

PROBE_POLL_S: Final = 0.1
_REQUEST_FRAME: Final = encode(StatusRequest(0, is_brief=True))


class LinkPoller:
    """A connection has one unanswered request at most."""

    def __init__(self, links: Links) -> None:
        self._links = links
        self._answers: dict[int, asyncio.Future[StatusReport | None]] = {}
        self._previous_validator = -1
        self._check: asyncio.Task[None] | None = None

    async def poll_next_validator(self) -> StatusReport | None:
        """Ask the connected validators in turn. Return None if there is none, or if it does not answer."""
        # The answer to an earlier request would give a wrong estimate of the validator's clock.
        validators = sorted(self._links.connections.keys() - self._answers.keys())
        if not validators:
            return None
        validator = next((item for item in validators if item > self._previous_validator), validators[0])
        self._previous_validator = validator
        while (connection := self._links.connections.get(validator)) and connection.is_probe_unanswered():
            await asyncio.sleep(PROBE_POLL_S)
        return await self._wait_for_answer([validator], STATUS_TIMEOUT_S) if connection else None

    def probe_links(self) -> None:
        """Have TCP find each connection that has failed unnoticed."""
        for validator, connection in self._links.connections.items():
            if not connection.is_probe_unanswered():
                self._request_status(validator)

    def check_links(self) -> None:
        """Close all connections unless one answers. If the own link has failed, that is faster than TCP."""
        if self._links.connections and (self._check is None or self._check.done()):
            self._check = asyncio.create_task(self._close_unless_answered())

    def handle_report(self, validator: int, report: StatusReport) -> None:
        if validator not in self._answers:
            raise DecodeError("unrequested StatusReport")
        self._answers.pop(validator).set_result(report)

    def handle_disconnect(self, validator: int) -> None:
        if validator in self._answers:
            self._answers.pop(validator).set_result(None)

    async def _close_unless_answered(self) -> None:
        connections = dict(self._links.connections)
        if connections and await self._wait_for_answer(connections, self._links.keepalive_s) is None:
            for connection in connections.values():
                connection.close()

    async def _wait_for_answer(self, validators: Iterable[int], timeout_s: float) -> StatusReport | None:
        timeout_s += ANSWER_ROUND_TRIP_COUNT * get_round_trip_s(self._links.connections.values())
        with suppress(TimeoutError):
            for answer in asyncio.as_completed(
                list(map(self._request_status, validators)), timeout=timeout_s
            ):
                if (report := await answer) is not None:
                    return report
        return None

    def _request_status(self, validator: int) -> asyncio.Future[StatusReport | None]:
        if validator not in self._answers:
            self._answers[validator] = asyncio.get_running_loop().create_future()
            self._links.connections[validator].send(_REQUEST_FRAME)
        return self._answers[validator]

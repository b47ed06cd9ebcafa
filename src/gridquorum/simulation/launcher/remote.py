"""The launcher's end of one control connection."""

import asyncio
from collections import deque
from collections.abc import Callable, Mapping
from typing import Final, TypeVar

from gridquorum.protocol.errors import DecodeError
from gridquorum.simulation import control
from gridquorum.simulation.channel import Channel
from gridquorum.simulation.clock import SimulatedClock, SkewEstimate

# A validator that has owed a reply this long is not waited for, since its machine may be cut off.
VALIDATOR_REPLY_TIMEOUT_S: Final = 3.0

ResultT = TypeVar("ResultT", bound=control.Message)


class Remote:
    def __init__(self, channel: Channel, clock: SimulatedClock) -> None:
        self.is_connected = True
        self._channel, self._clock = channel, clock
        self._skew = SkewEstimate()
        self._pending: deque[tuple[float, asyncio.Future[control.Result]]] = deque()

    def request(self, message: control.Message) -> asyncio.Future[control.Result]:
        """The result is None if the connection ends first."""
        result: asyncio.Future[control.Result] = asyncio.get_running_loop().create_future()
        if self.is_connected:
            self._pending.append((self._clock.get_monotonic_ms(), result))
            self._channel.send(message)
        else:
            result.set_result(None)
        return result

    def send_clock(self) -> asyncio.Future[control.Result]:
        return self.request(
            control.SetClock(self._clock.offset_ms - self._skew.skew_ms, self._clock.max_time_ms)
        )

    def convert_time_ms(self, remote_monotonic_ms: float) -> float:
        """Return the launcher's monotonic time for one of the remote process."""
        return remote_monotonic_ms - self._skew.skew_ms

    def get_silence_s(self) -> float:
        """Return for how long the oldest unanswered request has waited."""
        return (self._clock.get_monotonic_ms() - self._pending[0][0]) / 1000 if self._pending else 0.0

    async def receive_messages(
        self, on_notification: Callable[["Remote", control.Notification], None]
    ) -> None:
        """Return when the connection has ended."""
        try:
            while True:
                message = await self._channel.receive(control.Reply | control.Notification)
                if not isinstance(message, control.Reply):
                    on_notification(self, message)
                elif self._pending:
                    sent_ms, result = self._pending.popleft()
                    self._skew.add_sample(sent_ms, message.monotonic_ms, self._clock.get_monotonic_ms())
                    if not result.done():
                        result.set_result(message.result)
        except (EOFError, OSError, DecodeError):
            pass
        finally:
            self.close()

    def close(self) -> None:
        self.is_connected = False
        self._channel.close()
        while self._pending:
            if not (result := self._pending.popleft()[1]).done():
                result.set_result(None)


async def collect_results(
    remotes: Mapping[int, Remote], request: control.Message, result_type: type[ResultT], timeout_s: float
) -> dict[int, ResultT]:
    """Ask each remote, and return the results that arrive within `timeout_s`."""
    futures = {
        index: remote.request(request)
        for index, remote in remotes.items()
        if remote.get_silence_s() < timeout_s
    }
    if futures:
        await asyncio.wait(futures.values(), timeout=timeout_s)
    results = {index: future.result() for index, future in futures.items() if future.done()}
    return {index: result for index, result in results.items() if isinstance(result, result_type)}

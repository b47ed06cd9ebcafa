"""What validators and site hosts share: the control connection and the simulated clock."""

import asyncio
import re
import resource
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import uvloop

from gridquorum.simulation import control
from gridquorum.simulation.channel import Address, Channel
from gridquorum.simulation.clock import SimulatedClock


class ControlledProcess:
    def __init__(self, hello: control.ProcessHello) -> None:
        self.clock = SimulatedClock()
        self._hello = hello
        self._has_started = False

    def run(self, launcher: Address) -> None:
        """Run until the launcher disconnects. Any error in a task or a callback ends the process."""
        uvloop.run(self._run(launcher))

    async def run_service(self) -> None:
        """Called once the clock is set."""
        raise NotImplementedError

    async def handle_request(self, request: control.ProcessRequest) -> control.Result:
        raise NotImplementedError

    def notify(self, notification: control.Notification) -> None:
        self._channel.send(notification)

    async def _run(self, launcher: Address) -> None:
        loop = asyncio.get_running_loop()
        self._outcome: asyncio.Future[None] = loop.create_future()
        loop.set_exception_handler(self._handle_exception)
        self._channel = Channel(*await asyncio.open_connection(*launcher))
        self._channel.send(self._hello)
        self._tasks = [loop.create_task(self._serve_requests())]
        self._tasks[0].add_done_callback(self._finish_task)
        await self._outcome

    async def _serve_requests(self) -> None:
        while True:
            request = await self._channel.receive(control.ProcessRequest)
            if isinstance(request, control.SetClock):
                self.clock.offset_ms, self.clock.max_time_ms = request.offset_ms, request.max_time_ms
                await self._start_service()
            result = await self.handle_request(request)
            self._channel.send(control.Reply(self.clock.get_monotonic_ms(), result))

    async def _start_service(self) -> None:
        if not self._has_started:
            self._has_started = True
            self._tasks.append(asyncio.create_task(self.run_service()))
            self._tasks[-1].add_done_callback(self._finish_task)
            await asyncio.sleep(0)

    def _finish_task(self, task: asyncio.Task[None]) -> None:
        if not task.cancelled() and (error := task.exception()) and not self._outcome.done():
            self._outcome.set_exception(error)

    def _handle_exception(self, loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        if "exception" in context and not self._outcome.done():
            self._outcome.set_exception(context["exception"])
        else:
            loop.default_exception_handler(context)


def measure_usage(child_pids: Iterable[int] = ()) -> control.Usage:
    """Return the sums over this process and `child_pids`."""
    cpu_s, peak_bytes = time.process_time(), 1024 * resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    resident_bytes = _read_memory_bytes("self", "VmRSS")
    for pid in child_pids:
        cpu_s += int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9
        resident_bytes += _read_memory_bytes(pid, "VmRSS")
        peak_bytes += _read_memory_bytes(pid, "VmHWM")
    return control.Usage(cpu_s, resident_bytes, peak_bytes)


def _read_memory_bytes(pid: int | str, field: str) -> int:
    """A process that has ended has no such field."""
    match = re.search(rf"{field}:\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text())
    return 1024 * int(match[1]) if match else 0

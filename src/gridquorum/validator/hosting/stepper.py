"""Runs a step function on the event loop: after input, and at the time that it returns."""

import asyncio
from collections.abc import Callable
from math import ceil, inf
from typing import Any

from gridquorum.network import Clock


class Stepper:
    def __init__(self, step: Callable[[], float], clock: Clock) -> None:
        self.is_running = False
        self._step = step
        self._clock = clock
        self._is_step_queued = False
        # What the last step has returned, and when the timer fires. A step leaves an earlier timer running.
        self._wake_ms = self._timer_ms = inf
        self._wake_handle: asyncio.TimerHandle | None = None

    def start(self) -> asyncio.Future[None]:
        """Return a future for the first error in any callback of the loop. No step follows that error."""
        self._loop = asyncio.get_running_loop()
        self._failure: asyncio.Future[None] = self._loop.create_future()
        self._loop.set_exception_handler(self._handle_exception)
        self.is_running = True
        return self._failure

    def stop(self) -> None:
        self.is_running = False

    def report_task_error(self, task: asyncio.Task[None]) -> None:
        """A done callback for a task without which the node must not step."""
        if not task.cancelled() and (error := task.exception()):
            self._handle_exception(self._loop, {"message": "a task failed", "exception": error})

    def queue_step(self) -> None:
        """Step once after all sockets that are ready have been read."""
        if self.is_running and not self._is_step_queued:
            self._is_step_queued = True
            self._loop.call_soon(self._run_step)

    def _run_step(self) -> None:
        self._is_step_queued = False
        if not self.is_running:
            return
        self._wake_ms = self._step()
        self._schedule_step()

    def _schedule_step(self) -> None:
        delay_ms = self._wake_ms - self._clock.get_monotonic_ms()
        if delay_ms <= 0:
            self.queue_step()
        elif self._wake_ms < self._timer_ms:
            if self._wake_handle:
                self._wake_handle.cancel()
            self._timer_ms = self._wake_ms
            self._wake_handle = self._loop.call_later(ceil(delay_ms) / 1000, self._handle_timer)

    def _handle_timer(self) -> None:
        self._timer_ms = inf
        self._schedule_step()

    def _handle_exception(self, loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        if self.is_running and "exception" in context:
            self.is_running = False
            self._failure.set_exception(context["exception"])
        else:
            loop.default_exception_handler(context)

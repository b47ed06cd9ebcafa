"""Runs a site's own optimizer on a thread, so that a slow or hung one only makes the site miss rounds."""

import asyncio
import concurrent.futures
import logging
import queue
import threading
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from typing import Any, Final, NamedTuple

import numpy as np

from gridquorum.protocol.errors import ServiceError
from gridquorum.protocol.units import FloatArray
from gridquorum.site.agent import PlanPendingError
from gridquorum.site.live.optimizer import Optimizer, StepFunction
from gridquorum.site.stage import Stage

# The event loop waits this long for a result. After that it goes on, and is told when to ask again.
BLOCKING_WAIT_S: Final = 0.05
WARNING_DELAY_S: Final = 10.0
# A thread cannot be ended, so the agent then exits, and its supervisor restarts it.
CALL_TIMEOUT_S: Final = 300.0

_logger: Final = logging.getLogger(__name__)


class _Call(NamedTuple):
    function: Callable[..., Any]
    arguments: tuple[Any, ...]
    result: Future[Any]


class OptimizerThread:
    """An Optimizer whose methods raise PlanPendingError while it is busy. `on_idle` must repeat the call.

    An exception of the optimizer goes to the caller, or else to the event loop's exception handler.
    """

    def __init__(self, create_optimizer: Callable[[], Optimizer], on_idle: Callable[[], None]) -> None:
        self._on_idle, self._loop = on_idle, asyncio.get_running_loop()
        self._calls: queue.SimpleQueue[_Call] = queue.SimpleQueue()
        # The calls that the event loop has stopped waiting for, and the one of them that has just finished.
        self._background_count = 0
        self._finished: _Call | None = None
        # An executor's thread would keep the process from exiting.
        threading.Thread(target=self._run_calls, name="optimizer", daemon=True).start()
        loading = self._submit(create_optimizer)
        self._optimizer: Future[Optimizer] = loading.result
        self._continue_in_background(loading, "constructor")

    def start_solve(self, first_interval: int, lower_kw: FloatArray, upper_kw: FloatArray) -> StepFunction:
        step = self._call("start_solve", self._call_method, "start_solve", first_interval, lower_kw, upper_kw)
        return partial(self._call, "step function", step)

    def start_correction(
        self, first_interval: int, lower_kw: FloatArray, upper_kw: FloatArray, fraction: float
    ) -> StepFunction | None:
        """Return None if the optimizer lacks the method."""
        name = "start_correction"
        step = self._call(
            name, self._call_optional_method, name, first_interval, lower_kw, upper_kw, fraction
        )
        return step and partial(self._call, "step function", step)

    def start_stage(self, stage: Stage) -> bool:
        return bool(self._call("start_stage", self._call_optional_method, "start_stage", stage))

    def compute_fallback(self, first_interval: int) -> FloatArray:
        power_kw: FloatArray = self._call(
            "compute_fallback", self._call_method, "compute_fallback", first_interval
        )
        return power_kw

    def adopt_schedule(self, first_interval: int, power_kw: FloatArray) -> None:
        call = self._submit(self._call_method, "adopt_schedule", first_interval, power_kw)
        self._continue_in_background(call, "adopt_schedule")

    def _call_method(self, name: str, *arguments: Any) -> Any:
        return getattr(self._optimizer.result(), name)(*arguments)

    def _call_optional_method(self, name: str, *arguments: Any) -> Any:
        method = getattr(self._optimizer.result(), name, None)
        return method and method(*arguments)

    def _call(self, name: str, function: Callable[..., Any], *arguments: Any) -> Any:
        call = self._finished
        if call and call.function == function and all(map(np.array_equal, call.arguments, arguments)):
            return call.result.result()
        if not self._background_count:
            call = self._submit(function, *arguments)
            if concurrent.futures.wait([call.result], BLOCKING_WAIT_S).done:
                return call.result.result()
            self._continue_in_background(call, name)
        raise PlanPendingError

    def _submit(self, function: Callable[..., Any], *arguments: Any) -> _Call:
        self._calls.put(call := _Call(function, arguments, Future()))
        return call

    def _run_calls(self) -> None:
        while call := self._calls.get():
            # The optimizer may change its arguments, which identify the call.
            arguments = (item.copy() if isinstance(item, np.ndarray) else item for item in call.arguments)
            try:
                call.result.set_result(call.function(*arguments))
            except BaseException as error:
                call.result.set_exception(error)

    def _continue_in_background(self, call: _Call, name: str) -> None:
        problem = f"the optimizer's {name} has not returned for"
        timers = [
            self._loop.call_later(
                WARNING_DELAY_S, _logger.warning, "%s %g s; the site cannot bid", problem, WARNING_DELAY_S
            ),
            self._loop.call_later(CALL_TIMEOUT_S, _raise_error, f"{problem} {CALL_TIMEOUT_S:g} s"),
        ]
        self._background_count += 1
        asyncio.wrap_future(call.result).add_done_callback(partial(self._finish_call, call, timers))

    def _finish_call(
        self, call: _Call, timers: list[asyncio.TimerHandle], result: asyncio.Future[Any]
    ) -> None:
        for timer in timers:
            timer.cancel()
        result.result()
        self._background_count -= 1
        # The result is valid for this retry only, since a later solve has other inputs.
        self._finished = call
        self._on_idle()
        self._finished = None


def _raise_error(message: str) -> None:
    raise ServiceError(message)

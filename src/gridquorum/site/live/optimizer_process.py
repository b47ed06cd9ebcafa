"""Runs a site's own optimizer in a child process, where a hang in native code cannot hold the agent's GIL."""

import contextlib
import logging
import os
import pkgutil
import signal
import socket
import subprocess
import sys
import time
import traceback
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path
from typing import TYPE_CHECKING, Any, Final

import numpy as np

from gridquorum.common.bounded_map import BoundedMap
from gridquorum.common.runtime import set_parent_death_signal
from gridquorum.health.problems import Problem, ProblemCode
from gridquorum.protocol.errors import InputError, ServiceError
from gridquorum.protocol.units import FloatArray

if TYPE_CHECKING:
    from gridquorum.site.live.optimizer import Optimizer, StepFunction
    from gridquorum.site.stage import Stage

STALL_DELAY_S: Final = 10.0
EXIT_TIMEOUT_S: Final = 1.0
# The agent uses only the latest, but it may discard a result that comes late.
MAX_STEP_FUNCTION_COUNT: Final = 4


def load_optimizer(config_path: Path, name: str) -> "Optimizer":
    """`name` is "module:name" of a class or a function. The module may be beside the config file."""
    sys.path.append(str(config_path.parent.resolve()))
    try:
        create_optimizer = pkgutil.resolve_name(name)
    except (ImportError, AttributeError, ValueError) as error:
        raise InputError(f"{config_path}, `optimizer`: cannot load {name!r}: {error}") from error
    if not callable(create_optimizer):
        raise InputError(f"{config_path}, `optimizer`: {name!r} is not of the form module:name")
    optimizer: Optimizer = create_optimizer()
    # Otherwise the agent would stop only when it first needs the method, which may be during a solve.
    for method in ("start_solve", "compute_fallback", "adopt_schedule"):
        if not callable(getattr(optimizer, method, None)):
            raise InputError(f"{config_path}, `optimizer`: {name!r} has no method `{method}`")
    return optimizer


class OptimizerProcess:
    """An Optimizer whose methods block until the child has answered. Only one thread may call them.

    Create it on the main thread, since the child ends with the thread that started it.
    """

    def __init__(self) -> None:
        self._socket, child_socket = socket.socketpair()
        with child_socket:
            command = [sys.executable, "-P", "-m", __name__, str(child_socket.fileno())]
            self._process = subprocess.Popen(command, pass_fds=[child_socket.fileno()])
        self._connection = Connection(self._socket.dup().detach())
        # The call in progress, and the monotonic time of its start.
        self._running_call: tuple[str, float] | None = None

    def load_optimizer(self, config_path: Path, name: str) -> "OptimizerProcess":
        self._call("constructor", config_path, name)
        return self

    def start_solve(self, first_interval: int, lower_kw: FloatArray, upper_kw: FloatArray) -> "StepFunction":
        return partial(
            self._call, "step function", self._call("start_solve", first_interval, lower_kw, upper_kw)
        )

    def start_correction(self, *arguments: Any) -> "StepFunction | None":
        """Return None if the optimizer lacks the method."""
        number = self._call("start_correction", *arguments)
        return None if number is None else partial(self._call, "step function", number)

    def start_stage(self, stage: "Stage") -> bool:
        return bool(self._call("start_stage", stage))

    def compute_fallback(self, first_interval: int) -> FloatArray:
        return np.asarray(self._call("compute_fallback", first_interval))

    def adopt_schedule(self, first_interval: int, power_kw: FloatArray) -> None:
        self._call("adopt_schedule", first_interval, power_kw)

    def check_running(self) -> None:
        """Raise a ServiceError if the child has ended. Any thread may call this."""
        if self._process.poll() is not None:
            raise self._create_exit_error()

    def list_problems(self) -> list[Problem]:
        if (call := self._running_call) is None or time.monotonic() - call[1] < STALL_DELAY_S:
            return []
        cause = (
            f"the optimizer's {call[0]} has not returned for over {STALL_DELAY_S:g} s, so the site cannot bid"
        )
        return [Problem(ProblemCode.OPTIMIZER_STALLED, cause)]

    def close(self) -> None:
        """An idle child exits normally, so that the optimizer's exit handlers run."""
        with self._socket:
            self._socket.shutdown(socket.SHUT_WR)
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._process.wait(EXIT_TIMEOUT_S)
        self._process.kill()
        self._process.wait()

    def _call(self, name: str, *arguments: Any) -> Any:
        self._running_call = name, time.monotonic()
        try:
            self._connection.send((name, arguments))
            result = self._connection.recv()
        except (EOFError, OSError) as error:
            raise self._create_exit_error() from error
        self._running_call = None
        if isinstance(result, Exception):
            raise result
        return result

    def _create_exit_error(self) -> ServiceError:
        effect = f", so its {call[0]} failed" if (call := self._running_call) else ""
        return ServiceError(f"the optimizer's process has ended with status {self._process.wait()}{effect}")


class _CallHandler:
    """The child's side. A step function stays there, and the agent refers to it by a number."""

    def __init__(self) -> None:
        self._optimizer: Optimizer | None = None
        self._step_functions: BoundedMap[int, Any] = BoundedMap(MAX_STEP_FUNCTION_COUNT)
        self._step_function_count = 0

    def handle_call(self, name: str, arguments: tuple[Any, ...]) -> Any:
        if name == "constructor":
            self._optimizer = load_optimizer(*arguments)
            return None
        if name == "step function":
            return np.asarray(self._step_functions.get(arguments[0])(*arguments[1:]), np.float64)  # type: ignore[misc]
        method = getattr(self._optimizer, name, None)
        result = method and method(*arguments)
        if name == "compute_fallback":
            return np.asarray(result, np.float64)
        if name == "start_stage":
            return bool(result)
        if name == "adopt_schedule" or (name == "start_correction" and result is None):
            return None
        self._step_function_count += 1
        self._step_functions.put(self._step_function_count, result)
        return self._step_function_count


def _serve_calls(connection: Connection) -> None:
    set_parent_death_signal()
    # A terminal and systemd signal the whole group, and the agent must stop first.
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        previous_handler = signal.signal(signal_number, lambda *_: None)
        os.register_at_fork(after_in_child=partial(signal.signal, signal_number, previous_handler))
    logging.basicConfig(level=logging.INFO)
    handler = _CallHandler()
    with contextlib.suppress(EOFError, ConnectionError):
        while True:
            name, arguments = connection.recv()
            try:
                result = handler.handle_call(name, arguments)
            except InputError as error:
                result = InputError(str(error))
            except BaseException:
                result = ServiceError(f"the optimizer's {name} failed:\n{traceback.format_exc().rstrip()}")
            connection.send(result)


if __name__ == "__main__":
    _serve_calls(Connection(int(sys.argv[1])))

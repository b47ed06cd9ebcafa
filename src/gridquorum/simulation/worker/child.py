"""A forked process that cannot outlive its worker."""

import logging
import multiprocessing
import os
import signal
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Final

from gridquorum.common.runtime import set_parent_death_signal

REPORTED_LOG_LINE_COUNT: Final = 30


class Child:
    """Forking skips the imports, which dominate the start-up. The parent must have no threads."""

    def __init__(self, name: str, log_path: Path, run: Callable[[], None]) -> None:
        self._name, self._log_path = name, log_path
        self._process = multiprocessing.get_context("fork").Process(
            target=_run_child, args=(os.getpid(), log_path, run), name=name
        )
        self._process.start()
        self.sentinel = self._process.sentinel

    def send_signal(self, number: signal.Signals) -> None:
        """Return once a SIGKILL or a SIGSTOP has taken effect."""
        if (pid := self._process.pid) is None or not self._process.is_alive():
            return
        os.kill(pid, number)
        if number == signal.SIGKILL:
            self._process.join()
        elif number == signal.SIGSTOP:
            os.waitid(os.P_PID, pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def describe_exit(self) -> str:
        self._process.join()
        code = self._process.exitcode or 0
        cause = f"was ended by {signal.Signals(-code).name}" if code < 0 else f"exited with code {code}"
        lines = self._log_path.read_text(errors="replace").splitlines()[-REPORTED_LOG_LINE_COUNT:]
        return "\n".join([f"{self._name} {cause}; its log is {self._log_path}", *lines])


def end_with_parent(parent_pid: int) -> None:
    """Call in a new process. A stopped one cannot notice a closed connection, so the kernel has to end it."""
    set_parent_death_signal()
    if os.getppid() != parent_pid:
        os._exit(0)


def _run_child(parent_pid: int, log_path: Path, run: Callable[[], None]) -> None:
    end_with_parent(parent_pid)
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    with log_path.open("ab") as log:
        for stream in (sys.stdout, sys.stderr):
            os.dup2(log.fileno(), stream.fileno())
    log_format = "%(asctime)s %(levelname)s %(name)s: %(message)s"
    logging.basicConfig(level=os.environ.get("GRIDQUORUM_LOG_LEVEL", "INFO"), format=log_format)
    run()

"""The workers of a run: two on this machine, or those that join from others."""

import asyncio
import subprocess
import sys
from pathlib import Path
from typing import Final

from gridquorum.simulation import control
from gridquorum.simulation.control import Role, WorkerHello
from gridquorum.simulation.launcher.options import WorkerPlan
from gridquorum.simulation.launcher.remote import Remote

STOP_TIMEOUT_S: Final = 5.0
DIRECTORY_NAME_BY_ROLE: Final = {Role.VALIDATOR: "validators", Role.SITES: "sites"}

WorkerId = tuple[Role, str, str]


class Workers:
    def __init__(self, plan: WorkerPlan | None) -> None:
        self.is_local = plan is None
        self._expected_counts = {
            Role.VALIDATOR: plan.validator_worker_count if plan else 1,
            Role.SITES: plan.site_worker_count if plan else 1,
        }
        self._joined: dict[WorkerId, tuple[WorkerHello, Remote]] = {}
        self._processes: dict[Role, subprocess.Popen[bytes]] = {}

    @property
    def missing_count(self) -> int:
        return sum(self._expected_counts.values()) - len(self._joined)

    def start_local(self, port: int, output_directory: Path) -> None:
        # In their own sessions, so that Ctrl-C reaches only the launcher. They exit when its socket closes.
        for role, name in DIRECTORY_NAME_BY_ROLE.items():
            arguments = ["-m", "gridquorum.simulation.worker", role, str(port), str(output_directory / name)]
            self._processes[role] = subprocess.Popen(
                [sys.executable, "-P", *arguments], stdin=subprocess.DEVNULL, start_new_session=True
            )

    def find_exited_role(self) -> Role | None:
        return next((role for role, process in self._processes.items() if process.poll() is not None), None)

    def get_remote(self, hello: WorkerHello) -> Remote | None:
        """Return the connection with which the same worker joined before."""
        joined = self._joined.get(_get_id(hello))
        return joined[1] if joined else None

    def try_add(self, hello: WorkerHello, remote: Remote) -> bool:
        is_full = len(self.list_workers(hello.role)) == self._expected_counts[hello.role]
        if is_full and _get_id(hello) not in self._joined:
            return False
        self._joined[_get_id(hello)] = (hello, remote)
        return True

    def list_workers(self, role: Role) -> list[tuple[WorkerHello, Remote]]:
        """In the order of their host names, with host9 before host10."""
        workers = [worker for worker in self._joined.values() if worker[0].role == role]
        return sorted(workers, key=lambda worker: (len(worker[0].host), _get_id(worker[0])))

    async def stop(self) -> None:
        """Return once the local workers' processes have all ended."""
        if replies := [remote.request(control.Stop()) for _, remote in self._joined.values()]:
            await asyncio.wait(replies, timeout=STOP_TIMEOUT_S)
        for process in self._processes.values():
            process.kill()
            process.wait()


def _get_id(hello: WorkerHello) -> WorkerId:
    return hello.role, hello.host, hello.data_directory

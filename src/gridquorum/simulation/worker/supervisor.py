"""Starts, signals and watches one machine's validators or site hosts, as the launcher requests."""

import errno
import gc
import importlib
import shutil
import signal
import socket
import time
from collections.abc import Callable
from multiprocessing.connection import wait
from pathlib import Path
from typing import Final

from gridquorum.config.process_settings import count_cores
from gridquorum.network.clock import SystemClock
from gridquorum.protocol.errors import InputError
from gridquorum.simulation import control
from gridquorum.simulation.channel import READ_SIZE, Address, MessageReader, encode_frame
from gridquorum.simulation.control import Disk, Role
from gridquorum.simulation.errors import SimulationError
from gridquorum.simulation.worker.child import Child

LOOPBACK_HOST: Final = "127.0.0.1"
CONNECT_RETRY_DELAY_S: Final = 0.25
MAX_PORT: Final = 65_535

# Only the role's module is imported, so a validator never loads `site` or scipy.
_MODULE_BY_ROLE: Final = {
    Role.VALIDATOR: "gridquorum.simulation.worker.validator_host",
    Role.SITES: "gridquorum.simulation.worker.site_host",
}


class Worker:
    """Validators listen on ports from `first_port` upwards, or on ephemeral ports if it is 0."""

    def __init__(
        self, launcher: Address, role: Role, host: str, data_directory: Path, first_port: int
    ) -> None:
        self._launcher, self._role, self._host = launcher, role, host
        self._directory = data_directory.resolve()
        self._listen_host = host if host == LOOPBACK_HOST else "0.0.0.0"
        self._next_port = first_port
        self._messages = MessageReader()
        self._reservations: list[socket.socket] = []
        self._children: dict[int, Child] = {}
        self._host_module = importlib.import_module(_MODULE_BY_ROLE[role])
        # Collections in the children then skip the imported objects, and so do not copy their pages.
        gc.freeze()

    def run(self, connect_timeout_s: float) -> None:
        """Return when the launcher says so. No child survives the call."""
        self._directory.mkdir(parents=True, exist_ok=True)
        with self._connect(connect_timeout_s) as self._connection:
            try:
                self._send(control.WorkerHello(self._role, self._host, str(self._directory), count_cores()))
                while self._handle_next_input():
                    pass
            except (EOFError, ConnectionError) as error:
                raise SimulationError(f"the connection to the launcher was lost: {error}") from error
            finally:
                self._kill_children()

    def _connect(self, timeout_s: float) -> socket.socket:
        deadline_s = time.monotonic() + timeout_s
        while True:
            try:
                connection = socket.create_connection(self._launcher)
            except OSError as error:
                if time.monotonic() >= deadline_s:
                    host, port = self._launcher
                    raise SimulationError(f"no launcher answers at {host}:{port}: {error}") from error
                time.sleep(CONNECT_RETRY_DELAY_S)
            else:
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                return connection

    def _send(self, message: control.Message) -> None:
        self._connection.sendall(encode_frame(message))

    def _handle_next_input(self) -> bool:
        ready = wait([self._connection, *(child.sentinel for child in self._children.values())])
        for index, child in list(self._children.items()):
            if child.sentinel in ready:
                del self._children[index]
                self._send(control.ProcessExit(child.describe_exit()))
        if self._connection in ready:
            self._messages.add_bytes(self._connection.recv(READ_SIZE))
        while request := self._messages.take_message(control.WorkerRequest):
            self._answer_request(request)
            if isinstance(request, control.Stop):
                return False
        return True

    def _answer_request(self, request: control.WorkerRequest) -> None:
        try:
            result = self._handle_request(request)
        except (InputError, OSError) as error:
            self._send(control.ProcessExit(f"the {self._role} worker on {self._host} failed: {error}"))
            raise SimulationError(str(error)) from error
        self._send(control.Reply(SystemClock().get_monotonic_ms(), result))

    def _handle_request(self, request: control.WorkerRequest) -> control.Result:
        match request:
            case control.ReservePorts():
                return control.Ports(tuple(map(self._reserve_port, request.ports)))
            case control.StartValidator():
                directory = self._prepare_disk(request.index, request.disk)
                self._fork(request.index, directory.name, request, directory, self._listen_host)
            case control.StartSiteHost():
                name = f"site-host-{request.index:02}"
                self._fork(request.index, name, request, self._directory / "solves")
            case control.SignalValidator() if request.index in self._children:
                self._children[request.index].send_signal(signal.Signals[request.signal])
                if request.signal == control.Signal.KILL:
                    del self._children[request.index]
            case control.CopyDisk():
                # The copy of a stopped process's files is what a crash would have left.
                self._children[request.index].send_signal(signal.SIGSTOP)
                shutil.copytree(self._get_directory(request.index), self._get_copy_directory(request.index))
                self._children[request.index].send_signal(signal.SIGCONT)
            case control.WipeDisk():
                self._prepare_disk(request.index, Disk.WIPED)
            case control.Stop():
                self._kill_children()
        return None

    def _fork(self, index: int, name: str, *arguments: object) -> None:
        run_process: Callable[..., None] = self._host_module.run_process

        def run() -> None:
            self._connection.close()
            run_process(self._launcher, *arguments)

        self._children[index] = Child(name, self._directory / f"{name}.log", run)

    def _kill_children(self) -> None:
        while self._children:
            self._children.popitem()[1].send_signal(signal.SIGKILL)

    def _reserve_port(self, required_port: int) -> int:
        """Hold a port for the whole run, so that no other run takes it, even while its validator is down."""
        reservation = socket.socket()
        self._reservations.append(reservation)
        if required_port:
            # The interrupted run's connections are still in TIME_WAIT.
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reservation.bind((self._listen_host, required_port))
            return required_port
        while True:
            port = self._next_port
            self._next_port += port > 0
            try:
                reservation.bind((self._listen_host, port))
            except OSError as error:
                if error.errno != errno.EADDRINUSE or port in (0, MAX_PORT):
                    raise
            else:
                # Set after the bind, which was exclusive, so that the validator can share the port.
                reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                return int(reservation.getsockname()[1])

    def _get_directory(self, index: int) -> Path:
        return self._directory / f"validator-{index:02}"

    def _get_copy_directory(self, index: int) -> Path:
        return self._directory / f"rollback-copy-{index:02}"

    def _prepare_disk(self, index: int, disk: Disk) -> Path:
        directory = self._get_directory(index)
        if disk == Disk.INITIALIZED and directory.exists():
            raise InputError(f"{directory} holds an earlier run; remove it or choose another data directory")
        if disk in (Disk.WIPED, Disk.ROLLED_BACK) and directory.exists():
            shutil.rmtree(directory)
        if disk == Disk.ROLLED_BACK:
            shutil.copytree(self._get_copy_directory(index), directory)
        directory.mkdir(exist_ok=True)
        return directory

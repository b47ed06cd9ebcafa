"""A validator as an operator runs it: initialization, the status socket and the log of its health."""

import asyncio
import contextlib
import errno
import logging
import os
import socket
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Final

from gridquorum.config.assembly import check_genesis
from gridquorum.config.client_config import resolve_path
from gridquorum.config.durable_files import PRIVATE_MODE, copy_owner, create_file, replace_file
from gridquorum.config.genesis_file import format_fingerprint
from gridquorum.config.roster_file import encode_roster
from gridquorum.health.clock import CLOCK_FILE_NAME, BootClock, GuardedClock
from gridquorum.health.problems import Problem, ProblemLog
from gridquorum.health.status_socket import query_status, serve_status
from gridquorum.health.systemd import notify_ready
from gridquorum.protocol.encoding import MAX_COUNTER
from gridquorum.protocol.errors import InputError, SafetyError, ServiceError
from gridquorum.protocol.proofs import Proof
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.storage.disk import FileDisk
from gridquorum.storage.errors import StorageError
from gridquorum.storage.fail_stop_disk import FailStopDisk
from gridquorum.storage.manifest import read_manifest
from gridquorum.validator.hosting.config import ValidatorSetup
from gridquorum.validator.hosting.health import Health
from gridquorum.validator.hosting.process import ValidatorProcess, initialize_data_directory
from gridquorum.validator.hosting.restore_marker import (
    declare_restore,
    is_restore_declared,
    remove_restore_marker,
)
from gridquorum.validator.hosting.upgrade_watcher import (
    SwitchDue,
    UpgradeWatcher,
    has_switched,
    start_next_release,
)
from gridquorum.validator.upgrades.preparation import open_earlier_release

SAFETY_STOP_NAME: Final = "safety-stop"
ACCEPTED_HEIGHT_NAME: Final = "accepted-height"
LOSS_SUSPECTED_NAME: Final = "loss-suspected"
HEALTH_POLL_S: Final = 1.0

_FULL_DISK_REMEDY: Final = (
    "free space, for example with `gridquorum validator move-segments`, and start again"
)
_REMEDY_BY_ERRNO: Final = {
    errno.ENOSPC: _FULL_DISK_REMEDY,
    errno.EDQUOT: _FULL_DISK_REMEDY,
    errno.EAGAIN: "stop the other validator process first",
    errno.EACCES: "run as the user that owns the data directory",
    errno.EROFS: "mount the file system read-write, or add it to the unit's ReadWritePaths",
    errno.EIO: "check the kernel log and the disk; after replacing it, start with an empty data directory",
}

_logger = logging.getLogger(__name__)


@contextlib.contextmanager
def explain_storage_errors(data_directory: Path) -> Iterator[None]:
    try:
        yield
    except StorageError as error:
        cause = error.__cause__
        remedy = _REMEDY_BY_ERRNO.get(cause.errno or 0) if isinstance(cause, OSError) else None
        location = "" if str(data_directory) in str(error) else f"{data_directory}: "
        raise ServiceError(f"{location}{error}" + (f"; {remedy}" if remedy else "")) from error


def initialize_validator(
    setup: ValidatorSetup, has_read_seat: bool = False, handovers: Sequence[Proof] = ()
) -> bool:
    """A marker beside the key refuses a second initialization, after which lost votes would go unnoticed.

    With `has_read_seat`, a second call only writes the marker, and returns False.
    """
    check_genesis(resolve_path(setup.config_path, setup.config.genesis), setup.genesis)
    marker_path = setup.marker_path
    roster = encode_roster(setup.members, handovers) if setup.members.changes else b""
    if marker_path.exists() and has_read_seat:
        replace_file(marker_path, roster, PRIVATE_MODE)
        return False
    if marker_path.exists():
        raise InputError(
            f"{marker_path}: this validator was initialized before, and may have voted; "
            "use `gridquorum validator run`, which rejoins safely even with an empty data directory"
        )
    directories = (setup.data_directory, *setup.data_directory.parents)
    with explain_storage_errors(setup.data_directory):
        missing_count = sum(not os.path.exists(path) for path in directories)
        # These keep their owner, since `data_directory` may hold an owner key.
        existing_paths = set(setup.data_directory.rglob("*"))
        if not _is_initialized(setup):
            initialize_data_directory(setup.genesis, setup.data_directory)
    new_paths = set(setup.data_directory.rglob("*")) - existing_paths
    for path in (*new_paths, *directories[:missing_count]):
        copy_owner(directories[missing_count], path)
    create_file(marker_path, roster, PRIVATE_MODE)
    return True


def _is_initialized(setup: ValidatorSetup) -> bool:
    """True after an `init` that was killed before it wrote the marker. `run` alone sets no voting floor."""
    if not setup.data_directory.is_dir():
        return False
    disk = FailStopDisk(FileDisk(setup.data_directory, is_owner=False))
    manifest = read_manifest(disk, setup.genesis.fingerprint)
    return manifest is not None and manifest.voting_floor is not None


class _ServiceProcess(ValidatorProcess):
    """A validator's process on this machine's clock."""

    def __init__(self, setup: ValidatorSetup) -> None:
        directory, start_ms = setup.data_directory, setup.genesis.first_interval * INTERVAL_MS
        self.clock = GuardedClock(BootClock(), directory / CLOCK_FILE_NAME, start_ms)
        keys, members = (setup.signing_key, setup.tls_key), setup.members
        host, earlier = setup.listen_host, open_earlier_release(directory, setup.genesis)
        super().__init__(
            setup.genesis,
            setup.index,
            *keys,
            directory,
            self.clock,
            host,
            members,
            earlier,
            setup.read_handovers(),
        )
        if self.clock.district_skew_ms is not None:
            self.node.clock.restore_skew(self.clock.district_skew_ms)
        self.upgrades = UpgradeWatcher(self.node, self.port_probe, directory)

    def save_clock(self) -> None:
        if (skew_ms := self.health.get_clock_skew_ms()) is not None:
            self.clock.set_district_skew(skew_ms)
        try:
            self.clock.save_state()
        except OSError as error:
            raise StorageError(f"cannot write {CLOCK_FILE_NAME}: {error.strerror}") from error

    def list_problems(self) -> list[Problem]:
        clock_problems = self.clock.find_problems(self.health.get_clock_skew_ms())
        return self.upgrades.list_problems() + super().list_problems() + clock_problems


class ValidatorService:
    def __init__(self, setup: ValidatorSetup) -> None:
        self.setup = setup
        self.process = _ServiceProcess(setup)
        self._suspicion_path = setup.data_directory / LOSS_SUSPECTED_NAME
        self.process.node.joint_recovery.is_loss_suspected = self._suspicion_path.exists()
        if is_restore_declared(setup.data_directory):
            _logger.warning("the data directory was restored, and may lack later votes; rejoining")
            self.process.node.recovery.set_voting_floor(None)
        remove_restore_marker(setup.data_directory)
        self._read_consent()

    def assess_health(self) -> Health:
        # The seat has another name before a successor has caught up, and after a replacement.
        return self.process.health.describe_health(self.setup.card.name, self.process.list_problems())

    async def run(self) -> None:
        """Run until cancelled."""
        setup = self.setup
        card, district = setup.card, format_fingerprint(setup.genesis.fingerprint)
        _logger.info(
            "%s of district %s starts at height %d", card.name, district, self.process.node.chain.height
        )
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(serve_status(setup.data_directory, self.assess_health))
                tasks.create_task(self._monitor_health())
                tasks.create_task(self.process.upgrades.probe_peers())
                tasks.create_task(self.process.upgrades.await_switch())
                await self._run_process()
        except ExceptionGroup as group:
            raise group.exceptions[0] from group.exceptions[0].__cause__

    async def _run_process(self) -> None:
        try:
            await self.process.run()
        except OSError as error:
            if error.errno == errno.EADDRINUSE:
                remedy = "the port is in use; stop the process that `ss -ltnp` shows on it"
            elif error.errno == errno.EADDRNOTAVAIL or isinstance(error, socket.gaierror):
                remedy = "this machine has no such address; correct `listen_host`"
            else:
                raise
            host, port = self.setup.listen_host or "*", self.setup.card.port
            raise ServiceError(f"cannot listen on {host} port {port}: {remedy}") from error

    def _read_consent(self) -> None:
        """It covers one height only."""
        path, node = self.setup.data_directory / ACCEPTED_HEIGHT_NAME, self.process.node
        height = None
        with contextlib.suppress(FileNotFoundError, ValueError):
            height = int(path.read_text())
        if height is not None and not node.chain.height <= height <= MAX_COUNTER:
            path.unlink()
            height = None
        node.loss_recovery.accepted_height = height

    def _save_suspicion(self) -> None:
        """After a restart, no peer may be left that remembers the possible loss."""
        try:
            if not self.process.node.joint_recovery.is_loss_suspected:
                self._suspicion_path.unlink(missing_ok=True)
            elif not self._suspicion_path.exists():
                create_file(self._suspicion_path, b"", PRIVATE_MODE)
        except OSError as error:
            raise StorageError(f"cannot write {LOSS_SUSPECTED_NAME}: {error.strerror}") from error

    async def _monitor_health(self) -> None:
        process, log = self.process, ProblemLog(_logger)
        await process.is_listening.wait()
        process.save_clock()
        notify_ready()
        previous: Health | None = None
        while True:
            await asyncio.sleep(HEALTH_POLL_S)
            node = process.node
            process.clock.confirm_wall_clock(node.clock.list_peer_clocks_ms(), node.committee.max_faulty + 1)
            process.save_clock()
            self._read_consent()
            self._save_suspicion()
            if node.store.is_log_overwritten() and declare_restore(self.setup.data_directory):
                _logger.warning(
                    "the log was overwritten or removed; restart the validator, which then rejoins"
                )
            problems = process.list_problems()
            health = process.health.describe_health(self.setup.card.name, problems)
            log.log_changes(problems, height=health.height)
            _log_events(health, previous)
            previous = health


def _log_events(health: Health, previous: Health | None) -> None:
    extra = {"height": health.height}
    if not health.problems and (previous is None or previous.problems):
        _logger.info("healthy, with %d peers", health.connected_peer_count, extra=extra)
    if (solve := health.schedule_solve) and (previous is None or solve != previous.schedule_solve):
        _logger.info("the schedule of solve %d is in force", solve, extra={**extra, "solve": solve})
    for name in set(health.duplicated_validators).difference(
        previous.duplicated_validators if previous else ()
    ):
        _logger.warning(
            "the key of %s is in use in two processes; tell its owner to stop one", name, extra=extra
        )


async def run_validator(setup: ValidatorSetup) -> None:
    """After a SafetyError, a file keeps the validator from voting again, also after a reboot."""
    stop_path = setup.data_directory / SAFETY_STOP_NAME
    if stop_path.exists():
        raise SafetyError(_describe_safety_stop(stop_path))
    if has_switched(setup.data_directory):
        start_next_release(setup.data_directory)
    try:
        with explain_storage_errors(setup.data_directory):
            await ValidatorService(setup).run()
    except SwitchDue:
        start_next_release(setup.data_directory)
    except SafetyError as error:
        try:
            create_file(stop_path, str(error).encode(), PRIVATE_MODE)
        except OSError:
            # A full disk usually takes an empty file. The exit code prevents a restart in any case.
            with contextlib.suppress(OSError):
                stop_path.touch(PRIVATE_MODE)
        raise SafetyError(_describe_safety_stop(stop_path, str(error))) from error


def _describe_safety_stop(stop_path: Path, cause: str = "") -> str:
    cause = cause or stop_path.read_text() or "of a fault that its log names"
    return (
        f"stopped because {cause}; keep the data directory, compare the validators' ledgers "
        f"with `gridquorum audit`, and remove {stop_path} once the cause is gone"
    )


def accept_recovery(data_directory: Path, height: int) -> None:
    """Let the running validator sign the recovery from `height`."""
    health = query_health(data_directory)
    if health.recovery_height is None:
        raise InputError(f"{health.name} does not report `loss_possible`, so it has nothing to recover from")
    if height != health.recovery_height:
        raise InputError(
            f"--height is {height}, but the latest block here has height {health.recovery_height}; "
            "wait until all validators are connected and report one height"
        )
    replace_file(data_directory / ACCEPTED_HEIGHT_NAME, b"%d\n" % height, PRIVATE_MODE)


def query_health(data_directory: Path) -> Health:
    try:
        return query_status(data_directory, Health, "validator")
    except ServiceError as error:
        stop_path = data_directory / SAFETY_STOP_NAME
        if os.path.exists(stop_path):
            raise ServiceError(_describe_safety_stop(stop_path)) from error
        raise

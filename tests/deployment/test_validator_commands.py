import asyncio
import errno
import os
import shutil
import socket
import subprocess
import sys
from contextlib import ExitStack, closing
from pathlib import Path
from unittest import mock

import pytest

from gridquorum.config.cards import read_card_file
from gridquorum.config.durable_files import PRIVATE_MODE, replace_file
from gridquorum.health import clock
from gridquorum.network import SystemClock
from gridquorum.protocol.changes import AppliedChange, SeatReplacement
from gridquorum.protocol.errors import InputError, SafetyError, ServiceError
from gridquorum.protocol.members import Members
from gridquorum.storage import disk
from gridquorum.storage.store import Store
from gridquorum.validator.hosting import service
from gridquorum.validator.hosting.config import ValidatorSetup, load_validator_setup
from gridquorum.validator.node import Node
from tests.deployment.founders import VALIDATOR_CONFIG, run_command
from tests.deployment.processes import TIMEOUT_S, Service, wait_until
from tests.storage.builders import SMALL_LIMITS, run_rounds


@pytest.fixture
def config(root):
    return root / "validator-0" / "validator.toml"


def test_second_init_is_refused_after_a_lost_disk(config):
    run_command("validator", "init", config)
    shutil.rmtree(config.parent / "data")
    assert "may have voted" in run_command("validator", "init", config, exit_code=2)


def test_init_that_was_killed_before_its_marker_can_be_repeated(config):
    run_command("validator", "init", config)
    (marker_path := load_validator_setup(config).marker_path).unlink()
    run_command("validator", "init", config)
    assert marker_path.exists()


@pytest.mark.parametrize(
    ("is_latest", "options", "may_vote"),
    [(True, (), True), (True, ("--seat-only",), False), (False, (), False)],
)
def test_successor_without_a_marker_votes_at_once_only_if_it_is_new(
    root, config, monkeypatch, is_latest, options, may_vote
):
    genesis, changes = load_validator_setup(config).genesis, []
    for seat in range(2):
        directory = root / f"successor-{seat}"
        run_command("card", "validator", directory, "--name", directory.name, "--host", "127.0.0.1")
        (directory / "validator.toml").write_text(VALIDATOR_CONFIG)
        card = read_card_file(next(directory.glob("*.card")))
        changes.append(
            AppliedChange(seat + 1, 0, SeatReplacement(seat, genesis.validators[seat].signing_key, card))
        )
    monkeypatch.setattr("gridquorum.cli.validator._read_seat", lambda *_: (Members(genesis, changes), ()))
    config = root / f"successor-{int(is_latest)}" / "validator.toml"
    run_command("validator", "init", config, "--owner-key", config.parent / "owner.key", *options)
    assert service._is_initialized(load_validator_setup(config)) == may_vote
    load_validator_setup(config).marker_path.unlink()
    with pytest.raises(InputError, match="--seat-only"):
        load_validator_setup(config)


def test_wrong_keys_are_named(root, config):
    run_command("card", "validator", root / "stranger", "--name", "x", "--host", "127.0.0.1")
    for name, expected in (
        ("signing.key", "no validator of district"),
        ("tls.key", "not the key on the card"),
    ):
        config.write_text(VALIDATOR_CONFIG.replace(f'"{name}', f'"../stranger/{name}'))
        assert expected in run_command("validator", "init", config, exit_code=2)


def test_port_in_use_and_locked_directory(config):
    setup = load_validator_setup(config)
    with (
        socket.create_server(("127.0.0.1", setup.genesis.validators[0].port)),
        closing(disk.FileDisk(config.parent / "other")),
    ):
        with pytest.raises(ServiceError, match="the port is in use"):
            asyncio.run(service.run_validator(setup))
        config.write_text(VALIDATOR_CONFIG.replace('"data"', '"other"'))
        with pytest.raises(ServiceError, match="another process uses it; stop the other validator"):
            asyncio.run(service.run_validator(load_validator_setup(config)))


@pytest.mark.parametrize(
    ("code", "expected"), [(errno.ENOSPC, "disk is full; free space"), (errno.EIO, "kernel log")]
)
def test_failed_sync_names_its_cure(config, monkeypatch, code, expected):
    def fail_sync(descriptor):
        raise OSError(code, os.strerror(code))

    monkeypatch.setattr(disk, "_sync_data", fail_sync)
    assert expected in run_command("validator", "init", config, exit_code=1)


def test_only_the_skewed_validator_is_told_to_fix_its_clock(root, monkeypatch):
    class FastClock(SystemClock):
        def get_time_ms(self):
            return super().get_time_ms() + 3_600_000

    async def collect_problems():
        services = []
        for index in range(4):
            setup = load_validator_setup(root / f"validator-{index}" / "validator.toml")
            service.initialize_validator(setup)
            monkeypatch.setattr(service, "BootClock", FastClock if index == 3 else SystemClock)
            services.append(service.ValidatorService(setup))
        tasks = [asyncio.create_task(item.run()) for item in services]
        async with asyncio.timeout(TIMEOUT_S):
            while any(
                (healths := [item.assess_health() for item in services])[i].clock_offset_ms is None
                for i in range(4)
            ):
                await asyncio.sleep(0.05)
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
        return [health.problems for health in healths]

    problems = asyncio.run(collect_problems())
    assert ["clock_skew" in item for item in problems] == [False, False, False, True]
    assert "ahead of" in problems[3]["clock_skew"]


def test_lone_validator_reports_and_loads_no_solver(config):
    assert "no validator runs" in run_command("validator", "status", config, exit_code=1)
    script = (
        "import atexit, sys; from gridquorum.cli.main import app; "
        "atexit.register(lambda: print(*sys.modules)); app()"
    )
    command = [sys.executable, "-c", script, "validator", "run", config]
    with ExitStack() as stack:
        process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        stack.callback(process.kill)
        output = wait_until(
            lambda: "leader" in (text := run_command("validator", "status", config, exit_code=1)) and text
        )
        process.terminate()
        modules = set(process.stdout.read().split())
        assert process.wait() == 0
    assert "no_quorum: only 0 other validators" in output
    assert "rejoining:" in output
    assert "gridquorum.validator.node" in modules
    assert not modules & {"scipy", "piqp", "gridquorum.site", "gridquorum.simulation"}


def test_invalid_config_is_logged_as_json(config):
    config.write_text(VALIDATOR_CONFIG.replace("listen_host", "listen"))
    validator = Service("validator", config.parent)
    validator.start()
    assert validator.process.wait(TIMEOUT_S) == 2
    [line] = validator.read_log()
    assert line["level"] == "error"
    assert "did you mean 'listen_host'" in line["message"]


def test_validator_with_a_loopback_card_listens_only_there(config):
    config.write_text(VALIDATOR_CONFIG.replace('listen_host = "127.0.0.1"', ""))
    run_command("validator", "init", config)
    port = load_validator_setup(config).card.port
    validator = Service("validator", config.parent)
    validator.start()
    try:
        wait_until(lambda: is_listening("127.0.0.1", port))
        assert not is_listening("127.0.0.2", port)
    finally:
        validator.kill()


def is_listening(host, port):
    with socket.socket() as connection:
        return connection.connect_ex((host, port)) == 0


@pytest.mark.parametrize(
    ("card_host", "listen_host", "expected_host"),
    [
        ("::1", None, "::1"),
        ("validator.example", None, ""),
        ("192.0.2.1", None, ""),
        ("127.0.0.1", "", ""),
        ("192.0.2.1", "127.0.0.1", "127.0.0.1"),
    ],
)
def test_listen_host_follows_the_config_and_else_the_card(config, card_host, listen_host, expected_host):
    line = "" if listen_host is None else f'listen_host = "{listen_host}"'
    config.write_text(VALIDATOR_CONFIG.replace('listen_host = "127.0.0.1"', line))
    with mock.patch.object(ValidatorSetup, "card", mock.Mock(host=card_host)):
        assert load_validator_setup(config).listen_host == expected_host


def test_segments_move_away_and_back(root, config):
    setup = load_validator_setup(config)
    with closing(disk.FileDisk(setup.data_directory)) as data_disk:
        run_rounds(Store.create(data_disk, setup.genesis.fingerprint, SMALL_LIMITS), 18)
        assert "in 4 segments; 0 more" in run_command("validator", "disk", config)
        output = run_command("validator", "move-segments", config, root / "cold", "--below-height", 10)
        assert output == "Moved 2 segments, heights 1 to 8\n"
        output = run_command("validator", "disk", config)
        assert "in 2 segments; 2 more" in output
        assert "a day, full in" in output
        assert "Restored 2 segments" in run_command("validator", "restore-segments", config, root / "cold")
        assert "in 4 segments; 0 more" in run_command("validator", "disk", config)


def test_read_with_a_signing_key_asks_for_the_owner_key(root):
    output = run_command("read", "prices", root / "validator-0/validator.toml", exit_code=2)
    assert "signing.key: only `validator run` uses a signing key; pass --key with owner.key" in output


@pytest.mark.parametrize("is_disk_full", [False, True])
def test_validator_that_saw_a_fork_stays_stopped(config, monkeypatch, is_disk_full):
    def see_fork(node):
        raise SafetyError("the block finalized in view 7 is on a fork")

    run_command("validator", "init", config)
    with monkeypatch.context() as patch:
        patch.setattr(Node, "step", see_fork)
        if is_disk_full:
            patch.setattr(service, "create_file", mock.Mock(side_effect=OSError(errno.ENOSPC, "full")))
        with pytest.raises(SafetyError, match="view 7 is on a fork"):
            asyncio.run(service.run_validator(load_validator_setup(config)))
    validator = Service("validator", config.parent)
    validator.start()
    assert validator.process.wait(TIMEOUT_S) == 3
    cause = "a fault that its log names" if is_disk_full else "view 7 is on a fork"
    assert cause in validator.read_log()[-1]["message"]
    assert "safety-stop" in run_command("validator", "status", config, exit_code=1)
    for unit in (Path(__file__).parents[2] / "deploy/systemd").glob("*.service"):
        assert "RestartPreventExitStatus=2 3\n" in unit.read_text()


def test_failed_write_of_the_clock_file_is_one_message(config, monkeypatch):
    def fail_write(*_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    run_command("validator", "init", config)
    monkeypatch.setattr(clock, "replace_file", fail_write)
    with pytest.raises(ServiceError, match=r"cannot write clock\.json: No space left on device; free space"):
        asyncio.run(service.run_validator(load_validator_setup(config)))


@pytest.mark.parametrize("command", [("restore-segments",), ("move-segments", "--below-height", 1)])
def test_segments_are_changed_only_by_the_owner_of_the_data_directory(root, config, monkeypatch, command):
    run_command("validator", "init", config)
    monkeypatch.setattr(os, "geteuid", lambda: os.getuid() + 1)
    assert "the user that owns" in run_command("validator", *command, config, root / "cold", exit_code=2)


@pytest.mark.parametrize("exists", [False, True])
def test_file_that_root_stores_stays_readable_for_its_service(tmp_path, exists):
    if os.geteuid() != 0:
        pytest.skip("needs root")
    path = tmp_path / "marker"
    if exists:
        path.touch()
    os.chown(path if exists else tmp_path, 1234, 1235)
    replace_file(path, b"seat", PRIVATE_MODE)
    assert (path.stat().st_uid, path.stat().st_gid) == (1234, 1235)


def test_damaged_record_of_an_upgrade_names_its_remedy(config, caplog):
    run_command("validator", "init", config)
    (config.parent / "data" / "upgrade.json").touch()
    run_command("validator", "run", config, exit_code=2)
    assert "remove the file" in caplog.text


def test_root_that_may_not_change_owners_still_stores_a_file(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "geteuid", lambda: 0)
    monkeypatch.setattr(os, "chown", mock.Mock(side_effect=OSError(errno.EINVAL, "Invalid argument")))
    replace_file(tmp_path / "marker", b"seat", PRIVATE_MODE)
    assert (tmp_path / "marker").read_bytes() == b"seat"


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_keys_and_data_that_root_creates_belong_to_the_service_except_the_owner_key(config):
    directory = config.parent
    os.chown(directory, 1234, 1235)
    old_paths = set(directory.rglob("*"))
    run_command("card", "validator", directory / "next", "--name", "x", "--host", "127.0.0.1")
    run_command("validator", "init", config)
    new_paths = set(directory.rglob("*")) - old_paths
    assert [path.name for path in new_paths if path.stat().st_uid != 1234] == ["owner.key"]


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_init_by_root_keeps_the_owner_of_existing_files_in_the_data_directory(config):
    (directory := config.parent / "data").mkdir()
    os.chown(directory, 1234, 1235)
    (directory / "owner.key").touch()
    run_command("validator", "init", config)
    assert [path.name for path in directory.rglob("*") if path.stat().st_uid != 1234] == ["owner.key"]

"""A validator treats its votes as lost if its data directory is a copy, and only then."""

import os
import shutil
import subprocess
import time
from itertools import count
from pathlib import Path
from stat import ST_CTIME, ST_MTIME

import pytest

from gridquorum.validator.hosting import copy_detection, inode_witness
from gridquorum.validator.hosting.copy_detection import (
    MARKER_NAME,
    OFFSET_TOLERANCE_S,
    is_directory_copied,
    update_marker,
)
from tests.deployment.test_loss_suspicion import open_service, poll_health
from tests.known_bugs import mark_known_bug

RESTORE_COMMANDS = [
    "rm -r data && cp -R backup data",
    "rm -r data && cp -a backup data",
    "cp -a backup/. data",
    "cp -R backup/. data",
    "rm -r data && cp -al backup data",
    # The documented step after the rollback of a snapshot.
    "touch data/last-run",
    "touch data/last-run && chmod -R go-rwx data",
]
VOTE_PRESERVING_COMMANDS = [
    "mv data moved && mv moved data",
    "cp -al data staging && rm -r staging",
    "chmod -R go-rwx data",
    'chown -R "$(id -u)" data',
]


@pytest.mark.parametrize("command", [*RESTORE_COMMANDS, *VOTE_PRESERVING_COMMANDS])
def test_restored_validator_needs_consent_beside_restored_peers(root, command):
    directory, is_restored = root / "validator-0", command in RESTORE_COMMANDS
    with open_service(root, [1, 2, 3]) as service:
        service.process.node.recovery.set_voting_floor(0)
    shutil.copytree(directory / "data", directory / "backup")
    time.sleep(1.1 * OFFSET_TOLERANCE_S)
    subprocess.run(command, shell=True, cwd=directory, check=True)
    # The first start renews the marker.
    for _ in range(2):
        with open_service(root, [1]) as service:
            assert service.process.node.recovery.has_lost_votes == is_restored
            assert ("loss_possible" in service.assess_health().problems) == is_restored


@pytest.mark.parametrize("stalled_call_index", range(3))
def test_stall_during_the_update_of_the_marker_is_no_copy(tmp_path, monkeypatch, stalled_call_index):
    update_marker(tmp_path)
    delays_s = [0] * stalled_call_index + [1.1 * OFFSET_TOLERANCE_S]

    def set_times(*arguments, utime=os.utime, **options):
        time.sleep(delays_s.pop(0) if delays_s else 0)
        utime(*arguments, **options)

    monkeypatch.setattr(os, "utime", set_times)
    update_marker(tmp_path)
    assert not delays_s and not is_directory_copied(tmp_path)
    time.sleep(1.1 * OFFSET_TOLERANCE_S)
    os.link(tmp_path / MARKER_NAME, tmp_path / "link")
    assert not is_directory_copied(tmp_path)


def test_restore_that_only_resets_the_times_of_empty_files_is_detected(root):
    """Programs that compare contents, such as `rsync --checksum`, neither replace nor truncate those."""
    with open_service(root, [1, 2, 3]) as service:
        service.process.node.recovery.set_voting_floor(0)
        statuses = {path: path.stat() for path in service.setup.data_directory.glob("last-run*")}
        time.sleep(1.1 * OFFSET_TOLERANCE_S)
        poll_health(service)
    for path, status in statuses.items():
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    with open_service(root, [1, 2, 3]) as service:
        assert service.process.node.recovery.has_lost_votes


def test_mode_change_beside_a_running_validator_is_no_copy(root):
    with open_service(root, [1, 2, 3]) as service:
        service.process.node.recovery.set_voting_floor(0)
        time.sleep(1.1 * OFFSET_TOLERANCE_S)
        subprocess.run(["chmod", "-R", "g+r", service.setup.data_directory], check=True)
        poll_health(service)
    with open_service(root, [1, 2, 3]) as service:
        assert not service.process.node.recovery.has_lost_votes


@pytest.mark.parametrize(
    "command",
    [
        "mv data old && cp -R backup data",
        "rm -r data && cp -R backup data",
        "cp -R backup/. data",
        "cp -a backup/. data",
        "rm -r data/* && cp -a backup/. data",
    ],
)
def test_restore_beside_a_running_validator_is_detected(root, command):
    directory = root / "validator-0"
    with open_service(root, [1, 2, 3]) as service:
        service.process.node.recovery.set_voting_floor(0)
        shutil.copytree(directory / "data", directory / "backup")
        # More than a tick of the file system's clock.
        time.sleep(0.05)
        poll_health(service)
        subprocess.run(command, shell=True, cwd=directory, check=True)
        poll_health(service)
        poll_health(service)
    with open_service(root, [1, 2, 3]) as service:
        assert service.process.node.recovery.has_lost_votes


@pytest.mark.parametrize("is_refresh", [False, True])
@pytest.mark.parametrize("has_fallocate", [False, True])
def test_fresh_backup_that_is_renamed_into_place_is_detected(
    tmp_path, monkeypatch, has_fallocate, is_refresh
):
    """Such a backup's ctimes are within the tolerance, as those of every backup of a running validator."""
    if not has_fallocate:
        monkeypatch.setattr(inode_witness._libc, "fallocate64", lambda *_: -1)
    (data := tmp_path / "data").mkdir()
    # A stall of this test must not reveal the copy by its ctimes.
    monkeypatch.setattr(copy_detection, "OFFSET_TOLERANCE_S", 50.0)
    for _ in range(1 + is_refresh):
        # More than a tick of the file system's clock.
        time.sleep(0.05)
        update_marker(data)
        time.sleep(0.05)
        subprocess.run(["cp", "-a", "data/.", "backup"], cwd=tmp_path, check=True)
    assert not is_directory_copied(data)
    shutil.rmtree(data)
    assert is_directory_copied((tmp_path / "backup").rename(data))


@pytest.mark.parametrize("restore_command", ["mv backup data", "cp -al backup data"])
@pytest.mark.parametrize("copy_options", ["-a", "-al", "-Rl"])
@pytest.mark.parametrize("missing_functions", [(), ("fallocate64",), ("fallocate64", "statx")])
def test_backup_that_is_swapped_in_after_later_updates_is_detected(
    tmp_path, monkeypatch, missing_functions, copy_options, restore_command
):
    """A backup by hard links shares the marker, so the validator keeps that current in both directories."""
    for name in missing_functions:
        monkeypatch.setattr(inode_witness._libc, name, lambda *_: -1)
    (data := tmp_path / "data").mkdir()
    update_marker(data)
    # More than a tick of the file system's clock.
    time.sleep(0.05)
    subprocess.run(["cp", copy_options, "data", "backup"], cwd=tmp_path, check=True)
    update_marker(data)
    assert not is_directory_copied(data)
    subprocess.run(f"mv data old && {restore_command}", shell=True, cwd=tmp_path, check=True)
    assert is_directory_copied(data)
    update_marker(data)
    assert not is_directory_copied(data)


@mark_known_bug("a valid witness overrides the directories' times, and hard links share it")
@pytest.mark.parametrize("copy_options", ["-al", "-Rl"])
def test_backup_by_hard_links_without_a_later_update_is_detected(tmp_path, monkeypatch, copy_options):
    """The validator crashed within a second of the backup."""
    # A stall of this test must not invalidate the witness.
    monkeypatch.setattr(copy_detection, "OFFSET_TOLERANCE_S", 50.0)
    (data := tmp_path / "data").mkdir()
    update_marker(data)
    # More than a tick of the file system's clock.
    time.sleep(0.05)
    subprocess.run(["cp", copy_options, "data", "backup"], cwd=tmp_path, check=True)
    shutil.rmtree(data)
    assert is_directory_copied((tmp_path / "backup").rename(data))


@mark_known_bug("a backup from the clock tick of the first update has the times of the original")
def test_backup_from_the_first_second_is_detected_with_coarse_times(tmp_path, monkeypatch):
    """The file system stores whole seconds, and has neither `fallocate` nor birth times."""

    def read_coarse_status(path, read=Path.stat, **options):
        status = read(path, **options)
        times_ns = {"st_mtime_ns": status[ST_MTIME] * 10**9, "st_ctime_ns": status[ST_CTIME] * 10**9}
        return os.stat_result(tuple(status), times_ns | {"st_blocks": 0})

    monkeypatch.setattr(inode_witness._libc, "statx", lambda *_: -1)
    monkeypatch.setattr(Path, "stat", read_coarse_status)
    for index in count():
        (data := tmp_path / f"data-{index}").mkdir()
        start_s = data.stat().st_ctime
        update_marker(data)
        backup = shutil.copytree(data, tmp_path / f"backup-{index}")
        if backup.stat().st_ctime == start_s:
            break
    shutil.rmtree(data)
    assert is_directory_copied(backup.rename(data))


@mark_known_bug("without a witness, nothing distinguishes a restore from another change of all ctimes")
@pytest.mark.parametrize("command", ["chmod -R go-rwx data", "tar --atime-preserve -cf backup.tar data"])
def test_change_of_all_ctimes_without_a_witness_is_no_copy(tmp_path, monkeypatch, command):
    monkeypatch.setattr(inode_witness._libc, "fallocate64", lambda *_: -1)
    (data := tmp_path / "data").mkdir()
    update_marker(data)
    time.sleep(1.1 * OFFSET_TOLERANCE_S)
    subprocess.run(command, shell=True, cwd=tmp_path, check=True)
    assert not is_directory_copied(data)


def test_hard_link_after_a_power_loss_that_kept_only_the_marker_is_no_copy(tmp_path):
    """btrfs replays the later update of a marker that had a hard link, but not that of the directory."""
    update_marker(tmp_path)
    # More than a tick of the file system's clock.
    time.sleep(0.05)
    copy_detection._set_mtime(tmp_path / MARKER_NAME, None)
    (tmp_path / inode_witness.WITNESS_NAME).unlink()
    time.sleep(1.1 * OFFSET_TOLERANCE_S)
    os.link(tmp_path / MARKER_NAME, tmp_path / "link")
    assert not is_directory_copied(tmp_path)
    (tmp_path / MARKER_NAME).touch()
    assert is_directory_copied(tmp_path)


def test_failed_allocation_is_no_copy(tmp_path, monkeypatch):
    """As on a full disk, or on a file system without `fallocate`."""
    update_marker(tmp_path)
    time.sleep(0.05)
    monkeypatch.setattr(inode_witness._libc, "fallocate64", lambda *_: -1)
    for _ in range(2):
        update_marker(tmp_path)
        assert not is_directory_copied(tmp_path)


@pytest.mark.parametrize("call_index", range(6))
def test_crash_during_the_first_update_of_the_marker_is_no_copy(tmp_path, monkeypatch, call_index):
    def set_times(path, *arguments, utime=os.utime, **options):
        if path != tmp_path and next(call_indexes) == call_index:
            raise KeyboardInterrupt
        utime(path, *arguments, **options)

    call_indexes = count()
    # A valid witness would override the other markers.
    monkeypatch.setattr(inode_witness._libc, "fallocate64", lambda *_: -1)
    monkeypatch.setattr(os, "utime", set_times)
    with pytest.raises(KeyboardInterrupt):
        for _ in range(2):
            update_marker(tmp_path)
    assert not is_directory_copied(tmp_path)


def test_crash_between_the_witness_and_the_marker_is_no_copy(tmp_path):
    update_marker(tmp_path)
    time.sleep(0.05)
    inode_witness.replace_witness(tmp_path)
    assert not is_directory_copied(tmp_path)


@pytest.mark.parametrize("update_count", [1, 2])
@pytest.mark.parametrize("witness_state", ["later", "zero_birth_time", "absent"])
def test_power_loss_that_damages_the_witness_is_no_copy(tmp_path, monkeypatch, witness_state, update_count):
    """btrfs replays a new witness without its blocks, but not the marker's new mtime."""

    def replace_witness_slowly(directory):
        inode_witness.replace_witness(directory)
        # More than a tick of the file system's clock.
        time.sleep(0.05)

    def read_birth_time_ns(path, read=inode_witness.read_birth_time_ns):
        return 0 if path.name == inode_witness.WITNESS_NAME else read(path)

    monkeypatch.setattr(copy_detection, "replace_witness", replace_witness_slowly)
    for _ in range(update_count):
        update_marker(tmp_path)
    (path := tmp_path / inode_witness.WITNESS_NAME).unlink()
    if witness_state != "absent":
        path.touch()
    if witness_state == "zero_birth_time":
        monkeypatch.setattr(inode_witness, "read_birth_time_ns", read_birth_time_ns)
    assert not is_directory_copied(tmp_path)

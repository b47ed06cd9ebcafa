import contextlib
import os
import signal
import subprocess

import pytest

from gridquorum.protocol.units import MINUTE_MS
from gridquorum.simulation.events import ValidatorFault
from gridquorum.simulation.launcher.checkpoint import read_checkpoint
from gridquorum.simulation.run_audit import audit_run
from tests.deployment.founders import find_free_ports
from tests.district.support import (
    COMMAND,
    TIMEOUT_S,
    District,
    find_process,
    list_descendants,
    list_outcomes,
    read_process_state,
    read_until,
    wait_until,
)
from tests.oracle.checker import check_run

pytestmark = pytest.mark.district


@pytest.fixture
def own_process():
    """Register a process to be killed when the test ends."""
    with contextlib.ExitStack() as stack:

        def register(process):
            stack.enter_context(process)
            stack.callback(process.kill)
            return process

        yield register


@pytest.mark.parametrize(
    "number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL], ids=lambda item: item.name
)
def test_no_process_outlives_the_launcher(tmp_path, own_process, number):
    district = District(tmp_path)
    district.add_events(ValidatorFault(at_solve=1, at_round=2, mode="pause", validators=(3,)))
    launcher = own_process(district.start("--solves", 90))
    read_until(launcher, "started: pause")
    pids = list_descendants(launcher.pid)
    wait_until(lambda: read_process_state(find_process(pids, "validator-03.log")) == "T")

    launcher.send_signal(number)

    assert launcher.wait(TIMEOUT_S) != 0
    wait_until(lambda: not any(map(read_process_state, pids)))


@pytest.mark.parametrize("name", ["validator-02", "site-host-00"])
def test_unexpected_death_of_a_process_fails_the_run(tmp_path, own_process, name):
    launcher = own_process(District(tmp_path).start("--solves", 90))
    read_until(launcher, "solve 1")
    pids = list_descendants(launcher.pid)

    os.kill(find_process(pids, f"{name}.log"), signal.SIGKILL)

    assert f"{name} was ended by SIGKILL" in launcher.communicate(timeout=TIMEOUT_S)[1]
    assert launcher.returncode == 1
    assert not any(map(read_process_state, pids))


def test_restarted_worker_rejoins_the_run(tmp_path, own_process):
    district = District(tmp_path)
    address = f"127.0.0.1:{find_free_ports(1)[0]}"

    def start_worker(role, name):
        options = ["--role", role, "--advertise", "127.0.0.1", "--data-directory", str(tmp_path / name)]
        return own_process(subprocess.Popen([*COMMAND, "worker", "--launcher", address, *options]))

    options = ("--listen", address, "--validator-hosts", 2, "--site-hosts", 2)
    launcher = own_process(district.start("--solves", 4, *options))
    workers = [start_worker(role, f"{role}-{index}") for role in ("validator", "sites") for index in (0, 1)]
    read_until(launcher, "solve 1")

    # It has two of the four validators, so the run cannot finish without it.
    pids = list_descendants(workers[0].pid)
    workers[0].kill()
    wait_until(lambda: not any(map(read_process_state, pids)))
    workers[0] = start_worker("validator", "validator-0")

    errors = launcher.communicate(timeout=TIMEOUT_S)[1]
    assert launcher.returncode == 0, errors
    assert [worker.wait(TIMEOUT_S) for worker in workers] == [0] * 4
    report = district.check_output()
    assert list_outcomes(report)[-1] == ("roll", "published")
    assert len(report["validators"]) == 4


def test_concurrent_runs_do_not_collide(tmp_path, own_process):
    districts = [District(tmp_path / name) for name in ("first", "second")]
    launchers = [own_process(district.start()) for district in districts]

    assert [launcher.wait(TIMEOUT_S) for launcher in launchers] == [0, 0]
    # A run that is extended must not take its last solve for an interrupted one.
    assert [len(read_checkpoint(district.output_directory).solves) for district in districts] == [1, 1]
    assert [list_outcomes(district.check_output()) for district in districts] == [[("roll", "published")]] * 2


def test_demo_scales_down_and_draws_the_plan(tmp_path):
    cores = sorted(os.sched_getaffinity(0))[:2]

    result = subprocess.run(
        [*COMMAND, "demo", "--output-directory", str(tmp_path)],
        capture_output=True,
        text=True,
        timeout=TIMEOUT_S,
        preexec_fn=lambda: os.sched_setaffinity(0, cores),
    )

    assert result.returncode == 0, result.stderr
    for text in (
        "Scaled down",
        "Dashboard: http://127.0.0.1:",
        "started: load_step",
        "started: crash",
        "(drift,",
        "4 validators served identical",
    ):
        assert text in result.stdout
    assert (tmp_path / "plan.png").read_bytes().startswith(b"\x89PNG")


def test_killed_run_resumes_with_its_ledger_meters_and_device_states(tmp_path, own_process):
    district = District(tmp_path)
    district.add_events(ValidatorFault(at_minute=5, duration_minutes=15, mode="crash", validators=(3,)))
    launcher = own_process(district.start("--minutes", 600))
    read_until(launcher, "started: crash")
    pids = list_descendants(launcher.pid)
    launcher.kill()
    wait_until(lambda: not any(map(read_process_state, pids)))
    resume_minute = read_checkpoint(district.output_directory).resume_time_ms / MINUTE_MS
    resume_minute -= 15 * district.scenario.start_interval

    other_size = district.run("--resume", "--validators", 7)
    result = district.run("--resume", "--minutes", int(resume_minute) + 14)

    assert other_size.returncode == 2
    assert "has 4 validators" in other_size.stderr
    assert result.returncode == 0, result.stdout + result.stderr
    report = district.read_json("report.json")
    assert [solve["solve"] for solve in report["solves"]] == list(range(1, len(report["solves"]) + 1))
    assert [solve["outcome"] for solve in report["solves"][-2:]] == ["published"] * 2
    assert (report["flags"], report["rejections"]) == ([], [])
    assert report["events"][0]["end_minute"] == 20
    # The kill can interrupt a solve, which then has no device states to check.
    interrupted = [solve["solve"] for solve in report["solves"] if solve["is_interrupted"]]
    check = check_run(district.scenario_directory, district.output_directory)
    checked = [item for item in check.schedules if not any(0 <= item.solve - n <= 2 for n in interrupted)]
    assert [item.problems for item in checked if item.problems] == []
    assert audit_run(district.output_directory, None, 1).findings.faults == []

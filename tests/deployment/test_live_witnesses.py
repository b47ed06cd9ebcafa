"""A quorum's disks are rolled back on real processes, while an agent bids and a meter reports."""

import asyncio
import shutil
import signal
import subprocess
import threading
import time
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest

from gridquorum.protocol.errors import ServiceError
from tests.deployment import founders
from tests.deployment.processes import Service, is_listening, wait_until
from tests.deployment.test_live_membership import apply_change, read
from tests.deployment.test_live_successors import (
    accept_loss,
    get_health,
    get_problems,
    read_digest,
    start_district,
)
from tests.deployment.test_meter_service import encode_registers, read_saved_readings, send_request

SAMPLE_PERIOD_S = 0.2


class LoadedMeter(Service):
    """Its power steps at every sample, so it signs readings as fast as its policy allows."""

    def __init__(self, root):
        super().__init__("meter", root / "M-cold-store")
        (self._port,) = founders.find_free_ports(1)
        self.config.write_text(
            f'{self.config.read_text()}\nstate_directory = "state"\n[http]\nport = {self._port}\n'
        )

    def start(self):
        super().start()
        wait_until(lambda: is_listening(self._port))
        self._token = (self.config.parent / "state/http.token").read_text().strip()

    def get_status(self):
        return send_request(self._port, self._token, "status")[1]

    @contextmanager
    def send_samples(self):
        def send_until_stopped():
            register_wh = 0
            while not stopped.wait(SAMPLE_PERIOD_S):
                register_wh += 150 * (int(time.time()) // 2 % 2)
                with suppress(OSError):
                    send_request(self._port, self._token, "registers", encode_registers(register_wh))

        stopped = threading.Event()
        (thread := threading.Thread(target=send_until_stopped)).start()
        try:
            yield
        finally:
            stopped.set()
            thread.join()


def open_solve(root, limit_kw):
    apply_change(root, "feeder-limits", "--feeder", "feeder-1", "--electricity-kw", limit_kw, limit_kw)


def take_snapshot(validator):
    directory = validator.config.parent
    validator.process.send_signal(signal.SIGSTOP)
    # A stop takes effect at the end of a system call.
    wait_until(lambda: ") T " in Path(f"/proc/{validator.process.pid}/stat").read_text())
    shutil.copytree(directory / "data", directory / "snapshot", ignore=shutil.ignore_patterns("*sock*"))
    validator.process.send_signal(signal.SIGCONT)


def roll_back(validator):
    directory = validator.config.parent
    validator.kill()
    shutil.rmtree(directory / "data")
    (directory / "snapshot").rename(directory / "data")


def check_rollback_is_shown(validators):
    """One that has not signed the witness's certificate cannot tell its rollback from a lag."""

    def is_shown(problems):
        has_lost_votes = problems.keys() & {"loss_possible", "all_validators_needed"}
        return has_lost_votes or "has proved height" in problems.get("awaiting_witnesses", "")

    for validator in validators:
        wait_until(lambda validator=validator: is_shown(get_problems(validator)))
    assert not any(get_health(validator).is_voting for validator in validators)


def resume_ledger(validators):
    """Return the height from which it goes on. That needs consent only if a quorum knows of its loss."""

    def are_voting():
        with suppress(ServiceError):
            return all(get_health(item).is_voting for item in validators)

    def need_consent():
        return all("not accepted" in get_problems(item).get("loss_possible", "") for item in validators)

    wait_until(lambda: need_consent() or are_voting())
    return accept_loss(validators) if need_consent() else min(get_health(item).height for item in validators)


@pytest.mark.district
@pytest.mark.parametrize("witness_kind", ["agent", "meter"])
def test_rollback_of_a_quorum_loses_nothing_beside_a_restarted_witness(tmp_path, witness_kind):
    with start_district(root := tmp_path, successor_count=0) as (validators, _, grid), ExitStack() as stack:
        intact, *restored = validators
        stack.callback((meter := LoadedMeter(root)).kill)
        meter.start()
        stack.enter_context(meter.send_samples())
        for validator in restored:
            take_snapshot(validator)
        old_height = max(get_health(validator).height for validator in restored)
        old_solve = read(root, "read_schedule").summary.solve
        open_solve(root, 3000)
        wait_until(
            lambda: any(line.get("solve", 0) > old_solve and "round" in line for line in grid.read_log())
        )
        height = wait_until(lambda: (saved := meter.get_status()["saved_height"]) > old_height + 1 and saved)
        digest, readings = read_digest(root, height), asyncio.run(read_saved_readings(root, height))
        for validator in restored:
            validator.kill()
        for service in (intact, grid, meter):
            service.kill()
        for validator in restored:
            roll_back(validator)
            validator.start()

        for validator in restored:
            wait_until(lambda validator=validator: "awaiting_witnesses" in get_problems(validator))
        witness, other = (grid, meter) if witness_kind == "agent" else (meter, grid)
        witness.start()
        check_rollback_is_shown(restored)

        other.start()
        intact.start()
        resume_ledger(validators)
        wait_until(lambda: meter.get_status()["saved_height"] > height)
        old_solve = read(root, "read_schedule").summary.solve
        open_solve(root, 2900)
        wait_until(lambda: read(root, "read_schedule").summary.solve > old_solve)
        assert read_digest(root, height) == digest
        assert set(readings) <= set(asyncio.run(read_saved_readings(root, height)))
        assert grid.process.poll() is None and meter.process.poll() is None


@pytest.mark.district
def test_quorum_from_file_copies_loses_nothing_beside_running_witnesses(tmp_path):
    """The copies are taken of running validators, and nobody declares the restore."""
    with start_district(root := tmp_path, successor_count=0) as (validators, _, grid), ExitStack() as stack:
        intact, *restored = validators
        stack.callback((meter := LoadedMeter(root)).kill)
        meter.start()
        stack.enter_context(meter.send_samples())
        for directory in (validator.config.parent for validator in restored):
            # A file may vanish during the copy.
            subprocess.run(["cp", "-a", directory / "data", directory / "snapshot"], check=False)
        old_height = max(get_health(validator).height for validator in validators)
        open_solve(root, 3000)
        wait_until(lambda: meter.get_status()["saved_height"] > old_height + 1)
        # The intact validator is stopped last, so that it has every block that the others have finalized.
        for validator in restored:
            roll_back(validator)
        intact.kill()
        saved_height = meter.get_status()["saved_height"]
        for validator in restored:
            validator.start()
        check_rollback_is_shown(restored)

        intact.start()
        assert resume_ledger(validators) >= saved_height
        wait_until(lambda: meter.get_status()["saved_height"] > saved_height + 1)
        readings = asyncio.run(read_saved_readings(root, meter.get_status()["saved_height"]))
        sequences = sorted(reading.sequence for reading in readings)
        assert sequences == list(range(sequences[0], sequences[0] + len(sequences)))
        assert grid.process.poll() is None and meter.process.poll() is None

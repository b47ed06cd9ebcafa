import pytest

from gridquorum.health import clock as clock_module
from gridquorum.health.clock import GuardedClock
from gridquorum.protocol.units import DAY_MS, HOUR_MS, INTERVAL_MS, MINUTE_MS

START_MS = 1_800_000_000_000


class Machine:
    """Its wall clock is `error_ms` off the true time."""

    def __init__(self, directory):
        self.true_ms, self.error_ms, self._boot_ms = START_MS, 0, START_MS - HOUR_MS
        self.state_path, self.boot_id_path = directory / "clock.json", directory / "boot_id"
        self.boot_id_path.write_text("first")

    def get_time_ms(self):
        return self.true_ms + self.error_ms

    def get_monotonic_ms(self):
        return float(self.true_ms - self._boot_ms)

    def start_clock(self):
        clock = GuardedClock(self, self.state_path, START_MS - DAY_MS)
        clock.save_state()
        return clock

    def reboot(self, duration_ms):
        self.true_ms = self._boot_ms = self.true_ms + duration_ms
        self.boot_id_path.write_text(str(self._boot_ms))

    def get_error_ms(self, clock, after_ms=0):
        self.true_ms += after_ms
        return clock.get_time_ms() - self.true_ms


@pytest.fixture
def machine(tmp_path, monkeypatch):
    machine = Machine(tmp_path)
    monkeypatch.setattr(clock_module, "_BOOT_ID_PATH", machine.boot_id_path)
    return machine


@pytest.mark.parametrize("step_ms", [HOUR_MS, -HOUR_MS, DAY_MS, -400 * DAY_MS])
@pytest.mark.parametrize("restarts", [False, True])
def test_short_step_is_ignored_and_reported(machine, step_ms, restarts):
    clock = machine.start_clock()
    for machine.error_ms in (step_ms, 0):
        clock = machine.start_clock() if restarts else clock
        assert machine.get_error_ms(clock) == machine.get_error_ms(clock, after_ms=MINUTE_MS) == 0
        assert [problem.code for problem in clock.find_problems(0)] == ["clock_step"] * bool(machine.error_ms)


@pytest.mark.parametrize("step_ms", [HOUR_MS, -DAY_MS])
def test_lasting_step_is_followed_after_a_twelfth_of_its_size(machine, step_ms):
    machine.start_clock()
    machine.error_ms = step_ms
    assert machine.get_error_ms(machine.start_clock(), after_ms=abs(step_ms) // 12 - 1) == 0
    assert machine.get_error_ms(machine.start_clock(), after_ms=1) == step_ms


def test_small_step_is_followed_at_once_also_during_a_hold(machine):
    clock = machine.start_clock()
    for machine.error_ms, expected_ms in (
        (INTERVAL_MS, INTERVAL_MS),
        (0, 0),
        (DAY_MS, 0),
        (DAY_MS - 9000, -9000),
    ):
        assert machine.get_error_ms(clock) == expected_ms


def test_validators_confirm_only_a_true_correction(machine):
    machine.error_ms = -HOUR_MS
    clock = machine.start_clock()
    for machine.error_ms, expected_ms in ((DAY_MS, -HOUR_MS), (0, 0)):
        clock.confirm_wall_clock([machine.get_time_ms(), machine.true_ms, machine.true_ms], min_count=2)
        assert machine.get_error_ms(clock) == expected_ms


def test_boot_without_a_hardware_clock_follows_the_correction_at_once(machine):
    machine.start_clock()
    machine.reboot(HOUR_MS)
    machine.error_ms = -machine.true_ms
    clock = machine.start_clock()
    machine.error_ms = 0
    assert machine.get_error_ms(clock) == 0


@pytest.mark.parametrize(
    ("error_after_ms", "outage_ms"), [(DAY_MS, MINUTE_MS), (0, MINUTE_MS), (0, 9 * HOUR_MS)]
)
def test_reboot_during_a_step_keeps_the_true_time(machine, error_after_ms, outage_ms):
    clock = machine.start_clock()
    machine.error_ms = DAY_MS
    clock.save_state()
    machine.reboot(outage_ms)
    machine.error_ms = error_after_ms
    assert machine.get_error_ms(machine.start_clock()) == 0


def test_damaged_file_leaves_the_wall_clock(machine):
    machine.state_path.write_bytes(b"\xff{")
    assert machine.get_error_ms(machine.start_clock()) == 0


def test_step_ahead_is_ignored_before_the_districts_start(machine):
    clock = GuardedClock(machine, machine.state_path, START_MS + 30 * DAY_MS)
    machine.error_ms = 60 * DAY_MS
    assert machine.get_error_ms(clock) == 0


def test_district_skew_survives_a_reboot_and_is_written_only_when_it_changes(machine):
    clock = machine.start_clock()
    clock.set_district_skew(-300_000)
    clock.save_state()
    clock.set_district_skew(-300_020)
    assert clock.prepare_write() is None
    machine.reboot(HOUR_MS)
    assert machine.start_clock().district_skew_ms == -300_000

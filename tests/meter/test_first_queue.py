"""A new meter's first queue is billed once, whatever its gaps and clock steps."""

import asyncio

import numpy as np
import pytest

from gridquorum.cli import meter as meter_commands
from gridquorum.client.meter import ReadingChain
from gridquorum.client.readings import parse_reading
from gridquorum.config.client_config import Credentials
from gridquorum.config.genesis_file import write_genesis_file
from gridquorum.config.key_files import KeyRole, write_key_file
from gridquorum.health.clock import BootClock
from gridquorum.local_io import reading_queue
from gridquorum.meter import clock_history
from gridquorum.meter.service import MeterService
from gridquorum.protocol.entries import parse_entry
from gridquorum.protocol.payloads import ReadingAfterGap
from gridquorum.protocol.units import MINUTE_MS
from tests.deployment.founders import sign_reading
from tests.known_bugs import mark_known_bug
from tests.market.test_metering import CLEAN_WH, Bench, bill_first_queue

END_MINUTE, ESTIMATE_WH_PER_MINUTE = 8 * 15, 50_000 / 15


class Gateway:
    """An offline gateway and its clock. `steps_wh` is by minute. Its queue arrives at END_MINUTE."""

    def __init__(self, directory, steps_wh):
        self.bench, self.steps_wh, self.entries = Bench(), steps_wh, []
        self.minute = self.lag_minutes = 0
        credentials = Credentials(self.bench.genesis, self.bench.keys.sites[0].meter)
        self.signer_arguments = credentials, directory / "meter", self

    def get_monotonic_ms(self):
        return self.minute * MINUTE_MS

    def get_time_ms(self):
        return self.bench.start_ms + round((self.minute - self.lag_minutes) * MINUTE_MS)

    def read_registers_wh(self):
        energy_wh = np.interp(self.minute, range(END_MINUTE + 1), [0, *self.steps_wh.cumsum()])
        return CLEAN_WH[0] + round(energy_wh), 0, 0, 0

    def sign_readings(self, minutes, lag_minutes=0, age_minutes=0):
        """Each opens the chain again, as `meter sign` does."""
        for minute in minutes:
            self.minute, self.lag_minutes = minute, lag_minutes
            chain, time_ms = (
                ReadingChain(*self.signer_arguments),
                self.get_time_ms() - age_minutes * MINUTE_MS,
            )
            self.entries.append(chain.sign_reading(time_ms, self.read_registers_wh()))

    def start_service(self):
        return MeterService(*self.signer_arguments, self.bench.genesis.sites[0].meter)

    def send_samples(self, service, first_minute, end_minute, lag_minutes):
        for minute in np.arange(first_minute, end_minute, 0.25).tolist():
            self.minute, self.lag_minutes = minute, lag_minutes
            service.add_sample(None, self.read_registers_wh())

    def read_queue(self):
        paths = sorted((self.signer_arguments[1].parent / "readings").iterdir())
        return [parse_entry(path.read_bytes()) for path in paths]

    def check_true_times(self, first_minute):
        """No record states the opening registers, so the row stands in until the first reading."""
        expected_wh = self.steps_wh.astype(float)
        expected_wh[:first_minute] = ESTIMATE_WH_PER_MINUTE
        bill_first_queue(self.bench, self.read_queue())
        assert self.bench.final.list_energies_wh(0) == pytest.approx(
            expected_wh.reshape(-1, 15).sum(1), abs=2
        )

    def check_billed_energy(self, has_wrong_clock=False):
        """A wrong clock can hide the energy before the first reading, unless a record has the registers."""
        if has_wrong_clock:
            self.bench.record_opening(CLEAN_WH[0])
        assert bill_first_queue(self.bench, self.entries, has_wrong_clock) == self.steps_wh.sum()


@pytest.fixture
def gateway(tmp_path):
    return Gateway(tmp_path, np.full(END_MINUTE, 6_000))


@pytest.mark.parametrize("period_minutes", [1, 15])
@pytest.mark.parametrize("second_minute", [105, 120])
def test_gap_from_the_first_reading_to_the_queues_end_is_billed_once(period_minutes, second_minute, gateway):
    gateway.steps_wh = np.random.default_rng(second_minute).integers(0, 200, END_MINUTE)
    gateway.sign_readings([0, *range(second_minute, END_MINUTE + 1, period_minutes)])
    gateway.check_billed_energy()


def test_first_queue_that_ends_with_an_idle_gap_is_billed_once(gateway):
    gateway.steps_wh[70:115] = 0
    gateway.sign_readings(range(71))
    gateway.sign_readings(range(115, END_MINUTE + 1))
    gateway.check_billed_energy()


def test_clock_that_is_corrected_within_a_first_queue_changes_no_total(gateway):
    gateway.sign_readings(range(30, 45), lag_minutes=30)
    gateway.sign_readings(range(45, END_MINUTE + 1))
    gateway.check_billed_energy(has_wrong_clock=True)


@pytest.mark.parametrize(
    "lag_minutes", [0, pytest.param(30, marks=mark_known_bug("no monotonic clock dates these readings"))]
)
def test_clock_of_the_command_changes_no_total_without_a_record_of_the_opening_registers(
    lag_minutes, gateway
):
    gateway.sign_readings(range(30, 45), lag_minutes)
    gateway.sign_readings(range(45, END_MINUTE + 1))
    expected_wh = 30 * ESTIMATE_WH_PER_MINUTE + gateway.steps_wh[30:].sum()
    assert bill_first_queue(gateway.bench, gateway.entries, True) == pytest.approx(expected_wh, abs=2)


def test_wrong_clock_before_a_reboot_has_the_readings_of_an_idle_gap(tmp_path):
    samples = []
    for lag_minutes in (30, 0):
        (directory := tmp_path / str(lag_minutes)).mkdir()
        gateway = Gateway(directory, np.full(END_MINUTE, 6_000))
        gateway.steps_wh[slice(30) if lag_minutes else slice(14, 44)] = 0
        gateway.sign_readings(range(lag_minutes, lag_minutes + 15), lag_minutes)
        # The reboot restarts the monotonic clock.
        gateway.get_monotonic_ms = lambda gateway=gateway: (gateway.minute - 45) * MINUTE_MS
        gateway.sign_readings(range(45, END_MINUTE + 1))
        payloads = [entry.payload for entry in gateway.entries]
        samples.append([(type(item), item.time_ms, item.registers_wh) for item in payloads])
    assert samples[0] == samples[1]


@pytest.mark.parametrize("lead_minutes", [0, 10, 30])
def test_false_step_of_the_commands_clock_that_is_undone_changes_no_total(
    lead_minutes, gateway, tmp_path, monkeypatch
):
    """It runs `meter sign`, which marks the load across the step back with an offset."""
    genesis, key = gateway.signer_arguments[0]
    (directory := tmp_path / "gateway").mkdir()
    write_genesis_file(directory / "genesis.json", genesis)
    write_key_file(directory / "meter.key", key, KeyRole.METER)
    (directory / "meter.toml").write_text('genesis = "genesis.json"\nkey = "meter.key"\n')
    monkeypatch.setattr(meter_commands, "get_time_ms", gateway.get_time_ms)
    monkeypatch.setattr(BootClock, "get_time_ms", gateway.get_time_ms)
    monkeypatch.setattr(BootClock, "get_monotonic_ms", gateway.get_monotonic_ms)
    for minute in (0, 5, 6, 7, 8, 9, *range(15, END_MINUTE + 1, 15)):
        gateway.minute, gateway.lag_minutes = minute, -lead_minutes * (minute in (6, 7))
        *_warnings, line = sign_reading(tmp_path, directory.name, gateway.read_registers_wh()[0]).splitlines()
        gateway.entries.append(parse_reading("stdout", line, genesis.fingerprint).entry)
    assert bill_first_queue(gateway.bench, gateway.entries, lead_minutes > 0) == gateway.steps_wh.sum()


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("lags_minutes", [(30, 0), (30, 30), (100_000, 7), (-45, 0), (0, -3)], ids=str)
def test_offline_clock_changes_no_bill_without_a_record_of_the_opening_registers(
    lags_minutes, is_restarted, gateway
):
    """The clock steps at minute 45, and is right once the validators answer."""
    service = gateway.start_service()
    gateway.send_samples(service, 30, 45, lags_minutes[0])
    service = gateway.start_service() if is_restarted else service
    gateway.send_samples(service, 45, 100, lags_minutes[1])
    gateway.minute, gateway.lag_minutes = 100, 0
    service.confirm_clock()
    gateway.send_samples(service, 100, END_MINUTE + 0.25, 0)
    gateway.check_true_times(30)


@pytest.mark.parametrize("lead_minutes", [3, 45, 100_000])
def test_false_step_forward_that_is_undone_within_a_first_queue_moves_no_reading(lead_minutes, gateway):
    service = gateway.start_service()
    for first_minute, end_minute, lag_minutes in ((30, 50, 0), (50, 70, -lead_minutes), (70, 100, 0)):
        gateway.send_samples(service, first_minute, end_minute, lag_minutes)
    service.confirm_clock()
    readings = [entry.payload for entry in gateway.read_queue()]
    assert len(readings) >= 70
    for reading in readings:
        gateway.minute = (reading.time_ms - gateway.bench.start_ms) / MINUTE_MS
        assert reading.registers_wh == gateway.read_registers_wh()


@pytest.mark.parametrize("function_name", ["_write_files", "_remove_files"])
def test_correction_of_times_is_completed_after_a_crash_and_a_reboot(function_name, gateway, monkeypatch):
    service, function = gateway.start_service(), getattr(reading_queue, function_name)
    gateway.send_samples(service, 30, 100, 30)
    gateway.lag_minutes = 0

    def fail_halfway(*arguments):
        items = arguments[-1]
        function(*arguments[:-1], dict(list(items.items())[::2]) if isinstance(items, dict) else items[::2])
        raise OSError

    with monkeypatch.context() as patch:
        patch.setattr(reading_queue, function_name, fail_halfway)
        with pytest.raises(OSError):
            service.confirm_clock()
    monkeypatch.setattr(clock_history, "read_boot_id", lambda: "second boot")
    gateway.send_samples(gateway.start_service(), 100, END_MINUTE + 0.25, 0)
    gateway.check_true_times(30)


@pytest.mark.parametrize("cause", ["submission", "reboot", "old sample"])
def test_time_stands_unless_the_monotonic_clock_dates_an_unsubmitted_reading(cause, gateway, monkeypatch):
    service = gateway.start_service()
    gateway.send_samples(service, 30, 45, 30)
    if cause == "submission":
        with pytest.raises(TimeoutError):
            asyncio.run(asyncio.wait_for(service.submit_readings(), 0.01))
    elif cause == "reboot":
        monkeypatch.setattr(clock_history, "read_boot_id", lambda: "second boot")
    else:
        gateway.minute = 50
        service.add_sample(gateway.get_time_ms() - MINUTE_MS, gateway.read_registers_wh())
    entries, gateway.lag_minutes = gateway.read_queue(), 0
    gateway.start_service().confirm_clock()
    assert gateway.read_queue() == entries


def test_renumbered_readings_with_a_clock_step_change_no_total(gateway):
    gateway.sign_readings([30, 44], lag_minutes=30)
    gateway.sign_readings([45, END_MINUTE])
    readings = [entry.payload for entry in gateway.entries]
    signed = ReadingChain(*gateway.signer_arguments).renumber_readings(readings, 0)
    gateway.entries = [item.entry for item in signed]
    gateway.check_billed_energy(has_wrong_clock=True)


def test_step_of_the_samples_own_clock_changes_no_total(gateway):
    gateway.sign_readings(range(105, 110), age_minutes=45)
    gateway.sign_readings(range(110, END_MINUTE + 1))
    gateway.check_billed_energy(has_wrong_clock=True)


def test_first_queue_of_old_samples_that_ends_with_an_idle_gap_is_billed_once(gateway):
    gateway.steps_wh[70:115] = 0
    for minute in (*range(71), *range(115, END_MINUTE + 1)):
        gateway.minute = minute
        sample = gateway.get_time_ms(), gateway.read_registers_wh()
        gateway.minute = END_MINUTE
        gateway.entries.append(ReadingChain(*gateway.signer_arguments).sign_reading(*sample))
    gateway.check_billed_energy()


@pytest.mark.parametrize("seed", range(8))
def test_services_queue_with_a_gap_and_a_corrected_clock_is_billed_once(seed, gateway):
    generator = np.random.default_rng(seed)
    lag_minutes, step_minute, gap_minute = generator.integers((3, 46, 46), (45, 119, 96)).tolist()
    gateway.steps_wh[gap_minute : gap_minute + 24] = generator.choice([0, 6_000])
    service = gateway.start_service()
    for minute in np.arange(45, END_MINUTE + 0.25, 0.25).tolist():
        gateway.minute, gateway.lag_minutes = minute, lag_minutes * (minute < step_minute)
        if not gap_minute < minute < gap_minute + 24:
            service.add_sample(None, gateway.read_registers_wh())
    gateway.entries = gateway.read_queue()
    gateway.check_billed_energy(has_wrong_clock=True)


@pytest.mark.parametrize("step_ms", [110 * MINUTE_MS, END_MINUTE * MINUTE_MS, (1 << 60) - 1])
def test_queued_reading_of_the_previous_release_is_billed_whatever_its_clock_step(step_ms, gateway):
    gateway.sign_readings([0])
    (first,), gateway.minute = gateway.entries, END_MINUTE
    reading = ReadingAfterGap(
        first.payload.sequence + 1, gateway.get_time_ms(), gateway.read_registers_wh(), first.digest, step_ms
    )
    gateway.entries.append(gateway.bench.sign(reading, gateway.bench.keys.sites[0].meter))
    gateway.check_billed_energy()

"""From a faulty meter's samples, through its service and the ledger, to the final bill."""

import shutil
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.client.meter import ReadingChain
from gridquorum.config.client_config import Credentials
from gridquorum.market.balancing import drift
from gridquorum.market.balancing.balancing import plan_target
from gridquorum.meter.service import MeterService
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.outcome import Reason, Trigger
from gridquorum.protocol.units import HORIZON, HOUR_MS, MINUTE_MS
from tests.market.meter_cards import declare_registers
from tests.market.metered_district import MeteredDistrict, create_scenario

LOAD_W, HEAT_W, SAMPLE_PERIOD_MS, INTERVAL_COUNT = 240_000, 120_000, 5_000, 10
FIRST_WH = np.array([5_060_013, 17, 81_234_567, 0])


class Site(MeteredDistrict):
    """No other meter reports, so nothing but its gateway can show a glitch. It is its gateway's clock."""

    def __init__(self, directory, heat_age_ms=0, resolution_wh=1, row_w=200_000):
        super().__init__(create_scenario([200]))
        power_w = np.zeros((2, 2, HORIZON))
        power_w[0] = [[row_w], [HEAT_W * (heat_age_ms > 0)]]
        self.publish(power_w)
        self.card = declare_registers(
            self, 0, resolution_wh, (0, 0, heat_age_ms, heat_age_ms), rating_w=(800_000, 400_000)
        )
        self.directory, self.elapsed_ms, self.lag_ms, self.reasons = directory, 0, 0, []
        self.drift_solve_count = 0
        self.restart_service()

    def get_time_ms(self):
        return self.start_ms + self.elapsed_ms - self.lag_ms

    def get_monotonic_ms(self):
        return self.elapsed_ms

    def restart_service(self):
        self.directory.mkdir(exist_ok=True)
        credentials = Credentials(self.genesis, self.keys.sites[0].meter)
        self.service = MeterService(credentials, self.directory / "meter", self, self.card)
        self.service._queue.add_readings = self._commit_readings

    def _commit_readings(self, readings):
        self.reasons += self.commit(
            [item.entry for item in readings], max(self.start_ms + self.elapsed_ms, self.time_ms)
        )
        balancing = self.state.balancing
        if balancing.drift.trigger.due_ms is not None:
            self.drift_solve_count += 1
            balancing, _ = plan_target(self.state.balancing_input, Trigger.DRIFT, self.time_ms)
            self.state = replace(self.state, balancing=balancing)
        return mock.Mock()

    def run_until(self, minute, distort=lambda registers_wh: registers_wh, heat_period_ms=1):
        while self.elapsed_ms <= minute * MINUTE_MS:
            heat_ms = self.elapsed_ms - (self.elapsed_ms + 47_000) % heat_period_ms
            registers_wh = FIRST_WH + np.array([LOAD_W * self.elapsed_ms, 0, HEAT_W * heat_ms, 0]) // HOUR_MS
            self.service.add_sample(None, distort(registers_wh).tolist())
            self.elapsed_ms += SAMPLE_PERIOD_MS

    def finish(self, **options):
        self.run_until(15 * INTERVAL_COUNT + 4, **options)
        assert len(self.bills) == INTERVAL_COUNT
        return [flag.rule for flag in self.flags if flag.site == 0]

    def list_problems(self):
        return [problem.code for problem in self.service.list_problems()]


@pytest.fixture(autouse=True)
def skip_disk_syncs(monkeypatch):
    monkeypatch.setattr("os.fsync", lambda _: None)


def replace_register(register, value_wh):
    return lambda registers_wh: np.where(np.arange(4) == register, value_wh, registers_wh)


def add_error(register, error_wh):
    return lambda registers_wh: registers_wh + error_wh * (np.arange(4) == register)


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize(
    "distort",
    [
        add_error(0, 8_192),
        add_error(0, -8_192),
        add_error(1, 1 << 20),
        add_error(2, -(1 << 24)),
        replace_register(0, 0),
        replace_register(0, 0xFFFF_FFFF),
        replace_register(0, 0x7FFF_FFFF),
    ],
    ids=["high", "low", "idle register", "heat", "zero", "no value", "other code"],
)
def test_glitch_across_boundaries_changes_no_interval(distort, is_restarted, tmp_path):
    site = Site(tmp_path)
    site.run_until(22)
    site.run_until(40, distort)
    if is_restarted:
        site.restart_service()
    site.run_until(67, distort)
    assert site.finish() == []
    # The last power stands in for one sample's load, and a restart forgets it.
    assert site.final.list_energies_wh(0) == pytest.approx([LOAD_W // 4] * INTERVAL_COUNT, abs=340)
    assert [site.final.sum_energy_wh(0, market) for market in (0, 1)] == [600_000, 300_000]


@pytest.mark.parametrize("code_wh", [0xFFFF_FFFF, 0x7FFF_FFFF, 0x8000_0000, 10 * 0xFFFF_FFFF, 0])
@pytest.mark.parametrize("minute_count", [0, 0.3, 20])
def test_code_at_the_start_raises_no_flag_and_is_not_billed(code_wh, minute_count, tmp_path):
    site = Site(tmp_path)
    site.run_until(minute_count, replace_register(0, code_wh))
    assert site.finish() == []
    # An interval without a true first value has the schedule's 50 kWh.
    energies_wh = site.final.list_energies_wh(0)
    assert energies_wh[2:] == [LOAD_W // 4] * (INTERVAL_COUNT - 2)
    assert all(50_000 <= energy_wh <= 60_000 for energy_wh in energies_wh)


@pytest.mark.parametrize("period_ms", [5 * MINUTE_MS, HOUR_MS])
def test_slow_heat_register_leaves_electricity_exact(period_ms, tmp_path):
    site = Site(tmp_path, HOUR_MS)
    assert (site.finish(heat_period_ms=period_ms), site.reasons) == ([], [])
    assert [bills[0].metered_wh[0] for bills in site.bills] == [LOAD_W // 4] * INTERVAL_COUNT
    # The site follows its row of heat, so neither bill may show a deviation.
    expected_wh = pytest.approx([HEAT_W // 4] * INTERVAL_COUNT, abs=2)
    assert [bills[0].metered_wh[1] for bills in site.bills] == expected_wh
    assert site.final.list_energies_wh(0, 1) == expected_wh


@pytest.mark.parametrize(
    ("heat_period_ms", "resolution_wh"), [(1, 63), (1, 10), (5 * MINUTE_MS, 1), (HOUR_MS, 1)], ids=str
)
def test_site_that_follows_its_row_starts_no_solve(heat_period_ms, resolution_wh, tmp_path, monkeypatch):
    """A 32-bit float that has reached 640 MWh has steps of 62.5 Wh. The threshold is about 1 kW."""
    monkeypatch.setattr(drift, "_get_min_drift_qwh", lambda _: 1_000)
    site = Site(tmp_path, HOUR_MS, resolution_wh, LOAD_W)
    site.run_until(75, lambda values_wh: values_wh - values_wh % resolution_wh, heat_period_ms)
    assert site.drift_solve_count == 0
    site.run_until(75.5, lambda values_wh: values_wh * 0 + FIRST_WH + [300_000, 0, 150_000, 0])
    assert site.drift_solve_count > 0


def test_idle_slow_register_marks_no_bill_as_estimated(tmp_path):
    site = Site(tmp_path, HOUR_MS)
    site.publish()
    site.finish(distort=replace_register(2, 7_000))
    assert not any(bills[0].is_estimated for bills in site.bills)


@pytest.mark.parametrize("rollback_wh", [8_192, 5_000_000])
@pytest.mark.parametrize("is_state_lost", [False, True])
def test_rollback_is_reported_and_flagged(rollback_wh, is_state_lost, tmp_path):
    site = Site(tmp_path / "state")
    site.run_until(22)
    site.run_until(40, add_error(0, -rollback_wh))
    assert site.list_problems() == ["register_fall"]
    if is_state_lost:
        shutil.rmtree(site.directory)
        site.restart_service()
    site.run_until(115, add_error(0, -rollback_wh))
    assert [flag.rule for flag in site.flags if flag.site == 0] == ["meter_rollback"]
    assert site.reasons[-1] == Reason.METER_SUSPENDED


def test_gateway_that_loses_a_lasting_offset_is_still_believed(tmp_path):
    site = Site(tmp_path / "state")
    site.run_until(22)
    site.run_until(33, replace_register(0, 17))
    site.run_until(40)
    assert ReadingChain(site.service._credentials, site.directory / "meter").get_last_sample()[2][0] > 0
    shutil.rmtree(site.directory)
    site.restart_service()
    site.reasons.clear()
    assert (site.finish(), site.reasons, site.final.sum_energy_wh(0)) == ([], [], 600_000)


@pytest.mark.parametrize("lag_minutes", [10, 60])
def test_clock_that_is_set_back_changes_no_total(lag_minutes, tmp_path):
    site = Site(tmp_path)
    site.run_until(22)
    site.lag_ms = lag_minutes * MINUTE_MS
    site.run_until(95)
    site.lag_ms = 0
    assert (site.finish(), site.final.sum_energy_wh(0)) == ([], 600_000)


def test_samples_of_a_clock_that_is_behind_are_reported(tmp_path):
    site = Site(tmp_path)
    for minute in range(30, 35):
        site.elapsed_ms = minute * MINUTE_MS
        site.service.add_sample(site.get_time_ms() - 20 * MINUTE_MS, FIRST_WH.tolist())
    assert site.list_problems() == ["no_readings"]
    with pytest.raises(InputError, match="precedes the previous"):
        site.service.add_sample(site.start_ms, FIRST_WH.tolist())

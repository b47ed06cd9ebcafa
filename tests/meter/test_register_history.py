"""What a gateway knows of its registers survives a restart, and ends with the meter's installation."""

import asyncio
from decimal import Decimal
from types import SimpleNamespace
from unittest import mock

import pytest

from gridquorum.config.client_config import Credentials
from gridquorum.equipment.config import SunSpecConfig
from gridquorum.equipment.driver import DeviceError
from gridquorum.health.problems import ProblemCode
from gridquorum.local_io import reading_queue
from gridquorum.market.metering.meter_table import IS_SUSPENDED
from gridquorum.meter import lost_counts
from gridquorum.meter import service as service_module
from gridquorum.meter.lost_counts import CountRestorer, restore_counts
from gridquorum.meter.polling import SampleAssembler
from gridquorum.meter.service_records import apply_service_records
from gridquorum.protocol.changes import AppliedChange, TimedMeterExchange
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.registers import MAX_GLITCH_MS
from tests.deployment import founders
from tests.market.district import create_key
from tests.meter.test_service import Bench

MODULUS_WH = Decimal(2**32) / 10


@pytest.fixture
def bench(tmp_path, monkeypatch):
    bench = Bench(tmp_path)
    monkeypatch.setattr(service_module, "Client", lambda *_: bench)
    with asyncio.Runner() as bench.runner:
        yield bench


class Gateway:
    """A service that polls a SunSpec meter. Each snapshot is late enough to be signed."""

    def __init__(self, bench, name="gateway"):
        self.bench, self.service = bench, bench.create_service(name)
        configs, card = {"electricity": SunSpecConfig(host="meter")}, bench.district.genesis.sites[1].meter
        self.assembler = SampleAssembler(
            configs, card, bench, self.service.add_sample, self.service.get_last_signed()
        )
        self.service.get_reference = self.assembler.get_reference

    def sign_value(self, drawn_wh, supplied_wh=50):
        self.bench.district.time_ms += 65_000
        values = {"drawn_wh": Decimal(drawn_wh), "supplied_wh": Decimal(supplied_wh)}
        self.assembler.add_snapshot(
            "electricity", SimpleNamespace(values=values, moduli={"drawn_wh": MODULUS_WH})
        )
        return self.service._chain.get_last_sample()[1][0]

    def apply_record(self, time_ms):
        exchange = TimedMeterExchange(1, self.bench.district.genesis.sites[1].meter, 1, 1, time_ms)
        members = SimpleNamespace(changes=[AppliedChange(1, time_ms, exchange)])
        apply_service_records(members, exchange.card.key, [self.service, self.assembler])

    def has_fall(self):
        return ProblemCode.REGISTER_FALL in [problem.code for problem in self.service.list_problems()]


@pytest.mark.parametrize("glitch_wh", [10**8, 429_000_000, 7])
def test_count_of_overflows_survives_a_restart_during_a_glitch(glitch_wh, bench):
    gateway = Gateway(bench)
    for value_wh in (429_496_000, 600, glitch_wh):
        gateway.sign_value(value_wh)
    assert Gateway(bench).sign_value(900) == round(MODULUS_WH + 900)


@pytest.mark.parametrize(
    ("values_wh", "is_restored"), [((429_496_000, 600), True), ((5_000_000, 5_000_600), False)]
)
def test_count_of_overflows_survives_a_lost_state_directory_but_hides_no_reset(values_wh, is_restored, bench):
    entries_by_height, gateway = {}, Gateway(bench)
    bench.create_blocks = lambda entry: [entries_by_height.setdefault(bench.district.height + 1, [entry])]
    for value_wh in values_wh:
        gateway.sign_value(value_wh)
        bench.drain(gateway.service)
    (gateway := Gateway(bench, "empty")).sign_value(900)
    bench.drain(gateway.service)
    assert bench.reasons[-1] == Reason.IMPLAUSIBLE_REGISTER
    entries = entries_by_height[gateway.service.get_base_height()]
    restore_counts(entries, bench.credentials.key.public_key, gateway.service, gateway.assembler)
    assert gateway.sign_value(1200) == round(MODULUS_WH * is_restored + 1200)
    for _ in range(3):
        bench.drain(gateway.service)
        assert (bench.reasons[-1] is None) == is_restored
        bench.district.time_ms += MAX_GLITCH_MS // 2
        gateway.sign_value(1500)
    assert bench.district.state.metering.table[1, IS_SUSPENDED] == (not is_restored)


@pytest.mark.parametrize("is_undone", [False, True])
def test_fall_is_reported_across_restarts_until_it_is_undone_or_too_old(is_undone, bench):
    gateway = Gateway(bench)
    for value_wh in (5_000_000, 1_000_000):
        gateway.sign_value(value_wh)
    for value_wh in (1_000_100, 1_000_200):
        (gateway := Gateway(bench)).sign_value(value_wh)
        assert gateway.has_fall()
    bench.district.time_ms += MAX_GLITCH_MS * (not is_undone)
    (gateway := Gateway(bench)).sign_value(5_000_300 if is_undone else 1_000_300)
    assert not gateway.has_fall()


def test_new_key_does_not_inherit_the_registers_of_its_state_directory(bench):
    Gateway(bench).sign_value(5_060_000, 70_000)
    bench.credentials = Credentials(bench.district.genesis, create_key("meter", 9))
    gateway = Gateway(bench)
    assert gateway.sign_value(1200, 0) == 1200
    assert not gateway.has_fall()


def test_only_a_service_record_after_the_last_true_value_ends_a_fall(bench):
    gateway = Gateway(bench)
    gateway.sign_value(5_060_000, 70_000)
    last_ms, gateway = bench.get_time_ms(), Gateway(bench)
    gateway.sign_value(1200, 70_000)
    gateway.apply_record(last_ms - 1)
    assert gateway.has_fall()
    with pytest.raises(DeviceError, match="`supplied_wh` is not available"):
        gateway.sign_value(1300, 0)
    gateway.apply_record(last_ms + 1)
    assert gateway.sign_value(1400, 0) == 1400
    assert not gateway.has_fall() and not Gateway(bench).has_fall()


@pytest.mark.parametrize("resolution_wh", [1, 1000])
def test_sign_command_names_a_register_that_is_coarser_than_its_card(resolution_wh, tmp_path):
    founders.create_cards(tmp_path)
    founders.create_genesis(tmp_path)
    values_wh = (7_000 + 1_550 * index + index**2 for index in range(7))
    outputs = [founders.sign_reading(tmp_path, "M-grid", item - item % resolution_wh) for item in values_wh]
    assert ["multiples of 1000 Wh" in output for output in outputs] == [False] * 5 + [resolution_wh > 1] * 2


@pytest.mark.parametrize("write_count", [None, 2, 4])
@pytest.mark.parametrize("values_wh", [(900, 1200, 1500, 1800, 2100), (600.3, 600.3, 600.3, 600.3, 900.7)])
def test_lost_count_of_overflows_suspends_no_meter_that_signs_offline_for_hours(
    values_wh, write_count, bench, monkeypatch
):
    """With a `write_count`, the service crashes while it signs its queue again."""
    entries_by_height, gateway = {}, Gateway(bench)
    bench.create_blocks = lambda entry: [entries_by_height.setdefault(bench.district.height + 1, [entry])]

    async def collect_own_entries(height):
        entries, header = dict(enumerate(entries_by_height[height])), bench.headers[height]
        return SimpleNamespace(value=entries, proof=SimpleNamespace(header=header))

    monkeypatch.setattr(lost_counts, "Reader", lambda *_: mock.Mock(collect_own_entries=collect_own_entries))
    for value_wh in (429_496_000, 600.3):
        gateway.sign_value(value_wh)
        bench.drain(gateway.service)
    gateway = Gateway(bench, "empty")
    CountRestorer(None, bench.credentials.key, gateway.service, gateway.assembler)
    for value_wh in values_wh:
        gateway.sign_value(value_wh)
        bench.district.time_ms += MAX_GLITCH_MS // 2
    queued_count = gateway.service.get_status().queued_reading_count
    bench.reasons.clear()
    if write_count:
        writes = [reading_queue._write_files] * write_count + [mock.Mock(side_effect=OSError)]
        with monkeypatch.context() as patch, pytest.raises(ExceptionGroup):
            patch.setattr(reading_queue, "_write_files", lambda *arguments: writes.pop(0)(*arguments))
            bench.runner.run(asyncio.wait_for(gateway.service.submit_readings(), 10))
        gateway = Gateway(bench, "empty")
    bench.drain(gateway.service)
    assert gateway.sign_value(2400) == round(MODULUS_WH + 2400)
    bench.drain(gateway.service)
    assert bench.reasons[0] == Reason.IMPLAUSIBLE_REGISTER and set(bench.reasons[1:]) == {None}
    assert len(bench.reasons) > queued_count + 1
    assert not bench.district.state.metering.table[1, IS_SUSPENDED]

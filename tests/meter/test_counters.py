"""Overflows and false zeros of a polled meter's energy registers."""

from contextlib import suppress
from types import SimpleNamespace

import pytest

from gridquorum.equipment.driver import DeviceError
from gridquorum.meter.polling import SampleAssembler
from gridquorum.protocol.genesis import MeterCard
from gridquorum.protocol.registers import MAX_GLITCH_MS
from tests.equipment.devices import ModbusServer, create_meter_model, create_sunspec_image
from tests.equipment.support import create_config, create_driver, run_with_driver

# It delivers 1,000 Wh in a second.
CARD = MeterCard.create("M", bytes(32), (3_600_000, 0), (1,) * 4, (1000,) * 4)
TOP = 2**32 - 1000


def sign_values(raw_values, exponent, last_wh=None, spacing_ms=1000, register=0):
    """Return what is signed of one register, whose neighbour counts."""
    clock, samples = SimpleNamespace(time_ms=0), []
    clock.get_monotonic_ms = clock.get_time_ms = lambda: clock.time_ms
    last_signed = None if last_wh is None else (0, (last_wh, last_wh, 0, 0), (0,) * 4)

    async def poll_meter():
        configs = {"electricity": create_config(server, "sunspec")}
        assembler = SampleAssembler(
            configs, CARD, clock, lambda _, values: samples.append(values), last_signed
        )
        for raw in raw_values:
            registers = (50, raw) if register else (raw, 50)
            server.holding |= create_sunspec_image(create_meter_model(*registers, exponent))
            clock.time_ms += spacing_ms
            with suppress(DeviceError):
                assembler.add_snapshot("electricity", await driver.read_snapshot())

    with ModbusServer() as server:
        run_with_driver(driver := create_driver(server, "sunspec"), poll_meter)
    return [values[register] for values in samples]


@pytest.mark.parametrize("exponent", [-1, -2, -3])
def test_overflow_of_a_fine_counter_is_counted_and_survives_a_restart(exponent):
    expected = [round(raw * 10.0**exponent) for raw in (TOP, 2**32 + 2000, 2**32 + 5000, 2**32 + 9000)]
    assert sign_values([TOP, 2000, 5000], exponent) == expected[:3]
    assert sign_values([2000], exponent, last_wh=expected[0]) == expected[1:2]
    assert sign_values([9000], exponent, last_wh=expected[2]) == expected[3:]


def test_reset_is_signed_as_a_fall_and_a_glitch_does_not_lose_the_count():
    assert sign_values([10**9, 10, 20], -1) == [10**8, 1, 2]
    assert sign_values([TOP, 1004, 10**9, 2004], -1) == [429_496_630, 429_496_830, 10**8, 429_496_930]


def test_overflow_that_the_ledger_follows_is_left_to_it():
    assert sign_values([TOP, 5], 0) == [TOP, 5]


@pytest.mark.parametrize("register", [0, 1])
def test_zero_after_a_restart_is_signed_only_if_it_lasts_or_was_signed_before(register):
    assert sign_values([0, 0, 701], 0, last_wh=700, register=register) == [701]
    assert sign_values([0], 0, last_wh=0, register=register) == [0]
    assert sign_values([0, 0, 0], 0, last_wh=700, spacing_ms=MAX_GLITCH_MS, register=register) == [0]

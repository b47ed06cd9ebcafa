"""Powers and registers beyond 32 bits. test_exchange.py checks the update at the limits."""

import numpy as np
import pytest
from msgspec.structs import replace
from numpy.testing import assert_array_equal

from gridquorum.market.core.arrays import stack_vectors
from gridquorum.market.metering.meter_table import Meter, create_rows
from gridquorum.market.metering.readings import judge_readings
from gridquorum.market.metering.register_steps import MAX_STEP_WH
from gridquorum.market.settlement.positions import assess_trades, create_empty_position
from gridquorum.market.settlement.prices import MAX_PRICE_MICROS_PER_KWH
from gridquorum.protocol.encoding import (
    VECTOR32_SIZE,
    decode_power_vector,
    encode,
    encode_power_vector,
    encode_vector32,
)
from gridquorum.protocol.entries import parse_entry
from gridquorum.protocol.entry_table import EntryTable
from gridquorum.protocol.genesis import MeterCard
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payloads import Reading
from gridquorum.protocol.registers import compute_steps_wh
from gridquorum.protocol.units import HOUR_MS, MAX_POWER_W, VECTOR_SHAPE
from tests.market.district import District

GIGAWATT_W = 10**9


def test_vector_that_fits_int32_has_the_encoding_of_release_0_1_0():
    power_w = np.resize([-(2**31), -1, 0, 2**31 - 1], VECTOR_SHAPE)
    assert encode_power_vector(power_w) == power_w.astype("<i4").tobytes()


def test_vectors_of_mixed_widths_survive_encoding():
    power_w = np.zeros((4, *VECTOR_SHAPE), np.int64)
    power_w[1] = np.resize([-MAX_POWER_W, -(2**31) - 1, -(2**32), 2**31, 2**32, MAX_POWER_W], VECTOR_SHAPE)
    power_w[2, 0, 3], power_w[3] = 2**31, -7
    vectors = list(map(encode_power_vector, power_w))
    assert [len(vector) - VECTOR32_SIZE for vector in vectors] == [0, 192, 4, 0]
    assert_array_equal([decode_power_vector(vector) for vector in vectors], power_w)
    assert_array_equal(stack_vectors(vectors), power_w)


@pytest.mark.parametrize("high_byte", [b"\x01", b"\x7f", b"\x80"])
def test_bid_whose_low_words_are_within_bounds_is_rejected_for_its_high_bytes(high_byte):
    district = District()
    district.open_solve()
    power_w = encode_vector32(np.zeros(VECTOR_SHAPE, np.int64)) + high_byte
    bid = district.sign(replace(district.create_bid(1).payload, power_w=power_w), 1)
    assert [rejection.reason for rejection in district.commit([bid]).rejections] == [Reason.OUT_OF_BOUNDS]


def test_solve_of_sites_with_tens_of_gigawatts_reaches_the_optimum():
    district = District(limit_w=MAX_POWER_W)
    district.demand_w *= 60_000
    district.slope_w *= 60_000
    district.open_solve()
    while district.outcome.solve_end is None:
        district.commit([district.create_bid(site) for site in district.sites])
    assert district.outcome.solve_end.failure is None
    schedule_w, demand_w, slope_w = district.get_schedule_w(), district.demand_w[:, 0], district.slope_w[:, 0]
    expected_w = demand_w - slope_w * demand_w.sum(0) / slope_w.sum(0)
    assert np.abs(expected_w).max() > 15 * GIGAWATT_W
    assert np.abs(schedule_w[:, 0] - expected_w).max() < 0.2 * GIGAWATT_W
    assert np.abs(schedule_w.sum(0)).max() <= district.genesis.parameters.balance_tolerance_w


def test_largest_position_at_the_highest_price_is_valued_exactly():
    price, power_w = MAX_PRICE_MICROS_PER_KWH, np.array([[MAX_POWER_W, 0]])
    position = replace(create_empty_position(1, (0, 0)), packed_power_w=power_w.astype("<i8").tobytes())
    prices = np.array([[(price, 0)], [(0, 0)], [(0, 0)]])
    assert assess_trades(position, prices, power_w).gains_micros.tolist() == [MAX_POWER_W * price // 4000]


@pytest.mark.parametrize(
    ("earlier_wh", "later_wh", "expected_wh"),
    [
        (2**32 - 3, 4, 7),
        (2**32 - 3, 2**32 + 4, 7),
        # A gateway of release 0.1.0 signed the earlier value modulo 2^32.
        (10, 5 * 2**32 + 17, 7),
        (2**32, 2**36, 15 * 2**32),
        (2**32 + 9, 9, -(2**32)),
        (9, 2, -7),
    ],
)
def test_register_step_suits_narrow_and_wide_registers(earlier_wh, later_wh, expected_wh):
    assert compute_steps_wh([earlier_wh], [later_wh]) == [expected_wh]


@pytest.mark.parametrize(
    ("hour_count", "step_wh", "is_believed"),
    [(3, 60 * GIGAWATT_W, True), (3, 80 * GIGAWATT_W, False), (100, MAX_STEP_WH + 1, False)],
)
@pytest.mark.parametrize("first_wh", [5, 2**40])
def test_meter_of_20_gigawatts_is_believed_after_hours_of_silence(first_wh, hour_count, step_wh, is_believed):
    table = create_rows((Meter(MeterCard("grid", bytes(32), (25 * GIGAWATT_W, 0))),))
    digest = bytes(32)
    for sequence, (time_ms, register_wh) in enumerate(
        [(0, first_wh), (hour_count * HOUR_MS, first_wh + step_wh)]
    ):
        entry = parse_entry(bytes(96) + encode(Reading(sequence, time_ms, (0, register_wh, 0, 0), digest)))
        readings, digest = EntryTable.from_entries([entry]).read_readings(), entry.digest
        spans = judge_readings(table, np.zeros(1, np.int64), readings, time_ms, sequence).spans
    assert spans[spans[:, 2] > 0].tolist() == [[0, 0, hour_count * HOUR_MS, 0, step_wh, 0, 0]] * is_believed

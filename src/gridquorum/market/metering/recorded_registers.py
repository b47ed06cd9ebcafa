"""Compares the registers in a service record with what the ledger knows of its meter."""

from collections.abc import Sequence

import numpy as np

from gridquorum.market.metering.installations import NEVER_MS, UNKNOWN_REGISTER_WH, Anchors, Installations
from gridquorum.market.metering.meter_table import (
    BASE,
    LAST_ADVANCE_MS,
    OFFSETS_WH,
    REGISTERS_WH,
    TIME_MS,
    has_sample,
)
from gridquorum.market.metering.register_steps import get_rating_w, is_step_possible
from gridquorum.protocol.cases import MeterService, get_closing_registers_wh, get_opening_registers_wh
from gridquorum.protocol.registers import compute_step_wh
from gridquorum.protocol.units import MARKET_COUNT, Int64Array


def are_registers_applied(installations: Installations, service: MeterService) -> bool:
    """Whether the meter's `installations` have every register that `service` states, at its time."""
    # An installation whose successor starts in a final day is stored as ending with the final days.
    ends_ms = np.minimum(installations.ends_ms, np.append(installations.starts_ms[1:], NEVER_MS))
    ends = (
        (get_opening_registers_wh(service), installations.opening_registers_wh, installations.starts_ms),
        (get_closing_registers_wh(service), installations.closing_registers_wh, ends_ms),
    )
    # An end at the start of the first open day is stored 1 ms later.
    return all(
        stated_wh is None or list(stated_wh) in stored_wh.reshape(len(times_ms), -1)[is_near].tolist()
        for stated_wh, stored_wh, times_ms in ends
        for is_near in (abs(times_ms - service.time_ms) <= 1,)
    )


def is_closing_possible(row: Int64Array, anchors: Anchors, service: MeterService) -> bool:
    """A final run ignores closing registers to which no reading leads, so such a record must be refused.

    `row` and `anchors` are the meter's. The base may be a glitch, so the last anchor can stand in for it.
    """
    if (closing_wh := get_closing_registers_wh(service)) is None:
        return True
    for market in range(MARKET_COUNT):
        closing, samples = (service.time_ms, closing_wh[2 * market : 2 * market + 2]), []
        if has_sample(row, BASE):
            samples.append((row.item(BASE + TIME_MS), _get_base_wh(row)[2 * market : 2 * market + 2]))
        if anchors.registers_wh[-1, market, 0] != UNKNOWN_REGISTER_WH:
            samples.append((anchors.times_ms.item(-1, market), anchors.registers_wh[-1, market].tolist()))
        if samples and not any(
            _can_follow(row, market, *sorted((item, closing), key=_get_time_ms)) for item in samples
        ):
            return False
    return True


def find_closing_registers_wh(row: Int64Array, service: MeterService, end_ms: int) -> Sequence[int] | None:
    """Unless `service` states them, they are the values that the gateway has repeated beyond `end_ms`."""
    is_repeated = row[LAST_ADVANCE_MS] <= end_ms < row[BASE + TIME_MS]
    return get_closing_registers_wh(service) or (_get_base_wh(row) if is_repeated else None)


def _get_base_wh(row: Int64Array) -> list[int]:
    return list(map(int, row[BASE + REGISTERS_WH : BASE + OFFSETS_WH]))


def _get_time_ms(sample: tuple[int, Sequence[int]]) -> int:
    return sample[0]


def _can_follow(
    row: Int64Array, market: int, earlier: tuple[int, Sequence[int]], later: tuple[int, Sequence[int]]
) -> bool:
    """Each sample has a time and the two registers of `market`."""
    elapsed_ms, rating_w = later[0] - earlier[0], int(get_rating_w(row, 2 * market))
    return all(
        is_step_possible(row, register, compute_step_wh(old_wh, new_wh, rating_w, elapsed_ms), elapsed_ms)
        for register, (old_wh, new_wh) in enumerate(zip(earlier[1], later[1], strict=True), 2 * market)
    )

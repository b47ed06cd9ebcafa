"""Registers that their meters update rarely open no case, and hide no theft for long."""

import numpy as np
import pytest

from gridquorum.protocol.units import HOUR_MS, INTERVAL_MS, MINUTE_MS
from tests.market.meter_cards import declare_registers
from tests.market.test_late_readings import GRID, ExactDistrict

INTERVAL_COUNT = 32


def delay_updates(district, index, period_ms, phase_ms):
    """The meter repeats its register of the last multiple of `period_ms` since `phase_ms`."""
    meter, sign_reading = district.meters[index], district.meters[index].sign_reading
    totals_wh = 7_000_001 * (1 + index) + np.append(0, district.true_wh[index].cumsum())

    def sign_stale_reading(time_ms, _):
        elapsed_ms = time_ms - district.start_ms
        update_ms = elapsed_ms - (elapsed_ms - phase_ms) % period_ms
        value_wh = int(np.interp(update_ms / INTERVAL_MS, range(len(totals_wh)), totals_wh))
        return sign_reading(time_ms, (0, value_wh, 0, 0) if index == GRID else (value_wh, 0, 0, 0))

    meter.sign_reading = sign_stale_reading


def run_district(district):
    """Every card allows an hour. Return the rules of the prompt and the final cases."""
    for index in range(len(district.meters)):
        declare_registers(district, index, max_age_ms=HOUR_MS)
    for _ in range(INTERVAL_COUNT):
        district.run_interval()
    return {flag.rule for flag in (*district.flags, *(finding.flag for finding in district.final.findings))}


@pytest.mark.parametrize("seed", range(8))
def test_slow_registers_open_no_case_and_change_no_total(seed):
    district, generator = ExactDistrict(seed), np.random.default_rng(seed)
    for index in range(len(district.meters)):
        period_ms = int(generator.choice([1, 5, 20, 60, 60])) * MINUTE_MS
        delay_updates(district, index, period_ms, generator.integers(period_ms))
    assert run_district(district) == set()
    true_wh = district.true_wh[:GRID, :INTERVAL_COUNT]
    assert list(map(district.sum_billed_wh, range(GRID))) == pytest.approx(
        true_wh.sum(1), abs=4 * int(true_wh.max())
    )


@pytest.mark.parametrize("period_minutes", [1, 60])
def test_theft_behind_slow_registers_opens_a_case(period_minutes):
    district = ExactDistrict(0, deviating_sites=())
    district.true_wh[GRID:, 4:] += 100_000
    for index in range(GRID):
        delay_updates(district, index, period_minutes * MINUTE_MS, 7 * index * MINUTE_MS)
    assert run_district(district) & {"feeder_gap", "false_meter"}

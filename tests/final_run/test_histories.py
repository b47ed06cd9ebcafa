"""Random histories against their physical truth: each member pays what complete, timely readings give."""

import numpy as np
import pytest

from gridquorum.market.metering.pages import REGISTERS_WH, TIME_MS
from gridquorum.market.settlement import open_days
from gridquorum.protocol.units import HORIZON, INTERVAL_MS
from tests.final_run.districts import START_MS, District, record_intervals, settle_district, start_ledger

DAY_COUNT = 3


def exchange_meter(ledger, district, meter, index, readings):
    """Record both registers at boundary `index`, and give the new installation its `readings`."""
    new_meter, installation = district.describe_meter(meter, index * INTERVAL_MS), len(readings)
    ledger.days = open_days.remove_meter(
        ledger.days, meter, new_meter.start_ms, new_meter.opening_registers_wh
    )
    ledger.days = open_days.install_meter(ledger.days, new_meter._replace(opening_registers_wh=[5, 6, 7, 8]))
    is_new = readings[meter][:, TIME_MS] >= new_meter.start_ms
    readings[meter], readings[installation] = readings[meter][~is_new], readings[meter][is_new]
    readings[installation][:, REGISTERS_WH] += np.array([5, 6, 7, 8]) - new_meter.opening_registers_wh


def settle_history(seed):
    """One meter of any kind has an outage near midnight, in which a site leaves its rows. One is exchanged.

    The readings arrive in random parts, and each day's run starts as soon as it can.
    """
    district = District(
        seed, 6, 2, 1 + seed % 2, DAY_COUNT, load_range_wh=(100_000, 100_001), error_fraction=0
    )
    generator = district.generator
    silent, exchanged = generator.integers(district.meter_count, size=2).tolist()
    first = int(generator.integers(50, 100))
    end = first + int(generator.choice([8, 16, 30, 60, 130]))
    start, site = (
        int(generator.integers(first, end - 5)),
        silent if silent < 4 else int(generator.integers(4)),
    )
    district.true_wh[site, 0, start : start + 6] += generator.choice([100_000, -35_000])
    district.update_flows()
    readings = district.sign_all_readings(outages=[(silent, range(15 * first + 1, 15 * end))])
    ledger = start_ledger(district)
    exchange_meter(ledger, district, exchanged, int(generator.integers(1, DAY_COUNT * HORIZON)), readings)
    for index in (
        *np.sort(generator.integers(1, district.interval_count, 4)).tolist(),
        district.interval_count,
    ):
        now_ms = START_MS + index * INTERVAL_MS
        for installation in generator.permutation(len(readings)).tolist():
            is_signed = readings[installation][:, TIME_MS] <= now_ms
            if is_signed.any():
                ledger.add_readings({installation: readings[installation][is_signed]})
                readings[installation] = readings[installation][~is_signed]
        record_intervals(ledger, district, index)
        ledger.finish_runs(now_ms)
    ledger.finish_runs()
    return ledger, settle_district(district)


@pytest.mark.parametrize("seed", range(12))
def test_each_member_pays_for_its_true_energy_at_each_intervals_price(seed):
    ledger, expected = settle_history(seed)
    assert ledger.findings == []
    assert np.array_equal(ledger.sum_billed_wh(), expected.sum_billed_wh())
    assert np.abs(ledger.sum_lines() - expected.sum_lines()).max() < 100_000

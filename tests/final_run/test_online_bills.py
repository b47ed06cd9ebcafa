"""Compares the final run with each interval's bills, in timely districts and in the known issues."""

from unittest import mock

import numpy as np
import pytest

from gridquorum.market.balancing.corrected_rows import RESPONSE_MS
from gridquorum.market.settlement.late_corrections import cancel_late_trade
from gridquorum.market.transition import trades
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.units import ELECTRICITY, MINUTE_MS, QWH_PER_KWH
from tests.final_run.districts import OWN_KINDS
from tests.final_run.recording import record_districts
from tests.market import test_high_readings as high
from tests.market import test_late_readings as late
from tests.market.test_late_corrections import STANDBY, run_delayed_correction
from tests.market.test_late_readings import CHECK_METER, GRID, ExactDistrict
from tests.market.test_metering import CLEAN_WH, Bench
from tests.market.test_unseen_theft import run_beside_coarse_meter


@pytest.fixture(autouse=True)
def record_all_districts():
    with record_districts():
        yield


def run_timely_district(seed, interval_count):
    district = ExactDistrict(seed)
    for _ in range(interval_count):
        district.run_interval()
    return district


@pytest.mark.parametrize("seed", range(10))
def test_own_lines_of_a_timely_district_are_equal_to_the_micro(seed):
    district = run_timely_district(seed, 24)
    ledger = district.recording.settle()
    for kind in OWN_KINDS:
        assert ledger.sum_lines(kind).tolist() == district.list_totals(kind)
    assert ledger.sum_lines()[GRID] == district.sum_lines(GRID)


@pytest.mark.parametrize("seed", range(3))
def test_shares_do_not_depend_on_when_readings_arrive(seed):
    timely, delayed = (
        run_timely_district(seed, 25).recording.settle(),
        late.run_with_backlogs(seed).recording.settle(),
    )
    assert delayed.encode_results() == timely.encode_results()
    assert timely.sum_lines(LineKind.RENT).all()


def test_high_value_that_lasts_beyond_a_boundary_moves_no_energy_beside_a_check_meter():
    """The register is 10 kWh high from minute 20 to minute 35, and never falls."""
    bench = Bench()
    for minute in range(0, 125, 5):
        time_ms, register_wh = bench.start_ms + minute * MINUTE_MS, CLEAN_WH[0] + 4000 * minute
        site = bench.meter.sign_reading(time_ms, (register_wh + 10_000 * (20 <= minute <= 35), 0, 0, 0))
        bench.commit([site, bench.check_meter.sign_reading(time_ms, (register_wh, 0, 0, 0))], time_ms)
    assert bench.recording.settle().stack_energies()[0, 0, :3].tolist() == [60_000] * 3


def test_low_value_after_a_true_peak_moves_no_energy():
    district = high.start_steady_district()
    for meter, register in ((0, 0), (GRID, 1), (CHECK_METER, 0)):
        high.add_glitch(district, meter, register, 30_000, range(22, 999))
    high.add_glitch(district, 0, 0, -30_000, range(33, 40))
    high.run_with_outages(district, 3, 4)
    assert district.recording.settle().stack_energies()[0, 0].tolist() == [60_000, 90_000, 60_000, 60_000]


def test_low_value_in_a_sites_outage_opens_no_case():
    district = high.start_steady_district()
    high.add_glitch(district, 0, 0, -32_768, range(89, 106))
    high.run_with_outages(district, 1, 20, [(0, range(4, 6))])
    ledger = district.recording.settle()
    assert ledger.findings == []
    assert ledger.stack_energies()[0, 0] == pytest.approx([60_000] * 20, abs=2000)


def test_site_with_lost_readings_does_not_pay_for_a_lost_member():
    district = ExactDistrict(0, deviating_sites=())
    district.true_wh[[GRID, CHECK_METER], 3] += 25_000
    for index in range(24):
        district.run_interval(dead_meters=[0] * (2 <= index < 4))
    ledger = district.recording.settle()
    assert ledger.stack_energies()[0, 0] == pytest.approx(district.true_wh[0, :24], abs=1)
    assert ledger.list_cases() == [("feeder_gap", 0)]
    assert not ledger.sum_lines(LineKind.FEEDER_LOSS).any()


def test_first_queue_that_ends_with_an_idle_gap_is_billed_once():
    """No reading shows how long the gap was on a monotonic clock, as after a reboot."""
    bench, steps_wh = Bench(), np.where((np.arange(120) < 70) | (np.arange(120) >= 115), 6000, 0)
    entries = [
        bench.meter.sign_reading(
            bench.start_ms + minute * MINUTE_MS, (CLEAN_WH[0] + int(steps_wh[:minute].sum()), 0, 0, 0)
        )
        for minute in (*range(71), *range(115, 121))
    ]
    for index in range(1, 9):
        bench.commit(entries * (index == 8), bench.start_ms + 15 * index * MINUTE_MS)
        bench.commit(time_ms=bench.state.settlement.deadline_ms)
    assert bench.recording.settle().sum_billed_wh()[0, 0] == 450_000


def test_stated_resolution_separates_a_theft_beside_an_idle_meter_from_a_coarse_register():
    assert run_beside_coarse_meter(is_theft=True).recording.settle().list_cases() == [("feeder_gap", 0)]
    assert run_beside_coarse_meter(is_theft=False).recording.settle().findings == []


@pytest.mark.parametrize("seed", range(12))
def test_high_values_hide_no_lasting_theft(seed):
    """Site 0 bypasses 15 kWh in each interval from index 4 on, and fakes a high value every 30 minutes."""
    district, generator = high.start_steady_district(seed), np.random.default_rng(seed)
    district.true_wh[GRID:, 4:] += 15_000
    for minute in range(50, 210, 30):
        first_minute, count = generator.integers((minute, 5), (minute + 10, 20)).tolist()
        high.add_glitch(
            district,
            0,
            seed % 2,
            int(generator.integers(10_000, 30_000)),
            range(first_minute, first_minute + count),
        )
    high.run_with_outages(district, 5, 14)
    assert ("feeder_gap", 0) in district.recording.settle().list_cases()


@pytest.mark.parametrize("delay_s", [9, 20])
def test_delayed_correction_bills_only_deliverable_supply(delay_s):
    """The plant follows every set-point, so it must not have to buy back what it sold for the delay."""
    cancelled, record_late_supply = [], trades._record_late_supply

    def cancel_trade(state, block):
        new_state = record_late_supply(state, block)
        if new_state is not state and not cancelled:
            plan, topology = state.schedule.plan, state.roster.topology
            position = state.settlement.positions[plan.correction.interval]
            cancelled.extend(
                (
                    position,
                    cancel_late_trade(
                        topology, position, plan.correction, plan.solve, block.time_ms + RESPONSE_MS
                    ),
                )
            )
        return new_state

    with mock.patch.object(trades, "_record_late_supply", cancel_trade):
        district, _ = run_delayed_correction(delay_s, 49)
    metered_w = 4 * district.bills[1][1][STANDBY].metered_wh[ELECTRICITY]
    (sold_w, kept_w), (old, new) = (item.power_w[STANDBY, ELECTRICITY] for item in cancelled), cancelled
    assert sold_w < metered_w - 5000 <= kept_w < -20_000
    # Every site trades its part back at the correction's price, and the rows still balance.
    price = old.prices_micros_per_kwh[ELECTRICITY]
    assert np.array_equal(
        (new.traded_micros - old.traded_micros)[:, 0],
        (new.power_w - old.power_w)[:, 0] * price // QWH_PER_KWH,
    )
    assert new.power_w[:, 0].sum() == old.power_w[:, 0].sum()

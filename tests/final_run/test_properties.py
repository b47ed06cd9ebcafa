"""The promises of a final bill, on random districts with faults, against their physical truth."""

from typing import NamedTuple

import msgspec
import numpy as np
import pytest

from gridquorum.market.metering.anchors import record_adjustments
from gridquorum.market.metering.installations import create_installations
from gridquorum.market.metering.measurement import measure_installations
from gridquorum.market.metering.pages import TIME_MS, add_readings
from gridquorum.market.metering.window import Window
from gridquorum.market.settlement import open_days
from gridquorum.market.settlement.charges import compute_own_lines
from gridquorum.market.settlement.deviations import Terms
from gridquorum.market.settlement.prices import compute_premiums
from gridquorum.market.state import _encode_custom_value, decode_snapshot
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.final_bills import Quality
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, MINUTE_MS, QWH_PER_KWH, QWH_PER_WH
from tests.final_run.districts import (
    FIRST_INTERVAL,
    OWN_KINDS,
    REFERENCE_PRICES,
    START_MS,
    District,
    Glitch,
    record_intervals,
    settle_district,
    start_ledger,
)

DAY_MINUTES = 15 * HORIZON


class Case(NamedTuple):
    district: District
    period_minutes: int
    outages: list
    glitch: Glitch

    def sign_readings(self):
        return self.district.sign_all_readings(self.period_minutes, self.outages, self.glitch)


def draw_case(seed, outage_count=1):
    """Two days with one glitch, which often lasts beyond midnight, and outages that begin near it."""
    generator = np.random.default_rng((seed, 1))
    depth = 1 + 3 * (seed % 3 == 0)
    feeder_count = 4 if depth > 1 else int(generator.integers(1, 3))
    district = District(seed, int(generator.choice([4, 8, 16])), feeder_count, depth, 2, is_noisy=seed % 2)
    meter = int(generator.integers(district.meter_count))
    market = int(generator.integers(2)) * int(district.true_wh[meter, 1].any())
    true_wh = district.true_wh[meter, market]
    # One glitch in five is in the idle register.
    register = 2 * market + int((true_wh.sum() < 0) ^ (generator.random() < 0.2))
    amount_wh = generator.choice([-1, 1]) * np.abs(true_wh).mean() * np.exp(generator.uniform(-3, 1))
    start = int(generator.integers(1350, 1460) if generator.random() < 0.4 else generator.integers(100, 1300))
    minutes, gateway = (
        range(start, start + generator.integers(1, 91)),
        (None, "reading", "second")[generator.integers(3)],
    )
    outages = [
        (
            int(generator.integers(district.meter_count)),
            range(first, first + generator.choice([10, 30, 60, 200, 600])),
        )
        for first in start + generator.integers(-90, 90, outage_count)
    ]
    return Case(
        district,
        int(generator.choice([1, 5, 15])),
        outages,
        Glitch(meter, register, int(amount_wh), minutes, gateway),
    )


def draw_disturbed_case(seed):
    """Add large deviations during the outages and, for every fourth seed, a theft."""
    case = draw_case(seed, outage_count=4)
    district = case.district
    for meter, minutes in case.outages:
        if meter < district.grid:
            district.true_wh[meter, :, minutes.start // 15 + 1] *= 2
    district.update_flows()
    district.gains[0, :, 40:] *= 0.6 if seed % 4 == 0 else 1
    return case


@pytest.mark.parametrize("seed", range(8))
def test_any_order_delay_or_repetition_before_the_deadline_gives_identical_bills(seed):
    case, generator = draw_disturbed_case(seed), np.random.default_rng(seed)
    readings = case.sign_readings()
    expected, ledger = settle_district(case.district, readings), start_ledger(case.district)
    installations = np.concatenate([np.full(len(items), index) for index, items in readings.items()])
    rows = generator.permutation(
        np.r_[: len(installations), generator.integers(len(installations), size=999)]
    )
    for index, batch in enumerate(np.array_split(rows, 3), 1):
        record_intervals(ledger, case.district, 60 * index)
        ledger.days = open_days.add_readings(
            ledger.days, installations[batch], np.vstack(list(readings.values()))[batch]
        )
    record_intervals(ledger, case.district)
    ledger.finish_runs()
    assert ledger.encode_results() == expected.encode_results()


@pytest.mark.parametrize("seed", range(4))
def test_run_that_starts_once_all_meters_have_reported_equals_one_at_the_deadline(seed):
    """Each meter's queue lags by up to four hours, and a run advances by a few steps in each interval."""
    case, generator = draw_disturbed_case(seed), np.random.default_rng(seed)
    queues, ledger = case.sign_readings(), start_ledger(case.district)
    expected = settle_district(case.district, queues)
    for index in range(1, case.district.interval_count + 1):
        time_ms, is_last = START_MS + index * INTERVAL_MS, index == case.district.interval_count
        if index % 4 == 0 or is_last:
            lags_ms = generator.integers(16 * INTERVAL_MS, size=len(queues)) * (not is_last)
            counts = [
                np.count_nonzero(queues[meter][:, TIME_MS] <= time_ms - lag_ms)
                for meter, lag_ms in enumerate(lags_ms)
            ]
            ledger.add_readings({meter: queues[meter][:count] for meter, count in enumerate(counts)})
            queues = {meter: queues[meter][count:] for meter, count in enumerate(counts)}
        record_intervals(ledger, case.district, index)
        for _ in range(3):
            if open_days.is_run_due(ledger.days, time_ms, ledger.delay_day_count):
                ledger.advance_run()
    assert len(ledger.summaries) == 1
    ledger.finish_runs(time_ms)
    assert ledger.encode_results() == expected.encode_results()


@pytest.mark.parametrize(
    ("seed", "step_meter_count"), [(0, 1), (1, 1), (2, 2), (3, 3), (4, 5), (6, 1), (9, 2)]
)
def test_result_depends_neither_on_the_size_of_the_steps_nor_on_snapshots_between_them(
    seed, step_meter_count
):
    case = draw_disturbed_case(seed)
    readings, ledger = case.sign_readings(), start_ledger(case.district, step_meter_count=step_meter_count)
    ledger.add_readings(readings)
    record_intervals(ledger, case.district)
    while open_days.is_run_due(ledger.days, 1 << 59, ledger.delay_day_count):
        ledger.advance_run()
        ledger.days = decode_snapshot(None, encode_days(ledger.days), open_days.OpenDays)
    expected = settle_district(case.district, readings)
    assert ledger.encode_results() == expected.encode_results()
    assert encode_days(ledger.days) == encode_days(expected.days)


def encode_days(days):
    return msgspec.msgpack.encode(days, enc_hook=_encode_custom_value)


@pytest.mark.parametrize("seed", range(8))
def test_each_days_payments_sum_to_zero_and_only_the_rounding_stays_undistributed(seed):
    case = draw_disturbed_case(seed)
    ledger, balance_micros = settle_district(case.district, case.sign_readings()), 0
    assert len(ledger.summaries) == 2
    for summary in ledger.summaries:
        bills = [bill for bill in ledger.bills if bill.first_interval == summary.first_interval]
        accounts_micros = summary.balancing_payment_micros + sum(
            dict(summary.suspense_payments_micros).values()
        )
        assert sum(bill.total_micros for bill in bills) + accounts_micros == 0
        balance_micros -= summary.balancing_payment_micros
        assert -len(bills) < balance_micros <= 0
    assert any(summary.suspense_payments_micros for summary in ledger.summaries) == (seed % 4 == 0)


def move_clock(readings, generator):
    """The clock runs fast or slow, and steps by up to three hours twice."""
    times_ms = readings[:, TIME_MS] - START_MS
    times_ms += times_ms * generator.integers(-20, 20) // 1000
    for row in generator.integers(len(readings), size=2):
        times_ms[row:] += MINUTE_MS * generator.integers(-180, 180)
    return np.column_stack((START_MS + times_ms, readings[:, 1:]))


@pytest.mark.parametrize("seed", range(12))
def test_billed_energy_is_the_closing_less_the_opening_register_whatever_the_clock_did(seed):
    """Every site's meter is removed on the second day. The run of the first misses some of the readings."""
    case, generator = draw_disturbed_case(seed), np.random.default_rng(seed)
    district, readings, ledger = case.district, case.sign_readings(), start_ledger(case.district)
    sites, end_ms = range(district.grid + 1), MINUTE_MS * int(generator.integers(2000, 2 * DAY_MINUTES))
    for site in generator.choice(sites, 3, replace=False):
        readings[site] = move_clock(readings[site], generator)
    counts = [
        generator.choice([len(items), generator.integers(len(items) // 2)]) for items in readings.values()
    ]
    ledger.add_readings({meter: readings[meter][:count] for meter, count in enumerate(counts)})
    record_intervals(ledger, district, HORIZON + 8)
    ledger.finish_runs()
    ledger.add_readings(readings)
    for site in sites:
        closing_wh = district.read_registers(site, [end_ms])[0].tolist()
        ledger.days = open_days.remove_meter(ledger.days, site, START_MS + end_ms, closing_wh)
    record_intervals(ledger, district)
    ledger.finish_runs()
    advances_wh = np.array([np.diff(district.read_registers(site, [0, end_ms]), axis=0)[0] for site in sites])
    assert np.array_equal(ledger.sum_billed_wh(), advances_wh[:, ::2] - advances_wh[:, 1::2])


# In the last four, one step of the glitch lies in a gap in the readings.
@pytest.mark.parametrize("seed", [*range(36), 1419, 1458, 1545, 1588])
def test_one_glitch_opens_no_case_and_changes_no_total(seed):
    case = draw_case(seed)
    ledger = settle_district(case.district, case.sign_readings())
    assert ledger.findings == []
    sites = slice(case.district.grid + 1)
    assert np.array_equal(ledger.sum_billed_wh(), case.district.metered_wh[sites, :, : 2 * HORIZON].sum(2))


@pytest.mark.parametrize("seed", range(12))
def test_glitch_that_the_gateway_sees_changes_no_own_line(seed):
    case = draw_case(seed, outage_count=0)
    glitch = case.glitch._replace(gateway="second")
    ledger = settle_district(case.district, case._replace(glitch=glitch).sign_readings())
    # The gateway estimates the energy of the second in which the step falls.
    tolerance_micros = 2 * 930_000 * np.abs(case.district.true_wh).max() / 900 / 1000
    expected_micros = case.district.compute_own_micros(case.district.metered_wh)
    assert ledger.sum_lines(*OWN_KINDS) == pytest.approx(expected_micros, abs=tolerance_micros)


class SiteAudit:
    """Recomputes a site's bills from its card, readings and rows, the prices, and what its bills publish."""

    def __init__(self, district, site, readings):
        self.district, self.site, self.indexes = district, site, np.zeros(1, np.int64)
        self.installations, self.anchors = create_installations([district.describe_meter(site)])
        self.readings = readings

    def measure_day(self, bill):
        """Take from `bill` only the intervals that it marks as changed by the other meters."""
        window, first = Window(bill.first_interval, HORIZON), bill.first_interval - FIRST_INTERVAL
        rows, columns = np.zeros(len(self.readings), np.int64), slice(first, first + len(window.indexes))
        pages = add_readings(
            {}, bill.first_interval, rows, self.readings, self.installations.opening_registers_wh[rows]
        )
        own = measure_installations(
            pages,
            self.installations,
            self.anchors,
            self.indexes,
            window,
            self.district.rows_wh[None, self.site, :, columns],
            self.district.network.limits_wh[None, self.site],
            self.district.prices[None, :, columns],
        )
        own_wh, gross_wh, own_qualities = (item[..., :HORIZON] for item in own.series[:3])
        is_published = np.array([list(item.qualities) for item in bill.energies]) >= Quality.SUBSTITUTED
        changes_wh = (np.array([item.metered_wh for item in bill.energies]) - own_wh) * is_published
        is_added = own_qualities == Quality.ESTIMATED
        # What they have placed in a gap from the previous day is no late energy.
        is_continued = np.logical_and.accumulate(own_qualities == Quality.INTERPOLATED, 2)
        taken_wh, moved_wh = (changes_wh * is_continued).sum(2) * (own.late_wh != 0), changes_wh * ~is_added
        moved_wh[..., 0] -= taken_wh
        self.anchors = record_adjustments(
            self.installations, own.anchors, window, moved_wh, changes_wh * is_added
        )
        net_wh = own_wh + changes_wh
        return (
            net_wh[0],
            (gross_wh - np.abs(own_wh) + np.abs(net_wh))[0].sum(1).clip(1),
            (own.late_wh - taken_wh)[0],
            own.late_prices[0],
        )

    def recompute_lines(self, bill, summary):
        net_wh, weights_wh, late_wh, late_prices = self.measure_day(bill)
        columns = np.arange(HORIZON) + bill.first_interval - FIRST_INTERVAL
        rows_w, prices = (
            QWH_PER_WH * self.district.rows_wh[self.site][:, columns].T,
            self.district.prices[:, columns].T,
        )
        terms = Terms(
            rows_w,
            prices,
            compute_premiums(prices, REFERENCE_PRICES, 30_000),
            np.full((HORIZON, 1), 30_000),
            rows_w != rows_w,
        )
        own = compute_own_lines(terms, net_wh.T, np.isin(FIRST_INTERVAL + columns, bill.blackout_intervals))
        lines = {(item.kind, item.market): item.amounts_micros.sum() for item in own}
        for market, energy in enumerate(bill.energies):
            lines[LineKind.TRADE, market] = (rows_w * prices // QWH_PER_KWH)[:, market].sum()
            lines[LineKind.CORRECTION, market] = late_wh[market] * late_prices[market] // 1000
            lines[LineKind.FEEDER_LOSS, market] = sum(
                pool.compute_share_micros(int(weights_wh[market])) for pool in energy.loss_pools
            )
        for kind, pool in ((LineKind.RENT, summary.rent_pool), (LineKind.BALANCING, summary.balancing_pool)):
            lines[kind, None] = pool.compute_share_micros(int(weights_wh.sum()))
        return {key: amount_micros for key, amount_micros in lines.items() if amount_micros}


@pytest.mark.parametrize("seed", range(8))
def test_site_recomputes_its_bills_from_its_own_data_and_what_they_publish(seed):
    case = draw_disturbed_case(seed)
    readings = case.sign_readings()
    ledger = settle_district(case.district, readings)
    for site in range(case.district.grid):
        audit, bills = (
            SiteAudit(case.district, site, readings[site]),
            [item for item in ledger.bills if item.site == site],
        )
        for bill, summary in zip(bills, ledger.summaries, strict=True):
            # A moved refund depends on other meters' late energy, which is private.
            assert audit.recompute_lines(bill, summary) == {
                key: line.amount_micros
                for line in bill.lines
                if (key := (line.kind, line.market)) != (LineKind.FEEDER_LOSS, None)
            }
    assert (ledger.stack_energies("qualities") >= Quality.SUBSTITUTED).mean() < 0.05

"""The grid connection recovers what a new monthly peak costs it, once, and gains no more."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.audit.copy_reader import CopyReader
from gridquorum.audit.statement.table import read_statement
from gridquorum.client import Verifier
from gridquorum.market.settlement.open_days import REPORTED_INTERVAL_COUNT
from gridquorum.market.settlement.utility_accounts import check_invoice, settle_invoice
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.changes import AppliedChange, ParameterChange
from gridquorum.protocol.encoding import encode_power_vector, encode_vector32
from gridquorum.protocol.members import Members
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.parameters import BillingParameters, MarketParameters
from gridquorum.protocol.payments import PeakCharge, Tariff, UtilityInvoice
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, MINUTE_MS, QWH_PER_WH, VECTOR_SHAPE
from tests.audit.ledgers import seal_run, write_copy
from tests.market import plant_district
from tests.market.final_days import finalize_days
from tests.market.metered_district import START_INTERVAL
from tests.market.test_late_readings import CHECK_METER, GRID, ExactDistrict

PRICE_MICROS_PER_KW, BASE_PEAK_W, INTERVAL_COUNT = 12_000_000, 500_000, 12
# The second month begins with the district's seventh interval.
MONTH_STARTS = (START_INTERVAL + 6 - 31 * HORIZON, START_INTERVAL + 6)


def start_district(
    seed, approved_micros_per_kw, charge_micros_per_kw=PRICE_MICROS_PER_KW, is_congested=False, **keys
):
    district = ExactDistrict(
        seed, billing=BillingParameters(peak_charge_micros_per_kw=approved_micros_per_kw), **keys
    )
    charge = PeakCharge(charge_micros_per_kw, (BASE_PEAK_W,) * HORIZON, MONTH_STARTS)
    declare_charge(district, charge, is_congested)
    return district


def declare_charge(district, charge, is_congested=False):
    """The tariff applies to all trades so far. Prices exceed it only if `is_congested`."""
    prices = np.full(VECTOR_SHAPE, 50_000 if is_congested else 900_000)
    limits_w = encode_power_vector(np.full(VECTOR_SHAPE, 800_000))
    tariff = Tariff(GRID, 2 + district.height, 0, encode_vector32(prices), limits_w, None, 0, charge)
    assert district.commit([district.sign(tariff, district.keys.sites[GRID].bidding)]) == []


def change_approved_rate(district, micros_per_kw):
    change = ParameterChange(0, {"billing.peak_charge_micros_per_kw": micros_per_kw})
    district.replace_changes([AppliedChange(district.height, district.time_ms, change)])


def compute_cost_micros(district, months=(slice(6), slice(6, INTERVAL_COUNT))):
    peaks_w = [QWH_PER_WH * int(district.true_wh[GRID, month].max()) for month in months]
    return sum(max(peak_w - BASE_PEAK_W, 0) * PRICE_MICROS_PER_KW // 1000 for peak_w in peaks_w)


def sum_invoiced_peaks(district, cost_micros):
    """Return what the holder has received for its peaks, once the owners have recorded `cost_micros`."""
    utility, end_interval = district.final.history.utility, START_INTERVAL + len(district.summaries)
    invoice = UtilityInvoice(0, GRID, START_INTERVAL, end_interval, 0, 0, cost_micros)
    assert check_invoice(utility, range(end_interval), invoice, end_interval) is None
    _, amounts_micros = settle_invoice(utility, invoice, np.arange(GRID + 1) != GRID)
    assert amounts_micros.sum() == 0
    return -district.sum_lines(GRID, LineKind.PEAK_CHARGE) - amounts_micros[GRID]


def run_intervals(district, late_count=0):
    for index in range(INTERVAL_COUNT):
        district.run_interval({GRID: 0} if index < late_count else {})


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("late_count", [0, 3, 9])
def test_each_months_metered_peak_is_paid_once_whenever_its_readings_arrive(seed, late_count):
    district = start_district(seed, PRICE_MICROS_PER_KW)
    run_intervals(district, late_count)
    cost_micros = compute_cost_micros(district)
    assert [district.sum_lines(site, LineKind.PEAK_CHARGE) for site in range(4)] == [0, 0, 0, -cost_micros]
    assert sum_invoiced_peaks(district, cost_micros) == cost_micros > 0


@pytest.mark.parametrize("approved_micros_per_kw", [0, PRICE_MICROS_PER_KW])
@pytest.mark.parametrize("is_congested", [False, True])
def test_false_charge_gains_only_the_approved_rate_and_the_rent_until_the_invoice(
    approved_micros_per_kw, is_congested
):
    district = start_district(0, approved_micros_per_kw, 1 << 59, is_congested)
    run_intervals(district)
    approved_micros = compute_cost_micros(district) * bool(approved_micros_per_kw)
    assert (district.sum_lines(GRID, LineKind.RENT) > 0) == is_congested
    kept_micros = -district.sum_lines(GRID, LineKind.PEAK_CHARGE) - approved_micros
    assert 0 <= kept_micros <= district.sum_lines(GRID, LineKind.RENT)
    assert sum_invoiced_peaks(district, compute_cost_micros(district)) == compute_cost_micros(district)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("late_count", [0, 9])
def test_rent_pays_a_peak_once_under_the_default_parameters(seed, late_count):
    """The rate is so low that the rent covers it."""
    district = start_district(seed, 0, PRICE_MICROS_PER_KW // 1000, is_congested=True)
    district.true_wh[:, INTERVAL_COUNT - 3 : INTERVAL_COUNT] = district.true_wh[:, [INTERVAL_COUNT - 4]]
    run_intervals(district, late_count)
    cost_micros = compute_cost_micros(district) // 1000
    assert -district.sum_lines(GRID, LineKind.PEAK_CHARGE) == cost_micros > 0
    assert sum_invoiced_peaks(district, cost_micros) == cost_micros


def test_false_months_do_not_bill_a_peak_again():
    district = start_district(0, PRICE_MICROS_PER_KW)
    for index in range(INTERVAL_COUNT):
        start = START_INTERVAL + index - 40 * HORIZON * (index % 3 == 2)
        declare_charge(district, PeakCharge(PRICE_MICROS_PER_KW, (BASE_PEAK_W,) * HORIZON, (start, start)))
        district.run_interval()
    cost_micros = compute_cost_micros(district, [slice(INTERVAL_COUNT)])
    assert 0 < -district.sum_lines(GRID, LineKind.PEAK_CHARGE) <= cost_micros


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("late_count", [0, 9])
def test_import_that_the_other_meters_refute_is_no_peak(seed, late_count):
    """The grid's register jumps in one of the first intervals. Its readings are late from the second on."""
    district, generator = start_district(seed, PRICE_MICROS_PER_KW), np.random.default_rng(seed)
    cost_micros = compute_cost_micros(district)
    district.true_wh[GRID, generator.integers(6)] += generator.integers(100_000, 200_000)
    for index in range(INTERVAL_COUNT):
        district.run_interval({GRID: 0} if 0 < index < late_count else {})
    assert -district.sum_lines(GRID, LineKind.PEAK_CHARGE) == cost_micros


@pytest.mark.parametrize("check_late_count", [1, 4])
@pytest.mark.parametrize("grid_late_count", [0, 2, 9])
def test_import_that_late_readings_refute_is_no_peak(check_late_count, grid_late_count):
    district = start_district(0, PRICE_MICROS_PER_KW)
    cost_micros = compute_cost_micros(district)
    district.true_wh[GRID, 0] += 200_000
    late_counts = {CHECK_METER: check_late_count, 0: check_late_count - 1, GRID: grid_late_count}
    for index in range(INTERVAL_COUNT):
        district.run_interval({meter: 0 for meter, count in late_counts.items() if index < count})
    assert -district.sum_lines(GRID, LineKind.PEAK_CHARGE) == cost_micros


@pytest.mark.parametrize(
    ("dead_meter", "glitch_wh"),
    [
        (CHECK_METER, 0),
        (CHECK_METER, 200_000),
        (0, 0),
        (0, 200_000),
    ],
)
def test_true_peak_is_paid_beside_a_dead_meter(dead_meter, glitch_wh):
    """If site 0 has the dead meter, it is on no feeder."""
    district = start_district(0, PRICE_MICROS_PER_KW, has_direct_site=dead_meter == 0)
    cost_micros = compute_cost_micros(district)
    district.true_wh[GRID, 0] += glitch_wh
    for _ in range(INTERVAL_COUNT):
        district.run_interval(dead_meters=[dead_meter])
    # A dead site meter refutes no import within its range, so only the invoice shows that glitch.
    is_hidden = dead_meter == 0 and glitch_wh > 0
    assert (-district.sum_lines(GRID, LineKind.PEAK_CHARGE) == cost_micros) != is_hidden
    assert sum_invoiced_peaks(district, cost_micros) == cost_micros


def test_invoice_refunds_a_glitch_beside_two_dead_meters():
    district = start_district(0, PRICE_MICROS_PER_KW)
    cost_micros = compute_cost_micros(district)
    district.true_wh[GRID, 2] += 200_000
    for _ in range(INTERVAL_COUNT):
        district.run_interval(dead_meters=[0, CHECK_METER])
    assert (
        -district.sum_lines(GRID, LineKind.PEAK_CHARGE)
        > sum_invoiced_peaks(district, cost_micros)
        == cost_micros
    )


@pytest.mark.parametrize("seed", range(8))
def test_late_readings_of_any_meter_refute_no_true_peak(seed):
    district, generator = start_district(seed, PRICE_MICROS_PER_KW), np.random.default_rng(seed)
    for _ in range(INTERVAL_COUNT - 1):
        counts = generator.choice([0, 0, 0, 1, 3, 7], len(district.meters))
        district.run_interval(dict(enumerate(counts.tolist())))
    district.run_interval()
    assert -district.sum_lines(GRID, LineKind.PEAK_CHARGE) == compute_cost_micros(district)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("first_index", [1, 3])
def test_high_value_of_another_meter_refutes_no_true_peak(seed, first_index):
    """The check meter is high from interval `first_index` until 5 minutes into the peak's interval."""
    district, peak_index, error_wh = start_district(seed, PRICE_MICROS_PER_KW), 4, 32_768
    district.expected_reasons = {Reason.IMPLAUSIBLE_REGISTER}
    district.true_wh[:, :peak_index] = district.true_wh[:, [0]] // 8
    district.true_wh[:, peak_index] = (100_000,) * 3 + (300_000,) * 2
    meter, sign_reading = district.meters[CHECK_METER], district.meters[CHECK_METER].sign_reading

    def sign_high_reading(time_ms, registers_wh, *_):
        is_high = 15 * first_index + 10 <= (time_ms - district.start_ms) // MINUTE_MS < 15 * peak_index + 5
        return sign_reading(time_ms, (registers_wh[0] + error_wh * is_high, *registers_wh[1:]))

    meter.sign_reading = sign_high_reading
    for _ in range(INTERVAL_COUNT):
        district.run_interval(offsets_ms=range(MINUTE_MS, INTERVAL_MS, MINUTE_MS))
    assert -district.sum_lines(GRID, LineKind.PEAK_CHARGE) == compute_cost_micros(district)


@pytest.mark.parametrize("lasting_minutes", [1, 20, 80])
@pytest.mark.parametrize("late_count", [0, 6])
def test_high_supply_value_at_the_intervals_end_refutes_no_true_peak(lasting_minutes, late_count):
    district, peak_index = start_district(0, PRICE_MICROS_PER_KW), 4
    district.expected_reasons = {Reason.IMPLAUSIBLE_REGISTER}
    district.true_wh[:, peak_index] = (100_000,) * 3 + (300_000,) * 2
    meter, sign_reading = district.meters[CHECK_METER], district.meters[CHECK_METER].sign_reading

    def sign_high_reading(time_ms, registers_wh, *_):
        is_high = -1 <= (time_ms - district.start_ms) // MINUTE_MS - 15 * (peak_index + 1) <= lasting_minutes
        return sign_reading(time_ms, (registers_wh[0], registers_wh[1] + 32_768 * is_high, *registers_wh[2:]))

    meter.sign_reading = sign_high_reading
    # A final run also waits for the readings of two further hours.
    district.true_wh[:, INTERVAL_COUNT:] = 0
    for index in range(INTERVAL_COUNT + REPORTED_INTERVAL_COUNT):
        counts = {CHECK_METER: 0} if index < late_count else {}
        district.run_interval(counts, offsets_ms=range(MINUTE_MS, INTERVAL_MS, MINUTE_MS))
    assert -district.sum_lines(GRID, LineKind.PEAK_CHARGE) == compute_cost_micros(district)


def test_invoice_pays_a_peak_that_low_meters_refute():
    """They have the readings of a grid meter that reads high."""
    district = start_district(0, PRICE_MICROS_PER_KW)
    is_member = np.arange(len(district.meters)) != GRID
    district.true_wh[is_member] = district.true_wh[is_member] * 9 // 10
    for _ in range(INTERVAL_COUNT):
        district.run_interval()
    cost_micros = compute_cost_micros(district)
    assert (
        -district.sum_lines(GRID, LineKind.PEAK_CHARGE)
        < sum_invoiced_peaks(district, cost_micros)
        == cost_micros
    )


def declare_base_peak(district, base_peak_w, own_draw_w):
    base_peaks_w, starts = (base_peak_w - own_draw_w,) * HORIZON, (START_INTERVAL,) * 2
    declare_charge(district, PeakCharge(PRICE_MICROS_PER_KW, base_peaks_w, starts, (1 << 50) + base_peak_w))


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("late_count", [0, 9])
def test_each_rise_above_the_months_peak_and_the_current_base_is_paid(seed, late_count):
    district, generator = start_district(seed, PRICE_MICROS_PER_KW), np.random.default_rng(seed)
    peak_w = expected_w = 0
    for index in range(INTERVAL_COUNT):
        base_peak_w = int(generator.choice([BASE_PEAK_W, 800_000, max(peak_w, BASE_PEAK_W)]))
        own_draw_w = int(generator.integers(100_000))
        declare_base_peak(district, base_peak_w, own_draw_w)
        district.run_interval({GRID: 0} if index < late_count else {})
        import_w = QWH_PER_WH * int(district.true_wh[GRID, index]) + own_draw_w
        expected_w += max(import_w - max(peak_w, base_peak_w), 0)
        peak_w = max(peak_w, import_w)
    assert -district.sum_lines(GRID, LineKind.PEAK_CHARGE) == expected_w * PRICE_MICROS_PER_KW // 1000


def test_false_bases_bill_no_more_than_the_highest_import():
    district = start_district(0, PRICE_MICROS_PER_KW)
    for index in range(INTERVAL_COUNT):
        declare_base_peak(district, index * 10_000_000, index * 10_000_000)
        district.run_interval()
    peak_w = QWH_PER_WH * int(district.true_wh[GRID, :INTERVAL_COUNT].max())
    assert -district.sum_lines(GRID, LineKind.PEAK_CHARGE) == peak_w * PRICE_MICROS_PER_KW // 1000


@pytest.mark.parametrize("seed", range(4))
def test_late_peak_is_paid_at_the_approved_rate_of_its_interval(seed):
    totals_micros = []
    for late_count in (0, 9):
        district = start_district(seed, PRICE_MICROS_PER_KW)
        for index in range(INTERVAL_COUNT):
            if index == 4:
                change_approved_rate(district, PRICE_MICROS_PER_KW // 3)
            district.run_interval({GRID: 0} if index < late_count else {})
        totals_micros.append(-district.sum_lines(GRID, LineKind.PEAK_CHARGE))
    assert 0 < totals_micros[0] == totals_micros[1] < compute_cost_micros(district)


@pytest.mark.parametrize("approved_micros_per_kw", [0, 400_000, 1_000_000])
@pytest.mark.parametrize("own_load_kw", [0, 50])
def test_planned_peak_is_paid_whatever_rate_is_approved(own_load_kw, approved_micros_per_kw, tmp_path):
    """The import is 600 kW in one interval, which is 100 kW above the base."""
    grid = plant_district.create_grid_site(2000, 0, peak_charge_per_kw=1, base_peak_kw=500)
    grid = replace(grid, devices=(*grid.devices, plant_district.create_load(own_load_kw)))
    load = plant_district.create_load(600 - own_load_kw, profile="load")
    works = plant_district.create_site("works", load, electricity=(1000, 0))
    profile = np.where(np.arange(HORIZON) == 1, 1, 0.5)
    inputs = []
    district = plant_district.start_district(
        (grid, works),
        columns={"load": profile},
        parameters=MarketParameters(
            billing=BillingParameters(peak_charge_micros_per_kw=approved_micros_per_kw)
        ),
        on_block=lambda block, _: inputs.append(block),
    )
    district.run_until(46)
    assert finalize_days(district.state).sum_lines(0, LineKind.PEAK_CHARGE) == pytest.approx(
        -100e6, abs=0.1e6
    )
    write_copy(tmp_path, seal_run(district, inputs))
    genesis = district.district.genesis
    for site, keys in enumerate(district.district.keys.sites):
        reader = CopyReader(Verifier(genesis), keys.owner, {0: tmp_path})
        _, statement = asyncio.run(
            read_statement(reader, Members(genesis), site, range(1 << 40), lambda _: None)
        )
        assert (statement.interval_count, statement.differing_row_count) == (3, 0)


def test_invoice_pays_a_peak_without_rent_under_the_default_parameters():
    district = start_district(0, BillingParameters().peak_charge_micros_per_kw)
    run_intervals(district)
    cost_micros = compute_cost_micros(district)
    assert district.sum_lines(GRID, LineKind.PEAK_CHARGE) == 0
    assert sum_invoiced_peaks(district, cost_micros) == cost_micros

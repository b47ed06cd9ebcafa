"""A register value of an exact meter that is too high or too low for a while opens no case."""

import numpy as np
import pytest

from gridquorum.market.state import State, decode_snapshot, encode_state
from gridquorum.market.transition.installations import remove_departing_meter
from gridquorum.meter.offsets import OffsetTracker
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.units import INTERVAL_MS, MINUTE_MS
from tests.market.meter_cards import attach_gateway
from tests.market.test_late_readings import CHECK_METER, GRID, OWN_KINDS, ExactDistrict
from tests.market.test_metering import CLEAN_WH, Bench

HIGH_READING_MS, MIDDLE_MS = 6 * INTERVAL_MS, 7 * MINUTE_MS
EVERY_MINUTE_MS = range(MINUTE_MS, INTERVAL_MS, MINUTE_MS)


def add_glitch(district, meter_index, register, glitch_wh, high_minutes):
    meter = district.meters[meter_index]
    sign_reading = meter.sign_reading

    def sign_with_glitch(time_ms, registers_wh):
        registers_wh = list(registers_wh)
        registers_wh[register] += glitch_wh * ((time_ms - district.start_ms) // MINUTE_MS in high_minutes)
        return sign_reading(time_ms, registers_wh)

    meter.sign_reading = sign_with_glitch


def run_with_high_reading(meter_index, register, glitch_wh, lost_ms=None):
    """Meters sign at each boundary and at MIDDLE_MS. The reading of `meter_index` at `lost_ms` is lost."""
    district = ExactDistrict(0, deviating_sites=())
    district.expected_reasons = {Reason.IMPLAUSIBLE_REGISTER}
    district.true_wh[:GRID], district.true_wh[GRID:] = 60_000, 180_000
    add_glitch(district, meter_index, register, glitch_wh, [HIGH_READING_MS // MINUTE_MS])
    for index in range(16):
        district.sign_readings(MIDDLE_MS, [meter_index] * (index * INTERVAL_MS + MIDDLE_MS == lost_ms))
        district.run_interval(offsets_ms=())
    return district


@pytest.mark.parametrize("glitch_wh", [30_000, 90_001])
@pytest.mark.parametrize("register", [0, 1], ids=["drawn", "supplied"])
@pytest.mark.parametrize("meter_index", [0, GRID, CHECK_METER])
@pytest.mark.parametrize("lost_ms", [None, HIGH_READING_MS + MIDDLE_MS], ids=["all readings", "next lost"])
def test_high_reading_at_a_boundary_opens_no_case(lost_ms, meter_index, register, glitch_wh):
    """One of the two registers has only read 0."""
    district = run_with_high_reading(meter_index, register, glitch_wh, lost_ms)
    assert district.flags == []
    billed_wh = [district.sum_billed_wh(site) for site in (0, GRID)]
    assert billed_wh == pytest.approx([16 * 60_000, -16 * 180_000], abs=2)


def test_high_value_in_an_intervals_only_reading_opens_no_case():
    assert run_with_high_reading(GRID, 1, 30_000, HIGH_READING_MS - INTERVAL_MS + MIDDLE_MS).flags == []


def run_with_offset(meter_index, register, high_minutes, period_minutes):
    """The register is 32,768 Wh high in `high_minutes`. Return the rules of the cases."""
    district = ExactDistrict(0, deviating_sites=())
    district.expected_reasons = {Reason.IMPLAUSIBLE_REGISTER}
    district.true_wh[:GRID], district.true_wh[GRID:] = 60_000, 180_000
    add_glitch(district, meter_index, register, 32_768, high_minutes)
    return run_with_outages(district, period_minutes, 16)


@pytest.mark.parametrize("register", [0, 1], ids=["drawn", "supplied"])
@pytest.mark.parametrize("meter_index", [0, GRID, CHECK_METER])
@pytest.mark.parametrize(
    ("high_minutes", "period_minutes"), [([90], 15), (range(80, 100), 1), (range(85, 160), 5)]
)
def test_high_value_that_is_taken_back_opens_no_case(meter_index, register, high_minutes, period_minutes):
    assert not run_with_offset(meter_index, register, high_minutes, period_minutes)


@pytest.mark.parametrize("meter_index", [0, GRID, CHECK_METER])
def test_high_value_that_stays_opens_a_case(meter_index):
    assert run_with_offset(meter_index, 1, range(85, 999), 5)


def test_high_value_that_lasts_beyond_a_boundary_moves_no_energy():
    """The register is 10 kWh high from minute 20 to minute 35, and never falls. The check meter shows it."""
    bench = Bench()
    for minute in range(0, 125, 5):
        time_ms, register_wh = bench.start_ms + minute * MINUTE_MS, CLEAN_WH[0] + 4000 * minute
        site = bench.meter.sign_reading(time_ms, (register_wh + 10_000 * (20 <= minute <= 35), 0, 0, 0))
        bench.commit([site, bench.check_meter.sign_reading(time_ms, (register_wh, 0, 0, 0))], time_ms)
    assert bench.final.list_energies_wh(0) == [60_000] * 7


def test_high_value_whose_ends_the_gateway_has_seen_moves_no_energy_without_a_second_meter():
    """The same glitch, with a sample each second."""
    bench = Bench()
    tracker = OffsetTracker.from_card(bench.genesis.sites[0].meter)
    for second in range(125 * 60):
        time_ms = bench.start_ms + 1000 * second
        registers_wh = CLEAN_WH[0] + 4000 * second // 60 + 10_000 * (1190 <= second <= 2110), 0, 0, 0
        offsets_wh = tracker.add_sample(time_ms, registers_wh)
        if second % 300 == 0:
            assert bench.commit([bench.meter.sign_reading(time_ms, registers_wh, offsets_wh)], time_ms) == []
    assert bench.final.list_energies_wh(0) == pytest.approx([60_000] * 7, abs=2)


def test_high_value_that_falls_back_after_a_boundary_moves_no_energy():
    """The register is 10 kWh high from minute 20 to minute 35, and then falls by 6 kWh."""
    bench = Bench()
    attach_gateway(bench.meter, bench.genesis.sites[0].meter)
    for minute in range(65):
        time_ms = bench.start_ms + minute * MINUTE_MS
        registers_wh = CLEAN_WH[0] + 4000 * minute + 10_000 * (20 <= minute <= 35), 0, 0, 0
        check = bench.check_meter.sign_reading(time_ms, (4000 * minute, 0, 0, 0))
        bench.commit([bench.meter.sign_reading(time_ms, registers_wh), check], time_ms)
    assert bench.final.list_energies_wh(0) == [60_000] * 4


def start_steady_district(seed=0):
    district = ExactDistrict(seed)
    for meter, card in zip(district.meters, district.topology.meter_cards, strict=True):
        attach_gateway(meter, card)
    district.expected_reasons = {Reason.IMPLAUSIBLE_REGISTER}
    district.true_wh[:GRID], district.true_wh[GRID:] = 60_000, 180_000
    return district


@pytest.mark.parametrize("error_wh", [0, -30_000])
def test_low_value_after_a_true_peak_moves_no_energy(error_wh):
    """The peak is in index 1. The low value begins and ends within index 2."""
    district = start_steady_district()
    for meter_index, register in ((0, 0), (GRID, 1), (CHECK_METER, 0)):
        add_glitch(district, meter_index, register, 30_000, range(22, 999))
    add_glitch(district, 0, 0, error_wh, range(33, 40))
    run_with_outages(district, 3, 4)
    assert district.final.list_energies_wh(0) == [60_000, 90_000, 60_000, 60_000]


def run_with_backlogs(seed, glitch_wh):
    """One site's register is `glitch_wh` high for 2 to 80 minutes. Odd seeds deliver its readings late."""
    district, generator = start_steady_district(seed), np.random.default_rng(seed)
    site, first_minute, count = (0, GRID)[seed % 3 == 0], *generator.integers((20, 2), (50, 81)).tolist()
    add_glitch(district, site, int(site == GRID), glitch_wh, range(first_minute, first_minute + count))
    for reading_count in generator.choice([0, 0, 7, 16, 40], 10).tolist() + [99] * 9:
        district.run_interval({site: reading_count} if seed % 2 else {}, (), EVERY_MINUTE_MS)
    return district


@pytest.mark.parametrize("seed", range(24))
def test_high_value_that_falls_back_changes_no_own_line(seed):
    exact, glitched = run_with_backlogs(seed, 0), run_with_backlogs(seed, 14_001)
    assert glitched.list_totals(*OWN_KINDS) == pytest.approx(exact.list_totals(*OWN_KINDS), abs=5_000)
    assert glitched.sum_lines(GRID) == pytest.approx(exact.sum_lines(GRID), abs=5_000)
    assert glitched.sum_billed_wh(0) == exact.sum_billed_wh(0)
    assert {flag.rule for flag in glitched.flags} <= {"meter_silent"}
    assert glitched.final.findings == []


@pytest.mark.parametrize(("unmetered_index", "expected_wh"), [(3, 180_000), (2, 134_001)])
def test_fall_after_a_departure_refunds_nothing(unmetered_index, expected_wh):
    """The spike is in index 1 and the fall in index 2. No other meter reports."""
    district = start_steady_district()
    add_glitch(district, 0, 0, 14_001, range(20, 36))
    district.expected_reasons = {Reason.METER_SUSPENDED}
    district.topology.members.unmetered_intervals[0] = district.start_ms // INTERVAL_MS + unmetered_index
    district.state = remove_departing_meter(district.state, 0)
    run_with_outages(district, 1, 4, [(GRID, range(4)), (CHECK_METER, range(4))])
    assert district.sum_billed_wh(0) == expected_wh


def run_with_outages(district, period_minutes, interval_count, lost=(), late=()):
    """`lost` and `late` have pairs of a meter and its interval indexes. Return the rules of the cases."""
    for index in range(interval_count):
        district.run_interval(
            {meter: 0 for meter, indexes in late if index in indexes},
            [meter for meter, indexes in lost if index in indexes],
            range(0, INTERVAL_MS, period_minutes * MINUTE_MS)[1:],
        )
    flags = (*district.flags, *(finding.flag for finding in district.final.findings))
    return {flag.rule for flag in flags} - {"meter_silent"}


@pytest.mark.parametrize(
    ("meter_index", "high_minutes", "period_minutes", "lost"),
    [
        (GRID, range(51, 90), 1, []),
        (0, range(54, 102), 1, [(CHECK_METER, range(3, 9))]),
        (0, range(45, 120), 1, []),
        (CHECK_METER, range(82, 105), 1, []),
        (CHECK_METER, range(85, 126), 5, [(0, [5])]),
        (0, range(55, 128), 5, [(0, range(9, 11)), (CHECK_METER, range(7, 10))]),
        (0, range(103, 151), 1, [(1, range(5, 10)), (CHECK_METER, [10])]),
    ],
    ids=str,
)
def test_high_value_beside_an_estimate_opens_no_case(meter_index, high_minutes, period_minutes, lost):
    district = start_steady_district()
    add_glitch(district, meter_index, int(meter_index == GRID), 32_768, high_minutes)
    assert not run_with_outages(district, period_minutes, 20, lost)


@pytest.mark.parametrize(
    ("meter_index", "low_minutes", "period_minutes", "lost"),
    [
        (CHECK_METER, range(41, 56), 5, []),
        (CHECK_METER, range(81, 127), 5, []),
        (GRID, range(98, 150), 5, []),
        (CHECK_METER, range(89, 106), 1, [(CHECK_METER, range(4, 6))]),
        (CHECK_METER, range(55, 81), 1, [(CHECK_METER, [3])]),
        (GRID, range(75, 110), 1, [(GRID, [4])]),
        (GRID, range(70, 119), 1, [(GRID, range(3, 6))]),
        (0, range(89, 106), 1, [(0, range(4, 6))]),
    ],
    ids=str,
)
def test_low_value_that_is_believed_opens_no_case(meter_index, low_minutes, period_minutes, lost):
    """The register does not fall, because its load adds more than the error between two readings."""
    district = start_steady_district()
    add_glitch(district, meter_index, int(meter_index == GRID), -32_768, low_minutes)
    assert not run_with_outages(district, period_minutes, 20, lost)


@pytest.mark.parametrize("seed", range(40))
def test_random_high_value_beside_an_outage_opens_no_case(seed):
    district, generator = start_steady_district(seed), np.random.default_rng(seed)
    district.true_wh[:GRID] = generator.integers(45_000, 65_000, district.true_wh[:GRID].shape)
    district.true_wh[GRID:] = district.true_wh[:GRID].sum(0)
    meter_index, other_index = generator.choice([0, GRID, CHECK_METER], 2).tolist()
    first_minute, minute_count, first_index, count = generator.integers(
        (35, 1, 2, 0), (80, 80, 9, 4)
    ).tolist()
    high_minutes = range(first_minute, first_minute + minute_count)
    add_glitch(district, meter_index, int(meter_index == GRID), 32_768, high_minutes)
    outage = {"lost" if seed % 2 else "late": [(other_index, range(first_index, first_index + count))]}
    assert not run_with_outages(district, 5 if seed % 4 < 2 else 1, 18, **outage)


@pytest.mark.parametrize("seed", range(12))
def test_high_values_hide_no_lasting_theft(seed):
    """Site 0 bypasses 15 kWh in each interval from index 4 on, and fakes a high value every 30 minutes."""
    district, generator = start_steady_district(seed), np.random.default_rng(seed)
    district.true_wh[GRID:, 4:] += 15_000
    for minute in range(50, 210, 30):
        first_minute, minute_count = generator.integers((minute, 5), (minute + 10, 20)).tolist()
        high_minutes = range(first_minute, first_minute + minute_count)
        add_glitch(district, 0, seed % 2, int(generator.integers(10_000, 30_000)), high_minutes)
    assert "feeder_gap" in run_with_outages(district, 5, 14)


def test_postponed_alarm_survives_a_snapshot():
    district = start_steady_district()
    add_glitch(district, 0, 0, 32_768, range(50, 90))
    run_with_outages(district, 5, 5)
    data = encode_state(district.state)
    district.state = decode_snapshot(district.genesis, data, State)
    assert not run_with_outages(district, 5, 10)

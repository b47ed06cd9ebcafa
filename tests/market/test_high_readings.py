"""One reading of an exact meter that is too high opens no case."""

import pytest

from gridquorum.market.metering.deferred_gaps import DEFERRAL_INTERVAL_COUNT
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.units import INTERVAL_MS, MINUTE_MS
from tests.known_bugs import mark_known_bug
from tests.market.test_late_readings import CHECK_METER, GRID, ExactDistrict
from tests.market.test_metering import CLEAN_WH, Bench

HIGH_READING_MS, MIDDLE_MS = 6 * INTERVAL_MS, 7 * MINUTE_MS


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
    """The register is 32,768 Wh high in `high_minutes`. Return the interval of the first flag, or None."""
    district = ExactDistrict(0, deviating_sites=())
    district.expected_reasons = {Reason.IMPLAUSIBLE_REGISTER}
    district.true_wh[:GRID], district.true_wh[GRID:] = 60_000, 180_000
    add_glitch(district, meter_index, register, 32_768, high_minutes)
    for index in range(16):
        district.run_interval(offsets_ms=range(0, INTERVAL_MS, period_minutes * MINUTE_MS)[1:])
        if district.flags:
            return index
    return None


@pytest.mark.parametrize("register", [0, 1], ids=["drawn", "supplied"])
@pytest.mark.parametrize("meter_index", [0, GRID, CHECK_METER])
@pytest.mark.parametrize(
    ("high_minutes", "period_minutes"), [([90], 15), (range(80, 100), 1), (range(85, 160), 5)]
)
def test_high_value_that_is_taken_back_opens_no_case(meter_index, register, high_minutes, period_minutes):
    assert run_with_offset(meter_index, register, high_minutes, period_minutes) is None


@pytest.mark.parametrize("meter_index", [0, GRID, CHECK_METER])
def test_high_value_that_stays_opens_a_case(meter_index):
    assert run_with_offset(meter_index, 1, range(85, 999), 5) == 5 + DEFERRAL_INTERVAL_COUNT


@mark_known_bug("only a jump in an interval's last span is held")
def test_high_value_that_lasts_beyond_a_boundary_moves_no_energy():
    """The register is 10 kWh high from minute 20 to minute 35."""
    bench = Bench()
    for minute in range(0, 65, 5):
        time_ms = bench.start_ms + minute * MINUTE_MS
        register_wh = CLEAN_WH[0] + 4000 * minute + 10_000 * (20 <= minute <= 35)
        bench.commit([bench.meter.sign_reading(time_ms, (register_wh, 0, 0, 0))], time_ms)
    billed_wh = [bills[0].metered_wh[0] + bills[0].correction_wh[0] for bills in bench.bills]
    assert billed_wh[:3] == [60_000] * 3


@pytest.mark.parametrize(
    ("meter_index", "high_minutes", "faults"),
    [
        (GRID, range(51, 90), {}),
        (0, range(54, 102), {index: {"dead_meters": [CHECK_METER]} for index in range(3, 9)}),
    ],
    ids=["boundary reading refused", "check meter's readings lost"],
)
def test_high_value_beside_an_estimate_opens_no_case(meter_index, high_minutes, faults):
    """`faults` has the arguments of `run_interval` by interval index."""
    district = ExactDistrict(0)
    district.expected_reasons = {Reason.IMPLAUSIBLE_REGISTER}
    district.true_wh[:GRID], district.true_wh[GRID:] = 60_000, 180_000
    add_glitch(district, meter_index, int(meter_index == GRID), 32_768, high_minutes)
    for index in range(16):
        district.run_interval(offsets_ms=range(MINUTE_MS, INTERVAL_MS, MINUTE_MS), **faults.get(index, {}))
    assert {flag.rule for flag in district.flags} <= {"meter_silent"}

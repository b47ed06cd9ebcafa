"""What real meters do: error codes, slow and coarse registers, exchanges, and readings after the deadline."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.market.metering.installations import MAX_SAMPLE_AGE_MS, NewMeter, create_installations
from gridquorum.market.metering.pages import OFFSETS_WH, REGISTERS_WH, TIME_MS
from gridquorum.market.settlement import open_days
from gridquorum.meter.offsets import OffsetTracker
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.final_bills import Quality
from gridquorum.protocol.units import DAY_MS, HORIZON, HOUR_MS, INTERVAL_MS, MAX_POWER_W, MINUTE_MS
from tests.final_run.districts import (
    FIRST_INTERVAL,
    OWN_KINDS,
    START_MS,
    District,
    Glitch,
    Ledger,
    record_intervals,
    settle_district,
    start_ledger,
)

NOT_AVAILABLE = 0xFFFFFFFF


def check_true_energies(ledger, district, tolerance_wh=0):
    expected_wh = district.metered_wh[: district.grid + 1, :, : district.day_count * HORIZON]
    assert np.abs(ledger.stack_energies() - expected_wh).max() <= tolerance_wh
    assert ledger.findings == []


@pytest.mark.parametrize(
    "load_range_wh", [(10, 100), (20_000, 200_000), (MAX_POWER_W // 4000, MAX_POWER_W // 400)]
)
def test_timely_meters_are_billed_their_energy_by_the_manuals_formulas(load_range_wh):
    """The registers pass 2^32 in the largest district."""
    district = District(0, 12, 6, 4, 2, load_range_wh=load_range_wh)
    ledger = settle_district(district, district.sign_all_readings(5))
    check_true_energies(ledger, district)
    assert (ledger.stack_energies("qualities") == Quality.MEASURED).all()
    assert ledger.sum_lines(*OWN_KINDS) == pytest.approx(
        district.compute_own_micros(district.true_wh), rel=1e-9, abs=999
    )


def test_register_of_32_bits_overflows_without_losing_energy():
    district = District(0)
    district.first_registers_wh[:] = (1 << 32) - 1_000_000
    readings = district.sign_all_readings()
    for items in readings.values():
        items[:, REGISTERS_WH] %= 1 << 32
    check_true_energies(settle_district(district, readings), district)


@pytest.mark.parametrize("has_opening", [False, True])
@pytest.mark.parametrize("value_wh", [0, NOT_AVAILABLE])
@pytest.mark.parametrize("minutes", [range(1), range(20), range(440, 455), range(1400, 1480)], ids=str)
def test_error_code_in_place_of_a_register_is_not_billed(minutes, value_wh, has_opening):
    """The gateway samples once a minute, and also signs the code. The heat register stays right."""
    district = District(0, day_count=2)
    readings, card = district.sign_all_readings(1), district.describe_meter(0)
    readings[0][minutes, REGISTERS_WH.start] = value_wh
    tracker = OffsetTracker(card.rating_w, card.resolutions_wh, card.max_sample_ages_ms)
    readings[0][:, OFFSETS_WH] = [
        tracker.add_sample(row[TIME_MS], row[REGISTERS_WH]) for row in readings[0].tolist()
    ]
    ledger = settle_district(district, readings, has_opening=has_opening)
    # Only an error below the balance's threshold stays.
    check_true_energies(ledger, district, 0.015 * district.true_wh[district.grid + 1, 0].max())
    assert (ledger.stack_energies("qualities")[0, 1] == Quality.MEASURED).all()


@pytest.mark.parametrize("amount_wh", [-20_000, 20_000])
@pytest.mark.parametrize("meter", [0, 6, 7], ids=["site", "grid", "check meter"])
def test_idle_register_recovers_from_a_glitch_at_the_days_end(meter, amount_wh):
    """More of the first day's readings show the glitch than follow it."""
    district = District(0, day_count=2)
    glitch = Glitch(meter, int(meter != district.grid), amount_wh, range(1439, 1528), "reading")
    ledger = settle_district(district, district.sign_all_readings(1, glitch=glitch))
    assert ledger.findings == []
    assert np.array_equal(ledger.sum_billed_wh(), district.true_wh[:7, :, : 2 * HORIZON].sum(2))
    assert (ledger.stack_energies("qualities")[:, :, HORIZON + 7 :] == Quality.MEASURED).all()


def start_slow_heat_district(age_ms):
    """The heat registers of all sites are renewed once in `age_ms`. The sites follow their rows."""
    district = District(0, day_count=2, error_fraction=0)
    district.ages_ms[: district.grid, 2:] = age_ms
    return district


@pytest.mark.parametrize("age_ms", [5 * MINUTE_MS, 30 * MINUTE_MS, HOUR_MS])
def test_slow_heat_register_costs_no_fee_and_leaves_electricity_measured(age_ms):
    district = start_slow_heat_district(age_ms)
    ledger = settle_district(district, district.sign_all_readings(1))
    check_true_energies(ledger, district)
    assert (ledger.stack_energies("qualities")[:, 0] == Quality.MEASURED).all()
    assert not ledger.sum_lines(LineKind.DEVIATION_ADDER).any()


@pytest.mark.parametrize("age_minutes", [7, 37, 53])
def test_slow_register_that_is_renewed_at_any_time_opens_no_case(age_minutes):
    district = District(1, 12, day_count=2, is_noisy=True)
    district.ages_ms[::2, 2:] = age_minutes * MINUTE_MS
    ledger = settle_district(district, district.sign_all_readings(1))
    errors_wh = ledger.sum_billed_wh() - district.metered_wh[:13, :, : 2 * HORIZON].sum(2)
    assert ledger.findings == []
    assert not errors_wh[:, 0].any()
    assert (np.abs(errors_wh[:, 1]) <= np.abs(district.metered_wh[:13, 1]).max(1)).all()


def test_slow_register_whose_card_states_no_age_is_billed_as_signed():
    district = start_slow_heat_district(30 * MINUTE_MS)
    readings = district.sign_all_readings(15)
    district.ages_ms[:] = 1000
    assert settle_district(district, readings).sum_lines(LineKind.DEVIATION_ADDER).any()


@pytest.mark.parametrize("resolution_wh", [1000, 100_000])
def test_coarse_registers_open_no_case(resolution_wh):
    district = District(2, 12, day_count=2, is_noisy=True)
    district.resolutions_wh[:] = resolution_wh
    check_true_energies(settle_district(district, district.sign_all_readings(5)), district, 2 * resolution_wh)


def test_sample_age_beyond_the_limit_is_refused():
    with pytest.raises(ValueError, match="max_sample_ages_ms"):
        create_installations(
            [NewMeter(0, None, 0, (1, 1), max_sample_ages_ms=(0, 0, MAX_SAMPLE_AGE_MS + 1, 0))]
        )


def exchange_meter(district, meter, minute, has_records):
    """The old meter signs every five minutes until `minute`, and the new one from then on."""
    ledger, readings, time_ms = start_ledger(district), district.sign_all_readings(5), minute * MINUTE_MS
    closing_wh = district.read_registers(meter, [time_ms])[0].tolist() if has_records else None
    readings[meter] = readings[meter][readings[meter][:, TIME_MS] <= START_MS + time_ms]
    district.first_registers_wh[meter] = 0
    ledger.days = open_days.remove_meter(ledger.days, meter, START_MS + time_ms, closing_wh)
    ledger.days = open_days.install_meter(ledger.days, district.describe_meter(meter, time_ms, has_records))
    readings[district.meter_count] = district.sign_readings(meter, 5, range(minute))
    ledger.add_readings(readings)
    record_intervals(ledger, district)
    ledger.finish_runs()
    return ledger


@pytest.mark.parametrize("meter", [0, 6, 7], ids=["site", "grid", "check meter"])
@pytest.mark.parametrize("minute", [600, 607, 1438, 1440, 1442])
def test_exchange_with_both_registers_loses_no_energy(minute, meter):
    district = District(0, day_count=2)
    check_true_energies(exchange_meter(district, meter, minute, has_records=True), district)


@pytest.mark.parametrize("meter", [0, 6, 7], ids=["site", "grid", "check meter"])
@pytest.mark.parametrize("minute", [600, 607, 1441])
def test_exchange_without_registers_estimates_only_the_time_between_the_readings(minute, meter):
    district = District(0, day_count=2)
    # Five minutes are estimated. A check meter's estimate is its sites' energy.
    error_wh = np.abs(district.true_wh[:7] - district.rows_wh)[meter % 7, :, minute // 15].max() / 3
    check_true_energies(exchange_meter(district, meter, minute, has_records=False), district, error_wh + 2)


def test_join_and_departure_bill_only_the_sites_own_time():
    """Site 5 joins at minute 307, but the ledger learns of that only after the day. Site 0 leaves at 900."""
    district = District(0)
    district.rows_wh[5, :, :21] = district.true_wh[5, :, :21] = district.rows_wh[
        0, :, 60:
    ] = district.true_wh[0, :, 60:] = 0
    district.update_flows()
    meters = [meter for meter in range(district.meter_count) if meter != 5]
    ledger, readings = (
        Ledger(district.network, list(map(district.describe_meter, meters))),
        district.sign_all_readings(5),
    )
    record_intervals(ledger, district)
    ledger.days = open_days.install_meter(ledger.days, district.describe_meter(5, 307 * MINUTE_MS))
    closing_wh = district.read_registers(0, [900 * MINUTE_MS])[0].tolist()
    ledger.days = open_days.remove_meter(ledger.days, 0, START_MS + 900 * MINUTE_MS, closing_wh)
    # What the removed meter signs later counts for nothing.
    readings[0][181:, REGISTERS_WH] += 5000
    ledger.add_readings(dict(enumerate(readings[meter] for meter in (*meters, 5))))
    ledger.finish_runs()
    check_true_energies(ledger, district)
    qualities = ledger.stack_energies("qualities")[:, 0]
    assert [np.flatnonzero(qualities[site] == Quality.ABSENT).tolist() for site in (5, 0)] == [
        list(range(20)),
        list(range(60, 96)),
    ]


def test_site_that_joins_after_a_day_changes_none_of_its_bills():
    district = District(0, is_noisy=True)
    expected, ledger = settle_district(district), start_ledger(district)
    ledger.add_readings(district.sign_all_readings())
    record_intervals(ledger, district)
    old = district.network
    ledger.network = replace(
        old, site_nodes=old.site_nodes[np.r_[:7, 0]], connections_w=old.connections_w[np.r_[:7, 0]]
    )
    ledger.days = open_days.install_meter(ledger.days, NewMeter(7, None, START_MS + DAY_MS, (1000, 1000)))
    ledger.finish_runs()
    assert ledger.encode_results() == expected.encode_results()


def test_closing_registers_at_the_end_of_a_final_day_are_billed():
    """Site 0 lacks the readings around midnight, so its first day ends with an interpolated value."""
    district = District(0, day_count=2)
    ledger = start_ledger(district)
    ledger.add_readings(district.sign_all_readings(outages=[(0, range(1400, 1480)), (7, range(1400, 1480))]))
    record_intervals(ledger, district, HORIZON + 8)
    ledger.finish_runs()
    expected_wh = district.true_wh[0, :, :HORIZON].sum(1).tolist()
    assert ledger.sum_billed_wh()[0].tolist() != expected_wh
    closing_wh = (district.read_registers(0, [DAY_MS])[0]).tolist()
    ledger.days = open_days.remove_meter(ledger.days, 0, START_MS + DAY_MS, closing_wh)
    record_intervals(ledger, district)
    ledger.finish_runs()
    assert ledger.sum_billed_wh()[0].tolist() == expected_wh


@pytest.mark.parametrize("has_opening", [False, True])
@pytest.mark.parametrize("closing_wh", [1, 10**12])
def test_closing_registers_that_follow_no_reading_discard_none(closing_wh, has_opening):
    district = District(0)
    district.first_registers_wh[:] = 10**6
    ledger = start_ledger(district, has_opening=has_opening)
    ledger.add_readings(district.sign_all_readings())
    ledger.days = open_days.remove_meter(ledger.days, 0, START_MS + 40 * INTERVAL_MS, [closing_wh] * 4)
    record_intervals(ledger, district)
    ledger.finish_runs()
    assert (ledger.stack_energies("qualities")[0, :, :39] == Quality.MEASURED).all()
    assert (ledger.stack_energies()[0, :, :39] == district.metered_wh[0, :, :39]).all()


@pytest.mark.parametrize("first_silent_minute", [630, 607])
def test_false_energy_in_a_silence_after_an_exchange_opens_a_case(first_silent_minute):
    """Both registers are recorded. The new meter is silent for hours, and counts half of that energy."""
    district, exchange_ms = District(0), 607 * MINUTE_MS
    ledger, readings = start_ledger(district), district.sign_all_readings(5)
    closing_wh = district.read_registers(0, [exchange_ms])[0].tolist()
    readings[0] = readings[0][readings[0][:, TIME_MS] <= START_MS + exchange_ms]
    ledger.days = open_days.remove_meter(ledger.days, 0, START_MS + exchange_ms, closing_wh)
    ledger.days = open_days.install_meter(ledger.days, district.describe_meter(0, exchange_ms, True))
    new_readings = district.sign_readings(0, 5, [*range(607), *range(first_silent_minute + 1, 900)])
    first_wh, last_wh = district.read_registers(0, [first_silent_minute * MINUTE_MS, 900 * MINUTE_MS])
    is_later = new_readings[:, TIME_MS] >= START_MS + 900 * MINUTE_MS
    new_readings[is_later, REGISTERS_WH] -= (last_wh - first_wh) // 2
    ledger.add_readings(readings | {district.meter_count: new_readings})
    record_intervals(ledger, district)
    ledger.finish_runs()
    assert ledger.findings


def settle_silent_exchange(seed, meter, silent_minutes, records, hidden_fraction=0.0):
    """The exchange is at minute 600 + `seed`. `records` tells whether each of its two registers is stated."""
    district, minute = District(seed, is_noisy=True), 600 + seed
    ledger, readings = start_ledger(district), district.sign_all_readings(5)
    first_minute, end_minute = minute + silent_minutes.start, minute + silent_minutes.stop
    first_wh, closing_wh, last_wh = district.read_registers(
        meter, [MINUTE_MS * item for item in (first_minute, minute, end_minute)]
    )
    closing_wh -= ((closing_wh - first_wh) * hidden_fraction).astype(np.int64)
    new_readings = district.sign_readings(meter, 5, range(end_minute))
    new_readings[:, REGISTERS_WH] -= ((last_wh - first_wh) * hidden_fraction * (end_minute > minute)).astype(
        int
    )
    readings[meter] = readings[meter][readings[meter][:, TIME_MS] <= START_MS + first_minute * MINUTE_MS]
    days = open_days.remove_meter(
        ledger.days, meter, START_MS + minute * MINUTE_MS, closing_wh.tolist() if records[0] else None
    )
    ledger.days = open_days.install_meter(
        days, district.describe_meter(meter, minute * MINUTE_MS, records[1])
    )
    ledger.add_readings(readings | {district.meter_count: new_readings})
    record_intervals(ledger, district)
    ledger.finish_runs()
    return ledger


@pytest.mark.parametrize("seed", range(16))
def test_silence_around_an_honest_exchange_opens_no_case(seed):
    generator = np.random.default_rng(seed)
    before_minutes, after_minutes = generator.choice([0, 4, 20, 300], 2).tolist()
    meter, records = generator.choice([0, 0, 6, 7]), (seed % 4 > 0, seed % 4 != 1)
    assert settle_silent_exchange(seed, meter, range(-before_minutes, after_minutes), records).findings == []


@pytest.mark.parametrize("seed", [0, 7, 14])
@pytest.mark.parametrize(
    ("silent_minutes", "records"),
    [(range(300), (True, True)), (range(300), (False, True)), (range(-300, 0), (True, True))],
    ids=["after", "after an unclosed meter", "before"],
)
def test_false_energy_between_a_record_and_a_reading_opens_a_case(seed, silent_minutes, records):
    assert settle_silent_exchange(seed, 0, silent_minutes, records, hidden_fraction=0.5).findings


def test_installation_cannot_end_in_a_final_day():
    days = settle_district(District(0)).days
    with pytest.raises(ValueError, match="precedes the first open interval"):
        open_days.remove_meter(days, 0, START_MS + DAY_MS - 1, None)


def run_past_the_deadline(district, late_meters, gain=1):
    """The readings of `late_meters` from interval 48 on arrive only after the runs of two days."""
    district.gains[0, :, 48:] = gain
    ledger, readings = start_ledger(district), district.sign_all_readings()
    ledger.add_readings(
        {meter: items[:49] if meter in late_meters else items for meter, items in readings.items()}
    )
    record_intervals(ledger, district, 2 * HORIZON + 8)
    ledger.finish_runs()
    ledger.add_readings(readings)
    record_intervals(ledger, district)
    ledger.finish_runs()
    return ledger


def test_late_energy_is_billed_once_at_the_mean_price_of_its_estimate():
    """No other meter shows that site 0 draws a tenth more than its rows."""
    district = District(0, day_count=3, error_fraction=0)
    district.true_wh[0] += district.true_wh[0] // 10
    district.update_flows()
    ledger = run_past_the_deadline(district, (0, 6, 7, 8))
    late_wh = (district.true_wh[0] - district.rows_wh[0])[:, 48 : 2 * HORIZON].sum(1)
    prices = district.prices[:, 48 : 2 * HORIZON].sum(1) // (2 * HORIZON - 48)
    assert [[item.late_wh for item in bill.energies] for bill in ledger.bills if bill.site == 0] == [
        [0, 0],
        [0, 0],
        late_wh.tolist(),
    ]
    assert ledger.sum_lines(LineKind.CORRECTION)[0] == (late_wh * prices // 1000).sum()
    assert np.array_equal(ledger.sum_billed_wh(), district.true_wh[:7, :, : 3 * HORIZON].sum(2))
    assert ledger.findings == []
    assert np.abs(ledger.sum_lines(LineKind.FEEDER_LOSS)).max() < 10


def test_late_energy_returns_to_the_neighbours_that_have_shared_it():
    """Site 0 draws 1% more than its rows, which is too little to be substituted."""
    district = District(0, day_count=3, error_fraction=0)
    district.prices[:] = 200_000
    district.true_wh[0] += district.true_wh[0] // 100
    district.update_flows()
    ledger = run_past_the_deadline(district, (0,))
    losses_micros = [
        sum(
            line.amount_micros
            for bill in ledger.bills
            if bill.first_interval == day.first_interval
            for line in bill.lines
            if line.kind == LineKind.FEEDER_LOSS
        )
        for day in ledger.summaries
    ]
    assert losses_micros[0] + losses_micros[1] == pytest.approx(-losses_micros[2], abs=20)
    assert -losses_micros[2] == pytest.approx(ledger.sum_lines(LineKind.CORRECTION)[0], abs=20)
    assert losses_micros[2] < -1_000_000


def test_theft_behind_a_silence_beyond_the_deadline_opens_a_case_when_it_ends():
    assert run_past_the_deadline(District(0, day_count=3, is_noisy=True), (0,)).findings == []
    ledger = run_past_the_deadline(District(0, day_count=3, is_noisy=True), (0,), gain=0.5)
    assert ("feeder_gap", 0) in ledger.list_cases()
    assert ledger.findings[0].flag.heights[1] == FIRST_INTERVAL + 2 * HORIZON


def test_removed_meters_queue_after_the_deadline_replaces_its_estimate():
    district = District(0, day_count=2)
    district.rows_wh[0, :, 60:] = district.true_wh[0, :, 60:] = 0
    district.update_flows()
    ledger, readings = start_ledger(district), district.sign_all_readings()
    ledger.days = open_days.remove_meter(ledger.days, 0, START_MS + 60 * INTERVAL_MS, None)
    ledger.add_readings(readings | {0: readings[0][:20]})
    record_intervals(ledger, district, HORIZON + 8)
    ledger.finish_runs()
    assert ledger.sum_billed_wh()[0, 0] != district.true_wh[0, 0].sum()
    ledger.add_readings({0: readings[0][:61]})
    record_intervals(ledger, district)
    ledger.finish_runs()
    assert ledger.sum_billed_wh()[0].tolist() == district.true_wh[0].sum(1).tolist()


def test_run_is_due_two_hours_after_the_day_or_at_its_deadline():
    district = District(0)
    ledger, readings, end_ms = start_ledger(district), district.sign_all_readings(), START_MS + DAY_MS
    ledger.add_readings(readings | {0: readings[0][: HORIZON + 8]})
    record_intervals(ledger, district, HORIZON + 7)
    assert not open_days.is_run_due(ledger.days, end_ms + 99 * DAY_MS, 7)
    record_intervals(ledger, district, HORIZON + 8)
    assert [open_days.is_run_due(ledger.days, end_ms + 7 * DAY_MS + lead_ms, 7) for lead_ms in (-1, 0)] == [
        False,
        True,
    ]
    # After a halt, the meters have a day for their queues.
    day = replace(ledger.days.days[0], provisional_ms=end_ms + 30 * DAY_MS)
    halted = replace(ledger.days, days=(day, *ledger.days.days[1:]))
    assert [open_days.is_run_due(halted, end_ms + 31 * DAY_MS + lead_ms, 7) for lead_ms in (-1, 0)] == [
        False,
        True,
    ]
    ledger.add_readings({0: readings[0][: HORIZON + 9]})
    assert open_days.is_run_due(ledger.days, end_ms + 2 * HOUR_MS, 7)
    ledger.finish_runs(end_ms + 2 * HOUR_MS)
    assert min(ledger.days.pages) == min(ledger.days.terms) == FIRST_INTERVAL + HORIZON
    assert open_days.get_end_interval(ledger.days, 7) == FIRST_INTERVAL + 10 * HORIZON


@pytest.mark.parametrize("first_day_count", [1, 5, 50])
def test_short_first_day_is_followed_by_whole_ones(first_day_count):
    district = District(0, day_count=2)
    glitch = Glitch(0, 0, 30_000, range(15 * first_day_count - 3, 15 * first_day_count + 50))
    ledger = settle_district(
        district, district.sign_all_readings(glitch=glitch), first_day_count=first_day_count
    )
    assert [summary.interval_count for summary in ledger.summaries][:2] == [first_day_count, HORIZON]
    count = sum(summary.interval_count for summary in ledger.summaries)
    assert np.array_equal(ledger.sum_billed_wh(), district.true_wh[:7, :, :count].sum(2))
    assert ledger.findings == []

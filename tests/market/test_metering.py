"""Register sequences as real meters produce them. True use is 60 kWh an interval, 480 kWh in all."""

import numpy as np
import pytest
from msgspec.structs import astuple, replace

from gridquorum.market.metering import usage as usage_rules
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.cases import MeteredService, MeterService, Ruling, Verdict
from gridquorum.protocol.encoding import ZERO_DIGEST
from gridquorum.protocol.final_bills import Quality
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.outcome import Clearance, Reason
from gridquorum.protocol.payloads import Reading
from gridquorum.protocol.registers import NARROW_REGISTER_MODULUS
from gridquorum.protocol.units import DAY_MS, INTERVAL_MS, MINUTE_MS
from gridquorum.simulation.physics.meters import SimulatedMeter
from tests.market.meter_cards import declare_registers
from tests.market.metered_district import MeteredDistrict, create_scenario

CLEAN_WH = [5_000_000 + 60_000 * index for index in range(9)]
NEW_KEY = SigningKey(bytes(32))


class Bench(MeteredDistrict):
    """Site 0 is scheduled at 50 kWh an interval, so that an estimate differs from the truth."""

    def __init__(self):
        super().__init__(create_scenario([200], limit_kw=600))
        self.publish()
        self.meter = self.physics.meters[0]
        self.check_meter = self.physics.get_check_meter(0)

    def read(self, index, register_wh, meter=None, clock_offset_ms=0):
        """Commit the readings at a boundary, and the block that settles its interval."""
        time_ms = self.start_ms + index * INTERVAL_MS
        self.entry = (meter or self.meter).sign_reading(time_ms + clock_offset_ms, (register_wh, 0, 0, 0))
        check = self.check_meter.sign_reading(time_ms, (60_000 * index, 0, 0, 0))
        reasons = self.commit([self.entry, check], max(time_ms, self.time_ms))
        self.commit(time_ms=self.state.settlement.deadline_ms)
        return reasons

    def read_all(self, registers_wh, first_index=0, meter=None):
        return [self.read(first_index + index, value, meter) for index, value in enumerate(registers_wh)]

    def service(self, index, key, signers, closing_wh=None, opening_wh=None):
        card = replace(self.genesis.sites[0].meter, key=key.public_key)
        record = MeterService(0, 0, 0, card, self.start_ms + index * INTERVAL_MS)
        if (closing_wh, opening_wh) != (None, None):
            registers_wh = (None if value is None else (value, 0, 0, 0) for value in (closing_wh, opening_wh))
            record = MeteredService(*astuple(record), *registers_wh)
        return self.commit([self.sign(record, signer) for signer in signers])

    def record_opening(self, opening_wh):
        """The owners state the register at the founding."""
        assert self.commit(time_ms=self.start_ms) == []
        assert self.service(0, self.keys.sites[0].meter, self.owners, opening_wh=opening_wh) == []

    def get_billed_wh(self):
        return self.final.sum_energy_wh(0)

    def list_estimated(self):
        return [index for index, item in enumerate(self.final.list_qualities(0)) if item != Quality.MEASURED]

    def list_site_flags(self):
        return [flag for flag in self.flags if flag.site == 0]

    @property
    def owners(self):
        return [self.keys.sites[0].owner, self.keys.feeders[0].owner]


@pytest.mark.parametrize("offset_wh", [0, NARROW_REGISTER_MODULUS - 5_200_000], ids=["clean", "wrap"])
def test_plausible_registers_are_billed_exactly(offset_wh):
    bench = Bench()
    assert not any(bench.read_all([(value + offset_wh) % NARROW_REGISTER_MODULUS for value in CLEAN_WH]))
    assert bench.final.list_energies_wh(0) == [60_000] * 8
    assert (bench.list_estimated(), bench.list_site_flags()) == ([], [])


@pytest.mark.parametrize("glitch_wh", [0, 9_000_000, 17])
def test_one_glitch_is_refused_and_corrected_without_a_flag(glitch_wh):
    bench = Bench()
    reasons = bench.read_all([*CLEAN_WH[:4], glitch_wh, *CLEAN_WH[5:]])
    assert reasons == [[]] * 4 + [[Reason.IMPLAUSIBLE_REGISTER]] + [[]] * 4
    assert bench.bills[3][0].metered_wh[0] == 50_000
    assert bench.final.list_energies_wh(0) == [60_000] * 8
    assert bench.sum_lines(0, LineKind.FEEDER_LOSS) == 0
    assert (bench.get_billed_wh(), bench.list_estimated(), bench.list_site_flags()) == (480_000, [3, 4], [])


def test_repeated_zeros_are_no_rollback():
    bench = Bench()
    bench.read_all([*CLEAN_WH[:3], 0, 0, 0, *CLEAN_WH[6:]])
    assert (bench.get_billed_wh(), bench.list_site_flags()) == (480_000, [])


@pytest.mark.parametrize("signer_count", [0, 1, 2])
def test_exchange_needs_both_owners(signer_count):
    bench = Bench()
    bench.read_all(CLEAN_WH[:5])
    assert bench.service(4, NEW_KEY, bench.owners[:signer_count]) == []
    new_meter = SimulatedMeter(NEW_KEY, bench.genesis.fingerprint)
    reasons = bench.read_all([1200 + 60_000 * index for index in range(5)], 4, new_meter)
    if signer_count == 2:
        assert (bench.get_billed_wh(), bench.list_estimated()) == (480_000, [])
        assert bench.read(9, CLEAN_WH[-1]) == [Reason.WRONG_KEY]
        assert bench.service(4, NEW_KEY, bench.owners) == [Reason.DUPLICATE] * 2
        assert bench.service(4, NEW_KEY, [key.owner for key in bench.keys.validators]) == [Reason.REPLAY] * 4
    else:
        assert reasons == [[Reason.WRONG_KEY]] * 5
        assert (bench.get_billed_wh(), bench.list_estimated()) == (480_000, [4, 5, 6, 7])
        assert set(bench.final.list_qualities(0)[4:]) == {Quality.SUBSTITUTED}
    assert bench.list_site_flags() == []


def test_silence_of_a_suspended_meter_is_marked():
    district = MeteredDistrict(create_scenario([240, 100]))
    district.publish()
    district.run(1)
    key = district.keys.feeders[0].check_meter
    readings = [Reading(1 << 50, district.time_ms + index, (0, 0, 0, 0), ZERO_DIGEST) for index in (0, 1)]
    district.commit([district.sign(reading, key) for reading in readings])
    district.run(9, lost_meters=[0])
    marks = {
        (flag.site, "is_suspended" in dict(flag.numbers))
        for flag in district.flags
        if flag.rule == "meter_silent"
    }
    assert marks == {(0, False), (None, True)}


def test_exchange_for_a_key_of_the_site_is_refused():
    bench = Bench()
    assert bench.service(0, bench.keys.sites[0].bidding, bench.owners) == [Reason.WRONG_KEY] * 2
    assert bench.service(0, NEW_KEY, [bench.keys.auditor]) == [Reason.WRONG_KEY]


def test_resend_is_a_duplicate():
    bench = Bench()
    bench.read(0, CLEAN_WH[0])
    first_entry = bench.entry
    bench.read_all(CLEAN_WH[1:5], 1)
    assert bench.commit([bench.entry, first_entry]) == [Reason.DUPLICATE] * 2
    bench.read_all(CLEAN_WH[5:], 5)
    assert (bench.get_billed_wh(), bench.list_estimated(), bench.list_site_flags()) == (480_000, [], [])


def list_rollback_wh(first_wh):
    """Return the values from `first_wh` up to the first one that is beyond MAX_GLITCH_MS."""
    return [first_wh + 60_000 * index for index in range(8)]


def test_rollback_suspends_the_meter_until_a_rebase():
    bench = Bench()
    reasons = bench.read_all([*CLEAN_WH[:5], *list_rollback_wh(5_100_000)])
    assert reasons[5:] == [[Reason.IMPLAUSIBLE_REGISTER]] * 8
    (flag,) = bench.list_site_flags()
    assert (flag.rule, flag.clearance) == ("meter_rollback", Clearance.RULING)
    assert dict(flag.numbers) == {"register": 0}
    assert bench.read(12, 5_520_001) == [Reason.METER_SUSPENDED]
    bench.service(12, bench.keys.sites[0].meter, bench.owners)
    assert bench.read_all([5_520_000, 5_580_000], 12) == [[], []]
    # The check meter shows the energy that the rollback has hidden, which waits for the ruling.
    hidden_micros = bench.final.history.suspense.balances_micros.sum()
    assert bench.get_billed_wh() + hidden_micros // 200 == 13 * 60_000


def test_small_rollback_is_not_taken_for_a_glitch():
    bench = Bench()
    bench.read_all([*CLEAN_WH[:3], *list_rollback_wh(CLEAN_WH[2] - 10_000)])
    assert [flag.rule for flag in bench.list_site_flags()] == ["meter_rollback"]


@pytest.mark.parametrize("reading_count", [1, 2, 5])
@pytest.mark.parametrize(
    ("missing_wh", "missing_share"), [(0, 1 / 3), (70_000, 0)], ids=["phase", "submeter"]
)
def test_register_that_lacks_a_summed_part_recovers_without_a_flag(reading_count, missing_wh, missing_share):
    bench, end = Bench(), 3 + reading_count
    # The submeter's part is so small that the return to the whole sum is within the rating.
    lost_wh = missing_wh + 60_000 * (reading_count - 1) * bool(missing_wh)
    partial_wh = [int((1 - missing_share) * value) - lost_wh for value in CLEAN_WH[3:end]]
    reasons = bench.read_all([*CLEAN_WH[:3], *partial_wh, *CLEAN_WH[end:]])
    assert reasons == [[]] * 3 + [[Reason.IMPLAUSIBLE_REGISTER]] * reading_count + [[]] * (9 - end)
    assert (bench.get_billed_wh(), bench.list_site_flags()) == (480_000, [])


def test_register_that_is_reset_for_good_is_suspended():
    bench = Bench()
    reasons = bench.read_all([*CLEAN_WH[:2], *range(1000, 540_000, 60_000)])
    assert reasons[2:] == [[Reason.IMPLAUSIBLE_REGISTER]] * 8 + [[Reason.METER_SUSPENDED]]
    assert [flag.rule for flag in bench.list_site_flags()] == ["meter_rollback"]


@pytest.mark.parametrize("first_index", [-8, -1, 0])
@pytest.mark.parametrize("delay_count", [2, 4, 8])
def test_queue_from_before_the_first_saved_reading_is_billed(first_index, delay_count):
    bench = Bench()
    queue = [
        bench.meter.sign_reading(
            bench.start_ms + index * INTERVAL_MS, (CLEAN_WH[0] + 60_000 * index, 0, 0, 0)
        )
        for index in range(first_index, delay_count + 1)
    ]
    for index in range(1, delay_count + 1):
        bench.commit(time_ms=bench.start_ms + index * INTERVAL_MS)
        bench.commit(time_ms=bench.state.settlement.deadline_ms)
    reasons = [reason for entry in queue for reason in bench.commit([entry])]
    assert reasons == [Reason.STALE_READING] * max(-1 - first_index, 0)
    assert bench.read(delay_count + 1, CLEAN_WH[0] + 60_000 * (delay_count + 1)) == []
    assert bench.get_billed_wh() == 60_000 * (delay_count + 1)


@pytest.mark.parametrize("delay_ms", [0, 200, 5_000])
def test_first_queue_of_a_reading_per_minute_is_billed_at_any_usual_rate_of_delivery(delay_ms):
    bench = Bench()
    for index in range(1, 5):
        bench.commit(time_ms=bench.start_ms + index * INTERVAL_MS)
        bench.commit(time_ms=bench.state.settlement.deadline_ms)
    for minute in range(61):
        entry = bench.meter.sign_reading(
            bench.start_ms + 60_000 * minute, (CLEAN_WH[0] + 4000 * minute, 0, 0, 0)
        )
        assert bench.commit([entry], bench.time_ms + delay_ms) == []
    assert (bench.read(5, CLEAN_WH[5]), bench.get_billed_wh()) == ([], 300_000)


def test_clock_that_is_behind_from_the_founding_changes_no_total():
    bench = Bench()
    bench.record_opening(CLEAN_WH[0])
    for index, value in enumerate(CLEAN_WH[:6]):
        bench.read(index, value, clock_offset_ms=-4 * INTERVAL_MS)
    assert not any(bench.read_all(CLEAN_WH[6:], 6))
    assert bench.get_billed_wh() == 8 * 60_000


def test_single_first_reading_of_a_clock_that_is_behind_changes_no_total():
    bench = Bench()
    bench.record_opening(CLEAN_WH[0] - 5 * 60_000)
    for index in range(1, 6):
        bench.commit(time_ms=bench.start_ms + index * INTERVAL_MS)
        bench.commit(time_ms=bench.state.settlement.deadline_ms)
    bench.read(5, CLEAN_WH[0], clock_offset_ms=-4 * INTERVAL_MS)
    bench.read_all(CLEAN_WH[1:3], 6)
    assert bench.get_billed_wh() == 7 * 60_000


@pytest.mark.parametrize("offset_count", [2, 4])
@pytest.mark.parametrize("queued_count", [1, 2, 10])
@pytest.mark.parametrize("slow_count", [3, 20, 75])
@pytest.mark.parametrize("is_exchanged", [False, True])
def test_slow_clock_changes_no_total(offset_count, queued_count, slow_count, is_exchanged):
    """The first `queued_count` readings arrive together, and the first `slow_count` have the slow clock."""
    bench, queue, opening_wh = Bench(), [], CLEAN_WH[0] - 5 * 50_000
    if is_exchanged:
        bench.service(0, NEW_KEY, bench.owners, opening_wh=opening_wh)
        bench.meter = SimulatedMeter(NEW_KEY, bench.genesis.fingerprint)
    else:
        bench.record_opening(opening_wh)
    for minute in range(12 * 15 + 3):
        time_ms, index = bench.start_ms + MINUTE_MS * minute, minute - 5 * 15
        if index >= 0:
            reading_ms = time_ms - offset_count * INTERVAL_MS * (index < slow_count)
            queue.append(bench.meter.sign_reading(reading_ms, (CLEAN_WH[0] + 4000 * index, 0, 0, 0)))
        entries, queue = (queue, []) if index + 1 >= queued_count else ([], queue)
        bench.commit(entries, time_ms)
    assert (bench.get_billed_wh(), bench.list_site_flags()) == (5 * 50_000 + 7 * 60_000, [])


@pytest.mark.parametrize(("queued_count", "slow_count"), [(3, 1), (1, 70), (1, 100)])
@pytest.mark.parametrize("later_step_wh", [0, 6_000, 9_000])
def test_corrected_clock_is_billed_in_full_after_a_change_of_load(queued_count, slow_count, later_step_wh):
    """The first `queued_count` readings arrive together, and the first `slow_count` are 45 minutes behind."""
    bench, queue = Bench(), []
    bench.record_opening(CLEAN_WH[0] - 5 * 50_000)
    for minute in range(12 * 15 + 3):
        time_ms, index = bench.start_ms + MINUTE_MS * minute, minute - 5 * 15
        if index >= 0:
            value_wh = CLEAN_WH[0] + 4000 * min(index, 15) + later_step_wh * max(index - 15, 0)
            reading_ms = time_ms - 3 * INTERVAL_MS * (index < slow_count)
            queue.append(bench.meter.sign_reading(reading_ms, (value_wh, 0, 0, 0)))
        entries, queue = (queue, []) if index + 1 >= queued_count else ([], queue)
        bench.commit(entries, time_ms)
    assert bench.get_billed_wh() == 5 * 50_000 + 60_000 + 90 * later_step_wh


@pytest.mark.parametrize("seed", range(10))
def test_first_queue_with_an_outage_and_a_failing_link_is_billed(seed):
    bench, generator = Bench(), np.random.default_rng(seed)
    minutes = [minute for minute in range(8 * 15 + 1) if not 20 < minute < 70]
    queue = []
    for minute in range(8 * 15 + 3):
        time_ms = bench.start_ms + MINUTE_MS * minute
        if minute in minutes:
            queue.append(bench.meter.sign_reading(time_ms, (CLEAN_WH[0] + 4000 * minute, 0, 0, 0)))
        count = len(queue) if minute > 105 else generator.choice([0, 0, 3]) * (minute > 75)
        bench.commit(queue[:count], time_ms)
        del queue[:count]
    assert bench.get_billed_wh() == 480_000


def bill_first_queue(bench, entries, may_be_refused=False):
    for index in range(1, 9):
        assert (
            bench.commit(entries * (index == 8), bench.start_ms + index * INTERVAL_MS) == [] or may_be_refused
        )
        bench.commit(time_ms=bench.state.settlement.deadline_ms)
    return bench.get_billed_wh()


def check_first_queue(steps_wh, signed_minutes):
    """`steps_wh` is by minute, for 8 intervals. All readings arrive at the end of the last one."""
    bench = Bench()
    entries = [
        bench.meter.sign_reading(
            bench.start_ms + MINUTE_MS * minute, (CLEAN_WH[0] + int(steps_wh[:minute].sum()), 0, 0, 0)
        )
        for minute in signed_minutes
    ]
    assert bill_first_queue(bench, entries) == pytest.approx(steps_wh.sum(), abs=2)


@pytest.mark.parametrize("seed", range(24))
def test_first_queue_with_a_gap_is_billed_in_full_at_any_load(seed):
    generator = np.random.default_rng(seed)
    start, length = generator.integers(5, 60), generator.integers(19, 45)
    steps_wh = np.full(8 * 15, 6_000)
    steps_wh[start : start + length] = generator.choice([0, 300, 2_000, 6_000])
    check_first_queue(steps_wh, [*range(start + 1), *range(start + length, 8 * 15 + 1)])


@pytest.mark.parametrize("period_minutes", [1, 15])
@pytest.mark.parametrize("second_minute", range(30, 105, 15))
def test_first_queue_with_a_gap_after_its_first_reading_is_billed_once(period_minutes, second_minute):
    steps_wh = np.random.default_rng(second_minute).integers(0, 200, 8 * 15)
    check_first_queue(steps_wh, [0, *range(second_minute, 8 * 15 + 1, period_minutes)])


def test_second_rollback_opens_a_second_case_while_the_first_is_open():
    bench = Bench()
    bench.read_all([*CLEAN_WH[:3], *list_rollback_wh(CLEAN_WH[2] - 10_000)])
    bench.service(10, bench.keys.sites[0].meter, bench.owners)
    bench.read_all([*CLEAN_WH[5:8], *list_rollback_wh(CLEAN_WH[7] - 10_000)], 11)
    flags = [case.flag for case in bench.state.credit.cases.open_cases.values()]
    first, second = (flag.heights for flag in flags if flag.rule == "meter_rollback")
    assert first[0] < first[1] < second[0] < second[1]


def test_first_readings_of_a_clock_that_is_months_behind_are_refused():
    bench = Bench()
    for index, value in enumerate(CLEAN_WH[:3]):
        assert bench.read(index, value, clock_offset_ms=-156 * DAY_MS) == [Reason.STALE_READING]
    assert not any(bench.read_all(CLEAN_WH[3:7], 3))
    assert (bench.get_billed_wh(), bench.list_estimated()) == (6 * 60_000, [0, 1, 2])


def test_backdated_readings_leave_nothing_in_the_state():
    bench = Bench()
    bench.commit(time_ms=bench.start_ms)
    entries = [bench.meter.sign_reading(index * INTERVAL_MS, (0, 0, 0, 0)) for index in range(200)]
    assert bench.commit(entries) == [Reason.STALE_READING] * 200
    assert bench.state.metering.usage.span_batches == ()
    assert bench.state.settlement.days.pages == {}


def test_spans_do_not_grow_with_the_rate_of_readings():
    bench = Bench()
    for second in range(600):
        time_ms = bench.start_ms + 1000 * second
        assert bench.commit([bench.meter.sign_reading(time_ms, (second, 0, 0, 0))], time_ms) == []
    assert sum(map(len, bench.state.metering.usage.span_batches)) <= usage_rules.MAX_SPAN_BATCH_COUNT


def test_clock_that_is_set_back_loses_no_energy_and_raises_no_flag():
    """The load is 900 kW of the 1,200 kW rating, and the clock repeats ten minutes."""
    bench = Bench()
    for minute in range(56):
        time_ms = bench.start_ms + 60_000 * (minute if minute < 12 else minute - 10)
        bench.commit(
            [bench.meter.sign_reading(time_ms, (15_000 * minute, 0, 0, 0))], max(time_ms, bench.time_ms)
        )
    bench.commit(time_ms=bench.state.settlement.deadline_ms)
    assert (bench.get_billed_wh(), bench.list_site_flags()) == (55 * 15_000, [])


def test_reading_within_seconds_of_a_boundary_counts_as_complete():
    bench = Bench()
    for index in range(10):
        bench.read(index, 60_000 * index, clock_offset_ms=700)
    assert (bench.list_estimated(), bench.list_site_flags()) == ([], [])


def create_bench_with_absurd_rating():
    bench = Bench()
    declare_registers(bench, 0, rating_w=((1 << 60) - 1,) * 2)
    return bench


def test_highest_believed_energy_at_the_highest_price_is_billed_exactly():
    bench = create_bench_with_absurd_rating()
    bench.publish(price=1024)
    assert not any(bench.read_all([(index << 30) % NARROW_REGISTER_MODULUS for index in (0, 1)]))
    assert bench.read(20, (3 << 30) - 1) == []
    for _ in range(20):
        bench.commit(time_ms=bench.time_ms + 120_000)
    assert bench.bills[0][0].metered_wh[0] == 1 << 30
    price = bench.summaries[0].prices_micros_per_kwh[0]
    (line,) = [
        line for line in bench.bills[0][0].lines if (line.kind, line.market) == (LineKind.DEVIATION, 0)
    ]
    assert line.amount_micros == pytest.approx(((1 << 30) - 50_000) * price / 1000, abs=1)


def test_absurd_rating_cannot_overflow_a_bill():
    bench = create_bench_with_absurd_rating()
    values_wh = [index * ((1 << 31) - 1) % NARROW_REGISTER_MODULUS for index in range(2000)]
    entries = [
        bench.meter.sign_reading(bench.start_ms + i, (0, 0, 0, value)) for i, value in enumerate(values_wh)
    ]
    assert len(bench.commit(entries, bench.start_ms + 2000)) == 1999
    bench.commit(time_ms=bench.start_ms + INTERVAL_MS)
    bench.commit(time_ms=bench.state.settlement.deadline_ms)
    assert bench.bills[0][0].metered_wh == (50_000, 0)
    assert (bench.get_billed_wh(), bench.final.sum_energy_wh(0, 1)) == (50_000, 0)


@pytest.mark.parametrize("sequence", [1, 2], ids=["same sequence", "broken chain"])
def test_conflicting_readings_suspend_the_meter(sequence):
    bench = Bench()
    bench.read_all(CLEAN_WH[:2])
    conflict = Reading(sequence, bench.time_ms, (CLEAN_WH[1], 0, 0, 0), ZERO_DIGEST)
    assert bench.commit([bench.sign(conflict, bench.keys.sites[0].meter)]) == [Reason.EQUIVOCATION]
    assert [flag.rule for flag in bench.list_site_flags()] == ["meter_equivocation"]


def test_readings_of_one_block_apply_in_their_own_order():
    district = MeteredDistrict(create_scenario([240]), reading_period_ms=60_000)
    district.publish()
    readings = district.physics.advance(district.start_ms + INTERVAL_MS)
    assert district.commit([reading.entry for reading in reversed(readings)], readings[-1].time_ms) == []
    assert district.bills[0][0].metered_wh[0] == pytest.approx(60_000, abs=1)


def test_silent_meter_is_flagged_until_it_reports_again():
    district = MeteredDistrict(create_scenario([240, 100]))
    district.publish()
    district.run(1)
    district.run(7, lost_meters=[0])
    assert district.flags == []
    district.run(1, lost_meters=[0])
    assert [(flag.site, flag.rule) for flag in district.flags] == [(0, "meter_silent")]
    district.run(1)
    assert district.state.credit.cases.open_cases == {}
    assert district.final.sum_energy_wh(0) == pytest.approx(600_000, abs=1)


def test_backlog_after_a_halt_is_settled_without_estimates():
    district = MeteredDistrict(create_scenario([240, 100]))
    district.publish()
    end_ms = district.start_ms + 20 * INTERVAL_MS
    backlog = [reading.entry for reading in district.physics.advance(end_ms)]
    district.commit(time_ms=end_ms)
    district.commit(backlog, end_ms + 5_000)
    for _ in range(19):
        district.commit()
    assert [bills[0].is_estimated for bills in district.bills] == [False] * 20
    assert district.flags == []


def test_outage_of_all_meters_flags_no_site():
    district = MeteredDistrict(create_scenario([240, 100]))
    district.publish()
    district.run(1)
    district.run(12, lost_meters=range(4))
    district.run(1)
    assert district.flags == []


def test_suspension_is_no_silence_after_the_service_record():
    district = MeteredDistrict(create_scenario([240, 100]))
    district.publish()
    district.run(1)
    conflict = Reading(district.physics.meters[0].sequence - 1, district.time_ms, (0, 0, 0, 0), ZERO_DIGEST)
    district.commit([district.sign(conflict, district.keys.sites[0].meter)])
    district.run(9)
    record = MeterService(0, 0, 0, district.genesis.sites[0].meter, district.time_ms)
    for payload in (record, Ruling(0, 1, Verdict.DISMISSED)):
        entries = [district.sign(payload, keys.owner) for keys in district.keys.validators[:3]]
        assert district.commit(entries) == []
    district.run(3)
    assert [flag.rule for flag in district.flags] == ["meter_equivocation"]
    assert not district.bills[-1][0].is_estimated

"""A member's total does not depend on when readings arrive, and no metered energy is dropped."""

from copy import copy

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.market.transition.entries import is_account_entry_pending
from gridquorum.market.transition.interval_end import READING_TIMEOUT_MS
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.cases import MeterService
from gridquorum.protocol.encoding import encode_power_vector, encode_vector32
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payments import Tariff
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, MINUTE_MS, VECTOR_SHAPE
from gridquorum.simulation.physics.meters import SimulatedMeter
from tests.market.meter_cards import attach_gateway, declare_registers
from tests.market.metered_district import MeteredDistrict, create_scenario
from tests.market.test_honest_meters import SingleMeter

SITE_COUNT, GRID, CHECK_METER = 3, 3, 4
INTERVAL_COUNT = 24
OWN_KINDS = (
    LineKind.TRADE,
    LineKind.DEVIATION,
    LineKind.DEVIATION_ADDER,
    LineKind.CORRECTION,
    LineKind.MISSED_ROW,
)
GAP_KINDS = (LineKind.FEEDER_LOSS,)


class ExactDistrict(MeteredDistrict):
    """A lossless feeder whose schedules, prices and true energies are random. Readings wait in `queues`."""

    expected_reasons = frozenset()

    def __init__(
        self,
        seed,
        deviating_sites=range(SITE_COUNT),
        resolution_wh=1,
        scale_w=400_000,
        has_direct_site=False,
        **parameters,
    ):
        """With `has_direct_site`, site 0 is on no feeder."""
        scenario = create_scenario([scale_w // 1000] * SITE_COUNT)
        if has_direct_site:
            sites = (replace(scenario.sites[0], feeder=None), *scenario.sites[1:])
            scenario = replace(scenario, sites=sites)
        super().__init__(scenario, **parameters)
        generator, self.resolution_wh = np.random.default_rng(seed), resolution_wh
        for meter, value_wh in enumerate(np.broadcast_to(resolution_wh, CHECK_METER + 1).tolist()):
            declare_registers(self, meter, value_wh)
        power_w = np.zeros((SITE_COUNT + 1, 2, HORIZON), np.int64)
        power_w[:-1, 0] = 4 * generator.integers(0, scale_w // 4, (SITE_COUNT, HORIZON))
        # Every price is at least the tariff, so the connection's rent is positive.
        prices, limits_w = np.full(VECTOR_SHAPE, 50_000), np.full(VECTOR_SHAPE, 2 * scale_w)
        tariff = Tariff(GRID, 1, 0, encode_vector32(prices), encode_power_vector(limits_w))
        assert self.commit([self.sign(tariff, self.keys.sites[GRID].bidding)]) == []
        self.publish(power_w, generator.choice([0.05, 0.1, 0.2, 0.3, 0.9], HORIZON))
        # By meter and interval.
        self.true_wh = power_w[:-1, 0] // 4
        for site in deviating_sites:
            self.true_wh[site] = generator.integers(0, scale_w // 4, HORIZON)
        self.true_wh = np.vstack((self.true_wh, *[self.true_wh.sum(0)] * 2))
        self.true_wh[CHECK_METER] -= self.true_wh[0] * has_direct_site
        self.meters, self.index = [*self.physics.meters[: GRID + 1], self.physics.get_check_meter(0)], 0
        self.queues = [[] for _ in self.meters]
        self.sign_readings(0)
        self.deliver(self.start_ms)

    def sign_readings(self, offset_ms, dead_meters=()):
        """Sign at `offset_ms` into the interval in progress."""
        for index, meter in enumerate(self.meters):
            energy_wh = self.true_wh[index, : self.index].sum()
            energy_wh += self.true_wh[index, self.index] * offset_ms // INTERVAL_MS + 7_000_001 * (1 + index)
            value_wh = int(
                energy_wh - energy_wh % np.broadcast_to(self.resolution_wh, len(self.meters))[index]
            )
            registers_wh = (0, value_wh, 0, 0) if index == GRID else (value_wh, 0, 0, 0)
            if index not in dead_meters:
                time_ms = self.start_ms + self.index * INTERVAL_MS + offset_ms
                self.queues[index].append(meter.sign_reading(time_ms, registers_wh))

    def deliver(self, time_ms, counts=None):
        """`counts` limits the number of readings by meter."""
        for index, queue in enumerate(self.queues):
            count = (counts or {}).get(index, len(queue))
            reasons = self.commit(queue[:count], max(time_ms, self.time_ms))
            assert set(reasons) <= self.expected_reasons
            del queue[:count]

    def run_interval(self, counts=None, dead_meters=(), offsets_ms=(5 * MINUTE_MS,), end_offset_ms=0):
        for offset_ms in offsets_ms:
            self.sign_readings(offset_ms, dead_meters)
        self.index += 1
        self.sign_readings(end_offset_ms, dead_meters)
        self.deliver(self.start_ms + self.index * INTERVAL_MS + end_offset_ms, counts)
        self.commit(time_ms=self.state.settlement.deadline_ms)

    def exchange_meter(self, index):
        """Install a meter now, and return the entries of its service record."""
        key = SigningKey(bytes([index]) * 32)
        card = replace(self.topology.meter_cards[index], key=key.public_key)
        record = MeterService(0, index, 0, card, self.start_ms + self.index * INTERVAL_MS)
        self.meters[index] = SimulatedMeter(key, self.genesis.fingerprint)
        self.sign_readings(0, set(range(len(self.meters))) - {index})
        return [self.sign(record, keys.owner) for keys in self.keys.validators[:3]]

    def list_totals(self, *kinds):
        return [self.sum_lines(site, *kinds) for site in range(SITE_COUNT + 1)]

    def sum_billed_wh(self, site):
        return self.final.sum_energy_wh(site)

    def check_no_gap(self):
        assert self.list_totals(*GAP_KINDS) == pytest.approx([0] * (SITE_COUNT + 1), abs=20_000)
        assert self.final.findings == [] and not self.final.history.suspense.balances_micros.any()
        assert {flag.rule for flag in self.flags} <= {"meter_silent"}


def run_with_backlogs(seed):
    district, generator = ExactDistrict(seed), np.random.default_rng(seed)
    for _ in range(INTERVAL_COUNT):
        counts = generator.choice([0, 0, 0, 0, 1, 3, 7], len(district.meters))
        district.run_interval(dict(enumerate(counts.tolist())))
    district.run_interval()
    return district


@pytest.mark.parametrize("seed", range(10))
def test_totals_do_not_depend_on_when_readings_arrive(seed):
    timely, late = ExactDistrict(seed), run_with_backlogs(seed)
    for _ in range(INTERVAL_COUNT + 1):
        timely.run_interval()
    assert late.list_totals(*OWN_KINDS) == timely.list_totals(*OWN_KINDS)
    assert late.list_totals(LineKind.DEVIATION_ADDER) == timely.list_totals(LineKind.DEVIATION_ADDER)
    assert (
        list(map(late.sum_billed_wh, range(SITE_COUNT))) == late.true_wh[:GRID, : late.index].sum(1).tolist()
    )
    assert late.sum_lines(GRID) == timely.sum_lines(GRID)
    assert timely.sum_lines(GRID, LineKind.RENT) > 0
    late.check_no_gap()
    assert late.final.summaries == timely.final.summaries
    assert list(map(late.final.sum_kinds, range(GRID))) == list(map(timely.final.sum_kinds, range(GRID)))
    assert all(timely.list_totals(LineKind.RENT))


@pytest.mark.parametrize("seed", range(3))
def test_provisional_own_lines_of_a_timely_district_are_the_final_ones(seed):
    district = ExactDistrict(seed)
    for _ in range(INTERVAL_COUNT):
        district.run_interval()
    for kind in OWN_KINDS:
        assert [
            district.sum_provisional_lines(site, kind) for site in range(GRID + 1)
        ] == district.list_totals(kind)


def test_long_backlog_loses_no_energy():
    district = ExactDistrict(0)
    for _ in range(40):
        district.run_interval({0: 0, 1: 0, CHECK_METER: 0})
    district.run_interval()
    assert [district.sum_billed_wh(site) for site in (0, 1)] == district.true_wh[:2, :41].sum(1).tolist()


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("delay_count", [1, 6])
def test_late_service_record_bills_the_new_meters_energy_and_the_schedule_before_it(seed, delay_count):
    district = ExactDistrict(seed, deviating_sites=(1, 2))
    for index in range(8):
        district.run_interval(dead_meters=[0] * (index > 1))
    entries = district.exchange_meter(0)
    district.true_wh[[0, GRID, CHECK_METER], 8:] += 9_000
    for _ in range(delay_count):
        district.run_interval({0: 0})
    assert district.commit(entries) == []
    district.run_interval()
    district.run_interval()
    assert district.sum_billed_wh(0) == district.true_wh[0, : district.index].sum()
    district.check_no_gap()


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("late_count", [0, 5, 10])
def test_time_without_a_check_meter_shows_no_loss(seed, late_count):
    """Site 0's readings may arrive before or after those of the new check meter."""
    district = ExactDistrict(seed)
    for index in range(14):
        if index == 7:
            assert district.commit(district.exchange_meter(CHECK_METER)) == []
        district.run_interval({0: 0} if index < late_count else {}, [CHECK_METER] * (1 < index < 7))
    district.check_no_gap()


@pytest.mark.parametrize("seed", range(5))
def test_late_readings_that_measure_each_interval_pay_nothing_for_a_neighbour(seed):
    district = ExactDistrict(seed, deviating_sites=())
    district.true_wh[[0, GRID, CHECK_METER], 2:8] += 50_000
    for index in range(12):
        if index == 8:
            assert district.commit(district.exchange_meter(0)) == []
        district.run_interval({1: 0} if 1 < index < 8 else {}, [0] * (1 < index < 8))
    assert district.sum_billed_wh(0) > district.true_wh[0, :12].sum() - 50_000
    assert district.final.list_energies_wh(1) == district.true_wh[1, :12].tolist()


def test_silent_supplier_keeps_its_earnings():
    district = ExactDistrict(0, deviating_sites=())
    for _ in range(12):
        district.run_interval({GRID: 0})
    assert [(flag.rule, flag.site) for flag in district.flags] == [("meter_silent", GRID)]
    assert [bills[GRID].account.blocked_micros for bills in district.bills] == [0] * 12


@pytest.mark.parametrize("second", [6, 30, 59])
def test_meters_that_sign_at_any_second_raise_no_flag_and_leave_no_gap_in_doubt(second):
    district, offset_ms = ExactDistrict(second), 1000 * second
    for index in range(INTERVAL_COUNT):
        # Only site 0 lacks the readings at the boundaries.
        district.sign_readings(14 * MINUTE_MS + offset_ms)
        district.index += 1
        district.sign_readings(0, [0])
        district.sign_readings(offset_ms)
        district.deliver(district.start_ms + (index + 1) * INTERVAL_MS + offset_ms)
    assert district.flags == district.final.findings == []


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("resolution_wh", [100, 1_000, 2_500, 10_000])
def test_coarse_registers_open_no_case(seed, resolution_wh):
    district = ExactDistrict(seed, resolution_wh=resolution_wh, scale_w=40_000)
    if seed % 2:
        district.true_wh[:] = district.true_wh[:, :1]
    for _ in range(60):
        district.run_interval()
    assert district.flags == []


@pytest.mark.parametrize("seed", range(4, 8))
def test_late_readings_of_coarse_registers_open_no_case(seed):
    district, generator = (
        ExactDistrict(seed, resolution_wh=10_000, scale_w=40_000),
        np.random.default_rng(seed),
    )
    for _ in range(50):
        district.run_interval(dict(enumerate(generator.choice([0, 7, 7, 7, 7, 7], 5).tolist())))
    assert district.flags == []


def test_theft_behind_coarse_registers_opens_a_case():
    district = ExactDistrict(0, resolution_wh=1_000, scale_w=80_000)
    district.true_wh[0, 8:] = district.true_wh[0, 8:] * 3 // 4
    for _ in range(24):
        district.run_interval()
    assert "feeder_gap" in [flag.rule for flag in district.flags]


def test_one_timeout_settles_all_intervals_of_a_halt():
    district = ExactDistrict(0)
    for _ in range(8):
        district.index += 1
        district.sign_readings(0, [0])
    district.deliver(district.start_ms + 8 * INTERVAL_MS + 1000)
    time_ms = district.time_ms + READING_TIMEOUT_MS
    for _ in range(8):
        district.commit(time_ms=time_ms)
    assert len(district.bills) == 8
    district.commit(time_ms=district.start_ms + 9 * INTERVAL_MS)
    assert len(district.bills) == 8


def test_site_pays_for_the_energy_between_two_meters_within_one_interval():
    district = ExactDistrict(0, deviating_sites=())
    district.true_wh[[0, GRID, CHECK_METER], 2] += 90_000
    district.run_interval()
    district.run_interval()
    entries = district.exchange_meter(0)
    assert district.commit(entries) == []
    district.queues[0].clear()
    district.run_interval(offsets_ms=(14 * MINUTE_MS,))
    district.run_interval()
    assert district.sum_billed_wh(0) == pytest.approx(district.true_wh[0, :4].sum(), abs=9_000)


def exchange_with_backlog(district):
    """Return the readings that site 0's old meter has queued in four intervals."""
    for _ in range(4):
        district.run_interval({0: 0})
    backlog, district.queues[0] = district.queues[0], []
    assert district.commit(district.exchange_meter(0)) == []
    return backlog


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("delay_count", [0, 1, 5])
@pytest.mark.parametrize("extra_wh", [0, 60_000])
def test_backlog_of_an_exchanged_meter_is_billed(seed, delay_count, extra_wh):
    """The backlog arrives `delay_count` intervals after the new meter's first readings."""
    timely, late = ExactDistrict(seed), ExactDistrict(seed)
    for district in (timely, late):
        district.true_wh[[0, GRID, CHECK_METER], :4] += extra_wh
    backlog = exchange_with_backlog(late)
    for index in range(8):
        if index == delay_count:
            assert all(is_account_entry_pending(late.state, e, late.time_ms) for e in backlog)
            assert late.commit(backlog) == []
            assert late.commit(backlog[-1:]) == [Reason.DUPLICATE]
        late.run_interval()
    for _ in range(late.index):
        timely.run_interval()
    assert late.sum_billed_wh(0) == late.true_wh[0, : late.index].sum()
    assert late.list_totals(*OWN_KINDS) == timely.list_totals(*OWN_KINDS)
    assert sum(late.list_totals(*GAP_KINDS)) == pytest.approx(0, abs=20_000)
    assert late.flags == []


def test_retired_key_counts_only_before_the_record_and_only_for_a_day():
    district = ExactDistrict(0, deviating_sites=())
    old_meter = district.meters[0]
    backlog = exchange_with_backlog(district)
    later = old_meter.sign_reading(district.start_ms + 4 * INTERVAL_MS + 1, (8_000_000, 0, 0, 0))
    assert district.commit([later]) == [Reason.WRONG_KEY]
    district.true_wh = np.tile(district.true_wh, 2)
    for _ in range(HORIZON):
        district.run_interval()
    assert district.commit(backlog[:1]) == []
    district.run_interval()
    assert district.commit(backlog[1:2]) == [Reason.WRONG_KEY]


def test_retired_key_can_neither_flag_its_site_nor_suspend_the_new_meter():
    district = ExactDistrict(0, deviating_sites=())
    copied_meter = copy(district.meters[0])
    backlog = exchange_with_backlog(district)
    conflicting = copied_meter.sign_reading(district.start_ms + 6 * MINUTE_MS, (7_000_002, 0, 0, 0))
    assert district.commit([backlog[0], conflicting]) == [Reason.EQUIVOCATION]
    district.run_interval()
    assert district.flags == []


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("meters", [[0], [GRID], [CHECK_METER], [0, GRID, CHECK_METER]], ids=str)
def test_lost_readings_of_a_district_on_schedule_change_no_total(seed, meters):
    timely, lost = ExactDistrict(seed, deviating_sites=()), ExactDistrict(seed, deviating_sites=())
    for index in range(10):
        timely.run_interval()
        lost.run_interval(dead_meters=meters * (1 < index < 7))
    assert lost.list_totals(*OWN_KINDS) == pytest.approx(timely.list_totals(*OWN_KINDS), abs=20_000)
    assert lost.sum_billed_wh(0) == lost.true_wh[0, :10].sum()
    lost.check_no_gap()


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("meters", [[0], [CHECK_METER], [0, GRID, CHECK_METER]], ids=str)
def test_halt_does_not_change_the_division_of_a_long_span(seed, meters):
    timely, halted = ExactDistrict(seed), ExactDistrict(seed)
    for index in range(10):
        dead_meters = meters * (1 < index < 7)
        timely.run_interval(dead_meters=dead_meters)
        halted.sign_readings(5 * MINUTE_MS, dead_meters)
        halted.index += 1
        halted.sign_readings(0, dead_meters)
    halted.deliver(timely.time_ms)
    while len(halted.bills) < 10:
        halted.commit()
    assert halted.list_totals() == timely.list_totals()


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("late_count", [0, 10])
def test_refund_that_lost_readings_move_to_other_prices_is_no_feeder_loss(seed, late_count):
    # A gap within the tolerance is a loss that all sites share.
    district = ExactDistrict(seed, deviating_sites=(), meter_tolerance_ppm=1)
    district.true_wh[[0, GRID, CHECK_METER], 3] -= district.true_wh[0, 3]
    for index in range(14):
        district.run_interval({CHECK_METER: 0} if index < late_count else {}, [0] * (1 < index < 7))
    assert district.sum_billed_wh(0) == district.true_wh[0, :14].sum()
    assert sum(district.list_totals(LineKind.FEEDER_LOSS)) < 20_000


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("late_count", [5, 8, 11])
def test_substituted_energy_does_not_depend_on_when_the_check_meter_reports(seed, late_count):
    timely, late = ExactDistrict(seed, deviating_sites=()), ExactDistrict(seed, deviating_sites=())
    for district in (timely, late):
        district.true_wh[[0, GRID, CHECK_METER], 2:8] += 50_000
        for index in range(14):
            if index == 8:
                assert district.commit(district.exchange_meter(0)) == []
            is_late = district is late and index < late_count
            district.run_interval({CHECK_METER: 0} if is_late else {}, [0] * (1 < index < 8))
    assert timely.sum_billed_wh(0) > timely.true_wh[0, :14].sum() - 50_000
    assert late.list_totals() == timely.list_totals()


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("late_count", [5, 8, 11])
@pytest.mark.parametrize("late_meters", [[GRID], [CHECK_METER], [1, GRID, CHECK_METER]], ids=str)
def test_substituted_energy_without_a_feeder_does_not_depend_on_when_the_others_report(
    seed, late_count, late_meters
):
    timely, late = (ExactDistrict(seed, deviating_sites=(1,), has_direct_site=True) for _ in range(2))
    for district in (timely, late):
        district.true_wh[[0, GRID], 2:8] += 50_000
        for index in range(14):
            if index == 8:
                assert district.commit(district.exchange_meter(0)) == []
            is_late = district is late and index < late_count
            district.run_interval(dict.fromkeys(late_meters * is_late, 0), [0] * (1 < index < 8))
    assert timely.sum_billed_wh(0) > timely.true_wh[0, :14].sum() - 50_000
    assert late.list_totals() == timely.list_totals()


def test_high_reading_at_a_boundary_has_no_lasting_effect():
    district = ExactDistrict(0, deviating_sites=())
    district.expected_reasons = {Reason.IMPLAUSIBLE_REGISTER}
    for index in range(10):
        district.sign_readings(5 * MINUTE_MS)
        district.sign_readings(10 * MINUTE_MS)
        glitch_wh = 30_000 * (index == 5)
        district.true_wh[0, index] += glitch_wh
        district.run_interval(offsets_ms=())
        district.true_wh[0, index] -= glitch_wh
    # The true value at the boundary is lost, so rounding moves 1 Wh between the two intervals.
    adder_micros_per_kwh = district.topology.parameters.deviation_adder_micros_per_kwh
    assert district.sum_lines(0, LineKind.DEVIATION_ADDER) <= 2 * adder_micros_per_kwh // 1000
    district.check_no_gap()


def test_backlog_from_before_a_service_record_with_the_same_card_is_billed():
    district = ExactDistrict(0)
    for _ in range(4):
        district.run_interval({0: 0})
    record = MeterService(0, 0, 0, district.topology.meter_cards[0], district.start_ms + 4 * INTERVAL_MS)
    district.commit([district.sign(record, keys.owner) for keys in district.keys.validators[:3]])
    assert district.commit(district.queues[0]) == []
    district.queues[0].clear()
    district.run_interval()
    assert district.sum_billed_wh(0) == pytest.approx(district.true_wh[0, :5].sum(), abs=2)


def test_service_record_with_the_same_card_covers_a_rollback_in_the_backlog():
    district = SingleMeter()
    assert district.submit([(0, 5_000_000, 0), (MINUTE_MS, 5_000_500, 0)]) == []
    record = MeterService(0, 0, 0, district.topology.meter_cards[0], district.start_ms + 8 * MINUTE_MS)
    entries = [district.sign(record, keys.owner) for keys in district.keys.validators[:3]]
    assert district.commit(entries, record.time_ms) == []
    reasons = district.submit(
        [(index * MINUTE_MS, 4_000_000 - 1000 * min(index, 8), 0) for index in range(2, 12)]
    )
    assert reasons == [Reason.IMPLAUSIBLE_REGISTER] * 3 + [Reason.METER_SUSPENDED] * 3
    assert district.flags == []


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("meter", [0, GRID, CHECK_METER])
@pytest.mark.parametrize("is_late", [False, True], ids=["within the timeout", "after the timeout"])
def test_high_reading_of_a_gateway_at_a_boundary_changes_no_total(seed, meter, is_late):
    exact, glitched = ExactDistrict(seed), ExactDistrict(seed)
    attach_gateway(glitched.meters[meter], glitched.topology.meter_cards[meter])
    for district in (exact, glitched):
        for index in range(8):
            district.sign_readings(10 * MINUTE_MS)
            district.sign_readings(12 * MINUTE_MS)
            district.index += 1
            glitch_wh = 30_000 * (index == 5 and district is glitched)
            district.true_wh[meter, index] += glitch_wh
            district.sign_readings(0)
            district.true_wh[meter, index] -= glitch_wh
            district.deliver(end_ms := district.start_ms + district.index * INTERVAL_MS)
            district.commit(time_ms=end_ms + READING_TIMEOUT_MS * is_late)
            for offset_ms in (1, MINUTE_MS):
                district.sign_readings(offset_ms)
                district.deliver(end_ms + offset_ms)
    assert glitched.list_totals(*OWN_KINDS) == pytest.approx(exact.list_totals(*OWN_KINDS), abs=2_000)
    glitched.check_no_gap()


def test_jump_in_a_meters_last_reading_is_billed():
    district = ExactDistrict(0)
    district.sign_readings(5 * MINUTE_MS)
    district.true_wh[0, 0] += 30_000
    district.run_interval(offsets_ms=())
    district.run_interval(dead_meters=[0])
    assert district.final.list_energies_wh(0)[0] == district.true_wh[0, 0]

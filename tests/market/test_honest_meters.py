"""Exact meters are never flagged and are billed their true energy, while rollbacks are still caught."""

import random

import numpy as np
import pytest

from gridquorum.market.metering.installations import select_rows
from gridquorum.market.metering.measurement import measure_installations
from gridquorum.market.metering.meter_table import BASE, REGISTERS_WH
from gridquorum.market.metering.usage import list_spans
from gridquorum.market.metering.window import Window
from gridquorum.meter.offsets import OffsetTracker
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.units import HOUR_MS, INTERVAL_MS, MINUTE_MS
from tests.market.meter_cards import declare_registers
from tests.market.metered_district import MeteredDistrict, create_scenario

SEEDS = range(12)


class SingleMeter(MeteredDistrict):
    """Site 0's meter is rated at least twice `load_kw`. The other meters are silent."""

    # Whether its gateway signs offsets, as one of release 0.3.0 does not.
    has_offsets = False

    def __init__(self, load_kw=100, resolution_wh=1, heat_rating_w=0):
        super().__init__(create_scenario([load_kw]))
        self.publish()
        self.rating_w = self.genesis.sites[0].meter.rating_w[0]
        card = declare_registers(self, 0, resolution_wh, rating_w=(self.rating_w, heat_rating_w))
        self._tracker = OffsetTracker.from_card(card)

    def submit(self, samples):
        """Each sample is the time since the start, and two or four registers."""
        entries = []
        for ms, *values_wh in samples:
            sample = self.start_ms + ms, (*values_wh, 0, 0)[:4]
            offsets_wh = self._tracker.add_sample(*sample) if self.has_offsets else (0, 0, 0, 0)
            entries.append(self.physics.meters[0].sign_reading(*sample, offsets_wh))
        return self.commit(entries, self.start_ms + max(sample[0] for sample in samples))

    def sum_valid_wh(self, market=0):
        """Return the net energy that a final run of all intervals so far measures. It estimates 0."""
        days, first = self.state.settlement.days, np.zeros(1, np.int64)
        window = Window(self.genesis.first_interval, (self.time_ms - self.start_ms) // INTERVAL_MS + 1)
        zeros = np.zeros((1, 2, len(window.indexes)), np.int64)
        records = select_rows(days.installations, first), select_rows(days.history.meters.anchors, first)
        measured = measure_installations(days.pages, *records, first, window, zeros, zeros[..., :2], zeros)
        return measured.series.net_wh[0, market].sum()

    def sum_spans_wh(self):
        """Return the energy that drift has counted."""
        drawn_wh, supplied_wh = list_spans(self.state.metering.usage, [0])[:, 3:5].sum(0)
        return drawn_wh - supplied_wh

    def list_rules(self):
        return [flag.rule for flag in self.flags]


@pytest.fixture(autouse=True, params=["no offsets", "offsets"])
def has_offsets(request, monkeypatch):
    monkeypatch.setattr(SingleMeter, "has_offsets", request.param == "offsets")
    return SingleMeter.has_offsets


def draw_registers(generator, district, count, period_ms=MINUTE_MS, first_wh=5_000_001, max_share=0.5):
    """Return true samples of a load that changes now and then."""
    samples, register_wh, power_w = [], first_wh, None
    for index in range(count):
        samples.append([index * period_ms, int(register_wh), 1_000_003])
        if power_w is None or generator.random() < 0.05:
            power_w = generator.uniform(0, max_share) * district.rating_w
        register_wh += power_w * period_ms / HOUR_MS
    return samples


def check_honest(district, samples, expected_wh, is_drift_checked=True):
    reasons = district.submit(samples)
    assert district.list_rules() == []
    assert district.sum_valid_wh() == expected_wh
    # Drift can miss the load of the readings around a glitch.
    assert not is_drift_checked or abs(district.sum_spans_wh() - expected_wh) <= district.rating_w // 30
    return reasons


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("column", [1, 2], ids=["active register", "idle register"])
def test_one_high_reading_within_the_rating_has_no_lasting_effect(seed, column):
    generator, district = random.Random(seed), SingleMeter()
    samples = draw_registers(generator, district, 200, max_share=0.2)
    samples[generator.randrange(2, 20)][column] += int(generator.uniform(0.45, 0.75) * district.rating_w / 60)
    check_honest(district, samples, samples[-1][1] - samples[0][1])


@pytest.mark.parametrize("seed", SEEDS)
def test_zeros_are_no_wrap_at_any_register_value(seed):
    generator, district = random.Random(seed), SingleMeter(50_000)
    first_wh = (1 << 32) - generator.randrange(20_000_000, 100_000_000)
    samples = draw_registers(generator, district, 40, INTERVAL_MS, first_wh, 0.01)
    for sample in samples[3 : generator.randrange(12, 38)]:
        sample[1] = 0
    check_honest(district, samples, samples[-1][1] - first_wh)


@pytest.mark.parametrize("modulus", [1 << 32, 1 << 60], ids=["32 bits", "wide"])
@pytest.mark.parametrize("first_wh", [101_000_000, 3_000_000_000])
@pytest.mark.parametrize("hour_count", [11, 20])
def test_outage_of_a_large_meter_loses_no_energy(hour_count, first_wh, modulus):
    times_ms = [0, MINUTE_MS, hour_count * HOUR_MS, hour_count * HOUR_MS + 3 * MINUTE_MS]
    samples = [(ms, (first_wh + 200_000_000 * ms // HOUR_MS) % modulus, 0) for ms in times_ms]
    assert check_honest(SingleMeter(200_000), samples, 200_000_000 * times_ms[-1] // HOUR_MS) == []


def test_fall_after_a_long_outage_of_a_lightly_loaded_meter_is_no_wrap():
    samples = [(0, 900_000_000, 0), (MINUTE_MS, 900_001_000, 0), (20 * HOUR_MS, 600_000_000, 0)]
    assert SingleMeter(200_000).submit(samples) == [Reason.IMPLAUSIBLE_REGISTER]


@pytest.mark.parametrize("seed", SEEDS)
def test_coarse_registers_are_believed(seed):
    generator = random.Random(seed)
    district = SingleMeter(12, resolution_wh := generator.choice([1_000, 2_500, 10_000]))
    first_wh, period_ms = generator.choice([0, 5_000_000]), generator.choice([4_000, MINUTE_MS])
    samples = draw_registers(generator, district, 400, period_ms, first_wh + resolution_wh - 50, 1)
    samples = [(ms, value_wh - value_wh % resolution_wh, 0) for ms, value_wh, _ in samples]
    assert check_honest(district, samples, samples[-1][1] - first_wh) == []


def test_coarse_steps_cannot_add_up_beyond_the_rating():
    district = SingleMeter(12, 10_000)
    district.submit([(1000 * second, 10_000 * (500 + second), 0) for second in range(100)])
    assert district.sum_spans_wh() == 10_000


@pytest.mark.parametrize("seed", SEEDS)
def test_clock_that_is_set_back_by_hours_loses_no_energy(seed):
    generator, district = random.Random(seed), SingleMeter()
    samples = draw_registers(generator, district, 400, 5 * MINUTE_MS)
    index, setback_ms = generator.randrange(2, 20), generator.choice([1, 2, 9]) * HOUR_MS
    for sample in samples[index:]:
        sample[0] -= setback_ms
    check_honest(district, samples, samples[-1][1] - samples[0][1], is_drift_checked=False)


@pytest.mark.parametrize("zero_count", [1, 5])
@pytest.mark.parametrize("first_wh", [700_001, 50_600_000])
def test_zeros_before_the_first_value_are_no_base(zero_count, first_wh, has_offsets):
    district = SingleMeter()
    samples = draw_registers(random.Random(0), district, 200, first_wh=first_wh)
    samples[:zero_count] = [(ms, 0, 0) for ms, *_ in samples[:zero_count]]
    # The zero is the first reading of its page, so the bill estimates that interval.
    reasons = check_honest(district, samples, samples[-1][1] - samples[15][1], is_drift_checked=False)
    assert reasons == [Reason.IMPLAUSIBLE_REGISTER] * (not has_offsets)


@pytest.mark.parametrize("seed", SEEDS)
def test_rollback_is_flagged(seed):
    generator, district = random.Random(seed), SingleMeter()
    samples = draw_registers(generator, district, 200)
    index = generator.randrange(5, 50)
    rollback_wh = samples[index][1] - samples[index - generator.randrange(3, 6)][1]
    for sample in samples[index:]:
        sample[1] -= rollback_wh * (1 + 50 * (seed % 2))
    district.submit(samples)
    assert district.list_rules() == ["meter_rollback"]


def test_small_low_value_in_several_readings_has_no_lasting_effect():
    samples = [
        (minute * MINUTE_MS, 5_000_001 + 500 * minute - 1024 * (20 <= minute < 23), 0) for minute in range(41)
    ]
    check_honest(SingleMeter(30), samples, 20_000)


@pytest.mark.parametrize("seed", range(60))
def test_low_values_have_no_lasting_effect_under_any_changes_of_load(seed):
    generator, district = random.Random(seed), SingleMeter()
    samples = draw_registers(generator, district, 240, generator.choice([30_000, MINUTE_MS]))
    start, low_wh = generator.randrange(1, 20), 1 << generator.randrange(8, 17)
    for sample in samples[start : start + generator.randrange(1, generator.choice([8, 30, 85]))]:
        sample[1] -= low_wh
    expected_wh = samples[-1][1] - samples[0][1]
    if seed % 2:
        samples, expected_wh = [(ms, idle_wh, value_wh) for ms, value_wh, idle_wh in samples], -expected_wh
    check_honest(district, samples, expected_wh)


def test_high_value_in_several_believed_readings_has_no_lasting_effect():
    samples = [
        (MINUTE_MS * index, 5_000_001 + 500 * index + 2_000 * (5 <= index < 10), 0) for index in range(30)
    ]
    check_honest(SingleMeter(), samples, 500 * 29)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("column", [1, 2], ids=["active register", "idle register"])
def test_high_values_for_up_to_an_hour_have_no_lasting_effect(seed, column):
    generator, district = random.Random(seed), SingleMeter()
    samples = draw_registers(generator, district, 200, max_share=0.2)
    index, glitch_wh = generator.randrange(2, 20), int(generator.uniform(0.45, 0.75) * district.rating_w / 60)
    for sample in samples[index : index + generator.randrange(2, 60)]:
        sample[column] += glitch_wh
    check_honest(district, samples, samples[-1][1] - samples[0][1])


@pytest.mark.parametrize(
    "falls_wh", [{10: 4_000}, {100: 2_000}, {10: 2_000, 20: 2_000}], ids=["larger", "later", "twice"]
)
def test_spike_excuses_only_one_recent_fall_of_its_size(falls_wh):
    district, samples, register_wh = SingleMeter(), [], 5_000_001
    for index in range(200):
        register_wh += 500 + 2_000 * (index == 5) - falls_wh.get(index, 0)
        samples.append((MINUTE_MS * index, register_wh, 0))
    district.submit(samples)
    assert district.list_rules() == ["meter_rollback"]


@pytest.mark.parametrize("seed", range(40))
def test_undone_spikes_never_take_a_register_below_its_earlier_value(seed):
    """Each cycle rises in one step, and then falls by up to 130% of it."""
    generator, district = random.Random(seed), SingleMeter(1_000)
    register_wh, index, max_ratio = 5_000_001, 0, generator.choice([1.02, 1.1, 1.24, 1.3])
    for _ in range(10):
        rise_wh = int(generator.uniform(0.1, 0.9) * district.rating_w / 360)
        end_wh = register_wh + rise_wh - int(generator.uniform(0.7, max_ratio) * rise_wh)
        values_wh = [register_wh] * 2 + [register_wh + rise_wh] * generator.randrange(1, 4) + [end_wh] * 2
        district.submit([(10_000 * number, value_wh, 0) for number, value_wh in enumerate(values_wh, index)])
        index += len(values_wh)
        if end_wh < register_wh:
            district.submit([(10_000 * index + 91 * MINUTE_MS, end_wh, 0)])
            assert district.list_rules() == ["meter_rollback"]
            break
        assert (district.state.metering.table[0, BASE + REGISTERS_WH], district.list_rules()) == (end_wh, [])
        register_wh = end_wh


@pytest.mark.parametrize("seed", range(40))
def test_high_values_have_no_lasting_effect_if_the_load_changes_at_their_ends(seed):
    generator, district = random.Random(seed), SingleMeter()
    max_step_wh, start = district.rating_w // 60, generator.randrange(3, 150)
    end = start + generator.randrange(2, 60)
    changes = {start + generator.randrange(2), end + generator.randrange(2), *range(0, start - 2, 20)}
    glitch_wh, samples, register_wh = generator.randrange(max_step_wh // 10, max_step_wh // 2), [], 5_000_001
    for index in range(end + 100):
        if index in changes:
            step_wh = generator.randrange(max_step_wh // generator.choice([2, 10]))
        register_wh += step_wh
        samples.append((index * MINUTE_MS, register_wh + glitch_wh * (start <= index < end), 0))
    check_honest(district, samples, samples[-1][1] - samples[0][1])


@pytest.mark.parametrize("rollback_wh", [0, 2_000_000])
def test_first_heat_value_leaves_electricity_billed_and_checked(rollback_wh):
    district = SingleMeter(heat_rating_w=500_000)
    district.submit(
        [
            (
                index * MINUTE_MS,
                5_000_001 + 501 * index - rollback_wh * (index > 3),
                0,
                70_000_123 * (index > 3),
                0,
            )
            for index in range(120)
        ]
    )
    assert district.list_rules() == ["meter_rollback"] * bool(rollback_wh)
    assert district.sum_valid_wh(market=1) == 0
    assert rollback_wh or district.sum_valid_wh() == 501 * 119


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("high_count", [1, 2, 30])
@pytest.mark.parametrize("index", [2, 9])
def test_high_value_of_a_register_that_is_0_has_no_lasting_effect(seed, high_count, index):
    generator, district = random.Random(seed), SingleMeter()
    samples = draw_registers(generator, district, 200, max_share=0.2)
    glitch_wh = int(generator.uniform(0.1, 0.75) * district.rating_w / 60)
    for number, sample in enumerate(samples):
        sample[2] = glitch_wh * (index <= number < index + high_count)
    check_honest(district, samples, samples[-1][1] - samples[0][1])


@pytest.mark.parametrize("zero_count", [1, 2, 30])
@pytest.mark.parametrize("step_count", [1, 2, 100], ids=["one step", "two steps", "lasting supply"])
@pytest.mark.parametrize("index", [6, 7, 20])
def test_zeros_after_a_registers_first_step_have_no_lasting_effect(zero_count, step_count, index):
    supplied_wh = [3_001 * min(max(number - 4, 0), step_count) for number in range(200)]
    samples = [
        (number * MINUTE_MS, 5_000_001, value_wh * (not index <= number < index + zero_count))
        for number, value_wh in enumerate(supplied_wh)
    ]
    check_honest(SingleMeter(), samples, -supplied_wh[-1], is_drift_checked=False)


@pytest.mark.parametrize("seed", range(40))
def test_high_values_of_a_coarse_register_have_no_lasting_effect(seed):
    generator, district = random.Random(seed), SingleMeter(1_000, 1_000)
    step_wh, glitch_wh = generator.randrange(100, 1_500), 1_000 * generator.randrange(1, 6)
    start = generator.randrange(3, 30)
    end = start + generator.randrange(1, 60)
    samples = [
        (
            index * MINUTE_MS,
            (5_001 + step_wh * index // 1_000) * 1_000 + glitch_wh * (start <= index < end),
            0,
        )
        for index in range(200)
    ]
    check_honest(district, samples, samples[-1][1] - samples[0][1])


@pytest.mark.parametrize("seed", range(60))
def test_overlapping_high_values_of_all_registers_have_no_lasting_effect(seed):
    generator, district, columns_wh = random.Random(seed), SingleMeter(1_000, heat_rating_w=2_000_000), []
    for _ in range(4):
        step_wh, glitch_wh = generator.choice([0, 501, 2_003]), generator.randrange(3_000, 16_000)
        start = generator.randrange(3, 9)
        end = start + generator.randrange(1, generator.choice([5, 5, 50]))
        columns_wh.append([5_000_001 + step_wh * i + glitch_wh * (start <= i < end) for i in range(160)])
    samples = [(index * MINUTE_MS, *row_wh) for index, row_wh in enumerate(zip(*columns_wh, strict=True))]
    drawn_wh, supplied_wh = (values_wh[-1] - values_wh[0] for values_wh in columns_wh[:2])
    check_honest(district, samples, drawn_wh - supplied_wh)

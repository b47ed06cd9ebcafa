"""A register less its offset follows the load, whatever the register shows."""

import random

import pytest

from gridquorum.meter.offsets import OffsetTracker
from gridquorum.protocol.genesis import MeterCard
from gridquorum.protocol.registers import MAX_GLITCH_MS

# 100 Wh in a second.
CARD = MeterCard.create("M", bytes(32), (360_000, 0), (1, 1, 1, 1), (0, 0, 0, 0))


def track_values(values_wh, tracker=None):
    """Return the offset after each sample of the first register. They are a second apart."""
    tracker = tracker or OffsetTracker.from_card(CARD)
    return [tracker.add_sample(1000 * second, (value, 0, 0, 0))[0] for second, value in enumerate(values_wh)]


@pytest.mark.parametrize("seed", range(20))
def test_register_less_its_offset_never_falls_or_exceeds_the_rating(seed):
    generator, true_wh, values_wh, error_wh = random.Random(seed), 5_000_000, [], 0
    for _ in range(500):
        true_wh += generator.randrange(1, 100)
        if generator.random() < 0.1:
            error_wh = generator.choice([0, 0, 1 - true_wh, 40, -40, 7_000, -7_000, 1 << 30])
        values_wh.append(true_wh + error_wh)
    net_wh = [value - offset for value, offset in zip(values_wh, track_values(values_wh), strict=True)]
    assert all(0 <= net_wh[index + 1] - net_wh[index] <= 103 for index in range(len(net_wh) - 1))


@pytest.mark.parametrize("error_wh", [-60, -5_000, 5_000, -4_000_000])
def test_offset_returns_with_its_glitch(error_wh):
    """The end of the smallest dip is within the rating."""
    errors_wh = [error_wh * (5 <= second < 9) for second in range(12)]
    assert (
        track_values([5_000_000 + 20 * second + error for second, error in enumerate(errors_wh)]) == errors_wh
    )


@pytest.mark.parametrize("period_s", [10, 300])
def test_register_that_updates_more_slowly_than_its_card_says_gets_no_lasting_offsets(period_s):
    offsets_wh = track_values(
        [5_000_000 + 90 * (second - second % period_s) for second in range(5 * period_s)]
    )
    assert set(offsets_wh[period_s:]) == {offsets_wh[period_s]}


def test_fall_is_open_until_it_is_undone_or_too_old():
    tracker = OffsetTracker.from_card(CARD)
    for values_wh, expected in (([900, 900, 400], {0: 500}), ([400, 900], {}), ([900, 1900, 900], {})):
        track_values(values_wh, tracker)
        assert tracker.find_open_falls() == expected
    track_values([900, 400], tracker)
    tracker.add_sample(1001 + MAX_GLITCH_MS, (400, 0, 0, 0))
    assert tracker.find_open_falls() == {}


@pytest.mark.parametrize("code_wh", [0, 0xFFFF_FFFF])
def test_failed_reads_leave_no_offset(code_wh):
    """A restart without the state would take it back, and so move the energy of their time."""
    assert (
        track_values([code_wh if 5 <= second < 50 else 5_000_000 + 20 * second for second in range(60)])
        == [0] * 60
    )


def test_jump_of_a_register_that_is_0_returns():
    assert track_values([0, 0, 7_000, 7_000, 0, 0]) == [0, 0, 7_000, 7_000, 0, 0]

"""The states of a solve's sites, and whom its rounds await."""

import numpy as np
import pytest

from gridquorum.market.solve.budget import Stage
from gridquorum.market.solve.site_tracker import (
    LATE_BID_TIMEOUT_MS,
    MAX_STALE_ROUND_COUNT,
    MAX_UNPACED_ROUND_COUNT,
    MIN_GRACE_ROUND_COUNT,
    SiteState,
    SiteTracker,
)

GRACE_MS = 1000
SITE_COUNT = 4
EXPECTED, ACTIVE, LAGGING, HELD, EXCLUDED = SiteState
# What closing a round can make of each state.
TRANSITIONS = {
    EXPECTED: {EXPECTED, ACTIVE, LAGGING, HELD, EXCLUDED},
    ACTIVE: {EXPECTED, ACTIVE, LAGGING, HELD, EXCLUDED},
    LAGGING: {EXPECTED, ACTIVE, LAGGING, HELD, EXCLUDED},
    HELD: {ACTIVE, LAGGING, HELD, EXCLUDED},
    EXCLUDED: {EXCLUDED},
}


def start_tracker(was_present=True):
    was_present = np.array([was_present] + [True] * (SITE_COUNT - 1))
    return SiteTracker.create(was_present, np.zeros(SITE_COUNT, np.bool_), 0).start_grace(GRACE_MS, 0)


def close_rounds(tracker, count, lag=None, round_ms=100):
    """Site 0 answers `lag` rounds late, or not at all if that is None. The others are punctual."""
    for _ in range(count):
        heard_rounds = np.full(SITE_COUNT, tracker.round)
        heard_rounds[0] = tracker.heard_rounds[0] if lag is None else max(tracker.round - lag, 0)
        is_excluded = tracker.find_sites(EXCLUDED)
        tracker = tracker.close_round(heard_rounds, is_excluded, tracker.start_times_ms[-1] + round_ms)
    return tracker


def list_awaited_sites(tracker, stage=Stage.SEARCH):
    return np.flatnonzero(tracker.find_awaited_sites(stage)).tolist()


@pytest.mark.parametrize("answered_count", [0, 2])
def test_silent_site_is_awaited_for_its_grace_period_and_again_by_a_new_leader(answered_count):
    tracker = close_rounds(start_tracker(), answered_count, lag=0)
    tracker = close_rounds(tracker, MIN_GRACE_ROUND_COUNT - answered_count)
    assert (tracker.states[0], list_awaited_sites(tracker)) == (EXPECTED, [0, 1, 2, 3])
    tracker = close_rounds(tracker, 1)
    assert (tracker.states[0], list_awaited_sites(tracker)) == (HELD, [1, 2, 3])
    assert tracker.expect_held_sites().states[0] == EXPECTED
    assert close_rounds(tracker, 1, lag=0).states[0] == ACTIVE


def test_site_that_missed_the_last_solve_has_no_grace_period():
    tracker = start_tracker(was_present=False)
    assert list_awaited_sites(tracker.expect_held_sites()) == [1, 2, 3]


def test_revision_awaits_the_revised_sites_but_no_held_one():
    tracker = close_rounds(start_tracker(), MIN_GRACE_ROUND_COUNT + 1)
    revised = tracker.revise_terms(np.array([True, True, False, False]))
    revised = revised.start_grace(GRACE_MS, tracker.start_times_ms[-1])
    assert revised.states.tolist() == [HELD, EXPECTED, ACTIVE, ACTIVE]
    assert revised.terms_rounds.tolist() == [tracker.round, tracker.round, 1, 1]
    assert close_rounds(revised, 1).states.tolist() == [HELD, ACTIVE, ACTIVE, ACTIVE]


def test_lagging_site_sets_the_pace_until_it_is_quick_or_silent():
    tracker = close_rounds(start_tracker(), 10, lag=MAX_STALE_ROUND_COUNT + 1)
    assert tracker.states[0] == LAGGING and list_awaited_sites(tracker) == [1, 2, 3]
    tracker = tracker.start_pacing(tracker.is_detached, Stage.SEARCH)
    assert list_awaited_sites(tracker) == [0]
    assert list_awaited_sites(tracker, Stage.BALANCE) == [1, 2, 3]
    assert close_rounds(tracker, 1, lag=0, round_ms=800).states[0] == LAGGING
    assert close_rounds(tracker, 1, lag=0, round_ms=300).states[0] == ACTIVE
    assert close_rounds(tracker, MAX_STALE_ROUND_COUNT + 1, round_ms=LATE_BID_TIMEOUT_MS).states[0] == HELD


@pytest.mark.parametrize("round_ms", [25, 300, 1000])
@pytest.mark.parametrize(("latency_percent", "state"), [(70, ACTIVE), (100, ACTIVE), (1000, LAGGING)])
def test_site_that_has_stalled_sets_no_quicker_pace_than_the_others(round_ms, latency_percent, state):
    """A paced round awaits only the lagging sites, so a quicker one would make all other bids late."""
    tracker = start_tracker()
    for missed_count in (MAX_STALE_ROUND_COUNT + 1, MAX_UNPACED_ROUND_COUNT):
        tracker = close_rounds(close_rounds(tracker, 1, 0, round_ms), missed_count, None, round_ms)
    assert tracker.states[0] == LAGGING
    assert close_rounds(tracker, 1, 0, min(round_ms * latency_percent // 100, 2000)).states[0] == state


def test_one_halt_does_not_change_the_pace():
    tracker = close_rounds(start_tracker(), 1, 0, 12_000)
    assert tracker.round_ms == 0
    assert close_rounds(close_rounds(tracker, 5, 0, 300), 1, 0, 12_000).round_ms == 300


@pytest.mark.parametrize("seed", range(20))
def test_any_arrivals_keep_the_invariants(seed):
    random, tracker = np.random.default_rng(seed), start_tracker()
    lags, rates = random.integers(0, 10, SITE_COUNT), random.choice([0.05, 0.5, 1], SITE_COUNT)
    for _ in range(150):
        is_heard = random.random(SITE_COUNT) < rates
        heard_rounds = np.maximum(tracker.heard_rounds, (tracker.round - lags) * is_heard)
        is_excluded = tracker.find_sites(EXCLUDED) | (random.random(SITE_COUNT) < 0.001)
        time_ms = tracker.start_times_ms[-1] + int(random.choice([25, 25, 300, 2000]))
        parent, tracker = tracker, tracker.close_round(heard_rounds, is_excluded, time_ms)
        assert all(new in TRANSITIONS[old] for old, new in zip(parent.states, tracker.states, strict=True))
        # No site is held in its grace period, or while its bids arrive.
        is_newly_held = tracker.find_sites(HELD) & ~parent.find_sites(HELD)
        assert not (is_newly_held.any() and parent.grace.is_active(time_ms, parent.round))
        assert not (tracker.find_sites(HELD) & (heard_rounds > parent.heard_rounds)).any()
        is_awaited = tracker.find_awaited_sites(Stage.SEARCH)
        assert not (is_awaited & is_excluded).any() and (is_awaited.any() or is_excluded.all())
        assert is_awaited[tracker.find_sites(EXPECTED)].all()
        if random.random() < 0.05:
            tracker = tracker.expect_held_sites().start_grace(GRACE_MS, time_ms)

"""A correction keeps the shifts in force, unless a slow solve has given it drift to plan."""

import numpy as np

from tests.promises.checker import wire
from tests.promises.checker.drift import SHIFTED_INTERVAL_COUNT
from tests.promises.checker.ledger import isolate_column

SLOW_SOLVE_MS = 3000
# A solve that is due just after an interval's boundary waits for the roll, which waits for the meters.
MAX_SUCCESSOR_DELAY_MS = 30_000
SHIFTED_COLUMNS = slice(1, 1 + SHIFTED_INTERVAL_COUNT)


def check_later_shifts(district, ledger, solve, shifts_w, rows_w, verdict):
    """`shifts_w` and `rows_w` are those in force, by interval. The first electricity shift is not judged."""
    intervals = range(solve.first_interval, solve.first_interval + wire.HORIZON)
    new_w, old_w = wire.decode_vector(solve.shift), np.transpose([shifts_w.get(i, (0, 0)) for i in intervals])
    old_w[0, 0] = new_w[0, 0]
    has_drift = _check_drift_source(ledger, solve, verdict)
    if has_drift:
        verdict.count("corrections with drift")
        _check_successor(ledger, solve, verdict)
    # The target of a single-interval correction is 0 in the later intervals.
    may_be_single = solve.is_amendment or not solve.is_published
    if np.array_equal(new_w, old_w) or (may_be_single and np.array_equal(new_w, isolate_column(old_w, 0))):
        return
    is_changed = new_w != old_w
    is_changed[:, SHIFTED_COLUMNS] &= solve.is_amendment or not has_drift
    if is_changed.any():
        verdict.fail("corrected", f"solve {solve.number} does not keep the shifts in force")
        return
    caps_w = np.transpose([_compute_cap_w(district, rows_w.get(i, ())) for i in intervals[SHIFTED_COLUMNS]])
    for market, values in enumerate(
        zip(old_w[:, SHIFTED_COLUMNS], new_w[:, SHIFTED_COLUMNS], caps_w, strict=True)
    ):
        if not _is_spread_evenly(*values):
            text = f"solve {solve.number} does not spread the drift of market {market} evenly within the cap"
            verdict.fail("corrected", f"{text}: from {values[0]} to {values[1]} W")


def _check_drift_source(ledger, solve, verdict):
    """Return whether `solve`, or the attempt that it retries, has taken in or taken over drift."""
    attempts = [item for item in ledger.solves.values() if item.deadline_height == solve.deadline_height]
    for height in solve.drift_heights:
        if (age_ms := _compute_age_ms(ledger, solve, height)) < SLOW_SOLVE_MS:
            verdict.fail("corrected", f"solve {solve.number} takes in drift after only {age_ms} ms")
    if any(item.drift_heights for item in attempts if item.number <= solve.number):
        return True
    previous = ledger.solves.get(attempts[0].number - 1)
    if previous is None or previous.failure_cause != wire.SUPERSEDED:
        return False
    if previous.trigger == wire.ROLL:
        verdict.fail("corrected", f"the roll {previous.number} gives way to a correction")
    # The repeat of a provisional plan gives way at any age, and has no drift to hand over.
    return _compute_age_ms(ledger, previous, previous.last_height) >= SLOW_SOLVE_MS


def _compute_age_ms(ledger, solve, height):
    return ledger.get_header(height).time_ms - ledger.get_header(solve.deadline_height).time_ms


def _check_successor(ledger, solve, verdict):
    """The correction may have given the drift up, so another solve must follow."""
    if solve.last_height is None:
        return
    successor = ledger.solves.get(solve.number + 1)
    idle_height = successor.first_height - 1 if successor else len(ledger.blocks)
    idle_ms = ledger.get_header(idle_height).time_ms - ledger.get_header(solve.last_height).time_ms
    if idle_ms > MAX_SUCCESSOR_DELAY_MS:
        verdict.fail("corrected", f"no solve follows solve {solve.number}, which has taken in drift")


def _compute_cap_w(district, rows_w):
    """Return by market the largest shift of an interval, which is a share of its members' draw."""
    draws_w = (
        row_w.clip(0).astype(np.int64)
        for site, row_w in zip(district.sites, rows_w, strict=False)
        if not site.is_grid_connection
    )
    return sum(draws_w, np.zeros(2, np.int64)) * district.shift_cap_ppm // 1_000_000


def _is_spread_evenly(old_w, new_w, caps_w):
    """Whether all intervals add the same share, to 1 W, except where a bound cuts it short.

    The bounds are the cap, and in a scarce or congested interval the old shift or 0.
    """
    changes_w = new_w - old_w.clip(-caps_w, caps_w)
    if (abs(new_w) > caps_w).any() or changes_w.min() < 0 < changes_w.max():
        return False
    is_bounded = (abs(new_w) == caps_w) | (new_w == 0) | (changes_w == 0)
    shares_w = abs(new_w - old_w)[~is_bounded]
    return not shares_w.size or max(shares_w.max(), abs(changes_w).max()) - shares_w.min() <= 1

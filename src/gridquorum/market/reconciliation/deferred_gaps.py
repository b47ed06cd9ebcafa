"""Judges together the two opposite gaps of a high or low register value, which are in different intervals.

- A gap of about the size of a register's spike is *deferred*: that much of the excess raises no alarm. If the
  excess outlasts every glitch, it does. A gap that recurs raises one regardless.
- An excess is never negative, so it would forget the first gap, or the slack that hid it. That is kept as a
  *credit*, which only a gap of about the size of an earlier, opposite spike can use.

No energy is ignored, so a meter gains nothing from a spike but a later finding.
"""

from collections.abc import Callable
from typing import Final, NamedTuple

import numpy as np
from msgspec.structs import replace

from gridquorum.market.metering.register_checks import MAX_GLITCH_MS, MAX_STEP_WH
from gridquorum.market.reconciliation.gaps import ALARM_NOISE_MULTIPLE, CUMULATIVE, Monitor, Result
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import INTERVAL_MS, Int64Array

DEFERRAL_INTERVAL_COUNT: Final = MAX_GLITCH_MS // INTERVAL_MS + 1
# A lost reading can delay the second gap, and an estimate can advance the first.
CREDIT_INTERVAL_COUNT: Final = DEFERRAL_INTERVAL_COUNT + 2
# A glitch that begins while readings are missing can have any size.
UNKNOWN_SPIKE_WH: Final = -1


class Side(NamedTuple):
    """One sign of one balance's residual, as indexes into the last three dimensions of its excess."""

    sign: int
    balance: int
    market: int

    @property
    def opposite(self) -> "Side":
        return self._replace(sign=1 - self.sign)


class DeferredGap(Record, frozen=True):
    side: Side
    allowance_wh: int
    end_interval: int


class GapCredit(Record, frozen=True):
    side: Side
    # By mode and reference.
    credits_wh: Int64Array
    end_interval: int
    # Of an explained gap on the opposite side. Its meter may have forgotten it when late readings arrive.
    spike_wh: int = 0


class Deferrals(Record, frozen=True):
    gaps: tuple[DeferredGap, ...] = ()
    credits: tuple[GapCredit, ...] = ()


# Returns the spikes since a time. Those of the first row would cause a gap on the side. So would a low value
# of the second row's registers, beside which a span is a spike. The last argument is whether that gap is the
# current interval's.
SpikeLister = Callable[[Side, int, bool], Int64Array]


def defer_gaps(
    old: Deferrals, monitor: Monitor, result: Result, interval: int, list_spikes_wh: SpikeLister
) -> tuple[Deferrals, Monitor, Result]:
    """Revise the `monitor` and `result` that `check_balances` has returned for `interval`."""
    excess_wh, score = monitor.excess_wh.copy(), result.score.copy()
    old_gaps = {gap.side: gap for gap in old.gaps if not result.is_ruled[gap.side[1:]]}
    credits = {item.side: item for item in old.credits if not result.is_ruled[item.side[1:]]}
    certain_wh = (result.uncapped_wh - result.margin_wh).max(axis=(0, 1))
    has_alarm, gaps = certain_wh >= result.alarm_wh, []
    # By side: the gap that a spike explains in this interval.
    explained_wh: dict[Side, int] = {}
    for side in sorted({*old_gaps, *map(Side._make, np.argwhere(has_alarm).tolist())}):
        index, gap = np.index_exp[:, :] + side, old_gaps.get(side)
        values_wh, margin_wh = result.uncapped_wh[index], result.margin_wh[index]
        alarm_wh = int(result.alarm_wh[side[1:]])
        if has_alarm[side] and side in credits:
            start_ms = _find_start_ms(result, side, interval) - MAX_GLITCH_MS
            spikes_wh = list_spikes_wh(side.opposite, start_ms, False)
            used_wh, credits[side] = _use_credit(credits[side], spikes_wh, result)
            values_wh, explained_wh[side] = values_wh - used_wh, int(used_wh.max())
        gap_wh = int((values_wh - margin_wh).max())
        if gap is None and gap_wh >= alarm_wh:
            gap = _explain_gap(result, side, gap_wh, interval, list_spikes_wh)
            explained_wh[side] = explained_wh.get(side, 0) + (gap.allowance_wh if gap else 0)
        elif gap and values_wh[CUMULATIVE].max() <= 0 and not result.has_open_slack[side[1:]]:
            # The immediate mode does not see an opposite gap that a correction brings.
            gap, gap_wh, values_wh = None, 0, values_wh.clip(max=0)
        if gap and gap.end_interval <= interval:
            gap, gap_wh = None, alarm_wh * (gap_wh > 0)
        elif gap and gap_wh - gap.allowance_wh >= alarm_wh:
            gap = None
        allowance_wh = gap.allowance_wh if gap else 0
        gaps += [gap] if gap else []
        excess_wh[index] = np.minimum(values_wh, margin_wh + alarm_wh + allowance_wh)
        certain_wh[side] = min(gap_wh - allowance_wh, alarm_wh)
        score[side[1:]] = max(certain_wh[:, *side[1:]].max(), 0) * ALARM_NOISE_MULTIPLE // alarm_wh
    credits = _add_credits(credits, result, interval)
    for side, gap_wh in explained_wh.items():
        if gap_wh and (credit := credits.get(side.opposite)) is not None:
            credits[side.opposite] = replace(credit, spike_wh=gap_wh)
    deferrals = Deferrals(tuple(gaps), tuple(credits[side] for side in sorted(credits)))
    return deferrals, replace(monitor, excess_wh=excess_wh), result._replace(score=score)


def _explain_gap(
    result: Result, side: Side, gap_wh: int, interval: int, list_spikes_wh: SpikeLister
) -> DeferredGap | None:
    """A spike of over twice the gap is a change of load, unless the excess is the rest of an earlier gap."""
    is_current, max_gap_wh = not result.has_late_evidence[side[1:]], _bound_gap_wh(result, side, gap_wh)
    spikes_wh = list_spikes_wh(side, _find_start_ms(result, side, interval), is_current)
    spikes_wh = np.where(spikes_wh == UNKNOWN_SPIKE_WH, gap_wh, spikes_wh)
    # A theft also begins with a lower step, so only a gap that one interval has made counts as a low value.
    if abs(result.step_wh[side[1:]]) < gap_wh and result.has_grown[side]:
        spikes_wh = spikes_wh[0]
    if result.has_grown[side]:
        spikes_wh = spikes_wh[spikes_wh <= 2 * max_gap_wh]
    allowance_wh = min(_find_largest_spike_wh(spikes_wh, gap_wh), max_gap_wh)
    return DeferredGap(side, allowance_wh, interval + DEFERRAL_INTERVAL_COUNT) if allowance_wh else None


def _find_start_ms(result: Result, side: Side, interval: int) -> int:
    """An interpolated boundary delays an alarm by one interval, and late readings by any time."""
    if result.has_late_evidence[side[1:]]:
        return 0
    return (interval if result.has_grown[side] else interval - 1) * INTERVAL_MS


def _use_credit(credit: GapCredit, spikes_wh: Int64Array, result: Result) -> tuple[Int64Array, GapCredit]:
    """Return by mode and reference the part of the excess that `credit` offsets, and what remains of it."""
    index = np.index_exp[:, :] + credit.side
    excess_wh = (result.uncapped_wh[index] - result.margin_wh[index]).clip(0)
    gap_wh = int(excess_wh.max())
    spike_wh = min(_find_largest_spike_wh(spikes_wh, gap_wh), 2 * _bound_gap_wh(result, credit.side, gap_wh))
    if not (spike_wh := max(spike_wh, credit.spike_wh)):
        return 0 * excess_wh, credit
    # The rest is dropped, so that one spike does not excuse the gaps of many intervals.
    credits_wh = credit.credits_wh.clip(max=spike_wh)
    used_wh = np.minimum(credits_wh, excess_wh)
    return used_wh, replace(credit, credits_wh=credits_wh - used_wh, spike_wh=0)


def _find_largest_spike_wh(spikes_wh: Int64Array, gap_wh: int) -> int:
    """Return 0 if none is large enough to have caused `gap_wh`."""
    return int(spikes_wh[spikes_wh > 3 * gap_wh // 4].max(initial=0))


def _bound_gap_wh(result: Result, side: Side, gap_wh: int) -> int:
    """Return the largest error of a meter that can have left an excess of only `gap_wh` on `side`."""
    return max(abs(int(result.step_wh[side[1:]])), gap_wh) + int(result.slack_wh[side[1:]])


def _add_credits(old: dict[Side, GapCredit], result: Result, interval: int) -> dict[Side, GapCredit]:
    """A credit does not expire while late readings can still bring the second gap."""
    credits = {
        side: item
        for side, item in old.items()
        if item.credits_wh.any() and (interval < item.end_interval or result.has_open_slack[side[1:]])
    }
    for side in map(Side._make, np.argwhere(result.forgotten_wh.any(axis=(0, 1))).tolist()):
        added_wh = result.forgotten_wh[np.index_exp[:, :] + side]
        item = credits.get(side) or GapCredit(side, 0 * added_wh, 0)
        credits_wh = (item.credits_wh + added_wh).clip(max=MAX_STEP_WH)
        credits[side] = replace(item, credits_wh=credits_wh, end_interval=interval + CREDIT_INTERVAL_COUNT)
    return credits

"""The streaks and cases that the gateway derives from headers."""

from types import SimpleNamespace

import pytest

from gridquorum.client import ReadError
from gridquorum.gateway.flag_history import MAX_EARLIER_BLOCK_COUNT, MAX_EVIDENCE_COUNT, read_earlier_cases
from gridquorum.gateway.solve_views import describe_failures
from gridquorum.gateway.timeline import Timeline
from gridquorum.protocol.outcome import Flag, Outcome, Reason, Rejection, SolveEnd, SolveFailure, Trigger
from tests.network.support import run_in_loop


def create_header(height, solve_end=None, rejections=(), flags=(), **fields):
    outcome = Outcome(b"", None, solve_end, None, rejections, flags, **fields)
    return SimpleNamespace(context=SimpleNamespace(height=height, time_ms=1000 * height), outcome=outcome)


@pytest.mark.parametrize(
    ("solves", "expected"),
    [
        # A capital fails. R is a roll, and C a correction.
        ("RcRc", [(2, 2, 4, None)]),
        ("RCcRr", [(3, 1, 3, 5)]),
        ("CcR", [(1, 0, None, 2), (1, 0, None, None)]),
    ],
)
def test_correction_replaces_the_kept_schedule_and_ends_only_a_streak_of_corrections(solves, expected):
    timeline = Timeline()
    for number, letter in enumerate(solves, 1):
        trigger = Trigger.ROLL if letter in "Rr" else Trigger.CORRECTION
        failure = SolveFailure(0, 0, 1) if letter.isupper() else None
        timeline.add_header(create_header(number, SolveEnd(number, trigger, 1, 1, 0, failure)))
    assert [
        (item.count, item.correction_count, item.kept_solve, item.recovery and item.recovery.solve)
        for item in timeline.failure_streaks
    ] == expected


def test_streak_keeps_the_cause_of_its_rolls_behind_any_number_of_corrections_and_counts_retries():
    ends = [(Trigger.ROLL, None, True), (Trigger.ROLL, None, False)] * 2
    ends += [(Trigger.CORRECTION, feeder, False) for feeder in range(6)]
    timeline = Timeline()
    for solve, (trigger, feeder, is_retried) in enumerate(ends, 1):
        failure = SolveFailure(0, 0, 1, feeder=feeder)
        timeline.add_header(create_header(solve, SolveEnd(solve, trigger, 1, 1, 0, failure, is_retried)))
    (streak,) = describe_failures(SimpleNamespace(sites=[]), timeline).streaks
    assert (streak.solve_count, streak.retry_count) == (8, 2)
    assert [item.solve for item in (streak.latest, *streak.other_causes)] == [10, 9, 8, 4]


@run_in_loop
async def test_open_case_is_found_behind_any_number_of_flags_and_a_read_error():
    last_height = MAX_EARLIER_BLOCK_COUNT + 100
    fields_by_height = {
        1: {"flags": (Flag(0, "older"),)},
        2: {"flags": tuple(Flag(site, "first", case=site) for site in (1, 2, 3))},
        3: {"flags": (Flag(1, "amended", case=1),), "closed_cases": (3,)},
        last_height: {"closed_cases": (2,)},
    }
    failing_heights = {1, last_height - 5}

    def get_header(height):
        fields = fields_by_height.get(height, {"flags": (Flag(0, "out_of_bounds"),)})
        return create_header(height, previous_flag_height=height - 1, open_case_count=1, **fields)

    async def read_header(height):
        if height in failing_heights:
            raise ReadError("timed out")
        return SimpleNamespace(value=get_header(height))

    timeline, reader = Timeline(), SimpleNamespace(read_header=read_header)
    timeline.add_header(get_header(last_height))
    await read_earlier_cases(reader, timeline.flags)
    assert not timeline.flags.has_all_open_cases
    failing_heights.remove(last_height - 5)
    await read_earlier_cases(reader, timeline.flags)
    assert timeline.flags.has_all_open_cases
    assert {case: item.flag.rule for case, item in timeline.flags.open_cases.items()} == {1: "amended"}


def test_evidence_of_a_block_does_not_grow_with_flags_times_rejections():
    rejections = tuple(Rejection(index, 0, Reason.OUT_OF_BOUNDS) for index in range(300))
    timeline = Timeline()
    timeline.add_header(create_header(1, rejections=rejections, flags=(Flag(0, "out_of_bounds"),) * 300))
    assert {len(item.rejections) for item in timeline.flags.solve_flags} == {MAX_EVIDENCE_COUNT}
    assert timeline.flags.violations[0, None].counts_by_rule == {"out_of_bounds": 300}

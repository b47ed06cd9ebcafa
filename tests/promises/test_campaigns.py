"""Fault campaigns on real processes keep every promise."""

import pytest

from gridquorum.simulation.history import HISTORY_FILE_NAME
from tests.district.support import FULL, Size
from tests.promises.campaigns import run_campaigns
from tests.promises.checker.records import read_history
from tests.promises.checker.verdict import PROMISES, judge_history

pytestmark = pytest.mark.district

MAX_FORGERY_ATTEMPT_COUNT = 6
# An active set of a small generated district has about 8 sites, and a set above half of the sites makes the
# round full. So 12 sites have no active round, even with `forces_active_sets`.
ACTIVE_ROUNDS_SIZE = Size(24, 4)


def run_and_judge(directory, size, *names, **options):
    report, problems = run_campaigns(names, directory, *size, **options)
    verdict = judge_history(read_history(directory / HISTORY_FILE_NAME))
    print(*verdict.describe(), sep="\n")
    assert (problems, verdict.violations) == ([], {})
    assert verdict.counts["balanced"] >= sum(solve.outcome == "published" for solve in report.solves)
    # `test_corrections.py` requires cases of "corrected"; these districts stay within their limits.
    assert {promise for promise in PROMISES if not verdict.counts[promise]} <= {"halt", "caught", "corrected"}
    return report, verdict


def check_solve_counts(verdict, published_count, failed_count=0):
    """Drift can open further solves at any time, also after the last planned one. None of them may fail."""
    assert verdict.counts["balanced"] >= published_count
    assert verdict.counts["failed solves"] == failed_count


def has_active_round(solve):
    """`solve` is of a district of ACTIVE_ROUNDS_SIZE."""
    return solve.submission_count < ACTIVE_ROUNDS_SIZE.site_count * solve.round_count


def list_flags(report):
    return {(flag.rule, flag.validator) for flag in report.flags}


def test_leaders_crash_and_pause_at_each_phase_and_lose_their_disks(tmp_path):
    report, verdict = run_and_judge(tmp_path, ACTIVE_ROUNDS_SIZE, "phases", "outages")
    assert [len(event.struck_validators) for event in report.events[:10]] == [1] * 10
    check_solve_counts(verdict, 17)
    assert any(map(has_active_round, report.solves[1:]))
    assert list_flags(report) == set()


def test_ledger_halts_without_a_quorum_and_loses_nothing(tmp_path):
    report, verdict = run_and_judge(tmp_path, Size(12, 5), "halts", forces_active_sets=False)
    assert verdict.counts["halt"] >= 3
    assert [solve.failure.cause for solve in report.solves if solve.failure] == ["interrupted"]
    assert report.simulated_minutes > 180


def check_first_solve_flags_a_forgery(directory, report, verdict):
    """On a slow machine the colluding sites can leave their relays, and so replace their forged bids.

    The attack is repeated only if the ledger shows that, since no last bid was then forged.
    """
    for attempt in range(MAX_FORGERY_ATTEMPT_COUNT):
        if attempt:
            report, problems = run_campaigns(["corrupt_tags"], directory / str(attempt), 16, 7)
            verdict = judge_history(read_history(directory / str(attempt) / HISTORY_FILE_NAME))
            assert (problems, verdict.violations) == ([], {})
        last_height = verdict.solves[0][0].last_height
        if any(flag.rule == "bad_signature" and flag.height <= last_height for flag in report.flags):
            return
    pytest.fail(f"no forged bid reached a block in {MAX_FORGERY_ATTEMPT_COUNT} attempts")


def test_byzantine_validators_alone_and_mixed(tmp_path):
    report, verdict = run_and_judge(tmp_path, Size(16, 7), "byzantine", "mixed", "corrupt_tags")
    check_solve_counts(verdict, 13)
    full_submission_count = 16 * sum(solve.round_count for solve in report.solves)
    assert sum(solve.submission_count for solve in report.solves) < 0.7 * full_submission_count
    assert verdict.counts["false replies refused"] > 0
    modes = ("corrupt_tags", "delay", "censor", "withhold", "forge", "equivocate")
    equivocators = report.events[modes.index("equivocate")].validators + report.events[-3].validators
    accused = {validator for rule, validator in list_flags(report) if rule == "vote_equivocation"}
    assert accused <= set(equivocators)
    check_first_solve_flags_a_forgery(tmp_path, report, verdict)


def test_floods_are_refused_while_solves_go_on(tmp_path):
    _, verdict = run_and_judge(tmp_path, Size(12, 4), "floods", forces_active_sets=False)
    check_solve_counts(verdict, 14)


@pytest.mark.many_cores
def test_full_size_district_under_the_hardest_steps(tmp_path):
    _, verdict = run_and_judge(
        tmp_path, FULL, "corrupt_tags", "censor", "withhold", "equivocate+forge+wipe+delay", "halts"
    )
    check_solve_counts(verdict, 9, failed_count=1)

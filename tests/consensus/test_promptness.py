import pytest

from gridquorum.consensus.promptness import MIN_TOLERANCE_MS, PromptnessMonitor


def record_rounds(monitor, delays_ms):
    """Return whether the leader was reported after any of them."""
    reports = []
    for delay_ms in delays_ms:
        monitor.record_round(1, delay_ms, monitor.get_tolerance_ms(0.0, 0.0))
        reports.append(monitor.late_view)
    return any(reports)


@pytest.mark.parametrize(
    ("delays_ms", "is_reported"),
    [([20, 20], True), (11 * [11], True), (100 * [10], False), (20 * [5000, 1, 1, 1, 1, 1], False)],
    ids=["twice late", "always a little late", "within the tolerance", "single stalls"],
)
def test_only_a_lasting_delay_is_reported(delays_ms, is_reported):
    assert record_rounds(PromptnessMonitor(), delays_ms) == is_reported


def test_delay_that_every_leader_has_ends_few_terms_for_good():
    monitor, term_count = PromptnessMonitor(), 0
    for _solve in range(50):
        for _round in range(10):
            if record_rounds(monitor, [15 * MIN_TOLERANCE_MS]):
                monitor.end_term()
                term_count += 1
        monitor.end_solve()
    assert term_count == 4


def test_tolerance_returns_once_the_rounds_are_prompt():
    monitor = PromptnessMonitor()
    for _term in range(3):
        record_rounds(monitor, [5000, 5000])
        monitor.end_term()
    tolerances_ms = []
    for _solve in range(4):
        monitor.end_solve()
        monitor.end_solve()
        tolerances_ms.append(monitor.get_tolerance_ms(0.0, 0.0))
        record_rounds(monitor, [1])
    assert tolerances_ms == [factor * MIN_TOLERANCE_MS for factor in (8, 4, 2, 1)]

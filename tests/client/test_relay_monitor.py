import pytest

from gridquorum.client.relay_monitor import RelayAction, RelayMonitor, ReturnPolicy

ROUND_MS = 40
CANDIDATE_COUNT = 11


def run_rounds(relay_modes, round_count, answer_ms=1, own_lag=0):
    """Model a site whose relays have these modes in turn. Return its actions and the heard rounds.

    `own_lag` is the number of rounds by which even an honest relay's bids are late.
    """
    monitor, relay, actions, heard_at = RelayMonitor(CANDIDATE_COUNT), 0, {}, {}
    for number in range(1, round_count + 1):
        last_heard = max((bid for bid, heard in heard_at.items() if heard <= number), default=0)
        mode = relay_modes[relay % len(relay_modes)]
        if mode != "hang":
            monitor.record_delivery((1, number))
        elif last_heard == number - 1:
            continue  # Standbys push only after a missed round.
        action = monitor.judge_request((1, number), last_heard, number * ROUND_MS)
        if action is not RelayAction.KEEP:
            actions[number] = action
            relay += 1
            monitor.record_relay_change()
        if answer_ms is None:
            continue
        monitor.record_bid((1, number), number * ROUND_MS + answer_ms)
        mode = (
            "honest"
            if action is RelayAction.CHANGE_RELAY_AND_BROADCAST
            else relay_modes[relay % len(relay_modes)]
        )
        if mode in ("honest", "delay"):
            heard_at[number] = number + 1 + own_lag + (mode == "delay")
    return actions, sorted(heard_at)


def test_working_relay_is_kept():
    assert run_rounds(["honest"], 50) == ({}, list(range(1, 51)))


@pytest.mark.parametrize(("mode", "round_number"), [("hang", 4), ("drop", 3), ("delay", 3)])
def test_one_failed_relay_is_replaced_without_duplicates(mode, round_number):
    actions, heard_rounds = run_rounds([mode, "honest"], 50)
    assert actions == {round_number: RelayAction.CHANGE_RELAY}
    assert heard_rounds[-40:] == list(range(11, 51))


@pytest.mark.parametrize("modes", [["hang"] * 10, ["drop"] * 10, ["hang", "drop", "delay"] * 3 + ["drop"]])
def test_ten_colluding_relays_cannot_keep_a_site_unheard(modes):
    actions, heard_rounds = run_rounds([*modes, "honest"], 100)
    gaps = [later - earlier for earlier, later in zip([0, *heard_rounds], heard_rounds, strict=False)]
    assert max(gaps) <= 9
    assert len(actions) == 10
    assert heard_rounds[-50:] == list(range(51, 101))


def test_each_further_delaying_relay_is_passed_in_one_round():
    actions, _ = run_rounds(["delay"] * 10 + ["honest"], 100)
    assert actions == dict.fromkeys(range(3, 13), RelayAction.CHANGE_RELAY)


def test_site_behind_a_slow_link_changes_relay_less_often_once_it_has_tried_all():
    actions, _ = run_rounds(["honest"], 200, own_lag=1)
    assert len(actions) <= CANDIDATE_COUNT + 200 // 4


def test_slow_site_keeps_its_relay():
    assert run_rounds(["honest"], 200, answer_ms=39, own_lag=1)[0] == {}


def test_site_that_does_not_answer_keeps_its_relay():
    assert run_rounds(["honest"], 200, answer_ms=None)[0] == {}


def test_site_behind_a_slow_link_sends_no_duplicates():
    assert set(run_rounds(["honest"], 200, own_lag=1)[0].values()) == {RelayAction.CHANGE_RELAY}


def test_broadcasts_back_off_while_no_relay_helps():
    actions, _ = run_rounds(["honest"], 500, own_lag=1000)
    assert list(actions.values()).count(RelayAction.CHANGE_RELAY_AND_BROADCAST) == 8


def test_default_relay_that_keeps_failing_is_tried_ever_less_often():
    policy, failed_solves = ReturnPolicy(), []
    for solve in range(1, 1100):
        if policy.is_due(solve - 1):
            policy.record_failure(solve)
            failed_solves.append(solve)
    assert failed_solves == [1, 2, 4, 8, 16, 32, 64, 128, 256, 512, 768, 1024]

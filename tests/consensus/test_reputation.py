from gridquorum.consensus.reputation import Reputation

VALIDATOR_COUNT = 7
MAX_FAULTY = 2


def list_led_terms(reputation, terms, is_failing, is_healthy):
    led_terms = []
    for term in terms:
        leader = term % VALIDATOR_COUNT
        is_led = not reputation.is_skipped(leader, term)
        led_terms += [term] * is_led
        reputation.end_term(leader, term, is_led and is_failing(term), is_led and is_healthy(term))
    return led_terms


def list_turns(is_failing, turn_count):
    """Return the turns that validator 1 gets, if the other validators' terms are healthy."""
    led_terms = list_led_terms(
        Reputation(VALIDATOR_COUNT, MAX_FAULTY),
        range(turn_count * VALIDATOR_COUNT),
        lambda term: term % VALIDATOR_COUNT == 1 and is_failing(term // VALIDATOR_COUNT),
        lambda _: True,
    )
    return [term // VALIDATOR_COUNT for term in led_terms if term % VALIDATOR_COUNT == 1]


def test_leader_that_keeps_failing_gets_ever_fewer_turns():
    assert list_turns(lambda _: True, 60) == [0, 1, 4, 9, 18, 35, 52]


def test_leader_with_occasional_failures_keeps_its_turns():
    assert list_turns(lambda turn: turn % 2 == 0, 10) == list(range(10))


def test_at_most_f_leaders_are_skipped_in_a_row():
    reputation = Reputation(VALIDATOR_COUNT, MAX_FAULTY)
    list_led_terms(reputation, range(70), lambda _: True, lambda _: False)
    led_terms = list_led_terms(reputation, range(70, 77), lambda _: False, lambda _: True)
    assert led_terms == [70, 73, 76]

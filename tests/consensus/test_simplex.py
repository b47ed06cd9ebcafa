import pytest
from msgspec.structs import replace

from gridquorum.consensus.tally import MAX_VOTES_PER_SIGNER
from gridquorum.protocol.errors import SafetyError
from tests.consensus.transcript import (
    GENESIS,
    Transcript,
    create_committee,
    parse_block,
    parse_statement,
    sign_certificate,
    sign_vote,
)


@pytest.fixture
def node():
    return Transcript()


@pytest.mark.parametrize("size", range(1, 101))
def test_two_quorums_share_an_honest_validator(size):
    committee = create_committee([bytes(32)] * size)
    assert 3 * committee.max_faulty < size <= 3 * committee.max_faulty + 3
    assert 2 * committee.quorum - size > committee.max_faulty
    assert committee.quorum <= size - committee.max_faulty


def test_block_is_notarized_and_then_finalized(node):
    assert node.notarize_block("1 a", parent="0 g") == ["notarize 1 a"]
    assert node.receive_votes("notarize 1 a", 0) == []
    assert node.receive_votes("notarize 1 a", 1) == ["notarization 1 a"]
    assert node.simplex.view == 1
    assert node.certify_block("1 a") == ["finalize 1 a"]
    assert node.simplex.view == 2
    assert node.receive_votes("finalize 1 a", 0, 2) == ["finalization 1 a"]
    assert node.simplex.finalized == parse_block("1 a")


@pytest.mark.parametrize("restarts", [False, True])
def test_second_block_of_a_view_gets_no_vote(node, restarts):
    assert node.notarize_block("1 a", parent="0 g") == ["notarize 1 a"]
    if restarts:
        node.restart()
    assert node.notarize_block("1 b", parent="0 g") == []


def test_block_outside_the_current_view_cannot_be_notarized(node):
    with pytest.raises(SafetyError, match="view 2 cannot be notarized in view 1"):
        node.notarize_block("2 a", parent="0 g")


def test_block_without_a_notarization_cannot_be_certified(node):
    node.receive_certificate("notarize 1 a")
    with pytest.raises(SafetyError, match="cannot be certified"):
        node.certify_block("1 b")


def test_nullify_needs_f_plus_one_complaints_at_the_same_time(node):
    assert node.receive_complaints(0, 3) == []
    assert node.receive_complaints(None, 3) == []
    assert node.receive_complaints(0, 1) == []
    assert node.receive_complaints(1, 2) == []
    assert node.receive_complaints(0, 2) == ["nullify 1"]


def test_complaints_about_several_terms_end_each_as_it_begins(node):
    assert node.receive_complaints(0, 3, term_count=4) == []
    assert node.receive_complaints(0, 1, term_count=2) == ["nullify 1"]
    assert node.receive_votes("nullify 1", 1, 2) == ["nullification 1", "nullify 10"]
    assert node.receive_votes("nullify 10", 1, 2) == ["nullification 10"]


def test_leader_ends_its_term_alone(node):
    assert node.receive_complaints(0, 0) == ["nullify 1"]
    assert node.receive_votes("nullify 1", 0, 1) == ["nullification 1"]
    assert (node.simplex.view, node.simplex.leader) == (10, 1)


def test_nullify_votes_of_different_views_of_a_term_add_up(node):
    assert node.receive_votes("nullify 2", 1) == []
    assert node.receive_votes("nullify 3", 2) == ["nullify 1"]


@pytest.mark.parametrize("restarts", [False, True])
def test_nullify_forbids_finalize_for_the_rest_of_the_term(node, restarts):
    assert node.receive_complaints(0, 1, 3) == ["nullify 1"]
    node.receive_complaints(None, 1, 3)
    if restarts:
        node.restart()
    assert node.notarize_block("1 a", parent="0 g") == ["notarize 1 a"]
    for block in ("1 a", "2 b"):
        node.receive_certificate(f"notarize {block}")
        assert node.certify_block(block) == []
    node.receive_certificate("nullify 3")
    node.receive_certificate("notarize 10 c")
    assert node.certify_block("10 c") == ["finalize 10 c"]


@pytest.mark.parametrize("restarts", [False, True])
def test_view_with_a_finalize_vote_is_never_nullified(node, restarts):
    node.receive_certificate("notarize 1 a")
    assert node.certify_block("1 a") == ["finalize 1 a"]
    if restarts:
        node.restart()
    assert node.receive_complaints(0, 0) == ["nullify 2"]


def test_parent_across_terms_needs_nullifications_for_every_skipped_view(node):
    node.receive_certificate("notarize 1 a")
    node.receive_certificate("nullify 10")
    assert (node.simplex.view, node.simplex.list_parents()) == (20, [])
    node.receive_certificate("nullify 2")
    assert node.simplex.list_parents() == [parse_block("1 a")]
    node.receive_certificate("nullify 1")
    assert node.simplex.list_parents() == [parse_block("1 a"), GENESIS]


def test_parent_within_a_term_is_the_previous_view(node):
    for block in ("1 a", "2 b"):
        node.receive_certificate(f"notarize {block}")
        node.certify_block(block)
    assert node.simplex.list_parents() == [parse_block("2 b")]


def test_finalization_enters_the_next_view_and_drops_older_certificates(node):
    node.receive_certificate("notarize 1 a")
    node.receive_certificate("nullify 2")
    assert node.receive_certificate("finalize 25 z") == ["finalization 25 z"]
    assert (node.simplex.view, node.simplex.notarizations, node.simplex.nullifications) == (26, {}, {})


def test_own_stored_vote_counts_after_a_restart(node):
    node.notarize_block("1 a", parent="0 g")
    node.restart()
    assert node.receive_votes("notarize 1 a", 0, 1) == ["notarization 1 a"]


def test_own_vote_does_not_count_before_it_is_synced(node):
    node.receive_votes("notarize 1 a", 0, 1)
    node.simplex.notarize(parse_block("1 a"), GENESIS)
    assert node.simplex.take_output().certificates == []
    assert len(node.simplex.tally.get_signers(parse_statement("notarize 1 a"))) == 2


def test_no_vote_is_cast_below_the_voting_floor(node):
    node.simplex.set_voting_floor(10)
    assert node.notarize_block("1 a", parent="0 g") == []
    assert node.receive_complaints(0, 0) == []
    node.receive_certificate("nullify 1")
    assert node.notarize_block("10 b", parent="0 g") == ["notarize 10 b"]


@pytest.mark.parametrize("is_garbage_first", [False, True])
def test_garbage_does_not_replace_a_valid_vote_of_the_same_sender(node, is_garbage_first):
    vote = sign_vote("notarize 1 a", 0)
    votes = [vote, replace(vote, signature=bytes(64)), replace(vote, statement=parse_statement("nullify 1"))]
    for item in reversed(votes) if is_garbage_first else votes:
        node.simplex.add_vote(item)
    assert node.receive_votes("notarize 1 a", 1, 2) == ["notarization 1 a"]
    assert node.log == [sign_certificate("notarize 1 a")]


@pytest.mark.parametrize(
    "changes",
    [
        {"signers": (0, 1, 3)},
        {"signers": (0, 1, 4)},
        {"signers": (0, 1)},
        {"statement": parse_statement("finalize 1 a")},
        {"statement": replace(parse_statement("notarize 1 a"), epoch=1)},
    ],
)
def test_altered_certificate_is_ignored(node, changes):
    node.simplex.add_certificate(replace(sign_certificate("notarize 1 a"), **changes))
    assert node.flush_output() == []


@pytest.mark.parametrize("signers", [(0, 1), (0, 1, 1), (1, 0, 2)])
def test_certificate_needs_a_quorum_of_distinct_sorted_signers(node, signers):
    node.simplex.add_certificate(sign_certificate("notarize 1 a", signers))
    assert node.flush_output() == []


@pytest.mark.parametrize(
    ("first", "second"), [("notarize 1 a", "notarize 1 b"), ("finalize 1 a", "nullify 1")]
)
def test_conflicting_votes_are_reported(node, first, second):
    node.receive_votes(first, 1)
    node.receive_votes(second, 1)
    assert node.conflicts == [(sign_vote(first, 1), sign_vote(second, 1))]


def test_flood_of_valid_votes_evicts_only_the_flooders_own(node):
    node.receive_votes("notarize 1 a", 0, 2)
    lines = [f"notarize {view} x" for view in range(2, 200)]
    for line in lines:
        node.receive_votes(line, 1)
    signer_sets = [node.simplex.tally.get_signers(parse_statement(line)) for line in lines]
    assert sum(map(len, signer_sets)) == MAX_VOTES_PER_SIGNER
    assert node.notarize_block("1 a", parent="0 g") == ["notarize 1 a", "notarization 1 a"]

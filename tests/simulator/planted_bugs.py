"""Protocol bugs that the simulator must catch. Each function returns a patch of the production code."""

import dataclasses
from contextlib import contextmanager
from itertools import count
from unittest.mock import patch

from msgspec.structs import replace

from gridquorum import market
from gridquorum.client.notarizations import NotarizedHeaders
from gridquorum.client.open_round import OpenRoundTracker
from gridquorum.consensus import tally
from gridquorum.consensus.simplex import Simplex
from gridquorum.market import state as market_state
from gridquorum.market.solve.round_views import RoundViews
from gridquorum.protocol.votes import Committee, VoteKind
from gridquorum.storage.store import Store
from gridquorum.validator.batches.authentication import BatchAuthenticator
from gridquorum.validator.batches.dissemination import Dissemination
from gridquorum.validator.catch_up import verification
from gridquorum.validator.chain import Chain
from gridquorum.validator.district_clock import DistrictClock
from gridquorum.validator.node import Node
from gridquorum.validator.voting import voter
from gridquorum.validator.voting.recovery import VoteRecovery

PLANTED_BUGS = {}


def register(create_patch):
    PLANTED_BUGS[create_patch.__name__] = create_patch
    return create_patch


def wrap_method(owner, name, wrapper):
    """The wrapper gets the original function as its first argument."""
    original = getattr(owner, name)
    return patch.object(owner, name, lambda *arguments: wrapper(original, *arguments))


@contextmanager
def forget_votes(kind, guard_name):
    """Only the guard forgets. The boot check would notice a vote that is missing altogether."""

    def restore(original, simplex, records):
        original(simplex, records)
        simplex.restored_vote = simplex.own_votes.get(kind)

    def guard(original, simplex, *arguments):
        votes = simplex.own_votes
        simplex.own_votes = {key: vote for key, vote in votes.items() if vote is not simplex.restored_vote}
        result = original(simplex, *arguments)
        simplex.own_votes = votes
        return result

    with wrap_method(Simplex, "_restore", restore), wrap_method(Simplex, guard_name, guard):
        yield


@register
def shrink_quorum():
    def initialize(original, committee, *arguments):
        original(committee, *arguments)
        committee.quorum -= 1

    return wrap_method(Committee, "__init__", initialize)


@register
def forget_notarize_vote_at_restart():
    return forget_votes(VoteKind.NOTARIZE, "can_vote")


@register
def forget_nullify_vote_at_restart():
    return forget_votes(VoteKind.NULLIFY, "_has_nullified_term")


@register
def finalize_after_nullify():
    return patch.object(Simplex, "_has_nullified_term", lambda _: False)


@register
def nullify_after_finalize():
    def take_output(original, simplex):
        if simplex._is_term_rejected() and simplex.view - 1 > simplex.finalized.view:
            simplex.view -= 1
            simplex._vote(VoteKind.NULLIFY, bytes(32))
            simplex.view += 1
        return original(simplex)

    return wrap_method(Simplex, "take_output", take_output)


@register
def send_vote_before_sync():
    return patch.object(Store, "start_sync", lambda _: lambda: None)


@register
def vote_without_logging_block():
    return patch.object(Chain, "append_to_log", lambda *_: None)


@register
def skip_views_without_nullification():
    def can_extend(original, simplex, parent):
        is_term_start = simplex.committee.is_term_start(simplex.view)
        return original(simplex, parent) or (is_term_start and parent == simplex.finalized)

    return wrap_method(Simplex, "can_extend", can_extend)


@register
def commit_on_notarization():
    def follow_certificates(original, node):
        original(node)
        if notarization := node.simplex.notarizations.get(node.simplex.view - 1):
            node._commit(notarization)

    return wrap_method(Node, "_follow_certificates", follow_certificates)


@register
def vote_from_empty_disk():
    return patch.object(VoteRecovery, "check_votes", lambda recovery: recovery._simplex.set_voting_floor(0))


@register
def ignore_votes_in_greetings():
    def receive_greeting(original, recovery, peer, greeting):
        original(recovery, peer, replace(greeting, votes=()))

    return wrap_method(VoteRecovery, "receive_greeting", receive_greeting)


@register
def trust_disk_after_first_greeting():
    def receive_greeting(original, recovery, peer, greeting):
        recovery._greeted_peers.update(range(recovery._simplex.committee.size))
        # Otherwise the wait for witnesses lets the other greetings arrive.
        recovery.is_gate_open = True
        original(recovery, peer, greeting)

    return wrap_method(VoteRecovery, "receive_greeting", receive_greeting)


@register
def trust_synced_blocks():
    return patch.object(verification, "verify_blocks", lambda *_: None)


@register
def trust_snapshot():
    def restore_state(original, genesis, data, state_root):
        root = market_state.compute_checkpoint_root(genesis.fingerprint, (data,))
        return replace(original(genesis, data, root), root=state_root)

    return wrap_method(market, "restore_state", restore_state)


@register
def trust_block_time():
    return patch.object(voter, "MAX_CLOCK_SKEW_MS", 1 << 60)


@register
def await_time_of_ledger_ahead():
    return patch.object(DistrictClock, "record_block", lambda *_: None)


@register
def run_district_clock_ahead():
    get_time_ms = DistrictClock.get_time_ms
    return patch.object(DistrictClock, "get_time_ms", lambda clock: get_time_ms(clock) + 5000)


@register
def trust_relayed_signatures():
    return patch.object(BatchAuthenticator, "is_authentic", lambda *_: True)


@register
def tolerate_censorship():
    return patch.object(Dissemination, "is_leader_censoring", False)


@register
def keep_every_vote():
    return patch.object(tally, "MAX_VOTES_PER_SIGNER", 1 << 60)


@register
def admit_answers_to_abandoned_blocks():
    return patch.object(RoundViews, "find_abandoned", lambda _, solves, *__: solves < 0)


@register
def answer_without_notarization():
    return patch.object(NotarizedHeaders, "verify_header", lambda _, early, *__: early.header)


@register
def answer_every_notarized_block():
    def record_early(original, tracker, header):
        original(tracker, header)
        tracker._early_round_id = (-1, 0)

    return wrap_method(OpenRoundTracker, "record_early", record_early)


@register
def read_local_clock_in_market():
    clock_ms = count()

    def execute_block(original, state, block):
        return original(state, dataclasses.replace(block, time_ms=block.time_ms + next(clock_ms) // 50))

    return wrap_method(market, "execute_block", execute_block)

"""What a validator retains must not grow with the number of leader changes."""

import weakref

from gridquorum.protocol.votes import VoteKind
from gridquorum.validator.chain import Chain
from gridquorum.validator.node import Node
from tests.simulator.checkers.progress import SOLVE_TIMEOUT_MS, check_progress, wait_until
from tests.simulator.scripting import drop_messages, get_kind, heal_network, wait_for_votes


def test_block_of_a_replaced_leader_is_freed(create_cluster, monkeypatch):
    references, execute = [], Chain.execute

    def record_execution(*arguments):
        references.append(weakref.ref(executed := execute(*arguments)))
        return executed

    monkeypatch.setattr(Chain, "execute", record_execution)
    cluster = create_cluster()
    drop_messages(cluster, lambda _, __, message: get_kind(message) == VoteKind.NOTARIZE)
    wait_for_votes(cluster, cluster.hosts, VoteKind.NULLIFY, view=1)
    abandoned = list(references)
    heal_network(cluster)
    check_progress(cluster)
    assert abandoned and not any(reference() for reference in abandoned)


def test_notarizations_are_discarded_in_the_step_that_commits_their_blocks(create_cluster, monkeypatch):
    retained_views, step = set(), Node.step

    def record_retained_views(node):
        wake_ms = step(node)
        views = node.simplex.superseded_notarizations
        retained_views.update(view for view in views if view <= node.chain.tip.context.view)
        return wake_ms

    monkeypatch.setattr(Node, "step", record_retained_views)
    cluster = create_cluster()
    simplex = cluster.hosts[0].node.simplex
    drop_messages(cluster, lambda _, __, message: get_kind(message) == VoteKind.FINALIZE)
    wait_until(cluster, "three notarizations", SOLVE_TIMEOUT_MS, lambda: len(simplex.notarizations) >= 3)
    heal_network(cluster)
    check_progress(cluster)
    assert not retained_views

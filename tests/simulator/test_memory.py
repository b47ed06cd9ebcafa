"""What a validator retains must not grow with the number of leader changes."""

import weakref

from gridquorum.protocol.votes import VoteKind
from gridquorum.validator.chain import Chain
from tests.simulator.checkers.progress import check_progress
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

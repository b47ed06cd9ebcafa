"""The signatures of a round's batches are checked in groups."""

from gridquorum.protocol.votes import VoteKind
from gridquorum.validator.deferral import StepKind
from gridquorum.validator.messages import BatchMessage, BlockProposal
from tests.simulator.checkers.progress import wait_until
from tests.simulator.scripting import run_to_height, wait_for_votes
from tests.simulator.test_step_deferral import record_calls


def hold_round(cluster, node, monkeypatch):
    """Return the proposed batches of the next round, which `node` has not been given."""
    run_to_height(cluster, 6)
    wait_for_votes(cluster, [cluster.hosts[node.index]], VoteKind.NOTARIZE, node.simplex.view + 1)
    held_messages, receive = [], node.receive_from_peer

    def hold_message(peer, message):
        if isinstance(message, BatchMessage | BlockProposal):
            held_messages.append((peer, message))
        else:
            receive(peer, message)

    monkeypatch.setattr(node, "receive_from_peer", hold_message)
    wait_until(cluster, "a proposal", 1000, lambda: any(type(m) is BlockProposal for _, m in held_messages))
    monkeypatch.setattr(node, "receive_from_peer", receive)
    node._start_precheck(StepKind.FULL)
    cluster.hosts[node.index].step_node()
    proposal = next(item for item in held_messages if type(item[1]) is BlockProposal)
    digests = proposal[1].batch_digests
    return [
        item for item in held_messages if type(item[1]) is BatchMessage and item[1].batch.digest in digests
    ]


def test_batch_waits_for_others_to_fill_a_job_but_not_beyond_a_full_step(create_cluster, monkeypatch):
    cluster = create_cluster(validator_count=13, site_count=26, min_round_count=12)
    node = cluster.hosts[1].node
    batches = hold_round(cluster, node, monkeypatch)
    collection = node.dissemination.collection
    jobs = record_calls(monkeypatch, node._prechecker, "start_job")
    node.receive_from_peer(*next(item for item in batches if len(item[1].batch.table) <= 3))
    node._start_precheck(StepKind.IDLE)
    assert collection.unchecked_batches and not jobs
    node._start_precheck(StepKind.FULL)
    assert not collection.unchecked_batches and len(jobs) == 1

"""Syncs, executions and signature checks finish late and in any order, while the node takes more input."""

import pytest

from gridquorum.protocol.votes import Vote
from gridquorum.validator.effects import JobKind
from gridquorum.validator.messages import Status
from gridquorum.validator.signatures import check_queue
from tests.simulator.adversaries.equivocator import Equivocator
from tests.simulator.adversaries.forger import Forger
from tests.simulator.adversaries.mac_splitter import MacSplitter
from tests.simulator.checkers.progress import check_progress, wait_until
from tests.simulator.run import run_seed
from tests.simulator.scripting import record_messages, run_to_height


@pytest.fixture(autouse=True)
def offload_every_signature(monkeypatch):
    monkeypatch.setattr(check_queue, "MIN_JOB_ENTRY_COUNT", 1)


@pytest.mark.parametrize(("seed", "worker_delay_ms"), [(0, 1.0), (1, 5.0), (2, 30.0), (3, 5.0)])
def test_seed_passes_with_workers(seed, worker_delay_ms):
    coverage = run_seed(seed, 4, worker_delay_ms=worker_delay_ms).coverage
    assert all(coverage[f"{kind.name.lower()}_jobs"] for kind in JobKind)


@pytest.mark.parametrize("adversary", [Forger, MacSplitter, Equivocator])
def test_adversary_is_survived_with_workers(adversary):
    assert run_seed(0, 4, adversaries={0: [adversary]}, worker_delay_ms=5.0).coverage["schedules"] >= 1


@pytest.mark.parametrize("kind", [JobKind.SYNC, JobKind.EXECUTION])
def test_validator_sends_statuses_but_no_new_vote_while_a_job_hangs(create_cluster, monkeypatch, kind):
    cluster = create_cluster(worker_delay_ms=1.0, min_round_count=20)
    run_to_height(cluster, 3)
    host, held_calls = cluster.hosts[1], []
    finish_job = host.finish_job

    def hold_job(node, job):
        held_calls.append((node, job)) if job.kind == kind else finish_job(node, job)

    monkeypatch.setattr(host, "finish_job", hold_job)
    wait_until(cluster, "a held job", 1000, lambda: held_calls)
    cluster.scheduler.run_for(50)
    sent_statements, transmissions = set(cluster.votes.statements[1].values()), record_messages(cluster)
    cluster.scheduler.run_for(1000)
    sent = [(receiver.index, message) for sender, receiver, message in transmissions if sender is host]
    assert {peer for peer, message in sent if isinstance(message, Status)} == {0, 2, 3}
    assert {message.statement for _, message in sent if isinstance(message, Vote)} <= sent_statements
    monkeypatch.undo()
    finish_job(*held_calls.pop())
    check_progress(cluster)

"""A relay that is slow to execute a block still forwards its sites' bids, whose requests a standby sends."""

import pytest

from gridquorum.protocol.client_messages import Subscribe, Update
from gridquorum.validator.effects import JobKind
from tests.simulator.checkers.progress import SOLVE_TIMEOUT_MS, wait_until
from tests.simulator.scripting import run_to_height
from tests.simulator.sites import Site

SLOW_INDEX = 3
EXECUTION_MS = 150


@pytest.fixture
def cluster(create_cluster, monkeypatch):
    def subscribe(site, session, is_relay):
        preferred = tuple(item.host.index for item in site.sessions[: site.sessions.index(session)])
        session.send_to_validator(Subscribe(site.index, is_relay, preferred, True))

    monkeypatch.setattr(Site, "_subscribe", subscribe)
    cluster = create_cluster(site_count=8, min_round_count=20, worker_delay_ms=0.2, latency_ms=2.0)
    run_to_height(cluster, 8)
    return cluster


def delay_execution(cluster, is_delayed, delay_ms=EXECUTION_MS):
    """Return a list that receives the heights of the delayed blocks."""
    host, heights = cluster.hosts[SLOW_INDEX], []
    finish_job = host.node.finish_job

    def finish_job_later(job, result):
        if job.kind == JobKind.EXECUTION and not heights and is_delayed(result.header):
            heights.append(result.context.height)
            cluster.scheduler.call_later(delay_ms, host._handle_input, finish_job, job, result)
        else:
            finish_job(job, result)

    host.node.finish_job = finish_job_later
    return heights


def list_sites(cluster):
    sites = [site for site in cluster.sites if site.sessions[0].host.index == SLOW_INDEX]
    assert sites
    return sites


def test_next_block_has_each_bid_once_from_the_late_relay(cluster):
    indexes, heights = [site.index for site in list_sites(cluster)], delay_execution(cluster, bool)
    wait_until(cluster, "the next block", 1000, lambda: heights and cluster.ledger.height > heights[0] + 1)
    store = cluster.hosts[0].node.store
    solve, block = store.read_header(heights[0]).outcome.open_solve, store.read_block(heights[0] + 1).block
    bids = [
        (entry.payload.site, entry.payload.round, batch.relay)
        for batch in block.batches
        for entry in batch.entries
        if getattr(entry.payload, "site", None) in indexes
    ]
    assert sorted(bids) == [(site, solve.round, SLOW_INDEX) for site in indexes]


def test_standby_sends_the_rows_before_the_late_relay_can(cluster, monkeypatch):
    sites, receivers = list_sites(cluster), set()
    heights = delay_execution(cluster, lambda header: header.outcome.solve_end)
    for host in cluster.hosts[:SLOW_INDEX]:

        def send_to_client(session, message, send=host.send_to_client):
            if isinstance(message, Update) and message.schedule_row and session.client in sites:
                receivers.add((session.client, message.proof.header.context.height))
            send(session, message)

        monkeypatch.setattr(host, "send_to_client", send_to_client)
    wait_until(cluster, "the last block", SOLVE_TIMEOUT_MS, lambda: heights)
    cluster.scheduler.run_for(EXECUTION_MS / 3)
    assert receivers == {(site, heights[0]) for site in sites}


def test_validator_that_lags_checks_no_signature_of_a_certified_block(cluster, monkeypatch):
    node, digests = cluster.hosts[SLOW_INDEX].node, []
    execute, heights = node.chain.execute, delay_execution(cluster, bool, 40)
    monkeypatch.setattr(node.chain, "execute", lambda *items: digests.append(items[3]) or execute(*items))
    wait_until(cluster, "it has caught up", 1000, lambda: heights and node.chain.height > heights[0] + 6)
    assert digests[0] is None and node.store.read_header(heights[0] + 1).digest in digests

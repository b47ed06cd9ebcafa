"""A relay that is catching up forwards no bid whose solve has ended meanwhile."""

import pytest

from gridquorum.protocol.client_messages import Submit
from gridquorum.validator.messages import BlockProposal, SyncResponse
from gridquorum.validator.peers import MAX_RELAY_LAG
from tests.simulator.checkers.progress import SOLVE_TIMEOUT_MS, wait_until
from tests.simulator.scripting import drop_messages, heal_network, run_to_height
from tests.simulator.sites import Session

LAGGING_INDEX = 3


def submit_last_bid_to_lagging_relay(cluster, is_solve_ended, needs_receipt):
    """Return the bid's digest, once the relay has caught up and the solve has ended."""
    host, site = cluster.hosts[LAGGING_INDEX], cluster.sites[0]
    run_to_height(cluster, 4)
    session = Session(site, host)
    assert host.admit_session(session)
    drop_messages(cluster, lambda _, to, item: to is host and type(item) in (BlockProposal, SyncResponse))
    run_to_height(cluster, host.node.chain.height + 3 * MAX_RELAY_LAG)
    if is_solve_ended:
        wait_until(cluster, "the solve ends", SOLVE_TIMEOUT_MS, lambda: cluster.is_idle)
    assert host.node.chain.tip.state.solve is not None
    session.send_to_validator(Submit(site._bid.data, needs_receipt=needs_receipt))
    # Otherwise the site would resend that bid to each new relay.
    digest, site._bid = site._bid.digest, None
    cluster.scheduler.run_for(200 if is_solve_ended else 20)
    heal_network(cluster)
    wait_until(cluster, "the solve ends", SOLVE_TIMEOUT_MS, lambda: cluster.is_idle)
    cluster.scheduler.run_for(5000)
    return digest


def list_relayed_digests(cluster):
    store = cluster.hosts[0].node.store
    blocks = (store.read_block(height).block for height in range(1, cluster.ledger.height + 1))
    batches = (batch for block in blocks for batch in block.batches if batch.relay == LAGGING_INDEX)
    return [entry.digest for batch in batches for entry in batch.entries]


@pytest.mark.parametrize("needs_receipt", [False, True])
def test_bid_of_an_ended_solve_is_forwarded_only_for_a_receipt(create_cluster, needs_receipt):
    cluster = create_cluster(site_count=3, min_round_count=30)
    digest = submit_last_bid_to_lagging_relay(cluster, True, needs_receipt)
    assert (digest in list_relayed_digests(cluster)) == needs_receipt


def test_bid_of_an_open_solve_is_forwarded_after_the_catch_up(create_cluster):
    cluster = create_cluster(site_count=3, min_round_count=60)
    assert submit_last_bid_to_lagging_relay(cluster, False, False) in list_relayed_digests(cluster)

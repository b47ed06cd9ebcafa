"""A validator shows a reconnected client its own header of that client's highest height."""

from unittest import mock

import pytest

from gridquorum.protocol.client_messages import BranchCheck, Subscribe
from tests.simulator.scripting import run_to_height


def test_branch_check_of_height_0_gets_no_answer_but_witness_requests(create_cluster):
    cluster = create_cluster()
    run_to_height(cluster, 2)
    host, client = cluster.hosts[0], mock.Mock(remote_key=b"")
    host.send_to_client = send_to_client = mock.Mock()
    host.node.receive_from_client(client, BranchCheck(0))
    host.node.clients.ask_witnesses(request := host.node.witnesses.create_request(), 0.0)
    host.perform_effects()
    assert [call.args[1] for call in send_to_client.call_args_list if call.args[0] is client] == [request]


@pytest.mark.parametrize("height", [3, 15], ids=["below the tip", "above the tip"])
def test_branch_check_is_answered_once_and_before_later_updates(create_cluster, height):
    cluster = create_cluster()
    run_to_height(cluster, 6)
    host, client, headers = cluster.hosts[0], mock.Mock(remote_key=b""), []
    send_to_client = host.send_to_client

    def record_header(session, message):
        headers.append(message.proof.header) if session is client else send_to_client(session, message)

    host.send_to_client = record_header
    host.node.receive_from_client(client, BranchCheck(height))
    run_to_height(cluster, 25)
    for _ in range(2):
        host.node.receive_from_client(client, Subscribe(None, is_relay=True))
    host.perform_effects()
    assert headers == [cluster.ledger.headers[height], *[host.node.chain.tip.header] * 2]

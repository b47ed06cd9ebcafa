"""A site's own optimizer whose step outlasts a round."""

from gridquorum.protocol.payloads import Bid
from tests.deployment.test_own_optimizer import GatedOptimizer, start_agent
from tests.network.support import run_in_loop, wait_until


@run_in_loop
async def test_result_that_arrives_after_later_rounds_have_opened_is_signed():
    def list_bid_rounds():
        return [entry.payload.round for entry in cluster.ledger.pending if isinstance(entry.payload, Bid)]

    async def open_round(round_number):
        cluster.ledger.open_round()
        cluster.announce()
        await wait_until(
            lambda: (
                (request := agent.client.request) and request.header.outcome.open_solve.round == round_number
            )
        )

    cluster, agent = await start_agent(optimizer := GatedOptimizer())
    await wait_until(lambda: optimizer.calls and cluster.get_subscription_count() == 2)
    await open_round(1)
    await wait_until(lambda: agent.core.is_solve_recorded(1))
    optimizer.gate.release(2)
    await wait_until(lambda: "step" in optimizer.calls)
    for round_number in (2, 3):
        await open_round(round_number)
    optimizer.gate.release(2)
    await wait_until(lambda: 3 in list_bid_rounds())
    assert set(list_bid_rounds()) == {1, 3}
    agent.close()

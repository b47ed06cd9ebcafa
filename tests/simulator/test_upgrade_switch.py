"""When a validator that has finalized an upgrade may leave for the next release."""

import asyncio
from types import SimpleNamespace

import pytest

from gridquorum.protocol.changes import Upgrade
from gridquorum.protocol.rules import RULES_VERSION
from gridquorum.protocol.votes import Vote, VoteKind
from gridquorum.validator.hosting import upgrade_watcher
from gridquorum.validator.hosting.upgrade_watcher import UpgradeWatcher
from gridquorum.validator.messages import SyncResponse
from tests.simulator.checkers.progress import check_progress, wait_until
from tests.simulator.scripting import drop_messages, heal_network
from tests.simulator.test_approved_changes import TIMEOUT_MS, approve_changes


@pytest.fixture(autouse=True)
def prepare_upgrade(monkeypatch):
    monkeypatch.setattr(UpgradeWatcher, "_is_prepared", lambda _: True)
    for name in ("POLL_S", "PROBE_PERIOD_S"):
        monkeypatch.setattr(upgrade_watcher, name, 0.001)


def is_switch_due(host, switched_indexes=()):
    async def fetch_rules_version(index):
        return RULES_VERSION + 1 if index in switched_indexes else None

    async def watch():
        watcher = UpgradeWatcher(host.node, SimpleNamespace(fetch_rules_version=fetch_rules_version), None)
        tasks = [asyncio.create_task(item) for item in (watcher.await_switch(), watcher.probe_peers())]
        done, _ = await asyncio.wait(tasks, timeout=0.5, return_when=asyncio.FIRST_COMPLETED)
        return [type(task.exception()) for task in done] == [upgrade_watcher.SwitchDue]

    return asyncio.run(watch())


def finalize_upgrade_on_first_validator(cluster):
    check_progress(cluster)
    first, second, third, down = cluster.hosts
    down.crash(restart_delay_ms=1e9)

    def is_hidden(sender, _, message):
        is_finalize = isinstance(message, Vote) and message.statement.kind == VoteKind.FINALIZE
        block = is_finalize and first.node.chain.get_unfinalized_block(message.statement.block_digest)
        is_handover = block and block.header.outcome.handover
        return sender is first and (
            is_handover or first.node.committee.epoch or type(message) is SyncResponse
        )

    drop_messages(cluster, is_hidden)
    approve_changes(cluster, [Upgrade(RULES_VERSION + 1, "next", 0)])
    wait_until(cluster, "the upgrade", TIMEOUT_MS, lambda: first.node.committee.epoch)
    for peer in (second, third):
        assert peer.node.committee.epoch == 0
        first.node.disconnect_peer(peer.index)


def test_validator_that_alone_has_the_upgrade_stays_until_a_quorum_has_it(create_cluster):
    finalize_upgrade_on_first_validator(cluster := create_cluster())
    first, second, third, _ = cluster.hosts
    assert not is_switch_due(first)

    heal_network(cluster)
    wait_until(
        cluster, "all have it", TIMEOUT_MS, lambda: second.node.committee.epoch * third.node.committee.epoch
    )
    cluster.scheduler.run_for(1000)
    assert all(map(is_switch_due, (first, second, third)))
    # One that has switched before it reported the block counts too.
    first.node.disconnect_peer(second.index)
    first.node.peers.by_index[second.index].status = None
    assert not is_switch_due(first)
    assert is_switch_due(first, [second.index])

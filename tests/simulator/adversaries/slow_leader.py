"""Delays each proposal to just under the timeout."""

from gridquorum.validator.messages import BlockProposal
from tests.simulator.adversaries.base import Adversary


class SlowLeader(Adversary):
    def rewrite_message(self, peer, message):
        if not isinstance(message, BlockProposal):
            return [message]
        self.cluster.scheduler.call_later(
            0.6 * self.node.pacemaker.leader_timeout_ms, self.inject_message, peer, message
        )
        return []

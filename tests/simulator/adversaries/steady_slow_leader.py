"""Proposes each round as late as if bids were missing, so the pacemaker records no lateness."""

from tests.simulator.adversaries.base import Adversary

# The rest of the allowance covers the votes.
ALLOWANCE_SHARE = 0.4


class SteadySlowLeader(Adversary):
    def create_node(self):
        super().create_node()
        node, create_proposal = self.node, self.node.proposer.create_proposal

        def create_late_proposal(timer):
            collection, delay_ms = (
                node.dissemination.collection,
                ALLOWANCE_SHARE * node.pacemaker.allowance_ms,
            )
            is_due = collection is None or timer.has_passed(collection.due_ms + delay_ms)
            return create_proposal(timer) if is_due else None

        node.proposer.create_proposal = create_late_proposal

"""As the leader between solves, proposes empty blocks as fast as they are finalized."""

from tests.simulator.adversaries.base import Adversary


class IdleSpammer(Adversary):
    def create_node(self):
        super().create_node()
        self.node.proposer._is_market_due = lambda _: True
        self.node.voter._is_premature = lambda *_: False

"""One of two correct nodes with the same key, which take their peers' connections from each other."""

from tests.simulator.adversaries.base import Adversary


class Twin(Adversary):
    action_interval_ms = 200.0

    def create_node(self):
        super().create_node()
        # The other twin's votes would make this one stop voting.
        node = self.node
        node.recovery.check_votes = lambda: node.simplex.set_voting_floor(0)
        node.recovery.check_votes()

    def act(self):
        other = self.random.choice(self.cluster.hosts)
        if other.node and other.index not in (self.index, *self.links):
            self.cluster.network.connect(self, other)

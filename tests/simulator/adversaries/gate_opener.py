"""Helps a rolled-back quorum to fork: it ignores witnesses, and votes as if its disk were current."""

from msgspec import structs

from gridquorum.validator.messages import Greeting, Status, WitnessProof
from tests.simulator.adversaries.base import Adversary


class GateOpener(Adversary):
    def create_node(self):
        super().create_node()
        node = self.node
        node.witnesses.receive_proof = lambda _proof: None
        node.witnesses.has_heard = node.recovery.is_gate_open = True
        node.recovery.check_votes = lambda: node.simplex.set_voting_floor(0)
        node.recovery.set_voting_floor(0)

    def rewrite_message(self, peer, message):
        match message:
            case WitnessProof():
                return []
            case Greeting():
                return [Greeting(())]
            case Status():
                return [structs.replace(message, is_voting=True, is_loss_suspected=False)]
        return [message]

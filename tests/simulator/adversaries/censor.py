"""Keeps one site off the ledger: as its relay, as a voter and as the leader."""

from tests.simulator.adversaries.base import Adversary
from tests.simulator.district import get_key

CENSORED_SITE = 1


class Censor(Adversary):
    def create_node(self):
        super().create_node()
        keys = {get_key(role, CENSORED_SITE).public_key for role in ("site", "meter")}
        select_batches = self.node.dissemination.select_batches
        self.node.dissemination.select_batches = lambda: [
            pooled
            for pooled in select_batches()
            if not any(entry.public_key in keys for entry in pooled.batch.entries)
        ]
        submit = self.node.relay.submit
        self.node.relay.submit = lambda entry, *arguments: (
            entry.public_key in keys or submit(entry, *arguments)
        )

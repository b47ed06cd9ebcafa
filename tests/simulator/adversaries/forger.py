"""Relays and proposes garbled entries of honest sites as authentic, or authentic ones as forged."""

from msgspec.structs import replace

from tests.simulator.adversaries.base import Adversary


class Forger(Adversary):
    def create_node(self):
        super().create_node()
        dissemination = self.node.dissemination
        publish = dissemination.publish

        def publish_forgery(relayed, *arguments):
            batch = relayed.batch
            data = batch.entry_bytes[0]
            garbled_data = data[:-1] + bytes([data[-1] ^ 1])
            forgery = self.random.choice(
                [
                    replace(batch, entry_bytes=(garbled_data, *batch.entry_bytes[1:])),
                    replace(batch, forged_indexes=(0,)),
                ]
            )
            publish(relayed._replace(batch=forgery), *arguments)
            # As the leader, it names the batch without the acknowledgements that honest validators refuse.
            for validator in range(self.cluster.committee.size):
                dissemination.pool.acknowledgements.add(validator, [forgery.digest])

        dissemination.publish = publish_forgery

"""Relays a colluding site's bids with a bad signature and valid MACs for some validators, and never votes."""

from gridquorum.protocol.authenticators import TAG_SIZE
from gridquorum.protocol.blocks import Batch
from gridquorum.protocol.entries import parse_entry
from gridquorum.protocol.payloads import Bid
from gridquorum.protocol.votes import Vote
from gridquorum.validator.messages import Acknowledgement, BatchMessage
from tests.simulator.adversaries.base import Adversary


class MacSplitter(Adversary):
    def __init__(self, cluster, index):
        super().__init__(cluster, index)
        self.forged_digests = set()
        self._site = site = cluster.sites[-1]
        cluster.dishonest_keys.add(site.key.public_key)
        submit_entry = site.submit_entry
        site.submit_entry = lambda entry, sessions: (
            self._relay_bid(entry) if isinstance(entry.payload, Bid) else submit_entry(entry, sessions)
        )

    def rewrite_message(self, peer, message):
        return [] if isinstance(message, Vote) else [message]

    def draw_convinced_validators(self):
        """Usually just enough for a quorum of acknowledgements."""
        cluster = self.cluster
        count = cluster.committee.quorum - len(cluster.byzantine_indexes) + self.random.choice([-1, 0, 0, 1])
        return {host.index for host in self.random.sample(cluster.honest_hosts, count)}

    def _relay_bid(self, bid):
        entry = parse_entry(bid.data[:32] + bytes(64) + bid.data[96:])
        batch = Batch(self.index, self.random.getrandbits(40), (entry.data,))
        self.forged_digests.add(batch.digest)
        convinced_validators = self.draw_convinced_validators()
        for peer in self.peers:
            tag = self._site.mac_keys[peer].compute_tag(entry.digest)
            self.inject_message(
                peer, BatchMessage(batch, tag if peer in convinced_validators else bytes(TAG_SIZE))
            )
        leader = self.cluster.get_leader().index
        for host in self.cluster.hosts:
            if isinstance(host, MacSplitter):
                host.inject_message(leader, Acknowledgement((batch.digest,)))

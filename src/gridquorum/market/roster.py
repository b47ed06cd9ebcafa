"""The district's members, indexed by their keys."""

from gridquorum.market.topology import Topology
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.votes import Committee


class Roster:
    def __init__(self, genesis: Genesis) -> None:
        self.genesis = genesis
        self.district = genesis.fingerprint
        self.parameters = genesis.parameters
        self.committee = Committee.from_genesis(genesis)
        self.topology = Topology(genesis, self.committee.quorum)
        self.sites = genesis.sites
        self.bidding_keys = tuple(card.bidding_key for card in self.sites)
        self._sites_by_key = {
            key: site
            for site, card in enumerate(self.sites)
            for key in (card.owner_key, card.meter.key, card.bidding_key)
        }
        self._member_keys = {
            *self._sites_by_key,
            *(card.check_meter.key for card in genesis.feeders),
            *(card.owner_key for card in genesis.feeders),
            *(card.owner_key for card in genesis.validators),
            *genesis.auditor_keys,
        }

    def get_site(self, public_key: PublicKey) -> int | None:
        """Return the site with this bidding, owner or meter key."""
        return self._sites_by_key.get(public_key)

    def is_member(self, public_key: PublicKey) -> bool:
        return public_key in self._member_keys

    def is_bidding_key(self, site: int, public_key: PublicKey) -> bool:
        return site < len(self.bidding_keys) and self.bidding_keys[site] == public_key

"""The district's members, indexed by their keys."""

from collections.abc import Iterable
from functools import cached_property

import numpy as np

from gridquorum.market.core.arrays import Mask
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.changes import AppliedChange
from gridquorum.protocol.encoding import ZERO_DIGEST, PublicKey
from gridquorum.protocol.entry_scanner import ByteArray
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.members import Members
from gridquorum.protocol.units import Int64Array


class Roster:
    def __init__(self, genesis: Genesis, changes: Iterable[AppliedChange] = ()) -> None:
        self._index_members(Members(genesis, changes))

    def extend_changes(self, changes: Iterable[AppliedChange]) -> "Roster":
        roster = Roster.__new__(Roster)
        roster._index_members(self.members.extend_changes(changes))
        return roster

    def _index_members(self, members: Members) -> None:
        self.members = members
        self.genesis = genesis = members.genesis
        self.district = genesis.fingerprint
        self.parameters = members.parameters
        self.committee = members.epochs.committee
        self.topology = Topology(members, self.committee.quorum)
        self.sites = members.sites
        # None for a site that has left, and for a shared limit.
        self.bidding_keys = tuple(
            None if site in members.final_intervals or card.is_shared_limit else card.bidding_key
            for site, card in enumerate(self.sites)
        )
        # A last row, which no bid matches, stands for the sites that do not exist.
        self._has_key = np.array([key is not None for key in (*self.bidding_keys, None)])
        keys = b"".join([key or ZERO_DIGEST for key in (*self.bidding_keys, None)])
        self._keys = np.frombuffer(keys, f"S{len(ZERO_DIGEST)}")
        self._sites_by_key = {
            key: site
            for site, card in enumerate(self.sites)
            for key in (card.owner_key, card.meter.key, card.bidding_key)
        }

    @cached_property
    def meter_numbers(self) -> Int64Array:
        """By the meter's index, which can change when a site joins."""
        members = self.members
        return np.argsort([members.get_meter_index(number) for number in range(len(members.list_meters()))])

    def get_site(self, public_key: PublicKey) -> int | None:
        """Return the site with this bidding, owner or meter key."""
        return self._sites_by_key.get(public_key)

    def is_member(self, public_key: PublicKey) -> bool:
        return public_key in self.members.client_keys

    def is_bidding_key(self, site: int, public_key: PublicKey) -> bool:
        return site < len(self.bidding_keys) and self.bidding_keys[site] == public_key

    def match_bidding_keys(self, sites: Int64Array, public_keys: ByteArray) -> Mask:
        """Like `is_bidding_key`, for a row of bytes per site."""
        sites = np.minimum(sites, len(self.sites))
        is_match: Mask = self._has_key[sites] & (
            self._keys[sites] == public_keys.view(self._keys.dtype)[:, 0]
        )
        return is_match

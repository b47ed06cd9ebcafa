"""Checks what validators send against the genesis."""

from collections.abc import Callable, Container
from typing import Final

from gridquorum.common.bounded_map import BoundedMap
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.epochs import Epochs, Handovers
from gridquorum.protocol.errors import SafetyError
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.proofs import Proof
from gridquorum.protocol.votes import Committee

MAX_CACHED_HEADER_COUNT: Final = 256


class Verifier:
    """Clients in one process may share one, and then check each certificate once."""

    def __init__(self, genesis: Genesis) -> None:
        self.genesis = genesis
        # With those that have joined, as far as a verified header has shown.
        self.site_count = len(genesis.sites)
        self._epochs = Epochs.from_genesis(genesis)
        # Keyed by height, since comparing two headers is cheaper than hashing one.
        self._headers: BoundedMap[int, Header] = BoundedMap(MAX_CACHED_HEADER_COUNT)

    @property
    def committee(self) -> Committee:
        """Of the latest known epoch."""
        return self._epochs.committee

    def follow_handovers(self, handovers: Handovers) -> None:
        self._epochs = self._epochs.follow_handovers(handovers)

    def verify_header(self, proof: Proof, find_attesters: Callable[[], Container[int]] = tuple) -> Header:
        """Return the finalized header. If it is cached, the rest of `proof` is not checked.

        `find_attesters` returns the signers whose votes the caller has authenticated in another way.
        """
        cached = self._headers.get(proof.header.context.height)
        if cached is not None and cached == proof.header:
            return cached
        return self._cache_header(self._epochs.verify_proof(proof, find_attesters()))

    def get_cached_header(self, height: int) -> Header | None:
        return self._headers.get(height)

    def verify_proof(self, proof: Proof) -> Header:
        """Check all of `proof`, so that it can be passed on."""
        return self._cache_header(self._epochs.verify_proof(proof))

    def _cache_header(self, header: Header) -> Header:
        height = header.context.height
        if (cached := self._headers.get(height, header)) != header:
            raise SafetyError(f"two different headers are finalized at height {height}")
        self._headers.put(height, cached)
        self.site_count = max(self.site_count, cached.outcome.site_count)
        return cached

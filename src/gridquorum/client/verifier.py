"""Checks what validators send against the genesis."""

from collections.abc import Callable, Container
from typing import Final

from gridquorum.client.notarizations import NotarizedHeaders
from gridquorum.common.bounded_map import BoundedMap
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.epochs import Epochs, Handovers
from gridquorum.protocol.errors import SafetyError, VerificationError
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.proofs import Proof
from gridquorum.protocol.votes import Committee

MAX_CACHED_HEADER_COUNT: Final = 256


def are_conflicting(first: Header, second: Header) -> bool:
    """Time increases along a chain, so a branch that begins after a loss shows at its first block."""
    lower, upper = (first, second) if first.context.height <= second.context.height else (second, first)
    if upper.context.height == lower.context.height:
        return upper != lower
    if upper.context.height == lower.context.height + 1:
        return upper.context.parent_digest != lower.digest
    return upper.context.time_ms < lower.context.time_ms


class Verifier:
    """Clients in one process may share one, and then check each certificate once."""

    def __init__(self, genesis: Genesis, handovers: Handovers = ()) -> None:
        """With `handovers`, its clients first dial the committee that those name, not the founders."""
        self.genesis = genesis
        # With those that have joined, as far as a verified header has shown.
        self.site_count = len(genesis.sites)
        self.notarized_headers = NotarizedHeaders()
        self._epochs = Epochs.from_genesis(genesis)
        # Keyed by height, since comparing two headers is cheaper than hashing one.
        self._headers: BoundedMap[int, Header] = BoundedMap(MAX_CACHED_HEADER_COUNT)
        self._highest_header: Header | None = None
        # Indexed by the epoch that each has ended.
        self._handover_headers: list[Header] = []
        self.follow_handovers(handovers)

    @property
    def committee(self) -> Committee:
        """Of the latest known epoch."""
        return self._epochs.committee

    @property
    def highest_height(self) -> int:
        """Of a verified header; 0 without one."""
        return self._highest_header.context.height if self._highest_header else 0

    def follow_handovers(self, handovers: Handovers) -> None:
        for proof in handovers:
            self.check_branch(proof)
            self._epochs = self._epochs.follow_handovers([proof])
            if len(self._handover_headers) < self.committee.epoch:
                self._handover_headers.append(self._cache_header(proof.header))

    def check_branch(self, proof: Proof) -> None:
        """Raises SafetyError if `proof` shows a fork. It is verified only if its header has a conflict."""
        if (known := self._find_conflict(proof.header)) is None:
            return
        current = self.committee
        committee = self._epochs.committees[min(proof.headers[-1].context.epoch, current.epoch)]
        heights = proof.verify(committee).context.height, known.context.height
        message = f"the headers of height {heights[0]} and height {heights[1]} are on two sides of a fork"
        # Replaced keys may have leaked, so one signer must be an honest member of today's committee.
        signers = proof.certificate.signers
        if sum(committee.cards[seat] == current.cards[seat] for seat in signers) <= current.max_faulty:
            raise VerificationError(f"{message}, of which replaced validators have signed the first")
        raise SafetyError(message)

    def verify_header(self, proof: Proof, find_attesters: Callable[[], Container[int]] = tuple) -> Header:
        """Return the finalized header. If it is cached, the rest of `proof` is not checked.

        `find_attesters` returns the signers whose votes the caller has authenticated in another way.
        """
        cached = self._headers.get(proof.header.context.height)
        if cached is not None and cached == proof.header:
            return cached
        self.check_branch(proof)
        return self._cache_header(self._epochs.verify_proof(proof, find_attesters()))

    def get_cached_header(self, height: int) -> Header | None:
        return self._headers.get(height)

    def verify_proof(self, proof: Proof) -> Header:
        """Check all of `proof`, so that it can be passed on."""
        self.check_branch(proof)
        return self._cache_header(self._epochs.verify_proof(proof))

    def _find_conflict(self, header: Header) -> Header | None:
        """Return a verified header that cannot be in one chain with `header`."""
        epoch, height = header.context.epoch, header.context.height
        if (cached := self._headers.get(height)) is not None:
            return None if cached == header else cached
        for last in self._handover_headers[epoch : epoch + 1]:
            if header != last and (height >= last.context.height or header.outcome.handover is not None):
                return last
        candidates = self._headers.get(height - 1), self._headers.get(height + 1), self._highest_header
        return next((known for known in candidates if known and are_conflicting(known, header)), None)

    def _cache_header(self, header: Header) -> Header:
        height = header.context.height
        cached = self._headers.get(height, header)
        if self._highest_header is None or height > self._highest_header.context.height:
            self._highest_header = cached
        self._headers.put(height, cached)
        self.site_count = max(self.site_count, cached.outcome.site_count)
        return cached

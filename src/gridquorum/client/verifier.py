"""Checks what validators send against the genesis."""

from collections.abc import Callable, Container
from contextlib import suppress
from typing import Final

from gridquorum.client.notarizations import NotarizedHeaders
from gridquorum.common.bounded_map import BoundedMap
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.client_messages import WitnessAnswer, WitnessRequest
from gridquorum.protocol.epochs import Epochs, Handovers
from gridquorum.protocol.errors import SafetyError, VerificationError
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.proofs import Proof, are_conflicting
from gridquorum.protocol.votes import Committee

MAX_CACHED_HEADER_COUNT: Final = 256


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
        self.handovers: list[Proof] = []
        # Of those whose signatures were all checked. It has only the finalized header.
        self.highest_proof: Proof | None = None
        # A later one whose signatures are checked only if a validator asks for it.
        self._attested_proof: Proof | None = None
        # The lowest height from which a recovery has discarded a verified header.
        self.discarded_height: int | None = None
        # Whether a `ProofStore` keeps these two across restarts. Only then are its clients witnesses.
        self.is_persistent = False
        # Of the proof that the store has loaded; 0 without one.
        self.stored_height = 0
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
            header = proof.header
            if self.find_discarding_height(header) is not None:
                continue
            is_new = header.context.epoch >= self.committee.epoch
            if not (is_new and header.recovery):
                self.check_branch(proof)
            self._epochs = self._epochs.follow_handovers([proof])
            if is_new:
                self.handovers.append(proof)
                if header.recovery:
                    self._discard_headers(header.context.height)
                self._cache_header(header)

    def find_discarding_height(self, header: Header) -> int | None:
        """Return the height of a known recovery that has discarded `header`."""
        ends = (proof.header for proof in self.handovers[header.context.epoch :])
        heights = (end.context.height for end in ends if end.recovery and end != header)
        return next((height for height in heights if height <= header.context.height), None)

    def record_discarded_height(self, height: int) -> None:
        self.discarded_height = min(height, self.discarded_height or height)

    def check_branch(self, proof: Proof) -> None:
        """Raises SafetyError if `proof` shows a fork. It is verified only if its header has a conflict."""
        if (known := self._find_conflict(proof.header)) is None:
            return
        if self.find_discarding_height(proof.header) is not None:
            raise VerificationError(
                f"a recovery has discarded this block of height {proof.header.context.height}"
            )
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
        return self._verify_certificate(proof, find_attesters())

    def get_cached_header(self, height: int) -> Header | None:
        return self._headers.get(height)

    def verify_proof(self, proof: Proof) -> Header:
        """Check all of `proof`, so that it can be passed on."""
        self.check_branch(proof)
        return self._verify_certificate(proof, ())

    def keep_proof(self, proof: Proof) -> None:
        """Make sure that `highest_proof` covers `proof`, with every signature checked."""
        if self._is_above_highest_proof(proof):
            self.verify_proof(proof)

    def answer_witness_request(self, request: WitnessRequest) -> WitnessAnswer:
        """An epoch's handover is its last block, and the validator can verify no later proof."""
        if request.epoch < len(self.handovers):
            return WitnessAnswer(
                request.nonce, request.epoch, self.handovers[request.epoch], self.is_persistent
            )
        attested, self._attested_proof = self._attested_proof, None
        with suppress(VerificationError):
            if attested is not None:
                self.keep_proof(attested)
        context = (proof := self.highest_proof) and proof.header.context
        is_news = context and context.epoch == request.epoch and context.height > request.height
        return WitnessAnswer(request.nonce, request.epoch, proof if is_news else None, self.is_persistent)

    def _verify_certificate(self, proof: Proof, attesters: Container[int]) -> Header:
        header = self._cache_header(self._epochs.verify_proof(proof, attesters))
        is_attested = any(signer in attesters for signer in proof.certificate.signers)
        if is_attested and header is self._highest_header:
            self._attested_proof = proof
        elif not is_attested and self._is_above_highest_proof(proof):
            self.highest_proof = Proof(proof.headers[-1:], proof.certificate)
        return header

    def _is_above_highest_proof(self, proof: Proof) -> bool:
        highest = self.highest_proof
        return highest is None or proof.headers[-1].context.height > highest.header.context.height

    def _discard_headers(self, height: int) -> None:
        """The lost handovers do not count as verified headers, since every new client follows them."""
        handovers, proof = [item.header for item in self.handovers], self.highest_proof
        known = [*self._headers.values(), self._highest_header, proof and proof.header]
        if any(item and item.context.height >= height and item not in handovers for item in known):
            self.record_discarded_height(height)
        for key in [key for key in self._headers if key >= height]:
            del self._headers[key]
        self._highest_header = self.highest_proof = self._attested_proof = None

    def _find_conflict(self, header: Header) -> Header | None:
        """Return a verified header that cannot be in one chain with `header`."""
        epoch, height = header.context.epoch, header.context.height
        if (cached := self._headers.get(height)) is not None:
            return None if cached == header else cached
        for last in (proof.header for proof in self.handovers[epoch : epoch + 1]):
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

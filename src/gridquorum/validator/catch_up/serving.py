"""Answers peers' requests for batches and blocks, within a budget per peer."""

from typing import Final

from gridquorum.consensus.simplex import Simplex
from gridquorum.storage.store import Store
from gridquorum.validator import messages
from gridquorum.validator.batches.dissemination import Dissemination
from gridquorum.validator.catch_up.sync_server import (
    answer_history_request,
    answer_sync_request,
    estimate_size,
    get_max_page_bytes,
)
from gridquorum.validator.chain import Chain
from gridquorum.validator.effects import Outbox
from gridquorum.validator.limits import TICK_MS, Limits

# What one peer may fetch. Catching up needs more than a block per tick.
SERVED_BLOCKS_PER_TICK: Final = 0.5
SERVED_BLOCK_BURST: Final = 4
MIN_REQUEST_COST_BYTES: Final = 16 * 1024

PeerRequest = messages.BatchRequest | messages.SyncRequest | messages.HistoryRequest


def compute_refill_time_ms(response_bytes: int, limits: Limits) -> float:
    """Return the longest time in which a peer's budget regains the cost of one response."""
    cost_bytes = MIN_REQUEST_COST_BYTES + response_bytes
    return TICK_MS * cost_bytes / (SERVED_BLOCKS_PER_TICK * limits.max_block_bytes)


class PeerService:
    def __init__(
        self,
        simplex: Simplex,
        chain: Chain,
        store: Store,
        dissemination: Dissemination,
        limits: Limits,
        outbox: Outbox,
    ) -> None:
        self._simplex = simplex
        self._chain = chain
        self._store = store
        self._dissemination = dissemination
        self._limits = limits
        self._outbox = outbox

        def get_limits() -> tuple[float, float]:
            return (
                SERVED_BLOCKS_PER_TICK * limits.max_block_bytes,
                SERVED_BLOCK_BURST * limits.max_block_bytes,
            )

        self._budgets = [limits.create_bucket(get_limits) for _ in range(simplex.committee.size)]

    def serve(self, peer: int, request: PeerRequest, tick: float) -> bool:
        """Return whether the peer's budget allowed an answer."""
        budget = self._budgets[peer]
        if not budget.try_spend(MIN_REQUEST_COST_BYTES, tick):
            return False
        response: messages.SyncResponse | messages.HistoryResponse
        if isinstance(request, messages.BatchRequest):
            budget.charge(self._dissemination.serve(peer, request))
            return True
        if isinstance(request, messages.SyncRequest):
            snapshot_lag = self._chain.tip.state.roster.parameters.checkpoint_block_count
            max_bytes = get_max_page_bytes(self._limits)
            response = answer_sync_request(
                request, self._simplex, self._chain, self._store, snapshot_lag, max_bytes
            )
            budget.charge(len(response.snapshot or b"") + estimate_size(response.blocks))
        else:
            response = answer_history_request(request, self._store)
        budget.charge(estimate_size(finalized.block for finalized in response.finalized_blocks))
        self._outbox.send(peer, response)
        return True

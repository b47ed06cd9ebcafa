"""Answers each sync request truthfully, but late and with as few blocks as it can, to stay the source."""

from msgspec.structs import replace

from gridquorum.validator.catch_up.backfill import HISTORY_TIMEOUT_MS
from gridquorum.validator.messages import HistoryResponse, SyncResponse
from tests.simulator.adversaries.base import Adversary

SYNC_DELAY_MS = 250.0


class TricklingPeer(Adversary):
    def rewrite_message(self, peer, message):
        if not isinstance(message, SyncResponse | HistoryResponse):
            return [message]
        blocks = message.finalized_blocks
        indexes = [index for index, finalized in enumerate(blocks) if finalized.certificate] or [0]
        if isinstance(message, SyncResponse):
            blocks, delay_ms = blocks[: indexes[0] + 1], SYNC_DELAY_MS
        else:
            blocks, delay_ms = blocks[indexes[-1] :], 0.9 * HISTORY_TIMEOUT_MS
        self.cluster.scheduler.call_later(
            delay_ms, self.inject_message, peer, replace(message, finalized_blocks=blocks)
        )
        return []

"""Bounds the CPU time that one peer or client can take, whatever its messages are.

Limits on bytes and frames cannot: a 10-byte read costs a thousand times as much as a vote that is ignored.
"""

import time
from typing import Final

from gridquorum.common.token_bucket import TokenBucket
from gridquorum.network import Connection

# Shared equally by the peers, so f of them can take half of a core. An honest one needs a third of its share.
ALL_PEERS_CPU_SHARE: Final = 1.5
CLIENT_CPU_SHARE: Final = 0.05
CPU_BURST_S: Final = 0.1
# Receiving, decrypting and copying, which happen before a frame is handled.
TRANSPORT_S_PER_BYTE: Final = 2e-9


class Throttle:
    """Keep one per key, so that reconnecting gains nothing."""

    def __init__(self, cpu_share: float) -> None:
        self._budget = TokenBucket(cpu_share, CPU_BURST_S)

    def charge(self, connection: Connection, frame: bytes, start_cpu_s: float, weight: float = 1.0) -> None:
        """Charge the time since `start_cpu_s`, of `time.thread_time`, which leaves out preemption."""
        cost_s = weight * (time.thread_time() - start_cpu_s + TRANSPORT_S_PER_BYTE * len(frame))
        if pause_s := self._budget.borrow(cost_s, time.monotonic()):
            connection.pause_reading(pause_s)

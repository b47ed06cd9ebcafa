"""Bounds the CPU time that one peer or client can take, whatever its messages are.

Limits on bytes and frames cannot: a 10-byte read costs a thousand times as much as a vote that is ignored.
"""

import time
from typing import Final

from gridquorum.common.token_bucket import TokenBucket
from gridquorum.network import Connection
from gridquorum.validator.node import Node

# Shared equally by the peers, so f of them can take half of a core. An honest one needs a third of its share.
ALL_PEERS_CPU_SHARE: Final = 1.5
CLIENT_CPU_SHARE: Final = 0.05
CPU_BURST_S: Final = 0.1
# Receiving, decrypting and copying, which happen before a frame is handled.
TRANSPORT_S_PER_BYTE: Final = 2e-9
# A signature check's share of the time of three workers.
OFFLOADED_CHECK_S: Final = 25e-6
# A round's bids and a minute's readings of one site, with room for sites that have failed over.
CPU_BURST_S_PER_SITE: Final = 200e-6


def measure_cpu_s(node: Node) -> float:
    """Return a clock of the work that input causes. `time.thread_time` leaves out preemption."""
    return time.thread_time() + (OFFLOADED_CHECK_S * node.offloader.check_count if node.offloader else 0)


class Throttle:
    """Keep one per key, so that reconnecting gains nothing."""

    def __init__(self, cpu_share: float, site_count: int = 0) -> None:
        """`site_count` is that of the sites whose entries the key relays."""
        self._budget = TokenBucket(cpu_share, max(CPU_BURST_S, CPU_BURST_S_PER_SITE * site_count))

    def charge(self, connection: Connection, frame: bytes, cpu_s: float, weight: float = 1.0) -> None:
        cost_s = weight * (cpu_s + TRANSPORT_S_PER_BYTE * len(frame))
        if pause_s := self._budget.borrow(cost_s, time.monotonic()):
            connection.pause_reading(pause_s)

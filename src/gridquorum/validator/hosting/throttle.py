"""Bounds the CPU time that one peer or client can take, whatever its messages are.

Limits on bytes and frames cannot: a 10-byte read costs a thousand times as much as a vote that is ignored.
"""

import time
from collections import defaultdict
from typing import Final

from gridquorum.common.token_bucket import TokenBucket
from gridquorum.network import Connection
from gridquorum.protocol.encoding import PublicKey
from gridquorum.validator.node import Node

# Shared equally by the peers, so f of them can take half of a core. An honest one needs a third of its share.
ALL_PEERS_CPU_SHARE: Final = 1.5
CPU_BURST_S: Final = 0.1
# Receiving, decrypting and copying, which happen before a frame is handled.
TRANSPORT_S_PER_BYTE: Final = 2e-9
# A signature check's share of the time of three workers.
OFFLOADED_CHECK_S: Final = 25e-6
# A round's bids and a minute's readings of one site, with room for sites that have failed over.
CPU_BURST_S_PER_SITE: Final = 200e-6
# A client's own allowance grows by this much with each block, which covers a bid, and with each period.
CLIENT_ALLOWANCE_S: Final = 0.0005
CLIENT_ALLOWANCE_PERIOD_S: Final = 0.5
CLIENT_BURST_S: Final = 0.01
# What clients use beyond their allowances takes at most this share of the time, for all of them together.
SOLVE_EXCESS_SHARE: Final = 0.1
IDLE_EXCESS_SHARE: Final = 0.5
# After this much of it, reading pauses, so that the node can step.
EXCESS_BURST_S: Final = 0.01
# Wall time beyond this for one frame is a stall of the validator, which no client may have to repay.
MAX_CHARGED_WALL_TIME_S: Final = 0.1


def measure_cpu_s(node: Node) -> float:
    """Return a clock of the work that input causes. `time.thread_time` leaves out preemption."""
    return time.thread_time() + (OFFLOADED_CHECK_S * node.offloader.check_count if node.offloader else 0)


def compute_frame_cost_s(frame: bytes, cpu_s: float) -> float:
    return cpu_s + TRANSPORT_S_PER_BYTE * len(frame)


class Throttle:
    """Keep one per key, so that reconnecting gains nothing."""

    def __init__(self, cpu_share: float, site_count: int = 0) -> None:
        """`site_count` is that of the sites whose entries the key relays."""
        self._budget = TokenBucket(cpu_share, max(CPU_BURST_S, CPU_BURST_S_PER_SITE * site_count))

    def charge(self, connection: Connection, frame: bytes, cpu_s: float) -> None:
        if pause_s := self._budget.borrow(compute_frame_cost_s(frame, cpu_s), time.monotonic()):
            connection.pause_reading(pause_s)


class ClientThrottle:
    """A share per key would let a few dozen members take all the time, so they share one budget.

    Each pause ends when that budget has repaid all earlier debts too, so the keys in excess take turns.
    """

    def __init__(self) -> None:
        self._allowances = defaultdict[PublicKey, TokenBucket](
            lambda: TokenBucket(CLIENT_ALLOWANCE_S, CLIENT_BURST_S)
        )
        # In seconds of pause.
        self._excess = TokenBucket(1, EXCESS_BURST_S / IDLE_EXCESS_SHARE)
        self._resume_times_s: dict[PublicKey, float] = {}

    def get_pause_s(self, key: PublicKey) -> float:
        return self._resume_times_s.get(key, 0.0) - time.monotonic()

    def charge(
        self, connection: Connection, cpu_s: float, start_s: float, height: int, is_idle: bool
    ) -> None:
        key, now_s = connection.remote_key, time.monotonic()
        allowance = self._allowances[key]
        if allowance.get_level(height + now_s / CLIENT_ALLOWANCE_PERIOD_S) > 0:
            allowance.charge(cpu_s)
            return
        # By wall time: a process that gets less than the share of a core could never use up CPU time.
        wall_time_s = min(now_s - start_s, MAX_CHARGED_WALL_TIME_S)
        cost_s = max(wall_time_s, cpu_s) / (IDLE_EXCESS_SHARE if is_idle else SOLVE_EXCESS_SHARE)
        if pause_s := self._excess.borrow(cost_s, now_s):
            self._resume_times_s[key] = now_s + pause_s
            connection.pause_reading(pause_s)

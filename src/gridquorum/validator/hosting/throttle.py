"""Bounds the CPU time that one peer or client can take, whatever its messages are.

Limits on bytes and frames cannot: a 10-byte read costs a thousand times as much as a vote that is ignored.
"""

import time
from collections import defaultdict
from functools import partial
from typing import Final

from gridquorum.common.token_bucket import TokenBucket
from gridquorum.network import Connection
from gridquorum.network.work_queue import WorkQueue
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
# What a handshake has cost when its key is known.
HANDSHAKE_CPU_S: Final = 0.0015
# A key's allowance grows by this much with each period, and a bidding key's also with each block.
CLIENT_ALLOWANCE_S: Final = 0.0005
CLIENT_ALLOWANCE_PERIOD_S: Final = 0.5
CLIENT_BURST_S: Final = 0.01
# The updates for its site that a bidding key gets without waiting.
UPDATES_PER_BLOCK: Final = 1.25
UPDATE_BURST: Final = 16
# What clients use beyond their allowances takes at most this share of the time, for all of them together.
SOLVE_EXCESS_SHARE: Final = 0.1
IDLE_EXCESS_SHARE: Final = 0.5
# After this much of it, the node can step.
EXCESS_BURST_S: Final = 0.01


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

    def get_pause_s(self) -> float:
        return self._budget.borrow(0, time.monotonic())

    def charge(self, connection: Connection, frame: bytes, cpu_s: float) -> None:
        if pause_s := self._budget.borrow(compute_frame_cost_s(frame, cpu_s), time.monotonic()):
            connection.pause_reading(pause_s)


class ClientThrottle:
    """A share per key would let a few dozen members take all the time, so their excess shares one budget.

    A read can cost as much as a thousand entries. No allowance covers one, and reads have a queue of their
    own, so that they delay nothing else.
    """

    def __init__(self, node: Node) -> None:
        self._node = node
        self._allowances = defaultdict[PublicKey, TokenBucket](
            lambda: TokenBucket(CLIENT_ALLOWANCE_S, CLIENT_BURST_S)
        )
        self._update_budgets = defaultdict[PublicKey, TokenBucket](
            lambda: TokenBucket(UPDATES_PER_BLOCK, UPDATE_BURST)
        )
        self.reads = WorkQueue(self._get_queue_share, EXCESS_BURST_S, partial(measure_cpu_s, node))
        # Other frames beyond their key's allowance, and updates that no bid depends on.
        self.excess = WorkQueue(self._get_queue_share, EXCESS_BURST_S, partial(measure_cpu_s, node))

    def has_allowance(self, key: PublicKey) -> bool:
        block_count = self._node.chain.height if self.is_bidding_key(key) else 0
        return self._allowances[key].get_level(block_count + time.monotonic() / CLIENT_ALLOWANCE_PERIOD_S) > 0

    def charge_allowance(self, key: PublicKey, cost_s: float) -> None:
        self._allowances[key].charge(cost_s)

    def try_spend_update(self, key: PublicKey) -> bool:
        return self.is_bidding_key(key) and self._update_budgets[key].try_spend(1, self._node.chain.height)

    def is_bidding_key(self, key: PublicKey) -> bool:
        roster = self._node.chain.tip.state.roster
        return (site := roster.get_site(key)) is not None and roster.is_bidding_key(site, key)

    def _get_queue_share(self) -> float:
        share = IDLE_EXCESS_SHARE if self._node.dissemination.collection is None else SOLVE_EXCESS_SHARE
        return share / 2 if self.reads.is_busy and self.excess.is_busy else share

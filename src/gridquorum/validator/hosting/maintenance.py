"""Runs the store's slow work on threads. It prefers the time between solves, but never depends on that."""

import asyncio
import time
from collections.abc import Callable
from typing import Final

from gridquorum.storage.scrubber import Scrubber
from gridquorum.validator.hosting.allocator import release_memory
from gridquorum.validator.node import Node

POLL_SECONDS: Final = 0.25
# A tick is a finalized block or a second. A job waits this many for the solves to end, which one solve does.
GRACE_TICK_COUNT: Final = 256
# Then it takes this many steps per tick. A sealing has one step per block, so it outpaces the ledger.
STEPS_PER_TICK: Final = 3
# After this long without a block, a job competes with no round. Restored segments are adopted only after it.
HALT_MS: Final = 3_000


class JobPacer:
    """Compression competes with a round for the interpreter, so a solve allows it only a minimum rate."""

    def __init__(self, node: Node, is_running: Callable[[], bool]) -> None:
        self._node = node
        self._is_running = is_running
        self._next_tick = self._get_tick() + GRACE_TICK_COUNT
        self._height, self._height_ms = node.chain.height, node.clock.get_monotonic_ms()

    def try_take_step(self) -> bool:
        height, now_ms = self._node.chain.height, self._node.clock.get_monotonic_ms()
        if height != self._height:
            self._height, self._height_ms = height, now_ms
        if self._node.dissemination.collection is None or now_ms - self._height_ms >= HALT_MS:
            return True
        if is_due := self._get_tick() >= self._next_tick:
            self._next_tick += 1 / STEPS_PER_TICK
        return is_due

    def wait_for_step(self) -> None:
        """On the job's thread."""
        while self._is_running() and not self.try_take_step():
            time.sleep(POLL_SECONDS / 10)

    def _get_tick(self) -> float:
        return self._node.chain.height + self._node.clock.get_monotonic_ms() / 1000


async def write_snapshots(node: Node) -> None:
    """A snapshot bounds the replay of a restart, so it waits neither for a solve nor for a sealing."""
    while True:
        await asyncio.sleep(POLL_SECONDS)
        if job := node.store.take_snapshot_job():
            await asyncio.to_thread(job.run)
            node.store.finish_maintenance_job(job)


async def maintain_archive(node: Node, is_running: Callable[[], bool]) -> None:
    store, scrubber = node.store, Scrubber(node.store)
    while True:
        await asyncio.sleep(POLL_SECONDS)
        wait_for_step = JobPacer(node, is_running).wait_for_step
        if job := store.take_maintenance_job():
            await asyncio.to_thread(job.run, wait_for_step)
            store.finish_maintenance_job(job)
            if job.sealing:
                release_memory()
        elif check := scrubber.take_check(start_s := time.monotonic()):
            await asyncio.to_thread(check.run, wait_for_step)
            scrubber.finish_check(check, time.monotonic() - start_s, time.monotonic())

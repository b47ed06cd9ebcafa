import asyncio
import functools
import selectors
from unittest import mock

import uvloop

from gridquorum.network import connection

TEST_TIMEOUT_S = 30


class _IdleTimeSelector(selectors.DefaultSelector):
    idle_s = 0.0

    def select(self, timeout=None):
        events = super().select(timeout)
        self.idle_s += 0 if events else timeout or 0
        return events


class IdleTimeLoop(asyncio.SelectorEventLoop):
    """Its clock advances only while it has nothing to do, so that a busy machine causes no timeout."""

    def __init__(self):
        super().__init__(_IdleTimeSelector())

    def time(self):
        return self._selector.idle_s


def run_in_loop(test, create_loop=uvloop.new_event_loop):
    """Run an async test, and fail it if a callback or a connection's handler raises."""

    async def run_checked(**arguments):
        contexts = []
        asyncio.get_running_loop().set_exception_handler(lambda _, context: contexts.append(context))
        try:
            async with asyncio.timeout(TEST_TIMEOUT_S):
                with mock.patch.object(connection, "INPUT_ERRORS", ()):
                    await test(**arguments)
        finally:
            assert contexts == [], contexts

    @functools.wraps(test)
    def run_test(**arguments):
        with asyncio.Runner(loop_factory=create_loop) as runner:
            runner.run(run_checked(**arguments))

    return run_test


async def wait_until(predicate):
    async with asyncio.timeout(TEST_TIMEOUT_S):
        while not predicate():
            await asyncio.sleep(0.002)

import asyncio
import functools
from unittest import mock

import uvloop

from gridquorum.network import connection

TEST_TIMEOUT_S = 30


def run_in_loop(test):
    """Run an async test on uvloop, and fail it if a callback or a connection's handler raises."""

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
        uvloop.run(run_checked(**arguments))

    return run_test


async def wait_until(predicate):
    async with asyncio.timeout(TEST_TIMEOUT_S):
        while not predicate():
            await asyncio.sleep(0.002)

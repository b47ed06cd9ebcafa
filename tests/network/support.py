import asyncio
import functools

import uvloop

TEST_TIMEOUT_S = 30


def run_in_loop(test):
    """Run an async test on uvloop, and fail it if a callback raises."""

    async def run_checked(**arguments):
        contexts = []
        asyncio.get_running_loop().set_exception_handler(lambda _, context: contexts.append(context))
        try:
            async with asyncio.timeout(TEST_TIMEOUT_S):
                await test(**arguments)
        finally:
            assert contexts == []

    @functools.wraps(test)
    def run_test(**arguments):
        uvloop.run(run_checked(**arguments))

    return run_test


async def wait_until(predicate):
    async with asyncio.timeout(TEST_TIMEOUT_S):
        while not predicate():
            await asyncio.sleep(0.002)

"""Reads whose results do not depend on a validator's lag."""

import asyncio
from contextlib import closing, suppress

from gridquorum.client import Reader, ReadError, Verifier
from gridquorum.config.genesis_file import read_genesis_file
from gridquorum.config.key_files import read_key_file
from tests.deployment.processes import TIMEOUT_S

POLL_PERIOD_S = 0.1


def create_reader(root, key_name):
    return Reader(Verifier(read_genesis_file(root / "genesis.json")), read_key_file(root / key_name))


async def read_blocks(reader, min_height):
    """Return all blocks, once a validator has `min_height`."""
    async with asyncio.timeout(TIMEOUT_S):
        while max(await read_heights(reader), default=0) < min_height:
            await asyncio.sleep(POLL_PERIOD_S)
    heights = range(1, (await reader.read_header()).height + 1)
    return [(await reader.read_block(height)).value for height in heights]


async def read_heights(reader):
    """Return the height of each validator that answers."""
    heights = []
    for validator in range(len(reader.members.validators)):
        with suppress(ReadError):
            heights.append((await reader.read_header(validator=validator)).height)
    return heights


def wait_for_replicas(root):
    """Wait until each validator that answers has the highest block that any has now."""

    async def poll_heights():
        with closing(create_reader(root, "feeder/owner.key")) as reader:
            async with asyncio.timeout(TIMEOUT_S):
                min_height = max(await read_heights(reader))
                while min(await read_heights(reader)) < min_height:
                    await asyncio.sleep(POLL_PERIOD_S)

    asyncio.run(poll_heights())

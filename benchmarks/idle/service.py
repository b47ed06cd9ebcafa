"""`python service.py ADDRESS OFFSET_MS ARGUMENT...` runs gridquorum with its own source address.

Its wall clock is ahead by OFFSET_MS.
"""

import asyncio
import sys
import time

from gridquorum.cli.main import app
from gridquorum.config.process_settings import prepare_environment


def shift_clock(offset_ms):
    get_true_time_ns = time.time_ns
    time.time_ns = lambda: get_true_time_ns() + 1_000_000 * offset_ms


def bind_source_address(source_address):
    from gridquorum.network import tcp

    async def connect_address(address, port):
        loop = asyncio.get_running_loop()
        start_s = loop.time()
        transport, _ = await loop.create_connection(
            asyncio.Protocol, address, port, local_addr=(source_address, 0)
        )
        return transport, loop.time() - start_s

    tcp._connect_address = connect_address


if __name__ == "__main__":
    prepare_environment()
    bind_source_address(sys.argv.pop(1))
    shift_clock(int(sys.argv.pop(1)))
    app()

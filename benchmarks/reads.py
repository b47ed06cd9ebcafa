"""Times verified reads from the validators of a simulation or a soak that is running.

Run it from the repository's root: python -m benchmarks.reads OUTPUT
"""

import asyncio
import random
import time
from contextlib import ExitStack, closing
from pathlib import Path

import typer
import uvloop

from benchmarks.waits import format_distribution
from gridquorum.client import Reader, Verifier
from gridquorum.config.genesis_file import GENESIS_FILE_NAME, read_genesis_file
from gridquorum.config.key_files import read_key_file
from gridquorum.simulation.launcher import output

BURST_COUNT = 3
RANDOM_READ_COUNT = 100


async def time_read(read):
    start_s = time.perf_counter()
    await read
    return 1000 * (time.perf_counter() - start_s)


async def time_reads(directory):
    genesis = read_genesis_file(directory / GENESIS_FILE_NAME, None)
    verifier = Verifier(genesis)
    paths = [output.get_site_key_path(directory, i, card.site_id) for i, card in enumerate(genesis.sites)]
    paths.append(directory / output.KEYS / output.AUDITOR_KEY_FILE_NAME)
    with ExitStack() as stack:
        *sites, auditor = (stack.enter_context(closing(Reader(verifier, read_key_file(p)))) for p in paths)
        # The first burst also connects. One process verifies every answer, which the times include.
        for _ in range(BURST_COUNT):
            start_cpu_s = time.process_time()
            durations_ms = await asyncio.gather(*(time_read(site.read_schedule()) for site in sites))
            cpu_ms = 1000 * (time.process_time() - start_cpu_s)
            print(f"Every site reads the schedule: {format_distribution(durations_ms, ' ms', 0)}")
            print(f"  of which the clients' own CPU time: {cpu_ms:.0f} ms")
        height = (await auditor.read_header()).height
        for read in (auditor.read_header, auditor.read_schedule, auditor.read_block):
            heights = random.choices(range(1, height + 1), k=RANDOM_READ_COUNT)
            durations_ms = [await time_read(read(item)) for item in heights]
            print(f"{read.__name__} below height {height:,}: {format_distribution(durations_ms, ' ms', 1)}")


def run_benchmark(directory: Path):
    uvloop.run(time_reads(directory))


if __name__ == "__main__":
    typer.run(run_benchmark)

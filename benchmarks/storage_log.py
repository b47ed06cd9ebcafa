"""Times a round's writes with many validators on one disk, for each way of writing the body."""

import argparse
import multiprocessing
import os
import statistics
import tempfile
import time
from pathlib import Path

from gridquorum.protocol.blocks import Batch, Block, Context, FinalizedBlock, Header
from gridquorum.protocol.votes import Certificate, Statement, Vote, VoteKind
from gridquorum.storage.disk import FileDisk
from gridquorum.storage.log import SPARE_NAMES
from gridquorum.storage.store import Store

DIGEST = bytes(32)
EXECUTION_SECONDS = 0.004
VOTE_EXCHANGE_SECONDS = 0.003
VARIANTS = ("unstaged", "staged", "unstaged, recycled", "staged, recycled")


def run_validator(directory, variant, round_count, barrier, results):
    disk = FileDisk(directory)
    if "recycled" in variant:
        for name in SPARE_NAMES[:2]:
            disk.write(name, 0, bytes(round_count * 400_000))
            disk.sync(name)
    store = Store.create(disk, DIGEST)
    batches = tuple(Batch(relay, 0, tuple(os.urandom(880) for _ in range(13))) for relay in range(31))
    timings = []
    for height in range(1, round_count + 1):
        context = Context(0, height, height, height - 1, DIGEST, 0, True)
        block = Block(Header(context, DIGEST, DIGEST, DIGEST, False, (), os.urandom(2400)), batches)
        vote = Vote(Statement(VoteKind.NOTARIZE, 0, height, DIGEST), 0, bytes(64))
        certificate = Certificate(vote.statement, tuple(range(21)), (bytes(64),) * 21)
        barrier.wait()
        times = [time.perf_counter()]
        if variant.startswith("staged"):
            store.stage_batches(batches)()
        times.append(time.perf_counter())
        for record, pause_seconds in ((block, EXECUTION_SECONDS), (certificate, VOTE_EXCHANGE_SECONDS)):
            time.sleep(pause_seconds)
            times.append(time.perf_counter())
            store.append(record)
            store.append(vote)
            store.sync()
            times.append(time.perf_counter())
        times.append(time.perf_counter())
        store.commit(FinalizedBlock(block, (), certificate))
        times.append(time.perf_counter())
        timings.append([1000 * (end - start) for start, end in zip(times[::2], times[1::2], strict=True)])
    results.put(timings)


def measure_variant(variant, arguments):
    barrier, results = multiprocessing.Barrier(arguments.validators), multiprocessing.Queue()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        processes = [
            multiprocessing.Process(
                target=run_validator,
                args=(Path(directory, str(index)), variant, arguments.rounds, barrier, results),
            )
            for index in range(arguments.validators)
        ]
        for process in processes:
            process.start()
        timings = [row for _ in processes for row in results.get()]
        for process in processes:
            process.join()
    columns = [*zip(*timings, strict=True), [sum(row) for row in timings]]
    print(f"{variant:20}", *(f"{statistics.median(column):9.2f}" for column in columns), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--validators", type=int, default=31)
    parser.add_argument("--rounds", type=int, default=20)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--directory", help="on the disk to measure; the default is the temporary directory")
    arguments = parser.parse_args()
    print(
        f"{'median ms':20}", *(f"{name:>9}" for name in ("stage", "notarize", "finalize", "commit", "total"))
    )
    for variant in VARIANTS * arguments.repeats:
        measure_variant(variant, arguments)

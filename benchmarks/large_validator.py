"""Times one validator's largest tasks, and the longest time for which each blocks its event loop.

    python -m benchmarks.large_validator [--sites 40000] [--workers 0 1 3]

The validator is a real process without peers. Its tasks are a minute's readings from the 30 other relays, and
the signature checks of a full round. With 0 workers everything runs on the event loop.
"""

import argparse
import asyncio
import tempfile
import time
from pathlib import Path
from unittest import mock

import numpy as np
import uvloop

from gridquorum.network import SystemClock
from gridquorum.protocol.blocks import MAX_BATCH_ENTRY_COUNT, Batch
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.entry_table import EntryTable
from gridquorum.protocol.payloads import Bid, Reading
from gridquorum.validator.effects import JobKind
from gridquorum.validator.hosting import process as hosting
from gridquorum.validator.messages import BatchMessage
from tests.simulator.cluster import Settings
from tests.simulator.district import START_TIME_MS, create_genesis, get_key

VALIDATOR_COUNT = 31
POLL_S = 0.001


def create_reading_frames(genesis):
    """Return each frame with its relay."""
    reading, frames = Reading(1, START_TIME_MS, (1, 0, 0, 0), bytes(32)), []
    sites = range(len(genesis.sites))
    entries = [sign_entry(reading, get_key("meter", site), genesis.fingerprint).data for site in sites]
    for sequence, start in enumerate(sites[::MAX_BATCH_ENTRY_COUNT]):
        relay = 1 + sequence % (VALIDATOR_COUNT - 1)
        batch = Batch(relay, sequence, tuple(entries[start : start + MAX_BATCH_ENTRY_COUNT]))
        frames.append((relay, encode(BatchMessage(batch))))
    return frames


async def measure_task(start_task, is_done):
    """Return the task's duration and the loop's longest stall, in ms."""
    start_s = previous_s = time.monotonic()
    stall_s = 0.0
    start_task()
    while True:
        await asyncio.sleep(POLL_S)
        stall_s, previous_s = max(stall_s, time.monotonic() - previous_s), time.monotonic()
        if is_done():
            return 1000 * (previous_s - start_s), 1000 * stall_s


async def measure_validator(genesis, frames, bids, directory):
    hosting.initialize_data_directory(genesis, directory)
    keys = get_key("validator", 0), get_key("tls", 0)
    process = hosting.ValidatorProcess(genesis, 0, *keys, directory, SystemClock(), "127.0.0.1")
    process._address = ("127.0.0.1", 0)
    node, results, task = process.node, [], asyncio.create_task(process.run())
    await process.is_listening.wait()

    def receive_readings():
        for relay, frame in frames:
            process.receive_from_peer(relay, frame)
        process._stepper.queue_step()

    def check_bids():
        node._outbox.start_job(
            JobKind.EXECUTION,
            lambda: node._signatures.check_signatures(bids, np.arange(len(bids))),
            results.extend,
        )
        process._stepper.queue_step()

    readings_ms = await measure_task(
        receive_readings, lambda: len(node.dissemination.pool.batches) == len(frames)
    )
    bids_ms = await measure_task(check_bids, lambda: results)
    if not (all(results) and all(item.is_authentic for item in node.dissemination.pool.batches.values())):
        raise RuntimeError("a valid signature was refused")
    task.cancel()
    await asyncio.wait([task])
    return *readings_ms, *bids_ms


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--sites", type=int, default=40_000)
    parser.add_argument("--workers", type=int, nargs="+", default=[0, 1, 3])
    options = parser.parse_args()
    genesis = create_genesis(Settings(validator_count=VALIDATOR_COUNT, site_count=options.sites))
    frames = create_reading_frames(genesis)
    bids = EntryTable.from_entries(
        sign_entry(Bid(site, 1, 1, bytes(768)), get_key("site", site), genesis.fingerprint)
        for site in range(options.sites)
    )
    print("workers  ms: readings  longest stall   accepted bids  longest stall")
    for count in options.workers:
        with (
            tempfile.TemporaryDirectory() as directory,
            mock.patch.object(hosting, "choose_worker_count", return_value=count),
        ):
            times_ms = uvloop.run(measure_validator(genesis, frames, bids, Path(directory)))
        print(f"{count:7}", *(f"{time_ms:14.0f}" for time_ms in times_ms), flush=True)


if __name__ == "__main__":
    main()

"""Measures the archive's size and speed on the bids of real solves, with synthetic readings between them.

OPENBLAS_NUM_THREADS=1 python -m benchmarks.storage_archive SCENARIO_DIRECTORY [--solves 5]

Keys, signatures and digests are random bytes, which compress as badly as real ones.
"""

import argparse
import random
import statistics
import tempfile
import time
from pathlib import Path

from benchmarks.rounds import Driver, load_district
from gridquorum.protocol.blocks import Batch, Block, Context, FinalizedBlock, Header
from gridquorum.protocol.encoding import encode, encode_vector32, encode_vector64
from gridquorum.protocol.payloads import Bid, Reading
from gridquorum.protocol.votes import Certificate, Statement, VoteKind
from gridquorum.storage.disk import FileDisk
from gridquorum.storage.inspection import measure_disk_usage
from gridquorum.storage.store import Store, StoreLimits

DISTRICT = bytes(32)
RELAY_COUNT = 31
SOLVES_PER_DAY = 96
IDLE_BLOCKS_PER_SOLVE = 450
READINGS_PER_IDLE_BLOCK = 15


class RecordingDriver(Driver):
    def run_step(self, step):
        self.answers = [[] for _ in self.planners]
        return super().run_step(step)

    def solve_step(self, site, reference_w, step_w, prices):
        plan = super().solve_step(site, reference_w, step_w, prices)
        self.answers[site].append((encode_vector32(plan.power_w), encode_vector64(prices)))
        return plan


def record_solves(scenario_directory, solve_count):
    """For each warm solve and site, the vector and the prices of each round."""
    driver, solves = RecordingDriver(*load_district(scenario_directory)), []
    for step in "c" + "r" * solve_count:
        driver.run_step(step)
        solves.append(driver.answers)
    return solves[1:]


def build_blocks(solves):
    rng, blocks = random.Random(0), []
    site_count = len(solves[0])
    keys = [rng.randbytes(32) for _ in range(2 * site_count)]

    def add_block(payloads, prices, documents=()):
        height, by_relay = len(blocks) + 1, {}
        for signer, payload in payloads:
            entry = keys[signer] + rng.randbytes(64) + encode(payload)
            by_relay.setdefault(signer % RELAY_COUNT, []).append(entry)
        batches = tuple(Batch(relay, height, tuple(entries)) for relay, entries in by_relay.items())
        context = Context(0, height, height, height - 1, rng.randbytes(32), 2000 * height, False)
        header = Header(context, *(rng.randbytes(32) for _ in range(3)), False, (), prices)
        signers = tuple(sorted(rng.sample(range(RELAY_COUNT), 21)))
        statement = Statement(VoteKind.FINALIZE, 0, height, header.digest)
        certificate = Certificate(statement, signers, tuple(rng.randbytes(64) for _ in signers))
        blocks.append(FinalizedBlock(Block(header, batches), documents, certificate))

    def create_reading(index):
        registers_wh = (rng.randrange(1 << 30), 0, rng.randrange(1 << 30), 0)
        reading = Reading(
            index // site_count, 1_800_000_000_000 + 133 * index, registers_wh, rng.randbytes(32)
        )
        return site_count + index % site_count, reading

    for solve, sites in enumerate(solves):
        for number, answers in enumerate(zip(*sites, strict=True), 1):
            bids = [(site, Bid(site, solve, number, vector)) for site, (vector, _) in enumerate(answers)]
            prices = answers[0][1]
            add_block(bids, prices)
        add_block([], prices, (tuple(vector for vector, _ in answers),))
        for _ in range(IDLE_BLOCKS_PER_SOLVE):
            first_index = len(blocks) * READINGS_PER_IDLE_BLOCK
            add_block(map(create_reading, range(first_index, first_index + READINGS_PER_IDLE_BLOCK)), prices)
    return blocks


def time_call_ms(function, *arguments):
    start = time.perf_counter()
    return function(*arguments), 1000 * (time.perf_counter() - start)


def measure_archive(blocks, solve_count, directory):
    disk = FileDisk(directory)
    store = Store.create(disk, DISTRICT, StoreLimits(archive_block_count=len(blocks)))
    for finalized in blocks:
        store.commit(finalized)
    store.sync()
    store, open_ms = time_call_ms(Store.open, disk, DISTRICT)
    log_bytes = measure_disk_usage(disk).working_bytes
    # Sealing waits for some later blocks.
    while (job := store.take_maintenance_job()) is None:
        context = Context(0, store.height + 1, store.height + 1, 0, DISTRICT, 0, False)
        header = Header(context, DISTRICT, DISTRICT, DISTRICT, False, (), b"")
        store.commit(FinalizedBlock(Block(header, ()), (), None))
    _, seal_ms = time_call_ms(job.run)
    store.finish_maintenance_job(job)
    stored, scan_ms = time_call_ms(list, map(store.read_block, range(1, len(blocks) + 1)))
    if stored != blocks:
        raise SystemExit("the archive changed a block")
    daily_mb = SOLVES_PER_DAY / solve_count / 1e6
    archive_bytes = measure_disk_usage(disk).archive_bytes
    print(f"MB a day: {log_bytes * daily_mb:.0f} in the log, {archive_bytes * daily_mb:.0f} in the archive")
    print(f"ms per solve: open {open_ms / solve_count:.0f}, seal {seal_ms / solve_count:.0f}", end=", ")
    print(f"read all {scan_ms / solve_count:.0f}")
    heights = random.Random(0).choices(range(1, len(blocks) + 1), k=100)
    for read in (store.read_proof, store.read_documents, store.read_block):
        times_ms = [time_call_ms(read, height)[1] for height in heights]
        print(f"{read.__name__} ms: median {statistics.median(times_ms):.1f}, worst {max(times_ms):.1f}")
    disk.close()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario_directory", type=Path)
    parser.add_argument("--solves", type=int, default=5)
    options = parser.parse_args()
    solves = record_solves(options.scenario_directory, options.solves)
    print("rounds per solve:", *(len(sites[0]) for sites in solves))
    with tempfile.TemporaryDirectory() as directory:
        measure_archive(build_blocks(solves), options.solves, Path(directory))

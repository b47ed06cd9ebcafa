"""A real ledger of a small district, with certificates, and data directories that hold it."""

import tempfile
from functools import cache
from pathlib import Path
from typing import NamedTuple

from msgspec import structs

from gridquorum import market
from gridquorum.protocol.blocks import MAX_BATCH_ENTRY_COUNT, Batch, Context, FinalizedBlock
from gridquorum.protocol.cases import Dispute, Ruling, Verdict
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.payloads import Bid, Reading
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.protocol.votes import Certificate, Committee, Statement, VoteKind
from gridquorum.simulation.in_process import InProcessDistrict
from gridquorum.storage.disk import FileDisk
from gridquorum.storage.store import Store, StoreLimits
from gridquorum.validator.execution import execute_batches, execute_genesis
from tests.scenario.builders import BATTERY, START, build_document, build_load, build_rows, build_scenario

GRID, PLANT, OFFICE = range(3)
MINUTE_COUNT = 80
READING_PERIOD_MS = 300_000
LIMITS = StoreLimits(log_segment_bytes=100_000, archive_block_count=32)


class Ledger(NamedTuple):
    district: object
    # Index 0 has height 1. Every fifth block is finalized through its child.
    blocks: list
    # Encoded states by height.
    snapshots: dict

    @property
    def genesis(self):
        return self.district.genesis

    def find_height(self, condition):
        return next(height for height, stored in enumerate(self.blocks, 1) if condition(stored))


class ScriptedDistrict(InProcessDistrict):
    """The plant exceeds its schedule, its meter is offline from minute 22 to 52, and it bids out of bounds.

    The office signs a reading itself, and disputes the flag; the validators' owners dismiss it.
    """

    def __init__(self, scenario):
        self.inputs, self._delayed = [], []
        parameters = MarketParameters(checkpoint_block_count=48)
        super().__init__(scenario, parameters, READING_PERIOD_MS, lambda block, _: self.inputs.append(block))

    def run_script(self):
        keys = self.district.keys
        self.run_until(10)
        self.submit(self._sign(Reading(1, self.time_ms, (0, 0, 0, 0), bytes(32)), keys.sites[OFFICE].bidding))
        self.run_until(20)
        self.submit(self._sign(Dispute(1, "=a test of our software"), keys.sites[OFFICE].owner))
        self.run_until(35)
        for validator in keys.validators[:3]:
            self.submit(self._sign(Ruling(1, 1, Verdict.DISMISSED), validator.owner))
        self.run_until(MINUTE_COUNT)

    def _commit(self, entries):
        keys, open_round = self.district.keys.sites[PLANT], market.get_open_round(self.state)
        if open_round and open_round[:2] == (1, 3):
            entries = [entry for entry in entries if entry.public_key != keys.bidding.public_key]
            entries.append(self._sign(Bid(PLANT, 1, 3, b"\x00\x00\x00\x7f" * 192), keys.bidding))
        minute = (self.time_ms - self.district.genesis.first_interval * INTERVAL_MS) / 60_000
        if 22 <= minute < 52:
            self._delayed += [entry for entry in entries if entry.public_key == keys.meter.public_key]
            entries = [entry for entry in entries if entry not in self._delayed]
        else:
            entries, self._delayed = self._delayed + entries, []
        super()._commit(entries)

    def _sign(self, payload, key):
        return sign_entry(payload, key, self.district.genesis.fingerprint)


def create_scenario(directory):
    document = build_document([build_load(100, profile="base_load"), BATTERY])
    office = {**document["sites"][PLANT], "id": "office", "devices": [build_load(40)]}
    document["sites"].append(office)
    step = {"type": "load_step", "at_minute": 5, "sites": ["plant"], "market": "electricity", "delta_kw": 30}
    document |= {"events": [step], "forecast_error_fraction": 0.02, "meter_error_fraction": 0.005}
    rows = build_rows(START, 2 * 96)
    for index, row in enumerate(rows[1:]):
        row[2] = f"{0.1 + index % 7 / 50:.4f}"
    return build_scenario(directory, document, rows)


def certify(district, header):
    committee, signers = Committee.from_genesis(district.genesis), (0, 1, 2)
    statement = Statement(VoteKind.FINALIZE, 0, header.context.view, header.digest)
    votes = [committee.sign_vote(statement, i, district.keys.validators[i].signing) for i in signers]
    return Certificate(statement, signers, tuple(vote.signature for vote in votes))


def seal_blocks(district, contents):
    """Execute and certify a time, a `closes_round` and batches for each height."""
    parent = execute_genesis(district.genesis)
    blocks, snapshots = [], {}
    for height, (time_ms, closes_round, batches) in enumerate(contents, 1):
        context = Context(0, height, height, height - 1, parent.header.digest, time_ms, closes_round)
        parent = execute_batches(parent.state, context, batches)
        certificate = certify(district, parent.header) if height % 5 or height == len(contents) else None
        documents = tuple(document.leaves for document in parent.documents)
        blocks.append(FinalizedBlock(parent.block, documents, certificate))
        if parent.header.is_checkpoint:
            snapshots[height] = market.encode_state(parent.state)
    return Ledger(district, blocks, snapshots)


def list_contents(blocks):
    contexts = (stored.block.header.context for stored in blocks)
    return [(c.time_ms, c.closes_round, s.block.batches) for c, s in zip(contexts, blocks, strict=True)]


@cache
def get_ledger():
    with tempfile.TemporaryDirectory() as directory:
        run = ScriptedDistrict(create_scenario(Path(directory)))
    run.run_script()
    return seal_run(run, run.inputs)


def seal_run(run, inputs):
    """`inputs` are those of all blocks of the in-process `run`."""
    contents = []
    for block in inputs:
        entry_bytes = tuple(entry.data for entry in block.entries)
        batches = tuple(
            Batch(block.height % 4, block.height, entry_bytes[start : start + MAX_BATCH_ENTRY_COUNT])
            for start in range(0, len(entry_bytes), MAX_BATCH_ENTRY_COUNT)
        )
        contents.append((block.time_ms, block.closes_round, batches))
    ledger = seal_blocks(run.district, contents)
    assert ledger.blocks[-1].block.header.state_root == run.state.root
    return ledger


def write_copy(directory, ledger):
    """Write through the store, so that altered values have valid checksums."""
    disk = FileDisk(directory)
    store = Store.create(disk, ledger.genesis.fingerprint, LIMITS)
    for height, stored in enumerate(ledger.blocks, 1):
        store.commit(stored)
        if height in ledger.snapshots:
            store.save_snapshot(height, ledger.snapshots[height])
        while job := store.take_maintenance_job():
            job.run()
            store.finish_maintenance_job(job)
    store.sync()
    disk.close()
    return directory


def alter(value, path, change):
    """Return `value` with `change` applied at a path of field names and indexes."""
    if not path:
        return change(value)
    key, *rest = path
    if isinstance(key, str):
        return structs.replace(value, **{key: alter(getattr(value, key), rest, change)})
    return type(value)(alter(item, rest, change) if i == key else item for i, item in enumerate(value))


def change_value(value):
    if isinstance(value, bytes):
        return value[:-1] + bytes([value[-1] ^ 1])
    return not value if isinstance(value, bool) else value + 1

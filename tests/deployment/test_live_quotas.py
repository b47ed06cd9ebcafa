"""A faulty leader and a hostile member pad the blocks of real processes, while honest members submit."""

import asyncio
import os
import sys
from collections import Counter
from contextlib import ExitStack, closing

import pytest

from gridquorum.client import Client, Verifier
from gridquorum.config.genesis_file import read_genesis_file
from gridquorum.config.key_files import read_key_file
from gridquorum.market.membership.quotas import SIGNER_LIMITS, QuotaKind, compute_shared_limits
from gridquorum.protocol.cases import Dispute
from gridquorum.protocol.entries import MAX_ENTRY_SIZE
from gridquorum.validator.execution import execute_genesis, reexecute_block
from tests.deployment import founders
from tests.deployment.disk_filler import sign_large_entry
from tests.deployment.founders import run_command
from tests.deployment.processes import TIMEOUT_S, Service, wait_until
from tests.deployment.replicas import create_reader, read_blocks

HOSTILE_KEY, HONEST_KEY = "cold-store/owner.key", "feeder/owner.key"
# The validator's and the member's shares of it are each 2.8 times their quota's burst.
FLOOD_BYTES = int(os.environ.get("GRIDQUORUM_FLOOD_MB", "7")) << 20


class DiskFiller(Service):
    def __init__(self, root):
        super().__init__("validator", root / "validator-0")
        self._command = [
            sys.executable,
            "-m",
            "tests.deployment.disk_filler",
            self.config,
            root / HOSTILE_KEY,
        ]

    def wait_for_flood(self, min_bytes):
        while (proposed_bytes := self._get_proposed_bytes()) < min_bytes:
            wait_until(lambda: self._get_proposed_bytes() > proposed_bytes)

    def _get_proposed_bytes(self):
        assert self.process.poll() is None
        return max(map(int, filter(str.isdigit, self._log_path.read_text().split("\n"))), default=0)


async def submit_during_flood(root, filler):
    """Return the honest entries with their receipts, and all blocks."""
    genesis, key = read_genesis_file(root / "genesis.json"), read_key_file(root / HONEST_KEY)
    receipts = []
    with closing(Client(Verifier(genesis), key, first_validator=1)) as client:
        for sequence, min_bytes in enumerate((0, FLOOD_BYTES // 2, FLOOD_BYTES), start=1):
            await asyncio.to_thread(filler.wait_for_flood, min_bytes)
            entry = sign_large_entry(key, sequence, genesis.fingerprint)
            receipts.append((entry, await asyncio.wait_for(client.submit(entry), TIMEOUT_S)))
    with closing(create_reader(root, "auditor/auditor.key")) as reader:
        return receipts, await read_blocks(reader, receipts[-1][1].height)


def compute_max_bytes(limits, blocks):
    elapsed_s = (blocks[-1].header.context.time_ms - blocks[0].header.context.time_ms) / 1000
    return limits.burst_bytes + limits.bytes_per_second * elapsed_s + MAX_ENTRY_SIZE


@pytest.mark.district
def test_flood_stays_within_its_signers_quotas_and_uses_no_other(tmp_path):
    founders.create_cards(root := tmp_path, parameters="min_round_count = 40\n")
    founders.create_genesis(root)
    validators = [
        DiskFiller(root),
        *(Service("validator", root / f"validator-{index}") for index in (1, 2, 3)),
    ]
    grid = Service("site", root / "grid")
    with ExitStack() as stack:
        for service in (*validators, grid):
            stack.callback(service.kill)
            run_command(service.config.stem, "init", service.config)
            service.start()
        receipts, blocks = asyncio.run(submit_during_flood(root, validators[0]))

    genesis = read_genesis_file(root / "genesis.json")
    fresh_bytes, stale_bytes, digests = Counter(), 0, set()
    for entry in (entry for block in blocks for entry in block.entries if isinstance(entry.payload, Dispute)):
        if entry.digest in digests or not entry.is_signature_valid(genesis.fingerprint):
            stale_bytes += len(entry.data)
        else:
            fresh_bytes[entry.public_key] += len(entry.data)
        digests.add(entry.digest)
    honest_key, hostile_key = (read_key_file(root / name).public_key for name in (HONEST_KEY, HOSTILE_KEY))
    assert fresh_bytes.keys() == {honest_key, hostile_key, genesis.validators[0].signing_key}
    assert fresh_bytes[hostile_key] >= SIGNER_LIMITS.burst_bytes
    assert max(fresh_bytes.values()) <= compute_max_bytes(SIGNER_LIMITS, blocks)
    assert 0 < stale_bytes <= compute_max_bytes(compute_shared_limits(len(genesis.sites)), blocks)

    for entry, receipt in receipts:
        assert blocks[receipt.height - 1].entries[receipt.entry_index] == entry
    executed = execute_genesis(genesis)
    for block in blocks:
        executed = reexecute_block(executed.state, block)
        assert executed.block == block
    full_ms = executed.state.membership.quotas.full_times_ms[QuotaKind.SIGNER.value + honest_key]
    used_bytes = (full_ms - executed.context.time_ms) * SIGNER_LIMITS.bytes_per_second / 1000
    assert used_bytes <= sum(len(entry.data) for entry, _ in receipts)

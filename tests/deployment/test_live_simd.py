"""Real validators with and without the extra `simd` keep one ledger, which libsodium alone reproduces."""

import asyncio
import sys
from contextlib import ExitStack, closing

import pytest

from gridquorum.config.genesis_file import read_genesis_file
from gridquorum.protocol.cases import Dispute
from gridquorum.protocol.payloads import Bid
from gridquorum.validator.execution import execute_genesis, reexecute_block
from gridquorum.validator.hosting.lane_library import SWITCH_VARIABLE, has_ifma
from tests.deployment import founders
from tests.deployment.founders import run_command
from tests.deployment.processes import TIMEOUT_S, Service
from tests.deployment.replicas import POLL_PERIOD_S, create_reader, read_blocks, wait_for_replicas

# With the crafter, the validators that use lanes are a quorum.
HONEST_SWITCHES = ("1", "1", "0")
MIN_COUNTS = {Bid: 20, Dispute: 9}


def count_entries(blocks, payload_type):
    return sum(isinstance(entry.payload, payload_type) for block in blocks for entry in block.entries)


async def wait_for_entries(root):
    with closing(create_reader(root, "auditor/auditor.key")) as reader:
        async with asyncio.timeout(TIMEOUT_S):
            blocks = await read_blocks(reader, 1)
            while any(count_entries(blocks, kind) < count for kind, count in MIN_COUNTS.items()):
                await asyncio.sleep(POLL_PERIOD_S)
                blocks = await read_blocks(reader, len(blocks) + 1)
        return blocks


async def read_headers(root, height):
    with closing(create_reader(root, "auditor/auditor.key")) as reader:
        return [
            (await reader.read_header(height, validator=index)).value for index in range(len(HONEST_SWITCHES))
        ]


@pytest.mark.district
@pytest.mark.skipif(not has_ifma(), reason="the processor lacks AVX-512 IFMA")
def test_mixed_committee_commits_no_signature_that_libsodium_refuses(tmp_path, monkeypatch):
    founders.create_cards(root := tmp_path, parameters="min_round_count = 20\n")
    founders.create_genesis(root)
    validators = [Service("validator", root / f"validator-{index}") for index in range(4)]
    validators[3]._command = [
        sys.executable,
        "-m",
        "tests.deployment.signature_crafter",
        validators[3].config,
    ]
    with ExitStack() as stack:
        for service, switch in zip(
            (*validators, Service("site", root / "grid")), (*HONEST_SWITCHES, "1", "1"), strict=True
        ):
            monkeypatch.setenv(SWITCH_VARIABLE, switch)
            stack.callback(service.kill)
            run_command(service.config.stem, "init", service.config)
            service.start()
        blocks = asyncio.run(wait_for_entries(root))
        wait_for_replicas(root)
        assert asyncio.run(read_headers(root, len(blocks))) == [blocks[-1].header] * len(HONEST_SWITCHES)

    for service, switch in zip(validators, HONEST_SWITCHES, strict=False):
        assert any("eight lanes" in line["message"] for line in service.read_log()) == (switch == "1")
    genesis = read_genesis_file(root / "genesis.json")
    executed = execute_genesis(genesis)
    for block in blocks:
        assert all(entry.is_signature_valid(genesis.fingerprint) for entry in block.entries)
        executed = reexecute_block(executed.state, block)
        assert executed.block == block

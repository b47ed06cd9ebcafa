"""A replica beside real validators and agents, in one event loop."""

import asyncio
import shutil
from collections import Counter
from contextlib import asynccontextmanager, closing

import pytest
from msgspec.structs import replace

from gridquorum.client import ReadError, ReplicaReader, Verifier
from gridquorum.client.reader import READ_LIMITS, ReadSession
from gridquorum.client.verifying_reader import REPLICA
from gridquorum.config.client_config import Credentials
from gridquorum.config.genesis_file import format_fingerprint, read_genesis_file
from gridquorum.config.key_files import read_key_file
from gridquorum.network import HandshakeError, connect
from gridquorum.protocol.client_messages import Query
from gridquorum.protocol.genesis import ValidatorCard
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.replica import read_server
from gridquorum.replica.service import run_replica
from gridquorum.validator import clients
from tests.deployment.founders import run_command
from tests.fixtures.district import RunningDistrict, load_credentials
from tests.fixtures.generate import FOUNDER_NAMES, admit_bakery, found_district, replace_validator
from tests.network.support import wait_until


@asynccontextmanager
async def start_replica(root, name="replica", key=None):
    """Yield its ledger and its port."""
    credentials, started = load_credentials(root / "auditor/auditor.toml"), asyncio.Future()
    credentials = Credentials(credentials.genesis, key or credentials.key)
    service = run_replica(
        credentials, root / name, ("127.0.0.1", 0), lambda *items: started.set_result(items)
    )
    async with asyncio.TaskGroup() as tasks:
        task = tasks.create_task(service)
        yield await started
        task.cancel()


async def wait_for_catch_up(district, ledger):
    height = district.validators["validator-0"].node.chain.height
    await district.wait_until(lambda: ledger.chain.height >= height)


def create_reader(root, key_name, port):
    genesis = load_credentials(root / "auditor/auditor.toml").genesis
    return closing(ReplicaReader(Verifier(genesis), read_key_file(root / key_name), ("127.0.0.1", port)))


async def check_statement(root, port, past_queries):
    arguments = ("statement", root / "genesis.json", "--key", root / "cold-store/owner.key")
    expected = await asyncio.to_thread(run_command, *arguments)
    assert past_queries[Query.OWN_BILL] and past_queries[Query.OWN_ENTRIES] and "cold-store," in expected
    past_queries.clear()
    actual = await asyncio.to_thread(run_command, *arguments, "--replica", f"127.0.0.1:{port}")
    assert [line for line in actual.splitlines() if line.startswith("cold-store,")] == [
        line for line in expected.splitlines() if line.startswith("cold-store,")
    ]
    assert not (
        past_queries[Query.OWN_BILL] or past_queries[Query.OWN_ENTRIES] or past_queries[Query.OWN_ROW]
    )


async def check_answers(root, port, height, monkeypatch):
    with create_reader(root, "cold-store/owner.key", port) as reader:
        assert (await reader.read_header()).validator != REPLICA
        assert (await reader.read_own_row(height)).validator == REPLICA
        with pytest.raises(ReadError, match="the replica: 'only validators and auditors may read blocks'"):
            await reader.read_block(height)
        with pytest.raises(ReadError, match=r"the replica: .* is not finalized here yet"):
            await reader.read_header(1 << 40)
        expected = await reader.read_own_bill(height)
        assert expected.validator == REPLICA

        def answer_with_earlier_bill(read, *arguments):
            answer, earlier_height = answer_read(read, *arguments), expected.value[0].previous_height
            return replace(
                answer, own_leaves=answer_read(replace(read, height=earlier_height), *arguments).own_leaves
            )

        answer_read = read_server.answer_read
        with monkeypatch.context() as patch:
            patch.setattr(read_server, "answer_read", answer_with_earlier_bill)
            for _ in range(2):
                result = await reader.read_own_bill(height)
                assert (result.value, reader.invalid_counts) == (expected.value, {REPLICA: 1})


async def run_district(root, monkeypatch, caplog):
    past_queries, answer_read = Counter(), clients.answer_read

    def count_read(read, *arguments):
        past_queries[read.query] += read.height is not None
        return answer_read(read, *arguments)

    monkeypatch.setattr(clients, "answer_read", count_read)
    genesis = await asyncio.to_thread(found_district, root)
    async with RunningDistrict(root, (genesis.first_interval - 1) * INTERVAL_MS) as district:
        async with start_replica(root) as (ledger, port):
            for name in FOUNDER_NAMES:
                district.start_validator(name)
            district.start_site("grid")
            district.start_site("cold-store")
            await district.wait_for_bids(2)
            await wait_for_catch_up(district, ledger)
            await wait_until(lambda: ledger.store.read_snapshot())
        stopped_height = ledger.chain.height

        # It is down during a join, a handover and two bills.
        await asyncio.to_thread(admit_bakery, root)
        district.start_site("bakery")
        await asyncio.to_thread(replace_validator, root)
        district.start_validator("successor")
        for _ in range(3):
            await district.advance_interval()
            height = (await district.wait_for_bids(3)).height
        with create_reader(root, "cold-store/owner.key", port) as reader:
            assert (await reader.read_header(1)).validator != REPLICA
        assert "reading from the validators instead of the replica" in caplog.text

        async with start_replica(root) as (ledger, port):
            assert ledger.chain.height == stopped_height
            await wait_for_catch_up(district, ledger)
            await check_statement(root, port, past_queries)
            await check_answers(root, port, height, monkeypatch)
            arguments = ("replica", root / "genesis.json", "--key", root / "bakery/owner.key")
            arguments += ("--data-directory", root / "other")
            assert "needs an auditor's key" in await asyncio.to_thread(run_command, *arguments, exit_code=2)
            with create_reader(root, "bakery/owner.key", port) as reader:
                await reader.read_members()
                assert (await reader.read_own_row(height)).validator == REPLICA
            card = ValidatorCard("replica", *[genesis.auditor_keys[0]] * 3, "127.0.0.1", port)
            with pytest.raises(HandshakeError, match="is not a member's"):
                await connect(card, SigningKey.generate(), genesis.fingerprint, READ_LIMITS, ReadSession())

        shutil.copytree(root / "validator-0/data", root / "copy", ignore=shutil.ignore_patterns("*.tmp"))
        async with start_replica(root, "copy", SigningKey.generate()) as (ledger, port):
            assert ledger.chain.height >= height and ledger.store.voting_floor is None
            with create_reader(root, "cold-store/owner.key", port) as reader:
                assert (await reader.read_header(1)).validator != REPLICA
            assert "its TLS key is" in caplog.text


def test_replica_serves_history_and_cannot_mislead_a_reader(tmp_path, monkeypatch, caplog):
    asyncio.run(run_district(tmp_path, monkeypatch, caplog))
    genesis_path = tmp_path / "genesis.json"
    fingerprint = format_fingerprint(read_genesis_file(genesis_path).fingerprint)
    options = ("--genesis", genesis_path, "--fingerprint", fingerprint, "--jobs", 1)
    assert "OK: whole and right" in run_command("audit", tmp_path / "replica", *options)

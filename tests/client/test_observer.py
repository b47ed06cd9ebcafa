"""An observer and a reader among validators that are slow, or that answer with old headers."""

import asyncio
from contextlib import closing

import pytest
from msgspec import structs

from gridquorum.client import Observer, Reader, Verifier
from gridquorum.client import reader as reader_module
from gridquorum.protocol.client_messages import ReadResult
from gridquorum.protocol.errors import VerificationError
from gridquorum.protocol.proofs import Proof
from tests.client.fake_ledger import FakeCluster, create_key
from tests.network.support import run_in_loop, wait_until

KEY = create_key("auditor")


async def start_cluster(height):
    cluster = await FakeCluster.start()
    for validator in cluster.validators:
        validator.answer_read = lambda read, _: ReadResult(
            read.request_id, cluster.ledger.proofs[read.height or cluster.ledger.height]
        )
    return cluster, [cluster.ledger.finalize() for _ in range(height)]


@run_in_loop
async def test_gap_is_read_over_a_link_whose_handshake_is_slow(monkeypatch):
    connect = reader_module.connect

    async def connect_slowly(*arguments):
        await asyncio.sleep(1.2)
        return await connect(*arguments)

    monkeypatch.setattr(reader_module, "connect", connect_slowly)
    (cluster, expected), headers = await start_cluster(3), []
    with closing(Observer(Verifier(cluster.genesis), KEY, headers.append, first_height=1)):
        await wait_until(lambda: headers == expected)


@run_in_loop
async def test_slow_validator_does_not_set_the_pace_of_a_gap(monkeypatch):
    request, asked = Reader._request, []

    async def delay_first_validator(reader, validator, query, height):
        asked.append(validator)
        await asyncio.sleep(0.9 * (validator == asked[0]))
        return await request(reader, validator, query, height)

    monkeypatch.setattr(Reader, "_request", delay_first_validator)
    (cluster, expected), headers = await start_cluster(200), []
    with closing(Observer(Verifier(cluster.genesis), KEY, headers.append, first_height=1)):
        await wait_until(lambda: headers == expected)
    assert asked.count(asked[0]) < 20


@run_in_loop
async def test_gap_beyond_the_limit_is_skipped():
    (cluster, expected), headers = await start_cluster(1), []
    with closing(Observer(Verifier(cluster.genesis), KEY, headers.append, max_gap_size=2)):
        for missed_count, delivered_count in ((2, 3), (3, 1)):
            await wait_until(lambda: headers == expected)
            expected.extend([cluster.ledger.finalize() for _ in range(missed_count + 1)][-delivered_count:])
            cluster.announce()
        await wait_until(lambda: headers == expected)


@run_in_loop
async def test_header_of_height_0_has_no_proof():
    cluster, (first,) = await start_cluster(1)
    genesis_header = structs.replace(first, context=structs.replace(first.context, height=0))
    child = structs.replace(
        first, context=structs.replace(first.context, parent_digest=genesis_header.digest)
    )
    proof = Proof((genesis_header, child), cluster.ledger.create_proof(child).certificate)
    with pytest.raises(VerificationError, match="height 0"):
        Verifier(cluster.genesis).verify_proof(proof)

"""A validator cannot make a client receive or decode more than an answer to its request needs."""

import asyncio
from unittest import mock

import pytest
from msgspec import Raw

from gridquorum.client import Reader, ReadError, Verifier
from gridquorum.client.reader import MAX_BASE_ANSWER_BYTES, MAX_STATUS_BYTES
from gridquorum.protocol import client_messages as messages
from gridquorum.protocol.encoding import decode_union, encode
from gridquorum.protocol.errors import DecodeError
from gridquorum.protocol.merkle import Inclusion, Path
from tests.client.test_reads import AUDITOR_KEY, start_cluster
from tests.network.support import run_in_loop, wait_until


def repeat_item(item, count):
    return Raw(b"\xdd" + count.to_bytes(4) + encode(item) * count)


@pytest.mark.parametrize(("is_status", "size"), [(True, MAX_STATUS_BYTES), (False, MAX_BASE_ANSWER_BYTES)])
@run_in_loop
async def test_oversized_answer_is_refused_before_it_is_received(is_status, size):
    cluster = await start_cluster()
    # The validator only announces the frame.
    cluster.validators[0].handle_frame = lambda connection, _: connection._write((size + 1).to_bytes(4))
    reader = Reader(Verifier(cluster.genesis), AUDITOR_KEY)
    with pytest.raises(ReadError, match="the connection closed"):
        await (reader.read_status(0) if is_status else reader.read_header(validator=0))


@run_in_loop
async def test_unrequested_answer_closes_the_connection_but_a_late_one_does_not():
    cluster = await start_cluster()
    validator, reader = cluster.validators[0], Reader(Verifier(cluster.genesis), AUDITOR_KEY)
    late_answer = encode(messages.ReadResult(1, cluster.ledger.proofs[1]))
    # The request must have arrived before the validator answers again, or it would get two answers.
    with mock.patch.object(validator, "handle_frame") as handle_frame:
        read = asyncio.create_task(reader.read_header(validator=0))
        await wait_until(lambda: handle_frame.called)
    read.cancel()
    (connection,) = validator.connections
    connection.send(late_answer)
    assert (await reader.read_header(validator=0)).height == 3
    assert validator.connections == [connection]
    connection.send(late_answer)
    async with asyncio.timeout(5):
        await wait_until(lambda: not validator.connections)


@pytest.mark.parametrize("field", ["entries", "schedule_leaves", "roster_leaves", "receipts"])
@run_in_loop
async def test_sequence_of_millions_of_small_items_is_refused(field):
    proof, path = (await start_cluster()).ledger.proofs[1], Path(0, ())
    if field == "receipts":
        message = messages.Update(proof, None, None, repeat_item(messages.Receipt(bytes(32), path), 100_000))
    else:
        items = repeat_item(Inclusion(b"", path) if field == "entries" else b"ab", 2_000_000)
        message = messages.ReadResult(1, proof, **{field: items})
    with pytest.raises(DecodeError, match="length"):
        decode_union(encode(message), messages.ServerMessage)

import ssl
from contextlib import aclosing

import pytest
from aiohttp import web
from msgspec import structs

from gridquorum.audit.statement.collection import Collector
from gridquorum.audit.statement.table import create_statement
from gridquorum.client import ReadError, Verifier
from gridquorum.gateway.models import ProofAnswer
from gridquorum.gateway.remote_reader import RemoteReader
from gridquorum.health.certificate import ServerCertificate
from gridquorum.network.http_server import create_json_response, listen_http
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.members import Members
from tests.audit.ledgers import OFFICE, alter, change_value, get_ledger
from tests.client.fake_ledger import forge_proof
from tests.gateway.support import TOKEN, serve_recording, write_certificate
from tests.network.support import run_in_loop


def open_reader(url, token=TOKEN, tls_context=None):
    ledger = get_ledger()
    public_key = ledger.district.keys.sites[OFFICE].owner.public_key
    return aclosing(RemoteReader(Verifier(ledger.genesis), url, token, public_key, tls_context))


@run_in_loop
async def test_tls_needs_a_trusted_certificate(ledger_directory, tmp_path):
    paths, ledger = write_certificate(tmp_path), get_ledger()
    with serve_recording(ledger_directory, ledger.district.keys.auditor, ServerCertificate(*paths)) as api:
        async with open_reader(api.url, tls_context=ssl.create_default_context(cafile=paths[0])) as reader:
            assert (await reader.read_header()).height == len(ledger.blocks)
        async with open_reader(api.url) as reader:
            with pytest.raises(ReadError, match="CERTIFICATE_VERIFY_FAILED"):
                await reader.read_header()


@run_in_loop
async def test_token_may_have_the_line_end_of_its_file(site_api):
    async with open_reader(site_api.url, f"{TOKEN}\n") as reader:
        assert (await reader.read_header(7)).height == 7


@run_in_loop
async def test_remote_reader_recomputes_a_statement(site_api):
    genesis = get_ledger().genesis
    period = range(genesis.first_interval + 2, genesis.first_interval + 4)
    async with open_reader(site_api.url) as reader:
        records = await Collector(reader, Members(genesis), OFFICE, lambda _: None).collect_records(period)
        assert (await reader.read_header(7)).value == get_ledger().blocks[6].block.header
        with pytest.raises(ReadError, match="HTTP 403: only validators"):
            await reader.read_block()
    statement = create_statement(Members(genesis), OFFICE, records, period)
    assert (statement.interval_count, statement.differing_row_count) == (2, 0)
    async with open_reader(site_api.url, "wrong") as reader:
        with pytest.raises(ReadError, match="HTTP 401"):
            await reader.read_header()


@pytest.mark.parametrize(
    ("method", "forge", "message"),
    [
        (
            "read_schedule",
            lambda result: alter(result, ["schedule_leaves", 2], change_value),
            "header's root",
        ),
        (
            "read_own_bill",
            lambda result: alter(result, ["own_leaves", 1, "leaf"], change_value),
            "not leaf 3",
        ),
        (
            "read_bills_summary",
            lambda result: alter(result, ["own_leaves", 0, "leaf"], change_value),
            "not leaf 0",
        ),
        (
            "read_schedule_summary",
            lambda result: alter(result, ["own_leaves", 0, "leaf"], change_value),
            "not leaf 0",
        ),
        ("read_bills_summary", lambda result: structs.replace(result, own_leaves=()), "lacks"),
        ("read_header", lambda result: alter(result, ["proof"], forge_proof), "no valid finalization"),
        ("read_header", lambda result: "text", "Expected `array`"),
    ],
)
@run_in_loop
async def test_lying_gateway_is_detected(site_api, method, forge, message):
    async with open_reader(site_api.url) as reader:
        honest = await getattr(reader, method)()

    async def answer_falsely(request):
        return create_json_response(ProofAnswer(honest.height, encode(forge(honest.result))))

    application = web.Application()
    application.router.add_get("/v1/proof", answer_falsely)
    async with (
        listen_http(application, TOKEN, "127.0.0.1", 0, None, "port") as port,
        open_reader(f"http://127.0.0.1:{port}") as reader,
    ):
        with pytest.raises(ReadError, match=message):
            await getattr(reader, method)()


@run_in_loop
async def test_deeply_nested_answer_is_a_read_error():
    async def answer_nested(request):
        return web.Response(text='{"other":' + "[" * 100_000)

    application = web.Application()
    application.router.add_get("/v1/proof", answer_nested)
    async with (
        listen_http(application, TOKEN, "127.0.0.1", 0, None, "port") as port,
        open_reader(f"http://127.0.0.1:{port}") as reader,
    ):
        with pytest.raises(ReadError, match="without a gateway's answer"):
            await reader.read_header()

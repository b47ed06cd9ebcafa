"""Capped prices that are too many for a header reach a reader through a document."""

import pytest

from gridquorum.audit.copy_reader import CopyReader
from gridquorum.client import Verifier
from gridquorum.client.answers import verify_capped_prices
from gridquorum.gateway.documents import DocumentLoader
from gridquorum.market.settlement import capped_prices
from gridquorum.protocol.client_messages import ReadResult
from gridquorum.protocol.errors import VerificationError
from gridquorum.protocol.merkle import Document
from gridquorum.protocol.outcome import DocumentKind
from tests.audit.ledgers import write_copy
from tests.gateway.incidents import create_scarce_ledger
from tests.network.support import run_in_loop


async def load_capped_prices(directory):
    """Return the headers, and by height the gateway's capped prices of the schedule in force."""
    (directory / "ledger").mkdir(parents=True)
    ledger = create_scarce_ledger(directory / "scenario")
    copies = {0: write_copy(directory / "ledger", ledger)}
    reader = CopyReader(Verifier(ledger.genesis), ledger.district.keys.auditor, copies)
    loader, documents, prices = DocumentLoader(ledger.genesis, reader, None), None, []
    headers = [stored.block.header for stored in ledger.blocks]
    for header in headers:
        documents = await loader.load(header, documents)
        prices.append(documents.schedule and documents.schedule.capped_prices)
    return headers, prices


@run_in_loop
async def test_gateway_has_the_same_prices_from_a_document_as_from_a_header(tmp_path, monkeypatch):
    _, expected = await load_capped_prices(tmp_path / "listed")
    monkeypatch.setattr(capped_prices, "MAX_HEADER_PRICE_COUNT", 0)
    headers, prices = await load_capped_prices(tmp_path / "documented")
    assert any(expected) and prices == expected
    assert not any(header.outcome.capped_prices for header in headers)
    header = next(item for item in headers if DocumentKind.CAPPED_PRICES in item.outcome.document_kinds)
    for leaves in ((), (Document([b"\x90"]).get_inclusion(0),)):
        with pytest.raises(VerificationError):
            verify_capped_prices(header, ReadResult(0, None, own_leaves=leaves))

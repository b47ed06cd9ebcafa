import dataclasses

import pytest
from msgspec import structs

from gridquorum.client import ReadError
from gridquorum.gateway.documents import DocumentLoader
from gridquorum.protocol.client_messages import Query
from tests.audit.ledgers import get_ledger
from tests.gateway.support import PrunedReader
from tests.network.support import run_in_loop


@run_in_loop
async def test_each_schedule_and_bill_is_read_once(ledger_directory):
    reader, documents = PrunedReader(ledger_directory), None
    loader = DocumentLoader(get_ledger().genesis, reader, None)
    headers = [stored.block.header for stored in get_ledger().blocks]
    for header in headers:
        documents = await loader.load(header, documents)
    heights = [height for query, height in reader.reads if query is not Query.HEADER]
    assert heights == [header.context.height for header in headers if header.document_roots]
    assert Query.SCHEDULE not in dict(reader.reads)


@run_in_loop
async def test_totals_of_a_schedule_without_any_are_summed_from_its_rows(ledger_directory):
    class OldReader(PrunedReader):
        async def read_schedule_summary(self, height):
            result = await super().read_schedule_summary(height)
            return dataclasses.replace(result, value=structs.replace(result.value, totals=None))

    genesis, header = get_ledger().genesis, get_ledger().blocks[-1].block.header
    old, new = [
        await DocumentLoader(genesis, reader_type(ledger_directory), None).load(header, None)
        for reader_type in (OldReader, PrunedReader)
    ]
    assert old.schedule.totals == new.schedule.summary.totals is not None


@run_in_loop
async def test_missing_history_does_not_withhold_the_latest_documents(ledger_directory):
    header = get_ledger().blocks[-1].block.header
    bills, schedule = header.outcome.bills, header.outcome.schedule
    reader = PrunedReader(ledger_directory, max(bills.height, schedule.height) + 1)
    loader = DocumentLoader(get_ledger().genesis, reader, None)
    with pytest.raises(ReadError):
        await loader.load(header, None)
    reader.first_height = min(bills.height, schedule.height)
    documents = await loader.load(header, None)
    assert (documents.schedule.summary.solve, [item.height for item in documents.settled]) == (
        schedule.solve,
        [bills.height],
    )

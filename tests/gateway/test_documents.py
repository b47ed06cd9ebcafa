import pytest

from gridquorum.audit.copy_reader import CopyReader
from gridquorum.client import ReadError, Verifier
from gridquorum.gateway.documents import DocumentLoader
from gridquorum.protocol.client_messages import Query
from tests.audit.ledgers import get_ledger
from tests.network.support import run_in_loop


class PrunedReader(CopyReader):
    def __init__(self, directory, first_height=1):
        ledger = get_ledger()
        super().__init__(Verifier(ledger.genesis), ledger.district.keys.auditor, {0: directory})
        self.first_height, self.reads = first_height, []

    async def _request(self, validator, query, height):
        if height < self.first_height:
            raise ReadError("moved away")
        self.reads.append((query, height))
        return await super()._request(validator, query, height)


@run_in_loop
async def test_each_schedule_and_bill_is_read_once(ledger_directory):
    reader, documents = PrunedReader(ledger_directory), None
    loader = DocumentLoader(get_ledger().genesis, reader, None)
    headers = [stored.block.header for stored in get_ledger().blocks]
    for header in headers:
        documents = await loader.load(header, documents)
    heights = [height for query, height in reader.reads if query is not Query.HEADER]
    assert heights == [header.context.height for header in headers if header.document_roots]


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

import dataclasses
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec import structs

from gridquorum.client import ReadError
from gridquorum.gateway.documents import DocumentLoader, Documents
from gridquorum.gateway.site_views import describe_site
from gridquorum.market.core.schedule import compute_totals
from gridquorum.protocol.changes import AppliedChange, SiteExit
from gridquorum.protocol.client_messages import Query
from gridquorum.protocol.members import Members
from gridquorum.protocol.units import VECTOR_SHAPE
from tests.audit.ledgers import get_ledger
from tests.gateway.incidents import create_busy_ledger
from tests.gateway.support import PrunedReader, serve_ledger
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
async def test_own_site_is_not_shown_as_held_once_it_has_left(ledger_directory):
    genesis, header = get_ledger().genesis, get_ledger().blocks[-1].block.header
    documents = await DocumentLoader(genesis, PrunedReader(ledger_directory), None).load(header, None)
    schedule = documents.schedule._replace(row=SimpleNamespace(is_held=True, is_cut=False))
    documents = Documents(header, {header.context.height: schedule})
    assert describe_site(Members(genesis), documents, 1).is_held
    assert not describe_site(Members(genesis, [AppliedChange(1, 0, SiteExit(1))]), documents, 1).is_held


def test_site_that_has_left_does_not_count_as_held():
    totals = compute_totals(np.zeros((4, *VECTOR_SHAPE), np.int64), np.array([3, 0, 0, 0]), [0], {2})
    assert (totals.held_site_count, totals.first_held_sites) == (2, (1, 3))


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


def test_interval_in_progress_is_listed_after_any_number_of_schedules(tmp_path):
    with serve_ledger(tmp_path, create_busy_ledger) as api:
        assert api.get_json("v1/prices")["solve"] > 17
        for path in ("v1/plan", "v1/site"):
            assert api.get_json(path)["intervals"][0]["start"] == "2027-01-11T00:00:00Z"
        api.follower.documents = dataclasses.replace(api.follower.documents, lacks_schedules=True)
        assert "retry" in api.get_json("v1/plan", 503)["error"]


@run_in_loop
async def test_schedule_that_a_read_error_has_left_out_is_read_again(ledger_directory):
    genesis, header = get_ledger().genesis, get_ledger().blocks[-1].block.header
    expected = await DocumentLoader(genesis, PrunedReader(ledger_directory), None).load(header, None)
    reader = PrunedReader(ledger_directory, min(header.outcome.bills.height, header.outcome.schedule.height))
    loader = DocumentLoader(genesis, reader, None)
    partial = await loader.load(header, None)
    assert partial.planned != expected.planned
    reader.first_height = 1
    assert (await loader.load(header, partial)).planned == expected.planned

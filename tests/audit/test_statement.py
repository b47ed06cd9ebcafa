import asyncio
from decimal import Decimal

import pytest
from msgspec import structs

from gridquorum.audit.copy_reader import CopyReader
from gridquorum.audit.formatting import escape_cell
from gridquorum.audit.statement.collection import Collector
from gridquorum.audit.statement.flags import describe_flag
from gridquorum.audit.statement.table import create_statement, read_statement
from gridquorum.client import ReadError, Verifier
from gridquorum.protocol.bills import Bill
from gridquorum.protocol.client_messages import Query
from gridquorum.protocol.encoding import decode
from gridquorum.protocol.members import Members
from gridquorum.protocol.outcome import DocumentKind, Trigger
from gridquorum.simulation.events import LoadStep, SiteSlow
from tests.audit.ledgers import GRID, OFFICE, PLANT, alter, change_value, get_ledger, seal_run, write_copy
from tests.market.limited_district import start_district

ALL_INTERVALS = range(1 << 40)


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    return write_copy(tmp_path_factory.mktemp("copy"), get_ledger())


def create_reader(directory, site, reader_type=CopyReader):
    district = get_ledger().district
    return reader_type(Verifier(district.genesis), district.keys.sites[site].owner, {0: directory})


def collect_records(directory, site, period=ALL_INTERVALS, reader_type=CopyReader):
    collector = Collector(
        create_reader(directory, site, reader_type), Members(get_ledger().genesis), site, lambda _: None
    )
    return asyncio.run(collector.collect_records(period))


def get_statement(directory, site, period=ALL_INTERVALS):
    return create_statement(
        Members(get_ledger().genesis), site, collect_records(directory, site, period), period
    )


def list_bills(site):
    blocks = [
        item for item in get_ledger().blocks if DocumentKind.BILLS in item.block.header.outcome.document_kinds
    ]
    return [decode(stored.documents[0][1 + site], Bill) for stored in blocks]


@pytest.mark.parametrize(
    ("site", "line_names"),
    [
        (GRID, {"trade", "deviation"}),
        (PLANT, {"trade", "deviation", "deviation_adder"}),
        (OFFICE, {"trade", "deviation", "deviation_adder"}),
    ],
)
def test_recomputed_bill_equals_the_ledgers(directory, site, line_names):
    statement = get_statement(directory, site)
    assert (statement.interval_count, statement.differing_row_count) == (5, 0)
    assert {row["line"] for row in statement.rows if Decimal(row["amount"])} >= line_names
    total_micros = sum(bill.total_micros for bill in list_bills(site))
    assert (
        sum(Decimal(row["amount"]) for row in statement.rows) * 10**6
        == statement.total_micros
        == total_micros
    )


@pytest.mark.parametrize("site", [PLANT, OFFICE])
def test_each_single_interval_has_the_rows_of_the_whole_statement(directory, site):
    """The plant's bills include estimates."""
    assert any(bill.is_estimated for bill in list_bills(PLANT))
    periods = [range(bill.interval, bill.interval + 1) for bill in list_bills(site)]
    rows = [row for period in periods for row in get_statement(directory, site, period).rows]
    assert rows == get_statement(directory, site).rows


def test_period_without_bills_is_empty(directory):
    first_interval = get_ledger().genesis.first_interval
    for period in (range(first_interval), range(first_interval + 50, first_interval + 60)):
        assert get_statement(directory, PLANT, period).rows == []


def test_wrong_amount_and_wrong_energy_are_shown(directory):
    records = collect_records(directory, OFFICE)
    bill = alter(records.intervals[2].bill, ("lines", 0, "amount_micros"), lambda micros: micros + 1_500_000)
    records.intervals[2] = records.intervals[2]._replace(bill=alter(bill, ("metered_wh", 0), change_value))
    statement = create_statement(Members(get_ledger().genesis), OFFICE, records, ALL_INTERVALS)
    # The amount, the energy, and the account's balance, which no longer follows from the lines.
    assert statement.differing_row_count == 3
    differing = [
        (row["line"], row["difference"]) for row in statement.rows if Decimal(row.get("difference", 0))
    ]
    assert differing == [("trade", "1.500000")]


def test_flags_come_with_their_evidence(directory):
    assert collect_records(directory, GRID).flags == []
    (bounds_flag,) = map(describe_flag, collect_records(directory, PLANT).flags)
    height = get_ledger().find_height(lambda stored: stored.block.header.outcome.flags)
    assert bounds_flag.startswith(f"out_of_bounds against the site at height {height} ")
    assert bounds_flag.endswith("; entry 2 rejected as out_of_bounds; clears by next solve")
    (forgery_flag,) = map(describe_flag, collect_records(directory, OFFICE).flags)
    closed_height = get_ledger().find_height(lambda stored: stored.block.header.outcome.closed_cases)
    assert forgery_flag.startswith("meter_forgery") and "rejected as wrong_key" in forgery_flag
    assert forgery_flag.endswith(f"case 1, closed at height {closed_height}")


@pytest.mark.parametrize("query", [Query.OWN_BILL, Query.OWN_ROW])
@pytest.mark.parametrize("mode", ["summary", "leaf", "omitted", "other site"])
def test_invented_or_foreign_leaf_is_refused(directory, query, mode):
    class LyingReader(CopyReader):
        async def _request(self, validator, asked, height):
            result = await super()._request(validator, asked, height)
            if asked is not query:
                return result
            if mode == "other site":
                return await create_reader(directory, OFFICE)._request(validator, asked, height)
            if mode == "omitted":
                return structs.replace(result, own_leaves=())
            return alter(result, ("own_leaves", int(mode == "leaf"), "leaf"), change_value)

    with pytest.raises(ReadError, match="leaf"):
        collect_records(directory, PLANT, reader_type=LyingReader)


def test_validator_that_omits_readings_causes_no_difference(directory):
    class OmittingReader(CopyReader):
        async def _request(self, validator, asked, height):
            result = await super()._request(validator, asked, height)
            is_omitted = asked is Query.OWN_ENTRIES and validator == self._order[0]
            return structs.replace(result, entries=()) if is_omitted else result

    district = get_ledger().district
    reader = OmittingReader(
        Verifier(district.genesis), district.keys.sites[OFFICE].owner, dict.fromkeys(range(4), directory)
    )
    reading = read_statement(reader, Members(district.genesis), OFFICE, ALL_INTERVALS, lambda _: None)
    assert asyncio.run(reading)[1] == get_statement(directory, OFFICE)


def test_statement_of_the_last_interval_needs_no_moved_height(directory):
    class MovedReader(CopyReader):
        async def _request(self, validator, asked, height):
            result = await super()._request(validator, asked, height)
            header = result.proof.header
            source = header.outcome.schedule if asked is Query.OWN_ROW else header.context
            if source is None or source.height <= moved_height:
                raise ReadError("the height has been moved")
            return result

    whole, members = collect_records(directory, OFFICE), Members(get_ledger().genesis)
    moved_height, interval = whole.trades[0].height, whole.intervals[-1].bill.interval
    period = range(interval, interval + 1)
    statement = create_statement(
        members, OFFICE, collect_records(directory, OFFICE, period, MovedReader), period
    )
    assert (statement.differing_row_count, statement.partly_recomputed_count) == (0, 1)
    assert statement.total_micros == whole.intervals[-1].bill.total_micros
    with pytest.raises(ReadError, match="moved"):
        collect_records(directory, OFFICE, ALL_INTERVALS, MovedReader)


def test_page_of_headers_is_verified_as_a_chain(directory):
    class LyingReader(CopyReader):
        async def _request(self, validator, asked, height):
            result = await super()._request(validator, asked, height)
            return alter(result, ("proof", "headers", 3, "outcome_bytes"), change_value)

    page = asyncio.run(create_reader(directory, PLANT).read_headers(2)).value
    assert page == tuple(stored.block.header for stored in get_ledger().blocks[1:66])
    with pytest.raises(ReadError, match="not linked"):
        asyncio.run(create_reader(directory, PLANT, LyingReader).read_headers(2))


@pytest.mark.parametrize("text", ["=1+1", "+1", "-1", "@SUM(A1)", " =1", "\t=1", "\rx"])
def test_formula_stays_text(text):
    assert (escape_cell(text), escape_cell("a-" + text)) == ("'" + text, "a-" + text)


@pytest.mark.parametrize("delay_ms", [0, 4000], ids=["punctual", "late and provisional"])
def test_correction_is_recomputed(tmp_path, delay_ms):
    inputs, positions = [], []

    def record_block(block, transition):
        inputs.append(block)
        positions.extend(transition.state.settlement.positions.values())

    step = LoadStep(sites=("plant",), market="electricity", delta_kw=300, at_minute=20, duration_minutes=10)
    delays = [
        SiteSlow(sites=(site,), delay_ms=item, at_minute=10, duration_minutes=25)
        for site, item in (("flexible", delay_ms // 3), ("grid", delay_ms))
    ]
    run = start_district("feeder", events=(step, *delays), on_block=record_block)
    run.run_until(47)
    assert any(item.packed_late_w for item in positions) == bool(delay_ms)
    assert any(item.provisional for item in positions) == bool(delay_ms)
    assert any(end.trigger == Trigger.CORRECTION and not end.failure for end in run.solve_ends)
    write_copy(tmp_path, seal_run(run, inputs))
    members = Members(run.district.genesis)
    for site, keys in enumerate(run.district.keys.sites):
        reader = CopyReader(Verifier(run.district.genesis), keys.owner, {0: tmp_path})
        records = asyncio.run(Collector(reader, members, site, lambda _: None).collect_records(ALL_INTERVALS))
        statement = create_statement(members, site, records, ALL_INTERVALS)
        assert (statement.interval_count, statement.differing_row_count) == (3, 0)

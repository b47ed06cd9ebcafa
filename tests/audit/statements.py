"""Statements of a `ChangingDistrict`, and what must hold for all of them."""

import asyncio
from decimal import Decimal

from gridquorum.audit.copy_reader import CopyReader
from gridquorum.audit.statement.balances import compute_debt_micros
from gridquorum.audit.statement.table import read_statement
from gridquorum.client import ReadError, Verifier
from gridquorum.market import get_due_time_ms
from gridquorum.market.settlement import open_days
from gridquorum.protocol.client_messages import Query
from gridquorum.protocol.units import INTERVAL_MS
from tests.audit.ledgers import certify, write_copy
from tests.market.district import create_key

ALL_INTERVALS = range(1 << 40)


class MovedReader(CopyReader):
    """Its validator has moved the heights up to `moved_height`."""

    moved_height = 0

    async def _request(self, validator, asked, height):
        result = await super()._request(validator, asked, height)
        header = result.proof.header
        source = header.outcome.schedule if asked is Query.OWN_ROW else header.context
        if source is not None and source.height <= self.moved_height:
            raise ReadError("the height has been moved")
        return result


def shorten_days(monkeypatch, interval_count):
    """Call this before the district is founded. A final run's deadline shrinks with its day."""
    monkeypatch.setattr(open_days, "HORIZON", interval_count)
    monkeypatch.setattr(open_days.create_open_days, "__defaults__", (interval_count,))
    for name in ("DAY_MS", "MIN_DEADLINE_MS"):
        monkeypatch.setattr(open_days, name, interval_count * INTERVAL_MS)


def finish_due_work(district):
    """Run the solves, the provisional runs and the final runs that are due."""
    while district.state.solve or get_due_time_ms(district.state) <= district.time_ms:
        district.run_solve() if district.state.solve else district.commit()


def skip_intervals(district, count, entries=()):
    """Deliver the next `count` boundaries' readings, and `entries`, in one block. That needs one solve."""
    first_interval, readings = district.get_interval() + 1, list(entries)
    for interval in range(first_interval, first_interval + count):
        readings += district._sign_readings(interval * INTERVAL_MS)
    district.commit(readings, elapsed_ms=interval * INTERVAL_MS - district.time_ms)
    finish_due_work(district)
    if district.state.settlement.unsettled_interval < interval:
        district.commit(elapsed_ms=120_000)
        finish_due_work(district)


def open_reader(directory, ledger, site, height=None, reader_type=MovedReader):
    """The copy in `directory` ends at `height`."""
    if not directory.exists():
        *blocks, last = ledger.blocks[:height]
        blocks.append(type(last)(last.block, last.documents, certify(ledger.district, last.block.header)))
        write_copy(directory, ledger._replace(blocks=blocks))
    return reader_type(Verifier(ledger.genesis), create_key("owner", site), {0: directory})


def read_site_statement(reader, site, period=ALL_INTERVALS):
    members = asyncio.run(reader.read_members()).value
    return asyncio.run(read_statement(reader, members, site, period, lambda _: None))


def sum_amounts_micros(rows):
    return sum(Decimal(row["amount"]) for row in rows) * 10**6


def check_statement(reader, site):
    """Return the whole statement, which has no difference and sums to what the site's account has gained."""
    records, statement = read_site_statement(reader, site)
    assert (statement.inconsistencies, statement.differing_row_count) == ([], 0)
    assert statement.partly_recomputed_count == 0
    assert sum_amounts_micros(statement.rows) == statement.total_micros
    first, last = records.intervals[0].bill, records.intervals[-1].bill
    opening_micros = compute_debt_micros(first, first.account) - first.total_micros
    # The account shows a final day from the next bill on.
    late_days = [item for item in records.days if item.height >= records.intervals[-1].height]
    pending_micros = sum(
        day.bill.total_micros
        - sum(item.bill.total_micros for item in records.select_intervals(day.day.intervals))
        for day in late_days
    )
    debt_micros = compute_debt_micros(last, last.account) + pending_micros - opening_micros
    assert debt_micros == statement.total_micros - statement.paid_micros
    return statement


def check_periods(reader, site, statement, intervals):
    """Each of `intervals` has, as a period of its own, its rows of the whole `statement`."""
    for interval in intervals:
        _, part = read_site_statement(reader, site, range(interval, interval + 1))
        assert (part.interval_count, part.differing_row_count) == (1, 0)
        start = part.rows[0]["interval_start"]
        assert part.rows == [row for row in statement.rows if row["interval_start"] == start]

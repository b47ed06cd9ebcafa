"""A gateway whose validators answer reads, but push no header."""

import asyncio
from unittest.mock import Mock

import pytest

from gridquorum.client import ReadError
from gridquorum.config.client_config import Credentials
from gridquorum.gateway.follower import Follower
from gridquorum.gateway.replay import Recording
from gridquorum.protocol.client_messages import StatusReport
from tests.audit.ledgers import get_ledger
from tests.gateway.support import PrunedReader
from tests.network.support import run_in_loop, wait_until


class ReportingReader(PrunedReader):
    def __init__(self, directory):
        super().__init__(directory)
        self.reported_heights = [len(get_ledger().blocks)] * 4

    async def read_status(self, validator):
        return StatusReport(1, self.reported_heights[validator], 0, 0, True, 3, 0, {}, 0, 0, 0, 0)


@pytest.fixture(autouse=True)
def observer_type(monkeypatch):
    monkeypatch.setattr("gridquorum.gateway.follower.Observer", observer_type := Mock())
    monkeypatch.setattr("gridquorum.gateway.follower.MAX_LAG_S", 0.01)
    monkeypatch.setattr("gridquorum.gateway.follower.RETRY_DELAY_S", 0.01)
    monkeypatch.setattr("gridquorum.gateway.health.POLL_INTERVAL_S", 0.01)
    return observer_type


def create_follower(reader, *arguments):
    return Follower(Credentials(get_ledger().genesis, get_ledger().district.keys.auditor), reader, *arguments)


@run_in_loop
async def test_first_header_is_read_and_later_ones_are_missed(ledger_directory):
    ledger, reader = get_ledger(), ReportingReader(ledger_directory)
    # One validator alone may be lying.
    reader.reported_heights[0] += 1
    follower = create_follower(reader)
    task = asyncio.create_task(follower.run())
    await wait_until(lambda: follower.documents and follower.has_history)
    assert follower.timeline.height == len(ledger.blocks) and not follower.is_lagging
    reader.reported_heights[1] += 1
    await wait_until(lambda: follower.is_lagging)
    task.cancel()


@run_in_loop
async def test_history_that_a_read_error_has_shortened_is_completed(ledger_directory):
    reader = ReportingReader(ledger_directory)
    reader.first_height = 2
    task = asyncio.create_task((follower := create_follower(reader)).run())
    await wait_until(lambda: follower.has_history)
    assert follower.timeline.first_height > 1
    reader.first_height = 1
    await wait_until(lambda: follower.timeline.first_height == 1)
    task.cancel()


@run_in_loop
async def test_history_begins_above_a_moved_segment_that_follows_a_kept_one(ledger_directory):
    reader = ReportingReader(ledger_directory)
    kept_count = len((await reader.read_headers(1)).value)
    reader.moved_heights = range(kept_count + 1, kept_count + 9)
    task = asyncio.create_task((follower := create_follower(reader)).run())
    await wait_until(lambda: follower.timeline.first_height == reader.moved_heights.stop)
    await wait_until(lambda: follower.has_history)
    task.cancel()


@run_in_loop
async def test_skipped_heights_are_served_at_once_and_then_read(ledger_directory, observer_type):
    headers = [stored.block.header for stored in get_ledger().blocks]
    observer_type.side_effect = lambda verifier, key, on_header, **_: on_header(headers[0]) or Mock()
    task = asyncio.create_task((follower := create_follower(ReportingReader(ledger_directory))).run())
    await wait_until(lambda: follower.has_history)
    assert observer_type.call_args.kwargs["max_gap_size"]
    observer_type.call_args.args[2](headers[-1])
    assert (follower.timeline.height, follower.has_history) == (len(headers), False)
    await wait_until(lambda: follower.has_history)
    assert len(follower.timeline.solves) == headers[-1].outcome.schedule.solve
    task.cancel()


@run_in_loop
async def test_validators_that_stop_with_their_simulation_raise_no_alarm(
    ledger_directory, monkeypatch, caplog
):
    monkeypatch.setattr("gridquorum.gateway.follower.RECORDING_POLL_INTERVAL_S", 0.5)
    reader, recordings = ReportingReader(ledger_directory), [None]
    task = asyncio.create_task((follower := create_follower(reader, lambda: recordings[-1])).run())
    await wait_until(lambda: follower.health.count_tolerable_failures() == 1)
    recordings.append(Recording(PrunedReader(ledger_directory)))
    reader.read_status = Mock(side_effect=ReadError("refused"))
    await wait_until(lambda: follower.replay)
    task.cancel()
    assert "no_quorum" not in caplog.text

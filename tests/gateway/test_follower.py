"""A gateway whose validators answer reads, but push no header."""

import asyncio
from unittest.mock import Mock

from gridquorum.config.client_config import Credentials
from gridquorum.gateway.follower import Follower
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


@run_in_loop
async def test_first_header_is_read_and_later_ones_are_missed(ledger_directory, monkeypatch):
    monkeypatch.setattr("gridquorum.gateway.follower.Observer", Mock())
    monkeypatch.setattr("gridquorum.gateway.follower.MAX_LAG_S", 0.01)
    monkeypatch.setattr("gridquorum.gateway.health.POLL_INTERVAL_S", 0.01)
    ledger, reader = get_ledger(), ReportingReader(ledger_directory)
    # One validator alone may be lying.
    reader.reported_heights[0] += 1
    follower = Follower(Credentials(ledger.genesis, ledger.district.keys.auditor), reader)
    task = asyncio.create_task(follower.run())
    await wait_until(lambda: follower.documents and follower.has_history)
    assert follower.timeline.height == len(ledger.blocks) and not follower.is_lagging
    reader.reported_heights[1] += 1
    await wait_until(lambda: follower.is_lagging)
    task.cancel()

"""A gateway submits no reading until its time is confirmed, since it cannot be corrected afterwards."""

import asyncio

import pytest

from gridquorum.client import DistrictMonitor, Verifier
from gridquorum.client.monitor import _Sample
from gridquorum.health.clock import BootClock
from gridquorum.protocol.client_messages import LedgerStatus
from gridquorum.protocol.keys import SigningKey
from tests.client.test_reads import start_cluster
from tests.network.support import run_in_loop


@pytest.mark.parametrize(
    ("lag_ms", "answer_count", "is_confirmed"),
    [(0, 0, False), (0, 1, True), (300_000, 1, False), (300_000, 2, False), (300_000, 3, True)],
)
@run_in_loop
async def test_wrong_clock_awaits_a_quorum(monkeypatch, tmp_path, lag_ms, answer_count, is_confirmed):
    clock, verifier = BootClock(), Verifier((await start_cluster()).genesis)
    monitor = DistrictMonitor(verifier, SigningKey(bytes(32)), clock, tmp_path / "clock")
    sample = _Sample(clock.get_time_ms() + lag_ms - clock.get_monotonic_ms(), 0.0, LedgerStatus())

    async def read_sample(reader, validator):
        return sample if validator < answer_count else None

    async def read_header(*arguments):
        pass

    monkeypatch.setattr(monitor, "_read_sample", read_sample)
    monkeypatch.setattr("gridquorum.client.Reader.read_header", read_header)
    confirmation = asyncio.create_task(monitor.wait_for_confirmed_time())
    await monitor.poll_validators()
    await asyncio.sleep(0)
    assert confirmation.done() == is_confirmed
    assert not is_confirmed or abs(monitor.get_time_ms() - clock.get_time_ms() - lag_ms) < 1000
    confirmation.cancel()

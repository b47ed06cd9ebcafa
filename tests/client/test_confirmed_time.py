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
    ("lags_ms", "expected_lag_ms"),
    [
        ((), None),
        ((0,), 0),
        ((300_000,), None),
        ((300_000, 300_000), 300_000),
        ((300_000, 900_000), None),
        ((300_000, 300_000, 300_000), 300_000),
        ((0, 300_000), None),
        ((0, 300_000, 300_000, 300_000), 300_000),
    ],
    ids=str,
)
@run_in_loop
async def test_time_needs_an_honest_validator_or_all_that_answer(
    monkeypatch, tmp_path, lags_ms, expected_lag_ms
):
    """`lags_ms` has the local clock's lag behind each validator that answers. The first is asked first."""
    clock, verifier = BootClock(), Verifier((await start_cluster()).genesis)
    monitor = DistrictMonitor(verifier, SigningKey(bytes(32)), clock, tmp_path / "clock")
    offset_ms = clock.get_time_ms() - clock.get_monotonic_ms()

    async def read_sample(reader, validator):
        return (
            _Sample(offset_ms + lags_ms[validator], 0.0, LedgerStatus()) if validator < len(lags_ms) else None
        )

    async def read_header(*arguments):
        pass

    monkeypatch.setattr(monitor, "_read_sample", read_sample)
    monkeypatch.setattr("gridquorum.client.Reader.read_header", read_header)
    monkeypatch.setattr("gridquorum.client.monitor.random.randrange", lambda size: 0)
    confirmation = asyncio.create_task(monitor.wait_for_confirmed_time())
    await asyncio.sleep(0)
    await monitor.poll_validators()
    await asyncio.sleep(0)
    assert confirmation.done() == (expected_lag_ms is not None)
    assert abs(monitor.get_time_ms() - clock.get_time_ms() - (expected_lag_ms or 0)) < 1000
    confirmation.cancel()

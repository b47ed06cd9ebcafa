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


@pytest.mark.parametrize(
    ("reports", "expected_lead_ms"),
    [
        ([(-300_000, -300_000)] * 2 + [(0, 0)], 0),
        ([(300_000, 300_000)] * 2 + [(0, 0)], 0),
        ([(0, -300_000)] * 2 + [(300_000, 0)], 300_000),
        ([(0, 300_000)] * 4, 0),
    ],
    ids=["slow minority", "fast minority", "as wrong as the minority", "common step"],
)
@run_in_loop
async def test_client_leaves_its_clock_only_for_the_median_of_all_validators(
    tmp_path, reports, expected_lead_ms
):
    """`reports` has each answer's lead over the local clock, and the skew that its validator states."""
    clock, verifier = BootClock(), Verifier((await start_cluster()).genesis)
    monitor = DistrictMonitor(verifier, SigningKey(bytes(32)), clock, tmp_path / "clock")
    offset_ms = clock.get_time_ms() - clock.get_monotonic_ms()
    monitor._apply_samples(
        [_Sample(offset_ms + lead_ms, 0.0, LedgerStatus(), skew_ms) for lead_ms, skew_ms in reports]
    )
    assert abs(monitor.get_time_ms() - clock.get_time_ms() - expected_lead_ms) < 1000

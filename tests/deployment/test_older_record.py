"""A record that may be an older copy gives no set-points before the ledger has been read."""

import asyncio
from unittest import mock

import numpy as np
import pytest

from gridquorum.protocol.encoding import encode_power_vector
from gridquorum.protocol.units import INTERVAL_MS, VECTOR_SHAPE
from gridquorum.site.control.records import Commitment
from gridquorum.site.live import service
from gridquorum.site.live import site as site_module
from tests.deployment.test_derived_forecasts import load_site
from tests.deployment.test_live_site import START, START_MS, run_with_site, send_forecast
from tests.network.support import wait_until


@pytest.mark.parametrize(
    ("age_ms", "has_ledger", "is_delayed"),
    [(60_000, True, False), (2 * INTERVAL_MS, True, True), (2 * INTERVAL_MS, False, True)],
)
def test_gateways_of_an_earlier_intervals_record_wait_for_the_first_row(
    root, monkeypatch, age_ms, has_ledger, is_delayed
):
    setup, run_equipment = load_site(root), mock.AsyncMock()
    monkeypatch.setattr(service.EquipmentGateway, "run", run_equipment)
    monkeypatch.setattr(site_module, "FIRST_ROW_TIMEOUT_S", 600 if has_ledger else 1, raising=False)

    async def adopt_row(site):
        send_forecast(site)
        power_w = encode_power_vector(np.zeros(VECTOR_SHAPE, np.int64))
        site.get_controller().adopt_commitment(Commitment(5, 5, START, START, power_w))
        await site.wait_until_saved()

    async def start_gateways(site):
        monitor, site.deviations.run = site._clock, mock.AsyncMock()
        monitor.verifier, monitor.run = None, mock.AsyncMock()
        task = asyncio.create_task(service._run_tasks(site, monitor))
        await wait_until(lambda: monitor.run.await_count)
        for _ in range(10):
            await asyncio.sleep(0)
        assert run_equipment.await_count == (not is_delayed)
        if has_ledger:
            site._agent.core.row = mock.Mock(first_interval=START)
        await wait_until(lambda: run_equipment.await_count)
        task.cancel()
        await asyncio.wait([task])

    run_with_site(setup, adopt_row)
    run_with_site(setup, start_gateways, START_MS + age_ms)

"""Simulated meters sign what real ones would, whatever the ledger and the other machines do."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.simulation.launcher.pacer import Pacer
from gridquorum.simulation.trial import physical_share
from gridquorum.simulation.trial.building import SitePower
from gridquorum.simulation.trial.founding import found_trial
from gridquorum.simulation.trial.physical_share import PhysicalShare
from tests.deployment.test_live_site import ManualClock
from tests.market.metered_district import create_scenario


def test_launcher_signs_readings_while_earlier_ones_are_unsaved(monkeypatch):
    meters, recorder = (
        Mock(unsaved_count=1, has_backlog=False),
        Mock(height=0, is_solve_open=False, is_recording=False),
    )
    options = SimpleNamespace(solve_count=None)
    pacer = Pacer(
        options, float("inf"), Mock(), Mock(), meters, Mock(), recorder, Mock(), asyncio.Event(), Mock()
    )
    # A halt report ends the run, after its third poll.
    monkeypatch.setattr(pacer, "_handle_stall", AsyncMock(side_effect=[None, None, Mock()]))
    asyncio.run(pacer.run())
    assert meters.advance.called


def test_check_meter_of_a_trial_agrees_with_its_feeder_while_its_share_is_cut_off(tmp_path, monkeypatch):
    """Site 0's share gets new set-points of 100 instead of 500 kW, and cannot report them."""
    clock = ManualClock()
    trial = found_trial(create_scenario([500]), tmp_path / "trial", ["a", "b"], 4, 7400, clock.time_ms)
    interval, check_meter = trial.scenario.start_interval, len(trial.scenario.sites)
    clock.time_ms = interval * INTERVAL_MS
    for name in ("site", "network"):
        (tmp_path / name).mkdir()
    site_share = PhysicalShare(trial, [0], False, tmp_path / "site", clock)
    network_share = PhysicalShare(trial, [1], True, tmp_path / "network", clock)

    async def post_powers(_, powers):
        if is_connected := powers[0].power_w[0][0] == 500_000:
            network_share._adopt_power(powers[0])
        return is_connected

    monkeypatch.setattr(physical_share, "_post_powers", post_powers)
    for power_w in (500_000, 100_000):
        site_share._adopt_own_power(SitePower(0, interval, [[power_w], [0]]))
        asyncio.run(site_share._send_unreported_powers(Mock()))
    readings = {}

    async def run_shares():
        for share in (site_share, network_share):
            share._submit_reading = lambda item: readings.setdefault(item.meter, []).append(
                item.entry.payload
            )
        tasks = [asyncio.create_task(share._keep_time()) for share in (site_share, network_share)]
        clock.time_ms += INTERVAL_MS
        while len(readings) < 3 and not any(task.done() for task in tasks):
            await asyncio.sleep(0.01)

    asyncio.run(asyncio.wait_for(run_shares(), 60))
    site_wh, feeder_wh = (
        readings[meter][-1].registers_wh[0] - readings[meter][0].registers_wh[0] for meter in (0, check_meter)
    )
    assert feeder_wh == pytest.approx(site_wh, rel=0.05) and site_wh > 0

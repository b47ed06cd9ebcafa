"""A running site follows changes of the district, and declares those of its grid's limits."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from gridquorum.client import VerifiedRow
from gridquorum.protocol.changes import AppliedChange, ParameterChange, SiteExit
from gridquorum.protocol.encoding import encode, encode_power_vector, encode_vector64
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.members import Members
from gridquorum.protocol.outcome import ScheduleReference, ScheduleRow
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, PRICE_SCALE
from gridquorum.site.live import ledger_reads
from gridquorum.site.live.messages import InputKind
from gridquorum.site.live.savings_log import list_savings
from gridquorum.site.specification import Tariff
from tests.client.fake_ledger import FakeLedger, create_genesis
from tests.deployment.founders import format_time
from tests.deployment.test_forecast_updates import create_rows, grid, load_grid
from tests.deployment.test_live_site import START, START_MS, run_with_site, send, send_forecast, setup
from tests.network.support import wait_until
from tests.site.builders import create_vector

__all__ = ["grid", "setup"]


def push_row(site, solve, interval, power_kw, members=None, price=0.2):
    """A row of 0 is held."""
    header = FakeLedger(create_genesis([1] * 4)).finalize()
    outcome = replace(
        header.outcome,
        prices=encode_vector64(create_vector(round(price * PRICE_SCALE))),
        schedule=ScheduleReference(solve, solve, bytes(32), interval),
        roster=members and members.reference,
    )
    header = replace(header, outcome_bytes=encode(outcome))
    row = ScheduleRow(
        site.setup.index, interval, int(power_kw != 0), encode_power_vector(create_vector(1000 * power_kw))
    )
    client = site._agent.client
    client.header, client.row = header, VerifiedRow(header, row)
    site._agent._adopt_row(client.row)


async def read_members(site, members, monkeypatch):
    async def answer_read(_):
        return SimpleNamespace(value=members)

    reader = SimpleNamespace(read_members=answer_read, close=lambda: None)
    monkeypatch.setattr(ledger_reads, "Reader", lambda *_: reader)
    task = asyncio.create_task(site.read_ledger())
    await wait_until(lambda: site._agent.core.members is members)
    await site.wait_until_saved()
    task.cancel()


def change_members(setup, change, time_ms=START_MS):
    return Members(setup.genesis, [AppliedChange(1, time_ms, change)])


def test_site_that_has_left_never_follows_its_row_of_zero(setup, monkeypatch):
    members = change_members(setup, SiteExit(setup.index))

    def check_local_control(site):
        set_points = site.set_points.devices["freezer"]
        assert [item.source for item in set_points] == ["local"] * 2 and not site.set_points.schedule
        assert min(item.controls_kw["power_kw"] for item in set_points) > 250
        assert list(site.get_status().problems) == ["site_left"]

    async def check(site):
        send_forecast(site)
        send(site, "state", device="freezer", time=format_time(START_MS / 1000), temperature_c=-19)
        push_row(site, 1, START, 420)
        before = site.set_points
        push_row(site, 2, START + 1, 0, members)
        assert site.set_points == before
        await read_members(site, members, monkeypatch)
        assert site.set_points.devices["freezer"][0] == before.devices["freezer"][0]
        site._clock.time_ms += INTERVAL_MS
        push_row(site, 3, START + 2, 0, members)
        check_local_control(site)
        await site.wait_until_saved()

    run_with_site(setup, check)
    run_with_site(setup, check_local_control, START_MS + 3 * INTERVAL_MS)


def test_site_that_stays_a_member_follows_its_row_of_zero_once_it_has_read_the_change(setup, monkeypatch):
    members = change_members(setup, SiteExit(1 - setup.index))

    async def check(site):
        send_forecast(site)
        push_row(site, 1, START, 0, members)
        assert site.set_points.devices["freezer"][0].source == "local"
        await read_members(site, members, monkeypatch)
        assert site.set_points.devices["freezer"][0].source == "schedule"

    run_with_site(setup, check)


def test_savings_use_the_price_cap_of_each_day(setup, monkeypatch):
    change = ParameterChange(0, {"billing.price_cap_micros_per_kwh": 100_000})
    members = change_members(setup, change, START_MS + 1)

    async def check(site):
        send_forecast(site)
        push_row(site, 1, START, 300)
        push_row(site, 2, START + HORIZON, 300, members)
        await read_members(site, members, monkeypatch)

    run_with_site(setup, check)
    costs = [day.cost for day in list_savings(setup, Tariff(0.2, 0.0), None, 2)]
    assert costs == pytest.approx([7200 * 0.2, 7200 * 0.1], abs=1)


def test_forecast_is_checked_against_the_changed_infeasible_price(root, monkeypatch):
    setup = load_grid(root, "import_price = 0.2", 'import_price = "base"')
    members = change_members(setup, ParameterChange(0, {"infeasible_price": 8 * PRICE_SCALE}))

    async def check(site):
        send_forecast(site, 10)
        push_row(site, 1, START, -100, members)
        await read_members(site, members, monkeypatch)
        with pytest.raises(InputError, match="`infeasible_price` is 8"):
            send_forecast(site, 10)

    run_with_site(setup, check)


def test_grid_declares_a_new_limit_without_a_solve(grid, monkeypatch):
    def check(site):
        send_forecast(site, 500)
        entries = []
        monkeypatch.setattr(site._agent, "submit_entry", entries.append)
        push_row(site, 1, START, -400)
        site.accept_input(InputKind.FORECAST, "test", create_rows({START: 300}))
        tariff = entries[-1].payload
        assert (tariff.first_interval, tariff.current_limits_w[0]) == (START + 1, 300_000)
        site.accept_input(InputKind.FORECAST, "test", create_rows({START: 300}))
        assert entries[-1].payload is tariff

    run_with_site(grid, check)

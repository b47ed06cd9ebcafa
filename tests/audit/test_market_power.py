"""`audit market` on districts whose true costs and capacities are known."""

import asyncio
import csv
import io

import numpy as np
import pytest
from typer.testing import CliRunner

from gridquorum.audit.copy_reader import CopyReader
from gridquorum.audit.market_power.plans import PublishedPlan
from gridquorum.audit.market_power.report import read_observations
from gridquorum.audit.market_power.screening import HISTORY_INTERVAL_COUNT, Screen
from gridquorum.cli import district as district_commands
from gridquorum.cli import market_audit
from gridquorum.cli.main import app
from gridquorum.client import Schedule, Verifier
from gridquorum.config.client_config import Credentials
from gridquorum.protocol.encoding import encode_power_vector, encode_vector64
from gridquorum.protocol.members import Members
from gridquorum.protocol.outcome import ScheduleRow, ScheduleSummary
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, PRICE_SCALE, VECTOR_SHAPE
from gridquorum.simulation.in_process import InProcessDistrict
from tests.audit.ledgers import PLANT, get_ledger, seal_run, write_copy
from tests.market.district import LIMIT_W
from tests.membership.changing_district import ChangingDistrict
from tests.scenario.builders import GENERATOR, START, build_document, build_load, build_rows, build_scenario


@pytest.fixture(scope="module")
def ledger(tmp_path_factory):
    """The grid supplies 450 of 600 kW, and an engine of 400 kW the rest, at a cost of 0.30.

    The engine bids twice its cost from minute 35, and reports an outage at minute 65.
    """
    directory = tmp_path_factory.mktemp("market")
    document = build_document([GENERATOR | {"max_kw": 400, "cost_per_kwh": 0.3}])
    document["sites"][0]["devices"][0]["max_import_kw"] = 450
    load = build_load(600, profile="demand") | {
        "type": "curtailable_load",
        "min_fraction": 0,
        "cost_per_kwh": 3,
    }
    document["sites"].append({"id": "works", "electricity": {"max_draw_kw": 900}, "devices": [load]})
    attack = {
        "type": "site_attack",
        "mode": "false_cost",
        "magnitude": 1,
        "at_minute": 35,
        "duration_minutes": 28,
    }
    outage = {"type": "device_outage", "device_type": "generator", "at_minute": 65}
    document["events"] = [event | {"sites": ["plant"]} for event in (attack, outage)]
    # The plans show the engine's capacity at noon.
    demands = ["demand", *("1.4" if index % HORIZON == 48 else "1" for index in range(2 * HORIZON))]
    rows = [[*row, demand] for row, demand in zip(build_rows(START, 2 * HORIZON), demands, strict=True)]
    inputs = []
    run = InProcessDistrict(
        build_scenario(directory / "scenario", document, rows), on_block=lambda block, _: inputs.append(block)
    )
    run.run_until(95)
    ledger = seal_run(run, inputs)
    return ledger, write_copy(tmp_path_factory.mktemp("copy"), ledger)


def run_command(monkeypatch, ledger, directory, key, *options):
    monkeypatch.setattr(market_audit, "load_credentials", lambda *_: Credentials(ledger.genesis, key))
    for module in (market_audit, district_commands):
        monkeypatch.setattr(
            module, "create_reader", lambda *_: CopyReader(Verifier(ledger.genesis), key, {0: directory})
        )
    return CliRunner().invoke(app, ["audit", "market", "auditor.toml", *options])


def test_false_cost_and_outage_of_a_pivotal_supplier_are_reported(ledger, monkeypatch):
    result = run_command(monkeypatch, *ledger, ledger[0].district.keys.auditor)
    rows = {row["interval_start"][11:16]: row for row in csv.DictReader(io.StringIO(result.stdout))}
    assert {row["site_id"] for row in rows.values()} == {"plant"}

    def get_values(start, *names):
        return [float(rows[start][name]) for name in names]

    names = (
        "supply_kw",
        "capacity_kw",
        "others_spare_kw",
        "marginal_cost_per_kwh",
        "usual_marginal_cost_per_kwh",
    )
    # The plans keep a margin of the grid's limit free.
    assert get_values("00:30", *names[:3]) == pytest.approx([150, 390, 0], abs=30)
    assert get_values("00:30", *names[3:]) == pytest.approx([0.3, 0.3], rel=0.05)
    assert get_values("01:00", *names[3:]) == pytest.approx([0.6, 0.3], rel=0.05)
    assert (rows["01:00"]["is_pivotal"], rows["01:00"]["is_scarce"], rows["01:00"]["derating_kw"]) == (
        "true",
        "false",
        "0.000",
    )
    assert (rows["01:30"]["is_scarce"], rows["01:30"]["marginal_cost_per_kwh"]) == ("true", "")
    assert get_values("01:30", "supply_kw", "derating_kw") == pytest.approx([0, 150], abs=30)
    assert result.stderr.startswith("Site 'plant', electricity: pivotal in 5 intervals; marginal cost 0.3")
    assert "at 2027-01-11T01:00:00+00:00; derated by" in result.stderr


def test_period_has_its_rows_with_the_history_before_it(ledger, monkeypatch):
    key, options = (
        ledger[0].district.keys.auditor,
        ("--from", "2027-01-11T01:00Z", "--until", "2027-01-11T01:15Z"),
    )
    header, *rows = run_command(monkeypatch, *ledger, key).stdout.splitlines()
    expected_rows = [row for row in rows if row.startswith("2027-01-11T01:00")]
    assert expected_rows
    assert run_command(monkeypatch, *ledger, key, *options).stdout.splitlines() == [header, *expected_rows]


def test_site_key_is_refused(ledger, monkeypatch):
    result = run_command(monkeypatch, *ledger, ledger[0].district.keys.sites[PLANT].owner)
    assert (result.exit_code, result.stdout) == (2, "") and "auditor" in result.stderr


def test_district_with_a_spare_grid_connection_has_no_row(tmp_path):
    ledger = get_ledger()
    reader = CopyReader(
        Verifier(ledger.genesis), ledger.district.keys.auditor, {0: write_copy(tmp_path, ledger)}
    )
    assert asyncio.run(read_observations(reader, range(1 << 40), lambda _: None))[1] == []


def create_plan(interval, supplies_w, price, premium=0, is_certified=True):
    """Site 0 is the grid connection, and the others are on a feeder."""

    def fill_electricity(value):
        return np.array([[value], [0]], np.int64) + np.zeros(VECTOR_SHAPE, np.int64)

    prices, premiums = (
        encode_vector64(fill_electricity(round(item * PRICE_SCALE))) for item in (price, premium)
    )
    rows = tuple(
        ScheduleRow(
            site, interval, 1, encode_power_vector(fill_electricity(-supply_w)), premiums if site else None
        )
        for site, supply_w in enumerate(supplies_w)
    )
    summary = ScheduleSummary(
        1,
        interval,
        prices,
        encode_power_vector(fill_electricity(0)),
        premiums=((0, premiums),),
        is_certified=is_certified,
    )
    return PublishedPlan(1, interval * INTERVAL_MS - 1, Schedule(summary, rows), None)


def screen_plans(*plans):
    """Return the observations of the last plan's first interval."""
    screen = Screen(Members(ChangingDistrict().genesis))
    for plan in plans:
        screen.add_plan(plan)
    return screen.list_observations(plan.time_ms + 1)


@pytest.mark.parametrize(("premium", "expected_sites"), [(0, []), (0.3, [1]), (-0.1, [])])
def test_only_suppliers_on_a_full_feeder_can_replace_each_other(premium, expected_sites):
    first = create_plan(100, (0, 400_000, 150_000), 0.2)
    observations = screen_plans(first, create_plan(101, (100_000, 200_000, 100_000), 0.2, premium))
    assert [(item.site, item.others_spare_w) for item in observations] == [
        (site, 50_000) for site in expected_sites
    ]


@pytest.mark.parametrize(("supply_w", "is_certified"), [(399_000, True), (200_000, False)])
def test_supplier_at_capacity_or_in_a_provisional_plan_reveals_no_cost(supply_w, is_certified):
    plans = (
        create_plan(100, (0, 400_000, 0), 0.2),
        create_plan(101, (LIMIT_W, supply_w, 0), 0.5, 0, is_certified),
    )
    assert [(item.is_pivotal, item.marginal_cost) for item in screen_plans(*plans)] == [(True, None)]


@pytest.mark.parametrize(
    ("age", "expected_cost"), [(HISTORY_INTERVAL_COUNT, 250_000), (HISTORY_INTERVAL_COUNT + 1, None)]
)
def test_usual_cost_covers_90_days(age, expected_cost):
    plans = (
        create_plan(100, (0, 400_000, 0), 0.2),
        create_plan(101, (0, 200_000, 0), 0.25),
        create_plan(102, (0, 400_000, 0), 0.2),
        create_plan(101 + age, (LIMIT_W, 200_000, 0), 0.5),
    )
    assert [(item.marginal_cost, item.usual_cost) for item in screen_plans(*plans)] == [
        (500_000, expected_cost)
    ]

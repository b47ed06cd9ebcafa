"""Feeder limits that vary in time, from a scenario's files to the bills, in real processes."""

import csv
import io

import pytest

from gridquorum.audit.statement.table import COLUMN_NAMES
from gridquorum.simulation.history import HISTORY_FILE_NAME
from gridquorum.simulation.launcher.options import RunListener, RunOptions
from gridquorum.simulation.launcher.run import run_simulation
from gridquorum.simulation.scenario import load_scenario
from tests.deployment.founders import run_command
from tests.oracle.checker import check_run
from tests.promises.checker.ledger import Ledger
from tests.promises.checker.records import read_history
from tests.promises.checker.verdict import judge_history
from tests.scenario import builders

pytestmark = pytest.mark.district

LIMITS_KW = [260, 240, 300, *[500] * 100]


def write_district(directory):
    """The plant draws 300 kW unless its feeder's limit curtails it, at 0.5 per kWh."""
    load = builders.build_load(300) | {"type": "curtailable_load", "min_fraction": 0.5, "cost_per_kwh": 0.5}
    document = builders.build_document([load])
    document["feeders"] = [{"id": "feeder-1", "electricity": {"max_draw_kw": "cable"}}]
    rows = builders.build_rows(row_count=len(LIMITS_KW))
    profiles = [[*row, str(cell)] for row, cell in zip(rows, ["cable", *LIMITS_KW], strict=True)]
    return builders.write_scenario(directory, document, profiles)


def test_schedules_keep_the_limits_and_bills_have_the_feeder_price(tmp_path):
    directory, output_directory = write_district(tmp_path / "scenario"), tmp_path / "output"
    options = RunOptions(output_directory, 4, solve_count=5, records_history=True)
    report = run_simulation(load_scenario(directory), options, RunListener())
    assert check_run(directory, output_directory).problems == []
    assert "OK: whole and right" in run_command("audit", output_directory)

    statement = run_command("statement", output_directory, "--site", "plant")
    assert statement.count(",deviation,electricity,") >= 2
    trade = next(
        row for row in csv.DictReader(io.StringIO(statement), COLUMN_NAMES) if row["line"] == "trade"
    )
    assert float(trade["price_per_kwh"]) == pytest.approx(0.5, rel=0.01)
    for options, expected in (((), 0.2), (("--feeder", "feeder-1"), 0.5)):
        table = run_command("read", "prices", output_directory, "--height", report.solves[0].height, *options)
        row = next(row for row in csv.reader(io.StringIO(table)) if row[0].startswith("2027"))
        assert float(row[1]) == pytest.approx(expected, rel=0.05)

    history = read_history(output_directory / HISTORY_FILE_NAME)
    verdict = judge_history(history)
    assert verdict.violations == {}
    assert verdict.counts["limited feeders"] == 5
    assert verdict.counts["billed"] >= 2

    def create_ledger(district, *arguments):
        district.feeder_limits_w[0, 0] = [250_000, 0]
        return Ledger(district, *arguments)

    assert "overloads feeder 0" in judge_history(history, (), create_ledger).violations["bounded"][0]
    profiles_path = directory / "profiles.csv"
    profiles_path.write_text(profiles_path.read_text().replace(",240\n", ",230\n"))
    assert "feeder feeder-1 is overloaded" in check_run(directory, output_directory).problems[0]


def write_ring(directory):
    """An 800 kW ring above two 700 kW feeders. The stores would fill both in the first, cheap hour."""
    document, limits = builders.build_document(), {"max_draw_kw": 1000, "max_supply_kw": 1000}
    store = builders.BATTERY | {"capacity_kwh": 1000, "max_kw": 600}
    devices_by_feeder = {
        "lv-1": [builders.build_load(300), store],
        "lv-2": [builders.build_load(50), store | {"cost_per_kwh": 0.02}],
    }
    document["sites"][0]["devices"][0]["max_import_kw"] = document["sites"][0]["electricity"][
        "max_supply_kw"
    ] = 2000
    document["sites"][1:] = [
        {"id": f"site-{feeder}", "feeder": feeder, "electricity": limits, "devices": devices}
        for feeder, devices in devices_by_feeder.items()
    ]
    document["feeders"] = [
        *({"id": name, "parent": "ring", "electricity": {"max_draw_kw": 700}} for name in devices_by_feeder),
        {"id": "ring", "electricity": {"max_draw_kw": 800}},
    ]
    header, *rows = builders.build_rows(row_count=104)
    rows = [[*row[:2], "0.05" if index < 4 else "0.2", row[3]] for index, row in enumerate(rows)]
    return builders.write_scenario(directory, document, [header, *rows])


def test_ring_and_its_feeders_keep_their_limits(tmp_path):
    directory, output_directory = write_ring(tmp_path / "scenario"), tmp_path / "output"
    options = RunOptions(output_directory, 4, solve_count=4, records_history=True)
    report = run_simulation(load_scenario(directory), options, RunListener())
    assert check_run(directory, output_directory).problems == []
    assert "OK: whole and right" in run_command("audit", output_directory)
    verdict = judge_history(read_history(output_directory / HISTORY_FILE_NAME))
    assert (verdict.violations, verdict.counts["limited feeders"]) == ({}, 3 * 4)
    assert ",trade,electricity," in run_command("statement", output_directory, "--site", "site-lv-2")
    prices = []
    for options in ((), *(("--feeder", name) for name in ("ring", "lv-1", "lv-2"))):
        table = run_command("read", "prices", output_directory, "--height", report.solves[0].height, *options)
        prices.append(
            float(next(row for row in csv.reader(io.StringIO(table)) if row[0].startswith("2027"))[1])
        )
    # Each store's marginal value is the later price, less its cost of charging and discharging.
    assert prices == pytest.approx([0.05, 0.16, 0.2, 0.16], rel=0.05)

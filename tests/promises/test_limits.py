"""The checker judges a shared limit, and a grid connection's excess price."""

import pytest

from gridquorum.protocol.units import MINUTE_MS
from tests.promises.checker.lines import OVERRUN, UNMETERED
from tests.promises.recorded_district import RecordedDistrict
from tests.scenario import builders

WORKS, DEPOT = range(2)


def run_park(directory, is_shared):
    """The limit of 600 kW binds in the first hour, and cannot be kept in its last interval."""
    flexible = builders.build_load(200) | {"type": "curtailable_load", "min_fraction": 0, "cost_per_kwh": 0.6}
    document, keys = builders.build_document(), {"electricity": {"max_draw_kw": 900}}
    grid, limit = document["sites"][0], {"max_import_kw": 600, "max_export_kw": 0, "excess_price_per_kwh": 2}
    keys |= {"tariff": {"import_price": 0.2}} if is_shared else {}
    document["sites"] = [
        keys | {"id": "works", "devices": [builders.build_load(1) | {"profile": "draw"}]},
        keys | {"id": "depot", "devices": [flexible]},
    ]
    if is_shared:
        document["shared_limit"] = limit
    else:
        grid["devices"][0] |= limit
        document["sites"].append(grid)
    step = {"type": "load_step", "sites": ["works"], "market": "electricity", "duration_minutes": 10}
    document["events"] = [step | {"at_minute": 3, "delta_kw": 50}, step | {"at_minute": 77, "delta_kw": 300}]
    cells = ["draw", 500, 500, 500, 700, *[300] * 220]
    rows = zip(builders.build_rows(row_count=len(cells) - 1), cells, strict=True)
    district = RecordedDistrict(
        builders.build_scenario(directory, document, [[*row, str(cell)] for row, cell in rows])
    )
    works_key, depot_key = (district.district.keys.sites[site].meter.public_key for site in (WORKS, DEPOT))
    district.run_until(15.1)
    district.lost_keys = {depot_key}
    district.run_until(44)
    district.lost_keys = set()
    district.run_until(76)
    district.delayed_keys = {works_key}
    district.run_until(91)
    district.delayed_keys = set()
    district.run_until(93)
    # A halt skips the day's other rolls.
    district.time_ms += (26 * 60 + 1 - 93) * MINUTE_MS
    district.run_until(26 * 60 + 6)
    return district


@pytest.fixture(scope="module")
def hub(tmp_path_factory):
    return run_park(tmp_path_factory.mktemp("hub"), is_shared=True)


def test_shared_limit_passes(hub):
    assert hub.judge_schedules().violations == {}
    verdict = hub.judge_accounts()
    assert verdict.violations == {}
    assert (verdict.counts["final days"], verdict.counts["overruns"]) == (1, 2)


@pytest.mark.parametrize(("site", "kind"), [(WORKS, OVERRUN), (DEPOT, UNMETERED)])
def test_wrong_line_of_a_shared_limit_fails(hub, site, kind):
    def change_days(days):
        next(line for line in days[0].bills[site].lines if line[0] == kind)[2] -= 1

    assert any(
        f"in line {kind} " in text
        for text in hub.judge_accounts(change_days=change_days).violations["billed"]
    )


def test_excess_price_of_a_grid_connection_passes(tmp_path):
    district = run_park(tmp_path, is_shared=False)
    assert district.judge_schedules().violations == {}
    verdict = district.judge_accounts()
    assert (verdict.violations, verdict.counts["final days"]) == ({}, 1)

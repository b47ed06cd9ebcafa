"""The checker accepts a silent grid connection's row only where its tariff would choose that power."""

import pytest
from msgspec.msgpack import decode, encode

from gridquorum.protocol.encoding import encode_power_vector
from tests.promises.checker import wire
from tests.promises.recorded_district import RecordedDistrict
from tests.scenario import builders

GRID = 0
# The import is at its limit in the first, and within it in the second.
FULL_COLUMN, FREE_COLUMN = 10, 60


@pytest.fixture(scope="module", params=[{}, {"peak_charge_per_kw": 0.5, "base_peak_kw": 450}])
def district(request, tmp_path_factory):
    """The generator's outage changes the plan, and a load step makes a correction."""
    load = builders.build_load(1) | {"profile": "draw"}
    flexible = builders.build_load(300) | {"type": "curtailable_load", "min_fraction": 0, "cost_per_kwh": 0.9}
    document = builders.build_document([load, builders.GENERATOR | {"max_kw": 50, "cost_per_kwh": 0.01}])
    grid, plant = document["sites"]
    grid["devices"][0] |= {"max_import_kw": 500} | request.param
    document["sites"].append({"id": "flexible", "electricity": plant["electricity"], "devices": [flexible]})
    step = {"type": "load_step", "sites": ["plant"], "market": "electricity", "delta_kw": 60}
    document["events"] = [
        {"type": "site_silent", "sites": [grid["id"]], "at_minute": 3},
        {"type": "device_outage", "sites": ["plant"], "device_type": "generator", "at_minute": 17},
        step | {"at_minute": 33, "duration_minutes": 10},
    ]
    cells = ["draw", *([300] * 48 + [100] * 48) * 2]
    rows = zip(builders.build_rows(row_count=len(cells) - 1), cells, strict=True)
    directory = tmp_path_factory.mktemp("offers")
    district = RecordedDistrict(
        builders.build_scenario(directory, document, [[*row, str(cell)] for row, cell in rows])
    )
    district.run_until(47)
    return district


def test_rows_of_the_offer_pass(district):
    verdict = district.judge_schedules()
    assert verdict.violations == {}
    assert verdict.counts["offered rows"] >= 3
    assert verdict.counts["held in a correction"] > 0


def judge_changed_row(district, is_correction, column, power_w):
    def plant_defect(ledger):
        solves = (item for item in ledger.solves.values() if item.is_published)
        *_, solve = (item for item in solves if item.is_correction == is_correction)
        leaves = ledger.get_schedule_leaves(solve.last_height)
        row = decode(leaves[1 + GRID])
        row_w = wire.decode_vector(row[3])
        row_w[0, column] = power_w
        leaves[1 + GRID] = encode([*row[:3], encode_power_vector(row_w), *row[4:]])

    return district.judge_schedules(plant_defect).violations


@pytest.mark.parametrize(("column", "power_w"), [(FULL_COLUMN, -400_000), (FREE_COLUMN, 20_000)])
def test_row_within_the_limits_that_contradicts_the_price(district, column, power_w):
    assert "not its signed fallback" in judge_changed_row(district, False, column, power_w)["signed"][0]


def test_corrected_row_that_contradicts_the_price(district):
    assert "beyond its row and its meter" in judge_changed_row(district, True, 0, -300_000)["corrected"][0]


def test_rows_of_an_offer_with_a_price_range_pass(tmp_path):
    document = builders.build_document()
    grid = document["sites"][GRID]
    cheap = grid["devices"][0] | {"name": "cheap", "max_import_kw": 500}
    grid["devices"] = [cheap, cheap | {"name": "dear", "import_price": 0.5}]
    document["events"] = [{"type": "site_silent", "sites": [grid["id"]], "at_minute": 3}]
    district = RecordedDistrict(
        builders.build_scenario(tmp_path, document, builders.build_rows(row_count=192))
    )
    district.run_until(32)
    verdict = district.judge_schedules()
    assert verdict.violations == {}
    assert verdict.counts["offered rows"] >= 2

"""The checker accepts a cut of a silent site's fallback only where a limit or the balance needs it."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.market.solve import controller
from gridquorum.protocol.outcome import Revision
from gridquorum.protocol.units import HEAT, VECTOR_SHAPE
from tests.market.test_untraded_rows import FAULTS, HELD_SITE, create_held_scenario
from tests.promises.checker.signed_entries import SignedEntries
from tests.promises.recorded_district import RecordedDistrict
from tests.scenario import builders

LIMITS = {"max_draw_kw": 1000, "max_supply_kw": 1000}


@pytest.fixture(scope="module", params=["grid", "feeder"])
def district(request, tmp_path_factory):
    """The silent site has taken what the plant leaves of the limit. The plant needs more on the next day."""
    document = builders.build_document([builders.build_load(1, profile="draw")])
    grid, plant = document["sites"]
    plant["electricity"] = LIMITS
    load = builders.build_load(600) | {"type": "curtailable_load", "min_fraction": 0, "cost_per_kwh": 0.6}
    document["sites"].append(plant | {"id": "flexible", "devices": [load]})
    document["events"] = [{"type": "site_silent", "sites": ["flexible"], "at_minute": 5}]
    if request.param == "feeder":
        grid["electricity"]["max_draw_kw"] = grid["electricity"]["max_supply_kw"] = 3000
        grid["devices"][0]["max_import_kw"] = 3000
        document["feeders"] = [{"id": plant["feeder"], "electricity": LIMITS}]
    cells = ["draw", *[500] * 97, *[560] * 95]
    rows = zip(builders.build_rows(row_count=len(cells) - 1), cells, strict=True)
    directory = tmp_path_factory.mktemp("fallback_cuts")
    district = RecordedDistrict(
        builders.build_scenario(directory, document, [[*row, str(cell)] for row, cell in rows])
    )
    district.run_until(47)
    return district


def test_needed_cuts_pass(district):
    assert district.state.schedule.plan.is_cut.sum() == 3
    assert district.judge_schedules().violations == {}
    assert district.judge_accounts().violations == {}


@pytest.mark.parametrize(("kind", "loads_kw"), [("surplus", (300, 200)), ("shortage", (100, 300))])
def test_cut_that_the_heat_balance_needs_passes(kind, loads_kw):
    district = RecordedDistrict(create_held_scenario(kind, "heat", [FAULTS["silent"]], loads_kw))
    district.run_until(47)
    assert district.state.schedule.plan.is_cut.sum() == 3
    assert district.judge_schedules().violations == district.judge_accounts().violations == {}


def test_cut_that_the_heat_balance_does_not_need(monkeypatch):
    """The supplier could cover the uncut fallback, although none of its bids shows that."""
    district = RecordedDistrict(create_held_scenario("shortage", "heat", [FAULTS["silent"]], (100, 190)))
    district.run_until(14)
    cut_w, plan_release = np.zeros(VECTOR_SHAPE, np.int64), controller.plan_release
    cut_w[HEAT, -1] = 20_000

    def cut_first(state, solve):
        if solve.task.fallback_cuts_w:
            return plan_release(state, solve)
        return Revision.FALLBACKS, replace(solve.task, fallback_cuts_w={HELD_SITE: cut_w})

    monkeypatch.setattr(controller, "plan_release", cut_first)
    district.run_until(16)
    assert district.state.schedule.plan.is_cut.sum() == 1
    assert "not its signed fallback" in str(district.judge_schedules().violations)


def test_cut_that_no_limit_needs(district, monkeypatch):
    for name in ("compute_feeder_limits_w", "find_tariff_limits_w"):
        monkeypatch.setattr(SignedEntries, name, lambda *_: np.full((2, 96), 1_200_000))
    assert "not its signed fallback" in district.judge_schedules().violations["signed"][0]
    assert "where no limit binds it" in district.judge_accounts().violations["billed"][0]

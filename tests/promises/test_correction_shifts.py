"""The checker accepts the shift of a correction that has drift to plan, and no other change of the shifts."""

import pytest

from gridquorum.protocol.units import HEAT
from gridquorum.simulation import in_process
from gridquorum.simulation.events import LoadStep
from tests.market.limited_district import BATTERY, DEPOT, create_limited_scenario
from tests.market.test_correction_retries import add_heat_sites
from tests.market.test_corrections import create_step, run_until
from tests.market.test_slow_corrections import FIRST_STEP_S, ROUND_MS
from tests.promises.checker import wire
from tests.promises.recorded_district import RecordedDistrict


def run_slow_district(heat_minute, electricity_minute):
    """The heat step is drift, and the electricity step threatens a feeder."""
    heat_step = LoadStep(sites=("homes",), market="heat", delta_kw=-200, at_minute=heat_minute)
    events = (heat_step, create_step(300, electricity_minute))
    scenario = add_heat_sites(create_limited_scenario("feeder", (DEPOT, BATTERY), events=events), "west")
    district = RecordedDistrict(scenario)
    district.run_until((FIRST_STEP_S - 2) / 60)
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(in_process, "ROUND_MS", ROUND_MS)
        run_until(district, 21.5, spacing_s=1)
    return run_until(district, 23)


@pytest.fixture(scope="module")
def taken_in():
    return run_slow_district(20.1, 20)


@pytest.fixture(scope="module")
def taken_over():
    return run_slow_district(20, 20.2)


@pytest.fixture(params=["taken_in", "taken_over"])
def district(request):
    return request.getfixturevalue(request.param)


def find_correction(ledger):
    return next(solve for solve in ledger.solves.values() if solve.is_correction)


def list_violations(district, plant_defect):
    """`plant_defect` gets the ledger and its first correction."""
    verdict = district.judge_schedules(lambda ledger: plant_defect(ledger, find_correction(ledger)))
    return "\n".join(verdict.violations["corrected"])


def test_shift_of_new_drift_passes(district):
    shifts_w = []
    verdict = district.judge_schedules(lambda ledger: shifts_w.append(find_correction(ledger).shift))
    assert verdict.violations == {}
    assert (wire.decode_vector(shifts_w[0])[HEAT, 1:9] > 10_000).all()


def test_correction_that_is_open_at_the_end_of_the_ledger_passes(district):
    ends = []
    district.judge_schedules(lambda ledger: ends.append(find_correction(ledger).last_height))
    verdict = district.judge_schedules(max_height=ends[0] - 1)
    assert (verdict.violations, verdict.counts["corrections with drift"]) == ({}, 1)


@pytest.mark.parametrize(
    ("columns", "added_w", "text"),
    [
        (0, 1, "does not keep the shifts"),
        (9, 1, "does not keep the shifts"),
        (4, -2, "evenly within the cap"),
        (4, -1_000_000, "evenly within the cap"),
        (slice(1, 9), 1_000_000, "evenly within the cap"),
    ],
)
def test_other_shift_fails(district, columns, added_w, text):
    def change_shift(_, correction):
        shift_w = wire.decode_vector(correction.shift).astype("<i4")
        shift_w[HEAT, columns] += added_w
        correction.shift = shift_w.tobytes()

    assert text in list_violations(district, change_shift)


def test_shift_without_new_drift_fails(taken_in):
    def remove_drift(_, correction):
        correction.drift_heights = ()

    assert "does not keep the shifts" in list_violations(taken_in, remove_drift)


def test_drift_that_a_young_correction_takes_in_fails(taken_in):
    def advance_drift(_, correction):
        correction.drift_heights = (correction.first_height + 1,)

    assert "takes in drift after only 2000 ms" in list_violations(taken_in, advance_drift)


def test_drift_of_a_young_predecessor_fails(taken_over):
    def shorten_predecessor(ledger, correction):
        ledger.solves[correction.number - 1].deadline_height = correction.first_height - 1

    assert "does not keep the shifts" in list_violations(taken_over, shorten_predecessor)


def test_roll_that_gives_way_fails(taken_over):
    def change_trigger(ledger, correction):
        ledger.solves[correction.number - 1].trigger = wire.ROLL

    assert "gives way to a correction" in list_violations(taken_over, change_trigger)


def test_correction_without_a_successor_fails(district):
    def remove_successors(ledger, correction):
        for number in range(correction.number + 1, max(ledger.solves) + 1):
            del ledger.solves[number]

    assert "no solve follows" in list_violations(district, remove_successors)

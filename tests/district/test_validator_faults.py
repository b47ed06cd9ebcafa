import pytest

from gridquorum.simulation.events import SiteSilent, ValidatorFault
from tests.district.support import SIZES, District, list_outcomes

pytestmark = pytest.mark.district


def list_replicas(report):
    return [validator["index"] for validator in report["validators"]]


@pytest.mark.parametrize("size", SIZES)
def test_solve_finishes_when_its_leader_is_killed(tmp_path, size):
    district = District(tmp_path, size)
    district.add_events(ValidatorFault(at_solve=1, at_round=10, mode="crash", count=1))

    report = district.simulate("--solves", 2)

    (crash,) = report["events"]
    assert list_outcomes(report) == [("roll", "published")] * 2
    assert crash["start_height"] < report["solves"][0]["height"]
    assert sorted(list_replicas(report) + crash["validators"]) == list(range(size.validator_count))


@pytest.mark.parametrize("size", SIZES)
def test_solves_finish_with_f_validators_down_and_a_tenth_of_the_sites_silent(tmp_path, size):
    district = District(tmp_path, size)
    silent_ids = [site.id for site in district.scenario.sites[::10]]
    district.add_events(
        ValidatorFault(at_solve=1, at_round=5, mode="crash", count=size.max_faulty),
        SiteSilent(at_solve=2, at_round=1, sites=tuple(silent_ids)),
    )

    report = district.simulate("--solves", 4)

    # A repeat follows the first plan without the silent sites, unless that is certified.
    triggers = "roll", "roll", "roll" if report["solves"][1]["is_certified"] else "request", "roll"
    assert list_outcomes(report) == [(trigger, "published") for trigger in triggers]
    assert len(report["validators"]) == size.validator_count - size.max_faulty
    held_ids = [district.read_json(f"states/solve-000{solve}.json")["held_sites"] for solve in range(1, 5)]
    assert held_ids == [[], *[silent_ids] * 3]


@pytest.mark.parametrize("size", SIZES)
@pytest.mark.parametrize(
    "duration", [{"duration_seconds": 3}, {"duration_minutes": 20}], ids=["wall", "simulated"]
)
def test_ledger_halts_without_a_quorum_and_resumes_when_one_validator_returns(tmp_path, size, duration):
    district = District(tmp_path, size)
    district.add_events(
        ValidatorFault(at_solve=2, at_round=2, mode="crash", validators=tuple(range(size.max_faulty))),
        ValidatorFault(at_solve=2, at_round=2, mode="crash", validators=(size.max_faulty,), **duration),
    )

    report = district.simulate("--solves", 4)

    returning = report["events"][1]
    # The blocks whose votes were already sent may still be finalized.
    assert returning["end_height"] <= returning["start_height"] + 2
    assert report["solves"][1]["height"] > returning["end_height"]
    assert [solve["outcome"] for solve in report["solves"][2:]] == ["published"] * 2
    assert list_replicas(report) == list(range(size.max_faulty, size.validator_count))


def test_permanent_halt_ends_the_run_with_a_report(tmp_path):
    district = District(tmp_path)
    district.add_events(ValidatorFault(at_minute=3, mode="crash", count=2))

    result = district.run("--solves", 5)

    assert result.returncode == 1
    assert "the ledger is halted" in result.stderr
    assert "2 of 4 validators are available, a quorum is 3" in result.stderr
    report = district.check_output()
    assert list_outcomes(report) == [("roll", "published")] * 2
    assert report["halt"]["is_caused_by_events"]


@pytest.mark.parametrize("mode", ["crash", "pause", "partition", "wipe", "rollback"])
def test_faulty_leader_returns_as_an_identical_replica(tmp_path, mode):
    district = District(tmp_path)
    district.add_events(ValidatorFault(at_solve=2, at_round=2, duration_minutes=3, mode=mode, count=1))

    report = district.simulate("--solves", 3)

    assert list_outcomes(report) == [("roll", "published")] * 3
    assert report["events"][0]["end_height"] > report["solves"][1]["height"]
    assert list_replicas(report) == [0, 1, 2, 3]

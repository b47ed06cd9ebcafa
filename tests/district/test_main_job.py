import pytest

from gridquorum.simulation.events import DeviceOutage, LoadStep, SiteAttack, SiteSlow
from gridquorum.simulation.scenario_events import create_load_step
from tests.district.support import SIZES, District, list_outcomes
from tests.oracle.central import solve_central

pytestmark = pytest.mark.district


@pytest.mark.parametrize("size", SIZES)
def test_load_step_triggers_a_solve_and_the_meters_show_repayment(tmp_path, size):
    district = District(tmp_path, size)
    step = create_load_step(district.scenario, at_minute=1, duration_minutes=12)
    step_kwh = step.delta_kw * len(step.sites) * 12 / 60
    district.add_events(step)

    report = district.simulate("--minutes", 45)

    assert list_outcomes(report)[:3] == [("roll", "published"), ("roll", "published"), ("drift", "published")]
    assert 1 < report["solves"][2]["start_minute"] < 13
    assert all(outcome == "published" for _, outcome in list_outcomes(report))
    disturbed, *repaying = (interval["electricity"] for interval in report["intervals"])
    assert disturbed["metered_kwh"] - disturbed["scheduled_kwh"] == pytest.approx(step_kwh, rel=0.01)
    assert len(repaying) == 2
    # The market carries a remainder that would vanish in the balance tolerance.
    account = report["balancing_account"]["electricity"]
    assert abs(account["carried_kwh"]) < 2 * district.scenario.balance_tolerance_kw / 4
    share_kwh = (step_kwh - account["carried_kwh"]) / 8
    first_kwh, second_kwh = (-energy["demand_response_kwh"] for energy in repaying)
    assert second_kwh == pytest.approx(share_kwh, rel=0.02)
    # The step's last minute may be read only after the last solve that plans the first of these intervals.
    assert 11 / 12 * share_kwh <= first_kwh <= 1.02 * share_kwh
    assert account["repaid_kwh"] == pytest.approx(first_kwh + second_kwh, abs=0.01)
    shed_kwh = sum(energy["unshifted_kwh"] - energy["metered_kwh"] for energy in repaying)
    assert shed_kwh == pytest.approx(account["repaid_kwh"], rel=0.3)
    assert "demand-response," in (district.output_directory / "schedules/solve-0003.csv").read_text()


def test_min_rounds_prolongs_every_solve(tmp_path):
    report = District(tmp_path).simulate("--solves", 2, "--min-rounds", 80)

    assert list_outcomes(report) == [("roll", "published")] * 2
    assert all(solve["round_count"] >= 80 for solve in report["solves"])


def test_site_plans_without_a_failed_device_until_it_returns(tmp_path):
    district = District(tmp_path)
    centre = next(site for site in district.scenario.sites if site.kind == "energy_centre")
    district.add_events(DeviceOutage(at_minute=2, duration_minutes=15, sites=(centre.id,), device_type="chp"))

    report = district.simulate("--minutes", 25)

    assert "request" in [solve["trigger"] for solve in report["solves"] if 2 <= solve["start_minute"] < 3]
    for solve in report["solves"]:
        states = district.read_json(f"states/solve-{solve['solve']:04}.json")["sites"][centre.id]
        pairs = zip(centre.devices, states, strict=True)
        failed_types = {device.type_name for device, state in pairs if state.get("out_of_service")}
        assert failed_types == ({"chp"} if 2 <= solve["start_minute"] < 17 else set())


def test_slow_sites_miss_rounds_without_stalling_them(tmp_path):
    district = District(tmp_path)
    slow_ids = tuple(site.id for site in district.scenario.sites[:2])
    district.add_events(SiteSlow(at_solve=1, at_round=1, sites=slow_ids, delay_ms=400, probability=0.5))

    (solve,) = district.simulate("--solves", 1)["solves"]

    assert solve["outcome"] == "published"
    assert 0 < solve["submission_count"] < solve["round_count"] * district.size.site_count


def test_infeasible_solve_publishes_nothing_and_says_where_it_failed(tmp_path):
    district = District(tmp_path)
    supplier_types = ("grid", "chp", "generator", "storage")
    for device_type in supplier_types:
        sites = [
            site for site in district.scenario.sites if device_type in {d.type_name for d in site.devices}
        ]
        site_ids = tuple(site.id for site in sites)
        district.add_events(DeviceOutage(at_minute=0, sites=site_ids, device_type=device_type))

    report = district.simulate("--solves", 2)

    assert [solve["outcome"] for solve in report["solves"]] == ["published", "failed"]
    failure = report["solves"][1]["failure"]
    assert (failure["cause"], failure["market"]) == ("infeasible", "electricity")
    assert failure["imbalance_kw"] > district.scenario.balance_tolerance_kw
    assert [path.name for path in (district.output_directory / "schedules").iterdir()] == ["solve-0001.csv"]


def test_meter_attack_reaches_the_ledger_as_rejections(tmp_path):
    district = District(tmp_path)
    site_id = district.scenario.sites[0].id
    district.add_events(
        SiteAttack(at_minute=2, duration_minutes=5, sites=(site_id,), mode="meter_rollback"),
        LoadStep(at_minute=60, sites=(site_id,), market="electricity", delta_kw=1),
    )

    report = district.simulate("--minutes", 10)

    assert [event["fired"] for event in report["events"]] == [True, False]
    assert {item["site_id"] for item in report["rejections"] if item["reason"] == "implausible_register"} == {
        site_id
    }


def test_members_costs_with_cooperation_sum_to_the_central_optimum(tmp_path):
    district = District(tmp_path)
    savings, optimum = district.simulate()["savings"], solve_central(district.scenario)

    assert savings["cost"] == pytest.approx(optimum.cost, abs=0.003 * optimum.absolute_cost)
    assert savings["cost"] == pytest.approx(sum(member["cost"] for member in savings["members"]), abs=0.2)
    assert savings["peak_kw"] <= savings["max_import_kw"] + district.scenario.balance_tolerance_kw
    assert savings["cost"] < savings["standalone_cost"]
    rows = (district.output_directory / "savings.csv").read_text().splitlines()
    assert len(rows) == 1 + len(savings["members"]) == district.size.site_count

"""Tampering opens a case that blocks payouts, until a ruling says who pays."""

import pytest
from pytest import approx

from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.cases import Dispute, Verdict
from gridquorum.simulation.events import LoadStep, SiteAttack
from tests.market_scenarios.sites import IMPORT_PRICE, create_generator, create_grid, create_load, create_site


def run_theft(start_district):
    """For two hours the thief's meter shows half of its 600 kW."""
    district = start_district(
        create_grid(3000),
        create_site("thief", create_load(600), feeder="east"),
        create_site("office", create_load(200), feeder="east"),
        create_site("depot", create_load(400), feeder="west"),
    )
    district.run_until(30)
    district.start_event(SiteAttack, "thief", mode="meter_scale", magnitude=0.5, duration_minutes=120)
    district.run_until(170)
    return district, district.list_cases()


def test_liable_site_pays_for_the_stolen_energy(start_district):
    district, cases = run_theft(start_district)
    for case in cases:
        district.rule_on_case(case, Verdict.SITE_LIABLE, "thief", penalty=50)
    district.run_until(200)
    assert district.outcome.open_case_count == 0
    assert district.sum_lines("thief", LineKind.PENALTY) == approx(50 * len(cases))
    blocked_amount = district.get_blocked_amount("thief")
    district.finish_day()
    assert district.sum_final_lines("thief", LineKind.RESTITUTION) == approx(blocked_amount, rel=0.01)
    energy_kinds = LineKind.TRADE, LineKind.DEVIATION, LineKind.RESTITUTION
    assert district.sum_final_lines("thief", *energy_kinds) == approx(IMPORT_PRICE * 600 * 24, abs=1)
    assert district.sum_final_lines("thief") > IMPORT_PRICE * 600 * 24 + 25
    assert district.sum_final_lines("depot") <= IMPORT_PRICE * 400 * 24 + 2


def test_dismissed_gap_is_shared_by_its_feeder(start_district):
    district, cases = run_theft(start_district)
    district.submit(Dispute(cases[0], "The meter is sealed."), district.get_site_keys("thief").owner)
    for case in cases:
        district.rule_on_case(case, Verdict.DISMISSED)
    district.run_until(200)
    assert district.outcome.open_case_count == 0
    assert district.get_blocked_amount("thief") == 0
    district.finish_day()
    shares = [
        district.sum_final_lines(site_id, LineKind.FEEDER_LOSS) for site_id in ("thief", "office", "depot")
    ]
    assert min(shares[:2]) > 0.3 * sum(shares) > 0
    assert shares[2] == approx(0, abs=0.1)


@pytest.mark.parametrize(
    ("mode", "rule"),
    [("meter_rollback", "meter_rollback"), ("meter_forge", "meter_forgery")],
    ids=["rollback", "forgery"],
)
def test_tampering_blocks_payouts_until_the_ruling(start_district, mode, rule):
    district = start_district(
        create_grid(1000),
        create_site("works", create_load(600), feeder="east"),
        create_site("engine", create_generator(400, 0.1), feeder="east"),
    )
    district.run_until(20)
    district.start_event(SiteAttack, "engine", mode=mode, duration_minutes=20)
    district.run_until(80)
    assert ("engine", rule) in district.list_flags()
    assert district.get_blocked_amount("engine") == district.bills[-1]["engine"].deposit_micros / 1e6 > 0
    for case in district.list_cases():
        district.rule_on_case(case, Verdict.DISMISSED)
    district.run_until(110)
    assert district.get_blocked_amount("engine") == 0


def test_false_check_meter_costs_no_site(start_district):
    district = start_district(
        create_grid(3000),
        create_site("works", create_load(600), feeder="east"),
        create_site("depot", create_load(400), feeder="west"),
    )
    district.run_until(30)
    district.start_event(SiteAttack, "works", mode="check_meter_scale", magnitude=1.3, duration_minutes=45)
    district.run_until(80)
    (case,) = district.list_cases()
    district.rule_on_case(case, Verdict.CHECK_METER_FALSE)
    district.run_until(95)
    district.finish_day()
    assert district.sum_final_lines("works") == approx(IMPORT_PRICE * 600 * 24, abs=2)


def test_silent_meter_is_flagged_until_its_readings_arrive(start_district):
    district = start_district(
        create_grid(3000),
        create_site("works", create_load(600), feeder="east"),
        create_site("office", create_load(200), feeder="east"),
        reading_period_ms=900_000,
    )
    district.run_until(16)
    district.delay_readings("works", 150)
    district.start_event(LoadStep, "works", market="electricity", delta_kw=100, duration_minutes=60)
    district.run_until(160)
    assert district.list_flags() == [("works", "meter_silent")]
    district.run_until(200)
    assert district.outcome.open_case_count == 0
    assert district.get_blocked_amount("works") == 0
    district.finish_day()
    assert district.sum_final_lines("office", LineKind.FEEDER_LOSS) == approx(0, abs=0.05)

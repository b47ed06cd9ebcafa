"""Which ruling decides a gap, and which part of the gap a liable site pays."""

from itertools import permutations

import numpy as np
import pytest

from gridquorum.market.credit.cases import Case, Cases, Resolution
from gridquorum.market.settlement.interval_terms import GapRuling, list_gap_rulings
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.cases import Ruling, Verdict
from gridquorum.protocol.outcome import Clearance, Flag
from tests.final_run.districts import District, record_intervals, start_ledger
from tests.final_run.test_balances import settle_with_ruling
from tests.known_bugs import mark_known_bug


def create_resolution(site, rule, verdict, liable_site=None, feeder=0, clearance=Clearance.RULING):
    ruling = Ruling(sequence=0, case=0, verdict=verdict, liable_site=liable_site)
    return Resolution(Flag(site, rule, feeder=feeder, clearance=clearance), ruling)


def list_rulings(resolved, unresolved):
    open_cases = {number: Case(item.flag, {}, {}) for number, item in enumerate(unresolved)}
    return list_gap_rulings(Cases(open_cases, {}, resolutions=tuple(resolved)))


def list_first_rulings(first, second):
    """Return those that decide the gap, if `second` are ruled in a later interval than `first`."""
    return list_rulings(first, second) or list_rulings(second, ())


DISMISSAL = create_resolution(1, "meter_equivocation", Verdict.DISMISSED)
OTHER_OFFENCE = create_resolution(2, "meter_rollback", Verdict.SITE_LIABLE, 2)


@pytest.mark.parametrize(
    ("rule", "others"), [("feeder_gap", (DISMISSAL, OTHER_OFFENCE)), ("meter_rollback", (DISMISSAL,))]
)
def test_thief_pays_for_the_gap_in_any_order_of_the_rulings(rule, others):
    theft = create_resolution(0, rule, Verdict.SITE_LIABLE, 0)
    for order in permutations((theft, *others)):
        for count in range(len(order) + 1):
            assert list_first_rulings(order[:count], order[count:]) == [GapRuling(1, Verdict.SITE_LIABLE, 0)]


def test_all_liable_sites_share_a_gap_without_a_case_in_any_order_within_one_interval():
    theft = create_resolution(0, "meter_rollback", Verdict.SITE_LIABLE, 0)
    for order in permutations((theft, DISMISSAL, OTHER_OFFENCE)):
        assert {item.liable_site for item in list_rulings(order, ())} == {0, 2}


def test_dismissal_waits_for_no_silent_meter_and_no_other_feeder():
    silence = create_resolution(0, "meter_silent", Verdict.DISMISSED, clearance=Clearance.COMPLETE_READINGS)
    other_gap = create_resolution(None, "feeder_gap", Verdict.DISMISSED, feeder=1)
    assert list_rulings([DISMISSAL], [silence, other_gap]) == [GapRuling(1, Verdict.DISMISSED)]


def compute_restitution_micros(check_meter_gain, site_gain):
    district = District(0, day_count=2)
    district.gains[7, 0], district.gains[0, 0, 40:110] = check_meter_gain, site_gain
    ledger = settle_with_ruling(district, GapRuling(1, Verdict.SITE_LIABLE, 0))
    interval_error_micros = 200 * abs(check_meter_gain - 1) * district.true_wh[7, 0].max()
    return ledger.sum_lines(LineKind.RESTITUTION)[0], interval_error_micros


@pytest.mark.parametrize("check_meter_gain", [0.99, 1.01])
def test_liable_site_pays_for_no_meter_errors_before_a_ruling_without_a_finding(check_meter_gain):
    amount_micros, interval_error_micros = compute_restitution_micros(check_meter_gain, 1)
    assert abs(amount_micros) <= interval_error_micros


@pytest.mark.parametrize("check_meter_gain", [0.99, 1.01])
def test_thief_pays_for_no_meter_errors_while_its_gap_is_in_doubt(check_meter_gain):
    amount_micros, interval_error_micros = compute_restitution_micros(check_meter_gain, 0.5)
    assert amount_micros == pytest.approx(
        compute_restitution_micros(1, 0.5)[0], abs=10 * interval_error_micros
    )


@pytest.mark.parametrize(
    "first_count", [2, pytest.param(1, marks=mark_known_bug("journal/bugs/bug-ruling-empties-other-case.md"))]
)
def test_two_liable_sites_each_pay_a_part_of_a_gap_without_a_case(first_count):
    """`first_count` of the rulings are in one interval, and the rest in the next."""
    district = District(0, day_count=2, load_range_wh=(100_000, 100_001))
    district.prices[:], district.gains[[0, 2], 0, 40:110] = 200_000, 0.5
    resolutions = [create_resolution(site, "meter_rollback", Verdict.SITE_LIABLE, site) for site in (0, 2)]
    ledger = start_ledger(district)
    ledger.add_readings(district.sign_all_readings())
    record_intervals(ledger, district, 120)
    first, second = resolutions[:first_count], resolutions[first_count:]
    record_intervals(ledger, district, 121, rulings=list_rulings(first, second))
    record_intervals(ledger, district, 122, rulings=list_rulings(second, ()))
    record_intervals(ledger, district)
    ledger.finish_runs()
    restitutions_micros = ledger.sum_lines(LineKind.RESTITUTION)
    assert np.flatnonzero(restitutions_micros).tolist() == [0, 2]
    stolen_wh = (district.true_wh - district.metered_wh)[[0, 2], 0].sum(1)
    assert restitutions_micros[[0, 2]] / restitutions_micros.sum() == pytest.approx(
        stolen_wh / stolen_wh.sum(), abs=0.1
    )

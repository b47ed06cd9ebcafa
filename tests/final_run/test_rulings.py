"""Which ruling decides a gap, and which part of the gap a liable site pays."""

from itertools import permutations

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.market.credit.cases import Case, Cases, Resolution
from gridquorum.market.settlement.interval_terms import GapRuling, list_gap_rulings, list_liable_cases
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.cases import Ruling, Verdict
from gridquorum.protocol.outcome import Clearance, Flag
from tests.final_run.districts import FIRST_INTERVAL, District, record_intervals, start_ledger
from tests.final_run.test_balances import settle_with_ruling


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


def settle_thefts(rulings_by_index, thieves=(0, 2), day_count=2):
    """Return the restitutions. Each item has the arguments of `record_rulings`."""
    district = District(0, day_count=day_count, load_range_wh=(100_000, 100_001))
    district.prices[:], district.gains[list(thieves), 0, 40:110] = 200_000, 0.5
    ledger = start_ledger(district)
    ledger.add_readings(district.sign_all_readings())
    for index, arguments in rulings_by_index.items():
        record_intervals(ledger, district, index)
        record_rulings(ledger, district, *arguments)
    record_intervals(ledger, district)
    ledger.finish_runs()
    return ledger.sum_lines(LineKind.RESTITUTION), (district.true_wh - district.metered_wh)[:, 0].sum(1)


def record_rulings(ledger, district, resolved, unresolved=()):
    open_cases = {item.flag.case: Case(item.flag, {}, {}) for item in unresolved}
    case_count = max(item.flag.case for item in (*resolved, *unresolved))
    cases = Cases(open_cases, {}, case_count, tuple(resolved))
    position = district.create_position(ledger.days.next_interval - FIRST_INTERVAL)
    ledger.record_interval(position, rulings=list_gap_rulings(cases), liable_cases=list_liable_cases(cases))


def create_numbered_resolution(number, site, rule="meter_rollback", verdict=Verdict.SITE_LIABLE):
    resolution = create_resolution(site, rule, verdict, site if verdict == Verdict.SITE_LIABLE else None)
    return replace(resolution, flag=replace(resolution.flag, case=number))


FIRST, SECOND = create_numbered_resolution(1, 0), create_numbered_resolution(2, 2)
LATER_GAP = create_numbered_resolution(3, None, "feeder_gap", Verdict.DISMISSED)


@pytest.mark.parametrize(
    "rulings_by_index",
    [
        {120: ([FIRST, SECOND],)},
        {120: ([FIRST], [SECOND]), 121: ([SECOND],)},
        {120: ([SECOND], [FIRST]), 200: ([FIRST],)},
        {120: ([FIRST], [SECOND]), 130: ([SECOND], [LATER_GAP])},
    ],
    ids=["one interval", "next interval", "next day", "beside a later gap case"],
)
def test_two_liable_sites_each_pay_a_part_of_a_gap_without_a_case(rulings_by_index):
    restitutions_micros, stolen_wh = settle_thefts(rulings_by_index, day_count=3)
    assert np.flatnonzero(restitutions_micros).tolist() == [0, 2]
    assert restitutions_micros[[0, 2]] / restitutions_micros.sum() == pytest.approx(
        stolen_wh[[0, 2]] / stolen_wh.sum(), abs=0.1
    )
    assert restitutions_micros.sum() == pytest.approx(200 * stolen_wh.sum(), rel=0.02)


@pytest.mark.parametrize(
    "rulings_by_index",
    [
        {120: ([FIRST],), 121: ([SECOND],)},
        {120: ([FIRST], [SECOND]), 121: ([create_numbered_resolution(2, 2, verdict=Verdict.DISMISSED)],)},
        {120: ([create_numbered_resolution(1, 0, "feeder_gap")], [SECOND]), 121: ([SECOND],)},
    ],
    ids=["opened later", "dismissed", "the gap's own case"],
)
def test_other_case_takes_no_part_of_a_restitution(rulings_by_index):
    restitutions_micros, stolen_wh = settle_thefts(rulings_by_index, thieves=[0])
    assert restitutions_micros[0] == pytest.approx(200 * stolen_wh[0], rel=0.02)
    assert abs(restitutions_micros[2]) < restitutions_micros[0] / 100

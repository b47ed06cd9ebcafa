"""How blocks advance a day's final run: between solves, across restarts, and beside cases."""

import copy

import numpy as np
import pytest

from gridquorum import market
from gridquorum.market.settlement import open_days
from gridquorum.market.solve.triggers import get_next_solve
from gridquorum.market.state import State, decode_snapshot
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.cases import Ruling, Verdict
from gridquorum.protocol.outcome import DocumentKind
from gridquorum.protocol.parameters import BillingParameters
from gridquorum.protocol.units import DAY_MS, HORIZON, INTERVAL_MS
from gridquorum.simulation.events import DeviceOutage
from tests.attacks.attack_run import ObservedDistrict
from tests.attacks.test_money import PLANT, create_scenario, delay_readings
from tests.audit.statements import shorten_days
from tests.market import test_standby_plant as standby
from tests.market.final_days import finalize_days
from tests.market.test_late_readings import GRID, ExactDistrict
from tests.market.test_reconciliation import vote
from tests.membership.changing_district import start_district

DAY_INTERVAL_COUNT = 4


@pytest.fixture
def district(monkeypatch):
    """The first day's run has started, and no solve is open."""
    shorten_days(monkeypatch, DAY_INTERVAL_COUNT)
    district = start_district()
    end_interval = district.genesis.first_interval + DAY_INTERVAL_COUNT + open_days.REPORTED_INTERVAL_COUNT
    district.run_intervals(end_interval - 1 - district.get_interval())
    end_ms = end_interval * INTERVAL_MS
    district.commit(district._sign_readings(end_ms), elapsed_ms=end_ms - district.time_ms)
    district.commit(elapsed_ms=1)
    assert district.state.settlement.days.run is not None
    return district


def finish_run(district):
    """Return the documents of its blocks."""
    documents = []
    while district.state.settlement.days.run is not None:
        assert market.get_due_time_ms(district.state) <= district.time_ms
        district.commit()
        documents += [document.root for document in district.transition.documents]
    return documents


def test_solve_opens_at_once_and_no_block_of_it_advances_the_run(district):
    run = district.state.settlement.days.run
    roll_ms = get_next_solve(district.state, district.time_ms)[0]
    assert district.commit(elapsed_ms=roll_ms - district.time_ms).open_solve is not None
    assert district.run_solve().failure is None
    assert district.state.settlement.days.run is run
    finish_run(district)
    assert DocumentKind.FINAL_DAY in district.outcome.document_kinds


def test_run_continues_identically_from_a_snapshot_of_any_step(district):
    restored, expected = copy.deepcopy(district), finish_run(district)
    documents = []
    while restored.state.settlement.days.run is not None:
        restored.state = decode_snapshot(restored.genesis, market.encode_state(restored.state), State)
        restored.commit()
        documents += [document.root for document in restored.transition.documents]
    assert documents == expected != []


def test_open_days_are_bounded_after_a_long_halt_with_a_dead_meter():
    district = ExactDistrict(0, billing=BillingParameters(final_run_delay_day_count=1))
    end_ms = district.start_ms + 4 * DAY_MS
    for time_ms in [end_ms] + [end_ms + INTERVAL_MS] * (3 * HORIZON + 4):
        district.commit(time_ms=time_ms)
    assert len(district.bills) == 3 * HORIZON and not district.published_days.summaries
    district.commit(time_ms=end_ms + INTERVAL_MS + open_days.MIN_DEADLINE_MS)
    district.commit()
    assert len(district.bills) > 3 * HORIZON and len(district.published_days.summaries) == 2


def run_theft(is_late, ruling_index=None):
    """Site 0 bypasses its meter in ten intervals, whose readings may be late. The first day becomes final."""
    district = ExactDistrict(0, deviating_sites=())
    district.true_wh = np.tile(district.true_wh, 2)
    district.true_wh[GRID:, 8:18] += 50_000
    for index in range(HORIZON + open_days.REPORTED_INTERVAL_COUNT):
        late_meters = range(len(district.meters) * (is_late and 7 <= index < 20))
        district.run_interval(dict.fromkeys(late_meters, 0), offsets_ms=())
        if index == ruling_index:
            assert vote(district, Ruling(0, 1, Verdict.SITE_LIABLE, 0), range(3)) == []
    assert district.published_days.findings
    return district


def test_final_run_opens_the_case_of_a_theft_that_late_readings_have_hidden():
    district = run_theft(is_late=True)
    (case,) = district.state.credit.cases.open_cases.values()
    assert case.flag.rule == "feeder_gap" and district.flags[0] == case.flag
    assert not any(district.list_totals(LineKind.FEEDER_LOSS))


def test_final_run_does_not_reopen_a_case_that_a_ruling_has_closed():
    district = run_theft(is_late=False, ruling_index=30)
    assert district.state.credit.cases.open_cases == {}
    assert district.published_days.sum_lines(0, LineKind.RESTITUTION) > 0


def test_charge_for_a_failed_solve_does_not_depend_on_when_readings_arrive():
    """The plant's outage ends early, so its meter shows more than its last row."""
    lines_micros = []
    for delay_ms in (0, 20 * 60_000):
        district = ObservedDistrict(create_scenario(1500))
        district.add_event(DeviceOutage(("plant",), "generator", at_minute=14, duration_minutes=20))
        if delay_ms:
            delay_readings(district, PLANT, delay_ms)
        district.run_until(90)
        lines_micros.append(finalize_days(district.state).sum_lines(PLANT, LineKind.FAILED_SOLVE))
    assert lines_micros[0] == lines_micros[1] > 0


def test_real_plant_whose_readings_are_late_pays_for_no_withdrawn_supply():
    """It has shown its supply in interval 2, and fails before interval 3."""
    outage = DeviceOutage(("standby",), "generator", at_minute=44)
    district = standby.start_standby_district(sheddable_kw=600, peak_intervals=[2, 3, 4], events=[outage])
    delay_readings(district, standby.STANDBY, 60 * 60_000)
    district.run_until(140)
    kind, final = LineKind.WITHDRAWN_SUPPLY, finalize_days(district.state)
    assert kind in {line.kind for _, bills in district.bills for line in bills[standby.STANDBY].lines}
    assert final.sum_lines(standby.STANDBY, kind) == 0

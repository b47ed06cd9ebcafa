"""The checker recomputes what provisional plans and late corrections trade, and catches an error in each."""

from types import SimpleNamespace

import numpy as np
import pytest

from tests.known_bugs import mark_known_bug
from tests.promises.checker import lines, positions, wire
from tests.promises.checker.denials import Surcharges
from tests.promises.checker.denied_changes import compute_denied_changes
from tests.promises.checker.signed_entries import SignedEntries
from tests.promises.recorded_district import RecordedDistrict
from tests.promises.test_accounts import check_violation
from tests.scenario import builders

GRID, PLANT, FLEXIBLE = range(3)


def run_district(directory, *events):
    """The connection is full, so a slow flexible site sets the price."""
    generator = builders.GENERATOR | {"max_kw": 100, "cost_per_kwh": 0.01}
    document = builders.build_document([builders.build_load(300), generator])
    grid, plant = document["sites"]
    grid["devices"][0]["max_import_kw"] = 380
    load = builders.build_load(250) | {"type": "curtailable_load", "min_fraction": 0, "cost_per_kwh": 0.6}
    document["sites"].append(plant | {"id": "flexible", "devices": [load]})
    document["events"] = list(events)
    district = RecordedDistrict(
        builders.build_scenario(directory, document, builders.build_rows(row_count=192))
    )
    district.run_until(47)
    return district


def run_outage(directory, delay_ms):
    slow = {"type": "site_slow", "sites": ["flexible"], "delay_ms": delay_ms, "duration_minutes": 3}
    outage = {"type": "device_outage", "sites": ["plant"], "device_type": "generator"}
    return run_district(directory, slow | {"at_minute": 13.5}, outage | {"at_minute": 14.5})


def run_denial(tmp_path_factory, market):
    """Return the first district whose slow site pays a denial line of `market`."""
    for delay_ms in (1950, 7000, 1500, 3000, 2500, 5000, 11_000):
        district = run_outage(tmp_path_factory.mktemp("trades"), delay_ms)
        if any(lines.get_amount(item.bills[FLEXIBLE], lines.DENIAL, market) for item in district.documents):
            return district
    pytest.fail(f"no delay causes a denial line of market {market}")


@pytest.fixture(scope="module")
def district(tmp_path_factory):
    return run_denial(tmp_path_factory, None)


@pytest.fixture(scope="module")
def corrected_district(tmp_path_factory):
    """A provisional correction has traded an interval that had begun."""
    return run_denial(tmp_path_factory, 0)


@pytest.mark.parametrize(
    "delay_ms",
    [7000, pytest.param(3000, marks=mark_known_bug("journal/bugs/bug-honest-slow-site-pays-denial.md"))],
)
def test_honest_slow_site_pays_no_denial_surcharge(tmp_path, delay_ms):
    documents = run_outage(tmp_path, delay_ms).documents
    assert sum(lines.sum_lines(item.bills[FLEXIBLE], lines.DENIAL) for item in documents) < 10_000


def test_denial_in_an_interval_that_has_begun(corrected_district):
    def plant_defect(_, documents):
        for bill in (document.bills[FLEXIBLE] for document in documents):
            bill.lines[:] = [line for line in bill.lines if line[:2] != [lines.DENIAL, 0]]

    assert corrected_district.judge_accounts().violations == {}
    check_violation(corrected_district, plant_defect, "has 0 in line 20 of market 0")


def test_true_trades_pass(district):
    verdict = district.judge_accounts()
    assert verdict.violations == {}
    assert verdict.counts["surcharges"] > 0


@pytest.mark.parametrize(
    ("site", "error_micros"), [(FLEXIBLE, -1), (FLEXIBLE, 1), (PLANT, -200), (PLANT, 200), (GRID, -1)]
)
def test_false_surcharge_or_share(district, site, error_micros):
    def plant_defect(_, documents):
        document = next(item for item in documents if lines.sum_lines(item.bills[FLEXIBLE], lines.DENIAL))
        document.bills[site].lines.append([lines.DENIAL, None, error_micros])

    check_violation(district, plant_defect, "has a denial line of")


def test_checker_expects_no_surcharge_for_a_plan_that_only_others_deny():
    def create_position(row_w, price_micros, certified=None, previous=None, deniers=()):
        power_w, prices = np.array([(0, 0), (row_w, 0), (-row_w, 0)]), np.full((3, 2), price_micros)
        denied_w = compute_denied_changes(deniers, certified, previous, power_w)
        return positions.Position(
            power_w, power_w, 0, prices, *[None] * 5, certified, deniers, True, denied_w
        )

    certified = create_position(0, 250_000)
    first = create_position(4000, 500_000, certified, certified, (PLANT,))
    second = create_position(400_000, 1_000_000, certified, first, (FLEXIBLE,))
    third = create_position(400_000, 2_000_000, certified, second, (PLANT,))
    surcharges = Surcharges(SimpleNamespace(scarcity_cap_micros_per_kwh=1_000_000))
    surcharges.add_plan(1, second.deniers, {0: (first, second)}, [], {0})
    surcharges.add_plan(2, third.deniers, {0: (second, third)}, [], {0})
    surcharges.add_plan(3, (), {0: (third, certified)}, [(certified, certified)], set())
    assert sorted(surcharges) == [(3, PLANT, 250_000, 250_000), (3, FLEXIBLE, 0, 0)]


def test_trades_of_provisional_plans_that_would_stand(corrected_district, monkeypatch):
    monkeypatch.setattr(positions, "MAX_PROVISIONAL_INTERVAL_COUNT", 0)
    check_violation(corrected_district, lambda *_: None, "in line 0 of market 0")


def test_correction_whose_result_was_later_than_its_bill_assumes(corrected_district):
    def plant_defect(ledger, _):
        *_, solve = (item for item in ledger.solves.values() if item.is_correction and item.is_published)
        ledger.get_header(solve.last_height + 2).time_ms += 10_000

    check_violation(corrected_district, plant_defect, "another power than its last binding row")


def test_correction_without_a_threat_needs_an_inexact_meter_and_an_earlier_relief(tmp_path, monkeypatch):
    step = {"type": "load_step", "sites": ["plant"], "market": "electricity", "delta_kw": 40}
    district = run_district(
        tmp_path, *(step | {"at_minute": minute, "duration_minutes": 6} for minute in (17, 20))
    )
    monkeypatch.setattr(SignedEntries, "find_contract_w", lambda _, site, __: None if site else (900_000, 0))

    def count_violations():
        return sum("showed a threat" in text for text in district.judge_schedules().violations["corrected"])

    exact_count, card_type = count_violations(), wire.MeterCard
    monkeypatch.setattr(wire, "MeterCard", lambda *fields: card_type(*fields[:2], [1000] * 4))
    assert 0 < count_violations() < exact_count

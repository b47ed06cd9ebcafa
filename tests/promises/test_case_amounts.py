"""The checker recomputes penalties, payout blocks and late drift, and catches a small error in each."""

import pytest

from tests.promises.checker import lines
from tests.promises.recorded_district import RecordedDistrict
from tests.promises.test_accounts import check_violation
from tests.scenario import builders

GRID, PLANT, FLEXIBLE, VIOLATOR, GENERATOR, THIEF = range(6)


@pytest.fixture(scope="module")
def district(tmp_path_factory):
    """The generator equivocates, and the thief's meter runs backwards. All share a feeder."""
    document = builders.build_document([builders.build_load(300)])
    grid, plant = document["sites"]
    grid["devices"][0]["max_import_kw"] = 500
    load = builders.build_load(250) | {"type": "curtailable_load", "min_fraction": 0, "cost_per_kwh": 0.6}
    for name, device in (
        ("flexible", load),
        ("violator", builders.build_load(40)),
        ("generator", builders.GENERATOR | {"max_kw": 50, "cost_per_kwh": 0.01}),
        ("thief", builders.build_load(30)),
    ):
        document["sites"].append(plant | {"id": name, "devices": [device]})
    document["events"] = [
        {"type": "site_attack", "sites": [site], "mode": mode, "at_minute": 1}
        for site, mode in (
            ("violator", "out_of_bounds"),
            ("generator", "equivocate"),
            ("thief", "meter_rollback"),
        )
    ]
    rows = builders.build_rows(row_count=192)
    district = RecordedDistrict(builders.build_scenario(tmp_path_factory.mktemp("cases"), document, rows))
    district.run_until(80)
    return district


def test_true_amounts_pass(district):
    verdict = district.judge_accounts()
    assert verdict.violations == {}
    assert verdict.counts["exact penalties"] and verdict.counts["payout blocks"]


@pytest.mark.parametrize("error_micros", [-1, 1])
@pytest.mark.parametrize("site", [VIOLATOR, GENERATOR])
def test_false_penalty(district, site, error_micros):
    def plant_defect(_, documents):
        documents[-1].bills[site].lines.append([lines.PENALTY, None, error_micros])
        documents[-1].account_payments_micros[-1] -= error_micros

    check_violation(district, plant_defect, "has a penalty of")


@pytest.mark.parametrize("error_micros", [-1, 1])
@pytest.mark.parametrize("site", [PLANT, GENERATOR, THIEF])
def test_false_payout_block(district, site, error_micros):
    blocked_micros = district.documents[-1].bills[site].account.blocked + error_micros

    def plant_defect(_, documents):
        bills = documents[-1].bills
        bills[site] = bills[site]._replace(account=bills[site].account._replace(blocked=blocked_micros))

    check_violation(district, plant_defect, f" blocks {blocked_micros}")


@pytest.mark.parametrize("delay_minute", [0, 2])
def test_late_readings_of_an_unplanned_interval_add_no_drift(tmp_path, delay_minute):
    """The contract is 0 in the first interval. The plant's readings of it and the next ones are late.

    Those before `delay_minute` show the overload, which gives that interval a baseline.
    """
    document = builders.build_document([builders.build_load(300)])
    document["sites"][GRID]["devices"][0]["max_import_kw"] = "contract"
    step = {"type": "load_step", "sites": ["plant"], "market": "electricity", "delta_kw": 60}
    document["events"] = [step | {"at_minute": 5, "duration_minutes": 30}]
    cells = ["contract", 0, *[1000] * 191]
    rows = [[*row, str(cell)] for row, cell in zip(builders.build_rows(row_count=192), cells, strict=True)]
    district = RecordedDistrict(builders.build_scenario(tmp_path, document, rows))
    district.run_until(delay_minute)
    district.delayed_keys = {district.district.keys.sites[PLANT].meter.public_key}
    district.run_until(50)
    district.delayed_keys = set()
    district.run_until(65)
    first, second, *_, last = district.documents
    assert first.summary.is_unplanned == (first.bills[PLANT].baseline is None) == (delay_minute == 0)
    assert not second.summary.is_unplanned
    assert first.bills[PLANT].is_estimated and not last.bills[PLANT].is_estimated
    assert district.judge_accounts().violations == {}

    def plant_defect(ledger, _):
        account = ledger.get_header(last.height).outcome[7][0]
        account[0], account[3] = account[0] + 400, account[3] + 400

    def raise_baseline(_, documents):
        documents[0].bills[PLANT].baseline[0][0] += 1000

    # The drift of a corrected interval has a tolerance while its readings are incomplete.
    if first.summary.is_unplanned:
        check_violation(district, plant_defect, "its meters show", "repaid")
    else:
        check_violation(district, raise_baseline, "baseline that does not balance")

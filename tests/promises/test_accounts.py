"""The checker passes bills with every kind of line that it judges, and catches a defect in each."""

import numpy as np
import pytest
from msgspec.msgpack import decode, encode

from gridquorum.protocol.parameters import BillingParameters, MarketParameters
from tests.promises.checker import lines, wire
from tests.promises.recorded_district import RecordedDistrict
from tests.scenario import builders

GRID, PLANT, FLEXIBLE, SHELL, GENERATOR = range(5)


def build_scenario(directory):
    """A congested connection with a peak charge. A shell offers phantom supply, and withdraws it."""
    document = builders.build_document([builders.build_load(300)])
    grid, plant = document["sites"]
    grid["devices"][0] |= {"max_import_kw": 380, "peak_charge_per_kw": 12, "base_peak_kw": 300}
    load = builders.build_load(250) | {"type": "curtailable_load", "min_fraction": 0, "cost_per_kwh": 2}
    for name, device in (
        ("flexible", load),
        ("shell", builders.build_load(5)),
        ("generator", builders.GENERATOR),
    ):
        document["sites"].append({"id": name, "electricity": plant["electricity"], "devices": [device]})
    attack = {"type": "site_attack", "sites": ["shell"], "mode": "phantom_supply", "magnitude": 0.2}
    step = {"type": "load_step", "sites": ["plant"], "market": "electricity", "delta_kw": 60}
    document["events"] = [
        attack | {"at_minute": 1, "duration_minutes": 20},
        step | {"at_minute": 46, "duration_minutes": 12},
    ]
    document |= {"forecast_error_fraction": 0.02, "feeder_loss_fraction": 0.02}
    return builders.build_scenario(directory, document, builders.build_rows(row_count=2 * wire.HORIZON))


@pytest.fixture(scope="module")
def district(tmp_path_factory):
    """The plant's readings around its load step are lost, and those of the flexible site are late."""
    parameters = MarketParameters(billing=BillingParameters(peak_charge_micros_per_kw=5_000_000))
    district = RecordedDistrict(build_scenario(tmp_path_factory.mktemp("accounts")), parameters)
    keys = [site.meter.public_key for site in district.district.keys.sites]
    district.run_until(29)
    district.lost_keys, district.delayed_keys = {keys[PLANT]}, {keys[FLEXIBLE]}
    district.run_until(80)
    district.lost_keys = district.delayed_keys = set()
    district.run_until(125)
    return district


def test_true_bills_pass_and_exercise_the_checks(district):
    verdict = district.judge_accounts()
    assert verdict.violations == {}
    kinds = {line[0] for document in district.documents for bill in document.bills for line in bill.lines}
    assert kinds >= {lines.CORRECTION, lines.FEEDER_LOSS, lines.WITHDRAWN_SUPPLY, lines.PEAK_CHARGE}
    assert verdict.counts["feeder gaps"] and verdict.counts["metered drifts"]


def check_violation(district, plant_defect, text, promise="billed"):
    violations = district.judge_accounts(plant_defect).violations[promise]
    assert any(text in violation for violation in violations), violations


@pytest.mark.parametrize(
    ("kind", "market", "site", "amount_micros", "text"),
    [
        (lines.CORRECTION, 0, FLEXIBLE, 1, "in line 3 of market 0"),
        (lines.FEEDER_LOSS, 0, PLANT, 1, "in line 4 of market 0"),
        (lines.FEEDER_LOSS, None, PLANT, 1, "in line 4 of market None"),
        (lines.BALANCING, None, PLANT, 1, "in line 5 of market None"),
        (lines.RENT, None, PLANT, -1, "in line 10 of market None"),
        (lines.HELD, None, PLANT, 1, "in line 6 of market None"),
        (lines.PEAK_CHARGE, None, GRID, -1, "peak charges"),
        (lines.PEAK_CHARGE, None, GRID, 1, "peak charges"),
        (lines.PENALTY, None, SHELL, 1, "in line 9 without a cause"),
        (lines.RESTITUTION, None, SHELL, 1, "in line 8 without a cause"),
        (lines.FAILED_SOLVE, None, GENERATOR, 1, "in line 12 without a cause"),
        (lines.FAILED_SOLVE, None, GENERATOR, 1, "less than 1 fees"),
        (lines.FEEDER_SHORTFALL, None, PLANT, 1, "in line 14 without a cause"),
        (lines.FEEDER_SHORTFALL, 0, PLANT, -1, "in line 14 without a cause"),
        (lines.SILENT_PREMIUM, None, GENERATOR, 1, "silent premium"),
        (lines.SILENT_PREMIUM, None, FLEXIBLE, -1, "silent premium"),
        (lines.WITHDRAWN_SUPPLY, None, PLANT, 1, "withdrew no supply"),
        (lines.WITHDRAWN_SUPPLY, None, PLANT, -1, "supplied nothing"),
        (lines.WITHDRAWN_SUPPLY, None, SHELL, 10**9, "more than the buyers gained"),
        (lines.WITHDRAWN_SUPPLY, None, GENERATOR, -(10**9), "more than it charges"),
    ],
)
def test_false_line_that_the_balancing_account_offsets(district, kind, market, site, amount_micros, text):
    def plant_defect(_, documents):
        document = next(item for item in documents if item.bills[FLEXIBLE].correction_wh[0])
        document.bills[site].lines.append([kind, market, amount_micros])
        document.account_payments_micros[-1] -= amount_micros

    check_violation(district, plant_defect, text)


def test_hold_without_a_flag(district):
    def plant_defect(_, documents):
        document = documents[-1]
        document.bills[GENERATOR] = document.bills[GENERATOR]._replace(held=1)
        document.bills[GENERATOR].lines.append([lines.HELD, None, 1])
        document.account_payments_micros[-1] -= 1

    check_violation(district, plant_defect, "holds 1 without a cause")


def test_loss_rate_that_the_check_meter_does_not_show(district):
    def plant_defect(_, documents):
        document = documents[0]
        document.summary.loss_rates[0][0] = 0
        document.bills[PLANT].lines[:] = [
            line for line in document.bills[PLANT].lines if line[0] != lines.FEEDER_LOSS
        ]

    check_violation(district, plant_defect, "for a gap of")


def test_drift_that_the_meters_do_not_show(district):
    def plant_defect(ledger, documents):
        account = ledger.get_header(documents[0].height).outcome[7][0]
        account[0], account[3] = account[0] + 400, account[3] + 400

    check_violation(district, plant_defect, "its meters show", "repaid")


@pytest.mark.parametrize("site", [GRID, PLANT, FLEXIBLE])
def test_cut_mark_where_no_limit_binds(district, site):
    def plant_defect(ledger, _):
        leaves = ledger.get_schedule_leaves(len(ledger.blocks))
        # A row's largest draw may equal its history, where a limit could bind.
        column = wire.decode_rows(leaves)[site].power_w[0].argmin()
        marks = np.packbits(np.arange(2 * wire.HORIZON) == column).tobytes()
        leaves[1 + site] = encode([*decode(leaves[1 + site])[:5], marks])

    check_violation(district, plant_defect, "where no limit binds it")

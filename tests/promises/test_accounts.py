"""The checker passes bills with every kind of line that it judges, and catches a defect in each."""

import numpy as np
import pytest
from msgspec.msgpack import decode, encode

from gridquorum.protocol.parameters import BillingParameters, MarketParameters
from tests.audit.statements import shorten_days
from tests.promises.checker import final_energy, lines, wire
from tests.promises.recorded_district import RecordedDistrict
from tests.scenario import builders

GRID, PLANT, FLEXIBLE, SHELL, GENERATOR = range(5)
DAY_INTERVAL_COUNT = 4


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
        step | {"sites": ["shell"], "delta_kw": 3, "at_minute": 100, "duration_minutes": 15},
    ]
    document |= {"forecast_error_fraction": 0.02, "feeder_loss_fraction": 0.02}
    return builders.build_scenario(directory, document, builders.build_rows(row_count=2 * wire.HORIZON))


@pytest.fixture(scope="module")
def short_days():
    with pytest.MonkeyPatch.context() as patch:
        shorten_days(patch, DAY_INTERVAL_COUNT)
        patch.setattr(wire, "DAY_INTERVAL_COUNT", DAY_INTERVAL_COUNT)
        yield


@pytest.fixture(scope="module")
def district(tmp_path_factory, short_days):
    """The plant's readings around its load step are lost, and the generator's in a quiet time.

    Those of the flexible site and the grid are late for their provisional bills, and the shell's for the
    second day's final run.
    """
    billing = BillingParameters(peak_charge_micros_per_kw=5_000_000, final_run_delay_day_count=1)
    district = RecordedDistrict(
        build_scenario(tmp_path_factory.mktemp("accounts")), MarketParameters(billing=billing)
    )
    keys = [site.meter.public_key for site in district.district.keys.sites]
    for minute, lost_sites, delayed_sites in (
        (29, (), ()),
        (80, [PLANT], [FLEXIBLE]),
        (95, (), ()),
        (125, (), [SHELL]),
        (170, [GENERATOR], [SHELL, GRID]),
        (260, (), [SHELL]),
        (305, (), ()),
        (320, (), ()),
    ):
        district.lost_keys, district.delayed_keys = (
            {keys[i] for i in item} for item in (lost_sites, delayed_sites)
        )
        district.run_until(minute)
    return district


def test_true_bills_pass_and_exercise_the_checks(district):
    verdict = district.judge_accounts()
    assert verdict.violations == {}
    kinds = {line.kind for bill in district.final_bills for line in bill.lines}
    assert kinds >= {
        lines.CORRECTION,
        lines.FEEDER_LOSS,
        lines.WITHDRAWN_SUPPLY,
        lines.PEAK_CHARGE,
        lines.RENT,
    }
    assert verdict.counts["final days"] == verdict.counts["feeder gaps"] == 3
    names = ("estimated bills", "metered drifts", "register totals", "late energies", "resettlements")
    names += ("measured final intervals", "interpolated intervals", "substituted intervals")
    assert [name for name in names if not verdict.counts[name]] == []


def check_violation(district, plant_defect, text, promise="billed"):
    violations = district.judge_accounts(plant_defect).violations[promise]
    assert any(text in violation for violation in violations), violations


def check_final_violation(district, change_days, text):
    violations = district.judge_accounts(change_days=change_days).violations["billed"]
    assert any(text in violation for violation in violations), violations


# Each is a kind, a market, a site, an amount and a part of the violation.
FALSE_LINES = [
    (lines.TRADE, 0, PLANT, 1, "in line 0 of market 0"),
    (lines.DEVIATION, 0, PLANT, 1, "in line 1 of market 0"),
    *((lines.DEVIATION_ADDER, 0, FLEXIBLE, error, "in line 2 of market 0") for error in (-1, 1)),
    (lines.MISSED_ROW, 0, SHELL, 1, "in line 13 of market 0"),
    (lines.DENIAL, 0, PLANT, 1, "in line 20 of market 0"),
    (lines.HELD, None, PLANT, 1, "may not have line 6"),
    (lines.SILENT_PREMIUM, None, FLEXIBLE, 1, "may not have line 15"),
    (lines.ADJUSTMENT, None, PLANT, 1, "may not have line 18"),
    (lines.PENALTY, None, SHELL, 1, "in line 9 without a cause"),
    (lines.RESTITUTION, None, SHELL, 1, "in line 8 without a cause"),
    (lines.FAILED_SOLVE, None, GENERATOR, 1, "in line 12 without a cause"),
    (lines.WITHDRAWN_SUPPLY, None, PLANT, 1, "withdrew no supply"),
    (lines.WITHDRAWN_SUPPLY, None, PLANT, -1, "supplied nothing"),
    (lines.WITHDRAWN_SUPPLY, None, SHELL, 10**10, "more than the buyers gained"),
    (lines.WITHDRAWN_SUPPLY, None, GENERATOR, -(10**9), "more than it charges"),
]


@pytest.mark.parametrize(
    ("kind", "market", "site", "amount_micros", "text"),
    [
        *FALSE_LINES,
        (lines.FAILED_SOLVE, None, GENERATOR, 1, "less than 1 fees"),
        (lines.BALANCING, None, PLANT, 1, "may not have line 5"),
        (lines.DENIAL, None, PLANT, 1, "a denial line of 1"),
        (lines.DENIAL, None, PLANT, -1, "a denial line of -1"),
    ],
)
def test_false_line_that_the_balancing_account_offsets(district, kind, market, site, amount_micros, text):
    def plant_defect(_, documents):
        documents[3].bills[site].lines.append([kind, market, amount_micros])
        documents[3].account_payments_micros[-1] -= amount_micros

    check_violation(district, plant_defect, text)


@pytest.mark.parametrize(
    ("kind", "market", "site", "amount_micros", "text"),
    [
        *FALSE_LINES,
        (lines.DENIAL, None, PLANT, 1, "in line 20 of market None"),
        (lines.CORRECTION, 0, FLEXIBLE, 1, "in line 3 of market 0"),
        (lines.FEEDER_LOSS, 0, PLANT, 1, "in line 4 of market 0"),
        (lines.FEEDER_LOSS, None, PLANT, 1, "in line 4 without a cause"),
        (lines.BALANCING, None, PLANT, 1, "in line 5 of market None"),
        (lines.BALANCING, None, PLANT, 100, "the balancing account keeps"),
        (lines.RENT, None, PLANT, -1, "in line 10 of market None"),
        (lines.RENT, 0, PLANT, 1, "in line 10 of market 0"),
        *((lines.RENT, 0, GRID, error, "in line 10 of market 0") for error in (-1, 1)),
        *((lines.PEAK_CHARGE, None, GRID, error, "peak charges") for error in (-1, 1)),
        (lines.PEAK_CHARGE, None, PLANT, -1, "peak charges"),
        (lines.FEEDER_SHORTFALL, None, PLANT, 1, "in line 14 without a cause"),
        (lines.FEEDER_SHORTFALL, 0, PLANT, -1, "in line 14 without a cause"),
        (lines.DEFAULT, None, PLANT, 1, "the default fund pays"),
        (lines.TRADE, 0, PLANT, 1, "another resettlement"),
    ],
)
def test_false_final_line_that_the_balancing_account_offsets(
    district, kind, market, site, amount_micros, text
):
    def change_days(days):
        days[0].bills[site].lines.append([kind, market, amount_micros])
        days[0].account_payments_micros[0] -= amount_micros

    check_final_violation(district, change_days, text)


@pytest.mark.parametrize(
    ("site", "change", "text"),
    [
        (GENERATOR, lambda bill: {"metered_wh": [bill.metered_wh[0] + 1, 0]}, "meter's readings"),
        (FLEXIBLE, lambda bill: {"metered_wh": [bill.metered_wh[0] + 10, 0]}, "meter's readings"),
        (GENERATOR, lambda _: {"is_estimated": True}, "meter's readings"),
        (FLEXIBLE, lambda _: {"is_estimated": False}, "meter's readings"),
        (PLANT, lambda _: {"is_blackout": True}, "a blackout that"),
        (PLANT, lambda _: {"has_row": False}, "other terms"),
        (PLANT, lambda _: {"cut_markets": [1]}, "other terms"),
        (PLANT, lambda _: {"correction_wh": [1, 0]}, "the marks of a final bill"),
        (PLANT, lambda _: {"held": 1}, "money in escrow"),
        (PLANT, lambda bill: {"account": bill.account._replace(blocked=1)}, "blocks 1 without a cause"),
    ],
)
def test_false_field_of_a_provisional_bill(district, site, change, text):
    def plant_defect(_, documents):
        bill = documents[3].bills[site]
        documents[3].bills[site] = bill._replace(**change(bill))

    check_violation(district, plant_defect, text)


def test_estimate_of_the_grid_that_the_other_meters_do_not_show(district):
    def plant_defect(_, documents):
        bill = next(item.bills[GRID] for item in documents if item.bills[GRID].is_estimated)
        bill.metered_wh[0] += 20_000

    check_violation(district, plant_defect, "meter's readings")


def change_energy(day_index, site, **changes):
    """Each of `changes` maps a field of the site's final electricity to its false value."""

    def change_days(days):
        energies = days[day_index].bills[site].energies
        energies[0] = energies[0]._replace(
            **{name: item(getattr(energies[0], name)) for name, item in changes.items()}
        )

    return change_days


def add_energy(*changes_wh):
    return lambda metered_wh: np.add(metered_wh, changes_wh).tolist()


def change_day(index, **changes):
    def change_days(days):
        days[index] = days[index]._replace(
            **{name: item(getattr(days[index], name)) for name, item in changes.items()}
        )

    return change_days


def raise_loss_pool(days):
    for energy in (bill.energies[0] for bill in days[0].bills):
        for pool in energy.loss_pools:
            pool[0] += 1000


def claim_measurement(qualities):
    return bytes(final_energy.MEASURED for _ in qualities)


@pytest.mark.parametrize(
    ("change_days", "text"),
    [
        (lambda days: days[0].bills[PLANT].lines.append([lines.TRADE, 0, 1]), "sum to 1"),
        (change_energy(0, FLEXIBLE, metered_wh=add_energy(0, 0, 1, -1)), "its readings give"),
        (change_energy(0, FLEXIBLE, qualities=lambda item: bytes(len(item))), "its readings give"),
        (change_energy(2, GENERATOR, metered_wh=add_energy(0, 10, -10, 0)), "its readings give"),
        (change_energy(0, PLANT, qualities=claim_measurement), "its readings give"),
        (change_energy(0, PLANT, metered_wh=add_energy(0, 0, 10**6, -(10**6))), "its readings give"),
        (change_energy(0, PLANT, metered_wh=add_energy(0, 0, 0, 1)), "its registers have advanced"),
        (change_energy(2, SHELL, late_wh=lambda _: 0), "its registers have advanced"),
        (change_energy(2, SHELL, late_price=lambda price: price + 1), "has late energy at"),
        (change_energy(2, FLEXIBLE, late_wh=lambda _: 1), "no earlier estimate"),
        (change_energy(0, FLEXIBLE, weight_wh=lambda weight_wh: weight_wh + 1), "has a weight of"),
        (change_energy(0, GRID, weight_wh=lambda _: 1), "has a weight of"),
        (change_energy(0, PLANT, loss_pools=lambda pools: [[pools[0][0], 1]]), "another loss pool"),
        (raise_loss_pool, "for a gap of"),
        (change_day(0, rent_pool=lambda pool: pool._replace(amount_micros=pool[0] + 1)), "returns a rent of"),
        (change_day(0, rent_pool=lambda pool: pool._replace(total_weight_wh=1)), "another total weight"),
        (change_day(1, cutoff_height=lambda height: height // 2), "has its cutoff at"),
        (change_day(1, previous_height=lambda _: 0), "does not follow the previous"),
        (lambda days: days[0].bills[PLANT].blackout_intervals.append(days[0].intervals[1]), "has a blackout"),
        (lambda days: days[0].bills.reverse(), "another site"),
        (list.clear, "is not final in time"),
        (lambda days: days.insert(0, days[0]), "another resettlement"),
    ],
)
def test_false_final_day(district, change_days, text):
    check_final_violation(district, change_days, text)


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
        row = decode(leaves[1 + site])
        leaves[1 + site] = encode([*row[:5], marks, *row[6:]])

    check_violation(district, plant_defect, "where no limit binds it")

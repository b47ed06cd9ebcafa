"""Money that is recovered or released returns to those who bore it."""

from itertools import product

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.cli.amounts import parse_amount_micros
from gridquorum.market.settlement.calls import Calls, advance_calls
from gridquorum.market.settlement.clearing import apply_payment_batch, clear_period
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.cases import Ruling, Verdict
from gridquorum.protocol.encoding import ZERO_DIGEST
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payloads import Reading
from gridquorum.protocol.payments import Payment, PaymentBatch
from gridquorum.protocol.units import DAY_MS, HORIZON
from gridquorum.simulation.events import LoadStep
from gridquorum.simulation.physics.meter_adversaries import ScaledMeter
from tests.market.metered_district import MeteredDistrict, create_scenario
from tests.market.test_clearing import COLLATERAL_MICROS, DAILY, SIX_DAYS, ClearedDistrict
from tests.market.test_reconciliation import vote
from tests.market.test_settlement import check_money_is_conserved, create_power_w

KWH_MICROS = 200_000


def create_district(loads_kw, feederless_sites=()):
    scenario = create_scenario(loads_kw)
    sites = [
        replace(site, feeder=None) if index in feederless_sites else site
        for index, site in enumerate(scenario.sites)
    ]
    district = MeteredDistrict(replace(scenario, sites=tuple(sites)))
    district.publish()
    district.run(4)
    return district


def rule_on_cases(district, verdict, liable_site=None):
    assert district.state.credit.cases.open_cases
    for case in district.state.credit.cases.open_cases:
        assert vote(district, Ruling(district.height, case, verdict, liable_site, 0), range(3)) == []


def step_load(district, site, delta_kw):
    event = LoadStep(sites=(f"site-{site}",), market="electricity", delta_kw=delta_kw, at_minute=0)
    district.physics.start_event(event)
    return event


@pytest.mark.parametrize("seed", range(8))
def test_defaults_cost_nobody_anything_once_all_arrears_are_paid(seed):
    """With an even seed, every member defaults in the first period."""
    generator, sites = np.random.default_rng(seed), range(4)
    district = ClearedDistrict(DAILY, generator.integers(100, 900, len(sites)).tolist())
    for day in range(3):
        for _ in range(2):
            district.publish(create_power_w(*district.loads_kw * generator.uniform(0.6, 1.4, len(sites))))
            district.run(HORIZON // 2)
        shares = generator.choice([0, 0.4, 1], len(sites)) * bool(day or seed % 2)
        district.pay({site: shares[site] * district.bills[-1][site].due_micros for site in sites}, True)
        district.run(1)
    assert district.state.settlement.clearing.arrears_micros.any()
    for site in generator.permutation([*sites, *sites]).tolist():
        district.pay({site: district.bills[-1][site].due_micros})
        district.run(1)
        district.check_bank_account()
    district.run(HORIZON // 4)
    assert not district.state.settlement.clearing.arrears_micros.any()
    assert [district.sum_lines(site, LineKind.DEFAULT) for site in range(5)] == [0] * 5
    assert district.state.settlement.clearing.default_fund_micros == 0
    assert all(abs(district.sum_lines(site, LineKind.BALANCING)) < 10**6 for site in sites)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("feederless_sites", [(), (0, 1, 2)])
def test_dismissed_gap_is_shared_by_the_energy_of_its_time(seed, feederless_sites):
    """With an odd seed, a meter is silent at the ruling."""
    loads_kw = np.random.default_rng(seed).integers(100, 900, 3)
    district = create_district(loads_kw.tolist(), feederless_sites)
    meter = district.physics.meters[3] if feederless_sites else district.physics.get_check_meter(0)
    meter.adversaries.append(ScaledMeter(1.3))
    district.run(40)
    meter.adversaries.clear()
    district.publish(create_power_w(0, *loads_kw[1:]))
    district.run(1)
    rule_on_cases(district, Verdict.DISMISSED)
    district.run(seed % 2, lost_meters=(1,))
    district.run(4)
    shares_micros = [district.sum_lines(site, LineKind.FEEDER_LOSS) for site in range(3)]
    expected_micros = 0.3 * loads_kw * 10 * KWH_MICROS
    assert shares_micros == pytest.approx(expected_micros, rel=0.07)
    check_money_is_conserved(district)


@pytest.mark.parametrize("gain", [0.7, 1.3, 1.6])
def test_false_check_meter_moves_no_money_between_members(gain):
    district = create_district([500, 300, 200], feederless_sites=(2,))
    district.physics.get_check_meter(0).adversaries.append(ScaledMeter(gain))
    district.run(24)
    district.physics.get_check_meter(0).adversaries.clear()
    district.publish(create_power_w(0, 0, 200))
    district.run(2)
    rule_on_cases(district, Verdict.CHECK_METER_FALSE)
    district.run(48)
    for site in range(3):
        assert abs(district.sum_lines(site) - district.sum_lines(site, LineKind.TRADE)) < 10**5
    check_money_is_conserved(district)


@pytest.mark.parametrize("seed", range(4))
def test_restitution_excludes_the_energy_that_late_readings_bill(seed):
    generator = np.random.default_rng(seed)
    district = create_district([2000, 800, 400])
    district.physics.meters[0].adversaries.append(ScaledMeter(0.5))
    district.run(8)
    district.physics.meters[0].adversaries.clear()
    event = step_load(district, 1, int(generator.integers(100, 400)) * (-1) ** seed)
    district.run(int(generator.integers(2, 6)), lost_meters=(1,))
    rule_on_cases(district, Verdict.SITE_LIABLE, 0)
    district.run(int(generator.integers(1, 4)), lost_meters=(1,))
    district.physics.end_event(event)
    district.run(4)
    assert district.sum_lines(0, LineKind.RESTITUTION) == pytest.approx(2000 * KWH_MICROS, rel=1e-3)
    assert abs(district.sum_lines(2, LineKind.FEEDER_LOSS)) < 10**5
    assert not district.final.history.suspense.balances_micros.any()
    check_money_is_conserved(district)


def create_district_with_first_ruling():
    """Sites 0 and 1 have a meter's case each, and hide the same energy. Site 0 has been ruled liable."""
    district = create_district([2000, 2000, 400])
    district.run(2)
    for site, sequence in product((0, 1), (0, 1)):
        reading = Reading(1 << 50, district.time_ms + sequence, (0, 0, 0, 0), ZERO_DIGEST)
        district.commit([district.sign(reading, district.keys.sites[site].meter)])
    for site in (0, 1):
        step_load(district, site, 500)
    district.run(4, lost_meters=(0, 1))
    assert vote(district, Ruling(district.height, 1, Verdict.SITE_LIABLE, 0, 0), range(3)) == []
    district.run(2, lost_meters=(0, 1))
    return district


def test_restitution_awaits_no_other_meters_case():
    """A later gap, or a later case for it, must not change what the liable site pays."""
    district = create_district_with_first_ruling()
    assert district.sum_lines(0, LineKind.RESTITUTION) > 0
    assert not district.state.credit.cases.resolutions
    check_money_is_conserved(district)


@pytest.mark.parametrize("is_liable", [True, False])
def test_liable_sites_share_the_gap_if_both_rulings_await_readings(is_liable):
    district = create_district_with_first_ruling()
    penalty_micros, liable_site = district.sum_lines(0, LineKind.PENALTY), 1 if is_liable else None
    verdict = Verdict.SITE_LIABLE if is_liable else Verdict.DISMISSED
    assert vote(district, Ruling(district.height, 2, verdict, liable_site, 0), range(3)) == []
    district.run(1, lost_meters=(0, 1))
    first_micros, second_micros = (district.sum_lines(site, LineKind.RESTITUTION) for site in (0, 1))
    assert first_micros > 0 and second_micros == pytest.approx(first_micros * is_liable, rel=0.01)
    assert district.sum_lines(0, LineKind.PENALTY) == penalty_micros > 0
    check_money_is_conserved(district)


def test_site_that_is_ruled_liable_days_later_takes_its_share_and_is_blocked_until_then():
    district = create_district_with_first_ruling()
    while not district.published_days.summaries:
        district.publish()
        district.run(HORIZON // 2, lost_meters=(0, 1))
    before_micros = district.published_days.sum_lines(0, LineKind.RESTITUTION)
    assert vote(district, Ruling(district.height, 2, Verdict.SITE_LIABLE, 1, 0), range(3)) == []
    district.run(1, lost_meters=(0, 1))
    assert district.state.settlement.clearing.blocked_micros[1] >= before_micros > 0
    first_micros, second_micros = (district.sum_lines(site, LineKind.RESTITUTION) for site in (0, 1))
    assert first_micros == before_micros // 2 <= second_micros
    check_money_is_conserved(district)


def test_wrong_receipt_is_reversed_although_its_site_has_debts():
    district = ClearedDistrict()
    district.publish()
    district.run(3)
    district.pay({1: 60})

    def correct_receipt(*payments):
        batch = PaymentBatch(district.height, 2, payments)
        return set(district.commit([district.sign(batch, key.owner) for key in district.keys.validators[:2]]))

    assert correct_receipt(Payment(1, -60)) == {Reason.NOT_PAYABLE}
    assert correct_receipt(Payment(1, -60, True), Payment(1, -1)) == {Reason.NOT_PAYABLE}
    assert correct_receipt(Payment(1, -61 - COLLATERAL_MICROS[1], True)) == {Reason.NOT_PAYABLE}
    assert correct_receipt(Payment(1, 60, True), Payment(1, -60)) == {Reason.OUT_OF_BOUNDS}
    assert correct_receipt(Payment(0, 60), Payment(1, -60, True)) == set()
    assert (district.state.settlement.clearing.deposits_micros - COLLATERAL_MICROS).tolist() == [60, 0, 0]


@pytest.mark.parametrize("day_count", [3, 5])
@pytest.mark.parametrize("wrong_micros", [10**8, 10**10])
def test_reversed_receipt_leaves_the_calls_as_if_it_had_not_been_recorded(wrong_micros, day_count):
    accounts = []
    for amount_micros in (0, wrong_micros):
        district = ClearedDistrict(SIX_DAYS)
        district.run_days(day_count)
        district.pay({1: 10**7 + amount_micros})
        district.run(2)
        batch = PaymentBatch(district.height, 2, (Payment(1, -amount_micros, True),))
        assert not district.commit([district.sign(batch, key.owner) for key in district.keys.validators[:2]])
        district.run(2)
        accounts.append(district.bills[-1][1].account)
    assert accounts[0].called_micros and accounts[1] == accounts[0]


def test_call_is_overdue_on_time_after_its_only_receipt_was_reversed():
    district = ClearedDistrict(SIX_DAYS)
    district.run_days(3)
    district.pay({1: 10**10})
    district.run_days(1)
    district.run(4)
    batch = PaymentBatch(district.height, 2, (Payment(1, -(10**10), True),), district.time_ms)
    district.commit([district.sign(batch, key.owner) for key in district.keys.validators[:2]])
    district.run(2)
    assert district.state.settlement.clearing.calls.overdue_micros[1] > 0


@pytest.mark.parametrize("reversed_micros", [0, 10**7])
def test_reversal_of_an_older_receipt_makes_no_paid_call_overdue(reversed_micros):
    district = ClearedDistrict(SIX_DAYS)
    district.run_days(1)
    district.pay({1: 10**7})
    district.run_days(2)
    district.pay({1: district.bills[-1][1].account.called_micros})
    district.run_days(1)
    district.run(4)
    batch = PaymentBatch(district.height, 3, (Payment(1, -reversed_micros, True),), district.time_ms)
    district.commit([district.sign(batch, key.owner) for key in district.keys.validators[:2]])
    district.run(2)
    assert district.state.settlement.clearing.calls.overdue_micros[1] == 0


@pytest.mark.parametrize("added_micros", [1, 0])
def test_reversal_of_an_older_receipt_of_the_same_amount_makes_no_paid_call_overdue(added_micros):
    district, amount_micros = ClearedDistrict(SIX_DAYS), 5 * 10**8
    district.run_days(1)
    district.pay({1: amount_micros})
    district.run_days(2)
    district.pay({1: amount_micros + added_micros})
    district.run_days(1)
    district.run(4)
    batch = PaymentBatch(district.height, 3, (Payment(1, -amount_micros, True),), district.time_ms)
    district.commit([district.sign(batch, key.owner) for key in district.keys.validators[:2]])
    district.run(2)
    assert district.state.settlement.clearing.calls.overdue_micros[1] == 0
    district.run_days(2)
    district.pay({}, is_complete=True)
    district.run(2)
    assert district.state.settlement.clearing.calls.overdue_micros[1] > 0


@pytest.mark.parametrize("earlier_micros", [0, 10**10])
def test_site_whose_every_payment_is_reversed_becomes_overdue(earlier_micros):
    """`earlier_micros` is what it has truly paid before its debt of `debt_micros`."""
    zeros, debt_micros = np.zeros(1, np.int64), np.array([10**8])
    calls = Calls(zeros, zeros, zeros, zeros, zeros + earlier_micros, zeros)
    for time_ms in range(0, 10 * DAY_MS, 2 * DAY_MS):
        for payment_micros, uncovered_micros in ((0, debt_micros), (10**8, zeros), (-(10**8), debt_micros)):
            calls = advance_calls(SIX_DAYS, calls, zeros + payment_micros, uncovered_micros, *[time_ms] * 3)
    assert calls.overdue_micros[0] > 0


@pytest.mark.parametrize(
    "percents_by_call",
    [[(0, 101, -100)], [(0, 100, -50, -50)], [(0, 100), (0, -100)]],
    ids=["partial", "two_batches", "after_next_call"],
)
def test_site_whose_payments_are_reversed_otherwise_becomes_overdue(percents_by_call):
    """`percents_by_call` has the payments between two calls, in percent of the debt, and is repeated."""
    zeros, debt_micros, is_overdue = np.zeros(1, np.int64), np.array([10**8]), False
    calls = Calls(zeros, zeros, zeros, zeros, zeros, zeros)
    for index, percents in enumerate(percents_by_call * 10):
        for payment_micros in (zeros + percent * 10**6 for percent in percents):
            debt_micros, time_ms = debt_micros - payment_micros, 2 * DAY_MS * index
            calls = advance_calls(SIX_DAYS, calls, payment_micros, debt_micros, *[time_ms] * 3)
            is_overdue |= bool(calls.overdue_micros[0])
    assert is_overdue


def test_time_to_pay_counts_from_the_bill_that_follows_a_halt():
    district = ClearedDistrict(SIX_DAYS)
    district.publish()
    district.run(1)
    end_ms = district.start_ms + 13 * DAY_MS
    district.commit([reading.entry for reading in district.physics.advance(end_ms)], end_ms)
    while not district.bills[-1][0].account.invoices:
        district.commit()
    account = district.bills[-1][0].account
    assert account.called_micros
    assert (account.call_due_ms, account.invoices[0].due_ms) == (end_ms + 2 * DAY_MS, end_ms + 6 * DAY_MS)


def test_shorter_grace_period_defaults_no_earlier_invoice():
    district = ClearedDistrict(replace(DAILY, payment_grace_day_count=1))
    district.run_days(1)
    district.await_invoices()
    district.pay({}, is_complete=True)
    assert district.state.settlement.clearing.closed_periods
    assert not clear_period(DAILY, district.state.settlement.clearing, 0)[0].arrears_micros.any()


def test_batch_needs_over_a_third_of_the_owners():
    district, keys = ClearedDistrict(), [bytes([index]) * 32 for index in range(6)]
    district.topology.validator_owner_keys, district.topology.quorum = tuple(keys), 5
    clearing, numbers = district.state.settlement.clearing, []
    for key in keys[:3]:
        clearing, _ = apply_payment_batch(
            district.topology, clearing, key, PaymentBatch(1, 1, (Payment(0, 5),)), 0
        )
        numbers.append(clearing.batch_number)
    assert numbers == [0, 0, 1]


def test_amount_whose_point_may_separate_thousands_is_refused():
    with pytest.raises(InputError, match=r"write 1250 or 1\.2500"):
        parse_amount_micros("--received", "1.250", 6, 1 << 53)
    amounts = [
        parse_amount_micros("--received", text, 6, 1 << 53) for text in ("1.2500", "0.125", "1250.125")
    ]
    assert amounts == [1_250_000, 125_000, 1_250_125_000]

"""Billing periods, payments and the default waterfall."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from gridquorum.market.settlement.amounts import compute_values, scale_amounts, sum_amounts
from gridquorum.market.settlement.clearing import MAX_CLOSED_PERIOD_COUNT, compute_payable
from gridquorum.market.settlement.open_days import REPORTED_INTERVAL_COUNT
from gridquorum.market.settlement.positions import TradingResults
from gridquorum.market.settlement.waterfall import Exposure, allocate_default, record_results
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.cases import Ruling, Verdict
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.parameters import BillingParameters
from gridquorum.protocol.payments import Payment, PaymentBatch
from gridquorum.protocol.units import DAY_MS, HORIZON
from tests.market.metered_district import MeteredDistrict, create_scenario
from tests.market.records import replace_nested
from tests.market.test_late_readings import SITE_COUNT, ExactDistrict
from tests.market.test_reconciliation import vote
from tests.market.test_settlement import check_money_is_conserved, create_power_w

GRID = 2
# Site 0 draws 400 kW and site 1 100 kW, at 0.2 per kWh. Each has twice that as its connection.
INVOICES_MICROS = [1_920_000_000, 480_000_000, -2_400_000_000]
COLLATERAL_MICROS = [800_000_000, 200_000_000, 0]
DAILY = BillingParameters(period_day_count=1, payment_term_day_count=0, payment_grace_day_count=0)
SIX_DAYS = BillingParameters(period_day_count=6, payment_term_day_count=6, payment_grace_day_count=3)


class ClearedDistrict(MeteredDistrict):
    def __init__(self, billing=DAILY, loads_kw=(400, 100)):
        super().__init__(create_scenario(loads_kw), billing=billing)
        self.loads_kw, self.bank_micros = loads_kw, 2_000_000 * sum(loads_kw)

    def run_days(self, day_count):
        for _ in range(2 * day_count):
            self.publish()
            self.run(HORIZON // 2)

    def await_invoices(self):
        """Run until a bill shows the final run of the day that has just ended."""
        self.run(REPORTED_INTERVAL_COUNT + 1)

    def sign_batch(self, amounts_micros, is_complete=False, signers=(0, 1), number=None):
        payments = tuple(Payment(site, int(amount)) for site, amount in amounts_micros.items())
        number = number or self.state.settlement.clearing.batch_number + 1
        batch = PaymentBatch(self.height, number, payments, self.time_ms * is_complete)
        return [self.sign(batch, self.keys.validators[index].owner) for index in signers]

    def pay(self, amounts_micros, is_complete=False):
        """Return the rejections."""
        reasons = self.commit(self.sign_batch(amounts_micros, is_complete))
        self.bank_micros += 0 if reasons else sum(map(int, amounts_micros.values()))
        return reasons

    def check_bank_account(self):
        clearing = self.state.settlement.clearing
        assert clearing.deposits_micros.min() >= 0 and clearing.reserve_micros >= 0
        assert clearing.deposits_micros.sum() + clearing.reserve_micros == self.bank_micros
        assert (compute_payable(clearing) <= clearing.deposits_micros).all()

    def check_invoices(self):
        """Each has the sum of its period's final bills."""
        for site in range(len(self.loads_kw) + 1):
            final_bills = self.published_days.list_bills(site)
            for invoice in {invoice for bills in self.bills for invoice in bills[site].account.invoices}:
                period = range(invoice.first_interval, invoice.end_interval)
                lines = (line for bill in final_bills if bill.first_interval in period for line in bill.lines)
                billed_micros = sum(line.amount_micros for line in lines)
                assert invoice.amount_micros - invoice.carried_micros == billed_micros


@pytest.fixture
def district():
    """After the first invoices. Its positions last another 39 intervals."""
    district = ClearedDistrict()
    district.run_days(1)
    district.await_invoices()
    return district


def test_period_closes_into_netted_invoices(district):
    bills = district.bills[-1]
    assert [bill.account.invoices[0].amount_micros for bill in bills] == INVOICES_MICROS
    assert [bill.due_micros for bill in bills] == [*INVOICES_MICROS[:2], 0]
    later_micros = [amount * (REPORTED_INTERVAL_COUNT + 1) // HORIZON for amount in INVOICES_MICROS]
    assert [bill.account.uninvoiced_micros for bill in bills] == later_micros
    assert [bill.account.provisional_micros for bill in bills] == later_micros
    assert district.bills[-2][0].account.invoices == ()


def test_creditor_is_paid_only_once_the_money_is_collected(district):
    assert district.pay({GRID: -1}) == [Reason.NOT_PAYABLE] * 2
    assert district.pay({0: INVOICES_MICROS[0]}) == []
    district.run(1)
    assert district.bills[-1][GRID].account.payable_micros == 0
    assert district.pay({1: INVOICES_MICROS[1]}) == []
    district.run(1)
    assert [bill.deposit_micros for bill in district.bills[-1]] == [*COLLATERAL_MICROS[:2], 2_400_000_000]
    assert district.pay({GRID: INVOICES_MICROS[GRID] - 1}) == [Reason.NOT_PAYABLE] * 2
    assert district.pay({GRID: INVOICES_MICROS[GRID]}) == []
    assert district.pay({0: -1}) == [Reason.NOT_PAYABLE] * 2, "collateral cannot be withdrawn"
    district.check_bank_account()


def test_batch_needs_an_honest_witness_and_takes_effect_once(district):
    first, second, third = district.sign_batch({0: 5}, signers=(0, 1, 2))
    assert district.commit([district.sign(first.payload, district.keys.sites[0].owner)]) == [Reason.WRONG_KEY]
    assert district.commit([first, first, *district.sign_batch({0: 6}, signers=(3,))]) == [Reason.DUPLICATE]
    assert district.state.settlement.clearing.batch_number == 0
    assert district.commit([second, third, first]) == [Reason.REPLAY, Reason.DUPLICATE]
    assert district.state.settlement.clearing.deposits_micros[0] == COLLATERAL_MICROS[0] + 5
    assert district.commit(district.sign_batch({0: 5}, number=3)) == [Reason.WRONG_BATCH] * 2
    assert district.pay({3: 5}) == [Reason.OUT_OF_BOUNDS] * 2
    future = replace(
        first.payload, sequence=district.height, number=2, complete_until_ms=district.time_ms + 1
    )
    assert district.commit([district.sign(future, district.keys.validators[0].owner)]) == [
        Reason.OUT_OF_BOUNDS
    ]


def test_posted_collateral_raises_the_credit_at_once():
    district = ClearedDistrict()
    district.pay({1: 7})
    assert district.state.credit.ranges.available_micros[1] == COLLATERAL_MICROS[1] + 7


def test_unpaid_energy_falls_on_the_collateral_and_then_on_everyone_until_it_is_recovered(district):
    district.pay({0: INVOICES_MICROS[0]}, is_complete=True)
    district.run(1)
    unpaid_micros, bills = INVOICES_MICROS[1] - COLLATERAL_MICROS[1], district.bills[-1]
    assert (bills[1].deposit_micros, bills[1].account.arrears_micros) == (0, unpaid_micros)
    assert district.sum_lines(0, LineKind.DEFAULT) == pytest.approx(unpaid_micros, rel=1e-4)
    assert bills[GRID].account.payable_micros == pytest.approx(-INVOICES_MICROS[GRID], rel=1e-4)
    assert district.state.credit.ranges.available_micros[1] == 0

    district.pay({1: bills[1].due_micros})
    district.run(1)
    bills = district.bills[-1]
    assert (bills[1].deposit_micros, bills[1].account.arrears_micros) == (COLLATERAL_MICROS[1], 0)
    assert district.sum_lines(0, LineKind.DEFAULT) == pytest.approx(0, abs=unpaid_micros * 1e-4)
    district.check_bank_account()


def test_invoice_has_the_shares_of_a_default_in_its_period(district):
    district.pay({0: INVOICES_MICROS[0]}, is_complete=True)
    district.run(1)
    share_micros = district.sum_lines(0, LineKind.DEFAULT)
    district.run_days(1)
    (invoice,) = district.bills[-1][0].account.invoices
    assert invoice.amount_micros - invoice.carried_micros == INVOICES_MICROS[0] + share_micros
    assert invoice.carried_micros == -share_micros < 0
    # The refund is booked before a day is final, and its bill is of the next day.
    for count in (HORIZON // 2, HORIZON // 2 - REPORTED_INTERVAL_COUNT - 1):
        district.publish()
        district.run(count)
    district.pay({1: district.bills[-1][1].due_micros})
    district.run_days(2)
    assert district.published_days.sum_lines(0, LineKind.DEFAULT) < share_micros / 100
    district.check_invoices()


@pytest.mark.parametrize("late_day_count", [0, 1])
def test_default_and_its_refund_change_no_required_collateral(late_day_count):
    district = ClearedDistrict(replace(DAILY, payment_grace_day_count=1))
    district.run_days(2)
    district.await_invoices()
    district.pay({0: 2 * INVOICES_MICROS[0]}, is_complete=True)
    district.run(1)
    assert district.bills[-1][1].account.arrears_micros
    for day in range(late_day_count + 1):
        if day == late_day_count:
            district.pay({1: district.bills[-1][1].due_micros})
        district.run_days(1)
        required_micros = district.state.settlement.clearing.required_micros[:2]
        assert required_micros == pytest.approx(INVOICES_MICROS[:2], rel=1e-3)


def test_required_collateral_includes_stolen_energy():
    district = ExactDistrict(0, deviating_sites=(), billing=replace(DAILY, payment_grace_day_count=2))
    district.true_wh = np.tile(district.true_wh, 2)
    district.true_wh[SITE_COUNT:, 8:40] += 50_000
    for index in range(HORIZON + REPORTED_INTERVAL_COUNT + 1):
        district.run_interval(offsets_ms=())
        if index == 40:
            assert vote(district, Ruling(0, 1, Verdict.SITE_LIABLE, 0), range(3)) == []
    day = district.published_days
    assert day.sum_lines(0, LineKind.RESTITUTION) > 0
    expected_micros = day.sum_lines(0) - day.sum_lines(0, LineKind.PENALTY)
    assert district.state.settlement.clearing.required_micros[0] == 2 * expected_micros


def test_refund_for_an_earlier_period_lowers_no_required_collateral():
    """Site 0 draws nothing in the first period's last 8 intervals. The readings are timely, then late."""
    required_micros, billing = [], replace(DAILY, payment_grace_day_count=1, final_run_delay_day_count=1)
    for late_indexes in ((), range(HORIZON - 8, 2 * HORIZON + 1)):
        district = ExactDistrict(0, deviating_sites=(), billing=billing)
        district.true_wh = np.tile(district.true_wh, 4)
        district.true_wh[0, HORIZON - 8 : HORIZON] = 0
        district.true_wh[SITE_COUNT:] = district.true_wh[:SITE_COUNT].sum(0)
        for index in range(2 * HORIZON + REPORTED_INTERVAL_COUNT):
            # Without the other meters, nothing substitutes the site's estimate.
            late_meters = dict.fromkeys((0, SITE_COUNT, SITE_COUNT + 1), 0)
            district.run_interval(late_meters if index in late_indexes else {}, offsets_ms=())
        assert (district.published_days.sum_lines(0, LineKind.CORRECTION) < 0) == bool(late_indexes)
        required_micros.append(district.state.settlement.clearing.term_debts_micros[0])
    assert required_micros[1] >= 0.99 * required_micros[0] > 0


def test_default_fund_is_not_paid_out_until_it_covers_a_default(district):
    unpaid_micros = INVOICES_MICROS[1] - COLLATERAL_MICROS[1]
    district.state = replace_nested(
        district.state, "settlement.clearing.default_fund_micros", 2 * unpaid_micros
    )
    district.run(2)
    district.pay({0: INVOICES_MICROS[0]}, is_complete=True)
    district.run(2)
    assert district.sum_lines(0, LineKind.DEFAULT, LineKind.BALANCING) == 0
    assert district.state.settlement.clearing.default_fund_micros == unpaid_micros


def test_district_that_records_no_payment_has_no_default_and_keeps_its_credit():
    district = ClearedDistrict()
    district.run_days(MAX_CLOSED_PERIOD_COUNT + 2)
    district.await_invoices()
    invoices = [invoice.amount_micros for invoice in district.bills[-1][0].account.invoices]
    assert invoices == [INVOICES_MICROS[0]] * (MAX_CLOSED_PERIOD_COUNT - 1) + [3 * INVOICES_MICROS[0]]
    assert district.state.credit.ranges.available_micros.tolist() == COLLATERAL_MICROS


def test_members_that_pay_calls_on_time_and_invoices_ten_days_late_run_for_months_under_the_default_terms():
    district = ClearedDistrict(BillingParameters())
    # Past the day on which the first invoice would default, and two periods.
    for _ in range(77):
        district.run_days(1)
        del district.bills[:-1]
        bills = district.bills[-1]
        assert not any(bill.account.arrears_micros for bill in bills)
        assert (district.state.credit.ranges.available_micros >= COLLATERAL_MICROS).all()
        is_late = any(item.due_ms + 10 * DAY_MS == district.time_ms for item in bills[0].account.invoices)
        is_called = bills[0].account.call_due_ms < district.time_ms + DAY_MS
        payments = {
            bill.site: bill.due_micros if is_late else bill.account.called_micros * is_called
            for bill in bills
        }
        assert district.pay(payments | {GRID: -bills[GRID].account.payable_micros}, is_complete=True) == []
    assert district.flags == []
    assert district.bank_micros == district.state.settlement.clearing.deposits_micros.sum()
    assert district.bills[-1][0].account.required_collateral_micros == 45 * INVOICES_MICROS[0]


@pytest.mark.parametrize("paying_day_count", [0, 4, 8])
def test_member_that_stops_paying_is_flagged_before_it_owes_one_period_beyond_its_deposit(paying_day_count):
    """Its first invoice would default only after 15 days. Site 0 pays each call on its last day."""
    district = ClearedDistrict(SIX_DAYS)
    for day in range(paying_day_count + 7):
        district.run_days(1)
        bills = district.bills[-1][: 2 if day < paying_day_count else 1]
        is_last_day = bills[0].account.call_due_ms < district.time_ms + DAY_MS
        district.pay(
            {bill.site: bill.account.called_micros * is_last_day for bill in bills}, is_complete=True
        )
        district.run(1)
        if district.flags:
            break
    assert [(flag.site, flag.rule) for flag in district.flags] == [(1, "overdue_call")]
    assert district.state.credit.ranges.available_micros[1] == 0
    bill = district.bills[-1][1]
    invoiced_micros = sum(invoice.amount_micros for invoice in bill.account.invoices)
    assert bill.account.uninvoiced_micros + invoiced_micros - bill.deposit_micros <= 6 * INVOICES_MICROS[1]

    district.pay({1: bill.due_micros})
    district.run(1)
    assert district.state.credit.cases.open_cases == {}
    assert district.state.credit.ranges.available_micros[1] >= COLLATERAL_MICROS[1]


def test_gain_from_a_site_that_does_not_pay_covers_no_debt():
    """Site 0 buys 300 kW from site 1 at a high price, and sells it back. Neither ever pays."""
    district = ClearedDistrict(SIX_DAYS)
    district.publish(create_power_w(700, -200), price=4)
    for _ in range(9):
        district.run_days(1)
        district.pay({}, is_complete=True)
        district.run(1)
    assert district.sum_lines(1) < 0
    assert [(flag.site, flag.rule) for flag in district.flags] == [(0, "overdue_call"), (1, "overdue_call")]


AMOUNTS = st.integers(-3_000_000_000, 3_000_000_000)
STEPS = st.tuples(
    st.floats(-8, 8), st.integers(-700, 700), st.dictionaries(st.integers(0, GRID), AMOUNTS), st.booleans()
)


@settings(max_examples=10, deadline=None)
@given(st.lists(STEPS, min_size=6, max_size=12))
def test_payments_sum_to_zero_and_nobody_is_paid_what_was_not_collected(steps):
    district = ClearedDistrict()
    for price, power_kw, amounts_micros, is_complete in steps:
        district.publish(create_power_w(power_kw, 100), price)
        district.run(HORIZON // 4)
        district.pay({site: abs(amount) for site, amount in amounts_micros.items()}, is_complete)
        district.pay(amounts_micros)
        district.run(1)
        assert district.pay(dict(enumerate(-compute_payable(district.state.settlement.clearing)))) == []
        district.check_bank_account()
    check_money_is_conserved(district)
    district.check_invoices()
    for site, bill in enumerate(district.bills[-1]):
        paid_micros = sum(bills[site].account.payment_micros for bills in district.bills)
        owed_micros = bill.account.uninvoiced_micros + sum(
            item.amount_micros for item in bill.account.invoices
        )
        billed_micros = sum(bills[site].total_micros for bills in district.bills)
        billed_micros += sum(bills[site].account.resettlement_micros for bills in district.bills)
        assert owed_micros - bill.deposit_micros == billed_micros - paid_micros - COLLATERAL_MICROS[site]
        final_count = HORIZON * len(district.published_days.summaries)
        open_micros = sum(bills[site].total_micros for bills in district.bills[final_count:])
        billed_micros += district.state.settlement.clearing.resettlements_micros[site]
        assert billed_micros == district.published_days.sum_lines(site) + open_micros


def allocate(intervals, shortfalls, has_price_fallen=True, fund=0):
    """Each interval has the gains, undelivered losses and overpayments by site. Return the net charges."""
    exposure = Exposure(np.zeros(len(shortfalls), np.int64), {})
    for results in intervals:
        results = TradingResults(*(10**6 * np.array(results)))
        exposure = record_results(exposure, results, results.overpayments_micros * has_price_fallen)
    energy_qwh = np.full(len(shortfalls), 4000)
    allocation = allocate_default(exposure, 10**6 * np.array(shortfalls), energy_qwh, 10**6 * fund)
    return np.rint((allocation.charges_micros - allocation.write_offs_micros) / 10**6).tolist()


def test_default_falls_on_the_gains_of_the_same_intervals_only():
    attack = [[0, 90, 10, 0], [100, 0, 0, 0], [0] * 4]
    outage = [[0, 0, 500, 0], [0, 0, 0, 500], [0] * 4]
    assert allocate([attack, outage], [100, -999, -999, -999]) == [-100, 90, 10, 0]
    assert allocate([attack, outage], [130, -999, -999, -999]) == [-130, 100, 20, 10]


def test_each_gainer_gives_back_up_to_the_whole_default_and_the_rest_refunds_the_buyers():
    assert allocate([[[0, 50, 250, 0], [100, 0, 0, 0], [0, 0, 0, 200]]], [100, -999, -999, -999]) == [
        -100,
        50,
        100,
        -50,
    ]


def test_surplus_of_an_interval_whose_price_stayed_high_refunds_nobody():
    interval = [[0, 50, 250, 0], [100, 0, 0, 0], [0, 0, 0, 200]]
    assert allocate([interval], [100, -999, -999, -999], has_price_fallen=False) == [-100, 50, 100, 0]


def test_default_fund_pays_before_the_members():
    assert allocate([], [100, -999, -999], fund=40) == [-100, 30, 30]
    assert allocate([], [100, -999, -999], fund=140) == [-100, 0, 0]


def test_gain_that_exceeds_the_loss_of_one_interval_is_charged_against_another():
    intervals = [[[0, 80, 0, 0], [20, 0, 0, 0], [0, 0, 0, 60]], [[0, 20, 60, 0], [80, 0, 0, 0], [0] * 4]]
    assert allocate(intervals, [100, -999, -999, -999]) == [-100, 100, 60, -60]


def test_loss_that_is_passed_through_a_second_shell_is_unwound_too():
    intervals = [[[0, 100, 0, 0], [100, 0, 0, 0], [0] * 4], [[0, 0, 100, 0], [0, 100, 0, 0], [0] * 4]]
    assert allocate(intervals, [100, 0, -999, -999]) == [-100, 0, 100, 0]


def test_more_shells_than_are_tracked_are_unwound_together():
    interval = [[0] * 40 + [400, 0], [10] * 40 + [0, 0], [0] * 42]
    assert allocate([interval], [10] * 40 + [-999, -999]) == [-10] * 40 + [400, 0]


@given(st.integers(-(1 << 33), 1 << 33), st.integers(-(1 << 40), 1 << 40), st.integers(0, 1 << 70))
def test_arithmetic_does_not_overflow(energy_qwh, price, numerator):
    values = compute_values(np.full(4, energy_qwh), price)
    assert sum_amounts(values) == 4 * (energy_qwh * price // 4000)
    expected = int(values[0]) * numerator >> 70
    assert scale_amounts(values, numerator, 1 << 70)[0] == pytest.approx(
        expected, abs=2 + abs(values[0]) / 2**31
    )

"""Debts are called and invoiced. What a defaulter leaves unpaid is shared, and returned if it pays."""

from pytest import approx

from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.parameters import BillingParameters, MarketParameters, MeteringParameters
from tests.market_scenarios.district import DAY_MINUTES
from tests.market_scenarios.sites import IMPORT_PRICE, create_grid, create_load, create_site

# The first day is final, and so has its invoices.
INVOICE_MINUTE = DAY_MINUTES + 120
DAILY_INVOICES = MarketParameters(
    billing=BillingParameters(period_day_count=1, payment_term_day_count=0, payment_grace_day_count=0),
    metering=MeteringParameters(deposit_micros_per_kw=10_000),
)


def start_invoiced_district(start_district):
    """The debtor's draw costs 480 a day, and its first deposit is 2."""
    district = start_district(
        create_grid(1000),
        create_site("debtor", create_load(100)),
        create_site("works", create_load(300)),
        parameters=DAILY_INVOICES,
        reading_period_ms=900_000,
    )
    district.run_until(20)
    return district


def skip_to(district, minute):
    """A halt skips the rolls, which take most of the time."""
    district.halt_ledger(minute - 20 - district.minute)
    district.run_until(minute)


def get_due(district, site_id):
    return district.bills[-1][site_id].due_micros / 1e6


def test_unpaid_call_is_flagged_until_it_is_paid(start_district):
    district = start_invoiced_district(start_district)
    skip_to(district, 500)
    assert get_due(district, "debtor") > 0
    district.record_payments(works=2000)
    skip_to(district, 1010)
    district.record_payments()
    district.run_until(1030)
    assert district.list_flags() == [("debtor", "overdue_call")]
    district.record_payments(debtor=get_due(district, "debtor"))
    district.run_until(1045)
    assert district.bills[-1]["debtor"].account.called_micros == 0


def test_default_is_shared_and_reversed_by_a_late_payment(start_district):
    district = start_invoiced_district(start_district)
    district.record_payments(works=10_000, debtor=100)
    skip_to(district, INVOICE_MINUTE + 20)
    (invoice,) = district.bills[-1]["debtor"].account.invoices
    assert invoice.amount_micros / 1e6 == approx(480, rel=0.01)
    district.record_payments()
    district.run_until(INVOICE_MINUTE + 50)
    arrears = district.bills[-1]["debtor"].account.arrears_micros / 1e6
    assert arrears == approx(480 - 102, rel=0.01)
    assert district.sum_lines("works", LineKind.DEFAULT) > 0
    assert district.sum_lines("works", LineKind.DEFAULT) + district.sum_lines(
        "grid", LineKind.DEFAULT
    ) == approx(arrears)
    district.record_payments(debtor=get_due(district, "debtor"))
    district.run_until(INVOICE_MINUTE + 80)
    assert district.bills[-1]["debtor"].account.arrears_micros == 0
    assert district.sum_lines("works", LineKind.DEFAULT) == approx(0, abs=0.01)


def test_creditor_is_paid_out_only_what_has_been_collected(start_district):
    district = start_invoiced_district(start_district)
    skip_to(district, INVOICE_MINUTE + 20)
    district.record_payments(debtor=get_due(district, "debtor"), works=get_due(district, "works"))
    district.run_until(INVOICE_MINUTE + 35)
    payable = district.bills[-1]["grid"].account.payable_micros / 1e6
    assert payable == approx(IMPORT_PRICE * 400 * 24, rel=0.02)
    district.record_payments(grid=-2 * payable)
    district.run_until(INVOICE_MINUTE + 36)
    assert Reason.NOT_PAYABLE in {reason for _, reason in district.rejection_counts}

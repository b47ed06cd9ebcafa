"""The owners record the utility's invoice with `gridquorum utility-invoice`, and the next bills have it."""

import random
from copy import copy
from itertools import pairwise, product
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.cli import utility_invoice
from gridquorum.config.client_config import Credentials
from gridquorum.config.times import format_time
from gridquorum.market.core.postings import Posting
from gridquorum.market.credit.cases import Cases
from gridquorum.market.metering.network import create_network
from gridquorum.market.migration import layout_4
from gridquorum.market.migration.step_4.utility_accounts import migrate_invoices
from gridquorum.market.settlement.clearing import book_final_day
from gridquorum.market.settlement.open_days import OpenDay
from gridquorum.market.settlement.payout_blocks import block_payouts
from gridquorum.market.settlement.waterfall import Exposure
from gridquorum.market.state import State, decode_snapshot, encode_state
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.changes import GridReplacement, SiteJoin
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payments import UtilityInvoice
from gridquorum.protocol.units import INTERVAL_MS
from tests.fixtures.cases import MigratedDistrict
from tests.market.district import create_key
from tests.market.final_days import finalize_days
from tests.membership.changing_district import create_site_card

GRID, CHARGE_MICROS = 0, 1_000_000_000


@pytest.fixture(scope="module")
def final_district(tmp_path_factory):
    """Release 0.3.0 has paid a part of the month's peak charge, and the first final day another."""
    district = MigratedDistrict(tmp_path_factory.mktemp("cases"), "0.3.0")
    district.deliver_backlog()
    bills = [*(bills[GRID] for bills in district.list_old_bills()), district.run_first_day()[1][GRID]]
    district.advances_micros = [-sum_lines(bill, LineKind.PEAK_CHARGE) for bill in bills]
    return district


@pytest.fixture
def district(final_district):
    district = copy(final_district)
    district.meters, district.bills = dict(district.meters), []
    return district


def sum_lines(bill, kind=LineKind.UTILITY_INVOICE):
    return sum(line.amount_micros for line in bill.lines if line.kind == kind)


def create_invoice(district, **fields):
    (month,), end_interval = (
        district.state.settlement.peaks,
        district.state.settlement.days.first_open_interval,
    )
    return replace(UtilityInvoice(district.time_ms, GRID, month, end_interval, 0, 0, CHARGE_MICROS), **fields)


def sign_records(district, owners, **fields):
    return [district.sign_with(create_invoice(district, **fields), "holder", owner) for owner in owners]


def test_invoice_replaces_the_advances_of_both_releases_once(district):
    assert district.commit(sign_records(district, [0])).applied_invoice_records == ()
    sequence, outcome = district.time_ms, district.commit(sign_records(district, [1]))
    assert (create_key("holder", 1).public_key, sequence) in outcome.applied_invoice_records
    assert district.list_reasons(sign_records(district, [2, 3])) == [Reason.REPLAY] * 2
    district.state = replace(
        decode_snapshot(district.genesis, encode_state(district.state), State), root=district.state.root
    )
    district.run_intervals(2)
    amounts_micros = [sum(map(sum_lines, bills)) for bills in zip(*district.bills, strict=True)]
    assert any(district.advances_micros[:-1]) and district.advances_micros[-1]
    assert amounts_micros[GRID] == sum(district.advances_micros) - CHARGE_MICROS == -sum(amounts_micros[1:])
    assert min(amounts_micros[1:]) > 0
    final = finalize_days(district.state)
    assert [final.sum_lines(site, LineKind.UTILITY_INVOICE) for site in range(4)] == amounts_micros


@pytest.mark.parametrize("seed", range(6))
def test_records_of_several_invoices_count_in_any_order(district, seed):
    invoice = create_invoice(district)
    periods = list(
        pairwise([invoice.first_interval, *range(invoice.end_interval - 2, invoice.end_interval + 1)])
    )
    records = list(product(range(2), periods))
    random.Random(seed).shuffle(records)
    applied_count = 0
    for owner, (first_interval, end_interval) in records:
        outcome = district.commit(
            sign_records(district, [owner], first_interval=first_interval, end_interval=end_interval)
        )
        assert outcome.rejections == ()
        applied_count += len(outcome.applied_invoice_records)
    assert applied_count == len(records)
    due_micros = district.state.settlement.invoices.due_micros
    assert due_micros[GRID] == sum(district.advances_micros) - len(periods) * CHARGE_MICROS


def test_record_beyond_the_owners_limit_is_refused_and_replaces_none(district):
    end_interval = create_invoice(district).end_interval
    periods = [
        {"first_interval": end_interval - count - 1, "end_interval": end_interval - count}
        for count in range(17)
    ]
    reasons = [district.list_reasons(sign_records(district, [0], **period)) for period in periods]
    assert reasons == [[]] * 16 + [[Reason.RATE_LIMITED]]
    assert district.commit(sign_records(district, [1], **periods[0])).applied_invoice_records


def test_invoice_belongs_to_the_holder_of_its_period(district, run_command):
    district.commit(
        district.sign_approvals(GridReplacement(create_site_card(5, is_grid_connection=True, feeder=None)))
    )
    assert district.members.list_grid_sites() == [GRID, 4]
    assert district.list_reasons(sign_records(district, [2], site=4)) == [Reason.OUT_OF_BOUNDS]
    assert run_command().site == GRID


@pytest.mark.parametrize("is_recorded", [False, True])
def test_former_holder_withdraws_nothing_until_its_intervals_are_invoiced(district, is_recorded):
    """A district that records no invoices could never charge it."""

    def get_block_micros(days):
        state = district.state
        clearing = replace(state.settlement.clearing, deposits_micros=np.full(len(state.roster.sites), 7))
        network = create_network(state.roster.topology)
        return block_payouts(network, days, Cases({}, {}), clearing).blocked_micros[GRID]

    end_interval = create_invoice(district).end_interval
    district.commit(sign_records(district, [0, 1] * is_recorded, end_interval=end_interval - 1))
    assert get_block_micros(district.state.settlement.days) == 0
    district.commit(
        district.sign_approvals(GridReplacement(create_site_card(5, is_grid_connection=True, feeder=None)))
    )
    days = district.state.settlement.days
    assert get_block_micros(days) == 7 * is_recorded
    days = replace(days, days=(OpenDay(days.next_interval + 9, days.next_interval + 10),))
    assert get_block_micros(days) == 7 * is_recorded
    utility = replace(days.history.utility, flows=days.history.utility.flows[:0])
    assert get_block_micros(replace(days, history=replace(days.history, utility=utility))) == 0


def test_refund_for_earlier_days_lowers_no_collateral(district):
    topology, clearing = district.state.roster.topology, district.state.settlement.clearing
    clearing = replace(clearing, provisional_days=2 * clearing.provisional_days)
    zeros = 0 * clearing.recurring_micros
    refund = Posting(LineKind.UTILITY_INVOICE, None, np.array([3, -1, -1, -1]) * CHARGE_MICROS)
    with_refund, without_refund = (
        book_final_day(topology, clearing, postings, zeros, Exposure(zeros, {}), district.time_ms)
        for postings in ([refund], [])
    )
    assert np.array_equal(with_refund.recurring_micros[1:], without_refund.recurring_micros[1:])


def test_unequal_records_take_no_effect(district):
    entries = sign_records(district, [0]) + sign_records(district, [1], peak_charge_micros=CHARGE_MICROS + 1)
    outcome = district.commit(entries)
    assert (outcome.rejections, outcome.applied_invoice_records) == ((), ())
    assert district.commit(sign_records(district, [1])).applied_invoice_records


def test_record_needs_a_validators_owner_a_grid_connection_and_final_days(district):
    invoice = create_invoice(district)
    entries = [
        district.sign_with(invoice, "owner", GRID),
        *sign_records(district, [0], site=1),
        *sign_records(district, [1], site=1 << 20),
        *sign_records(district, [2], end_interval=invoice.end_interval + 1),
    ]
    assert district.list_reasons(entries) == [Reason.WRONG_KEY, *[Reason.OUT_OF_BOUNDS] * 3]


def test_site_that_joins_before_the_next_bills_has_no_share(district):
    district.commit(sign_records(district, [0, 1]))
    district.commit(district.sign_approvals(SiteJoin(create_site_card(5))))
    amounts_micros = district.state.settlement.invoices.due_micros.tolist()
    assert amounts_micros[4:] == [0] and sum(amounts_micros) == 0 < amounts_micros[1]


@pytest.fixture
def run_command(district, monkeypatch):
    def submit_payload(_, credentials, payload, __):
        payload = replace(payload, sequence=district.time_ms)
        submitted.append(payload)
        outcome = district.commit([district.sign_with(payload, "holder", len(submitted) - 1)])
        return SimpleNamespace(
            context=SimpleNamespace(height=district.height), outcome=outcome
        ), payload.sequence

    def run_command(**options):
        key = create_key("holder", len(submitted))
        monkeypatch.setattr(
            utility_invoice, "load_credentials", lambda *_: Credentials(district.genesis, key)
        )
        utility_invoice.run_utility_invoice(Path(), Path(), **defaults | options)
        return submitted[-1]

    submitted, invoice = [], create_invoice(district)
    start, end = (format_time(item * INTERVAL_MS) for item in (invoice.first_interval, invoice.end_interval))
    defaults = {"start": start, "end": end, "peak_charge": "1000"}
    monkeypatch.setattr(utility_invoice, "submit_payload", submit_payload)
    monkeypatch.setattr(utility_invoice, "read_members", lambda *_: district.members)
    return run_command


def test_command_signs_the_invoice_and_says_when_it_takes_effect(district, run_command, capsys):
    options = {"import_kwh": "1250.5", "import_cost": "-3.20", "export_kwh": "7", "export_credit": "0.35"}
    expected = create_invoice(
        district,
        import_wh=1_250_500,
        import_cost_micros=-3_200_000,
        export_wh=7000,
        export_credit_micros=350_000,
    )
    assert run_command(**options) == expected
    assert capsys.readouterr().out.endswith("the invoice awaits more equal records\n")
    run_command(**options)
    assert "the invoice has taken effect" in capsys.readouterr().out


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({"start": "2027-01-01"}, "--from is '2027-01-01', which has no offset"),
        ({"end": "2027-01-31T23:59:59+01:00"}, "expected the start of a quarter hour"),
        ({"end": "2020-01-01T00:00Z"}, "which is not after --from"),
        ({"import_kwh": "5"}, "--import-kwh and --import-cost need each other"),
        ({"import_kwh": "12.500", "import_cost": "1"}, "may separate thousands or decimals"),
        ({"export_kwh": "0", "export_credit": "1"}, "but --export-kwh is 0"),
        ({"peak_charge": "-1"}, "--peak-charge is '-1'"),
        ({"site_id": "site-1"}, "which is no grid connection"),
    ],
)
def test_command_names_the_cause_of_a_bad_option(run_command, options, expected):
    with pytest.raises(InputError, match=expected):
        run_command(**options)


def test_next_record_replaces_one_of_rules_4_whose_period_is_unknown(district):
    district.commit(sign_records(district, [0]))
    settlement = district.state.settlement
    (record,) = settlement.invoices.records
    old = SimpleNamespace(
        days=settlement.days, invoices=layout_4.UtilityInvoices({record.signer: record.approval})
    )
    district.state = replace(district.state, settlement=replace(settlement, invoices=migrate_invoices(old)))
    district.commit(sign_records(district, [0], peak_charge_micros=1))
    assert district.commit(sign_records(district, [1])).applied_invoice_records == ()

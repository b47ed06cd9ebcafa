"""A quorum's adjustment is billed once, sums to zero, and changes no other line."""

import pytest

from gridquorum.cli.member_text import describe_change
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.changes import Adjustment, Transfer
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payments import MAX_PAYMENT_MICROS
from tests.membership.changing_district import start_district
from tests.membership.test_terms import apply_change, assert_statements_match, sum_lines


def create_adjustment(*pairs, reason="Outage of 4 May"):
    return Adjustment(tuple(Transfer(*pair) for pair in pairs), reason)


REFUND = create_adjustment((0, 80_000_000), (2, 40_000_000), (1, -120_000_000))


@pytest.mark.parametrize(
    "change",
    [
        create_adjustment(),
        create_adjustment((0, 5)),
        create_adjustment((0, 5), (1, -4)),
        create_adjustment((0, 5), (99, -5)),
        create_adjustment((0, 5), (0, -5)),
        create_adjustment((0, 0), (1, 0)),
        create_adjustment((0, 5), (1, -5), reason=" "),
        create_adjustment((0, 5), (1, -5), reason="a\x1b[2Kb"),
    ],
    ids=str,
)
def test_invalid_adjustment_is_refused(change):
    district = start_district()
    assert district.list_reasons(district.sign_approvals(change)) == [Reason.INVALID_CHANGE] * 3


def test_adjustment_is_billed_once_and_changes_no_other_line(tmp_path):
    expected, district = start_district(), start_district()
    apply_change(district, REFUND)
    for each in (expected, district):
        each.run_intervals(3)
    amounts_micros = [
        [sum_lines(bill, LineKind.ADJUSTMENT) for bill in bills] for bills in district.bills[-4:]
    ]
    assert amounts_micros == [[0] * 3, [80_000_000, -120_000_000, 40_000_000], [0] * 3, [0] * 3]
    for bills, expected_bills in zip(district.bills, expected.bills, strict=True):
        other_lines = [
            tuple(line for line in bill.lines if line.kind != LineKind.ADJUSTMENT) for bill in bills
        ]
        assert other_lines == [bill.lines for bill in expected_bills]
    changes_micros = [
        bill.account.uninvoiced_micros - other.account.uninvoiced_micros
        for bill, other in zip(district.bills[-1], expected.bills[-1], strict=True)
    ]
    assert changes_micros == amounts_micros[1]
    assert_statements_match(district, tmp_path, [0, 1])


def test_all_adjustments_together_have_a_limit():
    district = start_district()
    apply_change(district, create_adjustment((0, MAX_PAYMENT_MICROS), (1, -MAX_PAYMENT_MICROS)))
    change = create_adjustment((1, 1), (0, -1), reason="Another")
    assert district.list_reasons(district.sign_approvals(change)) == [Reason.INVALID_CHANGE] * 3


def test_description_names_each_transfer():
    text = describe_change(start_district().members, REFUND)
    assert text.endswith("May': site-0 pays 80.000000, site-2 pays 40.000000, site-1 receives 120.000000")

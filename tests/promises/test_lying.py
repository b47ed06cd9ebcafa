"""A short campaign with lying sites and Byzantine validators passes, and its false bills are caught."""

from types import SimpleNamespace

import numpy as np
import pytest

from gridquorum.simulation.history import HISTORY_FILE_NAME
from tests.promises import campaigns
from tests.promises.checker import accounts, bills, lines, wire
from tests.promises.checker.caps import compute_cap_w, widen_cap_w
from tests.promises.checker.ledger import Ledger
from tests.promises.checker.records import read_history
from tests.promises.checker.verdict import Verdict, judge_history

pytestmark = pytest.mark.district

SITE_COUNT, VALIDATOR_COUNT = 16, 4
ATTACK_MODES = ("out_of_bounds", "replay", "equivocate", "meter_forge", "meter_rollback", "phantom_supply")
HONEST_SITE = 0
# With the drift solves, these cover about 45 minutes: enough for two bills and every flag.
SOLVE_COUNT = 10


def plan_short_lying(plan):
    plan.add_step("forge", duration_solves=3)
    for mode, site_id in zip(ATTACK_MODES, plan.site_ids[-2::-1], strict=False):
        plan.add_attack(mode, [site_id])


@pytest.fixture(scope="module")
def history_path(tmp_path_factory):
    directory = tmp_path_factory.mktemp("lying")
    with pytest.MonkeyPatch.context() as patch:
        patch.setitem(campaigns.CAMPAIGNS, "short_lying", plan_short_lying)
        arguments = directory, SITE_COUNT, VALIDATOR_COUNT, SOLVE_COUNT
        assert campaigns.run_campaigns(["short_lying"], *arguments)[1] == []
    return directory / HISTORY_FILE_NAME


@pytest.fixture
def history(history_path):
    return read_history(history_path)


def test_lying_sites_beside_a_byzantine_validator(history):
    verdict = judge_history(history)
    print(*verdict.describe(), sep="\n")
    assert verdict.violations == {}
    assert verdict.counts["caught"] >= 3
    assert verdict.counts["billed"] > 0
    assert verdict.counts["violation fees"] > 0


def test_violation_without_its_fee(history, monkeypatch):
    def collect_changed_bills(*arguments, collect_bills=bills.collect_bills):
        documents = collect_bills(*arguments)
        for bill in (bill for document in documents for bill in document.bills):
            bill.lines[:] = [line for line in bill.lines if line[0] != lines.PENALTY]
        return documents

    monkeypatch.setattr(bills, "collect_bills", collect_changed_bills)
    assert any(
        "in line 9, which is less than" in text for text in judge_history(history).violations["billed"]
    )


@pytest.mark.parametrize("leaf_index", [0, 1])
def test_replica_that_serves_another_summary_or_bill(history, leaf_index):
    history["BillRead"][0].leaves[leaf_index] += b"\0"
    assert "were served" in judge_history(history).violations["identical"][0]


def add_lines(kind, *amounts_micros):
    """Return a change that adds a line to each of the first sites' bills."""

    def change_document(document):
        for bill, amount_micros in zip(document.bills[HONEST_SITE:], amounts_micros, strict=False):
            bill.lines.append([kind, 0, amount_micros])

    return change_document


def increment_field(name):
    def change_document(document):
        getattr(document.bills[HONEST_SITE], name)[0] += 1

    return change_document


@pytest.mark.parametrize(
    ("change_document", "text"),
    [
        (add_lines(lines.TRADE, 1), "sum to 1"),
        (add_lines(lines.TRADE, 1, -1), "in line 0"),
        (add_lines(lines.DEVIATION, 1, -1), "in line 1"),
        (add_lines(lines.DEVIATION_ADDER, 1, -1), "in line 2"),
        (add_lines(lines.PENALTY, 1, -1), "the site is honest"),
        (add_lines(lines.MISSED_ROW, 1, -1), "in line 13"),
        (add_lines(lines.RENT, 1, -1), "may not have line 10"),
        (add_lines(lines.DENIAL, 1, -1), "in line 20"),
        (lambda document: document.summary.caps.__setitem__(0, 10**9), "the caps"),
        # Within the range of the caps, but no declared tariff.
        (
            lambda document: document.summary.caps.__setitem__(0, document.summary.caps[0] * 7 // 8),
            "the caps",
        ),
        (lambda document: document.summary.shadow_prices.append(1), "other prices"),
        (increment_field("scheduled_w"), "last binding row"),
        (increment_field("metered_wh"), "meter's readings"),
        (lambda document: document.bills.reverse(), "another site"),
    ],
)
def test_false_bill_that_a_quorum_signed(history, monkeypatch, change_document, text):
    def collect_changed_bills(*arguments, collect_bills=bills.collect_bills):
        documents = collect_bills(*arguments)
        change_document(documents[0])
        return documents

    monkeypatch.setattr(bills, "collect_bills", collect_changed_bills)
    assert text in judge_history(history).violations["billed"][0]


@pytest.mark.parametrize(
    ("deposit", "changes", "text"),
    [
        (100, {}, None),
        (100, {"uninvoiced": 8}, "does not follow"),
        (101, {"uninvoiced": 8}, "exceed what was paid in"),
        (101, {"payment": 1}, "without any record"),
        (100, {"payable": 101}, "more payable"),
        (100, {"payable": 100, "blocked": 1}, "more payable"),
        (100, {"provisional": 8}, "another provisional sum"),
        (100, {"resettlement": 1}, "another resettlement"),
    ],
)
def test_false_account(deposit, changes, text):
    summary, verdict = bills.Summary([], [], [], False, 0, [], []), Verdict()
    old = bills.Bill(0, 0, [], [], [], False, [], 0, 100, b"", bills.Account(0, [], 100, 0, 0, 0))
    account = old.account._replace(**{"uninvoiced": 7, "provisional": 7} | changes)
    new = bills.Bill(0, 1, [], [], [], False, [[lines.TRADE, 0, 7]], 0, deposit, b"", account)
    documents = [bills.BillsDocument(bill.interval, 1, [], [bill], summary) for bill in (old, new)]
    accounts.check_accounts(documents, [], verdict)
    assert [text in message for message in verdict.violations["billed"]] == [True] * (text is not None)


@pytest.mark.parametrize(
    ("field_index", "value", "promise", "text"),
    [
        (8, [0, 0, bytes(32)], "billed", "billed intervals"),
        (7, [[1, 0, 0, 0, 0]] * 2, "repaid", "sum of its parts"),
        (7, [[1, 1, 0, 0, 0]] * 2, "repaid", "has repaid 1, expected 0"),
    ],
)
def test_header_with_a_false_account(history, field_index, value, promise, text):
    def create_ledger(*arguments):
        ledger = Ledger(*arguments)
        ledger.get_header(1).outcome[field_index] = value
        return ledger

    assert text in judge_history(history, create_ledger=create_ledger).violations[promise][0]


def test_shift_beyond_the_first_eight_intervals(history):
    def create_ledger(*arguments):
        ledger = Ledger(*arguments)
        ledger.solves[1].shift = np.eye(2, wire.HORIZON, 7, "<i4").tobytes()
        return ledger

    assert "after its first" in judge_history(history, create_ledger=create_ledger).violations["repaid"][0]


@pytest.mark.parametrize(
    ("delivered_shares", "is_capped"),
    [((0.4, 0.4, 0.4), True), ((0.4, 0.4, 0.5), False), ((0.4, 0.4, 0.5, 0.4), True), ((0.4, 0.4), False)],
)
def test_cap_is_due_only_after_three_missed_promises(history, delivered_shares, is_capped):
    district = wire.District(history["Start"][0].genesis)
    district.sites[0] = district.sites[0]._replace(bounds=[[10_000, 10_000], [0, 0]])
    documents = [
        bills.BillsDocument(
            0, 1, [], [bills.Bill(0, 0, [-4000, 0], [int(-1000 * share), 0], [0, 0], False, [])]
        )
        for share in delivered_shares
    ]
    supply_cap_w = 5000 * delivered_shares[-1] + 100 if is_capped else np.inf
    lower_w, upper_w = compute_cap_w(district, documents, 0, 1)
    assert (lower_w.tolist(), upper_w.tolist()) == ([-supply_cap_w, -np.inf], [np.inf, np.inf])


@pytest.mark.parametrize(
    ("current_w", "projected_w", "row_w", "expected_w"),
    [
        (84_000, 20_700, 26_715, 26_715),
        (84_000, 20_700, 27_000, 26_723),
        (84_000, 100, 84_000, 25_810),
        (0, 20_700, 26_715, 25_810),
    ],
)
def test_cap_covers_only_the_part_of_the_current_row_that_the_meter_shows(
    current_w, projected_w, row_w, expected_w
):
    district = SimpleNamespace(sites=[SimpleNamespace(bounds=[[84_000, 0], [0, 0]])])
    row = wire.Row(0, 0, 0, np.array([[row_w], [0]]))
    _, upper_w = widen_cap_w(
        district, ([-np.inf] * 2, [25_810, np.inf]), row, (current_w, 0), (projected_w, 0)
    )
    assert upper_w.tolist() == [expected_w, np.inf]

"""The checker passes a real history, and catches each defect that is planted in it."""

import math

import numpy as np
import pytest
from msgspec.msgpack import decode, encode

from gridquorum.protocol.errors import SafetyError
from gridquorum.protocol.votes import Certificate, Committee, Statement, VoteKind
from gridquorum.simulation.errors import SimulationError
from gridquorum.simulation.events import ValidatorFault
from gridquorum.simulation.history import HISTORY_FILE_NAME
from tests.promises import campaigns
from tests.promises.checker import schedules, tampering, wire
from tests.promises.checker.ledger import Ledger
from tests.promises.checker.records import RECORD_TYPES, read_history
from tests.promises.checker.signed_entries import SignedEntries
from tests.promises.checker.timeline import Timeline
from tests.promises.checker.verdict import judge_history
from tests.promises.floods import FloodingListener

pytestmark = pytest.mark.district

SITE_COUNT, VALIDATOR_COUNT = 12, 4
HOUR_MS = 3_600_000


@pytest.fixture(scope="module")
def recorded_run(tmp_path_factory):
    """The history's path, and the district with its keys."""
    directory, districts = tmp_path_factory.mktemp("history"), []
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(FloodingListener, "handle_district", lambda _, district: districts.append(district))
        assert campaigns.run_campaigns([], directory, SITE_COUNT, VALIDATOR_COUNT, solve_count=2)[1] == []
    return directory / HISTORY_FILE_NAME, districts[0]


@pytest.fixture
def history(recorded_run):
    return read_history(recorded_run[0])


def find_violations(history, **options):
    return set(judge_history(history, **options).violations)


def add_fault(history, mode, validators, start_ms, end_ms, sites=(), trigger_height=0):
    event = len(history["FaultStart"])
    history["FaultStart"].append(
        RECORD_TYPES["FaultStart"](start_ms, event, mode, validators, sites, False, trigger_height)
    )
    # A record at an infinite time would extend the run, and make a solve that is open at its end late.
    if end_ms < math.inf:
        history["FaultEnd"].append(RECORD_TYPES["FaultEnd"](end_ms, event))


def copy_read(history, query, change_reply):
    """Add a read by validator 0 during the run, whose reply the client refused."""
    read = next(read for read in reversed(history["ReadEnded"]) if read.is_final and read.query == query)
    reply = decode(read.reply)
    change_reply(reply)
    time_ms = history["HeaderAccepted"][-1].time_ms
    read = read._replace(time_ms=time_ms, sent_ms=time_ms, validator=0, reply=encode(reply), is_final=False)
    history["ReadEnded"].append(read._replace(accepted_digest=None))
    return read


def postpone_records(history, after_ms, delay_ms):
    for name, records in history.items():
        history[name] = [
            record._replace(time_ms=record.time_ms + delay_ms) if record.time_ms > after_ms else record
            for record in records
        ]


def get_round_time_ms(history):
    return next(bid.time_ms for bid in history["BidSigned"] if (bid.solve, bid.round) == (2, 5))


def alter_header(reply):
    reply[2][0][0][3] = bytes(32)


def alter_leaves(reply):
    reply[4][1] = reply[4][2]


def drop_signature(reply):
    certificate = reply[2][1]
    certificate[2][0], certificate[3][0] = certificate[2][1], certificate[3][1]


def test_real_history_passes_and_exercises_the_checks(history):
    verdict = judge_history(history)
    assert verdict.violations == {}
    # A drift solve can publish between the last planned solve and the end of the run.
    assert verdict.counts["signed"] == verdict.counts["balanced"] * SITE_COUNT >= 2 * SITE_COUNT
    assert verdict.counts["failed solves"] == 0
    assert verdict.counts["saved"] > 2 * SITE_COUNT * campaigns.DEFAULT_MIN_ROUND_COUNT


@pytest.mark.parametrize(
    ("name", "change", "promise"),
    [
        ("ReceiptAccepted", {"entry_digest": bytes(32)}, "saved"),
        ("ReceiptAccepted", {"entry_index": 10_000}, "saved"),
        ("ReceiptAccepted", {"height": 10_000}, "saved"),
        ("ReceiptAccepted", {"rejection": 5}, "saved"),
        ("BidSigned", {"header_digest": bytes(32)}, "no_invention"),
        ("BidSigned", {"entry_digest": bytes(32)}, "signed"),
        ("HeaderAccepted", {"header_digest": bytes(32)}, "no_invention"),
        ("RowAccepted", {"row": b"invented"}, "no_invention"),
    ],
)
def test_record_that_the_ledger_contradicts(history, name, change, promise):
    history[name].append(history[name][-1]._replace(**change))
    assert find_violations(history) == {promise}


def test_ledger_that_lost_its_last_blocks(history):
    height = history["ReceiptAccepted"][-1].height
    history["ReadEnded"] = [
        read for read in history["ReadEnded"] if not read.is_final or read.height < height
    ]
    assert "saved" in find_violations(history)


def test_ledger_with_too_few_signatures(history):
    index, read = next((index, read) for index, read in enumerate(history["ReadEnded"]) if read.is_final)
    drop_signature(reply := decode(read.reply))
    history["ReadEnded"][index] = read._replace(reply=encode(reply))
    assert "not finalized by 3 validators" in judge_history(history).violations["saved"][0]


@pytest.mark.parametrize(
    ("query", "change_reply"),
    [
        (wire.BLOCK_QUERY, alter_header),
        (wire.BLOCK_QUERY, drop_signature),
        (wire.BLOCK_QUERY, lambda reply: reply[3].append([0, 0, [b"invented"], []])),
        (wire.SCHEDULE_QUERY, alter_leaves),
    ],
)
def test_false_reply_is_allowed_only_from_a_byzantine_replica_and_only_if_refused(
    history, query, change_reply
):
    read = copy_read(history, query, change_reply)
    assert find_violations(history) == {"identical"}
    add_fault(history, "forge", [0], read.time_ms - 1, read.time_ms + 1)
    assert find_violations(history) == set()
    history["ReadEnded"].append(read._replace(accepted_digest=bytes(32)))
    assert find_violations(history) == {"no_invention"}


def change_rows(change):
    """Return a `create_ledger` that changes the rows of the last schedule."""

    def create_ledger(*arguments):
        ledger = Ledger(*arguments)
        root = ledger.get_header(len(ledger.blocks)).schedule[2]
        rows = [decode(leaf) for leaf in ledger.schedules[root][1:]]
        change(rows)
        ledger.schedules[root] = [ledger.schedules[root][0], *map(encode, rows)]
        return ledger

    return create_ledger


def add_power(row, power_w):
    row[3] = (wire.decode_vector(row[3]) + np.array([[power_w], [0]])).astype("<i4").tobytes()


def move_power(power_w):
    return lambda rows: (add_power(rows[3], power_w), add_power(rows[4], -power_w))


def hold_site(rows):
    rows[3][2] = 0


@pytest.mark.parametrize(
    ("change", "promises"),
    [
        (lambda rows: add_power(rows[0], 20_001), {"balanced", "signed"}),
        (move_power(1), {"signed"}),
        (move_power(1_000_000_000), {"bounded", "signed"}),
        (hold_site, {"included", "signed"}),
        (list.pop, {"balanced"}),
    ],
)
def test_defective_schedule(history, change, promises):
    # The replies and rows that were recorded are those of the real schedule.
    violations = find_violations(history, create_ledger=change_rows(change))
    assert violations - {"identical", "no_invention"} == promises


@pytest.mark.parametrize(("has_lied", "error_w"), [(True, 0), (True, 1), (False, 0)])
def test_held_row_may_be_clipped_only_to_the_cap_of_a_liar(history, monkeypatch, has_lied, error_w):
    def clip_row(rows):
        rows[3][2:] = 0, np.full((2, wire.HORIZON), 5 + error_w, "<i4").tobytes()

    monkeypatch.setattr(SignedEntries, "compute_held_w", lambda *_: np.full((2, wire.HORIZON), 9))
    monkeypatch.setattr(schedules, "compute_cap_w", lambda *_: ((0, 0), (5, 5)))
    add_fault(history, "always_maximum" if has_lied else "site_silent", [], 0, math.inf, [3])
    violations = find_violations(history, create_ledger=change_rows(clip_row))
    assert ("signed" not in violations) == (has_lied and not error_w)


def test_failed_solve_that_replaces_the_schedule(history):
    def create_ledger(*arguments):
        ledger = Ledger(*arguments)
        ledger.solves[2].failure_cause = wire.INFEASIBLE
        return ledger

    assert find_violations(history, create_ledger=create_ledger) == {"in_force", "published"}


@pytest.mark.parametrize("cause", [wire.INFEASIBLE, wire.UNCONVERGED])
@pytest.mark.parametrize(
    ("is_retried", "infeasible_intervals", "is_allowed"),
    [(False, (), False), (False, (4,), False), (False, (5,), True), (True, (), True)],
)
def test_solve_may_fail_only_in_an_infeasible_interval_or_with_a_retry(
    history, cause, is_retried, infeasible_intervals, is_allowed
):
    def create_ledger(district, *arguments):
        ledger = Ledger(district, *arguments)
        solve = ledger.solves[2]
        solve.failure_cause, solve.failure_interval = cause, district.first_interval + 5
        solve.is_retried = is_retried
        return ledger

    options = {"create_ledger": create_ledger, "infeasible_intervals": infeasible_intervals}
    assert ("published" not in find_violations(history, **options)) == is_allowed


@pytest.mark.parametrize(
    ("mode", "end_ms", "is_quarantined", "is_excused"),
    [
        ("oscillate", math.inf, False, True),
        ("oscillate", 1, False, False),
        ("meter_scale", math.inf, False, False),
        ("equivocate", 1, True, True),
    ],
)
def test_liar_may_be_held_only_during_its_false_bids_or_its_quarantine(
    history, monkeypatch, mode, end_ms, is_quarantined, is_excused
):
    add_fault(history, mode, [], 0, end_ms, [3])
    if is_quarantined:
        monkeypatch.setattr(Ledger, "find_quarantined_sites", lambda *_: {3})
    assert ("included" not in find_violations(history, create_ledger=change_rows(hold_site))) == is_excused


def accept_entry(tag, change):
    """Return a `create_ledger` whose last round also accepts a changed copy of the last entry with `tag`."""

    def create_ledger(*arguments):
        ledger = Ledger(*arguments)
        blocks = [ledger.blocks[height] for height in range(1, ledger.solves[2].last_height + 1)]
        entries = [entry for block in blocks for entry in block.list_accepted_entries()]
        entry = next(entry for entry in reversed(entries) if decode(entry[96:])[0] == tag)
        key, payload = entry[:32], decode(entry[96:])
        key = change(payload) or key
        blocks[-1].entries.append(key + entry[32:96] + encode(payload))
        return ledger

    return create_ledger


def exceed_bounds(bid):
    bid[3:5] = bid[3] + 1, np.full(2 * wire.HORIZON, 1 << 30, "<i4").tobytes()


def advance_round(bid):
    bid[3] += 1


def advance_sequence(reading):
    reading[1] += 1


def turn_register_back(reading):
    reading[1], reading[2] = reading[1] + 1, reading[2] + 1
    reading[3][0] -= 1


@pytest.mark.parametrize(
    ("tag", "change", "text"),
    [
        (wire.BID_TAG, lambda bid: None, "is a replay"),
        (wire.BID_TAG, lambda bid: bytes(32), "has another key"),
        (wire.BID_TAG, exceed_bounds, "exceeds its signed bounds"),
        (wire.BID_TAG, advance_round, "has an invalid signature"),
        (wire.READING_TAG, lambda reading: None, "is a replay"),
        (wire.READING_TAG, advance_sequence, "is not signed by a meter"),
    ],
)
def test_false_entry_that_the_ledger_accepts(history, tag, change, text):
    assert text in judge_history(history, create_ledger=accept_entry(tag, change)).violations["admitted"][0]


def test_accepted_register_that_runs_backwards(history, monkeypatch):
    monkeypatch.setattr(wire.District, "is_entry_signed_by", lambda *_: True)
    verdict = judge_history(history, create_ledger=accept_entry(wire.READING_TAG, turn_register_back))
    # If the meter's next reading follows in the run, it has the same number, and is reported as a replay.
    assert "moves a register" in verdict.violations["admitted"][0]


def add_flag(*flag):
    def create_ledger(*arguments):
        ledger = Ledger(*arguments)
        ledger.get_header(ledger.solves[2].first_height).flags.append(wire.Flag(*flag))
        return ledger

    return create_ledger


@pytest.mark.parametrize(
    ("flag", "validators", "sites"),
    [((3, "equivocation", None), [], [3]), ((None, "vote_equivocation", 0), [0], [])],
)
def test_flag_is_allowed_only_against_a_liar(history, flag, validators, sites):
    add_fault(history, "censor", [1], 0, 1, sites)
    assert find_violations(history, create_ledger=add_flag(*flag)) == {"blameless"}
    add_fault(history, "equivocate", validators, 0, 1)
    add_fault(history, "oscillate", [], 0, math.inf, sites)
    assert find_violations(history, create_ledger=add_flag(*flag)) == set()


@pytest.mark.parametrize(
    ("rule", "mode", "end_ms"),
    [
        ("out_of_bounds", "oscillate", 1),
        ("out_of_bounds", "meter_scale", math.inf),
        ("meter_forgery", "oscillate", math.inf),
    ],
)
def test_flag_of_a_liar_for_an_ended_or_another_lie(history, rule, mode, end_ms):
    add_fault(history, mode, [], 0, end_ms, [3])
    assert find_violations(history, create_ledger=add_flag(3, rule, None)) == {"blameless"}


def test_attack_counts_from_its_trigger_block_although_the_launcher_records_it_later(history):
    recorded_ms = history["HeaderAccepted"][-1].time_ms
    add_fault(history, "replay", [], recorded_ms, math.inf, [3], trigger_height=10)
    timeline = Timeline(wire.District(history["Start"][0].genesis), history, ())
    assert [timeline.find_liars(height)[0] for height in (1, 11)] == [set(), {3}]


def test_tampering_without_a_flag(history, monkeypatch):
    monkeypatch.setitem(tampering.RULE_AND_MINUTES_BY_MODE, "meter_forge", ("meter_forgery", 1))
    add_fault(history, "meter_forge", [], 0, math.inf, [3])
    assert find_violations(history) == {"caught"}
    monkeypatch.setattr(wire.Header, "flags", [wire.Flag(3, "meter_forgery", None)])
    assert "caught" not in find_violations(history)


def test_flag_for_a_forgery_needs_a_forged_bid(history):
    def create_ledger(*arguments):
        ledger = Ledger(*arguments)
        ledger.get_header(ledger.solves[2].last_height).flags.append(wire.Flag(3, "bad_signature", None))
        return ledger

    add_fault(history, "corrupt_tags", [0], 0, math.inf, [3])
    assert "forged no bid" in judge_history(history, create_ledger=create_ledger).violations["blameless"][0]


def test_interval_without_a_solve(history):
    def create_ledger(*arguments):
        ledger = Ledger(*arguments)
        ledger.get_header(len(ledger.blocks)).time_ms += 2 * wire.INTERVAL_MS
        return ledger

    assert find_violations(history, create_ledger=create_ledger) == {"rolling"}


def test_retry_has_the_deadline_of_its_first_solve(history):
    def create_ledger(*arguments):
        ledger = Ledger(*arguments)
        ledger.solves[2].deadline_height = ledger.solves[1].first_height
        return ledger

    postpone_records(history, next(bid.time_ms for bid in history["BidSigned"] if bid.round == 5), 60_000)
    assert len(judge_history(history).violations["solve_time"]) == 1
    assert len(judge_history(history, create_ledger=create_ledger).violations["solve_time"]) == 2


def test_receipt_that_arrives_after_60_seconds(history):
    # The run can end before the last entries have their receipts.
    saved_digests = {receipt.entry_digest for receipt in history["ReceiptAccepted"]}
    *_, digest = (entry.entry_digest for entry in history["EntrySent"] if entry.entry_digest in saved_digests)
    history["ReceiptAccepted"] = [
        receipt._replace(time_ms=receipt.time_ms + 60_000) if receipt.entry_digest == digest else receipt
        for receipt in history["ReceiptAccepted"]
    ]
    assert "had no receipt" in judge_history(history).violations["recovery"][-1]


def test_row_that_arrives_after_60_seconds(history):
    history["RowAccepted"][-1] = (row := history["RowAccepted"][-1])._replace(time_ms=row.time_ms + 60_000)
    assert "solve_time" in find_violations(history)


def test_stall_is_excused_only_until_10_seconds_after_a_quorum_returns(history):
    start_ms = get_round_time_ms(history)
    postpone_records(history, start_ms, HOUR_MS)
    assert find_violations(history) == {"recovery", "solve_time"}
    add_fault(history, "crash", [0], start_ms, start_ms + HOUR_MS)
    assert find_violations(history) == {"recovery", "solve_time"}
    assert find_violations(history, outages_ms=[(start_ms, start_ms + HOUR_MS - 11_000)]) == {"recovery"}
    add_fault(history, "split", [1], start_ms, start_ms + HOUR_MS - 5000)
    assert find_violations(history) == set()


def test_progress_without_a_quorum(history):
    add_fault(history, "split", [0, 1], 0, get_round_time_ms(history))
    assert len(judge_history(history).violations["halt"]) == 2


def test_second_finalized_block_of_one_height(history, recorded_run):
    district = recorded_run[1]
    committee = Committee.from_genesis(district.genesis)

    def finalize_other_header(reply):
        alter_header(reply)
        header = wire.Header(reply[2][0][0])
        statement = Statement(VoteKind.FINALIZE, header.epoch, header.view, header.digest)
        votes = [committee.sign_vote(statement, i, district.keys.validators[i].signing) for i in range(3)]
        reply[2] = [[header.fields], Certificate(statement, (0, 1, 2), [vote.signature for vote in votes])]

    read = copy_read(history, wire.BLOCK_QUERY, finalize_other_header)
    add_fault(history, "equivocate", [0], read.time_ms - 1, read.time_ms + 1)
    assert find_violations(history) == {"no_fork"}


def test_more_than_f_equivocators_fork_a_real_district(tmp_path, monkeypatch):
    # Just before the second solve, so that both colluders are ready for its first proposal.
    fault = ValidatorFault(mode="equivocate", count=2, at_minute=0.025)
    monkeypatch.setitem(campaigns.CAMPAIGNS, "fork", lambda plan: plan.events.append(fault))
    with pytest.raises((SimulationError, SafetyError), match=r"is on a fork|on two sides of a fork"):
        # The attack is a race with the honest validators. It is repeated only if it has caused no fork.
        for attempt in range(3):
            directory = tmp_path / str(attempt)
            report, _ = campaigns.run_campaigns(
                ["fork"], directory, SITE_COUNT, VALIDATOR_COUNT, solve_count=4, awaits_recovery=False
            )
            assert report.replicas_identical and report.halt is None
            assert "no_fork" not in find_violations(read_history(directory / HISTORY_FILE_NAME))

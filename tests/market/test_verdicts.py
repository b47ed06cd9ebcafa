"""An entry has one verdict for ever, whoever repeats it and whenever."""

import random

import pytest

from gridquorum.client.outbox import MAX_FLIGHT_SIZE
from gridquorum.market.balancing.limits import list_current_limits
from gridquorum.market.credit.cases import open_cases
from gridquorum.market.membership.verdicts import MAX_OUTSIDER_HISTORY_COUNT, OWNER_VERDICT_COUNT
from gridquorum.market.transition.interval_end import READING_TIMEOUT_MS
from gridquorum.protocol.cases import Dispute, MeterService, Ruling, Verdict
from gridquorum.protocol.changes import KeyReplacement, Proposal, SiteExit, SiteJoin
from gridquorum.protocol.encoding import MAX_COUNTER, ZERO_DIGEST, encode_power_vector, encode_vector32
from gridquorum.protocol.genesis import Bounds
from gridquorum.protocol.outcome import Flag, Reason
from gridquorum.protocol.payloads import (
    REMEMBERED_READING_COUNT,
    BoundsChange,
    FeederRestriction,
    ProposalApproval,
    Reading,
    SolveRequest,
)
from gridquorum.protocol.payments import Payment, PaymentBatch, Tariff
from gridquorum.protocol.units import DAY_MS
from tests.client.fake_ledger import fill_vector
from tests.market.district import LIMIT_W, create_key
from tests.market.records import replace_nested
from tests.membership.changing_district import (
    ChangingDistrict,
    create_meter_card,
    create_site_card,
    start_district,
)


@pytest.fixture
def district():
    district = ChangingDistrict()
    district.run_solve()
    district.commit()
    return district


def open_meter_case(district):
    cases = open_cases(district.state.credit.cases, [Flag(1, "meter_rollback", feeder=0)])
    district.state = replace_nested(district.state, "credit.cases", cases)


def sign_payment(district, owner, sequence, number, amount_micros=5):
    return district.sign_with(PaymentBatch(sequence, number, (Payment(1, amount_micros),)), "holder", owner)


def sign_reading(district, sequence, offset_ms=0, drawn_wh=0):
    """No two have adjacent numbers, so the hash chain is not checked."""
    reading = Reading(2 * sequence, district.time_ms + offset_ms, (drawn_wh, 0, 0, 0), ZERO_DIGEST)
    return district.sign_with(reading, "meter", 1)


def create_tariff(district, sequence, price):
    vectors = encode_vector32(fill_vector(price)), encode_power_vector(fill_vector(LIMIT_W))
    return Tariff(0, sequence, district.get_interval(), *vectors)


def sign_random_entry(district, generator, sequence):
    choose, time_ms = generator.choice, district.time_ms
    owner, limit_w = ("holder", generator.randrange(4)), choose([LIMIT_W, 2 * LIMIT_W])
    reading_ms = time_ms + choose([0, 0, 30_000])
    change = choose([SiteJoin(create_site_card(3)), SiteExit(3)])
    payload, signer = choose(
        [
            (
                PaymentBatch(sequence, choose([1, 2, 3]), (Payment(1, 5 if sequence % 2 else -(10**9)),)),
                owner,
            ),
            (Ruling(sequence, choose([1, 2]), Verdict.DISMISSED), owner),
            (Dispute(choose([1, 2]), "no", sequence), ("owner", 1)),
            (MeterService(sequence, 2, choose([0, 1]), create_meter_card(2), 0), owner),
            (ProposalApproval(sequence, Proposal(change, (time_ms // DAY_MS + 2) * DAY_MS)), owner),
            (SolveRequest(1, sequence), ("bid", 1)),
            (SolveRequest(3, sequence), ("bid", 3)),
            (BoundsChange(2, sequence, (Bounds(limit_w, 0),) * 2), ("bid", 2)),
            (create_tariff(district, sequence, sequence), ("bid", 0)),
            (FeederRestriction(0, sequence, 0, 0, ()), ("feeder", 0)),
            (Reading(2 * sequence, reading_ms, (choose([1, 9**9]), 0, 0, 0), ZERO_DIGEST), ("meter", 1)),
        ]
    )
    return district.sign_with(payload, *signer)


@pytest.mark.parametrize("seed", range(6))
def test_copy_of_any_entry_gets_the_first_verdict_or_replay(district, seed):
    generator, verdicts = random.Random(seed), {}
    for sequence in range(10, 160):
        if sequence % 50 == 0:
            open_meter_case(district)
        entry = sign_random_entry(district, generator, sequence - generator.choice([0, 0, 0, 9]))
        if entry in verdicts:
            continue
        reasons = {
            item.entry_index: item.reason for item in district.commit([entry] * 2, elapsed_ms=5000).rejections
        }
        verdicts[entry] = reasons.get(0, Reason.DUPLICATE)
        assert reasons[1] == verdicts[entry]

        before, copies = district.state, generator.choices(list(verdicts), k=20)
        for copy, reason in zip(copies, district.list_reasons(copies), strict=True):
            assert reason in (verdicts[copy], Reason.REPLAY)
        assert (
            district.state.membership.histories.of_members.items()
            >= before.membership.histories.of_members.items()
        )
    assert len(set(verdicts.values())) >= 9


def test_rejected_payment_does_not_take_effect_once_its_number_is_next(district):
    mistyped = [sign_payment(district, owner, 1, 2) for owner in (0, 1)]
    assert district.list_reasons(mistyped) == [Reason.WRONG_BATCH] * 2
    assert district.list_reasons([sign_payment(district, owner, 2, 1) for owner in (0, 1)]) == []
    assert district.list_reasons(mistyped) == [Reason.WRONG_BATCH] * 2
    assert district.outcome.payment_batch_number == 1


def test_rejected_ruling_and_dispute_do_not_count_for_a_later_case(district):
    entries = [district.sign_with(Ruling(1, 1, Verdict.DISMISSED), "holder", owner) for owner in range(3)]
    entries.append(district.sign_with(Dispute(1, "early"), "owner", 1))
    assert district.list_reasons(entries) == [Reason.UNKNOWN_CASE] * 4
    open_meter_case(district)
    assert district.list_reasons(entries) == [Reason.UNKNOWN_CASE] * 4
    assert district.list_reasons([district.sign_with(Dispute(1, "in time", 1), "owner", 1)]) == []


def test_copy_of_a_record_that_completed_its_change_is_saved_at_its_first_height(district):
    service = MeterService(1, 1, 0, create_meter_card("new"), district.time_ms)
    entries = [district.sign_with(service, "owner", 1), district.sign_with(service, "feeder", 0)]
    assert district.list_reasons(entries) == []
    (rejection,) = district.commit(entries[1:]).rejections
    assert (rejection.reason, rejection.first_height) == (Reason.DUPLICATE, district.height - 1)


def test_forgotten_verdict_stays_a_rejection(district):
    first = sign_payment(district, 0, 1, 2)
    others = [sign_payment(district, 0, 2, 3 + index) for index in range(OWNER_VERDICT_COUNT)]
    district.commit([first, *others])
    district.commit([sign_payment(district, owner, 3, 1) for owner in (0, 1)])
    assert district.list_reasons([first, others[-1]]) == [Reason.REPLAY, Reason.WRONG_BATCH]


def test_outsiders_fill_no_memory_and_their_rejected_entries_stay_so_after_they_join(district):
    early = district.sign_with(SolveRequest(3, district.time_ms), "bid", 3)
    flood = [district.sign_with(SolveRequest(3, 1), "outsider", index) for index in range(100)]
    assert set(district.list_reasons([early, *flood])) == {Reason.WRONG_KEY}
    assert len(district.state.membership.histories.of_outsiders) == MAX_OUTSIDER_HISTORY_COUNT
    district.commit(district.sign_approvals(SiteJoin(create_site_card(3))))
    (rejection,) = district.commit([early]).rejections
    district.commit(flood)
    assert (
        district.list_reasons([district.sign_with(SolveRequest(3, rejection.next_sequence), "bid", 3)]) == []
    )


def test_replay_names_a_number_that_is_fresh(district):
    high = district.time_ms + DAY_MS
    district.commit([district.sign(SolveRequest(1, high), 1), sign_reading(district, high)])
    outcome = district.commit([district.sign(SolveRequest(1, 1), 1), sign_reading(district, 1)])
    assert [item.next_sequence for item in outcome.rejections] == [high + 1, 2 * high + 1]


def test_highest_number_leaves_a_header_that_decodes(district):
    district.commit([district.sign(SolveRequest(1, MAX_COUNTER), 1)])
    (rejection,) = district.commit([district.sign(SolveRequest(1, 1), 1)]).rejections
    assert rejection.next_sequence == MAX_COUNTER


def test_refused_reading_is_refused_again(district):
    district.commit([sign_reading(district, 1)])
    entries = [sign_reading(district, 2, drawn_wh=10**9), sign_reading(district, 3, 60_000)]
    expected = [Reason.IMPLAUSIBLE_REGISTER, Reason.FUTURE_READING]
    assert district.list_reasons(entries) == expected
    district.commit(elapsed_ms=60_000)
    assert district.list_reasons(entries) == expected


@pytest.mark.parametrize("offset_ms", [1, 60_000], ids=["replay", "forgotten future reading"])
def test_rejected_reading_stays_rejected_after_a_rebase(district, offset_ms):
    rejected, first = sign_reading(district, 1, offset_ms), sign_reading(district, 2)
    others = [sign_reading(district, 3 + index) for index in range(REMEMBERED_READING_COUNT)]
    service = MeterService(1, 1, 0, district.genesis.sites[1].meter, district.time_ms)
    for entries in ([first], [rejected]) if offset_ms == 1 else ([rejected], [first]):
        assert len(district.list_reasons(entries)) == (entries == [rejected])
    district.commit(others)
    district.commit([district.sign_with(service, "holder", owner) for owner in range(3)], elapsed_ms=60_000)
    assert district.state.metering.service_count == 1
    (rejection,) = district.commit([rejected]).rejections
    assert rejection.reason == Reason.REPLAY
    assert district.list_reasons([sign_reading(district, rejection.next_sequence)]) == []


def test_whole_flight_of_saved_readings_is_known_whatever_others_replay(district):
    entries = [sign_reading(district, index, index) for index in range(3 * REMEMBERED_READING_COUNT)]
    assert district.list_reasons(entries) == []
    assert set(district.list_reasons(entries[:-REMEMBERED_READING_COUNT])) == {Reason.REPLAY}
    assert district.list_reasons(entries[-MAX_FLIGHT_SIZE:]) == [Reason.DUPLICATE] * MAX_FLIGHT_SIZE


def test_reading_that_a_relay_lets_its_successor_overtake_is_saved(district):
    first, second, third = (sign_reading(district, index, index) for index in range(3))
    district.commit([first, third])
    assert district.list_reasons([second]) == []


def test_revocation_ends_a_tariff_and_its_sequence_number():
    district = start_district()
    district.commit([district.sign(create_tariff(district, MAX_COUNTER, 0), 0)])
    district.run_intervals(2)
    old_key, new_key = (create_key("bid", name).public_key for name in (0, "new"))
    district.commit(district.sign_approvals(KeyReplacement(old_key, new_key)))
    assert district.state.settlement.tariffs == {}
    assert (
        list_current_limits(district.state.balancing_input, district.get_interval())[0, 0].tolist()
        == [LIMIT_W] * 2
    )
    assert district.list_reasons([district.sign_with(create_tariff(district, 1, 200), "bid", "new")]) == []


def test_outcome_names_only_the_payment_records_that_took_effect(district):
    entries = [
        sign_payment(district, 0, 7, 1),
        sign_payment(district, 1, 8, 1, 50),
        sign_payment(district, 2, 9, 1),
    ]
    assert district.commit(entries[:1]).applied_payment_records == ()
    records = district.commit(entries[1:]).applied_payment_records
    assert set(records) == {(entries[0].public_key, 1, 7), (entries[2].public_key, 1, 9)}


def test_bill_of_a_site_without_a_reading_has_a_salt_that_others_cannot_compute():
    """The two ledgers differ only in an entry that no member but the validators can read."""
    salts = []
    for sequence in (1, 2):
        district = ChangingDistrict()
        district.run_solve()
        district.commit([sign_payment(district, 0, sequence, 1)])
        while not district.bills:
            district.run_solve()
            district.commit()
            district.commit(elapsed_ms=READING_TIMEOUT_MS)
        salts += [bill.salt for bill in district.bills[0]]
    assert len(set(salts)) == len(salts)

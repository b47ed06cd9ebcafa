"""Whatever a faulty relay commits of a flight, every reading is saved, and the bill stays the same."""

import random
from types import SimpleNamespace

import pytest

from gridquorum.client.outbox import MAX_FLIGHT_SIZE, RECEIPT_TIMEOUTS_S, Outbox
from gridquorum.market.metering.overtaken_readings import TRACKED_NUMBER_COUNT
from gridquorum.market.transition.interval_end import READING_TIMEOUT_MS
from gridquorum.protocol.blocks import Batch, build_entry_tree
from gridquorum.protocol.client_messages import Receipt
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payloads import Reading
from gridquorum.protocol.units import INTERVAL_MS
from tests.client.test_outbox import RecordingConnection
from tests.market.final_days import finalize_days
from tests.market.test_verdicts import sign_reading
from tests.membership.changing_district import DRAWN_WH, ChangingDistrict, start_district
from tests.membership.test_terms import assert_statements_match
from tests.simulator.scheduler import Scheduler, VirtualLoop


def sign_chain(district, offsets_ms, steps_wh):
    """Continue site 1's readings from the current interval's start, and take over from the district."""
    (drawn_wh, digest), interval, entries = district.meters.pop(1), district.get_interval(), []
    district.step_by_meter = dict.fromkeys((0, "check"), 2 * DRAWN_WH)
    for index, (offset_ms, step_wh) in enumerate(zip(offsets_ms, steps_wh, strict=True), 1):
        drawn_wh += step_wh
        reading = Reading(interval + index, interval * INTERVAL_MS + offset_ms, (drawn_wh, 0, 0, 0), digest)
        entries.append(district.sign_with(reading, "meter", 1))
        digest = entries[-1].digest
    return entries


def commit_at(district, entries, time_ms=0):
    outcome = district.commit(entries, elapsed_ms=max(time_ms - district.time_ms, 1))
    while district.state.solve:
        district.run_solve()
    return outcome


def submit_through_relay(district, entries, select_entries, monkeypatch):
    """Return each entry's result, and the bill of their first interval."""
    scheduler, connection = Scheduler(0), RecordingConnection()
    monkeypatch.setattr("asyncio.get_running_loop", lambda: VirtualLoop(scheduler))
    outbox, interval = Outbox(lambda: [connection], lambda _: None, lambda: 3), district.get_interval()
    end_ms = (interval + 1) * INTERVAL_MS
    commit_at(district, district._sign_readings(end_ms), end_ms + 10_000)
    results = list(map(outbox.submit, entries))
    while outbox.queued_count:
        if not (flight := connection.take_entries()):
            scheduler.run_for(1000 * max(RECEIPT_TIMEOUTS_S))
            continue
        selected = select_entries(list(dict.fromkeys(flight)))
        tree = build_entry_tree((Batch(0, 0, tuple(entry.data for entry in selected)),))
        outcome, context = commit_at(district, selected), SimpleNamespace(height=0)
        receipts = [Receipt(entry.digest, tree.get_path(index)) for index, entry in enumerate(selected)]
        outbox.handle_receipts(
            receipts, SimpleNamespace(entries_root=tree.root, context=context, outcome=outcome)
        )
    district.commit()
    bill = next(bills[1] for bills in district.bills if bills[1].interval == interval)
    return [result.result(timeout=0) for result in results], bill


@pytest.mark.parametrize("seed", range(4))
def test_relay_cannot_turn_a_reading_into_a_replay(seed, monkeypatch):
    assert MAX_FLIGHT_SIZE <= TRACKED_NUMBER_COUNT
    generator, outcomes = random.Random(seed), []
    offsets_ms = range(6_000 - seed % 2, INTERVAL_MS + 7_000, 6_000)
    steps_wh = [generator.randrange(134) for _ in offsets_ms]

    def select_late_entries(flight):
        return (
            generator.choice([flight[-1:], flight[2:], generator.sample(flight, len(flight) // 4)]) or flight
        )

    for select_entries in (list, select_late_entries):
        entries = sign_chain(district := start_district(), offsets_ms, steps_wh)
        results, bill = submit_through_relay(district, entries, select_entries, monkeypatch)
        assert all(result.is_saved for result in results)
        outcomes.append((bill.metered_wh, bill.is_estimated))
    assert outcomes[0] == outcomes[1]


@pytest.mark.parametrize("last_offset_ms", [INTERVAL_MS - 60_000, INTERVAL_MS])
def test_statement_matches_with_overtaken_readings(last_offset_ms, tmp_path):
    district = start_district()
    start_ms = district.get_interval() * INTERVAL_MS
    offsets_ms = (200_000, 400_000, last_offset_ms, INTERVAL_MS + 4_000, 2 * INTERVAL_MS)
    first, second, last, *later = sign_chain(district, offsets_ms, (500, 500, 3_000, 600, DRAWN_WH))
    assert not commit_at(district, [last], start_ms + last_offset_ms).rejections
    assert not commit_at(district, [first, second], start_ms + INTERVAL_MS - 1).rejections
    for count, entry in enumerate(later, 1):
        others = district._sign_readings(start_ms + count * INTERVAL_MS)
        assert not commit_at(district, [entry, *others], entry.payload.time_ms).rejections
        district.commit()
    assert not district.bills[-1][1].is_estimated
    assert_statements_match(district, tmp_path, [1])


def test_overtaken_reading_on_a_boundary_still_ends_its_interval():
    entries = sign_chain(district := start_district(), (INTERVAL_MS, INTERVAL_MS + 300_000), (9_000, 30_000))
    interval = district.get_interval()
    assert not commit_at(district, entries[1:], entries[1].payload.time_ms).rejections
    assert district.list_reasons(entries[:1]) == []
    district.commit(elapsed_ms=READING_TIMEOUT_MS)
    assert (
        finalize_days(district.state).list_energies_wh(1)[interval - district.genesis.first_interval] == 9_000
    )


@pytest.fixture
def district():
    district = ChangingDistrict()
    district.run_solve()
    district.commit(elapsed_ms=60_000)
    return district


@pytest.mark.parametrize("drawn_wh", [9, 21])
def test_overtaken_reading_must_be_between_its_neighbours(district, drawn_wh):
    first, second, third = (
        sign_reading(district, index, 1000 * index, value) for index, value in enumerate((10, drawn_wh, 20))
    )
    assert district.list_reasons([first, third]) == []
    assert district.list_reasons([second] * 2) == [Reason.IMPLAUSIBLE_REGISTER] * 2


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("zero_indexes", [(), range(2, 40, 3)], ids=["true values", "glitches"])
def test_reading_has_one_verdict_in_any_order(district, seed, zero_indexes):
    """Some are from a clock that was set back."""
    generator, verdicts = random.Random(seed), {}
    offsets_ms = [100 * (index - generator.choice([0, 0, 0, 3])) for index in range(3, 43)]
    entries = [
        sign_reading(district, index, ms, ms // 100 * (index not in zero_indexes))
        for index, ms in enumerate(offsets_ms)
    ]
    for position in range(120):
        entry = entries[min(max(position // 3 + generator.randint(-4, 3), 0), len(entries) - 1)]
        (reason,) = district.list_reasons([entry]) or [None]
        assert entry not in verdicts or reason == (verdicts[entry] or Reason.DUPLICATE)
        verdicts.setdefault(entry, reason)
    assert {None, Reason.REPLAY} <= set(verdicts.values())


@pytest.mark.parametrize("glitch_wh", [0, 1 << 30])
@pytest.mark.parametrize(
    ("glitch_index", "overtaken_index", "count"), [(2, 1, 3), (2, 1, 4), (3, 1, 4), (1, 2, 4), (1, 3, 5)]
)
def test_reading_that_a_glitch_has_overtaken_is_saved(
    district, glitch_wh, glitch_index, overtaken_index, count
):
    entries = [
        sign_reading(district, index, 1000 * index, glitch_wh if index == glitch_index else 10 + 10 * index)
        for index in range(count)
    ]
    overtaken = entries.pop(overtaken_index)
    assert district.list_reasons(entries) == [Reason.IMPLAUSIBLE_REGISTER]
    assert district.list_reasons([overtaken]) == []
    assert district.list_reasons([overtaken]) == [Reason.DUPLICATE]

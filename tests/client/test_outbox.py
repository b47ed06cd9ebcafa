"""Which of a meter's readings are under way together."""

from types import SimpleNamespace
from unittest import mock

import pytest

from gridquorum.client.outbox import FLIGHT_ENTRIES_PER_SECOND, MAX_FLIGHT_SIZE, RECEIPT_TIMEOUTS_S, Outbox
from gridquorum.protocol.blocks import Batch, build_entry_tree
from gridquorum.protocol.client_messages import Receipt, Submit
from gridquorum.protocol.encoding import ZERO_DIGEST, decode
from gridquorum.protocol.entries import MAX_DEFERRAL_MS, parse_entry, sign_entry
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.payloads import Reading, ResendRequest
from gridquorum.protocol.units import IDLE_BLOCK_INTERVAL_MS, INTERVAL_MS
from gridquorum.validator.batches.fair_queue import ENTRIES_PER_KEY_PER_TICK, ENTRY_BURST_PER_KEY
from gridquorum.validator.limits import TICK_MS
from tests.simulator.scheduler import Scheduler, VirtualLoop

KEY = SigningKey(bytes(32))


class RecordingConnection:
    round_trip_s = 0.0

    def __init__(self):
        self._entries = []

    def send(self, frame):
        self._entries.append(parse_entry(decode(frame, Submit).entry))

    def take_entries(self):
        entries, self._entries = self._entries, []
        return entries


class MeterOutbox:
    def __init__(self, times_ms, site_count=400):
        self.scheduler = Scheduler(0)
        self.connections = [RecordingConnection(), RecordingConnection()]
        with mock.patch("asyncio.get_running_loop", lambda: VirtualLoop(self.scheduler)):
            self.outbox = Outbox(lambda: self.connections, lambda _: None, lambda: site_count)
        readings = (Reading(index, time_ms, (1,) * 4, ZERO_DIGEST) for index, time_ms in enumerate(times_ms))
        self.entries = [sign_entry(reading, KEY, bytes(32)) for reading in readings]
        self.results = list(map(self.outbox.submit, self.entries))

    def finalize(self, entries):
        tree = build_entry_tree((Batch(0, 0, tuple(entry.data for entry in entries)),))
        header = SimpleNamespace(
            entries_root=tree.root,
            context=SimpleNamespace(height=1),
            outcome=SimpleNamespace(rejections_by_index={}),
        )
        receipts = [Receipt(entry.digest, tree.get_path(index)) for index, entry in enumerate(entries)]
        self.outbox.handle_receipts(receipts, header)

    def drain(self, block_interval_ms):
        """Return the flights."""
        flights = []
        while entries := self.connections[0].take_entries():
            flights.append(entries)
            self.scheduler.run_for(block_interval_ms)
            self.finalize(entries)
        assert all(result.result(timeout=0).is_saved for result in self.results)
        return flights


def test_backlog_drains_in_order_with_many_readings_per_block():
    meter = MeterOutbox(range(0, 540_000, 1000))
    flights = meter.drain(IDLE_BLOCK_INTERVAL_MS)
    assert [entry for flight in flights for entry in flight] == meter.entries
    assert len(flights) == 13


@pytest.mark.parametrize(("offset_ms", "expected_sizes"), [(0, [1, 15, 15, 9]), (1, [1, 14, 1, 14, 1, 9])])
def test_relay_cannot_drop_a_reading_next_to_an_intervals_boundary(offset_ms, expected_sizes):
    meter = MeterOutbox(offset_ms + minute * INTERVAL_MS // 15 for minute in range(40))
    assert list(map(len, meter.drain(IDLE_BLOCK_INTERVAL_MS))) == expected_sizes


def test_flights_stay_within_a_relays_rate_however_fast_the_blocks_are():
    assert MAX_FLIGHT_SIZE < ENTRY_BURST_PER_KEY
    assert FLIGHT_ENTRIES_PER_SECOND < ENTRIES_PER_KEY_PER_TICK * 1000 / TICK_MS
    flights = MeterOutbox(range(100)).drain(block_interval_ms=1)
    assert list(map(len, flights[:4])) == [1, MAX_FLIGHT_SIZE, 1, 1]


def test_timeout_resends_only_the_oldest_reading_and_late_receipts_count():
    meter = MeterOutbox(range(10))
    relay, standby = meter.connections
    meter.finalize(relay.take_entries())
    assert relay.take_entries() == meter.entries[1:]
    meter.scheduler.run_for(1000 * RECEIPT_TIMEOUTS_S[0])
    assert relay.take_entries() == standby.take_entries() == meter.entries[1:2]
    meter.finalize(meter.entries[1:5])
    assert (meter.drain(1), standby.take_entries()) == ([meter.entries[5:]], [])


def test_entry_that_a_large_districts_relay_defers_is_not_resent_meanwhile():
    meter = MeterOutbox([0], site_count=40_000)
    meter.scheduler.run_for(MAX_DEFERRAL_MS + 1000 * RECEIPT_TIMEOUTS_S[0])
    assert not meter.connections[1].take_entries()
    meter.scheduler.run_for(MAX_DEFERRAL_MS / 2 + 1)
    assert meter.connections[1].take_entries() == meter.entries


def test_relay_that_saves_one_reading_per_block_does_not_keep_the_flight():
    meter = MeterOutbox(range(40))
    for entry in meter.entries[:5]:
        meter.finalize([entry])
        meter.scheduler.run_for(IDLE_BLOCK_INTERVAL_MS)
    assert meter.connections[1].take_entries()


def test_rest_of_a_flight_moves_to_the_next_relay():
    meter = MeterOutbox(range(10))
    meter.finalize(meter.entries[:1])
    meter.finalize(meter.entries[1:4])
    del meter.connections[0]
    meter.outbox.resend_entries()
    assert meter.drain(1) == [meter.entries[4:]]


def test_invented_discards_get_one_request_per_relay_and_timeout():
    meter = MeterOutbox([0])
    (entry,), relay = meter.entries, meter.connections[0]
    request = sign_entry(ResendRequest(1, entry.digest), KEY, bytes(32))
    for expected in ([], [request, entry], [request, entry]):
        relay.take_entries()
        for digest in (entry.digest, entry.digest, ZERO_DIGEST):
            meter.outbox.handle_discard(digest, relay, lambda: request)
        assert relay.take_entries() == expected
        meter.scheduler.run_for(1000 * RECEIPT_TIMEOUTS_S[0] + 1)

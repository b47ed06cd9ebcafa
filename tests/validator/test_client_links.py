import asyncio
import heapq
import itertools
import time
from unittest.mock import MagicMock, Mock

import pytest

from gridquorum.protocol.client_messages import Query, Read, ReadFailure, Submit, Update
from gridquorum.protocol.encoding import encode
from gridquorum.validator.hosting import client_links
from gridquorum.validator.hosting.client_links import (
    MAX_BUFFERED_BYTES,
    MAX_QUEUED_UPDATE_COUNT,
    RESERVED_DESCRIPTOR_COUNT,
    ClientLinks,
)
from gridquorum.validator.hosting.throttle import CLIENT_ALLOWANCE_S, CLIENT_BURST_S

FRAME_S = 0.002
BID_S = 0.0003
ROUND_S = 0.1
HONEST_KEY = -1
SUBMIT, READ = encode(Submit(b"")), encode(Read(0, Query.HEADER, None))
UPDATE = Update(None, None, None, ())


class FakeConnection:
    """Delivers `frame` until `pending_count` is 0. Each delivery and each send takes `cost_s`."""

    def __init__(self, validator, key, frame=SUBMIT, cost_s=FRAME_S, pending_count=0):
        self.validator, self.remote_key, self.frame, self.cost_s = validator, key, frame, cost_s
        self.pending_count, self.served_count, self.sent_count, self.unsent_size = pending_count, 0, 0, 0
        self.is_deferred = self.is_closed = False
        validator.links.handle_connect(self)

    def deliver_frames(self):
        while self.pending_count and not self.is_deferred:
            self.validator.links.handle_frame(self, self.frame)

    def defer_frame(self, frame):
        self.is_deferred = True

    def redeliver_frame(self):
        self.is_deferred = False
        self.deliver_frames()

    def send(self, frame, *_):
        self.sent_count += 1
        self.validator.spend_time(self)

    def get_buffered_size(self):
        return 0 if self.is_closed else self.unsent_size

    def close(self):
        self.is_closed = True


class FakeValidator:
    """Real ClientLinks on an event loop in virtual time. The keys below `bidder_count` are bidding keys."""

    def __init__(self, monkeypatch, is_idle, cpu_share=1.0, bidder_count=0):
        self.wall_s = self.cpu_s = self.flood_s = self.longest_burst_s = 0.0
        monkeypatch.setattr(time, "monotonic", lambda: self.wall_s)
        monkeypatch.setattr(time, "thread_time", lambda: self.cpu_s)
        monkeypatch.setattr(asyncio, "get_running_loop", lambda: self)
        self._cpu_share, self._timers, self._sequence = cpu_share, [], itertools.count()
        self.node = node = MagicMock(offloader=None)
        node.dissemination.collection, node.chain.height = None if is_idle else Mock(), 0
        node.limits.max_block_bytes, node.clients.resume_updates = 1 << 20, lambda _: False
        node.clients.has_site_subscription = lambda _: True
        roster = node.chain.tip.state.roster
        roster.get_site, roster.is_bidding_key = lambda key: key, lambda _, key: key < bidder_count
        self.links = ClientLinks(node, Mock(queue_step=int), Mock(), self._receive)
        self.honest = FakeConnection(self, HONEST_KEY, cost_s=BID_S)

    def call_soon(self, callback):
        self.call_later(0, callback)

    def call_later(self, delay_s, callback):
        heapq.heappush(self._timers, (self.wall_s + delay_s, next(self._sequence), callback))

    def start_flood(self, key_count, connection_count, frame, cost_s, frame_count=1 << 30):
        for key in list(range(key_count)) * connection_count:
            self.call_soon(FakeConnection(self, key, frame, cost_s, frame_count).deliver_frames)

    def run_round(self, round_s=ROUND_S):
        deadline_s = self.wall_s + round_s
        self.node.chain.height += 1
        self.links.release_bidders()
        self.honest.pending_count += 1
        self.honest.deliver_frames()
        while self._timers and self._timers[0][0] < deadline_s:
            due_s, _, callback = heapq.heappop(self._timers)
            start_s = self.wall_s = max(self.wall_s, due_s)
            callback()
            self.longest_burst_s = max(self.longest_burst_s, self.wall_s - start_s)
        self.wall_s = max(self.wall_s, deadline_s)

    def spend_time(self, connection):
        self.wall_s += connection.cost_s
        self.cpu_s += self._cpu_share * connection.cost_s
        self.flood_s += connection.cost_s * (connection.remote_key != HONEST_KEY)

    def _receive(self, connection, frame):
        connection.pending_count -= 1
        connection.served_count += 1
        self.spend_time(connection)


@pytest.mark.parametrize("frame", [SUBMIT, READ])
@pytest.mark.parametrize("cpu_share", [1.0, 0.3])
def test_flood_between_solves_cannot_block_the_event_loop(monkeypatch, cpu_share, frame):
    validator = FakeValidator(monkeypatch, is_idle=True, cpu_share=cpu_share)
    validator.start_flood(1, 1, frame, FRAME_S)
    for _ in range(3):
        validator.run_round(2)
    assert validator.longest_burst_s < 0.06
    assert 0.4 < validator.flood_s / validator.wall_s < 0.7


@pytest.mark.parametrize("connection_count", [1, 8])
def test_flooding_keys_share_one_budget_in_a_solve_and_pause_no_honest_site(monkeypatch, connection_count):
    validator = FakeValidator(monkeypatch, is_idle=False, bidder_count=80)
    validator.start_flood(80, connection_count, SUBMIT, FRAME_S)
    while validator.wall_s < 30:
        validator.run_round()
        assert not validator.honest.pending_count
    allowances_s = 80 * (CLIENT_BURST_S + CLIENT_ALLOWANCE_S * validator.node.chain.height)
    assert validator.flood_s - allowances_s < 0.2 * validator.wall_s
    # A new connection stays open, but has only what is left of its key's allowance.
    served_counts = set()
    for key in range(80):
        has_allowance = validator.links._throttle.has_allowance(key)
        (connection := FakeConnection(validator, key, pending_count=10)).deliver_frames()
        assert connection.served_count == has_allowance
        assert connection.is_deferred and not connection.is_closed
        served_counts.add(connection.served_count)
    assert 0 in served_counts
    (honest := FakeConnection(validator, HONEST_KEY, cost_s=BID_S, pending_count=1)).deliver_frames()
    assert honest.served_count == 1 and not honest.is_closed


# The second is the first in an encoding that is not canonical.
@pytest.mark.parametrize("frame", [READ, b"\xdc\x00\x04" + READ[1:]])
def test_one_costly_read_on_each_connection_of_many_keys_takes_a_tenth_of_a_solve(monkeypatch, frame):
    validator = FakeValidator(monkeypatch, is_idle=False, bidder_count=36)
    validator.start_flood(108, 8, frame, 0.06, frame_count=1)
    for _ in range(100):
        validator.run_round()
    assert validator.longest_burst_s < 0.07
    assert 0.08 < validator.flood_s / validator.wall_s < 0.12


def test_site_beyond_its_allowance_waits_for_no_other_keys_backlog(monkeypatch):
    validator = FakeValidator(monkeypatch, is_idle=False)
    validator.start_flood(1000, 1, SUBMIT, FRAME_S)
    validator.start_flood(108, 7, READ, 0.06)
    validator.run_round()
    validator.honest.pending_count = round(CLIENT_BURST_S / BID_S) + 2
    for _ in range(10):
        validator.run_round()
    assert not validator.honest.pending_count


def test_key_that_reads_little_overtakes_the_backlog_of_others(monkeypatch):
    validator = FakeValidator(monkeypatch, is_idle=True)
    validator.start_flood(20, 8, READ, 0.06)
    validator.run_round(5)
    (reader := FakeConnection(validator, 100, READ, BID_S, pending_count=1)).deliver_frames()
    validator.run_round(0.3)
    assert reader.served_count == 1


def test_updates_beyond_those_for_bids_take_a_tenth_of_a_solve(monkeypatch):
    validator, suspended = FakeValidator(monkeypatch, is_idle=False), set()
    validator.node.clients.suspend_updates, validator.node.clients.resume_updates = (
        suspended.add,
        suspended.discard,
    )
    observers = [FakeConnection(validator, key, cost_s=0.0001) for key in list(range(108)) * 8]
    honest_observer = FakeConnection(validator, 200, cost_s=0.00005)
    for round_count in range(1, 101):
        for connection in (validator.honest, honest_observer, *observers):
            if connection not in suspended:
                validator.links.send_message(connection, UPDATE)
        assert validator.honest.sent_count == round_count
        validator.run_round()
    assert validator.flood_s < 0.11 * validator.wall_s
    assert honest_observer.sent_count >= 98 and min(item.sent_count for item in observers) > 0
    assert max(map(len, validator.links._queued_updates.values())) <= MAX_QUEUED_UPDATE_COUNT


def test_unread_answers_have_a_total_bound_and_a_prompt_reader_stays_connected(monkeypatch):
    validator = FakeValidator(monkeypatch, is_idle=True)
    connections = [FakeConnection(validator, key) for key in list(range(6)) * 8]
    for _, connection in itertools.product(range(15), connections):
        for receiver in (connection, validator.honest):
            receiver.unsent_size += 1 << 20
            validator.links.send_message(receiver, ReadFailure(0, 0, ""))
        validator.honest.unsent_size = 0
        assert sum(item.get_buffered_size() for item in connections) <= MAX_BUFFERED_BYTES + (2 << 20)
    assert not validator.honest.is_closed


def test_stall_of_the_validator_during_one_frame_locks_no_client_out(monkeypatch):
    """The process is stopped for 30 s while it handles a read."""
    validator = FakeValidator(monkeypatch, is_idle=False, cpu_share=0.0001)
    validator.start_flood(1, 1, READ, 30, frame_count=1)
    validator.run_round()
    (reader := FakeConnection(validator, 0, READ, BID_S, pending_count=1)).deliver_frames()
    validator.run_round(1)
    assert reader.served_count == 1


def test_clients_leave_descriptors_for_the_disk_and_one_key_cannot_take_the_rest(monkeypatch):
    monkeypatch.setattr(client_links, "divide_descriptors", lambda: (0, RESERVED_DESCRIPTOR_COUNT + 3))
    links = ClientLinks(MagicMock(), Mock(), Mock(), Mock())

    def open_connection(key):
        links.handle_connect(connection := Mock(remote_key=key))
        return connection

    connections = [open_connection(key) for key in "aaaabcd"]
    assert [item.close.called for item in connections] == [False, True, True, True, False, False, True]
    assert [problem.code for problem in links.list_problems()] == ["connection_limit"]
    for connection in connections[:4]:
        links.handle_disconnect(connection)
    assert not links.list_problems() and not open_connection("d").close.called

import time
from unittest.mock import MagicMock, Mock

import pytest

from gridquorum.validator.hosting import client_links
from gridquorum.validator.hosting.client_links import RESERVED_DESCRIPTOR_COUNT, ClientLinks
from gridquorum.validator.hosting.throttle import CLIENT_ALLOWANCE_S, CLIENT_BURST_S

FRAME_S = 0.002
BID_S = 0.0003
ROUND_S = 0.1


class Flood:
    """Each flooding key sends whenever it is not paused, and an honest key bids once per block."""

    def __init__(self, monkeypatch, key_count, cpu_share, is_idle):
        self.wall_s = self.cpu_s = self.flood_s = self.longest_burst_s = 0.0
        monkeypatch.setattr(time, "monotonic", lambda: self.wall_s)
        monkeypatch.setattr(time, "thread_time", lambda: self.cpu_s)
        self._cpu_share, self.node = cpu_share, MagicMock(offloader=None)
        self.node.dissemination.collection, self.node.chain.height = None if is_idle else Mock(), 0
        self.links = ClientLinks(self.node, Mock(), Mock(), self._receive)
        self.honest, *flooders = (self.open_connection(key) for key in range(-1, key_count))
        self._resume_times_s = dict.fromkeys(flooders, 0.0)

    def open_connection(self, key):
        self.links.handle_connect(connection := Mock(remote_key=key))
        return connection

    def run(self, duration_s, round_s):
        while self.wall_s < duration_s:
            deadline_s = self.wall_s + round_s
            self.node.chain.height += 1
            self.links.handle_frame(self.honest, b"")
            while self.wall_s < deadline_s:
                connection = min(self._resume_times_s, key=self._resume_times_s.get)
                self.wall_s = max(self.wall_s, min(self._resume_times_s[connection], deadline_s))
                if self.wall_s >= self._resume_times_s[connection]:
                    self._send_burst(connection)

    def _send_burst(self, connection):
        start_s = self.wall_s
        connection.pause_reading.reset_mock()
        while not connection.pause_reading.called:
            self.links.handle_frame(connection, b"")
        self._resume_times_s[connection] = self.wall_s + connection.pause_reading.call_args.args[0]
        self.flood_s += self.wall_s - start_s
        self.longest_burst_s = max(self.longest_burst_s, self.wall_s - start_s)

    def _receive(self, connection, frame):
        duration_s = BID_S if connection is self.honest else FRAME_S
        self.wall_s += duration_s
        self.cpu_s += self._cpu_share * duration_s


@pytest.mark.parametrize("cpu_share", [1.0, 0.3])
def test_flood_between_solves_cannot_block_the_event_loop(monkeypatch, cpu_share):
    flood = Flood(monkeypatch, 1, cpu_share, is_idle=True)
    flood.run(5, round_s=2)
    assert flood.longest_burst_s < 0.06
    assert 0.4 < flood.flood_s / flood.wall_s < 0.7


def test_flooding_keys_share_one_budget_in_a_solve_and_pause_no_honest_site(monkeypatch):
    flood = Flood(monkeypatch, 80, 1.0, is_idle=False)
    flood.run(30, ROUND_S)
    allowances_s = 80 * (CLIENT_BURST_S + CLIENT_ALLOWANCE_S * flood.node.chain.height)
    assert flood.flood_s - allowances_s < 0.2 * flood.wall_s
    assert not flood.honest.pause_reading.called and not flood.open_connection(-1).close.called
    assert any(flood.open_connection(key).close.called for key in range(80))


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

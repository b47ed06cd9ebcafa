import time
from unittest.mock import MagicMock, Mock

import pytest

from gridquorum.validator.hosting import client_links
from gridquorum.validator.hosting.client_links import IDLE_SLICE_S, RESERVED_DESCRIPTOR_COUNT, ClientLinks

AUDITOR_KEY, SITE_KEY = bytes([1]) * 32, bytes([2]) * 32
FRAME_S = 0.002


def flood_idle_validator(monkeypatch, key, cpu_share):
    """Return the longest time without a pause, and the share of 20 s that the flood took."""
    times_s = {"wall": 0.0, "cpu": 0.0}
    monkeypatch.setattr(time, "monotonic", lambda: times_s["wall"])
    monkeypatch.setattr(time, "thread_time", lambda: times_s["cpu"])

    def receive(connection, frame):
        times_s["wall"] += FRAME_S
        times_s["cpu"] += cpu_share * FRAME_S

    node, connection, bursts_s = MagicMock(), Mock(remote_key=key), [0.0]
    node.dissemination.collection = node.offloader = None
    node.roster.members = Mock(auditor_keys=(AUDITOR_KEY,), validators=())
    links = ClientLinks(node, Mock(), Mock(), receive)
    links.handle_connect(connection)
    while times_s["wall"] < 20:
        links.handle_frame(connection, b"")
        bursts_s[-1] += FRAME_S
        if pause := connection.pause_reading.call_args:
            times_s["wall"] += pause.args[0]
            connection.pause_reading.reset_mock()
            bursts_s.append(0.0)
    return max(bursts_s), sum(bursts_s) / times_s["wall"]


@pytest.mark.parametrize("cpu_share", [1.0, 0.3])
@pytest.mark.parametrize("key", [AUDITOR_KEY, SITE_KEY], ids=["auditor", "site"])
def test_flood_between_solves_cannot_block_the_event_loop(monkeypatch, key, cpu_share):
    longest_burst_s, time_share = flood_idle_validator(monkeypatch, key, cpu_share)
    assert longest_burst_s < IDLE_SLICE_S + 2 * FRAME_S
    assert time_share > 0.8 if key == AUDITOR_KEY else 0.4 < time_share < 0.7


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

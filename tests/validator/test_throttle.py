import time
from types import SimpleNamespace

import pytest

from gridquorum.validator.hosting.client_links import MAX_ADMITTED_PAUSE_S
from gridquorum.validator.hosting.throttle import CLIENT_BURST_S, CPU_BURST_S, ClientThrottle, Throttle


def test_reading_pauses_until_the_debt_is_repaid(monkeypatch):
    pauses_s = []
    connection, throttle = SimpleNamespace(pause_reading=pauses_s.append), Throttle(cpu_share=0.05)
    monkeypatch.setattr(time, "monotonic", lambda: 0.0)
    throttle.charge(connection, b"", cpu_s=CPU_BURST_S)
    assert pauses_s == []
    throttle.charge(connection, b"", cpu_s=0.5)
    monkeypatch.setattr(time, "monotonic", lambda: 11.0)
    throttle.charge(connection, b"", cpu_s=0.04)
    assert pauses_s == [pytest.approx(10)]


def test_stall_of_the_validator_during_one_frame_locks_no_client_out(monkeypatch):
    """The process is stopped for 30 s while it handles a frame of a key that has spent its allowance."""
    throttle, pauses_s = ClientThrottle(), []
    reader, site = (SimpleNamespace(remote_key=key, pause_reading=pauses_s.append) for key in (b"r", b"s"))
    monkeypatch.setattr(time, "monotonic", lambda: 30.0)
    for connection, start_s in ((reader, 0.0), (site, 30.0)):
        throttle.charge(connection, CLIENT_BURST_S, start_s, height=1, is_idle=False)
        throttle.charge(connection, 0.0001, start_s, height=1, is_idle=False)
    assert len(pauses_s) == 2
    assert max(pauses_s) <= MAX_ADMITTED_PAUSE_S

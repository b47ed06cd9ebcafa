import time
from types import SimpleNamespace

import pytest

from gridquorum.validator.hosting.throttle import CPU_BURST_S, Throttle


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

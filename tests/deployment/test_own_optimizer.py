"""A site's own optimizer that is slow, hangs or fails."""

import asyncio
import json
import threading
import urllib.request

import numpy as np
import pytest

from gridquorum.client import Verifier
from gridquorum.protocol.errors import ServiceError
from gridquorum.protocol.payloads import Bid, Fallback
from gridquorum.site.agent import SiteAgent
from gridquorum.site.agent_core import AgentCore
from gridquorum.site.agent_store import MemorySolveStore
from gridquorum.site.live import optimizer_thread
from gridquorum.site.live.optimizer import OptimizerPlanner
from tests.client.fake_ledger import FIRST_INTERVAL, FakeCluster, create_key
from tests.deployment import founders, processes
from tests.network.support import run_in_loop, wait_until
from tests.site.builders import create_controller, create_planner
from tests.site.test_agent import SITE, FixedClock

HANGING_MODULE = """
import ctypes, pathlib

def hang(*_):
    pathlib.Path(__file__).with_name("hanging").touch()
    while True:
        ctypes.PyDLL(None).sleep(1000)  # It keeps the GIL.

class Plant:
    start_solve = compute_fallback = adopt_schedule = hang
"""


class GatedOptimizer:
    """Each call returns only when the test lets it."""

    def __init__(self):
        self.gate, self.calls = threading.Semaphore(0), []

    def start_solve(self, first_interval, lower_kw, upper_kw):
        return self._wait("start", lambda *_: self._wait("step", np.zeros((2, 96))))

    def compute_fallback(self, first_interval):
        return self._wait("fallback", np.zeros((2, 96)))

    def _wait(self, name, result):
        self.calls.append(name)
        self.gate.acquire()
        return result


async def start_agent(optimizer):
    cluster, planner = await FakeCluster.start(), create_planner(start=FIRST_INTERVAL)
    thread = optimizer_thread.OptimizerThread(lambda: optimizer, lambda: agent.resume_planning())
    controller = create_controller(
        OptimizerPlanner(planner.specification, planner.forecast, FIRST_INTERVAL, thread)
    )
    core = AgentCore(
        cluster.genesis, SITE, create_key("site", SITE), controller, MemorySolveStore(), FixedClock()
    )
    agent = SiteAgent(core, Verifier(cluster.genesis))
    return cluster, agent


@run_in_loop
async def test_slow_optimizer_is_called_once_for_each_result_while_the_loop_runs():
    cluster, agent = await start_agent(optimizer := GatedOptimizer())
    await wait_until(lambda: optimizer.calls and cluster.get_subscription_count() == 2)
    cluster.ledger.open_round()
    cluster.announce()
    await wait_until(lambda: agent.client.request and agent.core.is_solve_recorded(1))
    for count in (1, 2, 3):
        await wait_until(lambda count=count: len(optimizer.calls) == count)
        optimizer.gate.release()
    await wait_until(lambda: {type(entry.payload) for entry in cluster.ledger.pending} == {Fallback, Bid})
    assert optimizer.calls == ["fallback", "start", "step"]
    agent.close()


@run_in_loop
async def test_optimizer_that_never_returns_ends_the_agent(monkeypatch):
    monkeypatch.setattr(optimizer_thread, "CALL_TIMEOUT_S", 0.2)
    errors = []
    asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context["exception"]))
    _, agent = await start_agent(GatedOptimizer())
    await wait_until(lambda: errors)
    with pytest.raises(ServiceError, match="compute_fallback has not returned"):
        raise errors[0]
    agent.close()


@pytest.mark.parametrize("name", ["Plant", "hang"])
def test_agent_with_a_hung_optimizer_answers_http_and_stops_on_sigterm(root, name):
    directory, (port,) = root / "cold-store", founders.find_free_ports(1)
    (directory / "plant.py").write_text(HANGING_MODULE)
    (directory / "devices.toml").write_text(founders.STORE_DEVICES.split("[[")[0])
    agent = processes.Service("site", directory)
    agent.config.write_text(f'optimizer = "plant:{name}"\n{founders.SITE_CONFIG}[http]\nport = {port}\n')
    founders.run_command("site", "init", agent.config)
    headers = {"Authorization": f"Bearer {(directory / 'state' / 'http.token').read_text().strip()}"}
    agent.start()
    try:
        processes.wait_until(lambda: (directory / "hanging").exists() and processes.is_listening(port))
        with urllib.request.urlopen(
            urllib.request.Request(f"http://127.0.0.1:{port}/status", headers=headers)
        ) as response:
            assert json.load(response)["site"].startswith("cold-store")
        assert agent.stop() == 0
    finally:
        agent.kill()


@pytest.mark.parametrize(
    ("statement", "expected_error"),
    [
        ("sys.exit()", "constructor failed"),
        ("os._exit(0)", "constructor failed"),
        pytest.param(
            "threading.Timer(0.5, os._exit, [3]).start()", "ended with status 3", id="between calls"
        ),
    ],
)
def test_optimizer_that_exits_ends_the_agent_with_a_failure(root, statement, expected_error):
    directory = root / "cold-store"
    (directory / "plant.py").write_text(
        "import os, sys, threading\nclass Plant:\n"
        "    start_solve = compute_fallback = adopt_schedule = lambda *_: [[0] * 96] * 2\n"
        f"    def __init__(self):\n        {statement}\n"
    )
    (directory / "devices.toml").write_text(founders.STORE_DEVICES.split("[[")[0])
    agent = processes.Service("site", directory)
    agent.config.write_text(f'optimizer = "plant:Plant"\n{founders.SITE_CONFIG}')
    founders.run_command("site", "init", agent.config)
    agent.start()
    try:
        assert agent.process.wait(processes.TIMEOUT_S) == 1
        assert expected_error in json.dumps(agent.read_log())
    finally:
        agent.kill()


def test_optimizer_can_terminate_its_own_worker(root):
    directory = root / "cold-store"
    (directory / "plant.py").write_text(
        "import multiprocessing, sys, time\ndef work(event):\n    event.set()\n    time.sleep(20)\n"
        "def Plant():\n    context = multiprocessing.get_context('fork')\n"
        "    (worker := context.Process(target=work, args=[event := context.Event()])).start()\n"
        "    event.wait(), worker.terminate(), worker.join()\n    sys.exit(f'exit code {worker.exitcode}')\n"
    )
    (directory / "devices.toml").write_text(founders.STORE_DEVICES.split("[[")[0])
    agent = processes.Service("site", directory)
    agent.config.write_text(f'optimizer = "plant:Plant"\n{founders.SITE_CONFIG}')
    founders.run_command("site", "init", agent.config)
    agent.start()
    try:
        agent.process.wait(processes.TIMEOUT_S)
        assert "exit code -15" in json.dumps(agent.read_log())
    finally:
        agent.kill()

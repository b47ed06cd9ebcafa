"""`gridquorum serve` against real validator processes."""

import os
import re
import signal
from contextlib import contextmanager
from pathlib import Path

import pytest

from tests.district.support import (
    District,
    Size,
    find_process,
    list_descendants,
    wait_until,
)
from tests.gateway.support import load_dashboard, open_page, serve_simulation

pytestmark = pytest.mark.district

ALERTS_PATH = Path(__file__).parents[2] / "deploy/prometheus/alerts.yml"


@contextmanager
def serve_live_district(directory):
    """The gateway starts after the second solve, so it has history to read."""
    with serve_simulation(District(directory, Size(12, 4)), 1400, "minute 15.") as (api, launcher):
        yield api, list_descendants(launcher.pid)


@contextmanager
def pause_validator(pids, index):
    pid = find_process(pids, f"validator-{index:02}.log")
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def wait_for_tolerance(api, count):
    wait_until(lambda: api.get_json("v1/validators")["tolerable_failure_count"] == count)


def test_gateway_follows_the_ledger_and_the_validators(tmp_path):
    with serve_live_district(tmp_path) as (api, pids):
        wait_for_tolerance(api, 1)
        wait_until(lambda: api.get_json("v1/flags")["first_height"] == 1)
        wait_until(lambda: api.get_metrics()["gridquorum_solves_total", "published", "roll"] >= 2)
        solves = [solve["solve"] for solve in api.get_json("v1/solves?count=128")["solves"]]
        assert solves == list(range(solves[0], 0, -1))
        assert api.get_json("v1/statement?count=1")["differing_row_count"] == 0

        metrics, name = api.get_metrics(), api.get_json("v1/validators")["validators"][2]["name"]
        assert (
            metrics["gridquorum_validator_peers", name],
            metrics["gridquorum_validator_is_voting", name],
        ) == (3, 1)
        for suffix in ("rounds_total", "sent_bytes_total", "disk_used_bytes", "height", "view"):
            assert metrics[f"gridquorum_validator_{suffix}", name] > 2
        assert metrics["gridquorum_validator_stage_seconds_total", "executed", name] > 0
        assert set(re.findall(r"gridquorum_\w+", ALERTS_PATH.read_text())) <= {key[0] for key in metrics}

        with pause_validator(pids, 2), pause_validator(pids, 3):
            wait_until(lambda: api.get_metrics()["gridquorum_tolerable_failures",] < 0)
            wait_until(lambda: api.get_metrics()["gridquorum_validator_up", name] == 0)
            halted_height = api.get_json("v1/schedule")["height"]
        wait_for_tolerance(api, 1)
        wait_until(lambda: api.get_json("v1/schedule")["height"] > halted_height + 20)


def test_dashboard_shows_solves_and_a_failure_as_they_happen(tmp_path):
    with open_page() as page, serve_live_district(tmp_path) as (api, pids):
        load_dashboard(page, api)
        page.wait_for_selector("text=1 more may fail")
        page.wait_for_selector(r"#solve >> text=/Solve \d+: round \d+/")
        with pause_validator(pids, 2):
            page.wait_for_selector("text=None to spare")
            assert page.inner_text(".seat.unreachable") == "2"
            with pause_validator(pids, 3):
                page.wait_for_selector("main.stale")
                page.wait_for_selector("#validators-figure >> text=2 of 4 are down")
        page.wait_for_selector("#connection >> text=Live")
        assert page.locator("main.stale").count() == 0

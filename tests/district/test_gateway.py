"""`gridquorum serve` against real validator processes."""

import os
import re
import signal
import subprocess
import threading
from contextlib import contextmanager
from pathlib import Path

import pytest

from tests.district.support import (
    COMMAND,
    District,
    Size,
    find_process,
    list_descendants,
    read_until,
    wait_until,
)
from tests.gateway.support import Api, open_page

pytestmark = pytest.mark.district

ALERTS_PATH = Path(__file__).parents[2] / "deploy/prometheus/alerts.yml"


@contextmanager
def serve_live_district(directory):
    """The gateway starts after the second solve, so it has history to read."""
    district = District(directory, Size(12, 4))
    output, site_id = district.output_directory, district.scenario.sites[0].id
    with district.start("--minutes", 1400) as launcher:
        try:
            read_until(launcher, "minute 15.")
            threading.Thread(target=launcher.stdout.read, daemon=True).start()
            command = [*COMMAND, "serve", str(output), "--site", site_id, "--port", "0"]
            with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as gateway:
                try:
                    url = re.fullmatch(r"Dashboard: (http://127.0.0.1:\d+/)\n", gateway.stdout.readline())[1]
                    yield (
                        Api(url, (output / "gateway.token").read_text().strip()),
                        list_descendants(launcher.pid),
                    )
                finally:
                    gateway.terminate()
            assert gateway.returncode == 0
        finally:
            launcher.terminate()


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
        page.goto(f"{api.url}#token={api.token}")
        page.wait_for_selector("text=1 more may fail")
        page.wait_for_selector(r"#solve >> text=/Solve \d+: round \d+/")
        with pause_validator(pids, 2):
            page.wait_for_selector("text=None to spare")
            assert page.inner_text(".seat.unreachable") == "2"

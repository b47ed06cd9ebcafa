"""The example alert rules. tests/district/test_gateway.py checks that a gateway exports their metrics."""

import re
import shutil
import subprocess
from pathlib import Path

import pytest

from gridquorum.gateway.metrics import GATEWAY_CODES

DIRECTORY = Path(__file__).parents[2] / "deploy/prometheus"


def test_every_rule_has_a_case():
    rules, cases = ((DIRECTORY / name).read_text() for name in ("alerts.yml", "alerts.test.yml"))
    assert re.findall(r"alert: (\w+)", rules) == re.findall(r'alertname="(\w+)"', cases)


def test_every_exported_problem_has_a_rule():
    patterns = re.findall(r'gridquorum_problem{problem=~?"(.+)"}', (DIRECTORY / "alerts.yml").read_text())
    assert set("|".join(patterns).split("|")) == set(GATEWAY_CODES)


@pytest.mark.skipif(shutil.which("promtool") is None, reason="needs Prometheus' `promtool`")
def test_rules_fire_on_faults_only():
    subprocess.run(["promtool", "test", "rules", "alerts.test.yml"], cwd=DIRECTORY, check=True)

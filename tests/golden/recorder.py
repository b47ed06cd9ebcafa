"""Records the blocks of the market scenarios. It is also the pytest plugin of the process that runs them."""

import os
import subprocess
import sys
import tempfile
import uuid
from pathlib import Path

import pytest

from tests.golden.ledgers import create_ledger, read_ledgers, write_ledgers
from tests.golden.sources import PACKAGE

ROOT = Path(__file__).parents[2]
SCENARIO_DIRECTORY = "tests/market_scenarios"


def run_python(arguments, package=PACKAGE, timeout_s=None, **variables):
    """Run this checkout's tests and tools on the product in `package`."""
    return subprocess.run(
        [sys.executable, *map(str, arguments)],
        cwd=ROOT,
        env=os.environ | {"PYTHONPATH": str(package.parent), "GRIDQUORUM_REWRITE": ""} | variables,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=timeout_s,
    )


def run_scenarios(arguments, package=PACKAGE, timeout_s=None, **variables):
    options = ["-q", "-p", "no:cacheprovider", "--confcutdir", SCENARIO_DIRECTORY]
    return run_python(["-m", "pytest", *options, *arguments], package, timeout_s, **variables)


def record_ledgers(arguments=(SCENARIO_DIRECTORY, "--numprocesses=auto"), package=PACKAGE):
    """`arguments` are those of pytest. A scenario that fails is recorded as far as it has run."""
    with tempfile.TemporaryDirectory() as directory:
        result = run_scenarios(["-p", __name__, *arguments], package, GRIDQUORUM_LEDGER_DIRECTORY=directory)
        ledgers = [ledger for path in Path(directory).iterdir() for ledger in read_ledgers(path)]
    if not ledgers or result.returncode not in (pytest.ExitCode.OK, pytest.ExitCode.TESTS_FAILED):
        raise RuntimeError(f"the scenarios did not run:\n{result.stdout}")
    return sorted(ledgers, key=lambda ledger: ledger.name)


def list_seeds(keys):
    parties = (*keys.validators, *keys.sites, *keys.feeders)
    return [key.seed for party in parties for key in vars(party).values()]


def pytest_runtest_teardown(item):
    ledgers = [
        create_ledger(item.nodeid, district.genesis, list_seeds(district.keys), district.blocks)
        for district in item.funcargs.get("districts", [])
        if district.blocks
    ]
    if ledgers:
        write_ledgers(Path(os.environ["GRIDQUORUM_LEDGER_DIRECTORY"], uuid.uuid4().hex), ledgers)

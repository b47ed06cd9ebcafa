"""A replay detects each planted change, and depends on no hash seed, time zone or thread count."""

import ast

import pytest

from gridquorum import kernels
from gridquorum.kernels import calls
from tests.golden import ledgers, sources
from tests.golden.mutations import Mutation, copy_package, parse_modules
from tests.golden.recorder import SCENARIO_DIRECTORY, list_seeds, record_ledgers, run_python, run_scenarios
from tests.market_scenarios.district import District
from tests.market_scenarios.sites import create_grid, create_load, create_site

# By the name of a constant or function: the constant's new value or what the function returns at once, and
# the scenario that must detect it.
PLANTED_CHANGES = {
    "GUARD_DIVISOR": ("4", "test_corrections.py::test_flexible_load_keeps_the_limit[grid]"),
    "plan_release": ("None", "test_bid_ranges.py::test_impossible_need_is_cut_and_marked"),
    "CALLS_PER_PERIOD": ("1", "test_payments.py::test_unpaid_call_is_flagged_until_it_is_paid"),
    "find_non_convex": (
        "np.zeros(len(answers.power_w), np.bool_)",
        "test_false_bids.py::test_supply_that_falls_as_the_price_rises_is_held",
    ),
}
MIN_PLANTED_CHANGE_COUNT = 3


@pytest.fixture(scope="module")
def ledgers_path(tmp_path_factory):
    path = tmp_path_factory.mktemp("golden") / "ledgers"
    arguments = [SCENARIO_DIRECTORY, "-k", "test_dispatch or test_flexible_load_keeps_the_limit"]
    ledgers.write_ledgers(path, record_ledgers(arguments))
    return path


def test_replay_reproduces_its_scenario():
    """An input of a block that no ledger records could leave every replayed solve without bids."""
    district = District(create_grid(500), create_site("works", create_load(300)))
    district.run_until(20)
    ledger = ledgers.create_ledger("", district.genesis, list_seeds(district.keys), district.blocks)
    *_, last = ledgers.execute_ledger(ledger)
    assert last.header.outcome.bills is not None and district.list_failures() == []
    assert last.header.outcome == district.outcome


def test_replay_is_independent_of_its_environment(ledgers_path, monkeypatch):
    for hash_seed, timezone in (("0", "UTC"), ("1", "Asia/Kathmandu"), ("4242", "EST5EDT")):
        result = run_python(["-m", ledgers.__name__, ledgers_path], PYTHONHASHSEED=hash_seed, TZ=timezone)
        assert result.returncode == 0, result.stdout
        assert "blocks are identical" in result.stdout
    monkeypatch.setattr(calls, "MIN_ROW_COUNT_PER_THREAD", 1)
    try:
        for thread_count in (2, 5):
            kernels.set_thread_count(thread_count)
            assert not any(map(ledgers.find_difference, ledgers.read_ledgers(ledgers_path)))
    finally:
        kernels.set_thread_count(1)


def write_changed_package(directory, name, value):
    """Return None if the market has no constant or function of that name."""
    for path, tree in parse_modules():
        for node in tree.body:
            if isinstance(node, ast.AnnAssign) and ast.unparse(node.target) == name:
                return Mutation("constant", path, node.value, value).write_package(directory)
            if isinstance(node, ast.FunctionDef) and node.name == name:
                package = copy_package(directory)
                node.body = ast.parse(f"return {value}").body
                (package / path).write_text(ast.unparse(tree))
                return package
    return None


@pytest.mark.parametrize("name", PLANTED_CHANGES)
def test_planted_change_fails_the_pins_the_replay_and_the_scenarios(tmp_path, name):
    value, scenario_id = PLANTED_CHANGES[name]
    if (package := write_changed_package(tmp_path, name, value)) is None:
        pytest.skip(f"the market no longer has {name}; replace it in PLANTED_CHANGES")
    assert len(sources.hash_modules(package).items() - sources.hash_modules().items()) == 1
    path, scenario = tmp_path / "ledgers", f"{SCENARIO_DIRECTORY}/{scenario_id}"
    ledgers.write_ledgers(path, record_ledgers([scenario]))
    assert "differs at height" in run_python(["-m", ledgers.__name__, path], package).stdout
    assert run_scenarios([scenario], package).returncode == pytest.ExitCode.TESTS_FAILED


def test_enough_planted_changes_still_apply():
    nodes = [node for _, tree in parse_modules() for node in tree.body]
    names = {
        ast.unparse(node.target) if isinstance(node, ast.AnnAssign) else getattr(node, "name", "")
        for node in nodes
    }
    assert len(names & PLANTED_CHANGES.keys()) >= MIN_PLANTED_CHANGE_COUNT

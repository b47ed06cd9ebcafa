"""The suite stays independent of the market's internals, and its comparison can fail."""

import ast
from pathlib import Path

import pytest

from tests.market_scenarios.transcript import check_transcript, is_line_equivalent

DIRECTORY = Path(__file__).parent
ALLOWED_PACKAGES = (
    *("gridquorum.protocol", "gridquorum.simulation", "gridquorum.site", "gridquorum.meter"),
    *("tests.market_scenarios", "tests.known_bugs"),
)


def list_violations(source):
    for node in ast.walk(ast.parse(source)):
        if isinstance(node, ast.Import | ast.ImportFrom):
            prefix = f"{node.module}." if isinstance(node, ast.ImportFrom) else ""
            for name in (prefix + alias.name for alias in node.names):
                is_own = name.split(".")[0] in ("gridquorum", "tests")
                if is_own and not any(f"{name}.".startswith(f"{package}.") for package in ALLOWED_PACKAGES):
                    yield name
        elif isinstance(node, ast.Attribute) and node.attr == "state":
            yield ast.unparse(node)
        elif isinstance(node, ast.arg) and node.arg == "monkeypatch":
            yield node.arg


def test_suite_reads_no_market_internals():
    violations = {path.name: list(list_violations(path.read_text())) for path in DIRECTORY.glob("*.py")}
    assert "district.py" in violations
    assert {name: items for name, items in violations.items() if items} == {}


@pytest.mark.parametrize(
    "source",
    [
        "from gridquorum.market.state import State",
        "from gridquorum import market",
        "import gridquorum.market.solve",
        "from tests.market.district import District",
        "transition.state.solve",
        "def test_patched(monkeypatch): pass",
    ],
)
def test_access_to_an_internal_is_found(source):
    assert list(list_violations(source))


def test_every_transcript_has_a_scenario():
    for path in DIRECTORY.glob("transcripts/*/*.txt"):
        source = (DIRECTORY / f"test_{path.parent.name}.py").read_text()
        assert f"def test_{path.stem.partition('-')[0]}(" in source, f"delete {path}"


@pytest.mark.parametrize(
    ("line", "is_equivalent"),
    [
        ("works  trade=100.00 rent=0.05 held", True),
        ("works  trade=101.90 held", True),
        ("works  trade=102.50 rent=0.05 held", False),
        ("works  trade=100.00 rent=0.20 held", False),
        ("works  trade=100.00 rent=0.05 penalty=0.50 held", False),
        ("works  rent=0.05 held", False),
        ("works  trade=100.00 rent=0.05", False),
    ],
)
def test_only_fields_have_a_tolerance(line, is_equivalent):
    assert is_line_equivalent("works  trade=100.00 rent=0.05 held", line) is is_equivalent


def test_rewriting_changes_only_the_lines_that_differ(tmp_path):
    path, lines = tmp_path / "scenario.txt", ["price first=0.201", "roll: failed"]
    with pytest.raises(AssertionError, match="GRIDQUORUM_REWRITE"):
        check_transcript(path, lines)
    path.write_text("price first=0.200\nroll: published\n")
    with pytest.raises(AssertionError, match=r"\+roll: failed"):
        check_transcript(path, lines)
    check_transcript(path, lines, is_rewriting=True)
    assert path.read_text() == "price first=0.200\nroll: failed\n"
    check_transcript(path, lines)

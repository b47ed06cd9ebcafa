"""The rules are the pinned ones, and nothing but a new rules version replaces the pins of a release."""

import ast
import json
import shutil

import pytest

from tests.golden import ledgers, pins, sources
from tests.golden.mutations import copy_package

MODULE_NAME = "protocol/units.py"


def skip_unless_pinned():
    if not pins.is_pinned():
        pytest.skip("the rules version is unreleased, and open for changes")


def test_rules_are_the_pinned_ones():
    skip_unless_pinned()
    assert pins.list_changed_rules() == [], "see tests/golden/README.md"


def test_pinned_ledgers_replay():
    skip_unless_pinned()
    for ledger in ledgers.read_ledgers(pins.DIRECTORY / pins.LEDGERS_FILE_NAME):
        assert ledgers.find_difference(ledger) is None


@pytest.fixture
def temporary_pins(monkeypatch, tmp_path):
    """Pins of an unreleased version, without ledgers."""
    monkeypatch.setattr(pins, "DIRECTORY", tmp_path / "pins")
    monkeypatch.setattr(pins, "RELEASE_PATH", tmp_path / "release.tar.xz")
    pins.write_pins(list)


@pytest.mark.usefixtures("temporary_pins")
def test_empty_pins_fail():
    assert pins.is_pinned() and pins.list_changed_rules() == []
    (pins.DIRECTORY / pins.RULES_FILE_NAME).write_text(json.dumps({}))
    assert {"rules version", "encoding of Outcome", "market/state.py"} < set(pins.list_changed_rules())
    with pytest.raises(ValueError, match="no ledger"):
        ledgers.read_ledgers(pins.DIRECTORY / pins.LEDGERS_FILE_NAME)


@pytest.mark.usefixtures("temporary_pins")
def test_pins_of_a_release_are_final():
    pins.RELEASE_PATH.touch()
    for replace_pins in (pins.remove_pins, lambda: pins.write_pins(list)):
        with pytest.raises(pins.PinError, match="final"):
            replace_pins()
    assert pins.list_changed_rules() == []
    shutil.rmtree(pins.DIRECTORY)
    with pytest.raises(pins.PinError, match="missing"):
        pins.is_pinned()
    with pytest.raises(pins.PinError, match="final"):
        pins.write_pins(list)


@pytest.mark.usefixtures("temporary_pins")
@pytest.mark.parametrize(
    ("old", "new", "changed_names"),
    [
        ('"""Markets', '# A comment.\n"""Reworded. Markets', []),
        ("HORIZON: Final = 96", "HORIZON: Final = (\n    96\n)", []),
        ("HORIZON: Final = 96", "HORIZON: Final = 97", [MODULE_NAME]),
        ("import numpy as np", "import numpy.ma as np", [MODULE_NAME]),
    ],
    ids=["comment", "layout", "constant", "import"],
)
def test_only_comments_and_layout_are_not_pinned(tmp_path, old, new, changed_names):
    package = copy_package(tmp_path)
    text = (package / MODULE_NAME).read_text()
    assert old in text
    (package / MODULE_NAME).write_text(text.replace(old, new))
    assert pins.list_changed_rules(package) == changed_names


def test_every_number_in_the_rules_is_hashed():
    number_count = 0
    for name in sources.hash_modules():
        for statement in ast.parse((sources.PACKAGE / name).read_text()).body:
            expected = sources.describe_node(statement)
            for node in ast.walk(statement):
                if isinstance(node, ast.Constant) and type(value := node.value) is int:
                    node.value, number_count = 2 * value or 1, number_count + 1
                    assert sources.describe_node(statement) != expected, f"{name}:{node.lineno}"
                    node.value = value
    assert number_count > 1000

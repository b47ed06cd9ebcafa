import ast
import shutil

from tests.golden import rules


def test_rules_are_the_pinned_ones():
    changes = rules.list_changes(rules.read_pins(), rules.compute_pins())
    assert not changes, "if intended, run `python -m tests.golden.regenerate`"


def test_every_number_in_the_rules_is_pinned():
    for path in rules.list_rule_paths(rules.PACKAGE):
        for statement in ast.parse(path.read_text()).body:
            expected = rules.describe_node(statement)
            for node in ast.walk(statement):
                if isinstance(node, ast.Constant) and type(value := node.value) is int:
                    node.value = 2 * value or 1
                    assert rules.describe_node(statement) != expected, f"{path}:{node.lineno}"
                    node.value = value


def test_changed_rule_is_named_and_a_comment_is_not(tmp_path):
    package = shutil.copytree(rules.PACKAGE, tmp_path / "gridquorum")
    path, pins = package / "market/membership/proposals.py", rules.compute_pins()
    path.write_text(text := path.read_text().replace('"""', '"""Reworded. ', 1) + "# A comment.\n")
    assert rules.compute_pins(package) == pins
    path.write_text(text.replace("if signer in", "if signer not in"))
    assert [line.split(":")[0] for line in rules.list_changes(pins, rules.compute_pins(package))] == [
        "market/membership/proposals.py"
    ]
    path.write_text(text.replace("MAX_PROPOSAL_DAYS: Final = ", "MAX_PROPOSAL_DAYS: Final = 2 * "))
    assert "MAX_PROPOSAL_DAYS: 30 -> 2 * 30" in rules.list_changes(pins, rules.compute_pins(package))[0]

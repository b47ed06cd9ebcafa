"""Ties the source of the rules to the rules version.

No ledger reaches every branch and constant, so each constant is pinned by its text, and each module by a hash
of its syntax tree. Comments, docstrings, imports and formatting do not count.
"""

import ast
import json
from hashlib import sha256
from pathlib import Path

import gridquorum

PATH = Path(__file__).with_name("rules.json")
PACKAGE = Path(gridquorum.__file__).parent
RULE_PATTERNS = ("market/**/*.py", "protocol/*.py", "validator/execution.py")


def list_rule_paths(package):
    return sorted(path for pattern in RULE_PATTERNS for path in package.glob(pattern))


def describe_node(node):
    """Unlike `ast.dump`, this is the same under every Python version."""
    if isinstance(node, list):
        return [describe_node(item) for item in node if not _is_ignored(item)]
    if not isinstance(node, ast.AST):
        return repr(node)
    fields = ((name, value) for name, value in ast.iter_fields(node) if value is not None and value != [])
    return [type(node).__name__, *((name, describe_node(value)) for name, value in fields)]


def _is_ignored(node):
    is_docstring = isinstance(node, ast.Expr) and isinstance(node.value, ast.Constant)
    return is_docstring or isinstance(node, ast.Import | ast.ImportFrom)


def list_constants(tree):
    for node in tree.body:
        if isinstance(node, ast.Assign | ast.AnnAssign) and node.value is not None:
            name = ast.unparse(node.target if isinstance(node, ast.AnnAssign) else node.targets[0])
            if name.isupper():
                yield name, node.value


def compute_pins(package=PACKAGE):
    pins = {"constants": {}, "modules": {}}
    for path in list_rule_paths(package):
        name, tree = path.relative_to(package).as_posix(), ast.parse(path.read_text())
        pins["modules"][name] = sha256(json.dumps(describe_node(tree)).encode()).hexdigest()[:16]
        pins["constants"] |= {f"{name} {key}": ast.unparse(value) for key, value in list_constants(tree)}
    return pins


def read_pins():
    return json.loads(PATH.read_text())


def list_changes(old, new):
    return [
        f"{name}: {old[kind].get(name)} -> {new[kind].get(name)}"
        for kind in ("constants", "modules")
        for name in sorted(old[kind].keys() | new[kind].keys())
        if old[kind].get(name) != new[kind].get(name)
    ]


def write_pins(pins):
    PATH.write_text(json.dumps(pins, indent=1) + "\n")

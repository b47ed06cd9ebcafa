"""Hashes the source of the rules, because no ledger reaches every branch and constant."""

import ast
import json
from hashlib import sha256
from pathlib import Path

import gridquorum

PACKAGE = Path(gridquorum.__file__).parent
RULE_PATTERNS = ("market/**/*.py", "protocol/**/*.py", "validator/execution.py")


def describe_node(node):
    """Omit docstrings. Unlike `ast.dump`, this is the same under every Python version."""
    if isinstance(node, list):
        return [describe_node(item) for item in node if not _is_docstring(item)]
    if not isinstance(node, ast.AST):
        return repr(node)
    fields = ((name, value) for name, value in ast.iter_fields(node) if value is not None and value != [])
    return [type(node).__name__, *((name, describe_node(value)) for name, value in fields)]


def _is_docstring(node):
    return isinstance(node, ast.Expr) and isinstance(node.value, ast.Constant)


def hash_source(text):
    return sha256(json.dumps(describe_node(ast.parse(text))).encode()).hexdigest()[:16]


def hash_modules(package=PACKAGE):
    paths = sorted(path for pattern in RULE_PATTERNS for path in package.glob(pattern))
    return {path.relative_to(package).as_posix(): hash_source(path.read_text()) for path in paths}

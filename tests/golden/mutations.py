"""Plants random changes in copies of `market`, and counts how many the replay and the scenarios detect."""

import argparse
import ast
import json
import random
import shutil
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

from tests.golden.recorder import SCENARIO_DIRECTORY, run_python, run_scenarios
from tests.golden.sources import PACKAGE

TIMEOUT_S = 300
SWAPPED_OPERATORS = {
    ast.Add: ast.Sub,
    ast.Sub: ast.Add,
    ast.BitAnd: ast.BitOr,
    ast.BitOr: ast.BitAnd,
    ast.Lt: ast.GtE,
    ast.LtE: ast.Gt,
    ast.Gt: ast.LtE,
    ast.GtE: ast.Lt,
}


class Mutation(NamedTuple):
    """Replaces the expression `node` of the module at `path`, which is relative to the package."""

    kind: str
    path: Path
    node: ast.expr
    replacement: str

    def describe(self):
        return f"{self.path}:{self.node.lineno}: {ast.unparse(self.node)[:60]} -> {self.replacement[:60]}"

    def write_package(self, directory):
        package = copy_package(directory)
        lines, node = (package / self.path).read_bytes().splitlines(keepends=True), self.node
        before = b"".join(lines[: node.lineno - 1]) + lines[node.lineno - 1][: node.col_offset]
        after = lines[node.end_lineno - 1][node.end_col_offset :] + b"".join(lines[node.end_lineno :])
        (package / self.path).write_bytes(before + f"({self.replacement})".encode() + after)
        return package


def copy_package(directory):
    return shutil.copytree(PACKAGE, directory / PACKAGE.name)


def parse_modules():
    """No scenario migrates a state, so that package is left out."""
    for path in sorted(PACKAGE.glob("market/**/*.py")):
        if "migration" not in path.relative_to(PACKAGE).parts:
            yield path.relative_to(PACKAGE), ast.parse(path.read_text())


def list_mutations():
    for path, tree in parse_modules():
        for node in tree.body:
            is_constant = isinstance(node, ast.AnnAssign) and ast.unparse(node.target).isupper()
            if is_constant and isinstance(node.value, ast.Constant | ast.BinOp) and is_number(node.value):
                yield Mutation("constant", path, node.value, f"2 * ({ast.unparse(node.value)}) or 1")
        functions = [node for node in ast.walk(tree) if isinstance(node, ast.FunctionDef)]
        for node in (node for function in functions for item in function.body for node in ast.walk(item)):
            if isinstance(node, ast.If):
                yield Mutation("branch", path, node.test, f"({ast.unparse(node.test)}) and False")
            elif isinstance(node, ast.BinOp) and (swapped := SWAPPED_OPERATORS.get(type(node.op))):
                yield Mutation(
                    "operator", path, node, ast.unparse(ast.BinOp(node.left, swapped(), node.right))
                )
            elif isinstance(node, ast.Compare) and (swapped := SWAPPED_OPERATORS.get(type(node.ops[0]))):
                comparison = ast.Compare(node.left, [swapped(), *node.ops[1:]], node.comparators)
                yield Mutation("comparison", path, node, ast.unparse(comparison))


def is_number(node):
    return all(type(item.value) is int for item in ast.walk(node) if isinstance(item, ast.Constant))


def detect_mutation(ledgers_path, mutation):
    """The scenarios run only if the replay differs, since the market is deterministic in its inputs."""
    with tempfile.TemporaryDirectory() as directory:
        package = mutation.write_package(Path(directory))
        is_replay_failing = is_failing(run_python, ["-m", "tests.golden.ledgers", ledgers_path], package)
        is_scenario_failing = is_replay_failing and is_failing(
            run_scenarios, ["-x", SCENARIO_DIRECTORY], package
        )
    return {"kind": mutation.kind, "replay": is_replay_failing, "scenarios": is_scenario_failing}


def is_failing(run, arguments, package):
    try:
        return run(arguments, package, TIMEOUT_S).returncode != 0
    except subprocess.TimeoutExpired:
        return True


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("path", type=Path, help="The file that `python -m tests.golden record` has written.")
    parser.add_argument("--count", type=int, default=200)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    mutations = random.Random(arguments.seed).sample(list(list_mutations()), arguments.count)
    unchanged = mutations[0]._replace(replacement=ast.unparse(mutations[0].node))
    detect = partial(detect_mutation, arguments.path.resolve())
    if detect(unchanged)["replay"]:
        raise SystemExit(f"{arguments.path} does not replay on the unchanged rules")
    counts = dict.fromkeys(("replay", "scenarios"), 0)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for mutation, result in zip(mutations, executor.map(detect, mutations), strict=True):
            print(json.dumps(result | {"mutation": mutation.describe()}), flush=True)
            counts = {name: count + result[name] for name, count in counts.items()}
    print(f"detected of {len(mutations)}: {counts}")


if __name__ == "__main__":
    main()

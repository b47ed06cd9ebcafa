"""Pins the rules again, after an intended change. `README.md` says when that needs a new rules version."""

import argparse
import sys
from pathlib import Path

from gridquorum.protocol.rules import RELEASE_BY_RULES_VERSION, RULES_VERSION
from tests.audit.ledgers import get_ledger
from tests.golden import encodings, rules, transition


def is_released():
    """A release leaves its files in `tests/fixtures`."""
    return (Path(__file__).parents[1] / f"fixtures/{RELEASE_BY_RULES_VERSION[RULES_VERSION]}.tar.xz").exists()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--refactoring", action="store_true", help="The source changed, but no result.")
    is_refactoring, pins = parser.parse_args().refactoring, rules.compute_pins()
    if is_released() and not is_refactoring:
        sys.exit(f"rules version {RULES_VERSION} is released; add the next one, or pass --refactoring")
    print("\n".join(rules.list_changes(rules.read_pins(), pins)))
    if is_refactoring:
        transition.main()
    else:
        encodings.write_vectors()
        transition.write_ledger(get_ledger().genesis, [stored.block for stored in get_ledger().blocks])
    rules.write_pins(pins)


if __name__ == "__main__":
    main()

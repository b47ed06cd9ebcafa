"""Pins the rules, opens them for changes, or compares their results with those of another commit."""

import argparse
import subprocess
import sys
import tempfile
from pathlib import Path

from tests.golden import ledgers, pins
from tests.golden.recorder import ROOT, record_ledgers


def compare_with_revision(revision):
    with tempfile.TemporaryDirectory() as directory:
        archive = subprocess.run(
            ["git", "archive", revision, "src"], cwd=ROOT, stdout=subprocess.PIPE, check=True
        )
        subprocess.run(["tar", "-x", "-C", directory], input=archive.stdout, check=True)
        recorded_ledgers = record_ledgers(package=Path(directory, "src/gridquorum"))
    differences = [ledgers.find_difference(ledger, may_change_state=True) for ledger in recorded_ledgers]
    if any(differences):
        sys.exit("\n".join(filter(None, differences)))
    block_count = sum(len(ledger.blocks) for ledger in recorded_ledgers)
    print(f"{block_count} blocks of {len(recorded_ledgers)} ledgers have the results of {revision}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("pin", help="Pin the rules of an unreleased version.")
    commands.add_parser("unpin", help="Remove the pins of an unreleased version.")
    commands.add_parser("compare", help="Replay the scenarios' blocks of a commit.").add_argument("revision")
    commands.add_parser("record", help="Write the scenarios' blocks to a file.").add_argument(
        "path", type=Path
    )
    arguments = parser.parse_args()
    try:
        match arguments.command:
            case "pin":
                pins.write_pins(record_ledgers)
            case "unpin":
                pins.remove_pins()
            case "compare":
                compare_with_revision(arguments.revision)
            case "record":
                ledgers.write_ledgers(arguments.path, record_ledgers())
    except pins.PinError as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()

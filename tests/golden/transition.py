"""Replays the pinned ledger, and exits 1 unless every header is the pinned one.

It needs only numpy, msgspec, PyNaCl and zstandard, so `make replay-matrix` can run it in bare environments.
"""

import platform
import sys
from pathlib import Path

import numpy as np
import zstandard

from gridquorum.protocol.blocks import Batches, Context
from gridquorum.protocol.encoding import decode, encode
from gridquorum.protocol.genesis import Genesis
from gridquorum.validator.execution import execute_batches, execute_genesis

INPUTS_PATH = Path(__file__).with_name("ledger.msgpack.zst")
RESULTS_PATH = Path(__file__).with_name("ledger.txt")


def replay_ledger():
    """Return one line for each block: its height, state root and header digest."""
    data = zstandard.decompress(INPUTS_PATH.read_bytes())
    genesis, inputs = decode(data, tuple[Genesis, list[tuple[Context, Batches]]])
    executed, lines = execute_genesis(genesis), []
    for context, batches in inputs:
        executed = execute_batches(executed.state, context, batches)
        lines.append(describe_header(executed.header))
    return lines


def describe_header(header):
    return f"{header.context.height} {header.state_root.hex()[:32]} {header.digest.hex()[:32]}"


def write_ledger(genesis, blocks):
    inputs = [(block.header.context, block.batches) for block in blocks]
    INPUTS_PATH.write_bytes(zstandard.compress(encode((genesis, inputs)), 19))
    RESULTS_PATH.write_text("".join(f"{describe_header(block.header)}\n" for block in blocks))


def main():
    lines, expected_lines = replay_ledger(), RESULTS_PATH.read_text().splitlines()
    for line, expected_line in zip(lines, expected_lines, strict=True):
        if line != expected_line:
            sys.exit(
                f"got {line}, expected {expected_line}; if intended, run `python -m tests.golden.regenerate`"
            )
    print(f"Python {platform.python_version()}, numpy {np.__version__}: {lines[-1]}")


if __name__ == "__main__":
    main()

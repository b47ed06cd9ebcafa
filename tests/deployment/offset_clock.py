"""`python -m tests.deployment.offset_clock FILE ARGUMENT...` runs gridquorum with its wall clock ahead by
the milliseconds in FILE. Replacing the file steps that clock, as a time server does."""

import sys
import time
from pathlib import Path

from gridquorum.cli.main import app

if __name__ == "__main__":
    path, get_true_time_ns = Path(sys.argv.pop(1)), time.time_ns
    time.time_ns = lambda: get_true_time_ns() + 1_000_000 * int(path.read_text())
    app()

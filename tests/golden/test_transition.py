import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.golden import transition


@pytest.mark.parametrize(
    ("hash_seed", "timezone"), [("0", "UTC"), ("1", "Asia/Kathmandu"), ("4242", "EST5EDT")]
)
def test_pinned_ledger_replays_to_the_pinned_roots(hash_seed, timezone):
    result = subprocess.run(
        [sys.executable, "-m", transition.__name__],
        cwd=Path(__file__).parents[2],
        env=os.environ | {"PYTHONHASHSEED": hash_seed, "TZ": timezone},
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stderr
    assert result.stdout.endswith(transition.RESULTS_PATH.read_text().splitlines()[-1] + "\n")

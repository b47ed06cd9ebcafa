import subprocess
import sys

import pytest

SCRIPT = """
import os, signal, time
from gridquorum.kernels.worker_pool import map_in_workers

def run_task(name):
    if name == "first":
        os.kill({victim}, signal.SIGKILL)
    time.sleep(30)

map_in_workers(run_task, ["first", "second"])
"""


@pytest.mark.parametrize("victim", ["os.getpid()", "os.getppid()"], ids=["worker", "parent"])
def test_caller_gets_a_failure_when_a_process_of_the_compiler_is_killed(victim):
    command = [sys.executable, "-c", SCRIPT.format(victim=victim)]
    assert subprocess.run(command, capture_output=True, timeout=20).returncode != 0

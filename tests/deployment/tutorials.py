"""Runs a tutorial's shell blocks."""

import contextlib
import csv
import os
import random
import re
import signal
import subprocess
import sys
from pathlib import Path

from tests.deployment.processes import is_listening

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"
# Below the ephemeral range, from which an outgoing connection could take a port before its service starts.
# No other test uses it.
FREE_PORT_RANGE = range(23_500, 27_000)
TIMEOUT_S = 300


def read_script(page_path):
    return "".join(re.findall(r"```sh\n(.*?)```", page_path.read_text(), re.DOTALL))


def assign_free_ports(page_ports):
    """Return a free port for each of `page_ports`, since other districts may run on this machine."""
    free_ports = (str(port) for port in random.sample(FREE_PORT_RANGE, 100) if not is_listening(port))
    return {port: next(free_ports) for port in page_ports}


def replace_ports(text, ports):
    return re.sub(rf"\b({'|'.join(ports)})\b", lambda match: ports[match[0]], text)


def run_script(script, directory):
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    log_path = directory / "script.log"
    with log_path.open("w") as log:
        command = ["bash", "-e", "-o", "pipefail", "-c", script]
        shell = subprocess.Popen(
            command, cwd=directory, env=environment, stdout=log, stderr=log, start_new_session=True
        )
    try:
        exit_code = shell.wait(TIMEOUT_S)
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)
    assert exit_code == 0, log_path.read_text()
    return log_path.read_text()


def read_rows(path):
    return list(csv.DictReader(path.read_text().splitlines()))

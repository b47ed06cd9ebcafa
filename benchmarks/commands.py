"""Times the commands that members run, on a simulation that is running or has finished.

Run it from the repository's root: python -m benchmarks.commands OUTPUT
"""

import asyncio
import os
import subprocess
import sys
import tempfile
import time
import urllib.request
from contextlib import suppress
from pathlib import Path

import typer

from benchmarks.read_api import time_endpoints
from gridquorum.cli.district import is_finished_run
from gridquorum.config.genesis_file import GENESIS_FILE_NAME, read_genesis_file
from tests.deployment.founders import find_free_ports

COMMAND = (sys.executable, "-m", "gridquorum")
POLL_S = 0.1


def time_command(*arguments):
    start_s = time.perf_counter()
    process = subprocess.Popen([*COMMAND, *map(str, arguments)], stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    print(
        f"{time.perf_counter() - start_s:7.1f} s {usage.ru_utime + usage.ru_stime:7.1f} CPU s "
        f"{usage.ru_maxrss / 1000:6.0f} MB  exit {os.waitstatus_to_exitcode(status)}  "
        + " ".join(argument for argument in arguments if isinstance(argument, str)),
        flush=True,
    )


def time_gateway(directory, site_id, token_path):
    (port,), start_s = find_free_ports(1), time.perf_counter()
    url = f"http://127.0.0.1:{port}/"
    options = ["--site", site_id, "--port", str(port), "--token-file", token_path]
    with subprocess.Popen([*COMMAND, "serve", directory, *options], stdout=subprocess.DEVNULL) as process:
        try:
            while process.poll() is None:
                with suppress(OSError):
                    token = token_path.read_text().strip()
                    request = urllib.request.Request(
                        f"{url}v1/site", headers={"Authorization": f"Bearer {token}"}
                    )
                    urllib.request.urlopen(request).close()
                    print(f"{time.perf_counter() - start_s:7.1f} s until the gateway answers", flush=True)
                    return asyncio.run(time_endpoints(url, token))
                time.sleep(POLL_S)
        finally:
            process.terminate()


def run_benchmark(directory: Path):
    site_id = read_genesis_file(directory / GENESIS_FILE_NAME).sites[0].site_id
    time_command("genesis", "show", directory / GENESIS_FILE_NAME)
    time_command("read", "prices", directory, "--site", site_id)
    time_command("read", "schedule", directory)
    time_command("account", directory, "--site", site_id)
    time_command("statement", directory, "--site", site_id)
    with tempfile.TemporaryDirectory() as token_directory:
        time_gateway(directory, site_id, Path(token_directory) / "token")
    if is_finished_run(directory):
        time_command("audit", directory)


if __name__ == "__main__":
    typer.run(run_benchmark)

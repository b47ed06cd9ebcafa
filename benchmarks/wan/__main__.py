"""Runs a simulation with real TCP over slow, lossy links, inside a network namespace of its own.

    python -m benchmarks.wan --loss-percent 2 -- python -m benchmarks.resolve --solves 0 --min-rounds 200

It needs Linux, a C compiler, `ip`, `unshare` and access to /dev/net/tun. It needs no netem qdisc.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Annotated

import typer

DIRECTORY = Path(__file__).parent
DEVICE = "wan"
# The hook's prefixes. Cubic is the default of Linux, and a namespace would inherit the machine's choice.
IP_COMMANDS = f"""
link set lo up
link set {DEVICE} txqueuelen 20000 up
route add local 10.1.0.0/16 dev lo
route add 10.2.0.0/16 dev {DEVICE} congctl cubic
"""


def run_command(
    command: list[str],
    round_trip_ms: float = 20.0,
    rate_mbit_s: Annotated[float, typer.Option("--mbit", help="Of each validator, each way.")] = 20.0,
    loss_percent: Annotated[float, typer.Option(help="Of the packets of every connection, each way.")] = 0.0,
    is_old_kernel: Annotated[
        bool, typer.Option("--old-kernel", help="Keep the 200 ms retransmission floor of Linux before 6.15.")
    ] = False,
    has_mobile_sites: Annotated[
        bool, typer.Option("--mobile-sites", help="Put each of up to 1,000 agents on a 4G link of its own.")
    ] = False,
    is_isolated: Annotated[bool, typer.Option("--isolated", hidden=True)] = False,
):
    """Exit with the code of COMMAND."""
    if not is_isolated:
        user_options = ["--map-root-user"] if os.geteuid() else []
        os.execvp(
            "unshare",
            ["unshare", "--net", *user_options, sys.executable, __file__, "--isolated", *sys.argv[1:]],
        )
    settings = [str(round(value)) for value in (500 * round_trip_ms, 1e3 * rate_mbit_s, 1e4 * loss_percent)]
    with tempfile.TemporaryDirectory(prefix="gridquorum-") as directory:
        program = Path(directory, "router")
        subprocess.run(["cc", "-O2", "-pthread", "-o", program, DIRECTORY / "router.c"], check=True)
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        with subprocess.Popen([program, DEVICE, *settings], **pipes) as router:
            if not router.stdout.readline():
                raise typer.Exit(router.wait())
            subprocess.run(["ip", "-batch", "-"], input=IP_COMMANDS, text=True, check=True)
            paths = filter(None, [str(DIRECTORY / "hook"), os.environ.get("PYTHONPATH")])
            variables = {"PYTHONPATH": os.pathsep.join(paths), "WAN_OLD_KERNEL": "1" * is_old_kernel}
            variables["WAN_MOBILE_SITES"] = "1" * has_mobile_sites
            code = subprocess.call(command, env=os.environ | variables)
            print(router.communicate()[0], end="")
    raise typer.Exit(code)


if __name__ == "__main__":
    typer.run(run_command)

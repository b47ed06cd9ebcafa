"""Run it from the repository's root: python -m benchmarks.timeline --help"""

from gridquorum.config.process_settings import prepare_environment

prepare_environment()

import socket  # noqa: E402
import subprocess  # noqa: E402
import sys  # noqa: E402
import tempfile  # noqa: E402
from pathlib import Path  # noqa: E402

import typer  # noqa: E402

from benchmarks.timeline.hooks import Hooks  # noqa: E402
from benchmarks.timeline.report import collect_samples, describe_rounds, format_table  # noqa: E402
from gridquorum.cli.main import app as product_app  # noqa: E402

PASS_THROUGH = {"allow_extra_args": True, "ignore_unknown_options": True}

app = typer.Typer(add_completion=False)


@app.command("worker", context_settings=PASS_THROUGH)
def run_worker(context: typer.Context, trace_directory: Path, role: str = typer.Option()):
    """Run `gridquorum worker` with the other options, and write a trace of each of its processes."""
    trace_directory.mkdir(parents=True, exist_ok=True)
    hooks = Hooks(trace_directory)
    (hooks.trace_validator if role == "validator" else hooks.trace_sites)()
    product_app(["worker", "--role", role, *context.args])


@app.command("report")
def print_report(trace_directory: Path, first_solve: int = 2):
    """Print the table for all traces below the directory. By default it leaves out the cold solve."""
    samples = collect_samples(sorted(trace_directory.rglob("*.trace")), first_solve)
    if not samples:
        raise typer.BadParameter(f"{trace_directory} has no trace of solve {first_solve} or a later one")
    print(format_table(samples), describe_rounds(samples), sep="\n\n")


@app.command("run", context_settings=PASS_THROUGH)
def run_locally(context: typer.Context, first_solve: int = 2):
    """Run benchmarks.resolve with the other options on this machine, and print the table."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    with tempfile.TemporaryDirectory(prefix="gridquorum-") as directory:
        command = [sys.executable, "-m", "benchmarks.timeline", "worker", directory, "--launcher", address]
        command += ["--advertise", "127.0.0.1", "--first-port", "0"]
        workers = [
            subprocess.Popen([*command, "--role", role, "--data-directory", f"{directory}/{role}"])
            for role in ("validator", "sites")
        ]
        hosts = ["--listen", address, "--validator-hosts", "1", "--site-hosts", "1"]
        status = subprocess.call([sys.executable, "-m", "benchmarks.resolve", *hosts, *context.args])
        for worker in workers:
            worker.kill()
            worker.wait()
        print_report(Path(directory), first_solve)
    raise typer.Exit(status)


if __name__ == "__main__":
    app()

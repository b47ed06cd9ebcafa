"""`gridquorum serve`: the read API, metrics and dashboard."""

import sys
from functools import lru_cache
from pathlib import Path
from typing import TYPE_CHECKING, Annotated
from urllib.parse import quote

import typer

from gridquorum.cli.district import (
    DistrictPath,
    Fingerprint,
    KeyPath,
    ReplicaAddress,
    SiteId,
    create_reader,
    load_credentials,
    read_members,
)
from gridquorum.cli.services import LogFormat, LogFormatOption, run_service
from gridquorum.protocol.errors import InputError

if TYPE_CHECKING:
    from gridquorum.gateway.follower import Follower
    from gridquorum.gateway.server import Binding

DEFAULT_PORT = 8470


def run_serve(
    district_path: DistrictPath,
    key_path: KeyPath = None,
    site_id: SiteId = None,
    host: Annotated[str, typer.Option(help="Any address but loopback needs --certificate.")] = "127.0.0.1",
    port: Annotated[int, typer.Option(min=0, max=65_535, help="0 for any free port.")] = DEFAULT_PORT,
    token_path: Annotated[
        Path | None,
        typer.Option("--token-file", help="Generated if missing. By default gateway.token, by DISTRICT."),
    ] = None,
    certificate_path: Annotated[Path | None, typer.Option("--certificate", help="For TLS, as PEM.")] = None,
    private_key_path: Annotated[Path | None, typer.Option("--private-key", help="The certificate's.")] = None,
    fingerprint: Fingerprint = None,
    replica: ReplicaAddress = None,
    log_format: LogFormatOption = LogFormat.TEXT,
) -> None:
    """Serve the read API, Prometheus metrics and the dashboard, with what one member's key may read."""
    from gridquorum.config.secret_files import ensure_token
    from gridquorum.gateway.server import TOKEN_FILE_NAME, Binding, run_gateway
    from gridquorum.health.certificate import ServerCertificate
    from gridquorum.network.addresses import is_loopback

    if (certificate_path is None) != (private_key_path is None):
        raise InputError("--certificate and --private-key must be given together")
    if certificate_path is None and not is_loopback(host):
        raise InputError(f"--host {host} is not loopback, so the token needs TLS; give --certificate")
    certificate = None
    if certificate_path and private_key_path:
        certificate = ServerCertificate(certificate_path, private_key_path)
    follower = create_follower(district_path, fingerprint, key_path, site_id, replica)
    directory = district_path if district_path.is_dir() else district_path.parent
    token_path = token_path or directory / TOKEN_FILE_NAME
    token = ensure_token(token_path)

    def print_url(binding: Binding) -> None:
        # Only a terminal gets the token, so that it stays out of logs.
        url = get_dashboard_url(binding, token) if sys.stdout.isatty() else binding.url
        typer.echo(f"Dashboard: {url}\nToken: in {token_path}")

    run_service(run_gateway(follower, token, Binding(host, port, certificate), print_url), log_format)


def create_follower(
    district_path: Path,
    fingerprint: str | None,
    key_path: Path | None,
    site_id: str | None,
    replica: str | None = None,
) -> "Follower":
    from gridquorum.config.genesis_file import format_fingerprint
    from gridquorum.gateway.follower import Follower
    from gridquorum.gateway.replay import Recording
    from gridquorum.health.problems import Problem, ProblemCode
    from gridquorum.simulation.launcher.output import REPORT_FILE_NAME, has_launcher_ended
    from gridquorum.simulation.run_audit import load_run

    credentials = load_credentials(district_path, fingerprint, key_path, site_id)
    reader = create_reader(district_path, credentials, replica)
    # A founder's gateway starts while no validator is up.
    if credentials.key.public_key not in reader.members.client_keys:
        reader.members = read_members(district_path, credentials)

    @lru_cache(1)
    def load_recording(report_time_ns: int) -> Recording:
        report = load_run(district_path, format_fingerprint(credentials.genesis.fingerprint)).report
        halt_message = report.halt.message if report.halt else None
        return Recording(create_reader(district_path, credentials), report.events, halt_message)

    def find_recording() -> Recording | None:
        try:
            return load_recording((district_path / REPORT_FILE_NAME).stat().st_mtime_ns)
        except (OSError, InputError):  # No report of this district is complete, or the ledger is elsewhere.
            return None

    def diagnose_launcher() -> list[Problem]:
        # A copy of the directory has no launcher either, but its validators may answer.
        is_silent = follower.is_live and not any(item.report for item in follower.health.validators)
        is_stopped = is_silent and has_launcher_ended(district_path) and find_recording() is None
        return [Problem.from_code(ProblemCode.SIMULATION_STOPPED)] if is_stopped else []

    follower = Follower(credentials, reader, find_recording)
    follower.problem_sources.append(diagnose_launcher)
    return follower


def get_dashboard_url(binding: "Binding", token: str) -> str:
    """A browser never sends the fragment."""
    return f"{binding.url}#token={quote(token, safe='')}"

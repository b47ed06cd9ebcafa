"""`gridquorum audit market`."""

import sys

import typer

from gridquorum.cli.district import (
    DistrictPath,
    Fingerprint,
    KeyPath,
    create_reader,
    load_credentials,
    read_members,
    run_reads,
)
from gridquorum.cli.progress_bar import show_progress
from gridquorum.cli.times import PeriodEnd, PeriodStart, parse_period
from gridquorum.config.csv_files import write_csv
from gridquorum.protocol.errors import InputError


def run_market_audit(
    district_path: DistrictPath,
    key_path: KeyPath = None,
    start: PeriodStart = None,
    end: PeriodEnd = None,
    fingerprint: Fingerprint = None,
) -> None:
    """Print as CSV the pivotal suppliers with their marginal costs, and the deratings at scarce prices."""
    from gridquorum.audit.market_power import report
    from gridquorum.protocol.access import may_read_blocks

    period, credentials = parse_period(start, end), load_credentials(district_path, fingerprint, key_path)
    if not may_read_blocks(credentials.key.public_key, read_members(district_path, credentials)):
        raise InputError(
            "the grid connection's tariffs are in blocks, which need an auditor's or a validator's --key"
        )
    reader = create_reader(district_path, credentials)
    with show_progress("Reading") as on_progress:
        members, observations = run_reads(reader, report.read_observations(reader, period, on_progress))
    write_csv(sys.stdout, [report.COLUMN_NAMES, *(report.format_row(members, item) for item in observations)])
    typer.echo("\n".join(report.summarize_suppliers(members, observations)), err=True)

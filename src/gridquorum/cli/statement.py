"""`gridquorum statement`."""

import sys
from typing import TYPE_CHECKING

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
    run_reads,
)
from gridquorum.cli.progress_bar import show_progress
from gridquorum.cli.times import PeriodEnd, PeriodStart, parse_period
from gridquorum.config.csv_files import write_csv
from gridquorum.protocol.errors import InputError, ServiceError

if TYPE_CHECKING:
    from gridquorum.config.client_config import Credentials
    from gridquorum.protocol.members import Members


def run_statement(
    district_path: DistrictPath,
    key_path: KeyPath = None,
    site_id: SiteId = None,
    start: PeriodStart = None,
    end: PeriodEnd = None,
    fingerprint: Fingerprint = None,
    replica: ReplicaAddress = None,
) -> None:
    """Print a site's bill as CSV, recomputed from verified data, and its flags. Exit 1 on a difference."""
    from gridquorum.audit.statement.flags import describe_flag
    from gridquorum.audit.statement.summary import summarize_statement
    from gridquorum.audit.statement.table import COLUMN_NAMES, read_statement

    period = parse_period(start, end)
    credentials = load_credentials(district_path, fingerprint, key_path, site_id)
    members = read_members(district_path, credentials)
    site = identify_site(members, credentials, site_id)
    reader = create_reader(district_path, credentials, replica)
    reader.members = members
    with show_progress("Reading") as on_progress:
        records, statement = run_reads(reader, read_statement(reader, members, site, period, on_progress))
    write_csv(
        sys.stdout, [COLUMN_NAMES, *([row.get(name) for name in COLUMN_NAMES] for row in statement.rows)]
    )
    lines = summarize_statement(members, site, records, statement)
    typer.echo("\n".join([*lines, *(f"Flag: {describe_flag(flag)}" for flag in records.flags)]), err=True)
    if statement.differing_row_count:
        raise ServiceError(f"{statement.differing_row_count:,} rows differ from their recomputed values")


def identify_site(members: "Members", credentials: "Credentials", site_id: str | None) -> int:
    from gridquorum.protocol.access import find_own_site

    site = find_own_site(credentials.key.public_key, members)
    if site is None:
        raise InputError("a site's bills need its owner or bidding key as --key or, for a run, --site")
    if site_id not in (None, members.sites[site].site_id):
        raise InputError(f"--key belongs to site {members.sites[site].site_id!r}, not to --site {site_id!r}")
    return site

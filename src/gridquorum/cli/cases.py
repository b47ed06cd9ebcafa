"""`gridquorum dispute` and `gridquorum ruling`."""

from pathlib import Path
from typing import Annotated, Final, Literal

import typer

from gridquorum.cli.amounts import parse_amount_micros
from gridquorum.cli.district import DistrictPath, Fingerprint, find_site, load_credentials, read_members
from gridquorum.cli.submission import submit_payload
from gridquorum.cli.times import get_time_ms
from gridquorum.protocol.errors import InputError

MAX_PENALTY_MICROS: Final = 10**18
_CAUSE_BY_REASON: Final = {
    "UNKNOWN_CASE": "no open case has this number",
    "WRONG_KEY": "a dispute needs the flagged party's owner key, and a ruling a validator's owner key",
    "REPLAY": "the case already has another dispute of this key, or another process signs with it",
    "OUT_OF_BOUNDS": "--liable-site is neither the flagged site nor on the flagged feeder",
}

OwnerKeyPath = Annotated[Path, typer.Option("--key", help="The owner's key file.")]
CaseNumber = Annotated[int, typer.Option("--case", min=1, help="As `gridquorum statement` shows it.")]


def run_dispute(
    district_path: DistrictPath,
    key_path: OwnerKeyPath,
    case: CaseNumber,
    statement: Annotated[str, typer.Option(help="The objection, in up to 1,000 characters.")],
    fingerprint: Fingerprint = None,
) -> None:
    """File the signed objection of a flagged site or feeder, or of a suspect. Each may file one."""
    from gridquorum.protocol.cases import Dispute

    credentials = load_credentials(district_path, fingerprint, key_path)
    header = submit_payload(
        district_path, credentials, Dispute(case, statement, get_time_ms()), _CAUSE_BY_REASON
    ).header
    typer.echo(f"The dispute of case {case} is saved at height {header.context.height}")


def run_ruling(
    district_path: DistrictPath,
    key_path: OwnerKeyPath,
    case: CaseNumber,
    verdict: Annotated[Literal["dismissed", "site-liable", "check-meter-false"], typer.Option()],
    liable_site_id: Annotated[str | None, typer.Option("--liable-site", help="The site at fault.")] = None,
    penalty: Annotated[str, typer.Option(help="With --liable-site: an amount in the currency.")] = "0",
    fingerprint: Fingerprint = None,
) -> None:
    """Sign a validator owner's vote on a case. A quorum of equal votes closes it."""
    from gridquorum.market.settlement.penalties import MIN_PENALTIES_PER_DEPOSIT
    from gridquorum.market.topology.topology import Topology
    from gridquorum.protocol.cases import Ruling, Verdict

    credentials = load_credentials(district_path, fingerprint, key_path)
    digit_count = credentials.genesis.parameters.account_unit.digit_count
    penalty_micros = parse_amount_micros("--penalty", penalty, digit_count, MAX_PENALTY_MICROS)
    if verdict == "site-liable" and liable_site_id is None:
        raise InputError("--verdict site-liable needs --liable-site")
    if verdict == "dismissed" and liable_site_id is not None:
        raise InputError("--verdict dismissed excludes --liable-site")
    if penalty_micros and liable_site_id is None:
        raise InputError("--penalty needs --liable-site")
    site = None
    if liable_site_id is not None:
        members = read_members(district_path, credentials)
        site = find_site(members.sites, liable_site_id)
        max_micros = Topology(members, quorum=1).required_deposits_micros[site]
        min_micros = max_micros // MIN_PENALTIES_PER_DEPOSIT
        if not min_micros <= penalty_micros <= max_micros:
            limits = map(credentials.genesis.parameters.account_unit.format_micros, (min_micros, max_micros))
            typer.echo(f"This site's penalty is limited to {' to '.join(limits)}; the nearer limit applies")
    # The clock orders one owner's votes, so that the latest counts.
    sequence = get_time_ms()
    ruling = Ruling(sequence, case, Verdict[verdict.upper().replace("-", "_")], site, penalty_micros)
    header = submit_payload(district_path, credentials, ruling, _CAUSE_BY_REASON).header
    status = "is closed" if case in header.outcome.closed_cases else "awaits a quorum of equal votes"
    typer.echo(f"The vote is saved at height {header.context.height}; case {case} {status}")

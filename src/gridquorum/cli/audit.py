"""`gridquorum audit`."""

import time
from collections import defaultdict
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gridquorum.cli.district import Fingerprint
from gridquorum.cli.progress_bar import show_progress
from gridquorum.cli.services import FAILURE_EXIT_CODE
from gridquorum.config.process_settings import count_cores
from gridquorum.protocol.errors import InputError

if TYPE_CHECKING:
    from gridquorum.audit.ledger import AuditResult


def run_audit(
    directory: Annotated[
        Path, typer.Argument(help="A finished simulation's output or, with --genesis, a validator's data.")
    ],
    genesis_path: Annotated[Path | None, typer.Option("--genesis", help="The genesis file.")] = None,
    fingerprint: Fingerprint = None,
    min_height: Annotated[int | None, typer.Option(min=0, help="A height that the copy must reach.")] = None,
    reference_paths: Annotated[
        list[Path] | None,
        typer.Option(
            "--compare", help="Another validator's data, or a proof file, that the copy must reach."
        ),
    ] = None,
    from_height: Annotated[
        int, typer.Option(min=1, help="Start at the last snapshot below it, after an earlier audit.")
    ] = 1,
    earlier_directories: Annotated[
        list[Path] | None,
        typer.Option(
            "--earlier-release",
            help="Its virtual environment, to execute its heights. One per release.",
        ),
    ] = None,
    job_count: Annotated[int | None, typer.Option("--jobs", min=1, help="By default one per core.")] = None,
) -> None:
    """Check every signature and certificate, and recompute every result. Exit 0 only if all are right."""
    from gridquorum.audit.data_directory import audit_data_directory, load_reference
    from gridquorum.audit.ledger import Reference
    from gridquorum.config.genesis_file import GENESIS_FILE_NAME, format_fingerprint, read_genesis_file
    from gridquorum.config.installation import inspect_earlier_installation

    start_s = time.monotonic()
    job_count = job_count or count_cores()
    references = [] if min_height is None else [Reference("--min-height", min_height)]
    earlier = [inspect_earlier_installation(path) for path in earlier_directories or ()]
    with show_progress("Auditing") as on_progress:
        if genesis_path is None:
            from gridquorum.simulation.run_audit import audit_run

            if references or reference_paths or from_height > 1:
                raise InputError("--min-height, --compare and --from-height need --genesis")
            if not (directory / GENESIS_FILE_NAME).exists():
                raise InputError(
                    f"{directory}: has no {GENESIS_FILE_NAME}, so it is not a simulation's output; "
                    "a validator's data directory needs --genesis and --fingerprint"
                )
            result = audit_run(directory, fingerprint, job_count, on_progress, earlier)
        elif fingerprint is None:
            raise InputError("--genesis needs --fingerprint, from a source other than the audited validator")
        else:
            genesis = read_genesis_file(genesis_path, fingerprint)
            references += [load_reference(genesis, path) for path in reference_paths or ()]
            result = audit_data_directory(
                genesis, directory, references, job_count, on_progress, from_height, earlier
            )
    typer.echo(
        f"District {result.genesis.name!r}, fingerprint {format_fingerprint(result.genesis.fingerprint)}"
    )
    _print_evidence(result)
    if fault := result.findings.get_first_fault():
        position = "" if fault.height is None else f" first bad height {fault.height}:"
        typer.echo(f"{fault.kind.upper()}:{position} {fault.source}: {fault.cause}")
        raise typer.Exit(FAILURE_EXIT_CODE)
    if genesis_path is not None and not references:
        typer.echo(
            "Later blocks may exist: only --compare or --min-height can show that the copy is current."
        )
    _print_summary(result, time.monotonic() - start_s)


def _print_evidence(result: "AuditResult") -> None:
    from gridquorum.audit.attribution import describe_attribution

    for attribution in result.findings.gain_fits.list_attributions():
        typer.echo(describe_attribution(attribution))
    genesis, by_party = result.genesis, defaultdict(list)
    site_ids = {card.bidding_key: card.site_id for card in genesis.sites}
    for bid in result.findings.unsigned_bids:
        by_party[bid.public_key, bid.relay].append(bid)
    for (key, relay), bids in by_party.items():
        signer = f"site {site_ids[key]!r}" if key in site_ids else f"key {key.hex()}"
        typer.echo(
            f"Evidence against {signer} and relay {relay}: {len(bids):,} bids with invalid signatures passed "
            f"as authentic; the first is entry {bids[0].entry_index} at height {bids[0].height}"
        )


def _print_summary(result: "AuditResult", elapsed_s: float) -> None:
    from gridquorum.config.times import format_time
    from gridquorum.protocol.rules import describe_rules

    if result.tip is None:
        typer.echo("OK: the ledger is empty")
        return
    context, findings = result.tip.context, result.findings
    counts = {**findings.counts, "flags": len(findings.flags)}
    typer.echo("Checked " + ", ".join(f"{count:,} {name}" for name, count in counts.items()))
    for height in sorted(findings.recovery_heights):
        typer.echo(f"Height {height} is a recovery, which has discarded any block finalized from there on")
    for version, heights in result.unexecuted_heights.items():
        typer.echo(
            f"Heights {heights[0]} to {heights[-1]}: signatures, proofs and stored amounts hold. Executing "
            f"them and their migration again needs {describe_rules(version)}; see --earlier-release"
        )
    start = "" if result.first_height == 1 else f" from height {result.first_height}"
    typer.echo(
        f"OK: whole and right{start} up to height {context.height} ({format_time(context.time_ms)}), "
        f"state root {result.tip.state_root.hex()}; {elapsed_s:.1f} s"
    )

"""Audits a finished simulation: every honest validator's copy, the report, and the schedule files."""

import csv
import datetime
from collections.abc import Sequence
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec

from gridquorum.audit.findings import Fault, FaultError, FaultKind, Findings
from gridquorum.audit.ledger import AuditResult, ProgressCallback, Reference, audit_ledger, check_reach
from gridquorum.audit.ledger_copy import LedgerCopy
from gridquorum.audit.tasks import Monitor, Task
from gridquorum.client import Schedule
from gridquorum.config.genesis_file import GENESIS_FILE_NAME, read_genesis_file
from gridquorum.config.installation import Installation
from gridquorum.protocol.errors import DecodeError, InputError
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.units import HORIZON, INTERVAL_MS
from gridquorum.simulation.launcher import output
from gridquorum.simulation.report import Report, SolveReport, is_sampled


class Run(NamedTuple):
    genesis: Genesis
    report: Report
    # The data directories of the validators that ended the run honest and running.
    directories: dict[int, Path]


def load_run(directory: Path, fingerprint: str | None = None) -> Run:
    genesis = read_genesis_file(directory / GENESIS_FILE_NAME, fingerprint)
    path = directory / output.REPORT_FILE_NAME
    try:
        report = msgspec.json.decode(path.read_bytes(), type=Report)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}; the run has not finished") from error
    except (msgspec.MsgspecError, UnicodeDecodeError) as error:
        raise InputError(f"{path}: {error}") from error
    parent = directory / output.VALIDATORS
    if not parent.is_dir():
        raise InputError(f"{parent}: not found; the ledger of a run on several machines is on its workers")
    directories = {item.index: parent / f"validator-{item.index:02}" for item in report.validators}
    if not directories:
        raise InputError(f"{path}: no validator was running at the end of the run")
    return Run(genesis, report, directories)


def audit_run(
    directory: Path,
    fingerprint: str | None,
    job_count: int,
    on_progress: ProgressCallback = lambda _: None,
    earlier: Sequence[Installation] = (),
) -> AuditResult:
    genesis, report, directories = load_run(directory, fingerprint)
    source = str(directory / output.REPORT_FILE_NAME)
    try:
        copies = [LedgerCopy(path, genesis.fingerprint) for path in directories.values()]
    except FaultError as error:
        return AuditResult(genesis, Findings([error.fault]))
    copies.sort(key=lambda copy: -copy.height)
    reference = Reference(source, max(validator.height for validator in report.validators))
    tasks: list[Task] = [partial(_check_reported_tips, copies[0], report, source)]
    tasks += [partial(_check_copy_reach, copy, reference) for copy in copies[1:]]
    tasks += [
        partial(_check_schedule_files, directory, genesis, copies[0], solve)
        for solve in report.solves
        if solve.outcome == "published" and 0 < solve.height <= copies[0].height
        if is_sampled(solve.solve, max(report.sample_spacing, 1))
    ]
    result = audit_ledger(genesis, copies, [reference], job_count, on_progress, tasks, earlier=earlier)
    if not result.findings.faults:
        result.findings.faults += _compare_report(genesis, report, result.findings, source)
    return result


def _check_copy_reach(copy: LedgerCopy, reference: Reference, monitor: Monitor, findings: Findings) -> None:
    check_reach(copy, reference)


def _check_reported_tips(
    copy: LedgerCopy, report: Report, source: str, monitor: Monitor, findings: Findings
) -> None:
    for validator in report.validators:
        if 0 < validator.height <= copy.height:
            header = copy.read_block(validator.height).block.header
            if (validator.block_hash, validator.state_root) != (header.digest.hex(), header.state_root.hex()):
                cause = f"validator {validator.index}'s `block_hash` or `state_root` is not that of {copy}"
                findings.faults.append(Fault(FaultKind.INVALID, None, source, cause))


def _check_schedule_files(
    directory: Path, genesis: Genesis, copy: LedgerCopy, solve: SolveReport, _: Monitor, findings: Findings
) -> None:
    """A wrong file is no fault of a block, so it has no height."""
    paths = {kind: output.get_solve_path(directory, kind, solve.solve) for kind in output.TABLE_KINDS}
    documents = copy.read_block(solve.height).documents
    tables = {kind: _read_table(path) for kind, path in paths.items()}
    try:
        schedule = Schedule.decode(documents[0])
        site_ids = [card.site_id for card in genesis.sites]
        starts = _get_starts(tables[output.PRICES], schedule.summary.first_interval, paths[output.PRICES])
        expected_tables = output.create_schedule_tables(
            schedule, site_ids, starts, genesis.parameters.account_unit
        )
    except (IndexError, DecodeError) as error:
        cause = f"the block of height {solve.height} holds no valid schedule"
        raise FaultError(FaultKind.INVALID, None, paths[output.SCHEDULES], cause) from error
    for kind, expected_table in expected_tables.items():
        expected_rows = list(map(list, expected_table))
        if (rows := tables[kind]) != expected_rows:
            pairs = enumerate(zip([*rows, None], [*expected_rows, None], strict=False), 1)
            line = next(number for number, (row, expected_row) in pairs if row != expected_row)
            cause = f"line {line} differs from the schedule at height {solve.height}"
            raise FaultError(FaultKind.INVALID, None, paths[kind], cause)


def _read_table(path: Path) -> list[list[str]]:
    try:
        with path.open(encoding="utf-8", newline="") as file:
            return list(csv.reader(file))
    except (OSError, UnicodeDecodeError, csv.Error) as error:
        raise FaultError(FaultKind.DAMAGED, None, path, f"the file is unreadable: {error}") from error


def _get_starts(price_rows: list[list[str]], first_interval: int, path: Path) -> list[str]:
    """The ledger has no time zone, so accept any offset that gives the right instant."""
    starts = [row[0] if row else "" for row in price_rows[1:]]
    try:
        times_ms = [datetime.datetime.fromisoformat(start).timestamp() * 1000 for start in starts]
    except ValueError:
        times_ms = []
    if times_ms != [(first_interval + column) * INTERVAL_MS for column in range(HORIZON)]:
        raise FaultError(FaultKind.INVALID, None, path, "`interval_start` is not the schedule's intervals")
    return starts


def _compare_report(genesis: Genesis, report: Report, findings: Findings, source: str) -> list[Fault]:
    """The ledger may go on after the report's last solve."""
    last_height = max((solve.height for solve in report.solves), default=0)
    replayed_solves = [
        (end.solve, height, "failed" if end.failure else "published", end.round_count, end.submission_count)
        for height, end in findings.solve_ends
        if height <= last_height
    ]
    solves = [(s.solve, s.height, s.outcome, s.round_count, s.submission_count) for s in report.solves]
    replayed_flags = [
        (None if flag.site is None else genesis.sites[flag.site].site_id, flag.rule, height)
        for height, flag in findings.flags
    ]
    flags = [(flag.site_id, flag.rule, flag.height) for flag in report.flags]
    early_flags = {flag for flag in replayed_flags if flag[2] <= last_height}
    are_equal = {
        "solves": solves == replayed_solves,
        "flags": early_flags <= set(flags) <= set(replayed_flags),
    }
    return [
        Fault(FaultKind.INVALID, None, source, f"`{name}` differs from the replayed ledger")
        for name, is_equal in are_equal.items()
        if not is_equal
    ]

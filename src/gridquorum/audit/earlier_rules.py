"""Checks the blocks of earlier releases. Only their own release can execute them again."""

from bisect import bisect_left
from collections.abc import Mapping
from contextlib import closing
from itertools import pairwise

import numpy as np

from gridquorum import market
from gridquorum.audit.findings import FaultError, FaultKind, Findings
from gridquorum.audit.ledger_copy import LedgerCopy, Snapshot
from gridquorum.audit.replay import restore_snapshot
from gridquorum.audit.tasks import Monitor
from gridquorum.config.installation import Installation
from gridquorum.protocol.bills import Bill, BillsSummary
from gridquorum.protocol.blocks import Block, FinalizedBlock, Header
from gridquorum.protocol.encoding import decode, decode_power_vector
from gridquorum.protocol.errors import DecodeError, InputError, SafetyError
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.members import Members
from gridquorum.protocol.outcome import DocumentKind, ScheduleRow, ScheduleSummary
from gridquorum.protocol.rules import RULES_VERSION, describe_rules
from gridquorum.validator.execution import reexecute_block
from gridquorum.validator.upgrades.earlier_release import EarlierRelease


def list_rules_heights(copy: LedgerCopy) -> dict[int, range]:
    """Return the heights by rules version. Raises InputError if one is later than this release's."""

    def read_version(height: int) -> int:
        """Take that of the next readable block. The audit of a height reports its damage."""
        return copy.read_next_field(height, lambda header: header.rules_version, RULES_VERSION)

    heights = range(1, copy.height + 1)
    starts = [1 + bisect_left(heights, version, key=read_version) for version in range(1, RULES_VERSION + 2)]
    # Versions only rise, so a later one below the last header is damage, which that height's audit reports.
    if read_version(copy.height) > RULES_VERSION:
        raise InputError(
            f"{copy}: heights from {starts[-1]} on need {describe_rules(read_version(starts[-1]))}"
        )
    spans = enumerate(pairwise([*starts[:-1], copy.height + 1]), 1)
    return {version: range(start, stop) for version, (start, stop) in spans if start < stop}


def check_stored_results(
    genesis: Genesis, copy: LedgerCopy, heights: range, monitor: Monitor, findings: Findings
) -> None:
    """Check what holds under any rules: schedules balance, bills continue, and their payments sum to zero."""
    for height in monitor.iterate_heights(heights):
        stored = copy.read_block(height)
        try:
            outcome = stored.block.header.outcome
            for kind, leaves in zip(outcome.document_kinds, stored.documents, strict=True):
                if kind == DocumentKind.SCHEDULE and not _is_balanced(genesis, copy, stored, leaves):
                    raise FaultError(FaultKind.INVALID, height, copy, "the schedule does not balance")
                if kind == DocumentKind.BILLS and (cause := _find_bills_error(copy, height, leaves)):
                    raise FaultError(FaultKind.INVALID, height, copy, cause)
        except (DecodeError, ValueError, IndexError) as error:
            raise FaultError(FaultKind.INVALID, height, copy, f"a result is malformed: {error}") from error
        findings.record_outcome(height, outcome)


def replay_earlier_heights(
    genesis: Genesis,
    copy: LedgerCopy,
    installations: Mapping[int, Installation],
    rules_version: int,
    start: Snapshot | None,
    heights: range,
    monitor: Monitor,
    findings: Findings,
) -> None:
    """Execute `heights` in their own release, and then the next block, which repeats the migration."""
    with closing(EarlierRelease(installations[rules_version], genesis)) as earlier:
        state_bytes = b""
        if start is not None:
            restore_snapshot(genesis, copy, start)
            state_bytes = copy.read_state(start) or b""
            earlier.add_snapshot(copy.read_block(start.height).block.header, state_bytes)
        for height in heights:
            block = copy.read_block(height).block
            if not earlier.can_execute(block.header):
                raise FaultError(FaultKind.INVALID, height, copy, "the header does not name its parent")
            try:
                earlier.execute_block(block, height - 1)
            except SafetyError as error:
                raise FaultError(FaultKind.INVALID, height, copy, str(error)) from error
        if heights.stop > copy.height:
            return
        last, first = (copy.read_block(height).block for height in (heights.stop - 1, heights.stop))
        state_bytes = earlier.export_result(last.header)[0] if heights else state_bytes
    try:
        _repeat_migration(genesis, installations, last.header, state_bytes, first)
    except SafetyError as error:
        raise FaultError(
            FaultKind.INVALID, heights.stop, copy, "the migration gives another result"
        ) from error


def _repeat_migration(
    genesis: Genesis,
    installations: Mapping[int, Installation],
    last: Header,
    state_bytes: bytes,
    first: Block,
) -> None:
    """Raises SafetyError on another result. Without its release, `first` is among the unexecuted heights."""
    if (version := first.header.rules_version) == RULES_VERSION:
        state = market.migrate_state(genesis, last.rules_version, state_bytes, last.state_root)
        if reexecute_block(state, first).header != first.header:
            raise SafetyError(
                f"the result at height {first.header.context.height} differs from the signed one"
            )
    elif version in installations:
        with closing(EarlierRelease(installations[version], genesis)) as later:
            later.execute_migration(last, state_bytes, first)


def _is_balanced(
    genesis: Genesis, copy: LedgerCopy, stored: FinalizedBlock, leaves: tuple[bytes, ...]
) -> bool:
    reference = stored.block.header.outcome.roster
    members = Members.decode(genesis, copy.read_block(reference.height).documents[-1] if reference else ())
    imbalance_w = -decode_power_vector(decode(leaves[0], ScheduleSummary).shift_w)
    for leaf in leaves[1:]:
        imbalance_w += decode_power_vector(decode(leaf, ScheduleRow).power_w)
    return bool(np.abs(imbalance_w).max() <= members.parameters.balance_tolerance_w)


def _find_bills_error(copy: LedgerCopy, height: int, leaves: tuple[bytes, ...]) -> str | None:
    summary = decode(leaves[0], BillsSummary)
    payments_micros = summary.escrow_payment_micros + summary.balancing_payment_micros
    payments_micros += sum(summary.feeder_payments_micros)
    if payments_micros + sum(decode(leaf, Bill).total_micros for leaf in leaves[1:]):
        return "the payments do not sum to zero"
    previous = copy.read_block(height - 1).block.header.outcome.bills if height > 1 else None
    if previous and (summary.previous_height, summary.interval) != (previous.height, previous.interval + 1):
        return "the bills do not follow those of the previous interval"
    return None

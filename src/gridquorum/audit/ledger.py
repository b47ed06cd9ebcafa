"""Audits a ledger from its genesis, or from a snapshot.

A ledger that lacks its last blocks is a valid earlier ledger, so only a reference shows the truncation:
another copy, a proof or height that the auditor has, or the copy's own snapshots, archive and torn log.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Final, NamedTuple

from gridquorum.audit.authenticity import check_heights
from gridquorum.audit.earlier_rules import check_stored_results, list_rules_heights, replay_earlier_heights
from gridquorum.audit.findings import Fault, FaultError, FaultKind, Findings
from gridquorum.audit.handovers import find_epochs
from gridquorum.audit.ledger_copy import LedgerCopy, Snapshot
from gridquorum.audit.replay import replay_heights, restore_snapshot
from gridquorum.audit.tasks import Monitor, Task, run_tasks
from gridquorum.config.installation import Installation
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.encoding import Digest
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.genesis import Genesis, is_card_signed
from gridquorum.protocol.rules import RULES_VERSION
from gridquorum.protocol.shared_limit import list_signed_cards
from gridquorum.validator.execution import execute_genesis

# A task decompresses whole archive chunks, so it must span several; more tasks balance the cores better.
MIN_TASK_BLOCK_COUNT: Final = 32
MAX_TASK_BLOCK_COUNT: Final = 1024
TASKS_PER_JOB: Final = 4
# A copy can claim any height.
MAX_TASK_COUNT: Final = 4096

# Gets the share of the work that is done.
ProgressCallback = Callable[[float], None]


class Reference(NamedTuple):
    """Evidence that the ledger reaches a height."""

    source: str
    height: int
    header_digest: Digest | None = None
    # Whether `source` is another data directory.
    is_directory: bool = False


@dataclass(frozen=True)
class AuditResult:
    genesis: Genesis
    findings: Findings
    # The last header; None if the ledger is empty or has a fault.
    tip: Header | None = None
    first_height: int = 1
    # By rules version: the audited heights that were not executed again.
    unexecuted_heights: dict[int, range] = field(default_factory=dict)


def audit_ledger(
    genesis: Genesis,
    copies: Sequence[LedgerCopy],
    references: Sequence[Reference],
    job_count: int,
    on_progress: ProgressCallback = lambda _: None,
    extra_tasks: Sequence[Task] = (),
    from_height: int = 1,
    earlier: Sequence[Installation] = (),
) -> AuditResult:
    """Replay the first of `copies`, and compare the others with it. Only the first must be complete.

    The blocks up to the last snapshot below `from_height` are taken as audited. Those of an earlier
    release are executed only by its installation in `earlier`.
    """
    copy, epochs = copies[0], find_epochs(genesis, copies[0])
    if faults := _check_cards(genesis):
        return AuditResult(genesis, Findings(faults))
    # A damaged snapshot is reported below, and must not keep the blocks above it from being replayed.
    snapshots = (item for item in copy.list_snapshots() if item.height < copy.height)
    intact = {item.height: item for item in snapshots if copy.read_state(item) is not None}
    base_height = max((height for height in intact if height < from_height), default=0)
    if from_height > 1:
        _check_start(copy, base_height, sorted(intact))
    # The replays come first, since they are the longest tasks.
    tasks: list[Task] = []
    unexecuted_heights, installations = {}, {item.rules_version: item for item in earlier}
    for version, all_heights in list_rules_heights(copy).items():
        if not (heights := range(max(all_heights.start, base_height + 1), all_heights.stop)):
            continue
        start, replayed = intact.get(heights.start - 1), heights
        if heights.start == all_heights.start > 1:
            # The first block after an upgrade has its own state as a document.
            start, replayed = Snapshot(heights.start, is_archived=False, is_document=True), heights[1:]
        if version == RULES_VERSION:
            starts = [start, *(intact[height] for height in sorted(intact) if height in replayed)]
            stops = [*(item.height for item in starts[1:] if item), copy.height]
            tasks += [
                partial(replay_heights, genesis, copy, *span) for span in zip(starts, stops, strict=True)
            ]
            heights = range(heights.start, replayed.start)
        elif version in installations:
            replay = partial(replay_earlier_heights, genesis, copy, installations, version, start, replayed)
            tasks.insert(0, replay)
        else:
            unexecuted_heights[version] = heights
        tasks += [
            partial(check_stored_results, genesis, copy, part) for part in _split_heights(heights, job_count)
        ]
    heights, genesis_header = range(base_height + 1, copy.height + 1), execute_genesis(genesis).header
    tasks += [
        partial(check_heights, epochs, genesis_header, copies, part)
        for part in _split_heights(heights, job_count)
    ]
    tasks += [
        partial(_check_snapshot, genesis, item, snapshot)
        for item in copies
        for snapshot in item.list_snapshots()
        if snapshot.height >= base_height
    ]
    tasks += [partial(_check_end, copy, references), *extra_tasks]
    findings = run_tasks(
        tasks, job_count, lambda step_count: on_progress(step_count / max(2 * len(heights), 1))
    )
    findings.faults += [fault for item in copies for fault in item.list_damage()]
    is_readable = copy.height > 0 and not findings.faults
    tip = copy.read_block(copy.height).block.header if is_readable else None
    return AuditResult(genesis, findings, tip, heights.start, unexecuted_heights)


def _check_start(copy: LedgerCopy, base_height: int, snapshot_heights: Sequence[int]) -> None:
    """Raises InputError if the audit would read a segment that the operator has moved."""
    moved_height = copy.reader.history.archive.find_last_moved_height()
    if moved_height >= max(base_height, 1):
        later = [height for height in snapshot_heights if height > moved_height]
        remedy = f", or pass --from-height {later[0] + 1}" if later else ""
        raise InputError(
            f"{copy}: the last snapshot below --from-height needs blocks that were moved to other storage; "
            f"run `validator restore-segments`{remedy}"
        )


def _split_heights(heights: range, job_count: int) -> list[range]:
    count = len(heights)
    size = min(max(count // (TASKS_PER_JOB * job_count), MIN_TASK_BLOCK_COUNT), MAX_TASK_BLOCK_COUNT)
    size = max(size, count // MAX_TASK_COUNT)
    return [heights[offset : offset + size] for offset in range(0, count, size)]


def check_reach(copy: LedgerCopy, reference: Reference) -> None:
    if copy.height < reference.height:
        cause = f"the copy ends at height {copy.height}, but {reference.source} has height {reference.height}"
        raise FaultError(FaultKind.TRUNCATED, copy.height + 1, copy, cause)


def _check_cards(genesis: Genesis) -> list[Fault]:
    cards = [
        *((f"validator {card.name!r}", is_card_signed(card)) for card in genesis.validators),
        *((f"site {card.site_id!r}", is_card_signed(card)) for card in list_signed_cards(genesis.sites)),
        *((f"feeder {card.feeder!r}", is_card_signed(card)) for card in genesis.feeders),
    ]
    return [
        Fault(FaultKind.INVALID, 0, "the genesis", f"the card of {name} is not signed by its owner")
        for name, is_signed in cards
        if not is_signed
    ]


def _check_snapshot(
    genesis: Genesis, copy: LedgerCopy, snapshot: Snapshot, monitor: Monitor, findings: Findings
) -> None:
    restore_snapshot(genesis, copy, snapshot)


def _check_end(
    copy: LedgerCopy, references: Sequence[Reference], monitor: Monitor, findings: Findings
) -> None:
    for source, height, header_digest, _ in sorted(references, key=lambda reference: reference.height):
        if header_digest and 0 < height <= copy.height:  # noqa: SIM102
            if copy.read_block(height).block.header.digest != header_digest:
                raise FaultError(FaultKind.INVALID, height, copy, f"{source} has another header")
    # A commit of several blocks stores the certificate with the last.
    certified_height = copy.height
    while certified_height and copy.read_block(certified_height).certificate is None:
        certified_height -= 1
    if certified_height < copy.height:
        cause = f"the copy ends at height {copy.height}, before the certificate that covers this block"
        raise FaultError(FaultKind.TRUNCATED, certified_height + 1, copy, cause)
    for reference in (*references, Reference("its own snapshot or archive", copy.recorded_height)):
        check_reach(copy, reference)
    # A power loss can tear a record too, so a reference that the copy reaches overrules this sign.
    if copy.reader.has_torn_tail and not references:
        cause = f"the log ends inside a record, after height {copy.height}"
        raise FaultError(FaultKind.TRUNCATED, copy.height + 1, copy, cause)

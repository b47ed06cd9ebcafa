"""Recomputes every block's result: prices, requests, rejections, flags, schedules and bills."""

from gridquorum import market
from gridquorum.audit.findings import FaultError, FaultKind, Findings
from gridquorum.audit.ledger_copy import LedgerCopy, Snapshot
from gridquorum.audit.tasks import Monitor
from gridquorum.market.credit.cases import list_flags
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.errors import DecodeError, VerificationError
from gridquorum.protocol.genesis import Genesis
from gridquorum.validator.execution import reexecute_block, restore_checkpoint


def replay_heights(
    genesis: Genesis,
    copy: LedgerCopy,
    start: Snapshot | None,
    last_height: int,
    monitor: Monitor,
    findings: Findings,
) -> None:
    """Start from the genesis or a snapshot. The replay of the heights below proves that snapshot's root."""
    state = restore_snapshot(genesis, copy, start) if start else market.create_state(genesis)
    for height in monitor.iterate_heights(range(start.height + 1 if start else 1, last_height + 1)):
        block = copy.read_block(height).block
        try:
            if not block.matches_header():
                raise FaultError(FaultKind.INVALID, height, copy, "the batches do not match the header")
        except DecodeError as error:
            raise FaultError(FaultKind.INVALID, height, copy, f"an entry is malformed: {error}") from error
        if block.header.first_epoch != (epoch := state.roster.committee.epoch):
            raise FaultError(FaultKind.INVALID, height, copy, f"the block is not of epoch {epoch}")
        try:
            executed = reexecute_block(state, block)
        # An invented context or snapshot need not meet the market's preconditions.
        except Exception as error:
            raise FaultError(FaultKind.INVALID, height, copy, f"the replay fails with {error!r}") from error
        if executed.header != block.header:
            cause = f"the replay gives another {_list_differences(executed.header, block.header)}"
            raise FaultError(FaultKind.INVALID, height, copy, cause)
        _record_gains(state, executed.state, findings)
        state = executed.state
        findings.record_outcome(height, executed.header.outcome)


def restore_snapshot(genesis: Genesis, copy: LedgerCopy, snapshot: Snapshot) -> market.State:
    height, state_bytes = snapshot.height, copy.read_state(snapshot)
    if state_bytes is None:
        raise FaultError(FaultKind.DAMAGED, None, copy, f"the snapshot of height {height} fails its checksum")
    try:
        return restore_checkpoint(genesis, copy.read_block(height).block.header, state_bytes)
    except (VerificationError, DecodeError) as error:
        raise FaultError(FaultKind.INVALID, height, copy, str(error)) from error


def _record_gains(parent: market.State, state: market.State, findings: Findings) -> None:
    """A case that the interval opens is not the parent's. Its fit thus begins after the meter has changed."""
    interval, last_interval = parent.settlement.unsettled_interval, state.metering.last_interval
    if state.settlement.unsettled_interval > interval and last_interval is not None:
        cases = {
            flag.feeder: flag.case for flag in list_flags(parent.credit.cases) if flag.feeder is not None
        }
        findings.gain_fits.add_interval(parent.roster.topology, interval, *last_interval, cases)


def _list_differences(replayed: Header, stored: Header) -> str:
    names = [name for name in Header.__struct_fields__ if getattr(replayed, name) != getattr(stored, name)]
    if "outcome_bytes" in names:
        try:
            first, second = replayed.outcome, stored.outcome
        except DecodeError:
            return "`outcome_bytes`"
        names[:0] = [
            name for name in first.__struct_fields__ if getattr(first, name) != getattr(second, name)
        ]
    return ", ".join(f"`{name}`" for name in names)

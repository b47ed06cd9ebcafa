"""The sentences that accompany a statement's rows."""

from collections.abc import Iterator

from gridquorum.audit.statement.records import Records
from gridquorum.audit.statement.table import Statement
from gridquorum.config.times import format_offset_time
from gridquorum.protocol.members import Members
from gridquorum.protocol.rules import describe_rules
from gridquorum.protocol.units import INTERVAL_MS


def summarize_statement(members: Members, site: int, records: Records, statement: Statement) -> Iterator[str]:
    format_micros = members.genesis.parameters.account_unit.format_micros
    summary = (
        f"Site {members.sites[site].site_id!r} at height {records.height}: {statement.interval_count:,} "
        f"intervals, {format_micros(abs(statement.total_micros))} "
        f"to {'receive' if statement.total_micros < 0 else 'pay'}"
    )
    if bill := statement.last_bill:
        held_micros = bill.held_micros + (bill.account.blocked_micros if bill.account else 0)
        paid, held, deposit = map(format_micros, (statement.paid_micros, held_micros, bill.deposit_micros))
        summary += f", {paid} paid, {held} held, {deposit} deposited"
    yield summary
    if (interval := statement.first_provisional_interval) is not None:
        yield (
            f"The rows from {format_offset_time(interval * INTERVAL_MS)} on, with a sum of "
            f"{format_micros(statement.provisional_micros)}, are provisional until their day's final run"
        )
    if statement.partly_recomputed_count:
        yield (
            f"{statement.partly_recomputed_count:,} intervals have amounts that are proved but not "
            f"recomputed: {'; '.join(_list_causes(records))}"
        )
    if records.unreadable_flag_height:
        yield (
            f"The bills show a case whose flag may be at height {records.unreadable_flag_height} or "
            "earlier, which no validator serves; a validator's owner can run `validator restore-segments`"
        )
    yield from (f"Difference: {text}" for text in statement.inconsistencies)


def _list_causes(records: Records) -> list[str]:
    causes = []
    if records.earlier_rules_height:
        rules = describe_rules(records.earlier_rules_version)
        causes.append(f"heights up to {records.earlier_rules_height} need {rules}")
    if records.first_readable_interval > records.intervals[0].bill.interval:
        causes.append("some of their trades are in moved heights, or were the previous holder's")
    if records.has_moved_readings:
        causes.append("they depend on readings or bills in moved heights")
    return causes or ["their day has energy from before the site's join was approved"]

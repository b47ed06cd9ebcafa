"""Runs every check on a history."""

from collections import Counter, defaultdict

from tests.promises.checker import (
    accounts,
    bills,
    corrections,
    cuts,
    denials,
    drift,
    entries,
    final_days,
    final_energy,
    payout_blocks,
    peaks,
    penalties,
    penalty_amounts,
    pools,
    progress,
    reads,
    relaxations,
    schedules,
    shared_limits,
    tampering,
    wire,
)
from tests.promises.checker.ledger import Ledger
from tests.promises.checker.positions import Positions
from tests.promises.checker.signed_entries import SignedEntries
from tests.promises.checker.timeline import METER_MODES, Timeline

PROMISES = {
    "saved": "an entry with a receipt is at that position of the final ledger",
    "identical": "honest replicas serve the same bytes for a height",
    "no_invention": "clients accept only what the ledger holds",
    "balanced": "a published schedule balances within the tolerance",
    "bounded": "each row is within its site's signed bounds, and each feeder within its limits",
    "signed": "each row is its site's signed firm bid, or its last row and signed fallback",
    "capped": "on/off decisions take no price beyond about twice its relaxed, usual or traded one",
    "in_force": "only a successful solve replaces the schedule",
    "corrected": "a correction trades only its interval's rest, and removes the excess that the meters show",
    "repaid": "drift is accounted for exactly, and repaid by the shifts that were published",
    "billed": "bills follow from schedules and readings, each day is final once, and payments sum to zero",
    "admitted": "no accepted bid or reading is out of bounds, replayed or against its meter's history",
    "caught": "tampering that a site's own entries prove is flagged in time",
    "blameless": "no flag names an honest site or validator",
    "rolling": "every interval has a solve for the next 24 hours",
    "published": "a feasible solve is published or retried",
    "solve_time": "with an honest quorum, every honest site has its row within 60 s",
    "included": "no honest site is held, or left at an old bid",
    "no_fork": "no height has two finalized blocks",
    "halt": "nothing is finalized without a quorum",
    "recovery": "with an honest quorum, the next block comes within 10 s",
}
MAX_PRINTED_VIOLATION_COUNT = 5
MAX_PRINTED_VIOLATION_LENGTH = 300
_OUTCOMES = {
    wire.INFEASIBLE: "infeasible",
    wire.TIMEOUT: "timed out",
    wire.INTERRUPTED: "interrupted",
    wire.UNCONVERGED: "unconverged",
    wire.WITHDRAWN: "withdrawn",
    wire.SUPERSEDED: "superseded",
    wire.ERROR: "error",
}


class Verdict:
    def __init__(self):
        self.violations = defaultdict(list)
        # The cases that were judged for each promise, and some that show what the run exercised.
        self.counts = Counter()
        self.solves, self.stalls = [], []

    def count(self, name, amount=1):
        self.counts[name] += amount

    def fail(self, promise, text):
        self.violations[promise].append(text)

    def describe(self):
        for solve, start_ms, end_ms, faults in self.solves:
            outcome = "published" if solve.is_published else _OUTCOMES.get(solve.failure_cause, "open")
            modes = [f"{len(fault.validators)} {fault.mode}" for fault in faults if fault.validators]
            if site_count := sum(len(fault.sites) for fault in faults if not fault.validators):
                modes.append(f"{site_count} sites with events")
            size = f"{solve.round_count:4} rounds {(end_ms - start_ms) / 1000:6.2f} s"
            yield f"solve {solve.number:3} {outcome:11} {size}  {', '.join(modes)}"
        for height, start_ms, healthy_ms, end_ms in self.stalls:
            yield (
                f"stall after height {height} from Unix time {start_ms / 1000:.1f} for "
                f"{(end_ms - start_ms) / 1000:.1f} s, {(end_ms - healthy_ms) / 1000:.1f} s with a quorum"
            )
        yield ", ".join(f"{count:,} {name}" for name, count in self.counts.items() if name not in PROMISES)
        for promise, meaning in PROMISES.items():
            violations = self.violations.get(promise, [])
            result = "FAILED" if violations else "kept" if self.counts[promise] else "not tested"
            yield f"{promise:12} {result:10} {self.counts[promise]:9,} cases: {meaning}"
            for text in violations[:MAX_PRINTED_VIOLATION_COUNT]:
                yield f"    {text[:MAX_PRINTED_VIOLATION_LENGTH]}"


def check_accounts(district, ledger, signed, documents, days, timeline, verdict):
    """`documents` are the provisional bills, and `days` the final ones."""
    positions, meters = Positions(district, ledger, documents), signed.meters
    unruled_documents, unruled_days = signed.select_unruled(documents), signed.select_unruled(days)
    bills.check_waivers(ledger, documents, verdict)
    bills.check_baselines(district, ledger, documents, verdict)
    bills.check_bills(district, signed, positions, documents, timeline, verdict)
    bills.check_settlement_order(district, ledger, verdict)
    denials.check_surcharges(district, positions, documents, verdict)
    penalties.check_penalties(ledger, unruled_documents + unruled_days, verdict)
    penalties.check_fees(district, ledger, documents, verdict)
    penalties.check_withdrawn_supply(district, positions, documents + days, verdict)
    penalty_amounts.check_penalty_amounts(district, ledger, unruled_documents, verdict)
    payout_blocks.check_payout_blocks(district, ledger, signed, positions, unruled_documents, days, verdict)
    cuts.check_cuts(district, ledger, signed, documents, verdict)
    accounts.check_accounts(documents, days, verdict)

    has_false_meter = any(fault.mode in METER_MODES for fault in timeline.faults)
    final_days.check_day_order(district, ledger, meters, documents, days, verdict)
    final_days.check_final_lines(district, positions, days, verdict)
    final_energy.check_final_energy(district, meters, documents, days, has_false_meter, verdict)
    pools.check_shares(district, days, verdict)
    pools.check_rents(district, signed, positions, days, verdict)
    shared_limits.check_shared_limit(district, days, verdict)
    pools.check_feeder_gaps(district, meters, positions, unruled_days, verdict)
    peaks.check_peak_charges(district, signed, positions, days, has_false_meter, verdict)
    penalties.check_feeder_shortfalls(district, ledger, signed, days, verdict)

    drift.check_shifts(ledger, verdict)
    drift.check_accounts(ledger, positions, verdict)
    drift.check_metered_drift(district, ledger, meters, positions, documents, verdict)


def judge_history(history, outages_ms=(), create_ledger=Ledger, infeasible_intervals=()):
    """Solves may fail only in `infeasible_intervals`, which count from the district's first interval.

    A test passes `create_ledger` to plant a defect that a quorum has signed.
    """
    verdict = Verdict()
    district = wire.District(history["Start"][0].genesis)
    timeline = Timeline(district, history, outages_ms)
    ledger = create_ledger(district, history["ReadEnded"], verdict)
    if not ledger.blocks:
        verdict.fail("saved", "no validator served the ledger after the run")
        return verdict
    entries.check_receipts(history, ledger, verdict)
    entries.check_single_bids(history, ledger, verdict)
    reads.check_reads(district, history, ledger, timeline, verdict)
    reads.check_followers(history, ledger, verdict)
    schedules.check_schedule_in_force(ledger, verdict)
    signed = SignedEntries(district, ledger)
    documents = bills.collect_bills(district, history, ledger, verdict)
    schedules.check_schedules(district, ledger, signed, documents, timeline, verdict)
    days = final_days.collect_days(district, history, ledger, documents, verdict)
    check_accounts(district, ledger, signed, documents, days, timeline, verdict)
    relaxations.check_price_caps(district, ledger, signed, timeline, verdict)
    corrections.check_corrections(district, ledger, signed, timeline, verdict)
    tampering.check_accepted_bids(district, history, ledger, signed, verdict)
    tampering.check_accepted_readings(district, history, ledger, verdict)
    tampering.check_flagged_members(ledger, timeline, verdict)
    tampering.check_flagged_attacks(ledger, timeline, verdict)
    tampering.check_forged_bids(district, ledger, verdict)
    progress.check_rolls(ledger, timeline, verdict)
    progress.check_failures(
        ledger, {district.first_interval + offset for offset in infeasible_intervals}, verdict
    )
    progress.check_solves(district, history, ledger, timeline, verdict)
    progress.check_halts(history, timeline, verdict)
    progress.check_recovery(history, ledger, timeline, verdict)
    progress.check_receipt_times(history, ledger, timeline, verdict)
    return verdict

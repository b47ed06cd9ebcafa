"""With an honest quorum solves finish and entries are saved; without any quorum the ledger halts."""

import math
from bisect import bisect_right
from collections import defaultdict
from itertools import accumulate, pairwise

from tests.promises.checker import wire
from tests.promises.checker.timeline import FAULT_DELAY_MS

SOLVE_LIMIT_MS = 60_000
RECOVERY_LIMIT_MS = 10_000
# Finalize votes that were sent before a quorum was lost can complete this many blocks.
IN_FLIGHT_BLOCK_COUNT = 2
MIN_LISTED_STALL_MS = 1000


def check_solves(district, history, ledger, timeline, verdict):
    rows_by_site = defaultdict(list)
    for row in history["RowAccepted"]:
        rows_by_site[row.site].append(row)
    for solve in ledger.solves.values():
        start_ms = timeline.first_seen_ms.get(solve.deadline_height, timeline.end_ms)
        end_ms = timeline.first_seen_ms.get(solve.last_height, timeline.end_ms)
        faults = timeline.list_faults(start_ms, (start_ms + end_ms) / 2)
        if solve.is_published:
            for site in set(
                range(len(district.sites) - bool(district.shared_limit))
            ) - timeline.find_excused_sites(ledger, solve):
                times_ms = (row.time_ms for row in rows_by_site[site] if row.height >= solve.last_height)
                end_ms = max(end_ms, next(times_ms, timeline.end_ms))
        healthy_ms = timeline.get_healthy_since_ms(start_ms, end_ms)
        verdict.count("solve_time")
        verdict.solves.append((solve, start_ms, end_ms, faults))
        if end_ms - healthy_ms > SOLVE_LIMIT_MS:
            verdict.fail("solve_time", f"solve {solve.number} took {(end_ms - healthy_ms) / 1000:.1f} s")
        elif solve.failure_cause in (wire.TIMEOUT, wire.INTERRUPTED) and healthy_ms == start_ms:
            verdict.fail("solve_time", f"solve {solve.number} timed out although an honest quorum was up")


def check_failures(ledger, infeasible_intervals, verdict):
    """The history has no site's costs or devices, so the caller knows which intervals cannot balance."""
    for solve in ledger.solves.values():
        verdict.count("published", solve.last_height is not None)
        if solve.failure_cause == wire.ERROR:
            verdict.fail("published", f"solve {solve.number} failed with an error of the market")
        is_final = solve.failure_cause in (wire.INFEASIBLE, wire.UNCONVERGED) and not solve.is_retried
        if is_final and solve.failure_interval not in infeasible_intervals:
            verdict.fail(
                "published",
                f"solve {solve.number} failed without a retry in feasible interval {solve.failure_interval}",
            )


def check_rolls(ledger, timeline, verdict):
    """Each interval has a solve, which plans from the next interval on, unless an outage prevents it."""
    planned_intervals = {solve.first_interval for solve in ledger.solves.values() if not solve.is_correction}
    for solve in ledger.solves.values():
        interval = ledger.get_header(solve.deadline_height).time_ms // wire.INTERVAL_MS
        if not solve.is_correction and solve.first_interval != interval + 1:
            verdict.fail("rolling", f"solve {solve.number} does not plan from the interval after its start")
    first_height = min((solve.first_height for solve in ledger.solves.values()), default=1)
    for height in range(first_height, len(ledger.blocks)):
        first, last = (ledger.get_header(h).time_ms // wire.INTERVAL_MS for h in (height, height + 1))
        seen_ms, next_ms = (timeline.first_seen_ms.get(h, timeline.end_ms) for h in (height, height + 1))
        seen_ms = min(seen_ms, timeline.first_answered_ms.get(height, seen_ms))
        if height > 1:
            # A block that an outage has delayed keeps its time, and no clock runs slower than the wall's.
            spacing_ms = ledger.get_header(height).time_ms - ledger.get_header(height - 1).time_ms
            seen_ms = min(seen_ms, timeline.first_seen_ms.get(height - 1, seen_ms) + spacing_ms)
        if first < last and timeline.get_healthy_since_ms(seen_ms, next_ms) == seen_ms:
            verdict.count("rolling", last - first)
            if missed := set(range(first + 1, last + 1)) - planned_intervals:
                verdict.fail("rolling", f"no solve planned from the intervals {sorted(missed)}")


def check_halts(history, timeline, verdict):
    for start_ms, end_ms in timeline.halts:
        start_ms += FAULT_DELAY_MS
        if start_ms >= min(end_ms, timeline.end_ms):
            continue
        verdict.count("halt")
        heights = [
            height for height, time_ms in timeline.first_seen_ms.items() if start_ms < time_ms < end_ms
        ]
        if len(heights) > IN_FLIGHT_BLOCK_COUNT:
            verdict.fail("halt", f"heights {heights[0]} to {heights[-1]} were finalized without a quorum")
        sent = {
            record.entry_digest
            for name in ("EntrySent", "BidSigned")
            for record in history[name]
            if record.time_ms > start_ms
        }
        if any(item.time_ms < end_ms and item.entry_digest in sent for item in history["ReceiptAccepted"]):
            verdict.fail("halt", "an entry was sent and got its receipt while there was no quorum")


def check_recovery(history, ledger, timeline, verdict):
    """While a solve is open or an entry unsaved, a healed district finalizes a block within the limit."""
    receipt_times_ms = {item.entry_digest: item.time_ms for item in reversed(history["ReceiptAccepted"])}
    waits_ms = sorted(
        (receipt_times_ms.get(entry.entry_digest, math.inf), entry.time_ms) for entry in history["EntrySent"]
    )
    # For each wait, the earliest start of those that end no sooner.
    sent_times_ms = (sent_ms for _, sent_ms in reversed(waits_ms))
    earliest_sent_ms = list(accumulate(sent_times_ms, min, initial=math.inf))[::-1]
    sightings = [*timeline.first_seen_ms.items(), (None, timeline.end_ms)]
    for (height, seen_ms), (_, next_ms) in pairwise(sightings):
        header = ledger.get_header(height)
        if not (header and header.open_solve):
            seen_ms = max(seen_ms, earliest_sent_ms[bisect_right(waits_ms, (next_ms, -math.inf))])
        if seen_ms >= next_ms:
            continue
        verdict.count("recovery")
        healthy_ms = timeline.get_healthy_since_ms(seen_ms, next_ms)
        if next_ms - seen_ms >= MIN_LISTED_STALL_MS:
            verdict.stalls.append((height, seen_ms, healthy_ms, next_ms))
        if next_ms - healthy_ms > RECOVERY_LIMIT_MS:
            duration_s = (next_ms - healthy_ms) / 1000
            verdict.fail("recovery", f"no block after height {height} for {duration_s:.1f} s with a quorum")


def check_receipt_times(history, ledger, timeline, verdict):
    """A signer has one entry in flight, so an entry that is queued waits from its predecessor's receipt."""
    sent_times_ms = {entry.entry_digest: entry.time_ms for entry in reversed(history["EntrySent"])}
    waits_ms, last_receipt_times_ms = [], {}
    for receipt in history["ReceiptAccepted"]:
        if (sent_ms := sent_times_ms.pop(receipt.entry_digest, None)) is not None:
            entries = ledger.blocks[receipt.height].entries if receipt.height in ledger.blocks else []
            key = b"".join(entries[receipt.entry_index : receipt.entry_index + 1])[:32]
            waits_ms.append((max(sent_ms, last_receipt_times_ms.get(key, 0)), receipt.time_ms))
            last_receipt_times_ms[key] = receipt.time_ms
    waits_ms += [(sent_ms, timeline.end_ms) for sent_ms in sent_times_ms.values()]
    for start_ms, end_ms in waits_ms:
        if (wait_ms := end_ms - timeline.get_healthy_since_ms(start_ms, end_ms)) > SOLVE_LIMIT_MS:
            verdict.fail("recovery", f"an entry had no receipt after {wait_ms / 1000:.0f} s with a quorum")

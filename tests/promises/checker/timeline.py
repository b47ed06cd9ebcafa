"""Which faults were in force when, and when clients first knew of each height."""

import math
from collections import namedtuple
from itertools import pairwise

from tests.promises.checker import wire

UNREACHABLE_MODES = {"crash", "pause", "partition", "wipe", "rollback"}
BYZANTINE_MODES = {"equivocate", "withhold", "censor", "delay", "forge", "corrupt_tags"}
# The sites that these name are honest.
HARMLESS_SITE_MODES = {"load_step", "device_outage", "censor"}
HONEST_SITE_MODES = {*HARMLESS_SITE_MODES, "site_silent", "site_slow"}
# The sites that these name bid honestly.
METER_MODES = {"meter_scale", "meter_rollback", "meter_forge", "check_meter_scale"}
# The longest that a fault takes to reach its validators after the launcher has recorded it.
FAULT_DELAY_MS = 2000

Fault = namedtuple("Fault", "start_ms end_ms mode validators sites is_deferred")


class Timeline:
    def __init__(self, district, history, outages_ms):
        """`outages_ms` are the periods in which faults from outside the run left no quorum."""
        self._district = district
        end_times_ms = {record.event: record.time_ms for record in history["FaultEnd"]}
        self.first_seen_ms = _find_first_sightings(history)
        # By height: when a site first answered it. An outage can come between that and its finalization.
        self.first_answered_ms = {
            bid.height: bid.time_ms for bid in sorted(history["BidSigned"], reverse=True)
        }
        self.faults = []
        for time_ms, event, mode, validators, sites, is_deferred, trigger_height in history["FaultStart"]:
            start_ms = min(time_ms, self.first_seen_ms.get(trigger_height, time_ms))
            end_ms = end_times_ms.get(event, math.inf)
            self.faults.append(Fault(start_ms, end_ms, mode, set(validators), set(sites), is_deferred))
        # Without a quorum of any validators the ledger must halt; without one of honest validators it may.
        self.halts = sorted([*outages_ms, *self._find_periods(must_be_honest=False)])
        self.outages = sorted([*outages_ms, *self._find_periods(must_be_honest=True)])
        self.end_ms = max(
            record.time_ms
            for name, records in history.items()
            for record in records
            if name not in ("BillRead", "FinalBillRead") and not getattr(record, "is_final", False)
        )

    def is_honest(self, validator, start_ms, end_ms):
        faults = self.list_faults(start_ms - FAULT_DELAY_MS, end_ms)
        return not any(fault.mode in BYZANTINE_MODES and validator in fault.validators for fault in faults)

    def list_faults(self, start_ms, end_ms):
        return [fault for fault in self.faults if fault.start_ms <= end_ms and start_ms < fault.end_ms]

    def list_solve_faults(self, solve):
        """Return those in force at any time while `solve` is open."""
        heights = (solve.first_height, solve.last_height)
        return self.list_faults(*(self.first_seen_ms.get(height, self.end_ms) for height in heights))

    def find_excused_sites(self, ledger, solve):
        """Return the sites that are in quarantine, or do not bid honestly and in time, during `solve`."""
        return ledger.find_quarantined_sites(solve) | {
            site
            for fault in self.list_solve_faults(solve)
            if fault.mode not in HARMLESS_SITE_MODES | METER_MODES
            for site in fault.sites
        }

    def find_liars(self, height):
        """Return the sites and the validators that had begun to lie when `height` was first seen."""
        faults = self.list_faults(-math.inf, self.first_seen_ms.get(height, self.end_ms))
        sites = {site for fault in faults if fault.mode not in HONEST_SITE_MODES for site in fault.sites}
        return sites, {i for fault in faults if fault.mode in BYZANTINE_MODES for i in fault.validators}

    def get_healthy_since_ms(self, start_ms, end_ms):
        """Return from when, within this period, an honest quorum was connected until its end."""
        heal_times_ms = [heal_ms for outage_ms, heal_ms in self.outages if outage_ms <= end_ms]
        return min(max([start_ms, *heal_times_ms]), end_ms)

    def _find_periods(self, must_be_honest):
        times_ms = sorted({time_ms for fault in self.faults for time_ms in (fault.start_ms, fault.end_ms)})
        periods = []
        for start_ms, end_ms in pairwise(times_ms):
            if self._count_largest_group(start_ms, must_be_honest) < self._district.quorum:
                is_adjacent = periods and periods[-1][1] == start_ms
                periods.append((periods.pop()[0] if is_adjacent else start_ms, end_ms))
        return periods

    def _count_largest_group(self, time_ms, must_be_honest):
        groups = [set(range(self._district.validator_count))]
        for fault in self.list_faults(time_ms, time_ms):
            if fault.mode == "split":
                groups = [side for old in groups for side in (old & fault.validators, old - fault.validators)]
            elif must_be_honest or (fault.mode in UNREACHABLE_MODES and not fault.is_deferred):
                groups = [group - fault.validators for group in groups]
        return max(map(len, groups))


def _find_first_sightings(history):
    """Return, by height, when a client first held proof of it or of a later one."""
    sightings = [
        # An early request shows only that its block's parent is finalized.
        (record.time_ms, record.height - (name == "BidSigned" and record.round > 1))
        for name in ("HeaderAccepted", "BidSigned", "ReceiptAccepted", "RowAccepted")
        for record in history[name]
    ]
    for read in history["ReadEnded"]:
        if read.accepted_digest is not None and read.query == wire.HEADER_QUERY:
            sightings.append((read.time_ms, wire.parse_reply(read.reply).headers[0].height))
    first_seen_ms = {}
    for time_ms, height in sorted(sightings):
        first_seen_ms |= dict.fromkeys(range(len(first_seen_ms) + 1, height + 1), time_ms)
    return first_seen_ms

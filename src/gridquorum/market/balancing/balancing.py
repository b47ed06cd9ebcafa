"""The part of the market's state that follows the meters' power, and the targets that it sets."""

from typing import Final, NamedTuple

import numpy as np
from msgspec import field
from msgspec.structs import replace

from gridquorum.market.balancing import drift as drift_rules
from gridquorum.market.balancing.drift import Drift
from gridquorum.market.balancing.drift_trigger import reset_trigger
from gridquorum.market.balancing.flow_errors import FlowErrors, create_flow_errors, record_flow_errors
from gridquorum.market.balancing.span_parts import RowReader, SpanParts, divide_spans
from gridquorum.market.core.arithmetic import ZERO_PAIR
from gridquorum.market.core.schedule import Correction
from gridquorum.market.core.scheduled_interval import Positions, ScheduledInterval
from gridquorum.market.core.solve_task import SolveTask
from gridquorum.market.core.tariffs import Tariffs
from gridquorum.market.credit.cases import get_flagged_sites
from gridquorum.market.credit.credit import CreditState
from gridquorum.market.metering.metering import Metering, get_metered_rows_w
from gridquorum.market.metering.series import Series
from gridquorum.market.metering.usage import END_MS, METER, list_spans
from gridquorum.market.topology.limit_flows import compute_feeder_flows
from gridquorum.market.topology.restrictions import Restrictions
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.outcome import Trigger
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, MARKET_COUNT, QWH_PER_WH, Int64Array

# Several readings in one block that all end this long before it are a flight of a backlog.
MIN_BACKLOG_AGE_MS: Final = 15_000
# The next flight follows within this time.
BACKLOG_TIMEOUT_MS: Final = 3_000


class Balancing(Record, frozen=True):
    drift: Drift
    flow_errors_w: FlowErrors
    # By limit: from when it has the allowance for a correction.
    correction_times_ms: dict[int, int] = field(default_factory=dict)
    # By market and limit: until when it is given up.
    lost_limits_ms: tuple[dict[int, int], ...] = ({},) * MARKET_COUNT
    # Just after the last failed solve, during which a limit may have become threatened.
    after_failure_ms: int = 0
    # Each limit, market and direction whose last correction in this interval had only a rough estimate.
    estimated_limits: tuple[tuple[int, ...], ...] = ()
    # By meter that shows a limit's flow: until when the rest of its backlog is awaited.
    backlog_deadlines_ms: dict[int, int] = field(default_factory=dict)
    # The limits behind which a site has requested a solve since their last correction opened.
    requested_limits: tuple[int, ...] = ()

    def list_backlog_meters(self, time_ms: int) -> list[int]:
        return [meter for meter, deadline_ms in self.backlog_deadlines_ms.items() if deadline_ms > time_ms]


class BalancingInput(NamedTuple):
    """All that the limits and corrections read of the market's state."""

    topology: Topology
    balancing: Balancing
    metering: Metering
    credit: CreditState
    positions: Positions
    unsettled_interval: int
    tariffs: Tariffs
    restrictions: Restrictions
    # The first interval of the latest roll solve's plan.
    rolled_interval: int
    # The sites' rows in the settled intervals that are not final yet.
    first_open_interval: int
    read_settled_rows: RowReader

    def list_row_intervals(self) -> Int64Array:
        """Return the intervals in which `read_rows` can have rows. No halt adds to their number."""
        settled_intervals = np.arange(self.first_open_interval, self.unsettled_interval)
        return np.concatenate((settled_intervals, np.fromiter(self.positions, np.int64)))

    def read_rows(self, interval: int, meters: Int64Array) -> Int64Array | None:
        """It is a `RowReader`. A check meter's row is the sum of its sites', with the losses."""
        has_feeders = meters.max() >= self.topology.site_count
        sites = np.arange(self.topology.site_count) if has_feeders else meters
        if position := self.positions.get(interval):
            rows_w = position.power_w[sites].astype(np.int64)
        elif (settled_w := self.read_settled_rows(interval, sites)) is not None:
            rows_w = settled_w
        else:
            return None
        return compute_feeder_flows(self.topology, rows_w)[meters] if has_feeders else rows_w

    def list_parts(self, meters: list[int], interval: int) -> SpanParts:
        """Return the parts in the unsettled `interval` of all spans of `meters`."""
        spans = list_spans(self.metering.usage, meters)
        spans = spans[spans[:, END_MS] > interval * INTERVAL_MS]
        parts = divide_spans(spans, self.list_row_intervals(), self.read_rows)
        return parts.select(parts.intervals == interval)


def create_balancing(topology: Topology) -> Balancing:
    return Balancing(drift_rules.create_drift(topology.site_count), create_flow_errors(topology))


def advance_interval(
    topology: Topology, balancing: Balancing, positions: Positions, time_ms: int
) -> Balancing:
    if (interval := time_ms // INTERVAL_MS) <= balancing.drift.interval:
        return balancing
    drift = drift_rules.begin_interval(topology, balancing.drift, interval, positions)
    return replace(balancing, drift=drift, estimated_limits=())


def plan_target(inputs: BalancingInput, trigger: Trigger, time_ms: int) -> tuple[Balancing, SolveTask]:
    """Return the task of a solve that starts now. A solve of any trigger plans the drift so far."""
    balancing = advance_interval(inputs.topology, inputs.balancing, inputs.positions, time_ms)
    drift, shift_w = drift_rules.plan_shift(inputs.topology, balancing.drift, inputs.positions, time_ms)
    return replace(balancing, drift=drift), SolveTask(trigger, time_ms // INTERVAL_MS + 1, shift_w)


def stack_shifts_w(positions: Positions, first_interval: int) -> Int64Array:
    """Return the shifts in force, as the target of a solve that plans no new drift."""
    planned = map(positions.get, range(first_interval, first_interval + HORIZON))
    return np.array([item.shift_w if item else ZERO_PAIR for item in planned], np.int64).T.copy()


def count_spans(inputs: BalancingInput, spans: Int64Array, time_ms: int) -> Balancing:
    """Count the drift in the `spans` that a block's readings have added to `inputs.metering`."""
    topology, metering, positions = inputs.topology, inputs.metering, inputs.positions
    balancing = _record_backlogs(topology, inputs.balancing, spans, time_ms)
    if not len(spans := spans[topology.is_member_meter[spans[:, METER]]]):
        return balancing
    parts = divide_spans(spans, inputs.list_row_intervals(), inputs.read_rows)
    flagged_sites, drift = get_flagged_sites(inputs.credit.cases), inputs.balancing.drift
    if (is_late := parts.intervals < inputs.unsettled_interval).any():
        drift = drift_rules.count_late_drift(topology, drift, parts.select(is_late), positions, flagged_sites)
        parts = parts.select(~is_late)
    drift = drift_rules.count_drift(
        topology, drift, metering.table, spans, parts, positions, flagged_sites, time_ms
    )
    return replace(balancing, drift=drift)


def count_baseline_drift(inputs: BalancingInput, spans: Int64Array, time_ms: int) -> Balancing:
    """The current interval has just got its first rows. `spans` are all that the members have in it."""
    topology, drift, positions = inputs.topology, inputs.balancing.drift, inputs.positions
    thresholds_qwh = drift_rules.compute_thresholds_qwh(topology, positions[drift.interval].draw_w)
    drift = replace(drift, trigger=reset_trigger(drift.trigger, thresholds_qwh))
    parts = divide_spans(spans, inputs.list_row_intervals(), inputs.read_rows)
    flagged_sites = get_flagged_sites(inputs.credit.cases)
    drift = drift_rules.count_drift(
        topology, drift, inputs.metering.table, spans, parts, positions, flagged_sites, time_ms
    )
    return replace(inputs.balancing, drift=drift)


def _record_backlogs(topology: Topology, balancing: Balancing, spans: Int64Array, time_ms: int) -> Balancing:
    is_old = spans[:, END_MS] < time_ms - MIN_BACKLOG_AGE_MS
    if not (balancing.backlog_deadlines_ms or is_old.any()):
        return balancing
    meter_count = len(topology.meter_cards)
    old_counts, new_counts = (
        np.bincount(spans[mask, METER], minlength=meter_count) for mask in (is_old, ~is_old)
    )
    deadlines_ms = {
        meter: deadline_ms
        for meter, deadline_ms in balancing.backlog_deadlines_ms.items()
        if deadline_ms > time_ms and not new_counts[meter]
    }
    # Single old readings come from a slow clock, which must not suspend the corrections.
    is_behind = (old_counts > 1) & (new_counts == 0)
    is_behind[topology.member_sites] &= topology.shared_limit_site is not None
    deadlines_ms |= dict.fromkeys(np.flatnonzero(is_behind).tolist(), time_ms + BACKLOG_TIMEOUT_MS)
    return replace(balancing, backlog_deadlines_ms=dict(sorted(deadlines_ms.items())))


def record_correction(
    inputs: BalancingInput, old_position: ScheduledInterval, correction: Correction, time_ms: int
) -> Balancing:
    """The trade of `correction` has replaced `old_position`, which is the current interval's."""
    topology, drift = inputs.topology, inputs.balancing.drift
    old_inputs = inputs._replace(positions={**inputs.positions, drift.interval: old_position})
    parts = old_inputs.list_parts(topology.member_sites, drift.interval)
    flagged_sites = get_flagged_sites(inputs.credit.cases)
    drift = drift_rules.record_correction(
        topology, drift, parts, old_position, inputs.positions, correction, flagged_sites, time_ms
    )
    return replace(inputs.balancing, drift=replace(drift, published_accounts=drift.accounts))


def record_interval(inputs: BalancingInput, position: ScheduledInterval, energy: Series) -> Balancing:
    """Compare the oldest unsettled interval's provisional `energy` with its `position`."""
    topology, errors_w, interval = inputs.topology, inputs.balancing.flow_errors_w, inputs.unsettled_interval
    meter_w = QWH_PER_WH * energy.net_wh
    is_unknown = np.asarray((energy.is_unmeasured | (energy.offset_wh != 0)).any(1))
    if any(position.draw_w):  # An interval without a plan has no forecast.
        scheduled_w = get_metered_rows_w(topology, position, interval)
        errors_w = record_flow_errors(topology, errors_w, scheduled_w, meter_w, is_unknown)
    drift = drift_rules.record_repayment(topology, inputs.balancing.drift, position, meter_w)
    drift = drift_rules.restore_confirmed_drift(
        topology, drift, interval, position.power_w.astype(np.int64), meter_w, is_unknown
    )
    return replace(inputs.balancing, drift=drift, flow_errors_w=errors_w)

"""The part of the market's state that follows the meters' power, and the targets that it sets."""

from typing import NamedTuple

import numpy as np
from msgspec import field
from msgspec.structs import replace

from gridquorum.market.balancing import drift as drift_rules
from gridquorum.market.balancing.drift import Drift
from gridquorum.market.balancing.flow_errors import FlowErrors, create_flow_errors, record_flow_errors
from gridquorum.market.balancing.span_shifts import divide_long_spans
from gridquorum.market.core.arithmetic import ZERO_PAIR
from gridquorum.market.core.schedule import Correction
from gridquorum.market.core.scheduled_interval import Positions, ScheduledInterval
from gridquorum.market.core.solve_task import SolveTask
from gridquorum.market.core.tariffs import Tariffs
from gridquorum.market.credit.cases import get_flagged_sites
from gridquorum.market.credit.credit import CreditState
from gridquorum.market.metering.deliveries import IntervalEnergy
from gridquorum.market.metering.metering import Metering, get_metered_rows_w
from gridquorum.market.metering.usage import METER, list_spans
from gridquorum.market.topology.restrictions import Restrictions
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.outcome import Trigger
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, MARKET_COUNT, Int64Array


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
    if not len(spans := spans[topology.is_member_meter[spans[:, METER]]]):
        return inputs.balancing
    shifts_wh = divide_long_spans(topology, metering, spans, positions, inputs.unsettled_interval)
    flagged_sites, drift = get_flagged_sites(inputs.credit.cases), inputs.balancing.drift
    drift = drift_rules.count_drift(
        topology, drift, metering.table, spans, shifts_wh, positions, flagged_sites, time_ms
    )
    return replace(inputs.balancing, drift=drift)


def record_correction(
    inputs: BalancingInput, old_position: ScheduledInterval, correction: Correction, time_ms: int
) -> Balancing:
    """The trade of `correction` has replaced `old_position`, which is the current interval's."""
    topology, drift = inputs.topology, inputs.balancing.drift
    spans = list_spans(inputs.metering.usage, topology.member_sites)
    old_positions = {**inputs.positions, drift.interval: old_position}
    shifts_wh = divide_long_spans(topology, inputs.metering, spans, old_positions, inputs.unsettled_interval)
    flagged_sites = get_flagged_sites(inputs.credit.cases)
    drift = drift_rules.record_correction(
        topology, drift, spans, shifts_wh, old_position, inputs.positions, correction, flagged_sites, time_ms
    )
    return replace(inputs.balancing, drift=replace(drift, published_accounts=drift.accounts))


def record_interval(inputs: BalancingInput, position: ScheduledInterval, energy: IntervalEnergy) -> Balancing:
    """Compare the oldest unsettled interval's `energy` with its `position`."""
    topology, errors_w, interval = inputs.topology, inputs.balancing.flow_errors_w, energy.interval
    if any(position.draw_w):  # An interval without a plan has no forecast.
        errors_w = record_flow_errors(
            topology, errors_w, get_metered_rows_w(topology, position, interval), energy
        )
    drift = drift_rules.record_repayment(topology, inputs.balancing.drift, position, energy.net_wh)
    drift = drift_rules.restore_confirmed_drift(
        topology, drift, interval, position.power_w.astype(np.int64), energy
    )
    flagged_sites = get_flagged_sites(inputs.credit.cases)
    drift = drift_rules.count_late_drift(topology, drift, energy.corrections, inputs.positions, flagged_sites)
    return replace(inputs.balancing, drift=drift, flow_errors_w=errors_w)

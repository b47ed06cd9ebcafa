"""The meter and money half of the market's state, and its part in starting and publishing solves.

Its dictionaries are never modified in place, and their order is the same on every replica.
"""

from typing import Annotated

from msgspec.structs import replace

from gridquorum.market.arithmetic import ZERO_PAIR
from gridquorum.market.columns import Axis, Column
from gridquorum.market.credit.cases import Approvals, Cases
from gridquorum.market.credit.history import MeterHistory, create_history
from gridquorum.market.members.proposals import OpenProposals
from gridquorum.market.members.topology import Topology
from gridquorum.market.metering import drift as drift_rules
from gridquorum.market.metering.drift import Drift
from gridquorum.market.metering.drift_detection import record_solve
from gridquorum.market.metering.metering import Meter
from gridquorum.market.metering.reconciliation import Monitor
from gridquorum.market.schedule import Plan
from gridquorum.market.settlement.positions import Position, trade_plan
from gridquorum.market.settlement.settlement import Funds, create_funds
from gridquorum.protocol.bills import BillsReference
from gridquorum.protocol.encoding import PublicKey, Record
from gridquorum.protocol.units import INTERVAL_MS, MARKET_COUNT, Int64Array


class Accounts(Record, frozen=True):
    meters: tuple[Meter, ...]
    meter_by_key: dict[PublicKey, int]
    # By meter number: the service records that have not taken effect.
    services: dict[int, Approvals]
    # The changes of membership that have not been applied.
    proposals: OpenProposals
    # By interval: those that a plan has covered and that are not settled.
    positions: dict[int, Position]
    drift: Drift
    # By feeder and market.
    monitors: Annotated[tuple[tuple[Monitor, ...], ...], Column(Axis.FEEDER, (Monitor(),) * MARKET_COUNT)]
    cases: Cases
    funds: Funds
    history: MeterHistory
    # By site: what the next bills charge for violations.
    penalties_micros: dict[int, int]
    unsettled_interval: int
    # When that interval is settled even if readings are missing; None until a block has seen its end.
    settlement_deadline_ms: int | None = None
    # They also apply to an interval that no plan has covered.
    settled_prices_micros_per_kwh: tuple[int, ...] = ZERO_PAIR
    bills: BillsReference | None = None
    # Of the district's electricity, and the number of meters that it compares with the grid connection's.
    district_monitor: Monitor = Monitor()
    district_meter_count: int = 0
    # The keys that a meter exchange has named, and that have signed no reading since.
    unproven_keys: tuple[PublicKey, ...] = ()


def create_accounts(topology: Topology) -> Accounts:
    return Accounts(
        meters=tuple(map(Meter, topology.meter_cards)),
        meter_by_key={card.key: meter for meter, card in enumerate(topology.meter_cards)},
        services={},
        proposals={},
        positions={},
        drift=drift_rules.create_drift(topology),
        monitors=((Monitor(),) * MARKET_COUNT,) * len(topology.feeder_sites),
        cases=Cases({}, {}),
        funds=create_funds(topology),
        history=create_history(topology.site_count),
        penalties_micros={},
        unsettled_interval=topology.genesis.first_interval,
    )


def get_draw_w(accounts: Accounts, time_ms: int) -> tuple[int, ...]:
    position = accounts.positions.get(time_ms // INTERVAL_MS)
    return position.draw_w if position else ZERO_PAIR


def advance_drift_interval(topology: Topology, accounts: Accounts, time_ms: int) -> Accounts:
    if (interval := time_ms // INTERVAL_MS) <= accounts.drift.interval:
        return accounts
    drift = drift_rules.begin_interval(topology, accounts.drift, interval, accounts.positions.get(interval))
    return replace(accounts, drift=drift)


def plan_target(topology: Topology, accounts: Accounts, time_ms: int) -> tuple[Accounts, Int64Array]:
    """Return the shift of a solve that starts now. A solve of any trigger plans the drift so far."""
    shift_w = drift_rules.plan_shift(topology, accounts.drift, accounts.positions, time_ms // INTERVAL_MS + 1)
    drift = replace(
        accounts.drift,
        detector=record_solve(topology, accounts.drift.detector, time_ms),
        is_shift_requested=tuple(bool(row.any()) for row in shift_w),
    )
    return replace(accounts, drift=drift), shift_w


def book_plan(topology: Topology, accounts: Accounts, plan: Plan, binding_interval: int) -> Accounts:
    positions = trade_plan(topology, accounts.positions, plan, binding_interval)
    drift = drift_rules.record_shifts(accounts.drift, positions, plan.shift_w)
    return replace(accounts, positions=positions, drift=drift)

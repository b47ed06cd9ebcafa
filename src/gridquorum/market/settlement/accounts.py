"""The meter and money half of the market's state, and its part in starting and publishing solves.

Its dictionaries are never modified in place, and their order is the same on every replica.
"""

from msgspec.structs import replace

from gridquorum.market.arithmetic import ZERO_PAIR
from gridquorum.market.credit.cases import Approvals, Cases
from gridquorum.market.credit.history import MeterHistory, create_history
from gridquorum.market.members.proposals import OpenProposals
from gridquorum.market.members.topology import Topology
from gridquorum.market.metering import drift as drift_rules
from gridquorum.market.metering.drift import Drift
from gridquorum.market.metering.metering import Metering, create_metering
from gridquorum.market.schedule import Plan
from gridquorum.market.settlement.positions import Position, trade_plan
from gridquorum.market.settlement.settlement import Funds, create_funds
from gridquorum.protocol.bills import BillsReference
from gridquorum.protocol.encoding import PublicKey, Record
from gridquorum.protocol.units import INTERVAL_MS, Int64Array


class Accounts(Record, frozen=True):
    metering: Metering
    # By meter number: the service records that have not taken effect.
    services: dict[int, Approvals]
    # The changes of membership that have not been applied.
    proposals: OpenProposals
    # By interval: those that a plan has covered and that are not settled.
    positions: dict[int, Position]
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
    # The keys that a meter exchange has named, and that have signed no reading since.
    unproven_keys: tuple[PublicKey, ...] = ()


def create_accounts(topology: Topology) -> Accounts:
    return Accounts(
        metering=create_metering(topology),
        services={},
        proposals={},
        positions={},
        cases=Cases({}, {}),
        funds=create_funds(topology),
        history=create_history(topology.site_count),
        penalties_micros={},
        unsettled_interval=topology.genesis.first_interval,
    )


def advance_drift_interval(topology: Topology, accounts: Accounts, time_ms: int) -> Accounts:
    if (interval := time_ms // INTERVAL_MS) <= accounts.metering.drift.interval:
        return accounts
    return _set_drift(
        accounts, drift_rules.begin_interval(topology, accounts.metering.drift, interval, accounts.positions)
    )


def plan_target(topology: Topology, accounts: Accounts, time_ms: int) -> tuple[Accounts, Int64Array]:
    """Return the shift of a solve that starts now. A solve of any trigger plans the drift so far."""
    accounts = advance_drift_interval(topology, accounts, time_ms)
    drift, shift_w = drift_rules.plan_shift(topology, accounts.metering.drift, accounts.positions, time_ms)
    return _set_drift(accounts, drift), shift_w


def book_plan(topology: Topology, accounts: Accounts, plan: Plan, binding_interval: int) -> Accounts:
    positions = trade_plan(topology, accounts.positions, plan, binding_interval)
    drift = drift_rules.record_shifts(accounts.metering.drift, positions, plan.shift_w)
    return _set_drift(replace(accounts, positions=positions), drift)


def _set_drift(accounts: Accounts, drift: Drift) -> Accounts:
    return replace(accounts, metering=replace(accounts.metering, drift=drift))

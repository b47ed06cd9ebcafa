"""The meter and money half of the market's state, and its part in starting and publishing solves.

Its dictionaries are never modified in place, and their order is the same on every replica.
"""

from collections.abc import Sequence

import numpy as np
from msgspec import field
from msgspec.structs import replace

from gridquorum.market.balancing import drift as drift_rules
from gridquorum.market.balancing.drift import Drift
from gridquorum.market.core.arithmetic import ZERO_PAIR
from gridquorum.market.core.schedule import Correction, Plan
from gridquorum.market.credit.cases import (
    Approvals,
    Cases,
    get_flagged_sites,
    get_quarantined_sites,
    quarantine_equivocators,
)
from gridquorum.market.credit.claims import (
    Changes,
    Claim,
    add_changes,
    compute_moved_power,
    record_claims,
    spread_changes,
)
from gridquorum.market.credit.late_supply import deduct_late_supply
from gridquorum.market.credit.ranges import Credit, create_credit, record_redispatch, suspend_credit
from gridquorum.market.membership.proposals import OpenProposals
from gridquorum.market.metering.metering import Metering, create_metering, divide_long_spans
from gridquorum.market.metering.usage import list_spans
from gridquorum.market.settlement.bills import Funds, create_funds
from gridquorum.market.settlement.clearing import (
    Clearing,
    compute_collateral,
    create_clearing,
    get_base_collateral,
)
from gridquorum.market.settlement.peak_charges import PeakCharges
from gridquorum.market.settlement.penalties import Penalties, charge_plan, charge_violations, list_violators
from gridquorum.market.settlement.positions import (
    Position,
    compute_billed_prices,
    compute_open_losses,
    compute_shadow_prices,
    stack_caps,
    trade_plan,
)
from gridquorum.market.settlement.prices import PriceHistory, choose_caps
from gridquorum.market.settlement.rent import Tariffs, get_import_prices
from gridquorum.market.settlement.withdrawn_supply import find_scarce_price_rises, record_withdrawals
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.bills import BillsReference
from gridquorum.protocol.encoding import PublicKey, Record
from gridquorum.protocol.outcome import Flag, SolveFailure
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, MARKET_COUNT, Int64Array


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
    clearing: Clearing
    credit: Credit
    penalties: Penalties
    tariffs: Tariffs
    unsettled_interval: int
    # When that interval is settled even if readings are missing; None until a block has seen its end.
    settlement_deadline_ms: int | None = None
    price_history: PriceHistory = PriceHistory()
    # Of the failed solves whose intervals are not settled.
    claims: tuple[Claim, ...] = ()
    # The sum of the corrections' changes since the last plan of a whole day.
    corrected_w: Changes = field(default_factory=dict)
    bills: BillsReference | None = None
    # The keys that a meter exchange has named, and that have signed no reading since.
    unproven_keys: tuple[PublicKey, ...] = ()
    # From the signatures of private entries. It salts the bills.
    secret: bytes = b""
    peak_charges: PeakCharges = field(default_factory=PeakCharges)


def create_accounts(topology: Topology) -> Accounts:
    collateral_micros = get_base_collateral(topology)
    return Accounts(
        metering=create_metering(topology),
        services={},
        proposals={},
        positions={},
        cases=Cases({}, {}),
        funds=create_funds(topology),
        clearing=create_clearing(collateral_micros, topology.genesis.first_interval),
        credit=create_credit(collateral_micros),
        penalties=Penalties({}),
        tariffs={},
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


def keep_target(accounts: Accounts, first_interval: int) -> tuple[Accounts, Int64Array]:
    """Return the shifts in force, for a solve that plans no new drift."""
    positions = map(accounts.positions.get, range(first_interval, first_interval + HORIZON))
    shift_w = np.array([item.shift_w if item else ZERO_PAIR for item in positions], np.int64).T.copy()
    drift = replace(accounts.metering.drift, is_shift_requested=(False,) * MARKET_COUNT)
    return _set_drift(accounts, drift), shift_w


def book_correction(
    topology: Topology, accounts: Accounts, old_position: Position, correction: Correction, time_ms: int
) -> Accounts:
    """`book_plan` has replaced `old_position`, which is the current interval's."""
    metering, flagged_sites = accounts.metering, get_flagged_sites(accounts.cases)
    spans = list_spans(metering.usage, topology.member_sites)
    old_positions = accounts.positions | {metering.drift.interval: old_position}
    shifts_wh = divide_long_spans(topology, metering, spans, old_positions, accounts.unsettled_interval)
    drift = drift_rules.record_correction(
        topology,
        metering.drift,
        spans,
        shifts_wh,
        old_position,
        accounts.positions,
        correction,
        flagged_sites,
        time_ms,
    )
    change_w = accounts.positions[correction.interval].power_w - correction.expected_w
    credit = record_redispatch(
        accounts.credit, correction.interval, old_position.power_w, change_w, correction.untraded_w
    )
    has_risen = find_scarce_price_rises(topology, old_position, accounts.positions[correction.interval])
    credit = deduct_late_supply(credit, correction.interval, change_w.clip(0) * has_risen)
    return _set_drift(replace(accounts, credit=credit), replace(drift, published_accounts=drift.accounts))


def book_plan(topology: Topology, accounts: Accounts, plan: Plan, binding_interval: int) -> Accounts:
    old_positions, tariffs = accounts.positions, accounts.tariffs
    current_tariffs = [item for site, item in tariffs.items() if site not in topology.members.final_intervals]
    intervals = np.arange(HORIZON) + plan.first_interval
    is_traded = intervals >= binding_interval
    if plan.amended_interval is not None:
        is_traded &= intervals == plan.amended_interval
    price_history, caps = choose_caps(
        topology.members.parameters.billing,
        accounts.price_history,
        [feeder for feeder, _ in plan.premiums],
        plan.first_interval,
        stack_caps(old_positions, plan),
        compute_shadow_prices(plan) * is_traded,
        get_import_prices(current_tariffs, range(plan.first_interval, plan.first_interval + HORIZON)),
    )
    positions = trade_plan(topology, old_positions, plan, binding_interval, caps, tariffs)
    corrected_w = {}
    if (interval := plan.amended_interval) is not None:
        changes_w = positions[interval].power_w - old_positions[interval].power_w
        corrected_w = add_changes(accounts.corrected_w, changes_w)
        # The other intervals keep the grid's terms under which they were planned.
        positions = old_positions | {interval: positions[interval]}
    positions = record_withdrawals(topology, accounts.credit, plan, old_positions, positions)
    # An interval that is not traded has fixed no cap, but its price still becomes a clean one.
    caps = np.where(
        is_traded | (caps > 0), caps, topology.members.parameters.billing.price_cap_micros_per_kwh
    )
    quarantined_sites, prices = get_quarantined_sites(accounts.cases), compute_billed_prices(plan, caps)
    losses_micros = compute_open_losses(topology, list(positions.values()))
    clearing = replace(accounts.clearing, open_losses_micros=losses_micros)
    drift = drift_rules.record_shifts(accounts.metering.drift, positions, plan.shift_w)
    return replace(
        _set_drift(update_clearing(accounts, clearing), drift),
        positions=positions,
        penalties=charge_plan(
            topology, accounts.penalties, quarantined_sites, old_positions, plan, prices, is_traded
        ),
        price_history=price_history,
        corrected_w=corrected_w,
    )


def update_clearing(accounts: Accounts, clearing: Clearing) -> Accounts:
    collateral_micros = compute_collateral(clearing)
    available_micros = collateral_micros - clearing.settled_losses_micros - clearing.open_losses_micros
    credit = replace(accounts.credit, collateral_micros=collateral_micros, available_micros=available_micros)
    return replace(accounts, clearing=clearing, credit=credit)


def record_bid_flags(
    topology: Topology, accounts: Accounts, flags: Sequence[Flag], time_ms: int, height: int
) -> Accounts:
    """Apply the flags that a block's bids and declarations have raised."""
    return replace(
        accounts,
        cases=quarantine_equivocators(accounts.cases, flags, height),
        credit=suspend_credit(accounts.credit, list_violators(flags), time_ms // INTERVAL_MS),
        penalties=charge_violations(topology, accounts.penalties, flags),
    )


def record_failure(
    topology: Topology,
    accounts: Accounts,
    failure: SolveFailure,
    first_interval: int,
    power_w: Int64Array,
    held_w: Int64Array,
    prices: Int64Array,
    imbalances_w: Int64Array,
) -> Accounts:
    """`power_w` and `prices` have each site's last vectors in a solve that was infeasible for good.

    `imbalances_w` is by interval, for the zone and market of `failure`.
    """
    market, sign = failure.market, 1 if failure.imbalance_w > 0 else -1
    draws_w, prices = sign * power_w[:, market].astype(np.int64), sign * prices[:, market]
    zeros_w = np.zeros(len(draws_w), np.int64)
    positions = map(accounts.positions.get, range(first_interval, first_interval + HORIZON))
    traded_w = np.stack([item.power_w[:, market] if item else zeros_w for item in positions], 1)
    corrected_w = spread_changes(accounts.corrected_w, market, len(draws_w))
    worst_offset = failure.interval - first_interval
    is_scarce = 2 * prices >= prices[:, worst_offset, None]
    moves_w = np.stack(
        (
            compute_moved_power((draws_w - sign * traded_w) * is_scarce, sign * corrected_w),
            # Nor is it a need if a store charges for another scarce interval.
            compute_moved_power(draws_w * is_scarce, zeros_w),
        )
    )
    rises_w, falls_w = moves_w.max(0).clip(0), (-moves_w).max(0).clip(0)
    is_in_zone = np.array([failure.feeder in (None, feeder) for feeder in topology.site_feeders])
    unmoved_w = (sign * imbalances_w + (falls_w - rises_w)[is_in_zone].sum(0)) * is_scarce[is_in_zone].any(0)

    def create_claim(offset: int, imbalance_w: int, is_secondary: bool) -> Claim:
        return Claim(
            first_interval,
            first_interval + offset,
            market,
            imbalance_w,
            sign * (draws_w - rises_w)[:, offset],
            traded_w[:, offset],
            held_w[:, market, offset].astype(np.int64),
            failure.feeder,
            is_secondary,
            tuple(np.flatnonzero(rises_w[:, offset] * is_secondary).tolist()),
        )

    claims = [create_claim(worst_offset, failure.imbalance_w, is_secondary=False)]
    if rises_w[is_in_zone, worst_offset].any() and unmoved_w.max() > 0:
        imbalance_w = sign * min(int(unmoved_w.max()), abs(failure.imbalance_w))
        claims.append(create_claim(int(unmoved_w.argmax()), imbalance_w, is_secondary=True))
    return replace(accounts, claims=record_claims(accounts.claims, claims))


def _set_drift(accounts: Accounts, drift: Drift) -> Accounts:
    return replace(accounts, metering=replace(accounts.metering, drift=drift))

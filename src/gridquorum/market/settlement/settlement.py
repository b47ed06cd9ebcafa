"""The money part of the market's state, and the entries and plans that change it.

Its dictionaries are never modified in place, and their order is the same on every replica.
"""

from collections.abc import Sequence
from functools import partial
from typing import Annotated

import numpy as np
from msgspec import field
from msgspec.structs import replace

from gridquorum.market.core.columns import SELF_ALIGNED
from gridquorum.market.core.schedule import Plan
from gridquorum.market.core.tariffs import Tariffs, create_shared_tariffs, get_import_prices
from gridquorum.market.credit.cases import get_quarantined_sites
from gridquorum.market.credit.claims import add_changes
from gridquorum.market.credit.credit import CreditState
from gridquorum.market.credit.ranges import record_losses
from gridquorum.market.metering.installations import NewMeter, end_installation
from gridquorum.market.settlement.clearing import (
    Clearing,
    compute_collateral,
    create_clearing,
    get_base_collateral,
)
from gridquorum.market.settlement.final_bills_log import FinalBillsLog
from gridquorum.market.settlement.late_corrections import cancel_late_trade
from gridquorum.market.settlement.open_days import OpenDays, create_open_days
from gridquorum.market.settlement.peak_charges import MonthPeak
from gridquorum.market.settlement.penalties import Penalties, charge_denial_gains, charge_plan
from gridquorum.market.settlement.positions import (
    Position,
    compute_billed_prices,
    compute_open_losses,
    compute_resale_losses,
    compute_shadow_prices,
    revise_rents,
    stack_caps,
    trade_plan,
)
from gridquorum.market.settlement.prices import PriceHistory, choose_caps, get_usual_prices
from gridquorum.market.settlement.rent import apply_tariff
from gridquorum.market.settlement.uncertified_trades import (
    add_denial_gains,
    compute_deadline_surcharges,
    list_pending_intervals,
    mark_trades,
    release_caps,
    revert_trades,
)
from gridquorum.market.settlement.utility_invoices import UtilityInvoices
from gridquorum.market.settlement.withdrawn_supply import record_baselines
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.bills import BillsReference
from gridquorum.protocol.encoding import PublicKey, Record, encode
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.genesis import MeterCard
from gridquorum.protocol.merkle import derive_salt
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payments import Tariff
from gridquorum.protocol.units import ELECTRICITY, HORIZON, INTERVAL_MS, Int64Array


class Settlement(Record, frozen=True):
    days: Annotated[OpenDays, SELF_ALIGNED]
    clearing: Clearing
    # When the next interval is settled even if readings are missing; None until a block has seen its end.
    deadline_ms: int | None = None
    # By interval: those that a plan has covered and that are not settled.
    positions: dict[int, Position] = field(default_factory=dict)
    penalties: Penalties = field(default_factory=lambda: Penalties({}))
    tariffs: Tariffs = field(default_factory=dict)
    price_history: PriceHistory = PriceHistory()
    bills: BillsReference | None = None
    # From the signatures of private entries. It salts the bills.
    secret: bytes = b""
    # By a month's first interval, from the provisional runs. A silent grid connection's offer reads them.
    peaks: dict[int, MonthPeak] = field(default_factory=dict)
    final_bills: FinalBillsLog = FinalBillsLog()
    invoices: UtilityInvoices = field(default_factory=UtilityInvoices)
    # By unsettled interval: its position before any plan, which no schedule shows; see `baseline_rows.py`.
    baseline_positions: dict[int, Position] = field(default_factory=dict)

    @property
    def unsettled_interval(self) -> int:
        """The first interval without a provisional run."""
        return self.days.next_interval


def describe_meter(topology: Topology, meter: int, card: MeterCard, start_ms: int) -> NewMeter:
    site = topology.get_meter_site(meter)
    feeder = meter - topology.site_count if site is None else None
    return NewMeter(
        site, feeder, start_ms, card.rating_w, card.resolutions_wh, card.max_sample_ages_ms, key=card.key
    )


def create_settlement(topology: Topology) -> Settlement:
    interval = topology.genesis.first_interval
    meters = [
        describe_meter(topology, *item, interval * INTERVAL_MS) for item in enumerate(topology.meter_cards)
    ]
    days, clearing = (
        create_open_days(meters, interval),
        create_clearing(get_base_collateral(topology), interval),
    )
    if topology.shared_limit_site is not None:
        # Its installation has no length.
        ended = end_installation(days.installations, topology.shared_limit_site, interval * INTERVAL_MS, None)
        days = replace(days, installations=ended)
    return Settlement(days, clearing, tariffs=create_shared_tariffs(topology.members))


def book_plan(
    topology: Topology, settlement: Settlement, credit: CreditState, plan: Plan, binding_interval: int
) -> tuple[Settlement, CreditState]:
    tariffs, intervals = settlement.tariffs, plan.list_traded_intervals(binding_interval)
    current_tariffs = [item for site, item in tariffs.items() if site not in topology.members.final_intervals]
    is_traded = np.isin(np.arange(HORIZON) + plan.first_interval, intervals)
    is_begun = plan.correction is not None and binding_interval == plan.correction.interval
    old_positions = revert_trades(settlement.positions, intervals[is_begun:])
    if is_begun:
        old_positions[binding_interval] = cancel_late_trade(topology.tree, old_positions[binding_interval])
    price_history, caps = choose_caps(
        topology.members.parameters.billing,
        release_caps(settlement.price_history, settlement.positions, old_positions),
        topology.tree,
        plan.congested_feeders,
        plan.first_interval,
        stack_caps(old_positions, plan),
        compute_shadow_prices(topology.tree, plan) * is_traded,
        get_import_prices(
            current_tariffs,
            range(plan.first_interval, plan.first_interval + HORIZON),
            plan.power_w[:, ELECTRICITY],
        ),
    )
    positions = trade_plan(topology, old_positions, plan, binding_interval, caps, tariffs)
    corrected_w = {}
    if (interval := plan.amended_interval) is not None:
        changes_w = positions[interval].power_w - settlement.positions[interval].power_w
        corrected_w = add_changes(credit.corrected_w, changes_w)
        # The other intervals keep the grid's terms under which they were planned.
        positions = old_positions | {interval: positions[interval]}
    positions = record_baselines(topology, plan, old_positions, positions)
    positions = mark_trades(plan, settlement.positions, old_positions, positions)
    # An interval that is not traded has fixed no cap, but its price still becomes a clean one.
    caps = np.where(
        is_traded | (caps > 0), caps, topology.members.parameters.billing.price_cap_micros_per_kwh
    )
    quarantined_sites, prices = (
        get_quarantined_sites(credit.cases),
        compute_billed_prices(topology.tree, plan, caps),
    )
    losses_micros = compute_open_losses(topology, list(positions.values()))
    has_risen = losses_micros > settlement.clearing.open_losses_micros
    resale_micros = compute_resale_losses(topology, old_positions, positions, has_risen)
    clearing = replace(settlement.clearing, open_losses_micros=losses_micros)
    penalties = charge_plan(
        topology, settlement.penalties, quarantined_sites, old_positions, plan, prices, is_traded
    )
    denied_trades = add_denial_gains(
        topology.tree, penalties.denied_trades, settlement.positions, positions, intervals, is_begun
    )
    penalties = replace(penalties, denied_trades=denied_trades)
    if any(positions[interval].provisional is None for interval in intervals):
        get_prices = partial(get_usual_prices, topology.members.parameters, price_history)
        deadline_micros = compute_deadline_surcharges(
            topology.tree, plan, settlement.positions, old_positions, positions, get_prices
        )
        pending_intervals = list_pending_intervals(positions, intervals.start + is_begun)
        penalties = charge_denial_gains(penalties, pending_intervals, deadline_micros)
    return replace(
        settlement, positions=positions, clearing=clearing, penalties=penalties, price_history=price_history
    ), update_collateral(replace(credit, corrected_w=corrected_w), clearing, resale_micros)


def update_collateral(
    credit: CreditState, clearing: Clearing, resale_micros: Int64Array | None = None
) -> CreditState:
    """Call it whenever `clearing` has changed. `resale_micros` is as in `record_losses`."""
    losses_micros = clearing.settled_losses_micros + clearing.open_losses_micros
    ranges = record_losses(credit.ranges, compute_collateral(clearing), losses_micros, resale_micros)
    return replace(credit, ranges=ranges)


def record_tariff(
    topology: Topology, settlement: Settlement, signer: PublicKey, tariff: Tariff
) -> Settlement | Reason:
    tariffs = apply_tariff(topology, settlement.tariffs, signer, tariff)
    if isinstance(tariffs, Reason):
        return tariffs
    # A former holder has passed on its trades.
    is_current = tariff.site == topology.grid_sites[-1]
    positions = revise_rents(settlement.positions, tariff) if is_current else settlement.positions
    return replace(settlement, tariffs=tariffs, positions=positions)


def extend_secret(settlement: Settlement, entries: Sequence[Entry]) -> Settlement:
    return replace(
        settlement, secret=derive_salt(encode((settlement.secret, [entry.data for entry in entries])))
    )

"""The encoded state of rules version 3 (release 0.3.0). It never changes.

The records and their defaults have the names of that release, whose source explains each field. A `packed_`
field holds little-endian 64-bit integers by site and market. `tables_3.py` has the columns of the tables.
"""

import numpy as np
from msgspec import Raw, field

from gridquorum.market.migration.copying import Array, Layout
from gridquorum.market.migration.protocol_records import (
    Approval,
    BillsReference,
    Bounds,
    DriftAccount,
    Fallback,
    Flag,
    Margin,
    MeterCard,
    MissedSolve,
    Ruling,
    ScheduleReference,
    Tariff,
)


class SiteDeclarations(Layout, frozen=True):
    bounds: tuple[Bounds, Bounds]
    fallback: Fallback | None = None
    request_debt_end_ms: int = 0
    salt: bytes = b""


class Meter(Layout, frozen=True):
    card: MeterCard
    service_count: int = 0
    service_height: int = 0
    secret: bytes = b""
    service_time_ms: int = 0


class Usage(Layout, frozen=True):
    span_batches: tuple[Array, ...]
    estimates: Array
    covered_until_ms: Array
    incomplete_counts: Array
    silent_counts: Array


class DriftTrigger(Layout, frozen=True):
    power_w: Array
    planned_power_w: Array
    outlook_qwh: Array
    allowance_times_ms: Array
    backlog_times_ms: Array
    thresholds_qwh: tuple[int, ...] = (0, 0)
    due_ms: int | None = None


class SetPointChange(Layout, frozen=True):
    time_ms: int
    power_w: Array


class CorrectedRows(Layout, frozen=True):
    offsets_w: dict[int, Array]
    changes: tuple[SetPointChange, ...] = ()
    added_shift_w: tuple[int, ...] = (0, 0)


class Drift(Layout, frozen=True):
    accounts: tuple[DriftAccount, ...]
    interval: int
    counted_qwh: Array
    projected_qwh: Array
    planned_qwh: Array
    earlier_used_qwh: tuple[Array, ...]
    used_qwh: Array
    trigger: DriftTrigger
    corrected_rows: CorrectedRows
    published_accounts: tuple[DriftAccount, ...] = (DriftAccount(),) * 2
    is_shift_requested: tuple[bool, ...] = (False, False)
    grid_residual_qwh: int = 0
    capped_qwh: dict[int, Array] = field(default_factory=dict)


class Monitor(Layout, frozen=True):
    baseline_wh: Array
    open_slack_wh: Array
    is_lost: Array
    baseline_counts: Array
    baseline_residual_wh: Array
    baseline_slack_wh: Array
    excess_wh: Array
    alarm_wh: Array
    is_ruled: Array


class Evidence(Layout, frozen=True):
    misfits_wh: Array
    sums_wh: Array
    sample_counts: Array
    first_heights: Array


class Side(Layout, frozen=True):
    sign: int
    balance: int
    market: int


class DeferredGap(Layout, frozen=True):
    side: Side
    allowance_wh: int
    end_interval: int


class GapCredit(Layout, frozen=True):
    side: Side
    credits_wh: Array
    end_interval: int
    spike_wh: int = 0


class Deferrals(Layout, frozen=True):
    gaps: tuple[DeferredGap, ...] = ()
    credits: tuple[GapCredit, ...] = ()


class GapChecks(Layout, frozen=True):
    feeders: Monitor
    district: Monitor
    feeder_evidence: Evidence
    district_evidence: Evidence
    feeder_loss_ppm: int | None = None
    feeder_deferrals: Deferrals = Deferrals()
    district_deferrals: Deferrals = Deferrals()


class RetiredMeter(Layout, frozen=True):
    number: int
    table: Array
    end_ms: int
    last_interval: int


class Hold(Layout, frozen=True):
    reason: int
    spans: Array


class UninstalledMeters(Layout, frozen=True):
    next_sequences: dict[bytes, int] = field(default_factory=dict)
    forgotten_until_ms: int = 0


class SpikeTransfers(Layout, frozen=True):
    pending: Array = field(default_factory=lambda: np.zeros((0, 9), np.int64))
    terms: Array = field(default_factory=lambda: np.zeros((0, 42), np.int64))


class Metering(Layout, frozen=True):
    meters: tuple[Meter, ...]
    meter_by_key: dict[bytes, int]
    table: Array
    usage: Usage
    drift: Drift
    gap_checks: GapChecks
    flow_errors_w: Array
    service_count: int = 0
    last_interval: tuple[Array, Array] | None = None
    retired_meters: dict[bytes, RetiredMeter] = field(default_factory=dict)
    holds: dict[bytes, Hold] = field(default_factory=dict)
    uninstalled_meters: UninstalledMeters = UninstalledMeters()
    transfers: SpikeTransfers = SpikeTransfers()


class OpenProposal(Layout, frozen=True):
    # The encoding of a change is permanent.
    proposal: Raw
    supporters: tuple[bytes, ...]
    has_had_quorum: bool = False


class GridTerms(Layout, frozen=True):
    import_price: int
    export_price: int
    max_import_w: int
    max_export_w: int
    peak_price_micros_per_kw: int = 0
    base_peak_w: int = 0
    month_start_interval: int = 0
    masked_base_peak_w: int = 0
    own_supply_w: int = 0
    own_draw_w: int = 0


class RentTrade(Layout, frozen=True):
    solve: int
    price_micros_per_kwh: int
    old_w: int
    new_w: int
    old_amount_micros: int
    old_terms: GridTerms | None


class Rent(Layout, frozen=True):
    amount_micros: int
    terms: GridTerms
    trades: tuple[RentTrade, ...] = ()


class FeederTrades(Layout, frozen=True):
    prices_micros_per_kwh: tuple[int, ...]
    shadow_prices: tuple[int, ...]
    lowest_prices: tuple[int, ...]
    highest_prices: tuple[int, ...]
    rent_micros: int
    price_caps: tuple[int, ...]


class SupplyWithdrawal(Layout, frozen=True):
    site: int
    market: int
    sold_w: int
    share_ppm: int
    amount_micros: int


class Position(Layout, frozen=True):
    packed_power_w: bytes
    packed_traded_micros: bytes
    prices_micros_per_kwh: tuple[int, ...]
    shadow_prices: tuple[int, ...]
    lowest_prices: tuple[int, ...]
    highest_prices: tuple[int, ...]
    price_caps: tuple[int, ...]
    rents: dict[int, Rent]
    shift_w: tuple[int, ...] = (0, 0)
    draw_w: tuple[int, ...] = (0, 0)
    unshifted_grid_w: int = 0
    row_count: int = 0
    feeders: dict[int, FeederTrades] = field(default_factory=dict)
    first_prices: tuple[int, ...] = (0, 0)
    tariffless_trades: tuple[RentTrade, ...] = ()
    cut_sites: tuple[tuple[int, ...], ...] = ((), ())
    withdrawals: tuple[SupplyWithdrawal, ...] = ()
    is_fee_waived: bool = False
    is_grid_at_limit: bool = False


class Case(Layout, frozen=True):
    flag: Flag
    disputes: dict[bytes, str]
    rulings: dict[bytes, Approval]
    suspects: tuple[int, ...] = ()
    unmatched_suspects: tuple[int, ...] = ()


class Resolution(Layout, frozen=True):
    flag: Flag
    ruling: Ruling


class Cases(Layout, frozen=True):
    open_cases: dict[int, Case]
    cleared_ms: dict[int, int]
    case_count: int = 0
    resolutions: tuple[Resolution, ...] = ()


class ProvisionalRuling(Layout, frozen=True):
    feeder: int | None
    liable_site: int | None
    gap_micros: int
    correction_micros: int = 0


class Funds(Layout, frozen=True):
    held_micros: Array
    unexplained_micros: Array
    silent_premiums_micros: Array
    feeder_weights_qwh: Array
    district_weights_qwh: Array
    inherited_gaps_micros: Array
    balancing_micros: int = 0
    district_gap_micros: int = 0
    rent_micros: int = 0
    default_fund_micros: int = 0
    recent_rents_micros: tuple[int, ...] = ()
    provisional_rulings: tuple[ProvisionalRuling, ...] = ()
    is_district_gap_dismissed: bool = False
    paid_silent_premiums_micros: dict[int, int] = field(default_factory=dict)


class Unwind(Layout, frozen=True):
    loss_micros: int
    charges_micros: Array


class Exposure(Layout, frozen=True):
    losses_micros: Array
    unwinds: dict[int, Unwind]


class Period(Layout, frozen=True):
    first_interval: int
    amounts_micros: Array
    energy_qwh: Array
    exposure: Exposure
    end_interval: int = 0
    due_ms: int = 0
    grace_day_count: int = 0


class Calls(Layout, frozen=True):
    issued_micros: Array
    carried_micros: Array
    receipts_micros: Array
    max_receipts_micros: Array
    earlier_receipts_micros: Array
    due_ms: int = 0


class Allocation(Layout, frozen=True):
    write_offs_micros: Array
    charges_micros: Array


class Clearing(Layout, frozen=True):
    deposits_micros: Array
    required_micros: Array
    term_debts_micros: Array
    arrears_micros: Array
    payments_micros: Array
    settled_losses_micros: Array
    open_losses_micros: Array
    recurring_micros: Array
    open_period: Period
    calls: Calls
    approvals: dict[bytes, Approval]
    closed_periods: tuple[Period, ...] = ()
    reserve_micros: int = 0
    batch_number: int = 0
    complete_until_ms: int = 0
    allocations: tuple[Allocation, ...] = ()


class Redispatch(Layout, frozen=True):
    row_w: Array
    change_w: Array
    late_w: Array
    projected_w: dict[int, int] = field(default_factory=dict)


class Credit(Layout, frozen=True):
    collateral_micros: Array
    available_micros: Array
    envelope_w: Array
    measured_counts: Array
    delivered_w: Array
    miss_scores: Array
    suspension_end_intervals: Array
    redispatches: dict[int, Redispatch] = field(default_factory=dict)


class Penalties(Layout, frozen=True):
    due_micros: dict[int, int]
    flagged_sites: tuple[int, ...] = ()
    clean_prices: Array | None = None
    clean_feeder_prices: dict[int, Array] = field(default_factory=dict)


class PriceHistory(Layout, frozen=True):
    usual_prices: tuple[dict[int, tuple[int, ...]], ...] = ({}, {})
    scarce_intervals: tuple[tuple[int, ...], ...] = ((), ())
    feeder_scarce_intervals: dict[int, tuple[tuple[int, ...], ...]] = field(default_factory=dict)


class Claim(Layout, frozen=True):
    first_interval: int
    interval: int
    market: int
    imbalance_w: int
    bids_w: Array
    positions_w: Array
    held_w: Array
    feeder: int | None
    is_secondary: bool = False
    moving_sites: tuple[int, ...] = ()


class MonthPeak(Layout, frozen=True):
    excess_w: int = -34359738367
    masked_base_peak_w: int = 0
    billed_w: int = 0


class PeakLimits(Layout, frozen=True):
    approved_micros_per_kw: int
    drawn_w: int
    tolerance_w: int


class Import(Layout, frozen=True):
    site: int
    interval: int
    terms: GridTerms
    limits: PeakLimits
    power_w: int


class Imports(Layout, frozen=True):
    queue: tuple[Import, ...] = ()
    slacks_w: dict[int, int] = field(default_factory=dict)
    awaited_intervals: tuple[int, ...] = ()


class PeakCharges(Layout, frozen=True):
    peaks: dict[int, MonthPeak] = field(default_factory=dict)
    due_micros: dict[int, dict[int, int]] = field(default_factory=dict)
    rents_micros: dict[int, dict[int, int]] = field(default_factory=dict)
    imports: Imports = Imports()


class Accounts(Layout, frozen=True):
    metering: Metering
    services: dict[int, dict[bytes, Approval]]
    proposals: dict[bytes, OpenProposal]
    positions: dict[int, Position]
    cases: Cases
    funds: Funds
    clearing: Clearing
    credit: Credit
    penalties: Penalties
    tariffs: dict[int, Tariff]
    unsettled_interval: int
    settlement_deadline_ms: int | None = None
    price_history: PriceHistory = PriceHistory()
    claims: tuple[Claim, ...] = ()
    corrected_w: dict[int, tuple[int, ...]] = field(default_factory=dict)
    bills: BillsReference | None = None
    unproven_keys: tuple[bytes, ...] = ()
    secret: bytes = b""
    peak_charges: PeakCharges = PeakCharges()


class Correction(Layout, frozen=True):
    start_ms: int
    deadline_ms: int
    expected_w: Array
    power_w: Array
    is_single_interval: bool = False
    untraded_w: dict[int, int] = field(default_factory=dict)


class Plan(Layout, frozen=True):
    solve: int
    first_interval: int
    prices: Array
    shift_w: Array
    power_w: Array
    rounds: Array
    premiums: tuple[tuple[int, Array], ...] = ()
    margins: tuple[Margin, ...] = ()
    correction: Correction | None = None
    is_cut: Array | None = None
    curtailed_sites: tuple[int, ...] = ()


class Schedule(Layout, frozen=True):
    plan: Plan
    reference: ScheduleReference


class WarmStart(Layout, frozen=True):
    first_interval: int
    prices: Array
    reference_w: Array
    weights: Array
    premiums: tuple[tuple[int, Array], ...] = ()
    overdue_count: int = 0
    step_count: int = 0


class Restriction(Layout, frozen=True):
    rate_debt_end_ms: int = 0
    bounds_by_interval: dict[int, Bounds] = field(default_factory=dict)


class EntryVerdict(Layout, frozen=True):
    subject: int
    sequence: int
    digest: bytes
    height: int
    rejection: int | None


class History(Layout, frozen=True):
    min_sequence: int
    verdicts: tuple[EntryVerdict, ...] = ()


class Histories(Layout, frozen=True):
    of_members: dict[bytes, History] = field(default_factory=dict)
    of_outsiders: dict[bytes, History] = field(default_factory=dict)
    forgotten_until_ms: int = 0


class Repeat(Layout, frozen=True):
    search: WarmStart | None = None
    range_extensions_w: tuple[Array, ...] = ()
    min_allowed_w: Array | None = None


class MarginCuts(Layout, frozen=True):
    removed_limits: tuple[int, ...] = ()
    reduced_limits: tuple[int, ...] = ()
    full_feeders: tuple[int, ...] = ()


class State(Layout, frozen=True):
    encoded_changes: bytes
    root: bytes
    standings: tuple[SiteDeclarations, ...]
    is_site_expected: Array
    rolled_interval: int
    accounts: Accounts
    time_ms: int = 0
    checkpoint_height: int = 0
    flag_height: int = 0
    solve_count: int = 0
    is_solve_requested: bool = False
    solve: None = None
    schedule: Schedule | None = None
    warm_start: WarmStart | None = None
    flagged_validators: tuple[int, ...] = ()
    rejoins: tuple[tuple[int, bytes], ...] = ()
    is_migrated: bool = False
    correction_times_ms: dict[int, int] = field(default_factory=dict)
    lost_limits_ms: tuple[dict[int, int], ...] = ({}, {})
    after_failure_ms: int = 0
    drift_delay_end_ms: int = 0
    restrictions: tuple[dict[int, Restriction], ...] = ({}, {})
    histories: Histories = Histories()
    missed_solve: MissedSolve | None = None
    is_repeat_due: bool = False
    repeat: Repeat = Repeat()
    drift_wait_start_ms: int | None = None
    slow_sites: tuple[int, ...] = ()
    confirmation_ms: int = 0
    margin_cuts: MarginCuts = MarginCuts()
    is_ramp_relaxed: bool = False
    range_extensions_w: dict[int, Array] = field(default_factory=dict)

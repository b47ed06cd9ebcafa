"""The encoded state of rules version 4 (release 0.4.0). It never changes.

The records and their defaults have the names of that release, whose source explains each field. Those that it
has not changed come from layout 3. `tables_4.py` has the columns of the tables.
"""

import numpy as np
from msgspec import field

from gridquorum.market.migration.copying import Array, Layout
from gridquorum.market.migration.layout_3 import (
    Allocation,
    Cases,
    Claim,
    DriftTrigger,
    Evidence,
    Exposure,
    FeederTrades,
    Histories,
    MarginCuts,
    Meter,
    Monitor,
    MonthPeak,
    OpenProposal,
    Period,
    PriceHistory,
    Repeat,
    Restriction,
    RetiredMeter,
    SetPointChange,
    WarmStart,
)
from gridquorum.market.migration.protocol_records import (
    Approval,
    BillsReference,
    Bounds,
    DriftAccount,
    Fallback,
    Margin,
    MissedSolve,
    PeakCharge,
)


class SiteDeclarations(Layout, frozen=True):
    bounds: tuple[Bounds, Bounds]
    fallback: Fallback | None = None
    request_debt_end_ms: int = 0
    salt: bytes = b""
    return_debt_end_ms: int = 0
    request_time_ms: int | None = None


class ResendGrant(Layout, frozen=True):
    height: int
    entry_digest: bytes | None


class Quotas(Layout, frozen=True):
    full_times_ms: dict[bytes, int] = field(default_factory=dict)
    resend_grants: dict[bytes, ResendGrant] = field(default_factory=dict)


class Membership(Layout, frozen=True):
    declarations: tuple[SiteDeclarations, ...]
    proposals: dict[bytes, OpenProposal] = field(default_factory=dict)
    unproven_keys: tuple[bytes, ...] = ()
    histories: Histories = Histories()
    flagged_validators: tuple[int, ...] = ()
    rejoins: tuple[tuple[int, bytes], ...] = ()
    quotas: Quotas = Quotas()


class Usage(Layout, frozen=True):
    span_batches: tuple[Array, ...]
    silent_counts: Array


class Metering(Layout, frozen=True):
    meters: tuple[Meter, ...]
    meter_by_key: dict[bytes, int]
    table: Array
    usage: Usage
    service_count: int = 0
    last_interval: tuple[Array, Array] | None = None
    retired_meters: dict[bytes, RetiredMeter] = field(default_factory=dict)
    services: dict[int, dict[bytes, Approval]] = field(default_factory=dict)


class LevelMonitor(Layout, frozen=True):
    keys: Array
    monitor: Monitor
    evidence: Evidence
    postponement_counts: Array


class GapMonitors(Layout, frozen=True):
    levels: tuple[LevelMonitor, ...] = ()
    feeder_loss_ppm: int = 0


class Redispatch(Layout, frozen=True):
    row_w: Array
    change_w: Array
    projected_w: dict[int, int] = field(default_factory=dict)
    largest_traded_w: dict[int, int] = field(default_factory=dict)


class Credit(Layout, frozen=True):
    collateral_micros: Array
    available_micros: Array
    envelope_w: Array
    measured_counts: Array
    delivered_w: Array
    miss_scores: Array
    suspension_end_intervals: Array
    buyback_losses_micros: Array
    redispatches: dict[int, Redispatch] = field(default_factory=dict)


class CreditState(Layout, frozen=True):
    ranges: Credit
    cases: Cases = Cases({}, {})
    claims: tuple[Claim, ...] = ()
    charged_solves: tuple[int, ...] = ()
    corrected_w: dict[int, tuple[int, ...]] = field(default_factory=dict)


class Posting(Layout, frozen=True):
    kind: int
    market: int | None
    amounts_micros: Array


class MeteringParameters(Layout, frozen=True):
    meter_tolerance_ppm: int = 15000
    meter_noise_ppm: int = 3000
    feeder_loss_ppm: int = 0
    drift_threshold_ppm: int = 5000
    shift_cap_ppm: int = 50000
    meter_shift_cap_ppm: int = 20000
    min_meter_shift_cap_w: int = 100000
    deviation_adder_micros_per_kwh: int = 30000
    deposit_micros_per_kw: int = 1000000


class MeterNetwork(Layout, frozen=True):
    parents: Array
    site_nodes: Array
    connections_w: Array
    grid_sites: tuple[int, ...]
    parameters: MeteringParameters
    shared_limit_site: int | None = None


class OpenDay(Layout, frozen=True):
    first_interval: int
    end_interval: int
    postings: tuple[Posting, ...] = ()
    network: MeterNetwork | None = None
    provisional_ms: int = 0
    gaps_micros: Array = field(default_factory=lambda: np.zeros(0, np.int64))


class Installations(Layout, frozen=True):
    sites: Array
    feeders: Array
    starts_ms: Array
    ends_ms: Array
    ratings_w: Array
    resolutions_wh: Array
    max_sample_ages_ms: Array
    opening_registers_wh: Array
    closing_registers_wh: Array
    keys: Array
    page_bases_wh: Array


class Anchors(Layout, frozen=True):
    times_ms: Array
    registers_wh: Array
    offsets_wh: Array
    billed_wh: Array
    adjusted_wh: Array
    is_estimated: Array
    price_sums: Array
    price_counts: Array


class Glitch(Layout, frozen=True):
    node: int
    market: int
    spans: tuple[tuple[int, int], tuple[int, int]]
    amount_wh: int
    is_exact: bool
    is_large: bool = False


class MeterHistory(Layout, frozen=True):
    anchors: Anchors
    monitors: GapMonitors = GapMonitors()
    glitches: tuple[Glitch, ...] = ()
    blackout_nodes: tuple[int, ...] = ()
    doubted_nodes: tuple[int, ...] = ()


class EnergySpan(Layout, frozen=True):
    first_interval: int
    end_interval: int
    weights_wh: Array


class UtilityAccounts(Layout, frozen=True):
    flows: Array = field(default_factory=lambda: np.zeros((0, 8), np.int64))
    peaks: dict[int, MonthPeak] = field(default_factory=dict)
    invoiced_intervals: dict[int, int] = field(default_factory=dict)
    energy_spans: tuple[EnergySpan, ...] = ()


class SuspenseAccounts(Layout, frozen=True):
    balances_micros: Array = field(default_factory=lambda: np.zeros((0, 2), np.int64))
    weights_wh: Array | None = None


class SettlementHistory(Layout, frozen=True):
    meters: MeterHistory
    utility: UtilityAccounts = UtilityAccounts()
    suspense: SuspenseAccounts = SuspenseAccounts()
    balancing_micros: int = 0
    max_supply_w: Array = field(default_factory=lambda: np.zeros((0, 2), np.int64))
    charged_solves: tuple[int, ...] = ()


class PackedColumn(Layout, frozen=True):
    base: int
    width: int = 0
    data: bytes = b""
    exceptions: bytes = b""


class PackedTable(Layout, frozen=True):
    row_count: int
    columns: tuple[PackedColumn, ...]


class ReadingPage(Layout, frozen=True):
    first_readings: PackedTable
    last_readings: PackedTable
    digest: bytes


class PlannedInterval(Layout, frozen=True):
    rows_w: PackedTable
    prices: PackedTable
    parameters: MeteringParameters
    height: int
    ruled_nodes: tuple[int, ...] = ()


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
    excess_price: int = 0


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


class ProvisionalTrade(Layout, frozen=True):
    final: "Position | None"
    deniers: tuple[int, ...]
    deadline_interval: int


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
    baselines: PackedTable | None = None
    is_fee_waived: bool = False
    is_grid_at_limit: bool = False
    provisional: ProvisionalTrade | None = None
    packed_late_w: bytes | None = None


class ProjectedDeviation(Layout, frozen=True):
    site: int
    corrected_row_w: int
    projected_w: int


class Denial(Layout, frozen=True):
    site: int
    certified_row_w: tuple[int, ...]
    other_prices: tuple[int, ...]


class GapRuling(Layout, frozen=True):
    node: int
    verdict: int
    liable_site: int | None = None


class FrozenClaim(Layout, frozen=True):
    first_interval: int
    market: int
    imbalance_w: int
    powers_w: PackedTable
    feeder: int | None
    is_secondary: bool
    moving_sites: tuple[int, ...]
    stopped_sites: tuple[int, ...]
    tolerance_w: int
    price_cap_micros_per_kwh: int


class IntervalTerms(Layout, frozen=True):
    plan: PlannedInterval
    position: Position
    reference_prices: tuple[int, ...]
    gains_micros: PackedTable
    results_micros: PackedTable
    approved_peak_micros_per_kw: int
    projected_deviations: tuple[ProjectedDeviation, ...]
    traded_deviations_w: PackedTable
    resold_deviations_w: PackedTable
    denials: tuple[Denial, ...]
    rulings: tuple[GapRuling, ...]
    claims: tuple[FrozenClaim, ...]
    overrun_price_micros_per_kwh: int
    digest: bytes = bytes(32)


class Window(Layout, frozen=True):
    first_interval: int
    billed_count: int
    lookahead_count: int = 7


class DownstreamSums(Layout, frozen=True):
    net_wh: Array
    gross_wh: Array
    rounding_wh: Array
    slack_wh: Array
    has_open_meter: Array
    has_estimate: Array


class Residuals(Layout, frozen=True):
    excess_wh: Array
    threshold_wh: Array
    slack_wh: Array
    has_open_meter: Array
    has_estimate: Array


class LateEnergy(Layout, frozen=True):
    energy_wh: Array
    prices: Array


class SeriesChunk(Layout, frozen=True):
    meters: Array
    table: PackedTable


class Repair(Layout, frozen=True):
    meter: int
    market: int
    changes_wh: Array


class DayValidation(Layout, frozen=True):
    network: MeterNetwork
    installations: Installations
    window: Window
    pages: dict[int, ReadingPage]
    sums: DownstreamSums | None
    residuals: Residuals | None
    rounding_wh: Array
    evidence_wh: Array
    late: LateEnergy
    interruption_counts: Array | None
    is_blackout: Array
    is_in_doubt: Array
    is_undecided: Array
    tally: Array
    phase: int = 0
    cursor: int = 0
    chunks: tuple[SeriesChunk, ...] = ()
    glitches: tuple[Glitch, ...] = ()
    repairs: tuple[Repair, ...] = ()


class Overrun(Layout, frozen=True):
    interval: int
    excess_w: int
    price_micros_per_kwh: int


class Pool(Layout, frozen=True):
    amount_micros: int
    total_weight_wh: int


class DaySummary(Layout, frozen=True):
    first_interval: int
    interval_count: int
    rent_pool: Pool
    balancing_pool: Pool
    suspense_payments_micros: tuple[tuple[int | None, int], ...]
    balancing_payment_micros: int
    default_fund_payment_micros: int = 0
    overruns: tuple[Overrun, ...] = ()


class FinalRun(Layout, frozen=True):
    validation: DayValidation
    opening_anchors: Anchors
    postings: tuple[Posting, ...]
    rent_micros: int
    losses_micros: Array
    suspense: SuspenseAccounts
    weights_wh: Array
    is_present: Array
    exposure: Exposure
    rulings: tuple[GapRuling, ...] = ()
    overruns: tuple[Overrun, ...] = ()
    charged_count: int = 0
    billed_count: int = 0
    summary: DaySummary | None = None
    loss_weights_wh: Array | None = None


class OpenDays(Layout, frozen=True):
    days: tuple[OpenDay, ...]
    installations: Installations
    reported_until_ms: Array
    history: SettlementHistory
    next_interval: int
    pages: dict[int, ReadingPage] = field(default_factory=dict)
    terms: dict[int, IntervalTerms] = field(default_factory=dict)
    run: FinalRun | None = None
    run_gaps_micros: Array = field(default_factory=lambda: np.zeros(0, np.int64))
    changed_installations: tuple[int, ...] = ()


class Calls(Layout, frozen=True):
    issued_micros: Array
    carried_micros: Array
    receipts_micros: Array
    max_receipts_micros: Array
    earlier_receipts_micros: Array
    next_grace_ms: Array
    due_ms: int = 0


class Clearing(Layout, frozen=True):
    deposits_micros: Array
    required_micros: Array
    term_debts_micros: Array
    arrears_micros: Array
    payments_micros: Array
    resettlements_micros: Array
    blocked_micros: Array
    inherited_gaps_micros: Array
    settled_losses_micros: Array
    open_losses_micros: Array
    recurring_micros: Array
    open_period: Period
    provisional_days: tuple[Period, ...]
    calls: Calls
    approvals: dict[bytes, Approval]
    closed_periods: tuple[Period, ...] = ()
    reserve_micros: int = 0
    batch_number: int = 0
    complete_until_ms: int = 0
    allocations: tuple[Allocation, ...] = ()
    default_fund_micros: int = 0


class DeniedTrade(Layout, frozen=True):
    change_w: tuple[int, ...]
    gain_micros: int


class Penalties(Layout, frozen=True):
    due_micros: dict[int, int]
    flagged_sites: tuple[int, ...] = ()
    clean_prices: Array | None = None
    clean_feeder_prices: dict[int, Array] = field(default_factory=dict)
    surcharges_micros: dict[int, int] = field(default_factory=dict)
    denied_trades: dict[int, dict[int, DeniedTrade]] = field(default_factory=dict)


class OfferStep(Layout, frozen=True):
    is_export: bool
    prices_micros_per_kwh: tuple[tuple[int, int], ...]
    limits_w: tuple[tuple[int, int], ...]
    is_out_of_service: bool = False


class GridOutage(Layout, frozen=True):
    end_interval: int
    limits_w: bytes


class Tariff(Layout, frozen=True, tag=31):
    site: int
    sequence: int
    first_interval: int
    prices_micros_per_kwh: bytes
    limits_w: bytes
    current_limits_w: tuple[int, int] | None = None
    solve: int | None = None
    peak_charge: PeakCharge | None = None
    is_offer: bool = False
    own_flows_w: bytes | None = None
    is_price_range: bool = False
    offer_steps: tuple[OfferStep, ...] = ()
    outage: GridOutage | None = None
    excess_price_micros_per_kwh: int = 0


class FinalDayReference(Layout, frozen=True):
    end_interval: int
    height: int
    root: bytes
    first_part_height: int


class BillsPart(Layout, frozen=True):
    first_site: int
    site_count: int
    height: int
    root: bytes


class FinalBillsLog(Layout, frozen=True):
    reference: FinalDayReference | None = None
    cutoff_height: int = 0
    parts: tuple[BillsPart, ...] = ()


class UtilityInvoices(Layout, frozen=True):
    approvals: dict[bytes, Approval] = field(default_factory=dict)
    due_micros: Array | None = None


class Settlement(Layout, frozen=True):
    days: OpenDays
    clearing: Clearing
    deadline_ms: int | None = None
    positions: dict[int, Position] = field(default_factory=dict)
    penalties: Penalties = Penalties({})
    tariffs: dict[int, Tariff] = field(default_factory=dict)
    price_history: PriceHistory = PriceHistory()
    bills: BillsReference | None = None
    secret: bytes = b""
    peaks: dict[int, MonthPeak] = field(default_factory=dict)
    final_bills: FinalBillsLog = FinalBillsLog()
    invoices: UtilityInvoices = UtilityInvoices()


class CorrectedRows(Layout, frozen=True):
    offsets_w: dict[int, Array]
    changes: tuple[SetPointChange, ...] = ()
    added_shift_w: tuple[int, ...] = (0, 0)
    set_points_w: dict[int, Array] = field(default_factory=dict)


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


class Balancing(Layout, frozen=True):
    drift: Drift
    flow_errors_w: Array
    correction_times_ms: dict[int, int] = field(default_factory=dict)
    lost_limits_ms: tuple[dict[int, int], ...] = ({}, {})
    after_failure_ms: int = 0
    estimated_limits: tuple[tuple[int, ...], ...] = ()


class Correction(Layout, frozen=True):
    start_ms: int
    deadline_ms: int
    expected_w: Array
    power_w: Array
    set_points_w: Array
    is_single_interval: bool = False
    untraded_w: dict[int, int] = field(default_factory=dict)


class Relaxation(Layout, frozen=True):
    interval: int
    prices: Array
    premiums: tuple[tuple[int, Array], ...]
    sites: tuple[int, ...]
    power_w: dict[int, Array]
    usual_prices: Array | None = None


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
    is_certified: bool | None = None
    deniers: tuple[int, ...] = ()
    relaxation: Relaxation | None = None


class ScheduleReference(Layout, frozen=True):
    solve: int
    height: int
    root: bytes
    binding_interval: int | None = None
    corrected_interval: int | None = None
    is_certified: bool | None = None


class Schedule(Layout, frozen=True):
    plan: Plan
    reference: ScheduleReference


class MissingSite(Layout, frozen=True):
    end_ms: int
    next_wait_ms: int = 0


class RoundViews(Layout, frozen=True):
    solve: int = 0
    views: tuple[int, ...] = ()


class DeferredRequests(Layout, frozen=True):
    priority: int | None = None
    last_solve_ms: tuple[int, int] | None = (0, 0)


class State(Layout, frozen=True):
    encoded_changes: bytes
    root: bytes
    membership: Membership
    metering: Metering
    reconciliation: GapMonitors
    credit: CreditState
    settlement: Settlement
    balancing: Balancing
    is_site_expected: Array
    rolled_interval: int
    time_ms: int = 0
    checkpoint_height: int = 0
    flag_height: int = 0
    solve_count: int = 0
    is_solve_requested: bool = False
    solve: None = None
    schedule: Schedule | None = None
    warm_start: WarmStart | None = None
    is_migrated: bool = False
    drift_delay_end_ms: int = 0
    restrictions: tuple[dict[int, Restriction], ...] = ({}, {})
    missed_solve: MissedSolve | None = None
    is_repeat_due: bool = False
    repeat: Repeat = Repeat()
    drift_wait_start_ms: int | None = None
    slow_sites: tuple[int, ...] = ()
    missing_sites: dict[int, MissingSite] = field(default_factory=dict)
    confirmation_ms: int = 0
    margin_cuts: MarginCuts = MarginCuts()
    is_ramp_relaxed: bool = False
    range_extensions_w: dict[int, Array] = field(default_factory=dict)
    round_views: RoundViews = RoundViews()
    deferred_requests: DeferredRequests = DeferredRequests()
    is_outage_reported: bool = False

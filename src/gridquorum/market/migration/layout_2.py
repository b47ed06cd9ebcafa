"""The encoded state of rules version 2 (release 0.2.0). It never changes."""

from msgspec import Raw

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
    Ruling,
    ScheduleReference,
    Tariff,
)


class SiteDeclarations(Layout, frozen=True):
    bounds: tuple[Bounds, Bounds]
    fallback: Fallback | None
    last_entries: tuple[tuple[int, bytes], ...]
    request_debt_end_ms: int
    salt: bytes


class Meter(Layout, frozen=True):
    card: MeterCard
    service_count: int
    service_height: int
    secret: bytes


class Usage(Layout, frozen=True):
    span_batches: tuple[Array, ...]
    estimate_start_ms: Array
    estimated_wh: Array
    estimate_prices_micros_per_kwh: Array
    deferred_correction_wh: Array
    incomplete_counts: Array


class DriftTrigger(Layout, frozen=True):
    power_w: Array
    planned_power_w: Array
    outlook_qwh: Array
    allowance_times_ms: Array
    backlog_times_ms: Array
    thresholds_qwh: tuple[int, ...]
    due_ms: int | None


class SetPointChange(Layout, frozen=True):
    time_ms: int
    power_w: Array


class CorrectedRows(Layout, frozen=True):
    offsets_w: dict[int, Array]
    changes: tuple[SetPointChange, ...]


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
    published_accounts: tuple[DriftAccount, ...]
    is_shift_requested: tuple[bool, ...]
    grid_residual_qwh: int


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


class GapChecks(Layout, frozen=True):
    feeders: Monitor
    district: Monitor
    feeder_evidence: Evidence
    district_evidence: Evidence


class Metering(Layout, frozen=True):
    meters: tuple[Meter, ...]
    meter_by_key: dict[bytes, int]
    table: Array
    usage: Usage
    drift: Drift
    gap_checks: GapChecks
    flow_errors_w: Array
    service_count: int
    last_interval: tuple[Array, Array] | None


class OpenProposal(Layout, frozen=True):
    proposal: Raw
    supporters: tuple[bytes, ...]


class GridTerms(Layout, frozen=True):
    import_price: int
    export_price: int
    max_import_w: int
    max_export_w: int


class Rent(Layout, frozen=True):
    amount_micros: int
    terms: GridTerms


class FeederTrades(Layout, frozen=True):
    prices_micros_per_kwh: tuple[int, ...]
    shadow_prices: tuple[int, ...]
    lowest_prices: tuple[int, ...]
    highest_prices: tuple[int, ...]
    rent_micros: int
    price_caps: tuple[int, ...]


class Position(Layout, frozen=True):
    packed_power_w: bytes
    packed_traded_micros: bytes
    prices_micros_per_kwh: tuple[int, ...]
    shadow_prices: tuple[int, ...]
    lowest_prices: tuple[int, ...]
    highest_prices: tuple[int, ...]
    price_caps: tuple[int, ...]
    rents: dict[int, Rent]
    shift_w: tuple[int, ...]
    draw_w: tuple[int, ...]
    unshifted_grid_w: int
    row_count: int
    feeders: dict[int, FeederTrades]
    first_prices: tuple[int, ...]


class Case(Layout, frozen=True):
    flag: Flag
    disputes: dict[bytes, str]
    rulings: dict[bytes, Approval]
    suspects: tuple[int, ...]


class Resolution(Layout, frozen=True):
    flag: Flag
    ruling: Ruling


class Cases(Layout, frozen=True):
    open_cases: dict[int, Case]
    cleared_ms: dict[int, int]
    case_count: int
    resolutions: tuple[Resolution, ...]


class Funds(Layout, frozen=True):
    held_micros: Array
    unexplained_micros: Array
    silent_premiums_micros: Array
    balancing_micros: int
    district_gap_micros: int
    rent_micros: int
    default_fund_micros: int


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
    end_interval: int
    due_ms: int


class Calls(Layout, frozen=True):
    called_micros: Array
    overdue_micros: Array
    due_ms: int


class Clearing(Layout, frozen=True):
    deposits_micros: Array
    required_micros: Array
    term_debts_micros: Array
    arrears_micros: Array
    payments_micros: Array
    settled_losses_micros: Array
    open_losses_micros: Array
    open_period: Period
    calls: Calls
    approvals: dict[bytes, Approval]
    closed_periods: tuple[Period, ...]
    reserve_micros: int
    batch_number: int
    complete_until_ms: int


class Credit(Layout, frozen=True):
    collateral_micros: Array
    available_micros: Array
    envelope_w: Array
    measured_counts: Array
    delivered_w: Array
    miss_scores: Array
    suspension_end_intervals: Array


class Penalties(Layout, frozen=True):
    due_micros: dict[int, int]
    flagged_sites: tuple[int, ...]
    clean_prices: Array | None
    clean_feeder_prices: dict[int, Array]


class PriceHistory(Layout, frozen=True):
    usual_prices: tuple[dict[int, tuple[int, ...]], ...]
    scarce_intervals: tuple[tuple[int, ...], ...]
    feeder_scarce_intervals: dict[int, tuple[tuple[int, ...], ...]]


class Claim(Layout, frozen=True):
    first_interval: int
    interval: int
    market: int
    imbalance_w: int
    bids_w: Array
    positions_w: Array
    held_w: Array
    is_staked: Array
    feeder: int | None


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
    settlement_deadline_ms: int | None
    price_history: PriceHistory
    claims: tuple[Claim, ...]
    bills: BillsReference | None
    unproven_keys: tuple[bytes, ...]


class Correction(Layout, frozen=True):
    start_ms: int
    deadline_ms: int
    expected_w: Array
    power_w: Array
    is_single_interval: bool


class Plan(Layout, frozen=True):
    solve: int
    first_interval: int
    prices: Array
    shift_w: Array
    power_w: Array
    rounds: Array
    premiums: tuple[tuple[int, Array], ...]
    margins: tuple[Margin, ...]
    correction: Correction | None


class Schedule(Layout, frozen=True):
    plan: Plan
    reference: ScheduleReference


class WarmStart(Layout, frozen=True):
    first_interval: int
    prices: Array
    reference_w: Array
    weights: Array
    premiums: tuple[tuple[int, Array], ...]


class Restriction(Layout, frozen=True):
    signer: bytes
    sequence: int
    digest: bytes
    rate_debt_end_ms: int
    bounds_by_interval: dict[int, Bounds]


class State(Layout, frozen=True):
    encoded_changes: bytes
    root: bytes
    standings: tuple[SiteDeclarations, ...]
    is_site_expected: Array
    rolled_interval: int
    accounts: Accounts
    time_ms: int
    checkpoint_height: int
    flag_height: int
    solve_count: int
    is_solve_requested: bool
    solve: None
    schedule: Schedule | None
    warm_start: WarmStart | None
    flagged_validators: tuple[int, ...]
    rejoins: tuple[tuple[int, bytes], ...]
    is_migrated: bool
    correction_times_ms: dict[int, int]
    lost_limits_ms: dict[int, int]
    after_failure_ms: int
    drift_delay_end_ms: int
    restrictions: tuple[dict[int, Restriction], ...]

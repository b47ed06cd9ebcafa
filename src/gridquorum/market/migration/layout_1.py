"""The encoded state of rules version 1 (release 0.1.0). It never changes.

A `packed_` field holds little-endian 64-bit integers, by site and market unless it is a monitor's.
"""

from msgspec import Raw

from gridquorum.market.migration.copying import Array, Layout
from gridquorum.market.migration.protocol_records import (
    Approval,
    BillsReference,
    Bounds,
    DriftAccount,
    Fallback,
    Flag,
    MeterCard,
    Ruling,
    ScheduleReference,
)


class Standing(Layout, frozen=True):
    bounds: tuple[Bounds, Bounds]
    fallback: Fallback | None
    last_entries: tuple[tuple[int, bytes], ...]
    request_debt_end_ms: int
    salt: bytes
    changed_solve: int


class ChainLink(Layout, frozen=True):
    sequence: int
    digest: bytes
    height: int


class Sample(Layout, frozen=True):
    time_ms: int
    registers_wh: tuple[int, ...]
    height: int


class Span(Layout, frozen=True):
    start_ms: int
    end_ms: int
    steps_wh: tuple[int, ...]


class Estimate(Layout, frozen=True):
    start_ms: int
    net_wh: tuple[int, ...]
    prices_micros_per_kwh: tuple[int, ...]


class Usage(Layout, frozen=True):
    spans: tuple[Span, ...]
    estimate: Estimate | None
    incomplete_count: int


class Meter(Layout, frozen=True):
    card: MeterCard
    links: tuple[ChainLink, ...]
    last_time_ms: int
    base: Sample | None
    suspect: Sample | None
    is_suspended: bool
    service_count: int
    service_height: int
    usage: Usage
    secret: bytes


class OpenProposal(Layout, frozen=True):
    proposal: Raw
    supporters: tuple[bytes, ...]


class Position(Layout, frozen=True):
    packed_power_w: bytes
    packed_traded_micros: bytes
    prices_micros_per_kwh: tuple[int, ...]
    shift_w: tuple[int, ...]
    draw_w: tuple[int, ...]
    unshifted_grid_w: int
    row_count: int


class Detector(Layout, frozen=True):
    site_power_w: dict[int, tuple[int, ...]]
    power_w: tuple[int, ...]
    planned_power_w: tuple[int, ...]
    fresh_qwh: tuple[int, ...]
    noise_qwh: tuple[int, ...]
    threshold_qwh: tuple[int, ...]
    next_trigger_ms: int


class Drift(Layout, frozen=True):
    accounts: tuple[DriftAccount, ...]
    interval: int
    packed_counted_qwh: bytes
    packed_earlier_qwh: tuple[bytes, ...]
    packed_used_qwh: bytes
    detector: Detector
    is_shift_requested: tuple[bool, ...]
    grid_residual_qwh: int


class Regression(Layout, frozen=True):
    packed_errors: bytes
    packed_covariance: bytes
    sample_count: int
    chi_squared: int


class Step(Layout, frozen=True):
    regression: Regression
    packed_sums: bytes
    squared_step: int
    sample_count: int
    district_regression: Regression | None
    district_excess: int


class Monitor(Layout, frozen=True):
    packed_pending: bytes
    has_pending_gap: bool
    is_ruled: bool
    excess_ppm: int
    regression: Regression | None
    first_height: int
    packed_inside_misfits: bytes
    packed_outside_misfits: bytes
    outside_sample_count: int
    alarm_sample_count: int
    packed_baseline: bytes
    step: Step | None
    has_stepped: bool
    candidate: int | None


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
    held_micros: tuple[int, ...]
    deposits_micros: tuple[int, ...]
    unexplained_micros: tuple[int, ...]
    balancing_micros: int
    district_gap_micros: int


class IntervalRecord(Layout, frozen=True):
    interval: int
    packed_promised_w: bytes
    packed_delivered_w: bytes
    packed_is_measured: bytes


class MeterHistory(Layout, frozen=True):
    packed_lowest_w: bytes
    packed_highest_w: bytes
    packed_measured_counts: bytes
    recent: tuple[IntervalRecord, ...]


class Accounts(Layout, frozen=True):
    meters: tuple[Meter, ...]
    meter_by_key: dict[bytes, int]
    services: dict[int, dict[bytes, Approval]]
    proposals: dict[bytes, OpenProposal]
    positions: dict[int, Position]
    drift: Drift
    monitors: tuple[tuple[Monitor, ...], ...]
    cases: Cases
    funds: Funds
    history: MeterHistory
    penalties_micros: dict[int, int]
    unsettled_interval: int
    settlement_deadline_ms: int | None
    settled_prices_micros_per_kwh: tuple[int, ...]
    bills: BillsReference | None
    district_monitor: Monitor
    district_meter_count: int


class Conduct(Layout, frozen=True):
    miss_bits: Array
    cap_end_intervals: Array
    suspect_end_intervals: Array
    uncovered_end_intervals: Array
    signed_solves: Array
    commitment_end_intervals: Array
    signers: dict[int, Array]
    clean_prices: Array | None


class Plan(Layout, frozen=True):
    solve: int
    first_interval: int
    prices: Array
    shift_w: Array
    power_w: Array
    rounds: Array


class Schedule(Layout, frozen=True):
    plan: Plan
    reference: ScheduleReference


class WarmStart(Layout, frozen=True):
    first_interval: int
    prices: Array
    reference_w: Array
    weights: Array


class State(Layout, frozen=True):
    encoded_changes: bytes
    root: bytes
    standings: tuple[Standing, ...]
    is_site_expected: Array
    rolled_interval: int
    accounts: Accounts
    conduct: Conduct
    time_ms: int
    checkpoint_height: int
    flag_height: int
    solve_count: int
    solve_start_ms: int
    is_solve_requested: bool
    solve: None
    schedule: Schedule | None
    warm_start: WarmStart | None
    flagged_validators: tuple[int, ...]
    rejoins: tuple[tuple[int, bytes], ...]

"""The content of `report.json`. Minutes are simulated, and count from the scenario's `start`."""

from msgspec import Struct

from gridquorum.protocol.units import INTERVAL_MS, MINUTE_MS


def convert_to_minute(time_ms: int, start_interval: int) -> float:
    return round((time_ms - start_interval * INTERVAL_MS) / MINUTE_MS, 5)


def is_sampled(solve: int, sample_spacing: int) -> bool:
    """Whether a solve has files. A schedule can be checked only together with its predecessor."""
    return -solve % sample_spacing <= 1


class FailureReport(Struct):
    cause: str
    market: str
    interval_start: str
    imbalance_kw: float
    # The contained and suspected sites, and then those that moved towards the imbalance.
    site_ids: list[str]
    # The feeder that `imbalance_kw` overloads.
    feeder: str | None = None


class SolveReport(Struct, kw_only=True):
    solve: int
    trigger: str
    outcome: str
    round_count: int
    submission_count: int
    duration_seconds: float = 0.0
    height: int
    max_imbalance_kw: float
    start_minute: float
    # Until when its target includes the drift.
    target_minute: float = 0.0
    # What it has taken in or given up while it was open.
    revisions: list[str] = []
    first_interval_start: str
    failure: FailureReport | None = None
    held_site_count: int = 0
    # None unless it was published.
    is_certified: bool | None = None
    # Responsive honest sites that had no row when the launcher stopped waiting.
    missing_row_count: int = 0
    # It began before the run was resumed, so it has no duration and no device states.
    is_interrupted: bool = False


class EventReport(Struct):
    type: str
    # Of an event that has fired: what it does to whom, as the run printed it.
    description: str = ""
    fired: bool = False
    start_minute: float | None = None
    end_minute: float | None = None
    # The latest finalized height at those times.
    start_height: int | None = None
    end_height: int | None = None
    validators: list[int] = []
    # Of an event with a `phase` that has ended: the validators that reached it.
    struck_validators: list[int] = []
    # From the end of a validator fault until its validators had caught up and voted again.
    voting_seconds: float | None = None
    # ... and until they also held the history.
    recovery_seconds: float | None = None
    # ... and until they also had every connection that a site dials.
    reconnection_seconds: float | None = None


class RejectionReport(Struct):
    site_id: str | None
    reason: str
    count: int


class FlagReport(Struct):
    site_id: str | None
    rule: str
    height: int
    validator: int | None
    feeder: str | None
    numbers: dict[str, int]


class ValidatorReport(Struct):
    index: int
    height: int
    block_hash: str
    state_root: str
    # Of the blocks and schedules that the validator served.
    content_hash: str
    error: str | None


class MarketEnergy(Struct):
    """Net draw of all sites but the grid connection."""

    scheduled_kwh: float
    # In the last schedule that had no shift in this interval.
    unshifted_kwh: float
    demand_response_kwh: float
    # None unless every site's meter has finalized readings at both ends of the interval.
    metered_kwh: float | None


class IntervalReport(Struct):
    interval_start: str
    electricity: MarketEnergy
    heat: MarketEnergy
    grid_scheduled_import_kwh: float
    grid_metered_import_kwh: float | None


class ProcessUsage(Struct):
    """Since the process last started, and without the final audit."""

    index: int
    cpu_seconds: float
    memory_bytes: int
    peak_memory_bytes: int
    sent_bytes: int
    received_bytes: int
    round_count: int
    stage_totals_ms: dict[str, float]


class HaltReport(Struct):
    message: str
    # Whether the scenario's own events left fewer validators than a quorum.
    is_caused_by_events: bool


class MemberSavings(Struct):
    """`standalone` is without cooperation. The peaks are of the electricity drawn."""

    site_id: str
    cost: float
    standalone_cost: float
    peak_kw: float
    standalone_peak_kw: float


class SavingsReport(Struct):
    """Of all sites but the grid connection, over the first plan of each of `day_count` days."""

    day_count: int
    cost: float
    standalone_cost: float
    peak_kw: float
    standalone_peak_kw: float
    # Without cooperation nothing keeps the peak within it.
    max_import_kw: float
    # The grid connection's charge for a month with that peak, which the costs do not include.
    peak_charge: float
    standalone_peak_charge: float
    members: list[MemberSavings]


class BillsReport(Struct):
    """The ledger's final days, and then the projected final bills of its other settled intervals."""

    final_interval_count: int
    projected_interval_count: int
    # In the district's currency. A site pays a positive amount.
    total_by_site: dict[str, float]


class Report(Struct, kw_only=True):
    site_count: int
    validator_count: int
    solves: list[SolveReport]
    events: list[EventReport]
    rejections: list[RejectionReport]
    redundant_entries: list[RejectionReport]
    flags: list[FlagReport]
    # The running honest validators.
    validators: list[ValidatorReport]
    replicas_identical: bool
    halt: HaltReport | None
    intervals: list[IntervalReport]
    # The ledger's running totals, by market.
    balancing_account: dict[str, dict[str, float]]
    validator_usage: list[ProcessUsage]
    site_host_usage: list[ProcessUsage]
    simulated_minutes: float
    wall_seconds: float
    sample_spacing: int = 1
    # By switchable device and ended interval: the set-points that broke a minimum load, time or run.
    broken_set_point_count: int = 0
    savings: SavingsReport | None = None
    bills: BillsReport | None = None

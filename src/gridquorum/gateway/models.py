"""The API's JSON answers. Power is in kW, and money and prices are in the district's currency.

A positive power is drawn, and a positive amount is paid by the site.
"""

from datetime import datetime
from typing import Generic, Literal, TypeVar

from msgspec import Struct

from gridquorum.gateway.health import Condition

T = TypeVar("T")


class ByMarket(Struct, Generic[T]):
    electricity: T
    heat: T


class Answer(Struct):
    """The finalized height that the answer holds for; 0 before the first block."""

    height: int


class ErrorAnswer(Answer):
    error: str


class RecordedEvent(Struct):
    """A scenario's event. `end_height` is null if it lasted until the run ended."""

    description: str
    start: datetime
    start_height: int
    end_height: int | None


class RecordedRun(Struct):
    """The heights that the parameter `height` can replay."""

    first_height: int
    last_height: int
    events: list[RecordedEvent]
    halt: str | None


class Problem(Struct):
    """`code` stays the same while the problem lasts."""

    code: str
    cause: str
    remedy: str
    since: datetime | None


class SharedLimit(Struct):
    """The limit on the sum of members who have their own connections and suppliers."""

    max_import_kw: float
    max_export_kw: float
    excess_price_per_kwh: float | None


class DistrictAnswer(Answer):
    """`time` is that of the block. `site_id` is null unless the gateway has a site's key.

    `is_live` is false for a recording. `ledger_time` and `problems` are what f + 1 validators claim, and
    `is_lagging` is true while they report blocks that the gateway has failed to read for 5 s. Until
    `has_history`, the solves and flags from before the gateway's start are missing.
    """

    time: datetime | None
    name: str
    fingerprint: str
    site_count: int
    site_id: str | None
    balance_tolerance_kw: float
    is_live: bool
    recording: RecordedRun | None
    currency: str
    ledger_time: datetime | None
    is_lagging: bool
    has_history: bool
    problems: list[Problem]
    stalled_since: datetime | None
    final_until: datetime | None
    shared_limit: SharedLimit | None


class PricesAnswer(Answer):
    """The uncapped prices of the schedule in force, for 96 intervals of 15 minutes from `start`.

    A congested feeder and those below it have their own, which `feeder_prices_per_kwh` has by name.
    """

    solve: int
    start: datetime
    prices_per_kwh: ByMarket[list[float]]
    feeder_prices_per_kwh: dict[str, ByMarket[list[float]]]
    is_certified: bool | None


class Row(Struct):
    """A held site did not bid in the solve."""

    site_id: str
    is_held: bool
    is_cut: bool
    power_kw: ByMarket[list[float]]


class ScheduleAnswer(PricesAnswer):
    """The rows sum to `shift_kw`, the demand response, within the tolerance."""

    shift_kw: ByMarket[list[float]]
    rows: list[Row]


class Totals(Struct):
    """The sum over the sites that draw, without the grid connection. `metered_kw` is null until settled.

    Under a shared limit, electricity has the members' net sum, which that limit applies to.
    """

    scheduled_kw: float
    metered_kw: float | None
    shift_kw: float
    price_per_kwh: float
    shadow_price_per_kwh: float


class IntervalTotals(Struct):
    start: datetime
    markets: ByMarket[Totals]
    provisional_solve: int | None = None


class BalancingAccount(Struct):
    """drift = repaid + scheduled + carried + written_off. Positive is excess draw."""

    drift_kwh: float
    repaid_kwh: float
    scheduled_kwh: float
    carried_kwh: float
    written_off_kwh: float
    grid_repaid_kwh: float


class ScheduleInForce(Struct):
    """It was published at `time`, and runs out at `end`."""

    solve: int
    time: datetime
    end: datetime
    held_site_count: int
    held_site_ids: list[str]
    cut_site_count: int
    cut_site_ids: list[str]
    is_certified: bool | None


class PlanAnswer(Answer):
    """Up to 96 settled intervals, and every scheduled one after them."""

    intervals: list[IntervalTotals]
    balancing_account: ByMarket[BalancingAccount] | None
    schedule: ScheduleInForce | None
    balancing_account_time: datetime | None


class Failure(Struct):
    """A positive imbalance is a shortage. `site_ids` has the first of `site_count` named sites.

    With `feeder`, the imbalance is what that feeder would draw beyond its limit, or supply if negative.
    """

    cause: str
    market: str
    start: datetime
    imbalance_kw: float
    site_ids: list[str]
    site_count: int
    feeder: str | None


class Solve(Struct):
    """`outcome` is open, published, retried or failed. `imbalances_kw` has one value for each of `rounds`."""

    solve: int
    trigger: str
    outcome: str
    start: datetime | None
    duration_seconds: float | None
    submission_count: int | None
    rounds: list[int]
    imbalances_kw: list[float]
    failure: Failure | None
    is_certified: bool | None
    revisions: list[str]
    shortage: Failure | None
    is_repeat: bool


class OpenPrices(Struct):
    """The open solve's current prices, which bind nobody."""

    start: datetime
    prices_per_kwh: ByMarket[list[float]]


class SolvesAnswer(Answer):
    """The newest solve is first."""

    solves: list[Solve]
    open_prices: OpenPrices | None


class FailureStreak(Struct):
    """Failed solves with at most corrections between them. `kept_solve` has the last schedule in force."""

    solve_count: int
    first_time: datetime | None
    latest: Solve
    kept_solve: int | None
    kept_time: datetime | None
    recovery_solve: int | None
    recovery_time: datetime | None
    correction_count: int
    retry_count: int
    other_causes: list[Solve]


class FailuresAnswer(Answer):
    """The newest streak is first."""

    streaks: list[FailureStreak]


class Validator(Struct):
    """The numbers are the validator's own claims, and null while it is unreachable.

    `has_simulated_fault` is set only in a recording.
    """

    name: str
    condition: Condition
    is_leader: bool
    error: str | None
    reported_height: int | None = None
    view: int | None = None
    connected_peer_count: int | None = None
    disk_free_bytes: int | None = None
    has_simulated_fault: bool = False
    problems: list[Problem] = []


class ValidatorsAnswer(Answer):
    """`tolerable_failure_count` is the number of voting validators minus `quorum`; null if unknown."""

    quorum: int
    tolerable_failure_count: int | None
    validators: list[Validator]


class RejectedEntry(Struct):
    entry_index: int
    reason: str


class Finding(Struct):
    """A flag with its evidence. `case` is null if it opens none, and `closed_height` while it lasts."""

    rule: str
    site_id: str | None
    feeder: str | None
    validator: str | None
    raised_height: int
    time: datetime
    numbers: dict[str, int]
    evidence_heights: tuple[int, int]
    rejected_entries: list[RejectedEntry]
    clears_by: str
    case: int | None
    closed_height: int | None


class FlagsAnswer(Answer):
    """Open cases first, and then the newest flags. Some from before `first_height` may be missing."""

    first_height: int
    flags: list[Finding]


class Case(Struct):
    """A numbered case, or else all of one party's flags without a number. `flag` is the latest.

    `suspended_meter` is the serial of a meter that still needs a service record, even after a ruling.
    """

    flag: Finding
    is_active: bool
    first_time: datetime
    counts_by_rule: dict[str, int]
    suspended_meter: str | None
    service_owners: list[str]
    violations: list[Finding]
    commands: dict[str, str]


class CasesAnswer(Answer):
    """Up to 50 of `case_count`: the active ones first, and among them the gateway's site's."""

    case_count: int
    active_count: int
    cases: list[Case]


class BillLine(Struct):
    """`amount` is an exact decimal. A line that is not for energy has no `energy_kwh` and no price."""

    kind: str
    market: str | None
    amount: str
    energy_kwh: float | None
    price_per_kwh: float | None


class Invoice(Struct):
    """`amount` is the sum of the final bills from `start` to `end`, plus what a default has `carried`."""

    start: datetime
    end: datetime
    due: datetime
    amount: str
    carried: str


class Account(Struct):
    """A site's balances, as exact decimals. `due` is the payment that would cover all that it owes."""

    uninvoiced: str
    invoices: list[Invoice]
    arrears: str
    required_collateral: str
    due: str
    called: str
    call_due: datetime
    transfer_digit_count: int
    provisional: str
    blocked: str


class SiteBill(Struct):
    """`held`, `deposit` and `account` are the balances after this bill. Amounts are exact decimals.

    `deposit` is all money that the site has with the district.
    `account` and the uncapped `shadow_price_per_kwh` are null in a bill that release 0.1.0 stored.
    """

    billed_height: int
    is_estimated: bool
    lines: list[BillLine]
    total: str
    held: str
    deposit: str
    account: Account | None
    shadow_price_per_kwh: ByMarket[float] | None
    status: Literal["provisional", "final"]


class FinalBill(Struct):
    """A day's final bill. It includes its intervals' `bill`, and adds the shares of the pools."""

    start: datetime
    end: datetime
    billed_height: int
    metered_kwh: ByMarket[float]
    estimated_interval_count: int
    lines: list[BillLine]
    total: str


class SiteInterval(Struct):
    """The price is that on the site's feeder, within its cap. A later schedule may change it until billed."""

    start: datetime
    scheduled_kw: ByMarket[float]
    metered_kw: ByMarket[float] | None
    bill: SiteBill | None
    price_per_kwh: ByMarket[float]
    shadow_price_per_kwh: ByMarket[float]
    district_price_per_kwh: ByMarket[float]
    congested_feeders: ByMarket[list[str]] | None = None


class SiteAnswer(Answer):
    """`totals` sums the bills of `intervals` by kind of line, and `total` sums all of them."""

    site_id: str
    is_held: bool
    is_cut: bool
    intervals: list[SiteInterval]
    totals: dict[str, str]
    total: str
    final_bills: list[FinalBill]
    feeders: ByMarket[list[str]]
    account: Account | None


class StatementAnswer(Answer):
    """The rows of `gridquorum statement`: each billed line beside its recomputed amount."""

    total: str
    differing_row_count: int
    rows: list[dict[str, str]]
    provisional_total: str


class ProofAnswer(Answer):
    """`result` is a validator's answer with its proof: MessagePack in base64."""

    result: bytes

"""The public result of a block, and the documents that it commits to."""

from collections.abc import Sequence
from enum import IntEnum
from functools import reduce
from operator import attrgetter

from gridquorum.protocol.bills import BillsReference, DriftAccount
from gridquorum.protocol.caching import cached_property
from gridquorum.protocol.changes import Handover, RosterReference
from gridquorum.protocol.encoding import (
    Counter,
    Digest,
    Index,
    Name,
    PowerVector,
    Record,
    Vector64,
    decode_vector64,
    encode_vector64,
)
from gridquorum.protocol.final_bills import FinalDayReference
from gridquorum.protocol.genesis import Bounds
from gridquorum.protocol.index_sets import IndexSet, list_indexes
from gridquorum.protocol.merkle import Salt
from gridquorum.protocol.payments import InvoiceRecord, PaymentRecord
from gridquorum.protocol.rules import FIRST_RULES_VERSION
from gridquorum.protocol.stages import CommitmentStage
from gridquorum.protocol.steps import StepVector
from gridquorum.protocol.units import Int64Array


class Trigger(IntEnum):
    ROLL = 0
    DRIFT = 1
    # A site's inputs have changed, or a site has left.
    REQUEST = 2
    # The meters show that a limit will be broken. The plan begins with the current interval.
    CORRECTION = 3


class Reason(IntEnum):
    """Why an entry was rejected at commit."""

    BAD_SIGNATURE = 0
    WRONG_KEY = 1
    WRONG_SOLVE = 2
    WRONG_ROUND = 3
    REPLAY = 4
    OUT_OF_BOUNDS = 5
    NON_CONVEX = 6
    EQUIVOCATION = 7
    # An identical entry was accepted, so the sender may treat this one as saved.
    DUPLICATE = 8
    # A bid for a later round of the same site is on the ledger. Normal for a slow site.
    SUPERSEDED = 9
    # The site's vector is held for the rest of this solve.
    CONTAINED = 10
    # A site's first vector arrived when the solve was overdue.
    CLOSING = 11
    INVALID_EVIDENCE = 12
    # A register fell, or advanced by more than the meter's rating allows.
    IMPLAUSIBLE_REGISTER = 13
    METER_SUSPENDED = 14
    # The reading's time is ahead of the block's.
    FUTURE_READING = 15
    UNKNOWN_CASE = 16
    # The vector exceeds the `allowed` bounds of its request.
    BEYOND_LIMIT = 17
    # The vector exceeds the `unannounced` bounds of its request, and has no notice.
    MISSING_NOTICE = 18
    # An owner has too many open proposals or invoices. Before rules version 4, also requests or restrictions.
    RATE_LIMITED = 19
    # The proposed change does not apply to the current members, or has been applied already.
    INVALID_CHANGE = 20
    # A meter's first reading is dated before the intervals that are not settled yet.
    STALE_READING = 21
    # The bid is relaxed, although its request has made every on/off decision due.
    RELAXED_BID = 22
    # An earlier batch of payments has not taken effect.
    WRONG_BATCH = 30
    # A payout exceeds what has been collected for its site.
    NOT_PAYABLE = 31


class FailureCause(IntEnum):
    INFEASIBLE = 0
    TIMEOUT = 1
    # The ledger halted during the solve.
    INTERRUPTED = 2
    # Like INFEASIBLE, but the solve ran out of steps or time before the answers proved that.
    UNCONVERGED = 3
    # Before rules version 4: a site withdrew its bids, and the solve was retried.
    WITHDRAWN = 4
    # The repeat of an overdue solve gave way to the solve that the same block opens.
    SUPERSEDED = 5
    # The market has broken an invariant of its own, such as with a plan that fails its last check.
    ERROR = 6


class Revision(IntEnum):
    """Why an open solve has changed its terms."""

    # It has given up a constraint that the market itself imposes.
    RANGES = 0
    MARGINS = 1
    RAMPS = 2
    FALLBACKS = 3
    SHIFT = 4
    # It has taken in a trigger. No site is named, since that would show whose plant has failed.
    DRIFT = 5
    LIMIT = 6
    WITHDRAWAL = 7
    REQUEST = 8
    # A correction has given up the later intervals, or a part of the relief.
    HORIZON = 9
    RELIEF = 10
    # It has moved on to another stage of its on/off decisions.
    COMMITMENT = 11


class Rejection(Record, frozen=True):
    entry_index: Index
    site: Index | None
    reason: Reason
    # Of a REPLAY: the lowest sequence number that the signer has not used up.
    next_sequence: Counter | None = None
    # Of a copy, unless it is a bid or a reading: the block that has judged the first one. Of an implausible
    # reading: the block of its meter's last accepted one.
    first_height: Counter | None = None
    # Of a reading that is a REPLAY only by its time: the earliest time that the meter's next one may have.
    min_time_ms: Counter | None = None


class Clearance(IntEnum):
    """How a flag clears. A ruling clears every flag that has a case."""

    NEXT_SOLVE = 0
    COMPLETE_READINGS = 1
    RULING = 2
    PAYMENT = 3


class Flag(Record, frozen=True):
    """A finding against a site, a validator or, with neither, a feeder. It never limits power."""

    site: Index | None
    rule: Name
    validator: Index | None = None
    # The feeder whose unexplained energy the finding concerns.
    feeder: Index | None = None
    numbers: tuple[tuple[Name, int], ...] = ()
    # The first and last block with evidence; None if it is all in the block that raises the flag.
    heights: tuple[Counter, Counter] | None = None
    clearance: Clearance = Clearance.NEXT_SOLVE
    # Names the flag in a Dispute or a Ruling, and counts from 1; 0 if the flag holds no money.
    case: Counter = 0


class DocumentKind(IntEnum):
    SCHEDULE = 0
    BILLS = 1
    ROSTER = 2
    # The encoded state after the first block of new rules, from which those rules can be audited.
    STATE = 3
    # A BillsPart, and the FinalDay that lists the parts.
    FINAL_BILLS = 4
    FINAL_DAY = 5
    # One leaf with all of a block's CappedPrices, if they are too many for its header.
    CAPPED_PRICES = 6


class OpenSolve(Record, frozen=True):
    solve: Counter
    trigger: Trigger
    first_interval: Counter
    # The round that sites are to answer now, counted from 1.
    round: Counter
    is_closing: bool
    max_imbalance_w: Counter
    shift_w: PowerVector
    # The root of a document with one encoded Request per asked site, in the order of the sites.
    requests_root: Digest
    # By market: how far a generator's first value may pass its ramp; upwards if positive, else downwards.
    ramp_excesses_w: tuple[int, int] = (0, 0)
    # Of the block that opened `round`.
    view: Counter = 0
    # The first round after the latest revision of the solve's terms.
    revision_round: Counter = 1
    # The block time up to which `shift_w` includes the drift. 0 before rules version 4.
    target_time_ms: Counter = 0
    # Whether the ledger repeats a provisional plan, without a site's request. False before rules version 5.
    is_repeat: bool = False

    @property
    def request_id(self) -> tuple[int, int, int]:
        return self.solve, self.round, self.view


class SolveFailure(Record, frozen=True):
    market: Index
    interval: Counter
    imbalance_w: int
    cause: FailureCause = FailureCause.INFEASIBLE
    # The contained and the suspected sites, and then those that moved towards the imbalance. Not a flag.
    sites: tuple[Index, ...] = ()
    # The feeder whose limit `imbalance_w` passes; None if it is the district's imbalance.
    feeder: Index | None = None
    # Its name, so that a status or a log needs no roster.
    feeder_name: Name | None = None


class SolveEnd(Record, frozen=True):
    solve: Counter
    trigger: Trigger
    round_count: Counter
    submission_count: Counter
    max_imbalance_w: Counter
    failure: SolveFailure | None
    # Whether the solve that the same block opens replaces this failed one.
    is_retried: bool = False
    # Each kind once, in the order of its first use. It includes those of the solves that this one retries.
    revisions: tuple[Revision, ...] = ()
    # Of a correction that has given up a part of the relief: what the current interval lacked.
    shortage: SolveFailure | None = None


class MissedSolve(Record, frozen=True):
    """The last solve, if it ended without some sites. Their agents ask for another when they return."""

    solve: Counter
    # A published solve names only those with an outdated bid, since a held site sees that in its row.
    sites: tuple[Index, ...]


class ScheduleReference(Record, frozen=True):
    """The schedule in force: a document of the block at this height."""

    solve: Counter
    height: Counter
    root: Digest
    # The first interval that the schedule binds. None in the publishing block: the next one's time sets it.
    binding_interval: Counter | None = None
    # Of a correction: the interval that had begun, and whose values are means.
    corrected_interval: Counter | None = None
    # As in its summary.
    is_certified: bool | None = None


class CappedPrice(Record, frozen=True):
    """What the bills use instead of some of a schedule's prices."""

    # None for the district's prices.
    feeder: Index | None
    price_micros_per_kwh: int
    # Each is market * HORIZON + the schedule's column.
    cells: IndexSet


class Outcome(Record, frozen=True, dict=True):
    # Of the open solve, or else of the schedule in force.
    prices: Vector64
    open_solve: OpenSolve | None
    solve_end: SolveEnd | None
    schedule: ScheduleReference | None
    listed_rejections: tuple[Rejection, ...]
    flags: tuple[Flag, ...]
    closed_cases: tuple[Counter, ...] = ()
    # The balancing account, by market.
    drift: tuple[DriftAccount, ...] = ()
    bills: BillsReference | None = None
    # In the order of the header's document roots. A schedule is always first.
    document_kinds: tuple[DocumentKind, ...] = ()
    # None while the members are those of the genesis.
    roster: RosterReference | None = None
    # Set in the last block of an epoch.
    handover: Handover | None = None
    # The latest earlier block with flags or closed cases, so that a reader need not scan for them; or 0.
    previous_flag_height: Counter = 0
    # Of the last PaymentBatch that has taken effect.
    payment_batch_number: Counter = 0
    # The rules that produced this block. Its position is permanent, so that any release can read it.
    rules_version: Index = FIRST_RULES_VERSION
    # Every asked site receives the header. Many rejections for one reason thus keep only their indexes.
    packed_rejections: tuple[tuple[Reason, IndexSet], ...] = ()
    # Those by which a batch takes effect in this block. A digest of the batch would let members guess it.
    applied_payment_records: tuple[PaymentRecord, ...] = ()
    # With those that have left. A client's timeouts grow with it. 0 before rules version 3.
    site_count: Index = 0
    missed_solve: MissedSolve | None = None
    # Tells a reader when it has found all of them. None before rules version 3.
    open_case_count: Counter | None = None
    # In the block after a publishing one, which trades that schedule. The first block of rules version 3
    # has those of all unsettled intervals; see `select_horizon`. Empty if the block has them in a document.
    capped_prices: tuple[CappedPrice, ...] = ()
    final_day: FinalDayReference | None = None
    # As `applied_payment_records`, for the utility's invoice.
    applied_invoice_records: tuple[InvoiceRecord, ...] = ()
    # Whether the next block opens a solve, which this one has left to it in order to be a checkpoint.
    is_solve_deferred: bool = False

    @property
    def document_heights(self) -> tuple[range, ...]:
        """The heights with the schedule in force, the latest interval's bills and the latest final day's."""
        heights = [range(item.height, item.height + 1) for item in (self.schedule, self.bills) if item]
        if self.final_day is not None:
            heights.append(range(self.final_day.first_part_height, self.final_day.height + 1))
        return tuple(heights)

    @property
    def rejections(self) -> tuple[Rejection, ...]:
        """In the order of the entries. A packed one has only its index and reason."""
        packed = [
            Rejection(index, None, reason)
            for reason, indexes in self.packed_rejections
            for index in list_indexes(indexes)
        ]
        return tuple(sorted((*self.listed_rejections, *packed), key=attrgetter("entry_index")))

    @cached_property
    def rejections_by_index(self) -> dict[int, Rejection]:
        """A client with many receipts in one block unpacks its rejections once."""
        return {item.entry_index: item for item in reversed(self.rejections)}


class SiteLimits(Record, frozen=True):
    """What a site's meter history allows it to bid, by market."""

    allowed: tuple[Bounds, Bounds]
    # A bid beyond these needs a notice.
    unannounced: tuple[Bounds, Bounds]


class SiteCorrection(Record, frozen=True):
    """A bid's first value is `expected_w` plus the mean of what the site changes from `start_ms` on."""

    start_ms: Counter
    # By market: the current interval's mean if the site keeps its set-points. A bid's first value may reach
    # it even beyond the request's allowed range.
    expected_w: tuple[int, int]
    # If so, the bid is 0 in the later intervals, and the site's row in force stays there.
    is_single_interval: bool = False
    # Then also: two power vectors, of the lowest and the highest draw that keep the later intervals' limits.
    later_bounds_w: tuple[bytes, bytes] | None = None


class Request(Record, frozen=True):
    """A site's private part of a round: its reference vector z, and its step d in W per currency/kWh."""

    site: Index
    # The latest round of this solve for which a bid of the site is on the ledger; 0 if none.
    last_heard_round: Counter
    reference_w: PowerVector
    step_bits: StepVector
    # None if only the connection limits apply.
    limits: SiteLimits | None = None
    salt: Salt = b""
    # What the site's feeder pays beyond the district's prices; None if it is not congested.
    premiums: Vector64 | None = None
    # The latest round of this solve that did not ask the site; 0 if none.
    last_skipped_round: Counter = 0
    # Only for the grid connection: what it is to keep free of its export limit, and of its import limit.
    margins_w: PowerVector | None = None
    correction: SiteCorrection | None = None
    # The first round with these terms. When it changes, the site's earlier bids no longer count, and the
    # site freezes its inputs anew.
    terms_round: Counter = 1
    # None if the site is to keep the on/off decisions of its last published bid.
    stage: CommitmentStage | None = None
    # Only if a retry has cut the site's supply in single intervals: the lowest values that it is to bid.
    min_power_w: PowerVector | None = None

    @property
    def last_settled_round(self) -> int:
        """The site has missed the rounds after this one: each has asked it, and none has its answer."""
        return max(self.last_heard_round, self.last_skipped_round)

    def decode_prices(self, outcome: Outcome) -> Int64Array:
        """Return the prices that the site is to answer."""
        prices = decode_vector64(outcome.prices)
        return prices if self.premiums is None else prices + decode_vector64(self.premiums)


class ScheduleTotals(Record, frozen=True):
    # The sum over the sites that draw, without the grid connection. Under a shared limit, electricity has
    # the members' net sum from rules version 5 on.
    draw_w: Vector64
    # Neither counts a site that has left.
    held_site_count: Counter
    first_held_sites: tuple[Index, ...] = ()
    # The sites whose rows have `cut_cells`.
    cut_site_count: Counter = 0
    first_cut_sites: tuple[Index, ...] = ()


class Margin(Record, frozen=True):
    """What a plan keeps free of a limit, but in no interval more than a tenth of it."""

    # None for the grid connection, which also keeps the shift free.
    feeder: Index | None
    market: Index
    draw_w: Counter
    supply_w: Counter


class ScheduleSummary(Record, frozen=True):
    """Leaf 0 of a schedule document. Leaf 1 + site is that site's ScheduleRow."""

    solve: Counter
    first_interval: Counter
    prices: Vector64
    # The sites' rows sum to this target within the tolerance.
    shift_w: PowerVector
    # Totals of the rows, so that a reader need not fetch them; None in a schedule of release 0.1.0.
    totals: ScheduleTotals | None = None
    # Each congested feeder, with what its prices add to its parent's, or to `prices`.
    premiums: tuple[tuple[Index, Vector64], ...] = ()
    margins: tuple[Margin, ...] = ()
    # If set, the solve planned only this interval. The other values repeat the schedule before this one.
    amended_interval: Counter | None = None
    # Whether the bids prove its accuracy. If not, it is provisional. None before rules version 4.
    is_certified: bool | None = None
    # The held or late sites that have kept it from being certified. They trade at the worse of two prices.
    deniers: tuple[Index, ...] = ()
    # The district's prices with fractional on/off decisions, which cap `prices`. None without such decisions.
    relaxed_prices: Vector64 | None = None

    def compute_feeder_prices(self, parents: Sequence[int | None]) -> dict[int, Vector64]:
        """Return the prices of each feeder that is congested, or below one. `parents` is by feeder."""
        premiums = dict(self.premiums)

        def list_premiums(feeder: int | None) -> list[bytes]:
            if feeder is None:
                return []
            return list_premiums(parents[feeder]) + ([premiums[feeder]] if feeder in premiums else [])

        paths = enumerate(map(list_premiums, range(len(parents))))
        return {feeder: reduce(_add_vectors, path, self.prices) for feeder, path in paths if path}


class RestPower(Record, frozen=True):
    """What a corrected row asks of a site, so that an agent needs no state of its own to follow it."""

    start_ms: Counter
    # By market: the draw of the set-points from `start_ms` on. It is the row before the interval's first
    # correction plus each correction's change, without the deviations that the row's mean includes.
    power_w: tuple[int, int]
    # By market: the row if no set-point changed. The part of a late result's trade is cancelled towards it.
    uncorrected_w: tuple[int, int]


class ScheduleRow(Record, frozen=True):
    site: Index
    first_interval: Counter
    # The round whose bid this is; 0 if the site is held.
    round: Counter
    power_w: PowerVector
    # The summary's premiums of the site's feeder, so that an agent needs only this leaf.
    premiums: Vector64 | None = None
    # Where the site bid all the draw or supply that its request allowed, and may have more. Each is
    # market * HORIZON + the column.
    cut_cells: IndexSet = ()
    # Only in a correction, from rules version 4 on.
    rest: RestPower | None = None

    @property
    def is_held(self) -> bool:
        return self.round == 0

    @property
    def is_cut(self) -> bool:
        return bool(self.cut_cells)

    def add_premiums(self, prices: Vector64) -> Vector64:
        """Return the site's prices, given the district's."""
        return prices if self.premiums is None else _add_vectors(prices, self.premiums)


def _add_vectors(first: Vector64, second: Vector64) -> Vector64:
    return encode_vector64(decode_vector64(first) + decode_vector64(second))

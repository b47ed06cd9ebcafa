"""The state of one solve, and what it shows to sites and readers. `phases.py` changes it."""

from functools import cached_property
from typing import Final

import numpy as np
from msgspec import Struct, field

from gridquorum.market.balancing.margins import MarginCuts, Margins
from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.schedule import Correction, Plan
from gridquorum.market.core.solve_task import CorrectionTask
from gridquorum.market.exchange.update import Exchange, WarmStart
from gridquorum.market.solve.admission import BidTable
from gridquorum.market.solve.drift_deadlines import MAX_SHORTENED_GAP_PERCENT, DriftDeadlines
from gridquorum.market.solve.grid_offer import GridOffer
from gridquorum.market.solve.pacing import MAX_UNPACED_ROUND_COUNT, Pacing
from gridquorum.market.solve.participation import (
    RETURN_ROUND_COUNT,
    Grace,
    Participation,
)
from gridquorum.market.solve.requests import RequestTerms, build_request_document
from gridquorum.market.solve.search_state import Phase, Search, Verdict
from gridquorum.protocol.encoding import encode_power_vector
from gridquorum.protocol.merkle import Document
from gridquorum.protocol.outcome import FailureCause, OpenSolve, Trigger
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.payloads import Bid
from gridquorum.protocol.units import Int64Array

# Pacing leaves this fraction of an attempt's time to a retry. A cold solve needs more rounds.
RETRY_TIME_DIVISOR: Final = 5
COLD_RETRY_TIME_DIVISOR: Final = 20


class FirstValues(Struct, frozen=True):
    """By site and market: a correction's first value, and the marginal cost at which it was first signed."""

    power_w: Int64Array
    prices: Int64Array


class Containment(Struct, frozen=True):
    """What `count` retries of an infeasible solve have refused. Masks are by site, market and direction."""

    # Where only the metered range and that of the last row may be bid, and where only the former.
    is_narrowed: Mask
    had_excess: Mask
    # Where a failed attempt had a bid beyond both the metered range and the last row.
    has_added: Mask
    # Where only the meter's history may be bid.
    has_no_margin: Mask
    held_sites: list[int]
    count: int
    # By site, market and interval: where a silent site is held within its metered range.
    is_clipped: Mask

    def list_curtailed_sites(self) -> tuple[int, ...]:
        """Return the sites that have lost their excess without having added to it."""
        is_cut = self.had_excess.any((1, 2)) | self.is_clipped.any((1, 2))
        return tuple(np.flatnonzero(is_cut & ~self.has_added.any((1, 2))).tolist())


class Task(Struct, frozen=True):
    """What to solve. The sites' vectors are to sum to shift_w. A retry keeps both deadlines."""

    trigger: Trigger
    first_interval: int
    shift_w: Int64Array
    closing_deadline_ms: int
    deadline_ms: int
    containment: Containment | None = None
    margin_cuts: MarginCuts = MarginCuts()
    correction: CorrectionTask | None = None
    # The markets in which a retry has returned to the shift in force.
    restored_markets: tuple[int, ...] = ()
    # What each retry so far has added to the sites' allowed ranges.
    range_extensions_w: tuple[Int64Array, ...] = ()
    # The silent large suppliers that this solve, or an earlier attempt, has awaited beyond the grace period.
    lost_sites: tuple[int, ...] = ()
    # As in `OpenSolve`.
    ramp_excesses_w: tuple[int, int] = (0, 0)
    ramp_retry_count: int = 0
    # By site and market: the first interval's power before the latest of those retries.
    unrelaxed_w: Int64Array | None = None
    # By silent site: what the retries so far have taken off its held vector.
    fallback_cuts_w: dict[int, Int64Array] = field(default_factory=dict)
    fallback_cut_count: int = 0
    withdrawal_count: int = 0
    # The closed rounds of the withdrawn attempts. They count towards `min_round_count`.
    withdrawn_round_count: int = 0
    drift_deadlines: DriftDeadlines = DriftDeadlines()
    # Whether it only refines a published solve, and gives way to any other.
    is_repeat: bool = False
    # The overdue search that it resumes, instead of starting from the last plan.
    search: WarmStart | None = None
    # The ranges of the solve that it repeats. A new site's would otherwise shrink to that solve's row.
    min_allowed_w: Int64Array | None = None
    # How many published solves in a row before this repeat were overdue.
    overdue_count: int = 0

    @property
    def start_ms(self) -> int:
        """Of the first attempt, or of the last one that followed a withdrawal."""
        return 2 * self.closing_deadline_ms - self.deadline_ms

    @property
    def strict_deadline_ms(self) -> int:
        """Half of the time until the closing deadline. A later retry is less likely to finish."""
        own_ms = self.closing_deadline_ms - (self.deadline_ms - self.closing_deadline_ms) // 2
        return min(own_ms, self.drift_deadlines.strict_ms)

    @property
    def pacing_deadline_ms(self) -> int:
        """It is after the closing deadline, since the others could not balance without a large site."""
        return (self.closing_deadline_ms + self.deadline_ms) // 2

    def get_min_round_count(self, parameters: MarketParameters) -> int:
        return max(parameters.min_round_count - self.withdrawn_round_count, 0)


class Solve(Struct, frozen=True, dict=True):
    number: int
    task: Task
    warm_start: WarmStart | None
    search: Search
    bids: BidTable
    participation: Participation
    # Of the latest block.
    term: int
    time_ms: int
    # When the solve opened, or last saw a new leader or the end of a halt.
    term_start_ms: int
    grace: Grace
    pacing: Pacing
    terms: RequestTerms
    margins: Margins
    correction: Correction | None
    grid_offer: GridOffer | None
    # The last round that `grid_offer` has answered; 0 if none.
    offer_round: int = 0
    # The round that sites are to answer now.
    round: int = 1
    is_published: bool = False
    submission_count: int = 0
    is_interrupted: bool = False
    failure_cause: FailureCause | None = None
    # Where the search stood when it became overdue.
    unfinished_search: WarmStart | None = None
    first_values: FirstValues | None = None

    @property
    def site_count(self) -> int:
        return len(self.bids.held_w)

    @property
    def is_cold(self) -> bool:
        return self.warm_start is None

    @property
    def exchange(self) -> Exchange:
        return self.search.exchange

    @property
    def first_prices(self) -> Int64Array:
        """The district's prices in the first round."""
        prices: Int64Array = self.search.first_prices[0]
        return prices

    @property
    def is_slow(self) -> Mask:
        return self.pacing.is_slow & ~self.bids.is_contained

    @property
    def is_at_offer(self) -> Mask:
        """By site: whether its vector is an answer of `grid_offer`, to this round or the one before."""
        is_at_offer = np.zeros(self.site_count, np.bool_)
        if (offer := self.grid_offer) is not None and self.offer_round >= max(self.round - 1, 1):
            is_at_offer[offer.site] = self.bids.is_silent[offer.site]
        return is_at_offer

    @property
    def is_closing(self) -> bool:
        return self.search.phase != Phase.SEARCHING and not self.has_ended

    @property
    def has_ended(self) -> bool:
        return self.is_published or self.failure_cause is not None

    @property
    def is_certified(self) -> bool:
        return self.is_published and self.search.verdict == Verdict.CERTIFIED

    @property
    def is_past_closing_deadline(self) -> bool:
        return self.time_ms >= self.task.closing_deadline_ms or self.is_shortened

    @property
    def has_time_for_retry(self) -> bool:
        """A later retry might not finish."""
        return self.time_ms < self.task.closing_deadline_ms

    @property
    def is_shortened(self) -> bool:
        """Whether drift has ended the search. A grace period, the defence against censors, goes first."""
        return (
            self.time_ms >= self.task.drift_deadlines.closing_ms
            and self.search.gap_percent <= MAX_SHORTENED_GAP_PERCENT
            and not self.grace.is_active(self.time_ms, self.round)
        )

    @property
    def extended_pacing_deadline_ms(self) -> int:
        """For a large site that misses whole paced rounds, or one without which the solve would fail."""
        divisor = COLD_RETRY_TIME_DIVISOR if self.is_cold else RETRY_TIME_DIVISOR
        return self.task.deadline_ms - (self.task.deadline_ms - self.pacing.start_times_ms[0]) // divisor

    @property
    def is_paced(self) -> bool:
        """A first bid is awaited whatever the time. Drift ends only the pacing that no slow site needs."""
        if not self.pacing.is_active(self.time_ms):
            return self.lacks_slow_site
        is_needed = self.lacks_slow_site or self.has_stale_slow_site(MAX_UNPACED_ROUND_COUNT)
        return is_needed or not self.is_shortened

    @property
    def lacks_slow_site(self) -> bool:
        """Whether a slow site has yet to send its first bid."""
        return bool((self.is_slow & (self.participation.heard_rounds == 0)).any())

    @property
    def is_in_grace(self) -> bool:
        return self.grace.is_active(self.time_ms, self.round) and not self.is_past_closing_deadline

    @cached_property
    def is_waiting(self) -> bool:
        is_unheard = self.participation.find_unheard(self.round) & ~self.bids.is_contained
        # The rounds that await a lost site outlast the grace period.
        is_returning = self.is_paced and (self.is_slow & is_unheard).any()
        return (
            not self.bids.accepted_rounds.any()
            or bool(is_returning)
            or (self.is_in_grace and bool(is_unheard.any()))
        )

    @property
    def may_end(self) -> bool:
        # A site whose bounds are 0, such as one that has left, has no other answer than its held vector.
        is_absent = (self.bids.accepted_rounds == 0) & ~self.bids.is_contained
        may_return = (
            self.round < RETURN_ROUND_COUNT and self.exchange.width_w[is_absent[self.bids.sites]].any()
        )
        is_renewing = self.participation.find_renewing(self.round, self.bids.answered_rounds)
        return not (self.is_waiting or may_return or (is_renewing & ~self.bids.is_contained).any())

    @cached_property
    def imbalance_w(self) -> Int64Array:
        imbalance_w: Int64Array = self.bids.answers.total_w - self.search.asked_target_w
        return imbalance_w

    @property
    def max_imbalance_w(self) -> int:
        return int(np.abs(self.imbalance_w).max())

    def find_excesses(self, tolerance_w: int) -> Int64Array:
        """Return what rules out publishing: in zone 0 the imbalance, and in the others their overloads."""
        zones, answers = self.exchange.zones, self.bids.answers
        excess_w = zones.find_overloads(zones.split_total(answers.total_w, answers.power_w))
        excess_w[0] = self.imbalance_w * (np.abs(self.imbalance_w) > tolerance_w)
        return excess_w

    @cached_property
    def request_document(self) -> Document:
        return build_request_document(self.bids.sites, self.exchange, self.participation, self.terms)

    @cached_property
    def leaf_indexes(self) -> dict[int, int]:
        """By asked site: the index of its request."""
        return dict(zip(self.bids.sites.tolist(), range(len(self.bids.sites)), strict=True))

    @cached_property
    def awaited_sites(self) -> frozenset[int]:
        is_awaited = self.is_slow & (self.participation.skipped_rounds < self.round)
        if not (self.is_paced and is_awaited.any()):
            is_awaited = self.participation.find_awaited(self.round, self.is_in_grace)
        return frozenset(np.flatnonzero(is_awaited & ~self.bids.is_contained).tolist())

    def has_stale_slow_site(self, max_round_count: int) -> bool:
        """Whether a slow site's accepted vector is over `max_round_count` rounds old."""
        rounds = self.bids.accepted_rounds
        return bool((self.is_slow & (rounds > 0) & (self.round - rounds > max_round_count)).any())

    def is_bid_pending(self, bid: Bid) -> bool:
        return (
            bid.solve == self.number
            and (bid.round == self.round or bid.round in self.bids.rounds)
            and bid.round > int(self.participation.heard_rounds[bid.site])
            and bid.round > int(self.participation.skipped_rounds[bid.site])
        )

    def list_overrunning_sites(self) -> tuple[int, ...]:
        """Return the slow sites, if pacing has been extended for one of them."""
        has_overrun = self.pacing.is_active(self.task.pacing_deadline_ms)
        return tuple(np.flatnonzero(self.is_slow & has_overrun).tolist())

    def find_responsive_sites(self) -> Mask:
        return self.participation.find_responsive(self.round)

    def describe(self) -> OpenSolve:
        task = self.task
        return OpenSolve(
            self.number,
            task.trigger,
            task.first_interval,
            self.round,
            self.is_closing,
            self.max_imbalance_w,
            encode_power_vector(task.shift_w),
            self.request_document.root,
            task.ramp_excesses_w,
        )

    def get_result(self) -> tuple[Plan, WarmStart] | None:
        """Return None unless the solve has ended in balance."""
        task, prices, power_w = self.task, self.search.prices, self.bids.answers.power_w
        if prices is None or not self.is_published:
            return None
        rounds, premiums = self.bids.answered_rounds, self.exchange.zones.list_premiums(prices)
        curtailed_sites = task.containment.list_curtailed_sites() if task.containment else ()
        is_cut = self.bids.find_cuts(task.containment.is_clipped if task.containment else None)
        for site, cut_w in task.fallback_cuts_w.items():
            if self.bids.is_silent[site]:
                is_cut = np.zeros(power_w.shape, np.bool_) if is_cut is None else is_cut
                is_cut[site] |= cut_w != 0
        terms = self.margins.published, self.correction, is_cut, curtailed_sites, self.is_certified
        is_overdue = self.search.phase == Phase.BALANCING and not self.is_certified
        overdue_count = (task.overdue_count + 1) * is_overdue
        return (
            Plan(
                self.number, task.first_interval, prices[0], task.shift_w, power_w, rounds, premiums, *terms
            ),
            WarmStart(
                task.first_interval,
                prices[0],
                power_w,
                self.exchange.weights.searched,
                premiums,
                overdue_count,
            ),
        )

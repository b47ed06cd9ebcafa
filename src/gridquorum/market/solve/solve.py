"""The state of one solve, and what it shows to sites and readers. `rounds.py` advances it."""

from functools import cached_property
from typing import Final

import numpy as np
from msgspec import Struct, field
from msgspec.structs import replace

from gridquorum.market.balancing.margins import MarginCuts, Margins
from gridquorum.market.core.arrays import Mask, SiteRows
from gridquorum.market.core.schedule import Correction, Plan
from gridquorum.market.core.solve_task import CorrectionTask
from gridquorum.market.credit.ranges import measure_range
from gridquorum.market.exchange.certificate import find_wide_sites
from gridquorum.market.exchange.update import Exchange, WarmStart, align_intervals
from gridquorum.market.solve.active_set import include_all_sites
from gridquorum.market.solve.admission import BidTable
from gridquorum.market.solve.budget import Budget, Stage
from gridquorum.market.solve.deferred_requests import Priority
from gridquorum.market.solve.grid_offer import GridOffer
from gridquorum.market.solve.requests import RequestTerms, build_request_document
from gridquorum.market.solve.search import start_search
from gridquorum.market.solve.search_state import Phase, Search, Verdict
from gridquorum.market.solve.site_tracker import (
    MAX_ACTIVE_ROUND_COUNT,
    MAX_STALE_ROUND_COUNT,
    MissingSite,
    SiteState,
    SiteTracker,
)
from gridquorum.market.solve.slow_state import SlowExchange
from gridquorum.market.solve.staging import Staging
from gridquorum.protocol.encoding import encode_power_vector
from gridquorum.protocol.merkle import Document
from gridquorum.protocol.outcome import FailureCause, OpenSolve, Revision, Trigger
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.payloads import Bid
from gridquorum.protocol.units import Int64Array

# A site that was silent in the last solve gets no grace period, but this many rounds to return.
RETURN_ROUND_COUNT: Final = 8
# A denier with at most this fraction of each market's widths has cost time, but cannot have moved a price.
TINY_WIDTH_DIVISOR: Final = 512
# A site with this fraction of a market's widths is worth a whole collection window.
MAJOR_SITE_DIVISOR: Final = 128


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
    # By site that keeps its supply outside the failing intervals: the lowest values that it is to bid.
    min_power_w: dict[int, Int64Array] = field(default_factory=dict)

    def list_curtailed_sites(self) -> tuple[int, ...]:
        """Return the sites that have lost their excess without having added to it."""
        is_cut = self.had_excess.any((1, 2)) | self.is_clipped.any((1, 2))
        return tuple(np.flatnonzero(is_cut & ~self.has_added.any((1, 2))).tolist())


class Task(Struct, frozen=True):
    """What to solve. The sites' vectors are to sum to shift_w. Revisions and retries change it."""

    trigger: Trigger
    first_interval: int
    shift_w: Int64Array
    budget: Budget
    containment: Containment | None = None
    margin_cuts: MarginCuts = MarginCuts()
    correction: CorrectionTask | None = None
    # Where a release has reduced the shift, the sign that it had.
    released_signs: Int64Array | None = None
    # The markets in which a release has returned to the shift in force.
    restored_markets: tuple[int, ...] = ()
    # What each release so far has added to the sites' allowed ranges.
    range_extensions_w: tuple[Int64Array, ...] = ()
    # The silent sites that this solve, or an earlier attempt, has awaited beyond the grace period.
    awaited_sites: tuple[int, ...] = ()
    # As in `OpenSolve`.
    ramp_excesses_w: tuple[int, int] = (0, 0)
    # By site and market: the first interval's power before the latest of those releases.
    unrelaxed_w: Int64Array | None = None
    # By held site: what the releases so far have taken off its held vector.
    fallback_cuts_w: dict[int, Int64Array] = field(default_factory=dict)
    # The price limit of a search that only sizes the next of those cuts, and how many of them have begun.
    sizing_price: int | None = None
    sizing_count: int = 0
    revisions: tuple[Revision, ...] = ()
    # The held sites whose last bids the solve has replaced by their held vectors.
    discarded_sites: tuple[int, ...] = ()
    # The kind and the sender of each request or restriction that the solve has taken in.
    senders: tuple[tuple[Revision, int], ...] = ()
    # If requests were due when the solve opened: the priority with which they wait again after a timeout.
    request_priority: Priority | None = None
    # When the solve has last taken in drift.
    drift_time_ms: int | None = None
    # Whether it only refines a published solve, and gives way to any other.
    is_repeat: bool = False
    # If so, it gives way to no correction.
    follows_failed_correction: bool = False
    # The unfinished search that it resumes, instead of starting from the last plan.
    search: WarmStart | None = None
    # The ranges of the solve that it repeats. A new site's would otherwise shrink to that solve's row.
    min_allowed_w: Int64Array | None = None
    # How many published solves in a row before this repeat were provisional.
    overdue_count: int = 0
    staging: Staging = field(default_factory=Staging)


def create_search(
    task: Task,
    exchange: Exchange,
    bids: BidTable,
    parameters: MarketParameters,
    is_cold: bool,
    first_round: int = 1,
) -> Search:
    """A correction's first value may reach the held one, even beyond the site's range."""
    limits_w = np.maximum(bids.limits.allowed_w, measure_range(bids.held_w[..., :1]))
    step_count = task.search.step_count if task.search else 0
    if (price := task.sizing_price) is not None:
        requests = replace(exchange.requests, zone_prices=exchange.requests.zone_prices.clip(-price, price))
        exchange = replace(exchange, requests=requests, max_price=price)
    return start_search(
        exchange, bids.answers, task.shift_w, limits_w, parameters, is_cold, first_round, step_count
    )


class Solve(Struct, frozen=True, dict=True):
    number: int
    task: Task
    warm_start: WarmStart | None
    search: Search
    bids: BidTable
    tracker: SiteTracker
    # Of the latest block.
    term: int
    time_ms: int
    # When the solve opened, or last saw a new leader or the end of a halt.
    term_start_ms: int
    terms: RequestTerms
    margins: Margins
    correction: Correction | None
    grid_offer: GridOffer | None
    # See `staging.compute_expected_band`.
    expected_band: Int64Array | None
    # The last round that `grid_offer` has answered; 0 if none.
    offer_round: int = 0
    # The round that sites are to answer now.
    round: int = 1
    # As in `OpenSolve`.
    revision_round: int = 1
    # The triggers that the solve takes in when the open round closes, and the sites that have withdrawn.
    pending_revisions: tuple[Revision, ...] = ()
    withdrawn_sites: tuple[int, ...] = ()
    # Only a revision returns it to SEARCH.
    stage: Stage = Stage.SEARCH
    is_published: bool = False
    submission_count: int = 0
    is_interrupted: bool = False
    failure_cause: FailureCause | None = None
    # Where the search stood when it became overdue.
    unfinished_search: WarmStart | None = None
    first_values: FirstValues | None = None
    # The task after a release for which the solve has had no time.
    postponed_task: Task | None = None
    # The solve as it was when it last balanced; see `earlier_plans.py`.
    earlier_plan: "Solve | None" = None
    # As in `State`, and the deniers of the plan before this solve; see `deniers.py`.
    missing_sites: dict[int, MissingSite] = field(default_factory=dict)
    earlier_deniers: tuple[int, ...] = ()
    # By detached site: the rank of the outdated bid that its latest renewal is to replace.
    renewed_ranks: dict[int, int] = field(default_factory=dict)
    slow: SlowExchange = SlowExchange()
    # The round after the last one that the search has evaluated.
    opened_round: int = 1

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
    def request_round(self) -> int:
        """The first round with the open requests. Any later one repeats them."""
        return max(self.opened_round, self.search.first_round)

    @property
    def first_prices(self) -> Int64Array:
        """The district's prices in the first round."""
        prices: Int64Array = self.search.first_prices[0]
        return prices

    @property
    def is_at_offer(self) -> Mask:
        """By site: whether its vector is an answer of `grid_offer`, to this round or the one before."""
        is_at_offer = np.zeros(self.site_count, np.bool_)
        if (offer := self.grid_offer) is not None and self.offer_round >= max(self.round - 1, 1):
            is_at_offer[offer.site] = self.bids.is_silent[offer.site]
        return is_at_offer

    @property
    def is_shared_limit(self) -> Mask:
        """By site: whether it is a shared limit, which has no agent and so is never silent."""
        offer = self.grid_offer
        return np.asarray(
            np.arange(self.site_count) == (offer.site if offer and offer.is_shared_limit else -1)
        )

    @property
    def is_closing(self) -> bool:
        return self.search.phase != Phase.SEARCHING and not self.has_ended

    @property
    def has_ended(self) -> bool:
        return self.is_published or self.failure_cause is not None

    @property
    def is_certified(self) -> bool:
        is_proved = self.is_published and self.search.verdict == Verdict.CERTIFIED
        return is_proved and not self.find_unproved_sites().any()

    @property
    def is_early_plan(self) -> bool:
        """Whether it balances around its slow sites before the search deadline; see `slow_exchange.py`."""
        return self.slow.resumed is not None and self.slow.resumed.phase == Phase.SEARCHING

    @property
    def is_closed(self) -> bool:
        """Whether the bids of the sites that are not held have a proof, unlike those of an overdue search."""
        return self.search.phase == Phase.CLOSING or self.search.verdict == Verdict.CERTIFIED

    @property
    def is_awaited(self) -> Mask:
        """By site: whether its silence can make the plan provisional."""
        is_awaited = self.tracker.is_present
        is_awaited[list(self.missing_sites)] = True
        return np.asarray(is_awaited & (self.bids.violation_counts == 0))

    def may_await(self, site: int) -> bool:
        """Whether neither this solve nor a recent one has awaited the silent `site` in vain."""
        missing = self.missing_sites.get(site)
        return site not in self.task.awaited_sites and (
            missing is None or missing.next_wait_ms <= self.time_ms
        )

    @property
    def denier_prices(self) -> dict[int, Int64Array]:
        """By missing site that the proof can test: the prices that its row last suited."""
        first_interval, is_at_offer = self.task.first_interval, self.is_at_offer
        return {
            site: align_intervals(missing.prices, first_interval - missing.first_interval)
            for site, missing in self.missing_sites.items()
            if missing.prices is not None and not is_at_offer[site]
            if self.correction is None or site not in self.earlier_deniers
        }

    def find_tiny_sites(self, sites: list[int]) -> Mask:
        """Return a value for each of `sites`."""
        width_w = self.bids.bounds_w.sum(2)
        return np.asarray((TINY_WIDTH_DIVISOR * width_w[sites] <= width_w.sum(0)).all(1))

    def find_unproved_sites(self) -> Mask:
        """Return the sites without a bid that deny the certificate at any prices; see `deniers.py`."""
        is_unproved = np.zeros(self.site_count, np.bool_)
        tested_sites = self.denier_prices.keys() if self.is_closed else ()
        sites = [site for site in self.earlier_deniers if site not in tested_sites]
        if sites := [*sites, *self.task.discarded_sites]:
            is_unproved[sites] = ~self.find_tiny_sites(sites)
        if (offer := self.grid_offer) is not None and self.is_at_offer[offer.site]:
            is_expected = is_unproved[offer.site] or self.tracker.is_present[offer.site]
            is_unproved[offer.site] = is_expected and self.may_await(offer.site) and self.correction is None
        is_silent = (self.bids.accepted_rounds == 0) & (self.bids.max_width_w > 0)
        return np.asarray(is_unproved & is_silent & self.is_awaited)

    @property
    def is_in_grace(self) -> bool:
        return self.tracker.grace.is_active(self.time_ms, self.round)

    @property
    def is_past_search_deadline(self) -> bool:
        return self.stage != Stage.SEARCH

    def has_search_time(self, delay_ms: int = 0) -> bool:
        """Whether a search could begin after `delay_ms`, if its plan were deferred."""
        budget = self.task.budget.defer()
        return budget.get_stage(self.time_ms + delay_ms, self.tracker.round_ms) == Stage.SEARCH

    @property
    def has_stopped(self) -> Mask:
        """By site: whether it is EXPECTED after a bid, which stands meanwhile like a detached site's."""
        return np.asarray(self.tracker.find_sites(SiteState.EXPECTED) & (self.bids.accepted_rounds > 0))

    @cached_property
    def is_waiting(self) -> bool:
        """Whether the search lacks a site that may be censored, reconnecting or lagging."""
        return self.lacks_bids or bool(self.has_stopped.any())

    @cached_property
    def lacks_bids(self) -> bool:
        """Whether it lacks one for which no proof can make up."""
        tracker = self.tracker
        is_awaited = tracker.is_paced(self.stage) or self.is_in_grace
        return bool(
            not self.bids.accepted_rounds.any()
            or (tracker.find_sites(SiteState.EXPECTED) & ~self.has_stopped).any()
            or tracker.lacks_first_bid()
            or (is_awaited and tracker.has_lag(MAX_STALE_ROUND_COUNT))
        )

    @property
    def may_be_censored(self) -> bool:
        """A leader can make a site seem slow, so a detached one has its grace period's rounds for a bid."""
        tracker = self.tracker
        has_rounds = self.round < tracker.grace.end_round and self.is_in_grace
        return has_rounds and bool((tracker.is_detached & (tracker.arrival_rounds == 0)).any())

    @property
    def may_end(self) -> bool:
        bids = self.bids
        # A site whose bounds are 0, such as one that has left, has no other answer than its held vector.
        may_return = (bids.accepted_rounds == 0) & (bids.max_width_w > 0) & (self.round < RETURN_ROUND_COUNT)
        # An expired standing answer is awaited until its site has missed too many rounds.
        is_expired = (bids.answered_rounds > 0) & (self.round - bids.answered_rounds > MAX_ACTIVE_ROUND_COUNT)
        is_renewing = is_expired & (self.round - self.tracker.skipped_rounds <= MAX_STALE_ROUND_COUNT)
        # Balancing around the slow sites proves nothing, and does not ask them.
        is_renewing &= self.slow.resumed is None
        return not (
            (self.is_waiting if self.search.proof is None else self.lacks_bids)
            or self.may_be_censored
            or ((may_return | is_renewing) & ~(bids.is_contained | self.is_shared_limit)).any()
        )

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
        exchange, sites, is_asked = self.exchange, self.bids.sites, self._is_row_asked
        if not is_asked.any():
            return Document(())
        if not is_asked.all():
            zones = replace(exchange.zones, site_zones=exchange.zones.site_zones[is_asked])
            exchange = replace(exchange, requests=exchange.requests.select(is_asked), zones=zones)
        return build_request_document(sites[is_asked], exchange, self.tracker, self.terms)

    @cached_property
    def _is_row_asked(self) -> Mask:
        """A modelled site has a row but no request, as has one that needs no repetition of it."""
        is_asked = self.tracker.skipped_rounds < self.round
        is_asked[list(self.slow.busy_sites)] = False
        return is_asked[self.bids.sites]

    @cached_property
    def leaf_indexes(self) -> SiteRows:
        """By asked site: the index of its request."""
        return SiteRows(self.bids.sites[self._is_row_asked], self.site_count)

    @cached_property
    def awaited_sites(self) -> frozenset[int]:
        return frozenset(np.flatnonzero(self.tracker.find_awaited_sites(self.stage)).tolist())

    @cached_property
    def major_sites(self) -> frozenset[int]:
        """A round awaits a LAGGING site only if it needs that site's answer."""
        is_major = find_wide_sites(self.bids.bounds_w.sum(2), MAJOR_SITE_DIVISOR).any(1)
        return frozenset(np.flatnonzero(is_major | self.tracker.find_sites(SiteState.LAGGING)).tolist())

    def list_repeated_rounds(self) -> list[int]:
        """Return some earlier rounds whose requests the open one repeats for the sites that it awaits."""
        tracker, first_round = self.tracker, max(self.request_round, self.round - MAX_STALE_ROUND_COUNT)
        if not (sites := list(tracker.blocking_sites)) or tracker.is_paced(self.stage):
            return list(range(first_round, self.round))
        numbers = set(tracker.renewal_rounds[sites].tolist())
        if not tracker.arrival_rounds[sites].all():
            numbers.add(self.search.first_round)
        heard_round = tracker.heard_rounds[sites].max()
        return sorted(item for item in numbers if heard_round < item < self.round)[:MAX_STALE_ROUND_COUNT]

    def is_bid_pending(self, bid: Bid) -> bool:
        return (
            bid.solve == self.number
            and (bid.round == self.round or bid.round in self.bids.rounds)
            and bid.round > int(self.tracker.heard_rounds[bid.site])
            and bid.round > int(self.tracker.skipped_rounds[bid.site])
        )

    def replace_search(self, search: Search) -> "Solve":
        return replace(self, search=search, bids=self.bids.replace_rows(search.sites, search.answers))

    def include_all_rows(self) -> "Solve":
        """Return the solve with the rows of all sites, even if the open round is active."""
        return self.replace_search(include_all_sites(replace(self.search, answers=self.bids.answers)))

    def fail(self, cause: FailureCause) -> "Solve":
        return replace(self.include_all_rows(), is_published=False, failure_cause=cause)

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
            revision_round=self.revision_round,
            target_time_ms=task.drift_time_ms or task.budget.start_ms,
            is_repeat=task.is_repeat,
        )

    def get_result(self) -> tuple[Plan, WarmStart] | None:
        """Return None unless the solve has ended in balance."""
        task, prices, power_w = self.task, self.search.prices, self.bids.answers.power_w
        if prices is None or not self.is_published or self.bids.is_relaxed.any():
            return None
        rounds, premiums = self.bids.answered_rounds, self.exchange.zones.list_premiums(prices)
        rounds = np.where(self.is_shared_limit, self.offer_round, rounds)
        curtailed_sites = task.containment.list_curtailed_sites() if task.containment else ()
        is_cut = self.bids.find_cuts(task.containment.is_clipped if task.containment else None)
        cuts = [
            (site, cut_w != 0)
            for site, cut_w in task.fallback_cuts_w.items()
            if not self.bids.answered_rounds[site]
        ]
        if task.containment:
            cuts += ((site, power_w[site] <= min_w) for site, min_w in task.containment.min_power_w.items())
        for site, is_site_cut in cuts:
            is_cut = np.zeros(power_w.shape, np.bool_) if is_cut is None else is_cut
            is_cut[site] |= is_site_cut
        terms = self.margins.published, self.correction, is_cut, curtailed_sites, self.is_certified
        overdue_count = (task.overdue_count + 1) * (not self.is_certified)
        return (
            Plan(
                self.number,
                task.first_interval,
                prices[0],
                task.shift_w,
                power_w,
                rounds,
                premiums,
                *terms,
                relaxation=task.staging.get_relaxation(),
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

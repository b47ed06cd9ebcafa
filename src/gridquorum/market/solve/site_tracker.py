"""The state of each site in a solve, and the sites that a round awaits.

    EXPECTED <----> ACTIVE <----> LAGGING            any ---> EXCLUDED
        |             ^  |           |
        v             |  v           |
        +-----------> HELD <---------+

| State    | Meaning                                      | Rounds                  | The solve      |
| -------- | -------------------------------------------- | ----------------------- | -------------- |
| EXPECTED | Silent, but perhaps censored or reconnecting | Await it                | Waits for a bid|
| ACTIVE   | Has a recent bid                             | Await it while punctual | Counts its bid |
| LAGGING  | Answers many rounds late                     | Await it by rule 5      | Counts its bid |
| HELD     | Silent beyond its grace period               | Do not await it         | Ends without it|
| EXCLUDED | Has broken the rules                         | Reject its bids         | Ends without it|

1. A site is *silent* if it has no bid for its current terms, or has missed over MAX_STALE_ROUND_COUNT rounds.
   It is then EXPECTED during a *grace period*, and HELD after it. Any bid makes it ACTIVE. The solve cannot
   end without an EXPECTED site, unless that has a bid which passes the certificate.
2. A grace period begins with the solve, with each revision of its terms, and with each new leader. It is
   long enough to change a relay and to remove a censor, so a leader cannot choose who is held. Only a new
   leader makes a HELD site EXPECTED again, if that site has bid in this solve or the last.
3. A site is LAGGING once a bid of it is over MAX_STALE_ROUND_COUNT rounds late. That ends when it answers a
   round in half of its latency, or when it has not been heard for twice that, within LATE_BID_TIMEOUT_MS and
   RETURN_TIMEOUT_MS. It also ends with a detached site's first bid, if that has taken only a few rounds.
4. An agent that stalls answers the newest round at once, so rule 3 misses it. A site *has stalled* once it
   returns from silence. It is then LAGGING whenever it has missed MAX_UNPACED_ROUND_COUNT rounds.
5. A LAGGING site is *pacing* or *detached*. A *paced* round awaits only the pacing sites, so it lasts until
   they answer, or for the longest window. `attendance.py` decides which sites are pacing, and in which stages
   of the budget. After the search, rounds are paced only when a pacing site would otherwise fall silent. Its
   first bid is awaited in any stage. A detached site is awaited only while it blocks (see `renewals.py`).
6. A LAGGING site whose answers the rounds do not need is *suspended*: HELD until they do, and then LAGGING.
"""

from bisect import bisect_left
from collections.abc import Sequence
from enum import IntEnum
from functools import cached_property
from statistics import median_low
from typing import Annotated, Final

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gridquorum.kernels import Output, kernel
from gridquorum.market.core.arrays import Mask, NewRowValues, RowMask, RowValues
from gridquorum.market.solve.budget import Stage
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import Int64Array

# A bid counts until this many full rounds after the one that it answers, and longer if they are quick.
MAX_LATE_ROUND_COUNT: Final = 12
LATE_BID_TIMEOUT_MS: Final = 5_000
# Active rounds are quicker, and must not shorten that time. So a full round counts as this many of them.
FULL_ROUND_LENGTH: Final = 3
# A vector that is older than this many rounds is stale, and its site takes no share of the imbalance.
MAX_STALE_ROUND_COUNT: Final = 6
# A standing answer is renewed after this many rounds.
MAX_ACTIVE_ROUND_COUNT: Final = 24
# A site stays awaited for this many rounds after its last punctual bid.
PUNCTUAL_ROUND_COUNT: Final = 4
# Every so many rounds, late sites are awaited too, so that they can catch up.
PROBATION_PERIOD: Final = 8
# The longest time for which a leader collects bids. A round of PACED_ROUND_MS has used all of it.
MAX_WINDOW_MS: Final = 2_000
PACED_ROUND_MS: Final = 1_900
# After this many quick rounds, the longest answer still arrives before its site is silent.
MAX_UNPACED_ROUND_COUNT: Final = MAX_STALE_ROUND_COUNT - (LATE_BID_TIMEOUT_MS // PACED_ROUND_MS + 1)
# Enough for an agent to restart.
RETURN_TIMEOUT_MS: Final = 10_000
# The latency of a LAGGING site until it has been measured.
MIN_LATENCY_MS: Final = 400
# The pace is the median of this many rounds. Those before round 1 count as instant.
TIMED_ROUND_COUNT: Final = 5
# Enough to change relay and to remove a censor, both of which count rounds.
MIN_GRACE_ROUND_COUNT: Final = 16
# Multiples of grace_ms: the period while sites may still be connecting, and the longest one.
CONNECTING_GRACE_FACTOR: Final = 2
MAX_GRACE_FACTOR: Final = 4
# A large district's rounds take longer, so the longest period grows with it.
GRACE_MS_PER_THOUSAND_SITES: Final = 300


class SiteState(IntEnum):
    EXPECTED = 0
    ACTIVE = 1
    LAGGING = 2
    HELD = 3
    EXCLUDED = 4


# For the kernel.
_EXPECTED, _ACTIVE, _LAGGING, _HELD, _EXCLUDED = map(int, SiteState)


class Grace(Struct, frozen=True):
    """A leader can advance block time by twice the allowed clock skew at once, which is more than the default
    grace_ms. So the period also lasts until end_round, unless block time has reached max_end_ms."""

    end_ms: int = 0
    end_round: int = 0
    max_end_ms: int = 0

    def is_active(self, time_ms: int, round_number: int) -> bool:
        return time_ms < (self.max_end_ms if round_number < self.end_round else self.end_ms)


class MissingSite(Record, frozen=True):
    """A site that an earlier solve has ended without; see `deniers.py`."""

    # Until when its silence counts, and from when a solve may await it.
    end_ms: int
    next_wait_ms: int = 0
    # After a provisional plan: any known prices that its row last suited, and their first interval.
    prices: Int64Array | None = None
    first_interval: int = 0


class SiteTracker(Struct, frozen=True, dict=True):
    """Arrays are by site. A round number of 0 means never."""

    states: Int64Array
    # Whether the site was heard in the last solve, or has asked for this one.
    was_present: Mask
    # The first round with the site's current terms.
    terms_rounds: Int64Array
    # The latest round that the site has answered.
    heard_rounds: Int64Array
    # Under its current terms: the round whose block held its latest bid, and the latest that it answered
    # before it closed. A round that does not ask a site counts as both.
    arrival_rounds: Int64Array
    punctual_rounds: Int64Array
    # The latest round, up to the open one, for which no bid of the site is needed.
    skipped_rounds: Int64Array
    # Of a LAGGING site: how long its answers take, and until when it is LAGGING without another.
    latencies_ms: Int64Array
    timeouts_ms: Int64Array
    # The round of its latest renewal, or of its latest push as a late site; see `renewals.py`.
    renewal_rounds: Int64Array
    has_stalled: Mask
    # Whether it is pacing whenever it is LAGGING.
    is_pacing: Mask
    # When each round opened, from round 1 on.
    start_times_ms: tuple[int, ...]
    # Of the latest rounds that did not just await a first bid or a renewal.
    durations_ms: tuple[int, ...] = (0,) * TIMED_ROUND_COUNT
    grace: Grace = Grace()
    # The last stage whose rounds are paced; None until pacing begins.
    paced_stage: Stage | None = None
    # Whether an overdue search has failed without the pacing sites, so each round needs their answers.
    needs_each_answer: bool = False
    # See rule 6.
    suspended_sites: tuple[int, ...] = ()
    # The detached sites whose answers are all that the search lacks.
    blocking_sites: tuple[int, ...] = ()

    @classmethod
    def create(cls, was_present: Mask, is_excluded: Mask, time_ms: int) -> "SiteTracker":
        """Call `start_grace` next."""
        states = np.where(was_present, SiteState.EXPECTED, SiteState.HELD)
        states[is_excluded] = SiteState.EXCLUDED
        zeros = np.zeros(len(states), np.int64)
        return cls(states, was_present, zeros + 1, *(zeros,) * 7, zeros > 0, zeros > 0, (time_ms,))

    @property
    def round(self) -> int:
        return len(self.start_times_ms)

    @property
    def round_ms(self) -> int:
        """The typical duration of the latest rounds. One halt of the ledger does not change it."""
        return median_low(self.durations_ms)

    @property
    def missed_counts(self) -> Int64Array:
        """How many consecutive rounds before the open one have asked a site, and closed without a bid."""
        return self.round - 1 - np.maximum(self.arrival_rounds, self.skipped_rounds)

    @property
    def is_present(self) -> Mask:
        """Whether a site was heard in this solve or the last, or has asked for this one."""
        return np.asarray(self.was_present | (self.heard_rounds > 0))

    @property
    def is_unobserved(self) -> Mask:
        """Whether this solve has neither heard a site nor awaited it as a LAGGING one."""
        return np.asarray((self.heard_rounds == 0) & (self.timeouts_ms == 0))

    @cached_property
    def _pacing_sites(self) -> Int64Array:
        return (self.find_sites(SiteState.LAGGING) & self.is_pacing).nonzero()[0]

    @cached_property
    def is_detached(self) -> Mask:
        return self.find_sites(SiteState.LAGGING) & ~self.is_pacing

    @property
    def is_renewing(self) -> Mask:
        """Whether a detached site has yet to answer its latest renewal."""
        return self.is_detached & (self.heard_rounds < self.renewal_rounds)

    def find_sites(self, state: SiteState) -> Mask:
        is_in_state: Mask = self.states == state.value
        return is_in_state

    def find_responsive_sites(self) -> Mask:
        return (self.arrival_rounds > 0) & (self.missed_counts < MAX_LATE_ROUND_COUNT)

    def find_first_open_round(self, time_ms: int) -> int:
        """Bids for the rounds from this one on count, however many rounds have closed since."""
        timeout_ms = RETURN_TIMEOUT_MS if self.find_sites(SiteState.LAGGING).any() else LATE_BID_TIMEOUT_MS
        return 1 + bisect_left(self.start_times_ms, time_ms - timeout_ms)

    def list_slow_sites(self) -> tuple[int, ...]:
        """Return the pacing sites, if they are large and one of them misses whole paced rounds."""
        is_slow = (self.latencies_ms[self._pacing_sites] > MAX_WINDOW_MS).any()
        return tuple(self._pacing_sites.tolist()) if is_slow and self.paced_stage == Stage.BALANCE else ()

    def measure_waits(self) -> Int64Array:
        """Return by site for how many ms its renewal has been unanswered, or 0."""
        start_times_ms = np.array(self.start_times_ms, np.int64)
        return np.asarray((start_times_ms[-1] - start_times_ms[self.renewal_rounds - 1]) * self.is_renewing)

    def lacks_first_bid(self) -> bool:
        """Whether a pacing site has yet to bid under its current terms."""
        return 0 in self.arrival_rounds[self._pacing_sites].tolist()

    def has_lag(self, round_count: int) -> bool:
        """Whether a pacing site has missed over `round_count` rounds."""
        return bool(len(sites := self._pacing_sites) and (self.missed_counts[sites] > round_count).any())

    def may_pace(self, stage: Stage) -> bool:
        return self.paced_stage is not None and stage <= self.paced_stage

    def is_paced(self, stage: Stage) -> bool:
        """Apply rule 5."""
        is_needed = (
            stage == Stage.SEARCH or self.needs_each_answer or self.has_lag(MAX_UNPACED_ROUND_COUNT - 1)
        )
        return self.lacks_first_bid() or (self.may_pace(stage) and is_needed)

    def find_awaited_sites(self, stage: Stage) -> Mask:
        """Return the sites whose bids the leader collects before it closes the open round."""
        is_asked = (self.skipped_rounds < self.round) & ~self.find_sites(SiteState.EXCLUDED)
        is_awaited = self.find_sites(SiteState.LAGGING) & self.is_pacing & self.is_paced(stage)
        is_awaited[list(self.blocking_sites)] = True
        if (is_awaited := is_asked & is_awaited).any():
            return is_awaited
        is_responsive = is_asked & self.find_responsive_sites() & ~self.is_detached
        is_awaited = is_asked & (self.punctual_rounds >= max(self.round - PUNCTUAL_ROUND_COUNT, 1))
        is_awaited &= ~self.is_detached
        # A punctual minority must not set a pace at which the majority is always late.
        if self.round % PROBATION_PERIOD == 0 or 2 * is_awaited.sum() <= is_responsive.sum():
            is_awaited = is_responsive
        is_awaited |= is_asked & self.find_sites(SiteState.EXPECTED)
        # With nobody to wait for, empty rounds would fill the ledger as fast as consensus runs.
        return is_awaited if is_awaited.any() else is_asked

    def start_grace(self, grace_ms: int, time_ms: int, is_connecting: bool = False) -> "SiteTracker":
        end_ms = time_ms + grace_ms * (CONNECTING_GRACE_FACTOR if is_connecting else 1)
        max_ms = MAX_GRACE_FACTOR * grace_ms + len(self.states) // 1000 * GRACE_MS_PER_THOUSAND_SITES
        grace = Grace(max(end_ms, self.grace.end_ms), self.round + MIN_GRACE_ROUND_COUNT, time_ms + max_ms)
        return replace(self, grace=grace)

    def expect_held_sites(self) -> "SiteTracker":
        """Apply rule 2 for a new leader."""
        is_expected = self.find_sites(SiteState.HELD) & self.is_present
        return replace(self, states=np.where(is_expected, SiteState.EXPECTED, self.states))

    def await_sites(self, sites: Sequence[int], latencies_ms: Sequence[int] = ()) -> "SiteTracker":
        """Make `sites` LAGGING for RETURN_TIMEOUT_MS. `latencies_ms` has theirs, if they are known."""
        known_ms = self.latencies_ms.copy()
        known_ms[list(sites)] = latencies_ms or MIN_LATENCY_MS
        is_awaited = np.isin(np.arange(len(self.states)), sites) & ~self.find_sites(SiteState.EXCLUDED)
        return replace(
            self,
            states=np.where(is_awaited, SiteState.LAGGING, self.states),
            was_present=self.was_present | is_awaited,
            latencies_ms=known_ms,
            timeouts_ms=np.where(is_awaited, self.start_times_ms[-1] + RETURN_TIMEOUT_MS, self.timeouts_ms),
            has_stalled=self.has_stalled | is_awaited,
        )

    def start_pacing(self, is_needed: Mask, stage: Stage) -> "SiteTracker":
        """Pace the rounds for these sites until the end of `stage`. Quicker LAGGING ones add no delay."""
        is_quicker = self.is_detached & (
            self.latencies_ms <= self.latencies_ms.max(initial=0, where=is_needed)
        )
        return replace(
            self,
            is_pacing=self.is_pacing | is_needed | is_quicker,
            paced_stage=max(stage, self.paced_stage or stage),
        )

    def start_renewals(self, is_renewed: Mask) -> "SiteTracker":
        """The open round has a new request for these detached sites."""
        return replace(
            self,
            renewal_rounds=np.where(is_renewed, self.round, self.renewal_rounds),
            timeouts_ms=np.where(is_renewed, self.start_times_ms[-1] + RETURN_TIMEOUT_MS, self.timeouts_ms),
        )

    def suspend_sites(self, is_suspended: Mask) -> "SiteTracker":
        """Apply rule 6. Without a timeout, rule 4 does not make them LAGGING."""
        return replace(
            self,
            states=np.where(is_suspended, SiteState.HELD, self.states),
            timeouts_ms=self.timeouts_ms * ~is_suspended,
            suspended_sites=tuple(np.flatnonzero(is_suspended).tolist()),
        )

    def resume_sites(self) -> "SiteTracker":
        """End rule 6. Call `revise_terms` for those sites next, which renews their timeouts."""
        states, sites = self.states.copy(), list(self.suspended_sites)
        states[sites] = np.where(states[sites] == SiteState.EXCLUDED, SiteState.EXCLUDED, SiteState.LAGGING)
        return replace(self, states=states, suspended_sites=())

    def skip_others(self, asked_sites: Int64Array) -> "SiteTracker":
        """The open round asks only `asked_sites`."""
        skipped_rounds = np.full_like(self.skipped_rounds, self.round)
        skipped_rounds[asked_sites] = self.skipped_rounds[asked_sites]
        return replace(self, skipped_rounds=skipped_rounds)

    def ask_all_sites(self) -> "SiteTracker":
        return replace(self, skipped_rounds=self.skipped_rounds.clip(max=self.round - 1))

    def revise_terms(self, is_revised: Mask) -> "SiteTracker":
        """The open round has new terms for these sites, so their answers to earlier ones no longer count."""
        is_expected, is_lagging = (
            is_revised & self.find_sites(state) for state in (SiteState.ACTIVE, SiteState.LAGGING)
        )
        return replace(
            self,
            states=np.where(is_expected, SiteState.EXPECTED, self.states),
            terms_rounds=np.where(is_revised, self.round, self.terms_rounds),
            arrival_rounds=self.arrival_rounds * ~is_revised,
            blocking_sites=(),
            needs_each_answer=False,
            skipped_rounds=np.where(is_revised, self.round - 1, self.skipped_rounds),
            timeouts_ms=np.where(is_lagging, self.start_times_ms[-1] + RETURN_TIMEOUT_MS, self.timeouts_ms),
        )

    def close_round(self, heard_rounds: Int64Array, is_excluded: Mask, time_ms: int) -> "SiteTracker":
        """Apply rules 1, 3 and 4, and open the next round. `heard_rounds` includes the closing block."""
        states, arrival_rounds = self.states.copy(), self.arrival_rounds.copy()
        punctual_rounds, latencies_ms = self.punctual_rounds.copy(), self.latencies_ms.copy()
        timeouts_ms, has_stalled = self.timeouts_ms.copy(), self.has_stalled.copy()
        # With a fixed latency, a site quicker than all others could stay LAGGING, and make them late.
        missed_ms = max(time_ms - self.start_times_ms[-MAX_UNPACED_ROUND_COUNT:][0], MIN_LATENCY_MS)
        duration_ms = time_ms - self.start_times_ms[-1]
        is_timed = not (self.lacks_first_bid() or self.blocking_sites)
        quick_ms = max(MAX_UNPACED_ROUND_COUNT * self.round_ms, duration_ms * is_timed)
        elapsed_ms = time_ms - np.array(self.start_times_ms, np.int64)[heard_rounds - 1]
        _update_sites(
            0,
            len(states),
            self.round,
            time_ms,
            missed_ms,
            quick_ms,
            self.grace.is_active(time_ms, self.round),
            self.heard_rounds,
            heard_rounds,
            elapsed_ms,
            self.skipped_rounds,
            is_excluded,
            self.is_detached,
            states,
            arrival_rounds,
            punctual_rounds,
            latencies_ms,
            timeouts_ms,
            has_stalled,
        )
        return replace(
            self,
            states=states,
            heard_rounds=heard_rounds,
            arrival_rounds=arrival_rounds,
            punctual_rounds=punctual_rounds,
            latencies_ms=latencies_ms,
            timeouts_ms=timeouts_ms,
            has_stalled=has_stalled,
            start_times_ms=(*self.start_times_ms, time_ms),
            durations_ms=(*self.durations_ms[1:], duration_ms) if is_timed else self.durations_ms,
            blocking_sites=(),
        )


@kernel
def _update_sites(
    start: int,
    stop: int,
    number: int,
    time_ms: int,
    missed_ms: int,
    quick_ms: int,
    is_in_grace: int,
    old_heard_rounds: RowValues,
    heard_rounds: RowValues,
    elapsed_ms: RowValues,
    skipped_rounds: RowValues,
    is_excluded: RowMask,
    is_detached: RowMask,
    states: NewRowValues,
    arrival_rounds: NewRowValues,
    punctual_rounds: NewRowValues,
    latencies_ms: NewRowValues,
    timeouts_ms: NewRowValues,
    has_stalled: Annotated[Mask, Output(np.bool_, "row")],
) -> None:
    """Close round `number`. `elapsed_ms` has the time since each site's heard round opened."""
    for site in range(start, stop):
        missed_count = number - 1 - max(arrival_rounds[site], skipped_rounds[site])
        has_answered, is_punctual = heard_rounds[site] > old_heard_rounds[site], heard_rounds[site] == number
        is_first = has_answered and old_heard_rounds[site] == 0
        is_skipped = skipped_rounds[site] == number and arrival_rounds[site] > 0
        if has_answered or is_skipped:
            arrival_rounds[site] = number
        if is_punctual or is_skipped:
            punctual_rounds[site] = number
        if has_answered:
            # A bid for an earlier request does not shorten the time for a renewal.
            wait_ms = min(max(2 * elapsed_ms[site], LATE_BID_TIMEOUT_MS), RETURN_TIMEOUT_MS)
            timeouts_ms[site] = max(timeouts_ms[site] * is_detached[site], time_ms + wait_ms)

        was_lagging = states[site] == _LAGGING
        is_late = has_answered and number - heard_rounds[site] > MAX_STALE_ROUND_COUNT
        is_late = is_late and elapsed_ms[site] <= RETURN_TIMEOUT_MS
        is_stalling = has_stalled[site] and not has_answered and missed_count + 1 >= MAX_UNPACED_ROUND_COUNT
        if is_stalling and not was_lagging:
            latencies_ms[site] = missed_ms
        if has_answered and not is_punctual:
            latencies_ms[site] = elapsed_ms[site]
        has_recovered = is_punctual and 2 * elapsed_ms[site] < latencies_ms[site]
        # No round has awaited it, so it may be as quick as the others without being punctual.
        has_recovered |= is_detached[site] and is_first and elapsed_ms[site] <= quick_ms
        has_recovered |= time_ms > timeouts_ms[site]
        has_stalled[site] |= has_answered and missed_count > MAX_STALE_ROUND_COUNT

        if is_excluded[site]:
            states[site] = _EXCLUDED
        elif is_late or ((was_lagging or is_stalling) and not has_recovered):
            states[site] = _LAGGING
        elif arrival_rounds[site] > 0 and number - arrival_rounds[site] <= MAX_STALE_ROUND_COUNT:
            states[site] = _ACTIVE
        else:
            states[site] = _EXPECTED if is_in_grace and states[site] != _HELD else _HELD

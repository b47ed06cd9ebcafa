"""How long one round waits for bids.

The window is set by the pace of the majority, so no site or relay can stretch it, not even by answering
just before it ends. They could still use all of it in every round. So the waits beyond a shorter window
add up over a solve, and a long solve that exceeds their budget continues with that shorter window.

That window is for a relay's share of the sites, or for a *major* site, which the market names. The last few
*minor* sites get a part of it, in proportion to their number. A minor site that keeps missing its rounds is
*slow*, and the round does not *need* it until a bid of it is in time again. Late bids count in any case.
Validators may disagree on who is slow, so the deadlines by which they judge a leader ignore both rules.
"""

from collections import defaultdict, deque
from collections.abc import Iterable, Set
from math import inf
from typing import Final, NamedTuple

from gridquorum import market
from gridquorum.protocol.encoding import Digest
from gridquorum.protocol.payloads import RequestId, RoundId
from gridquorum.validator.batches.pool import PooledBatch


class _WindowRule(NamedTuple):
    """Once `share` of the awaited sites is in, the rest get `factor` times the time so far, and the slack."""

    share: float
    factor: float
    slack_ms: float


class _Arrival(NamedTuple):
    time_ms: float
    relay: int
    # The awaited sites whose first bid it was.
    sites: set[int]


# Covers a relay's batching delay, and scheduling noise in a fast round.
SLACK_MS: Final = 20.0
# A block's work grows with the district, and so does the delay with which a slower relay begins a round.
SLACK_MS_PER_SITE: Final = 0.0125
_WINDOW_RULES: Final = (_WindowRule(0.5, 1.5, SLACK_MS), _WindowRule(0.85, 0.75, SLACK_MS))
# Honest relays serve two thirds of the sites.
_SHORT_WINDOW_RULE: Final = _WindowRule(0.65, 0.5, SLACK_MS / 2)
# Re-solves end well before this round, and cold solves near it. Until then the pace is not enforced.
LONG_SOLVE_ROUND: Final = 32
# In short windows; for a solve, and the most that one round is charged.
MAX_EXCESS_WAIT: Final = 3.0
_MAX_ROUND_EXCESS_WAIT: Final = 0.5
# Applies when most sites are silent. Receiving and relaying the bids takes time per awaited site.
MAX_WINDOW_MS: Final = 2000.0
MAX_WINDOW_MS_PER_SITE: Final = 0.1
# A bid that reaches one validator within this share of its window reaches the others within theirs.
TIMELY_WINDOW_SHARE: Final = 2 / 3
# A relay is slow if nearly all its bids miss this window; one that is merely busy has sent some by then.
# Fewer late bids than the minimum may all be those of slow sites.
_RELAY_WINDOW_RULE: Final = _WindowRule(0.5, 0.5, SLACK_MS / 2)
MIN_LATE_BID_COUNT: Final = 3
MIN_LATE_BIDS_PER_TIMELY_BID: Final = 8
# The least that the last minor sites get: this share of the time so far, and the slack.
MIN_TAIL_FACTOR: Final = 0.125
MIN_TAIL_SLACK_MS: Final = SLACK_MS / 2
# A minor site is slow once it has missed this many rounds in a row.
SLOW_MISS_COUNT: Final = 2
_NO_SITES: Final[Set[int]] = frozenset()


class Collection:
    def __init__(
        self,
        open_round: market.OpenRound,
        now_ms: float,
        previous: "Collection | None" = None,
        site_count: int = 0,
        relay_count: int = 1,
    ) -> None:
        """`site_count` is the district's, also if the round asks few of them."""
        self.round_id: RoundId = (open_round.solve, open_round.round)
        # What a bid for this round may name. Any other view is that of an abandoned block.
        self.request_ids: tuple[RequestId, ...] = tuple(
            (open_round.solve, number, view)
            for number, opening_view in ((open_round.round, open_round.view), *open_round.repeated_rounds)
            for view in (opening_view, 0)
        )
        self._relay_count = relay_count
        self._major_sites = (
            open_round.awaited_sites if open_round.major_sites is None else open_round.major_sites
        )
        # The leader cannot propose before the block that opened the round is finalized.
        self.opened_ms = self.finalized_ms = now_ms
        self._excess_wait: float = 0.0
        # By site: the consecutive rounds of this solve that it has missed.
        self._miss_counts: dict[int, int] = {}
        if previous is not None and previous.round_id[0] == open_round.solve:
            self._excess_wait = previous._sum_excess_wait()
            self._miss_counts = previous._count_misses()
        self.awaited_sites = open_round.awaited_sites
        self.needed_sites = self._remove_slow_sites(open_round.awaited_sites)
        # Of the needed sites, and of all awaited ones.
        self.missing_sites, self._unheard_sites = set(self.needed_sites), set(self.awaited_sites)
        # When the latest needed site's bid came.
        self._latest_needed_ms = now_ms
        self.is_long_solve = open_round.round >= LONG_SOLVE_ROUND
        self._is_short = self.is_long_solve and self._excess_wait > MAX_EXCESS_WAIT
        self._added_slack_ms = max(SLACK_MS_PER_SITE * site_count - SLACK_MS, 0.0)
        max_window_ms = MAX_WINDOW_MS + MAX_WINDOW_MS_PER_SITE * len(self.awaited_sites)
        self._full_end_ms = self._short_end_ms = now_ms + (max_window_ms if self.missing_sites else SLACK_MS)
        # Faulty relays can hold over half of the bids, but a quick minority must not set the others' pace.
        rules = (
            _WindowRule(0.25, 1.5, max_window_ms / 4),
            *_WINDOW_RULES,
            _SHORT_WINDOW_RULE,
            _RELAY_WINDOW_RULE,
        )
        # Those whose share is not in yet. The next one is last.
        self._pending_rules = sorted(rules, reverse=True)
        self._arrivals: list[_Arrival] = []
        # The batches that have brought a site's first bid, with the number of those sites.
        self.unchecked_batches: deque[tuple[PooledBatch, int]] = deque()
        self.unchecked_site_count = self.precheck_count = 0
        # The last arguments and result of `find_missing`.
        self._selected_digests: set[Digest] = set()
        self._unselected_sites: set[int] | None = None
        self._relay_end_ms = self._tail_end_ms = self._full_end_ms
        # By relay, its bids for this round that came in time and late, with those that another has delivered.
        self._timely_bid_counts: defaultdict[int, int] = defaultdict(int)
        self._late_bid_counts: defaultdict[int, int] = defaultdict(int)

    @property
    def window_end_ms(self) -> float:
        return min(self._majority_end_ms, self._tail_end_ms)

    @property
    def _majority_end_ms(self) -> float:
        return self._short_end_ms if self._is_short else self._full_end_ms

    @property
    def proposal_deadline_ms(self) -> float:
        """When the leader stops waiting for the acknowledgements that were sent at the window's end."""
        return self._add_acknowledgement_wait(self.window_end_ms)

    @property
    def due_ms(self) -> float:
        """When the leader's timeout starts. Its window may be the full one, although this one is short."""
        return max(self._add_acknowledgement_wait(self._full_end_ms), self.finalized_ms)

    @property
    def end_ms(self) -> float:
        """When the leader could propose, if it has received what this validator has."""
        deadline_ms = self._add_acknowledgement_wait(self._majority_end_ms)
        return max(min(self._get_completion_ms(), deadline_ms), self.finalized_ms)

    def is_for(self, open_round: market.OpenRound) -> bool:
        return self.request_ids[0] == (open_round.solve, open_round.round, open_round.view)

    def get_bidders(self, pooled: PooledBatch) -> Set[int]:
        """Return the sites of which `pooled` has a bid for this round, or for one that it repeats."""
        sites = pooled.bidders.get(self.request_ids[0], _NO_SITES)
        for request_id in self.request_ids[1:]:
            if other_sites := pooled.bidders.get(request_id):
                sites = sites | other_sites
        return sites

    def add(self, pooled: PooledBatch, now_ms: float) -> None:
        if not (pooled.is_authentic and (bidders := self.get_bidders(pooled))):
            return
        counts = self._timely_bid_counts if now_ms <= self._relay_end_ms else self._late_bid_counts
        counts[pooled.batch.relay] += len(bidders)
        if self._miss_counts and now_ms <= self._get_timely_end_ms():
            for site in self._miss_counts.keys() & bidders:
                del self._miss_counts[site]
        if not (sites := self._unheard_sites.intersection(bidders)):
            return
        # A step that commits a block and then publishes a batch has read its clock before both.
        now_ms = max(now_ms, self.opened_ms)
        self._unheard_sites -= sites
        self._arrivals.append(_Arrival(now_ms, pooled.batch.relay, sites))
        self.unchecked_batches.append((pooled, len(sites)))
        self.unchecked_site_count += len(sites)
        heard_count = len(self.awaited_sites) - len(self._unheard_sites)
        while self._pending_rules and heard_count >= self._pending_rules[-1].share * len(self.awaited_sites):
            self._apply_rule(self._pending_rules.pop(), now_ms)
        if not self.missing_sites.isdisjoint(sites):
            self.missing_sites -= sites
            self._latest_needed_ms = now_ms
            end_ms = self._compute_tail_end_ms(self.missing_sites, now_ms, self._majority_end_ms)
            self._tail_end_ms = min(self._tail_end_ms, end_ms) if self.missing_sites else self._tail_end_ms

    def take_unchecked_batch(self) -> tuple[PooledBatch, int]:
        pooled, site_count = self.unchecked_batches.popleft()
        self.unchecked_site_count -= site_count
        return pooled, site_count

    def find_missing(self, batches: Iterable[PooledBatch]) -> Set[int]:
        """Return the needed sites that `batches` lack. The result is valid until the next call.

        A leader calls this in each step, with more batches.
        """
        by_digest = {pooled.batch.digest: pooled for pooled in batches}
        if self._unselected_sites is None or not self._selected_digests <= by_digest.keys():
            self._unselected_sites, self._selected_digests = set(self.needed_sites), set()
        for digest in by_digest.keys() - self._selected_digests:
            self._unselected_sites.difference_update(self.get_bidders(by_digest[digest]))
            self._selected_digests.add(digest)
        return self._unselected_sites

    def judge_relays(self) -> dict[int, bool]:
        """Return whether a relay is slow, for those whose pace this round shows."""
        timely_counts = self._timely_bid_counts
        return dict.fromkeys(timely_counts, False) | {
            relay: True
            for relay, count in self._late_bid_counts.items()
            if count >= max(MIN_LATE_BID_COUNT, MIN_LATE_BIDS_PER_TIMELY_BID * timely_counts.get(relay, 0))
        }

    def find_omitted_relays(self, missing_sites: Set[int]) -> set[int]:
        """Return the relays that delivered a timely bid of one of the sites that a block lacks.

        In a long solve the leader's window may be the short one, although this one is full. And it has
        ended sooner if only `missing_sites` were left, and those are few and minor.
        """
        if not missing_sites:
            return set()
        end_ms = self._short_end_ms if self.is_long_solve else self._full_end_ms
        times_ms = (
            item.time_ms for item in self._arrivals if (item.sites & self.needed_sites) - missing_sites
        )
        end_ms = self._compute_tail_end_ms(missing_sites, max(times_ms, default=self.opened_ms), end_ms)
        deadline_ms = self.opened_ms + TIMELY_WINDOW_SHARE * (end_ms - self.opened_ms)
        return {
            relay
            for arrival_ms, relay, sites in self._arrivals
            if arrival_ms <= deadline_ms and not sites.isdisjoint(missing_sites)
        }

    def _apply_rule(self, rule: _WindowRule, now_ms: float) -> None:
        end_ms = now_ms + rule.factor * (now_ms - self.opened_ms) + rule.slack_ms
        if rule is _RELAY_WINDOW_RULE:
            self._relay_end_ms = min(self._relay_end_ms, end_ms)
            return
        self._short_end_ms = min(self._short_end_ms, end_ms + self._added_slack_ms / 2)
        if rule is not _SHORT_WINDOW_RULE:
            self._full_end_ms = min(self._full_end_ms, end_ms + self._added_slack_ms)

    def _compute_tail_end_ms(self, sites: Set[int], now_ms: float, end_ms: float) -> float:
        """Return the end of a window that would last until `end_ms`, if only `sites` are missing now."""
        relay_share = self._relay_count * len(sites) / max(len(self.needed_sites), 1)
        if relay_share >= 1 or not self._major_sites.isdisjoint(sites):
            return end_ms
        min_wait_ms = MIN_TAIL_FACTOR * (now_ms - self.opened_ms) + MIN_TAIL_SLACK_MS
        return min(now_ms + max(relay_share * (end_ms - now_ms), min_wait_ms), end_ms)

    def _remove_slow_sites(self, sites: frozenset[int]) -> frozenset[int]:
        """A quick minority must not set the others' pace."""
        slow_sites = {site for site, count in self._miss_counts.items() if count >= SLOW_MISS_COUNT}
        slow_sites = (slow_sites & sites) - self._major_sites
        return sites - slow_sites if 0 < 2 * len(slow_sites) < len(sites) else sites

    def _get_timely_end_ms(self) -> float:
        """Return until when the round would have waited for one more minor site."""
        if self.missing_sites:
            return self.window_end_ms
        return self._compute_tail_end_ms(_NO_SITES, self._latest_needed_ms, self._majority_end_ms)

    def _count_misses(self) -> dict[int, int]:
        """Return `_miss_counts` after this round."""
        late_sites = (item.sites for item in self._arrivals if item.time_ms > self.window_end_ms)
        missed_sites = self.missing_sites.union(*late_sites) & self.needed_sites
        return self._miss_counts | {site: self._miss_counts.get(site, 0) + 1 for site in missed_sites}

    def _add_acknowledgement_wait(self, end_ms: float) -> float:
        return end_ms + (end_ms - self.opened_ms) / 4

    def _get_completion_ms(self) -> float:
        return self._arrivals[-1].time_ms if self._arrivals and not self._unheard_sites else inf

    def _sum_excess_wait(self) -> float:
        """Return the solve's total after this round. Once it exceeds the budget, it no longer falls."""
        if self._is_short:
            return self._excess_wait
        completion_ms = self._latest_needed_ms if self._arrivals and not self.missing_sites else inf
        wait_ms = min(completion_ms, self.window_end_ms) - self.opened_ms
        excess_wait = min(wait_ms / (self._short_end_ms - self.opened_ms) - 1, _MAX_ROUND_EXCESS_WAIT)
        return max(self._excess_wait + excess_wait, 0.0)

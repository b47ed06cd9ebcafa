"""Decides which bids of a block enter the exchange, and contains the sites that break the rules.

Anyone can replay or garble an entry, so only a fresh, correctly signed violation counts against a site.
So does an invalid signature that the relay has not marked, which only the site's MACs get into a block.
"""

from typing import Final

import numpy as np
from msgspec import Struct, structs

from gridquorum.market.core.arrays import Mask, find_rows
from gridquorum.market.core.block import Findings
from gridquorum.market.credit.ranges import DRAW, SUPPLY, BidRanges, find_excesses, measure_range
from gridquorum.market.exchange.bids import read_answers
from gridquorum.market.exchange.convexity import Answers, find_non_convex
from gridquorum.market.exchange.history import AnswerHistory
from gridquorum.market.exchange.update import Exchange, Requests
from gridquorum.market.exchange.zones import Zones
from gridquorum.market.solve.site_tracker import FULL_ROUND_LENGTH, MAX_LATE_ROUND_COUNT, SiteTracker
from gridquorum.market.solve.submissions import SiteEntries, Submissions
from gridquorum.protocol.encoding import Digest
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.entry_table import SignatureChecker
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.units import MARKET_COUNT, Int64Array

MAX_VIOLATION_COUNT: Final = 3
# For this many full rounds, a second bid for a round is compared with the first. Later it is only rejected.
EVIDENCE_ROUND_COUNT: Final = 3


class RoundRecord(Struct, frozen=True):
    """A round that bids may still answer: its requests, and each site's first bid for it."""

    # Sorted, with a row of `requests` each.
    sites: Int64Array
    requests: Requests
    entries: SiteEntries
    # The length of the rounds that have closed since this one opened.
    age: int = 0

    def advance_age(self, length: int) -> "RoundRecord":
        age, entries = self.age + length, self.entries
        if age > EVIDENCE_ROUND_COUNT * FULL_ROUND_LENGTH and entries.tables:
            entries = SiteEntries.create(len(entries.indexes))
        return RoundRecord(self.sites, self.requests, entries, age)

    def select(self, is_kept: Mask) -> "RoundRecord":
        return RoundRecord(self.sites[is_kept], self.requests.select(is_kept), self.entries)


class BidTable(Struct, frozen=True):
    """The bids of one solve. Arrays are by site, and a round number of 0 means never."""

    # The signed range, and its greater width.
    bounds_w: Int64Array
    max_width_w: Int64Array
    held_w: Int64Array
    limits: BidRanges
    # The entry of the last accepted vector, unless the site is at its held vector.
    entries: SiteEntries
    # The round that the last accepted vector answers, and the round whose block held it.
    answered_rounds: Int64Array
    accepted_rounds: Int64Array
    # Whether that vector's bid is relaxed.
    is_relaxed: Mask
    violation_counts: Int64Array
    history: AnswerHistory
    rounds: dict[int, RoundRecord]
    # The sites that the open round asks, sorted. The fields below have one row for each.
    sites: Int64Array
    # The last accepted answers, or else the held vectors.
    answers: Answers
    # By site: its earliest answer that a full round has ended with.
    first: Answers
    has_first: Mask
    # If so, a bid must be 0 after its first interval.
    is_single_interval: bool = False
    # If so, no bid may be relaxed.
    is_firm: bool = False

    @classmethod
    def create(
        cls,
        bounds_w: Int64Array,
        held_w: Int64Array,
        limits: BidRanges,
        is_single_interval: bool = False,
        is_firm: bool = False,
    ) -> "BidTable":
        zeros, held = np.zeros(len(held_w), np.int64), Answers.create_held(held_w)
        return cls(
            bounds_w,
            bounds_w.sum(2).max(1),
            held_w,
            limits,
            entries=SiteEntries.create(len(held_w)),
            answered_rounds=zeros,
            accepted_rounds=zeros,
            is_relaxed=zeros > 0,
            violation_counts=zeros,
            history=AnswerHistory.create(len(held_w)),
            rounds={},
            sites=np.arange(len(held_w)),
            answers=held,
            first=held,
            has_first=zeros > 0,
            is_single_interval=is_single_interval,
            is_firm=is_firm,
        )

    def replace_rows(self, sites: Int64Array, answers: Answers) -> "BidTable":
        return structs.replace(self, sites=sites, answers=answers)

    @property
    def is_contained(self) -> Mask:
        return self.violation_counts >= MAX_VIOLATION_COUNT

    @property
    def is_silent(self) -> Mask:
        is_silent: Mask = (self.answered_rounds == 0) & (self.violation_counts == 0)
        return is_silent

    def record_first_answers(self) -> "BidTable":
        is_new = (self.answered_rounds > 0) & ~self.has_first
        if len(self.sites) < len(is_new) or not is_new.any():
            return self
        first = self.answers
        if self.has_first.any():
            first = self.first.replace_rows(is_new, first.select(is_new))
        return structs.replace(self, first=first, has_first=self.has_first | is_new)

    def find_contradictions(self) -> Mask:
        """Return the sites whose last answer fits no convex cost with their first. All sites must be asked.

        Admission compares only recent answers, and so does an agent, so this proves no violation.
        """
        return find_non_convex(self.answers, self.first) & self.has_first & (self.answered_rounds > 0)

    def find_beyond_limits(self, sites: Int64Array, power_w: Int64Array) -> Mask:
        """A first value may reach the held one, which in a correction can be beyond the site's range."""
        allowed_w = self.limits.allowed_w[sites]
        first_allowed_w = np.maximum(allowed_w, measure_range(self.held_w[sites, :, :1]))
        is_beyond = find_excesses(measure_range(power_w[..., :1]), first_allowed_w)
        return is_beyond | find_excesses(measure_range(power_w[..., 1:]), allowed_w)

    def find_cuts(self, is_clipped: Mask | None) -> Mask | None:
        """Return where a bid is at a limit of its range, within its bounds. All sites must be asked.

        `is_clipped` is that of the solve's `Containment`, which cuts silent sites too.
        """
        is_eligible = (self.answered_rounds > 0) | (self.is_silent & (is_clipped is not None))
        allowed_w, power_w = self.limits.allowed_w, self.answers.power_w
        is_limited = (allowed_w < self.bounds_w) & is_eligible[:, None, None]
        if is_clipped is None and not (is_limited & (measure_range(power_w) >= allowed_w)).any():
            return None
        is_cut: Mask = (power_w >= allowed_w[..., DRAW, None]) & is_limited[..., DRAW, None]
        is_cut |= (power_w <= -allowed_w[..., SUPPLY, None]) & is_limited[..., SUPPLY, None]
        # See `find_beyond_limits`.
        is_cut[..., 0] &= np.sign(power_w[..., 0]) * (power_w[..., 0] - self.held_w[..., 0]) >= 0
        if is_clipped is not None:
            is_cut |= is_clipped & self.is_silent[:, None, None]
        return is_cut if is_cut.any() else None

    def contain_sites(self, sites: list[int]) -> "BidTable":
        """Keep `sites` at their present vectors for the rest of the solve."""
        violation_counts = self.violation_counts.copy()
        violation_counts[sites] = MAX_VIOLATION_COUNT
        return structs.replace(self, violation_counts=violation_counts)

    def replace_terms(self, terms: "BidTable", is_revised: Mask) -> "BidTable":
        """Take the limits and held vectors of the new table `terms`, and forget the revised sites' bids.

        All sites must be asked.
        """
        table = structs.replace(
            self,
            bounds_w=terms.bounds_w,
            max_width_w=terms.max_width_w,
            held_w=terms.held_w,
            limits=terms.limits,
            is_single_interval=terms.is_single_interval,
            is_firm=terms.is_firm,
            violation_counts=np.maximum(self.violation_counts, terms.violation_counts),
            has_first=self.has_first & ~is_revised,
        )
        return table.discard_vectors(np.flatnonzero(is_revised | (self.accepted_rounds == 0)).tolist())

    def discard_vectors(self, sites: list[int]) -> "BidTable":
        """Put `sites`, which the open round asks, back at their held vectors."""
        is_kept = ~np.isin(np.arange(len(self.held_w)), sites)
        is_discarded = ~is_kept[self.sites]
        held = Answers.create_held(self.held_w[self.sites[is_discarded]])
        return structs.replace(
            self,
            entries=self.entries.discard(~is_kept),
            answered_rounds=self.answered_rounds * is_kept,
            accepted_rounds=self.accepted_rounds * is_kept,
            is_relaxed=self.is_relaxed & is_kept,
            history=self.history.discard(~is_kept),
            answers=self.answers.replace_rows(is_discarded, held),
        )


class Admission:
    """Builds the table that follows one round, without changing the one before it."""

    def __init__(
        self,
        bids: BidTable,
        round_number: int,
        is_overdue: bool,
        may_join: Mask,
        district: Digest,
        check: SignatureChecker,
        findings: Findings,
    ) -> None:
        """`may_join` has the sites whose first vector can still be accepted."""
        self._table = bids
        self._round = round_number
        self._is_overdue = is_overdue
        self._may_join = may_join
        self._district = district
        self._check_signatures = check
        self._findings = findings
        self._discarded_sites: list[int] = []
        self._entries = bids.entries
        self._answered_rounds = bids.answered_rounds.copy()
        self._accepted_rounds = bids.accepted_rounds.copy()
        self._is_relaxed = bids.is_relaxed.copy()
        self._violation_counts = bids.violation_counts.copy()
        self._history, self._answers = bids.history, bids.answers
        self._rounds = dict(bids.rounds)

    def admit(
        self, submissions: Submissions, exchange: Exchange, tracker: SiteTracker, time_ms: int
    ) -> Int64Array:
        """Accept each site's newest bid if it is valid. Return the heard rounds with this block's bids."""
        heard_rounds, first_open_round = tracker.heard_rounds.copy(), tracker.find_first_open_round(time_ms)
        # An answer does not age while its site is not asked.
        is_standing = (tracker.skipped_rounds == self._round) & (self._accepted_rounds > 0)
        self._accepted_rounds[is_standing] = self._round
        no_entries = SiteEntries.create(len(heard_rounds))
        self._rounds[self._round] = RoundRecord(self._table.sites, exchange.requests, no_entries)
        if len(submissions):
            newest = self._select_newest(submissions, heard_rounds, tracker.skipped_rounds)
            is_contained = self._violation_counts[newest.sites] >= MAX_VIOLATION_COUNT
            if len(newest := newest.reject(is_contained, Reason.CONTAINED, self._findings)):
                self._check_vectors(newest, exchange.zones)
        record = self._rounds[self._round]
        # Only a late bid needs its request again.
        self._rounds[self._round] = record.select(heard_rounds[record.sites] < self._round)
        length = FULL_ROUND_LENGTH if len(record.sites) == len(heard_rounds) else 1
        self._rounds = {
            number: record.advance_age(length)
            for number, record in self._rounds.items()
            if record.age + length <= MAX_LATE_ROUND_COUNT * FULL_ROUND_LENGTH
            or (number >= first_open_round and len(record.sites))
        }
        return heard_rounds

    def build_table(self) -> BidTable:
        table = self._table
        bids = structs.replace(
            table,
            entries=self._entries,
            answered_rounds=self._answered_rounds,
            accepted_rounds=self._accepted_rounds,
            is_relaxed=self._is_relaxed,
            violation_counts=self._violation_counts,
            history=self._history,
            rounds=self._rounds,
            answers=self._answers,
        ).record_first_answers()
        return bids.discard_vectors(self._discarded_sites) if self._discarded_sites else bids

    def _select_newest(
        self, bids: Submissions, heard_rounds: Int64Array, skipped_rounds: Int64Array
    ) -> Submissions:
        """Return each site's first bid for the latest round that it has newly answered, sorted by site.

        Updates `heard_rounds`.
        """
        bids = bids.select(bids.sites.argsort(kind="stable"))
        sites, rounds = bids.sites, bids.rounds
        is_open, is_first = np.zeros(len(bids), np.bool_), np.zeros(len(bids), np.bool_)
        # A site is skipped only once it has answered, so the rounds up to then need no further bid.
        unskipped_rounds = rounds * (rounds > skipped_rounds[sites])
        for number in self._rounds.keys() & set(unskipped_rounds.tolist()):
            (rows,), record = (unskipped_rounds == number).nonzero(), self._rounds[number]
            round_sites = sites[rows]
            is_new = record.entries.table_numbers[round_sites] == 0
            is_new[1:] &= round_sites[1:] != round_sites[:-1]
            is_open[rows], is_first[rows] = True, is_new
            entries = record.entries.add(bids.keep(is_first & (unskipped_rounds == number)))
            self._rounds[number] = structs.replace(record, entries=entries)
        # The site's heard round after each bid. The offsets restart the maximum for each site.
        offsets, old_heard = sites * (self._round + 1), heard_rounds[sites]
        heard = np.maximum.accumulate(np.maximum(rounds * is_first, old_heard) + offsets) - offsets
        np.maximum.at(heard_rounds, sites, heard)
        is_newest = is_first & (rounds > old_heard) & (rounds == heard_rounds[sites])
        if is_newest.all():
            return bids
        is_replay = (rounds > 0) & (rounds <= heard)
        bids.reject(~is_open & is_replay, Reason.REPLAY, self._findings)
        bids.reject(~is_open & ~is_replay, Reason.WRONG_ROUND, self._findings)
        bids.reject(is_first & ~is_newest, Reason.SUPERSEDED, self._findings)
        repeats = np.flatnonzero(is_open & ~is_first)
        for row in repeats[np.argsort(bids.indexes[repeats])].tolist():
            self._reject_repeat(bids, row)
        return bids.select(is_newest)

    def _reject_repeat(self, bids: Submissions, row: int) -> None:
        first = self._rounds[bids.rounds[row]].entries.get_entry(bids.sites[row])
        if bids.get_entry(row).payload == first.payload:
            self._reject(bids, row, Reason.DUPLICATE)
        else:
            self._count_violation(bids, row, Reason.EQUIVOCATION, MAX_VIOLATION_COUNT, first)

    def _check_vectors(self, candidates: Submissions, zones: Zones) -> None:
        table, sites = self._table, candidates.sites
        rows = find_rows(table.sites, sites)
        answers, range_w = self._read_answers(candidates, rows, zones)
        bounds_w = table.bounds_w.take(sites, 0)
        is_out_of_bounds = find_excesses(range_w, bounds_w)
        is_beyond_limit, is_unannounced = table.limits.find_violations(sites, range_w, candidates.has_notice)
        if is_beyond_limit.any():
            power_w = answers.power_w[rows[is_beyond_limit]]
            is_beyond_limit[is_beyond_limit] = table.find_beyond_limits(sites[is_beyond_limit], power_w)
        # A retry may refuse the metered range's margin, but a bid within that range is no violation.
        is_margin = is_beyond_limit & ~find_excesses(range_w, table.limits.metered_w.take(sites, 0))
        if table.is_single_interval:
            is_beyond_limit |= answers.power_w[rows, :, 1:].any((1, 2))
        # Voters may have seen only a MAC. One candidate per site bounds these checks, whatever a relay adds.
        is_signed = self._check_signatures(candidates.table, candidates.indexes, self._district)
        is_undecided = candidates.is_relaxed & table.is_firm
        is_valid = is_signed & ~(is_out_of_bounds | is_beyond_limit | is_unannounced | is_undecided)
        is_non_convex = np.zeros_like(is_valid)
        checked = sites[is_valid], rows[is_valid], answers, table.max_width_w[sites[is_valid]]
        is_non_convex[is_valid] = self._history.find_violations(*checked)
        is_valid &= ~is_non_convex & ((table.accepted_rounds[sites] > 0) | self._may_join[sites])
        accepted, is_replaced = candidates.keep(is_valid), np.zeros(len(table.sites), np.bool_)
        self._entries, is_replaced[rows] = self._entries.add(accepted), is_valid
        self._answered_rounds[accepted.sites] = accepted.rounds
        self._accepted_rounds[accepted.sites] = self._round
        self._is_relaxed[accepted.sites] = accepted.is_relaxed
        if len(kept_rows := (~is_replaced).nonzero()[0]):
            answers.assign(kept_rows, table.answers.select(kept_rows))
        self._history, self._answers = self._history.append(table.sites, answers, is_replaced), answers
        for row in (~is_valid).nonzero()[0].tolist():
            if not is_signed[row]:
                self._count_violation(candidates, row, Reason.BAD_SIGNATURE, MAX_VIOLATION_COUNT)
            elif is_out_of_bounds[row]:
                self._count_violation(candidates, row, Reason.OUT_OF_BOUNDS, 1)
            elif is_beyond_limit[row]:
                self._count_violation(candidates, row, Reason.BEYOND_LIMIT, 1, is_flagged=not is_margin[row])
            elif is_unannounced[row]:
                self._count_violation(candidates, row, Reason.MISSING_NOTICE, 1)
            elif is_undecided[row]:
                self._count_violation(candidates, row, Reason.RELAXED_BID, 1)
            elif is_non_convex[row]:
                self._count_violation(candidates, row, Reason.NON_CONVEX, 1)
            else:
                self._reject(candidates, row, Reason.CLOSING)

    def _read_answers(self, bids: Submissions, rows: Int64Array, zones: Zones) -> tuple[Answers, Int64Array]:
        """Return new answers, of which only `rows` are defined, and the range of each of `bids`.

        A late vector is read against the requests of the round that it answers.
        """
        answers = Answers(*map(np.empty_like, structs.astuple(self._table.answers)))
        bids.table.copy_vectors(bids.indexes, answers.power_w, rows)
        range_w = np.empty((len(bids), MARKET_COUNT, 2), np.int64)
        for number in set(bids.rounds.tolist()):
            is_answer, record = bids.rounds == number, self._rounds[number]
            request_rows = find_rows(record.sites, bids.sites[is_answer])
            range_w[is_answer] = read_answers(answers, rows[is_answer], record.requests, request_rows, zones)
        return answers, range_w

    def _count_violation(
        self,
        bids: Submissions,
        row: int,
        reason: Reason,
        count: int,
        *evidence: Entry,
        is_flagged: bool = True,
    ) -> None:
        site = int(bids.sites[row])
        if self._violation_counts[site] >= MAX_VIOLATION_COUNT:
            self._reject(bids, row, Reason.CONTAINED)
            return
        if not all(entry.is_signature_valid(self._district) for entry in (bids.get_entry(row), *evidence)):
            reason, count, is_flagged = Reason.BAD_SIGNATURE, MAX_VIOLATION_COUNT, True
        self._reject(bids, row, reason)
        if is_flagged:
            self._findings.flag(site, reason)
        self._violation_counts[site] += count
        # In an overdue solve the others could no longer follow a jump to the held vector.
        if self._violation_counts[site] >= MAX_VIOLATION_COUNT and not self._is_overdue:
            self._discarded_sites.append(site)

    def _reject(self, bids: Submissions, row: int, reason: Reason) -> None:
        self._findings.reject(int(bids.indexes[row]), int(bids.sites[row]), reason)

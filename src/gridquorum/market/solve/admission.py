"""Decides which bids of a block enter the exchange, and contains the sites that break the rules.

Anyone can replay or garble an entry, so only a fresh, correctly signed violation counts against a site.
"""

from collections.abc import Sequence
from itertools import compress
from typing import Final

import numpy as np
from msgspec import Struct, structs

from gridquorum.market.arrays import Mask, find_extremes, find_out_of_bounds, stack_vectors
from gridquorum.market.block import Findings
from gridquorum.market.credit.ranges import BidRanges
from gridquorum.market.exchange.convexity import AnswerHistory, Answers, derive_answers
from gridquorum.market.exchange.update import Exchange, Requests
from gridquorum.market.exchange.zones import Zones
from gridquorum.market.solve.participation import MAX_LATE_ROUND_COUNT
from gridquorum.protocol.encoding import Digest, encode_power_vector
from gridquorum.protocol.entries import Entry, SignatureChecker, parse_entry
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payloads import Bid
from gridquorum.protocol.units import VECTOR_SHAPE, Int64Array

MAX_VIOLATION_COUNT: Final = 3
_ZERO_VECTOR: Final = encode_power_vector(np.zeros(VECTOR_SHAPE, np.int64))


class Submission(Struct, frozen=True, gc=False):
    """A bid with its site's key."""

    entry_index: int
    entry: Entry
    bid: Bid


class RoundRecord(Struct, frozen=True):
    """A round that bids may still answer: its requests, and each site's first bid for it."""

    requests: Requests
    # Not parsed, which would keep each vector twice.
    entries: dict[int, bytes]


class BidTable(Struct, frozen=True):
    """The bids of one solve. Arrays are by site, and a round number of 0 means never."""

    lower_w: Int64Array
    upper_w: Int64Array
    held_w: Int64Array
    limits: BidRanges
    # The entry of the last accepted vector; None while the site is at its held vector.
    entries: tuple[Entry | None, ...]
    # The round that the last accepted vector answers, and the round whose block held it.
    answered_rounds: Int64Array
    accepted_rounds: Int64Array
    violation_counts: Int64Array
    history: AnswerHistory
    rounds: dict[int, RoundRecord]

    @classmethod
    def create(
        cls, lower_w: Int64Array, upper_w: Int64Array, held_w: Int64Array, limits: BidRanges
    ) -> "BidTable":
        zeros = np.zeros(len(held_w), np.int64)
        entries = (None,) * len(held_w)
        return cls(
            lower_w, upper_w, held_w, limits, entries, zeros, zeros, zeros, AnswerHistory.create(held_w), {}
        )

    @property
    def answers(self) -> Answers:
        """Each site's last accepted answer, or else its held vector."""
        return self.history.slots[0]

    @property
    def is_contained(self) -> Mask:
        return self.violation_counts >= MAX_VIOLATION_COUNT

    def contain_sites(self, sites: list[int]) -> "BidTable":
        """Keep `sites` at their present vectors for the rest of the solve."""
        violation_counts = self.violation_counts.copy()
        violation_counts[sites] = MAX_VIOLATION_COUNT
        return structs.replace(self, violation_counts=violation_counts)

    def discard_vectors(self, sites: list[int]) -> "BidTable":
        """Put `sites` back at their held vectors."""
        is_kept = ~np.isin(np.arange(len(self.entries)), sites)
        return structs.replace(
            self,
            entries=tuple(entry if kept else None for entry, kept in zip(self.entries, is_kept, strict=True)),
            answered_rounds=self.answered_rounds * is_kept,
            accepted_rounds=self.accepted_rounds * is_kept,
            history=self.history.discard(~is_kept, self.held_w),
        )


def is_round_answerable(bid_round: int, open_round: int) -> bool:
    return max(open_round - MAX_LATE_ROUND_COUNT, 1) <= bid_round <= open_round


class Admission:
    """Builds the table that follows one round, without changing the one before it."""

    def __init__(
        self, bids: BidTable, round_number: int, is_overdue: bool, district: Digest, findings: Findings
    ) -> None:
        self._table = bids
        self._round = round_number
        self._is_overdue = is_overdue
        self._district = district
        self._findings = findings
        self._discarded_sites: list[int] = []
        self._entries = list(bids.entries)
        self._answered_rounds = bids.answered_rounds.copy()
        self._accepted_rounds = bids.accepted_rounds.copy()
        self._violation_counts: list[int] = bids.violation_counts.tolist()
        self._history = bids.history
        self._rounds = bids.rounds

    def admit(
        self, submissions: Sequence[Submission], exchange: Exchange, heard_rounds: Int64Array
    ) -> Int64Array:
        """Accept each site's newest bid if it is valid. Return heard_rounds with this block's bids."""
        self._rounds = {
            number: record
            for number, record in self._rounds.items()
            if is_round_answerable(number, self._round)
        } | {self._round: RoundRecord(exchange.requests, {})}
        heard: list[int] = heard_rounds.tolist()
        newest = self._select_newest(submissions, heard)
        for site in np.flatnonzero(np.array(self._violation_counts) >= MAX_VIOLATION_COUNT).tolist():
            if site in newest:
                self._reject(newest.pop(site), Reason.CONTAINED)
        if newest:
            self._check_vectors(newest, exchange.zones)
        return np.array(heard, np.int64)

    def build_table(self) -> BidTable:
        bids = structs.replace(
            self._table,
            entries=tuple(self._entries),
            answered_rounds=self._answered_rounds,
            accepted_rounds=self._accepted_rounds,
            violation_counts=np.array(self._violation_counts, np.int64),
            history=self._history,
            rounds=self._rounds,
        )
        return bids.discard_vectors(self._discarded_sites) if self._discarded_sites else bids

    def _select_newest(self, submissions: Sequence[Submission], heard: list[int]) -> dict[int, Submission]:
        newest: dict[int, Submission] = {}
        copied_rounds = {self._round}
        for submission in submissions:
            site, number = submission.bid.site, submission.bid.round
            record = self._rounds.get(number)
            if record is None:
                self._reject(submission, Reason.REPLAY if 0 < number <= heard[site] else Reason.WRONG_ROUND)
            elif first := record.entries.get(site):
                self._reject_repeat(submission, parse_entry(first))
            else:
                if number not in copied_rounds:
                    copied_rounds.add(number)
                    record = self._rounds[number] = RoundRecord(record.requests, dict(record.entries))
                record.entries[site] = submission.entry.data
                if number < heard[site]:
                    self._reject(submission, Reason.SUPERSEDED)
                    continue
                if site in newest:
                    self._reject(newest[site], Reason.SUPERSEDED)
                newest[site], heard[site] = submission, number
        return newest

    def _reject_repeat(self, submission: Submission, first: Entry) -> None:
        if submission.bid == first.payload:
            self._reject(submission, Reason.DUPLICATE)
        else:
            self._count_violation(submission, Reason.EQUIVOCATION, MAX_VIOLATION_COUNT, first)

    def _check_vectors(self, candidates: dict[int, Submission], zones: Zones) -> None:
        """Works on arrays of all sites, because gathering and scattering rows would cost more."""
        bids, site_count = self._table, len(self._entries)
        vectors, round_numbers = [_ZERO_VECTOR] * site_count, [0] * site_count
        has_notice = np.zeros(site_count, np.bool_)
        for site, candidate in candidates.items():
            vectors[site], round_numbers[site] = candidate.bid.power_w, candidate.bid.round
            if candidate.bid.has_notice:
                has_notice[site] = True
        power_w, rounds = stack_vectors(vectors), np.array(round_numbers, np.int64)
        answers = self._derive_answers(power_w, rounds, zones)
        is_candidate = rounds > 0
        extremes_w = find_extremes(power_w)
        is_out_of_bounds = find_out_of_bounds(extremes_w, bids.lower_w, bids.upper_w)
        is_beyond_limit, is_unannounced = bids.limits.find_violations(extremes_w, has_notice)
        is_valid = is_candidate & ~(is_out_of_bounds | is_beyond_limit | is_unannounced)
        width_w = (bids.upper_w - bids.lower_w).max((1, 2))
        is_non_convex = self._history.find_violations(answers, is_valid, width_w)
        is_valid &= ~is_non_convex & ((bids.accepted_rounds > 0) | (not self._is_overdue))
        for site in np.flatnonzero(is_valid).tolist():
            self._entries[site] = candidates[site].entry
        self._answered_rounds[is_valid] = rounds[is_valid]
        self._accepted_rounds[is_valid] = self._round
        self._history = self._history.append(answers, is_valid)
        for site in np.flatnonzero(is_candidate & ~is_valid).tolist():
            if is_out_of_bounds[site]:
                self._count_violation(candidates[site], Reason.OUT_OF_BOUNDS, 1)
            elif is_beyond_limit[site]:
                self._count_violation(candidates[site], Reason.BEYOND_LIMIT, 1)
            elif is_unannounced[site]:
                self._count_violation(candidates[site], Reason.MISSING_NOTICE, 1)
            elif is_non_convex[site]:
                self._count_violation(candidates[site], Reason.NON_CONVEX, 1)
            else:
                self._reject(candidates[site], Reason.CLOSING)

    def _derive_answers(self, power_w: Int64Array, rounds: Int64Array, zones: Zones) -> Answers:
        """A late vector is read against the requests of the round that it answers."""
        requests = self._rounds[self._round].requests
        answers = derive_answers(
            power_w, requests.reference_w, requests.step_bits, zones.spread(requests.zone_prices)
        )
        late_rounds = set(rounds.tolist()) - {0, self._round}
        if late_rounds:
            answers = answers.copy()
        for number in late_rounds:
            sites, requests = rounds == number, self._rounds[number].requests
            late = derive_answers(
                power_w[sites],
                requests.reference_w[sites],
                requests.step_bits[sites],
                zones.spread(requests.zone_prices, sites),
            )
            answers.assign(sites, late)
        return answers

    def _count_violation(self, submission: Submission, reason: Reason, count: int, *evidence: Entry) -> None:
        site = submission.bid.site
        if self._violation_counts[site] >= MAX_VIOLATION_COUNT:
            self._reject(submission, Reason.CONTAINED)
        elif not all(entry.is_signature_valid(self._district) for entry in (submission.entry, *evidence)):
            self._reject(submission, Reason.BAD_SIGNATURE)
            self._findings.flag(site, Reason.BAD_SIGNATURE)
            self._violation_counts[site] = MAX_VIOLATION_COUNT
            self._discarded_sites.append(site)
        else:
            self._reject(submission, reason)
            self._findings.flag(site, reason)
            self._violation_counts[site] += count
            # In an overdue solve the others could no longer follow a jump to the held vector.
            if self._violation_counts[site] >= MAX_VIOLATION_COUNT and not self._is_overdue:
                self._discarded_sites.append(site)

    def _reject(self, submission: Submission, reason: Reason) -> None:
        self._findings.reject(submission.entry_index, submission.bid.site, reason)


def reject_forgeries(
    submissions: Sequence[Submission], district: Digest, check: SignatureChecker, findings: Findings
) -> list[Submission]:
    """Return the submissions whose signatures are valid."""
    results = check([submission.entry for submission in submissions], district)
    for submission, is_valid in zip(submissions, results, strict=True):
        if not is_valid:
            findings.reject(submission.entry_index, submission.bid.site, Reason.BAD_SIGNATURE)
    return list(compress(submissions, results))


def find_forgers(bids: BidTable, district: Digest, check: SignatureChecker) -> list[int]:
    """Return the sites whose last accepted vector lacks a valid signature."""
    entries = {site: entry for site, entry in enumerate(bids.entries) if entry is not None}
    results = check(list(entries.values()), district)
    return [site for site, is_valid in zip(entries, results, strict=True) if not is_valid]

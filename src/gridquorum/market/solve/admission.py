"""Decides which bids of a block enter the exchange, and contains the sites that break the rules.

Anyone can replay or garble an entry, so only a fresh, correctly signed violation counts against a site.
"""

from collections.abc import Sequence
from itertools import compress
from typing import Final

import numpy as np
from msgspec import Struct, structs

from gridquorum.market.arrays import Mask, find_out_of_bounds, stack_vectors
from gridquorum.market.block import Findings
from gridquorum.market.credit.ranges import BidRanges
from gridquorum.market.exchange.bids import read_answers
from gridquorum.market.exchange.convexity import Answers
from gridquorum.market.exchange.history import AnswerHistory
from gridquorum.market.exchange.update import Exchange, Requests
from gridquorum.market.exchange.zones import Zones
from gridquorum.market.solve.participation import FULL_ROUND_LENGTH, MAX_LATE_ROUND_COUNT, Participation
from gridquorum.protocol.encoding import Digest, encode_power_vector
from gridquorum.protocol.entries import Entry, parse_entry
from gridquorum.protocol.entry_table import EntryTable, SignatureChecker
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payloads import Bid
from gridquorum.protocol.units import MARKET_COUNT, VECTOR_SHAPE, Int64Array

MAX_VIOLATION_COUNT: Final = 3
# For this many full rounds, a second bid for a round is compared with the first. Later it is only rejected.
EVIDENCE_ROUND_COUNT: Final = 3
_ZERO_VECTOR: Final = encode_power_vector(np.zeros(VECTOR_SHAPE, np.int64))


class Submission(Struct, frozen=True, gc=False):
    """A bid with its site's key."""

    entry_index: int
    entry: Entry
    bid: Bid


class RoundRecord(Struct, frozen=True):
    """A round that bids may still answer: its requests, and each site's first bid for it."""

    # Sorted, with a row of `requests` each.
    sites: Int64Array
    requests: Requests
    # Not parsed, which would keep each vector twice.
    entries: dict[int, bytes]
    # The length of the rounds that have closed since this one opened.
    age: int = 0

    def advance_age(self, length: int) -> "RoundRecord":
        age = self.age + length
        entries = self.entries if age <= EVIDENCE_ROUND_COUNT * FULL_ROUND_LENGTH else {}
        return RoundRecord(self.sites, self.requests, entries, age)

    def select(self, is_kept: Mask) -> "RoundRecord":
        return RoundRecord(self.sites[is_kept], self.requests.select(is_kept), self.entries)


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
    # The sites that the open round asks, sorted. The fields below have one row for each.
    sites: Int64Array
    # The last accepted answers, or else the held vectors, after the last round and before it.
    answers: Answers
    previous: Answers
    has_previous: Mask

    @classmethod
    def create(
        cls, lower_w: Int64Array, upper_w: Int64Array, held_w: Int64Array, limits: BidRanges
    ) -> "BidTable":
        zeros, held = np.zeros(len(held_w), np.int64), Answers.create_held(held_w)
        return cls(
            lower_w,
            upper_w,
            held_w,
            limits,
            entries=(None,) * len(held_w),
            answered_rounds=zeros,
            accepted_rounds=zeros,
            violation_counts=zeros,
            history=AnswerHistory(zeros),
            rounds={},
            sites=np.arange(len(held_w)),
            answers=held,
            previous=held,
            has_previous=zeros > 0,
        )

    def replace_rows(self, sites: Int64Array, answers: Answers) -> "BidTable":
        has_previous = np.zeros(len(sites), np.bool_)
        return structs.replace(
            self, sites=sites, answers=answers, previous=answers, has_previous=has_previous
        )

    @property
    def is_contained(self) -> Mask:
        return self.violation_counts >= MAX_VIOLATION_COUNT

    def contain_sites(self, sites: list[int]) -> "BidTable":
        """Keep `sites` at their present vectors for the rest of the solve."""
        violation_counts = self.violation_counts.copy()
        violation_counts[sites] = MAX_VIOLATION_COUNT
        return structs.replace(self, violation_counts=violation_counts)

    def discard_vectors(self, sites: list[int]) -> "BidTable":
        """Put `sites`, which the open round asks, back at their held vectors."""
        is_kept = ~np.isin(np.arange(len(self.entries)), sites)
        is_discarded = ~is_kept[self.sites]
        held = Answers.create_held(self.held_w[self.sites[is_discarded]])
        return structs.replace(
            self,
            entries=tuple(entry if kept else None for entry, kept in zip(self.entries, is_kept, strict=True)),
            answered_rounds=self.answered_rounds * is_kept,
            accepted_rounds=self.accepted_rounds * is_kept,
            history=self.history.discard(~is_kept),
            answers=self.answers.replace_rows(is_discarded, held),
            has_previous=self.has_previous & ~is_discarded,
        )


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
        self._violation_counts = bids.violation_counts.copy()
        self._history, self._answers = bids.history, bids.answers
        self._rounds = bids.rounds

    def admit(
        self, submissions: Sequence[Submission], exchange: Exchange, participation: Participation
    ) -> Int64Array:
        """Accept each site's newest bid if it is valid. Return the heard rounds with this block's bids."""
        self._rounds = self._rounds | {self._round: RoundRecord(self._table.sites, exchange.requests, {})}
        heard: list[int] = participation.heard_rounds.tolist()
        newest = self._select_newest(submissions, heard, participation.skipped_rounds.tolist())
        for site in np.flatnonzero(self._violation_counts >= MAX_VIOLATION_COUNT).tolist():
            if site in newest:
                self._reject(newest.pop(site), Reason.CONTAINED)
        if newest:
            self._check_vectors(newest, exchange.zones)
        heard_rounds, record = np.array(heard, np.int64), self._rounds[self._round]
        # Only a late bid needs its request again.
        self._rounds[self._round] = record.select(heard_rounds[record.sites] < self._round)
        length = FULL_ROUND_LENGTH if len(record.sites) == len(heard) else 1
        self._rounds = {
            number: record.advance_age(length)
            for number, record in self._rounds.items()
            if record.age + length <= MAX_LATE_ROUND_COUNT * FULL_ROUND_LENGTH
        }
        return heard_rounds

    def build_table(self) -> BidTable:
        table = self._table
        bids = structs.replace(
            table,
            entries=tuple(self._entries),
            answered_rounds=self._answered_rounds,
            accepted_rounds=self._accepted_rounds,
            violation_counts=self._violation_counts,
            history=self._history,
            rounds=self._rounds,
            answers=self._answers,
            previous=table.answers,
            has_previous=table.accepted_rounds[table.sites] > 0,
        )
        return bids.discard_vectors(self._discarded_sites) if self._discarded_sites else bids

    def _select_newest(
        self, submissions: Sequence[Submission], heard: list[int], skipped: list[int]
    ) -> dict[int, Submission]:
        newest: dict[int, Submission] = {}
        copied_rounds = {self._round}
        for submission in submissions:
            site, number = submission.bid.site, submission.bid.round
            record = self._rounds.get(number)
            # A site is skipped only once it has answered, so the rounds up to then need no further bid.
            if record is None or number <= skipped[site]:
                self._reject(submission, Reason.REPLAY if 0 < number <= heard[site] else Reason.WRONG_ROUND)
            elif first := record.entries.get(site):
                self._reject_repeat(submission, parse_entry(first))
            else:
                if number not in copied_rounds:
                    copied_rounds.add(number)
                    record = self._rounds[number] = structs.replace(record, entries=dict(record.entries))
                record.entries[site] = submission.entry.data
                if number <= heard[site]:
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
        """Works on the rows of all asked sites, because gathering and scattering would cost more."""
        bids, sites = self._table, self._table.sites
        missing = Bid(0, 0, 0, _ZERO_VECTOR)
        row_bids = [candidates[site].bid if site in candidates else missing for site in sites.tolist()]
        power_w = stack_vectors([bid.power_w for bid in row_bids])
        rounds = np.array([bid.round for bid in row_bids], np.int64)
        has_notice = np.array([bid.has_notice for bid in row_bids], np.bool_)
        answers, extremes_w = self._read_answers(power_w, rounds, zones)
        is_candidate = rounds > 0
        lower_w, upper_w = bids.lower_w[sites], bids.upper_w[sites]
        is_out_of_bounds = find_out_of_bounds(extremes_w, lower_w, upper_w)
        is_beyond_limit, is_unannounced = bids.limits.find_violations(sites, extremes_w, has_notice)
        is_valid = is_candidate & ~(is_out_of_bounds | is_beyond_limit | is_unannounced)
        width_w = (upper_w - lower_w).max((1, 2))
        is_non_convex = self._history.find_violations(sites, answers, is_valid, width_w)
        is_valid &= ~is_non_convex & ((bids.accepted_rounds[sites] > 0) | (not self._is_overdue))
        valid_sites = sites[is_valid]
        for site in valid_sites.tolist():
            self._entries[site] = candidates[site].entry
        self._answered_rounds[valid_sites] = rounds[is_valid]
        self._accepted_rounds[valid_sites] = self._round
        answers.assign(~is_valid, bids.answers.select(~is_valid))
        self._history, self._answers = self._history.append(sites, answers, is_valid), answers
        for row in np.flatnonzero(is_candidate & ~is_valid).tolist():
            candidate = candidates[row_bids[row].site]
            if is_out_of_bounds[row]:
                self._count_violation(candidate, Reason.OUT_OF_BOUNDS, 1)
            elif is_beyond_limit[row]:
                self._count_violation(candidate, Reason.BEYOND_LIMIT, 1)
            elif is_unannounced[row]:
                self._count_violation(candidate, Reason.MISSING_NOTICE, 1)
            elif is_non_convex[row]:
                self._count_violation(candidate, Reason.NON_CONVEX, 1)
            else:
                self._reject(candidate, Reason.CLOSING)

    def _read_answers(
        self, power_w: Int64Array, rounds: Int64Array, zones: Zones
    ) -> tuple[Answers, Int64Array]:
        """Return new arrays, which are undefined where `rounds` is 0, and the vectors' extremes.

        A late vector is read against the requests of the round that it answers.
        """
        shape, row_count = power_w.shape, len(power_w)
        answers = Answers(
            power_w, np.empty(shape, np.int64), np.empty(shape, np.uint8), np.empty(row_count, np.int64)
        )
        extremes_w = np.zeros((row_count, MARKET_COUNT, 2), np.int64)
        for number, record in self._rounds.items():
            if len(rows := np.flatnonzero(rounds == number)):
                request_rows = np.searchsorted(record.sites, self._table.sites[rows])
                read_answers(answers, rows, record.requests, request_rows, zones, extremes_w)
        return answers, extremes_w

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
    results = check(
        EntryTable.from_entries(item.entry for item in submissions), np.arange(len(submissions)), district
    )
    for submission, is_valid in zip(submissions, results, strict=True):
        if not is_valid:
            findings.reject(submission.entry_index, submission.bid.site, Reason.BAD_SIGNATURE)
    return list(compress(submissions, results))


def find_forgers(bids: BidTable, district: Digest, check: SignatureChecker) -> list[int]:
    """Return the sites whose last accepted vector lacks a valid signature."""
    entries = {site: entry for site, entry in enumerate(bids.entries) if entry is not None}
    results = check(EntryTable.from_entries(entries.values()), np.arange(len(entries)), district)
    return [site for site, is_valid in zip(entries, results, strict=True) if not is_valid]

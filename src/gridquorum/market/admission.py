"""Decides which bids of a block enter the exchange, and contains the sites that break the rules.

Anyone can replay or garble an entry, so only a fresh, correctly signed violation counts against a site.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import Final, NamedTuple

import numpy as np
from msgspec import Struct

from gridquorum.market.arrays import Mask, find_out_of_bounds, stack_vectors
from gridquorum.market.attendance import MAX_LATE_ROUND_COUNT
from gridquorum.market.block import Findings
from gridquorum.market.convexity import Answers, History, derive_answers
from gridquorum.market.exchange import Requests
from gridquorum.market.trading_limits import TradingLimits
from gridquorum.protocol.encoding import Digest
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payloads import Bid
from gridquorum.protocol.units import Int64Array

MAX_VIOLATION_COUNT: Final = 3


class Submission(NamedTuple):
    """A bid with its site's key."""

    entry_index: int
    entry: Entry
    bid: Bid


class RoundRecord(Struct, frozen=True):
    """A round that bids may still answer: its requests, and each site's first bid for it."""

    requests: Requests
    submissions: dict[int, Submission]


class Register(Struct, frozen=True):
    """The bids of one solve. Arrays are by site, and a round number of 0 means never."""

    lower_w: Int64Array
    upper_w: Int64Array
    held_w: Int64Array
    limits: TradingLimits
    # The last accepted vector and its entry, or else the held vector and None.
    power_w: Int64Array
    entries: tuple[Entry | None, ...]
    # The round that the last accepted vector answers, and the round whose block held it.
    answered_rounds: Int64Array
    accepted_rounds: Int64Array
    violation_counts: Int64Array
    history: History
    rounds: dict[int, RoundRecord]

    @classmethod
    def create(
        cls, lower_w: Int64Array, upper_w: Int64Array, held_w: Int64Array, limits: TradingLimits
    ) -> "Register":
        zeros = np.zeros(len(held_w), np.int64)
        entries = (None,) * len(held_w)
        return cls(
            lower_w,
            upper_w,
            held_w,
            limits,
            held_w,
            entries,
            zeros,
            zeros,
            zeros,
            History.create(held_w.shape),
            {},
        )

    @property
    def is_contained(self) -> Mask:
        return self.violation_counts >= MAX_VIOLATION_COUNT


def is_round_answerable(bid_round: int, open_round: int) -> bool:
    return max(open_round - MAX_LATE_ROUND_COUNT, 1) <= bid_round <= open_round


class Admission:
    """Builds the register that follows one round, without changing the one before it."""

    def __init__(
        self, register: Register, round_number: int, is_closing: bool, district: Digest, findings: Findings
    ) -> None:
        self._register = register
        self._round = round_number
        self._is_closing = is_closing
        self._district = district
        self._findings = findings
        self._power_w = register.power_w.copy()
        self._entries = list(register.entries)
        self._answered_rounds = register.answered_rounds.copy()
        self._accepted_rounds = register.accepted_rounds.copy()
        self._violation_counts: list[int] = register.violation_counts.tolist()
        self._history = register.history
        self._rounds = register.rounds

    def admit(
        self, submissions: Sequence[Submission], requests: Requests, heard_rounds: Int64Array
    ) -> Int64Array:
        """Accept each site's newest bid if it is valid. Return heard_rounds with this block's bids."""
        self._rounds = {
            number: record
            for number, record in self._rounds.items()
            if is_round_answerable(number, self._round)
        } | {self._round: RoundRecord(requests, {})}
        heard: list[int] = heard_rounds.tolist()
        newest = self._select_newest(submissions, heard)
        candidates = []
        for site in sorted(newest):
            if self._violation_counts[site] >= MAX_VIOLATION_COUNT:
                self._reject(newest[site], Reason.CONTAINED)
            else:
                candidates.append(newest[site])
        if candidates:
            self._check_vectors(candidates)
        return np.array(heard, np.int64)

    def contain_forgers(self, sites: Iterable[int]) -> None:
        """Hold sites that had an entry with an invalid signature authenticated."""
        for site in sites:
            self._findings.flag(site, Reason.BAD_SIGNATURE)
            self._violation_counts[site] = MAX_VIOLATION_COUNT
            self._discard_vector(site)

    def build_register(self) -> Register:
        register = self._register
        return Register(
            register.lower_w,
            register.upper_w,
            register.held_w,
            register.limits,
            self._power_w,
            tuple(self._entries),
            self._answered_rounds,
            self._accepted_rounds,
            np.array(self._violation_counts, np.int64),
            self._history,
            self._rounds,
        )

    def _select_newest(self, submissions: Sequence[Submission], heard: list[int]) -> Mapping[int, Submission]:
        newest: dict[int, Submission] = {}
        copied_rounds = {self._round}
        for submission in submissions:
            site, number = submission.bid.site, submission.bid.round
            record = self._rounds.get(number)
            if record is None:
                self._reject(submission, Reason.REPLAY if 0 < number <= heard[site] else Reason.WRONG_ROUND)
            elif first := record.submissions.get(site):
                self._reject_repeat(submission, first)
            else:
                if number not in copied_rounds:
                    copied_rounds.add(number)
                    record = self._rounds[number] = RoundRecord(record.requests, dict(record.submissions))
                record.submissions[site] = submission
                if number < heard[site]:
                    self._reject(submission, Reason.SUPERSEDED)
                    continue
                if site in newest:
                    self._reject(newest[site], Reason.SUPERSEDED)
                newest[site], heard[site] = submission, number
        return newest

    def _reject_repeat(self, submission: Submission, first: Submission) -> None:
        if submission.bid == first.bid:
            self._reject(submission, Reason.DUPLICATE)
        else:
            self._count_violation(submission, Reason.EQUIVOCATION, MAX_VIOLATION_COUNT, first.entry)

    def _check_vectors(self, candidates: Sequence[Submission]) -> None:
        register = self._register
        sites = np.array([candidate.bid.site for candidate in candidates], np.int64)
        rounds = np.array([candidate.bid.round for candidate in candidates], np.int64)
        power_w = stack_vectors(candidate.bid.power_w for candidate in candidates)
        answers = self._derive_answers(sites, rounds, power_w.astype(np.int64))
        is_out_of_bounds = find_out_of_bounds(power_w, register.lower_w[sites], register.upper_w[sites])
        is_non_convex = self._history.find_violations(sites, answers)
        is_too_late = (register.accepted_rounds[sites] == 0) & self._is_closing
        has_notice = np.array([candidate.bid.has_notice for candidate in candidates])
        is_beyond_limit, is_unannounced = register.limits.find_violations(sites, power_w, has_notice)
        is_valid = ~(is_out_of_bounds | is_beyond_limit | is_unannounced | is_non_convex | is_too_late)
        for row, candidate in enumerate(candidates):
            if is_valid[row]:
                self._entries[candidate.bid.site] = candidate.entry
            elif is_out_of_bounds[row]:
                self._count_violation(candidate, Reason.OUT_OF_BOUNDS, 1)
            elif is_beyond_limit[row]:
                self._count_violation(candidate, Reason.BEYOND_LIMIT, 1)
            elif is_unannounced[row]:
                self._count_violation(candidate, Reason.MISSING_NOTICE, 1)
            elif is_non_convex[row]:
                self._count_violation(candidate, Reason.NON_CONVEX, 1)
            else:
                self._reject(candidate, Reason.CLOSING)
        sites, answers = sites[is_valid], answers.select(is_valid)
        self._power_w[sites] = answers.power_w
        self._answered_rounds[sites] = rounds[is_valid]
        self._accepted_rounds[sites] = self._round
        self._history = self._history.append(sites, answers)

    def _derive_answers(self, sites: Int64Array, rounds: Int64Array, power_w: Int64Array) -> Answers:
        reference_w, step_w, prices = (np.empty_like(power_w) for _ in range(3))
        for number in set(rounds.tolist()):
            rows, requests = rounds == number, self._rounds[number].requests
            reference_w[rows] = requests.reference_w[sites[rows]]
            step_w[rows] = requests.step_w[sites[rows]]
            prices[rows] = requests.prices
        return derive_answers(power_w, reference_w, step_w, prices)

    def _count_violation(self, submission: Submission, reason: Reason, count: int, *evidence: Entry) -> None:
        site = submission.bid.site
        if self._violation_counts[site] >= MAX_VIOLATION_COUNT:
            self._reject(submission, Reason.CONTAINED)
        elif not all(entry.is_signature_valid(self._district) for entry in (submission.entry, *evidence)):
            self._reject(submission, Reason.BAD_SIGNATURE)
            self.contain_forgers([site])
        else:
            self._reject(submission, reason)
            self._findings.flag(site, reason)
            self._violation_counts[site] += count
            # During closing the others could no longer follow a jump to the held vector.
            if self._violation_counts[site] >= MAX_VIOLATION_COUNT and not self._is_closing:
                self._discard_vector(site)

    def _discard_vector(self, site: int) -> None:
        self._power_w[site] = self._register.held_w[site]
        self._entries[site] = None
        self._answered_rounds[site] = self._accepted_rounds[site] = 0

    def _reject(self, submission: Submission, reason: Reason) -> None:
        self._findings.reject(submission.entry_index, submission.bid.site, reason)


def find_forgers(register: Register, district: Digest) -> list[int]:
    """Return the sites whose last accepted vector lacks a valid signature."""
    return [
        site
        for site, entry in enumerate(register.entries)
        if entry is not None and not entry.is_signature_valid(district)
    ]

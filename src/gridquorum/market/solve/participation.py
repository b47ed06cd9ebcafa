"""Which sites a round waits for, and whether a solve may end without the others."""

from typing import Final

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import Int64Array

# A bid counts until this many full rounds after the one that it answers, and longer if they are quick.
MAX_LATE_ROUND_COUNT: Final = 12
# Active rounds are quicker, and must not shorten that time. So a full round counts as this many of them.
FULL_ROUND_LENGTH: Final = 3
# A site without an accepted vector for more rounds than this is held, and takes no share of the imbalance.
MAX_STALE_ROUND_COUNT: Final = 6
# A standing answer is renewed after this many rounds.
MAX_ACTIVE_ROUND_COUNT: Final = 24
# A site stays awaited for this many rounds after its last punctual bid.
PUNCTUAL_ROUND_COUNT: Final = 4
# Every so many rounds, late sites are awaited too, so that they can catch up.
PROBATION_PERIOD: Final = 8
# A site that was silent in the last solve gets no grace period, but this many rounds to return.
RETURN_ROUND_COUNT: Final = 8
# Enough to change relay and to remove a censor, both of which count rounds.
MIN_GRACE_ROUND_COUNT: Final = 16
# Multiples of grace_ms: the period while sites may still be connecting, and the longest one.
CONNECTING_GRACE_FACTOR: Final = 2
MAX_GRACE_FACTOR: Final = 4
# A large district's rounds take longer, so the longest period grows with it.
GRACE_MS_PER_THOUSAND_SITES: Final = 300


class Grace(Struct, frozen=True):
    """The period in which a solve waits for unheard sites.

    A leader can advance block time by twice the allowed clock skew at once, which is more than the default
    grace_ms. So the period also lasts until end_round, unless block time has reached max_end_ms.
    """

    end_ms: int = 0
    end_round: int = 0
    max_end_ms: int = 0

    def is_active(self, time_ms: int, round_number: int) -> bool:
        return time_ms < (self.max_end_ms if round_number < self.end_round else self.end_ms)


def start_grace(
    grace_ms: int, site_count: int, time_ms: int, round_number: int, is_connecting: bool, last: Grace
) -> Grace:
    end_ms = max(time_ms + grace_ms * (CONNECTING_GRACE_FACTOR if is_connecting else 1), last.end_ms)
    max_end_ms = time_ms + MAX_GRACE_FACTOR * grace_ms + site_count // 1000 * GRACE_MS_PER_THOUSAND_SITES
    return Grace(end_ms, round_number + MIN_GRACE_ROUND_COUNT, max_end_ms)


class Participation(Record, frozen=True):
    """Arrays by site. A round number of 0 means never."""

    # Whether the site was heard in the last solve.
    is_expected: Mask
    # The latest round that the site has answered, and the round whose block held that answer.
    heard_rounds: Int64Array
    arrival_rounds: Int64Array
    # The latest round that the site answered before it closed.
    punctual_rounds: Int64Array
    # The latest round, up to the open one, that did not ask the site.
    skipped_rounds: Int64Array

    @classmethod
    def create(cls, is_expected: Mask) -> "Participation":
        never = np.zeros(len(is_expected), np.int64)
        return cls(is_expected, never, never, never, never)

    def record_bids(self, heard_rounds: Int64Array, round_number: int) -> "Participation":
        """A site that the round did not ask has missed nothing."""
        is_excused = (self.skipped_rounds == round_number) & (heard_rounds > 0)
        return Participation(
            self.is_expected,
            heard_rounds,
            np.where(is_excused | (heard_rounds > self.heard_rounds), round_number, self.arrival_rounds),
            np.where(is_excused | (heard_rounds == round_number), round_number, self.punctual_rounds),
            self.skipped_rounds,
        )

    def skip_others(self, asked_sites: Int64Array, round_number: int) -> "Participation":
        skipped_rounds = np.full_like(self.skipped_rounds, round_number)
        skipped_rounds[asked_sites] = self.skipped_rounds[asked_sites]
        return replace(self, skipped_rounds=skipped_rounds)

    def count_missed_rounds(self, round_number: int) -> Int64Array:
        """Count the consecutive rounds before `round_number` that asked a site, and closed without a bid."""
        return round_number - 1 - np.maximum(self.arrival_rounds, self.skipped_rounds)

    def find_responsive(self, round_number: int) -> Mask:
        return (self.arrival_rounds > 0) & (round_number - self.arrival_rounds <= MAX_LATE_ROUND_COUNT)

    def find_unheard(self, round_number: int) -> Mask:
        """Return the sites that a leader may be censoring, from the start or after their first bids.

        A site is unheard as soon as the exchange holds it, since the others then converge without it.
        """
        is_stale = round_number - self.arrival_rounds > MAX_STALE_ROUND_COUNT
        return np.where(self.arrival_rounds > 0, is_stale, self.is_expected)

    def find_renewing(self, round_number: int, answered_rounds: Int64Array) -> Mask:
        """Return the sites whose standing answers have expired, until they have missed too many rounds."""
        is_expired = (answered_rounds > 0) & (round_number - answered_rounds > MAX_ACTIVE_ROUND_COUNT)
        return is_expired & (round_number - self.skipped_rounds <= MAX_STALE_ROUND_COUNT)

    def find_awaited(self, round_number: int, is_in_grace: bool) -> Mask:
        is_asked = self.skipped_rounds < round_number
        is_responsive = is_asked & self.find_responsive(round_number)
        is_recent = round_number - self.punctual_rounds <= PUNCTUAL_ROUND_COUNT
        is_awaited = is_asked & is_recent & (self.punctual_rounds > 0)
        # A punctual minority must not set a pace at which the majority is always late.
        if round_number % PROBATION_PERIOD == 0 or 2 * is_awaited.sum() <= is_responsive.sum():
            is_awaited = is_responsive
        if is_in_grace or round_number == 1:
            is_awaited = is_awaited | (is_asked & self.find_unheard(round_number))
        # With nobody to wait for, empty rounds would fill the ledger as fast as consensus runs.
        return is_awaited if is_awaited.any() else is_asked

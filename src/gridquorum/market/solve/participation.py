"""Which sites a round waits for, and whether a solve may end without the others."""

from typing import Final

import numpy as np
from msgspec import Struct

from gridquorum.market.arrays import Mask
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import Int64Array

# A bid counts until this many rounds after the one that it answers.
MAX_LATE_ROUND_COUNT: Final = 12
# A site without an accepted vector for more rounds than this is held, and takes no share of the imbalance.
MAX_STALE_ROUND_COUNT: Final = 6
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


def start_grace(grace_ms: int, time_ms: int, round_number: int, is_connecting: bool, last: Grace) -> Grace:
    end_ms = max(time_ms + grace_ms * (CONNECTING_GRACE_FACTOR if is_connecting else 1), last.end_ms)
    return Grace(end_ms, round_number + MIN_GRACE_ROUND_COUNT, time_ms + MAX_GRACE_FACTOR * grace_ms)


class Participation(Record, frozen=True):
    """Arrays by site. A round number of 0 means never."""

    # Whether the site was heard in the last solve.
    is_expected: Mask
    # The latest round that the site has answered, and the round whose block held that answer.
    heard_rounds: Int64Array
    arrival_rounds: Int64Array
    # The latest round that the site answered before it closed.
    punctual_rounds: Int64Array

    @classmethod
    def create(cls, is_expected: Mask) -> "Participation":
        never = np.zeros(len(is_expected), np.int64)
        return cls(is_expected, never, never, never)

    def record_bids(self, heard_rounds: Int64Array, round_number: int) -> "Participation":
        return Participation(
            self.is_expected,
            heard_rounds,
            np.where(heard_rounds > self.heard_rounds, round_number, self.arrival_rounds),
            np.where(heard_rounds == round_number, round_number, self.punctual_rounds),
        )

    def find_responsive(self, round_number: int) -> Mask:
        return (self.arrival_rounds > 0) & (round_number - self.arrival_rounds <= MAX_LATE_ROUND_COUNT)

    def find_unheard(self, round_number: int) -> Mask:
        """Return the sites that a leader may be censoring, from the start or after their first bids.

        A site is unheard as soon as the exchange holds it, since the others then converge without it.
        """
        is_stale = round_number - self.arrival_rounds > MAX_STALE_ROUND_COUNT
        return np.where(self.arrival_rounds > 0, is_stale, self.is_expected)

    def find_awaited(self, round_number: int, is_in_grace: bool) -> Mask:
        is_responsive = self.find_responsive(round_number)
        is_awaited = (self.punctual_rounds > 0) & (
            round_number - self.punctual_rounds <= PUNCTUAL_ROUND_COUNT
        )
        # A punctual minority must not set a pace at which the majority is always late.
        if round_number % PROBATION_PERIOD == 0 or 2 * is_awaited.sum() <= is_responsive.sum():
            is_awaited = is_responsive
        if is_in_grace or round_number == 1:
            is_awaited = is_awaited | self.find_unheard(round_number)
        # With nobody to wait for, empty rounds would fill the ledger as fast as consensus runs.
        return is_awaited if is_awaited.any() else np.ones_like(is_awaited)

"""A day's final bills, which replace its provisional ones. Amounts are in micros, as in `bills.py`."""

from enum import IntEnum

from gridquorum.protocol.bills import Line
from gridquorum.protocol.encoding import Counter, Index, Record


class Quality(IntEnum):
    """How an interval's energy was obtained."""

    # No meter was installed, and the energy is 0.
    ABSENT = 0
    # Valid readings lie on or near both boundaries.
    MEASURED = 1
    # Valid readings enclose the interval. Their energy is divided by the rows.
    INTERPOLATED = 2
    # They do not, and the row stands in.
    ESTIMATED = 3
    # One of the previous two, changed by what the other meters of its balance show.
    SUBSTITUTED = 4
    # A glitch that the other meters showed has been removed.
    REPAIRED = 5


class Pool(Record, frozen=True):
    """An amount that sites pay, or receive if it is negative, in proportion to their energy in the day."""

    amount_micros: int
    total_weight_wh: Counter

    def compute_share_micros(self, weight_wh: int) -> int:
        return self.amount_micros * weight_wh // self.total_weight_wh if self.total_weight_wh else 0


class FinalEnergy(Record, frozen=True):
    """One market of one site."""

    # By interval. `qualities` has one Quality in each byte.
    metered_wh: tuple[int, ...]
    qualities: bytes
    # What readings have added to the estimates of days that were already final, and those estimates' price.
    late_wh: int
    late_price_micros_per_kwh: int
    # Draw plus supply, and at least 1; 0 for a site that shares no pool.
    weight_wh: Counter
    # Of each feeder above the site, from its own upwards. Other sites do not learn these.
    loss_pools: tuple[Pool, ...]


class FinalBill(Record, frozen=True):
    site: Index
    first_interval: Counter
    # By market.
    energies: tuple[FinalEnergy, ...]
    # The intervals in which a blackout waives the deviation fee.
    blackout_intervals: tuple[Counter, ...]
    # Those of amount 0 are left out.
    lines: tuple[Line, ...]

    @property
    def total_micros(self) -> int:
        return sum(line.amount_micros for line in self.lines)


class DaySummary(Record, frozen=True):
    """Its payments and the totals of the day's final bills sum to zero."""

    first_interval: Counter
    interval_count: Counter
    # Both go by the sum of a site's weights in the two markets.
    rent_pool: Pool
    balancing_pool: Pool
    # By feeder with a gap in doubt, where None is the district: what its suspense account pays for that gap.
    suspense_payments_micros: tuple[tuple[Index | None, int], ...]
    # The balancing account pays out what it had, and keeps what the rounding of the shares leaves.
    balancing_payment_micros: int

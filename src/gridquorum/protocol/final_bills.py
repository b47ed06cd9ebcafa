"""A day's final bills, which replace its provisional ones. Amounts are in micros, as in `bills.py`."""

from enum import IntEnum

from gridquorum.protocol.billed_meters import BilledMeter
from gridquorum.protocol.bills import Line
from gridquorum.protocol.encoding import Counter, Digest, Index, Record
from gridquorum.protocol.merkle import Salt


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
    """A leaf of a BillsPart. It has no `energies` if the site had neither a meter nor a line in the day."""

    site: Index
    first_interval: Counter
    # By market.
    energies: tuple[FinalEnergy, ...]
    # The intervals in which a blackout waives the deviation fee.
    blackout_intervals: tuple[Counter, ...]
    # Those of amount 0 are left out.
    lines: tuple[Line, ...]
    # With these, the day's readings and its rows, the site can recompute its energy.
    meters: tuple[BilledMeter, ...] = ()
    salt: Salt = b""

    @property
    def total_micros(self) -> int:
        return sum(line.amount_micros for line in self.lines)


class Overrun(Record, frozen=True):
    """An interval in which the members' mean flow has passed their shared limit. An export is negative."""

    interval: Counter
    excess_w: int
    # What each deviation in that direction pays beyond the interval's price.
    price_micros_per_kwh: int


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
    # What the default fund pays for the day's DEFAULT lines.
    default_fund_payment_micros: int = 0
    overruns: tuple[Overrun, ...] = ()


class BillsPart(Record, frozen=True):
    """A document of the block at this height, whose leaves are the FinalBills of consecutive sites."""

    first_site: Index
    site_count: Index
    height: Counter
    root: Digest


class FinalDay(Record, frozen=True):
    """The only leaf of the document that makes a day final."""

    summary: DaySummary
    # Of the previous day's document; 0 for the first.
    previous_height: Counter
    # The block in which the run has started. It has used the readings of this and all earlier ones.
    cutoff_height: Counter
    parts: tuple[BillsPart, ...]

    @property
    def intervals(self) -> range:
        return range(self.summary.first_interval, self.summary.first_interval + self.summary.interval_count)

    def find_part(self, site: int) -> BillsPart | None:
        """Return None for a site that has joined after the day."""
        return next((part for part in self.parts if 0 <= site - part.first_site < part.site_count), None)


class FinalDayReference(Record, frozen=True):
    """The latest FinalDay: a document of the block at this height."""

    # The first interval whose bills are still provisional.
    end_interval: Counter
    height: Counter
    root: Digest
    # Its parts are in the blocks from this height to `height`.
    first_part_height: Counter

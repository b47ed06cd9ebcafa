"""What each site's past promises and violations mean for its next solves.

A range is an array by site, market and direction, of powers that are at least 0: supply, then draw.
Nothing here flags a site. An honest site can miss promises too, and its agent obeys the resulting limits.
"""

from collections.abc import Sequence
from typing import Annotated, Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.arrays import Mask
from gridquorum.market.columns import BY_SITE
from gridquorum.market.credit.history import IntervalRecord, MeterHistory
from gridquorum.market.members.topology import Topology
from gridquorum.market.schedule import Plan
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import HORIZON, MARKET_COUNT, Int64Array

SUPPLY, DRAW = range(2)

# This many misses among the last TESTED_PROMISE_COUNT promises cap a site in that market and direction.
MAX_MISS_COUNT: Final = 3
TESTED_PROMISE_COUNT: Final = 8
# A cap lasts this long, and as long again for each further miss among those promises.
CAP_INTERVAL_COUNT: Final = 8
# Smaller promises are not tested: forecast errors can outweigh a net power near 0.
MIN_TESTED_PERCENT_OF_CONNECTION: Final = 10
# A range is widened by a share of itself and a share of the connection before it limits anything.
MARGIN_PERCENT: Final = 25
MARGIN_PERCENT_OF_CONNECTION: Final = 1
# For this long after a violation, a site's deposit covers no notice.
UNCOVERED_INTERVAL_COUNT: Final = HORIZON
# A suspect stays limited to its plausible range for this long, so that the next solves need no retry.
SUSPECT_INTERVAL_COUNT: Final = 4


class Conduct(Record, frozen=True):
    # By site, market and direction: a bit per tested promise, set for a miss, with the latest lowest.
    miss_bits: Annotated[Int64Array, BY_SITE]
    # The first interval in which a measure no longer applies. The last array is by site only.
    cap_end_intervals: Annotated[Int64Array, BY_SITE]
    suspect_end_intervals: Annotated[Int64Array, BY_SITE]
    uncovered_end_intervals: Annotated[Int64Array, BY_SITE]
    # By site: the last solve in which it signed a row, and the first interval in which no row binds it.
    signed_solves: Annotated[Int64Array, BY_SITE]
    commitment_end_intervals: Annotated[Int64Array, BY_SITE]
    # By unsettled interval: the sites that bid in a plan which began with it.
    signers: dict[int, Annotated[Mask, BY_SITE]]
    # By market and interval modulo HORIZON: the prices of the last plan without a violator.
    clean_prices: Int64Array | None = None


def create_conduct(site_count: int) -> Conduct:
    by_direction, by_site = np.zeros((site_count, MARKET_COUNT, 2), np.int64), np.zeros(site_count, np.int64)
    return Conduct(by_direction, by_direction, by_direction, by_site, by_site, by_site, {})


def measure_range(power_w: Int64Array) -> Int64Array:
    """Return the range of vectors whose last axis is the interval."""
    return np.stack((-power_w.min(-1), power_w.max(-1)), -1).clip(0)


def get_metered_range(history: MeterHistory) -> Int64Array:
    return np.stack((-history.lowest_w, history.highest_w), -1)


def add_margin(topology: Topology, range_w: Int64Array) -> Int64Array:
    return range_w + (range_w * MARGIN_PERCENT + topology.connections_w * MARGIN_PERCENT_OF_CONNECTION) // 100


def compute_caps_w(topology: Topology, history: MeterHistory) -> Int64Array:
    """Return the range near each site's latest deliveries. It follows a site that recovers."""
    records = history.recent[-MAX_MISS_COUNT:]
    delivered_w = [record.delivered_w * record.is_measured[:, None] for record in records]
    zeros = np.zeros((topology.site_count, MARKET_COUNT), np.int64)
    return add_margin(topology, measure_range(np.stack([zeros, *delivered_w], -1)))


def count_recent_misses(topology: Topology, history: MeterHistory) -> Int64Array:
    """Count the misses of all recent rows, including those at which a silent site was held."""
    counts = np.zeros_like(topology.connections_w)
    for record in history.recent:
        counts += _judge_promises(topology, history, record)[1]
    return counts


def record_signers(conduct: Conduct, plan: Plan) -> Conduct:
    """Only a plan's first interval is a promise: a later one may predate an outage that no solve covered."""
    return replace(conduct, signers={**conduct.signers, plan.first_interval: plan.rounds > 0})


def record_commitments(conduct: Conduct, plan: Plan, defaulters: Sequence[int]) -> Conduct:
    """A row binds the site that signed it, unless a suspect's limit kept it from bidding what it needs."""
    is_signed, end_interval = plan.rounds > 0, plan.first_interval + HORIZON
    end_intervals = np.where(is_signed, end_interval, conduct.commitment_end_intervals)
    end_intervals[(conduct.suspect_end_intervals >= plan.first_interval).any((1, 2))] = 0
    end_intervals[list(defaulters)] = end_interval
    signed_solves = np.where(is_signed, plan.solve, conduct.signed_solves)
    return replace(conduct, signed_solves=signed_solves, commitment_end_intervals=end_intervals)


def record_deliveries(topology: Topology, conduct: Conduct, history: MeterHistory) -> Conduct:
    """Test the promises for the latest settled interval, once."""
    if not history.recent or (record := history.recent[-1]).interval not in conduct.signers:
        return conduct
    is_tested, is_missed = _judge_promises(topology, history, record)
    is_tested &= conduct.signers[record.interval][:, None, None]
    shifted_bits = (conduct.miss_bits << 1 | is_missed) % (1 << TESTED_PROMISE_COUNT)
    miss_bits = np.where(is_tested, shifted_bits, conduct.miss_bits)
    excess_counts = np.bitwise_count(miss_bits).astype(np.int64) - MAX_MISS_COUNT + 1
    is_capped = is_tested & is_missed & (excess_counts > 0)
    end_intervals = is_capped * (record.interval + 1 + CAP_INTERVAL_COUNT * excess_counts)
    return replace(
        conduct,
        miss_bits=miss_bits,
        cap_end_intervals=np.maximum(conduct.cap_end_intervals, end_intervals),
        signers={
            interval: sites for interval, sites in conduct.signers.items() if interval > record.interval
        },
    )


def record_violators(conduct: Conduct, sites: Sequence[int], interval: int) -> Conduct:
    """A violation also prolongs the measures in force, since a contained site makes no promise to test."""
    is_violator = np.isin(np.arange(len(conduct.miss_bits)), sites)
    is_capped = is_violator[:, None, None] & (conduct.cap_end_intervals > interval)
    is_suspect = is_violator[:, None, None] & (conduct.suspect_end_intervals > interval)
    return replace(
        record_suspects(conduct, is_suspect, interval),
        cap_end_intervals=_prolong(conduct.cap_end_intervals, is_capped, interval + CAP_INTERVAL_COUNT),
        uncovered_end_intervals=_prolong(
            conduct.uncovered_end_intervals, is_violator, interval + UNCOVERED_INTERVAL_COUNT
        ),
    )


def record_suspects(conduct: Conduct, is_suspect: Mask, interval: int) -> Conduct:
    end_intervals = _prolong(conduct.suspect_end_intervals, is_suspect, interval + SUSPECT_INTERVAL_COUNT)
    return replace(conduct, suspect_end_intervals=end_intervals)


def _judge_promises(topology: Topology, history: MeterHistory, record: IntervalRecord) -> tuple[Mask, Mask]:
    """Return the promises that count, and those of them of which less than half was delivered."""
    promised_w = measure_range(record.promised_w[..., None])
    is_tested = (
        record.is_measured[:, None, None]
        & (100 * promised_w >= MIN_TESTED_PERCENT_OF_CONNECTION * topology.connections_w)
        & (promised_w > topology.members.parameters.balance_tolerance_w)
    )
    # A factory may stop unforeseen, and a cap on its usual draw would misplan its restart.
    is_tested[..., DRAW] &= (promised_w > add_margin(topology, get_metered_range(history)))[..., DRAW]
    # The grid connection's meter shows the other sites' deviations.
    is_tested[topology.grid_sites] = False
    return is_tested, is_tested & (2 * measure_range(record.delivered_w[..., None]) < promised_w)


def _prolong(end_intervals: Int64Array, is_selected: Mask, last_interval: int) -> Int64Array:
    return np.where(is_selected, end_intervals.clip(last_interval + 1), end_intervals)

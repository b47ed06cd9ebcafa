"""What the published schedules have traded for each interval."""

from collections import namedtuple

import numpy as np
from msgspec.msgpack import decode

from tests.promises.checker import wire
from tests.promises.checker.progress import SOLVE_LIMIT_MS

MAX_PROVISIONAL_INTERVAL_COUNT = 8
# `power_w`, `traded_micros`, `site_prices` and `is_cut` are by site and market, the others by market.
Position = namedtuple(
    "Position",
    "power_w traded_micros prices_micros_per_kwh shift_w shadow_prices site_prices trades is_cut",
    defaults=((), None),
)
# `height` published the schedule, and `price` is the district's for electricity.
Trade = namedtuple("Trade", "solve height price power_w site_prices")


def list_traded_intervals(ledger, solve):
    """A schedule trades the intervals that had not begun by the time of the block after it.

    A correction also trades its own, if that block is within the interval and the solve's time limit.
    """
    if not solve.is_published or not (successor := ledger.get_header(solve.last_height + 1)):
        return range(0)
    is_in_time = successor.time_ms < ledger.get_header(solve.deadline_height).time_ms + SOLVE_LIMIT_MS
    first_open = successor.time_ms // wire.INTERVAL_MS + (not (solve.is_correction and is_in_time))
    return range(
        max(solve.first_interval, first_open),
        solve.first_interval + (1 if solve.is_amendment else wire.HORIZON),
    )


class FinalValues(dict):
    """By interval: a value as of the last schedule, which the next one replaces if it is provisional."""

    def __init__(self):
        super().__init__()
        # By interval: the value before the provisional trade, and the first interval of a plan that is final.
        self._provisional = {}

    def begin_trade(self, solve, summary, interval, default):
        """Return the value from which the schedule with `summary` trades `interval`."""
        old, deadline_interval = self.get(interval, default), summary[1] + MAX_PROVISIONAL_INTERVAL_COUNT
        earlier = self._provisional.pop(interval, None)
        if earlier and not (solve.is_correction and interval == solve.first_interval):
            old, deadline_interval = earlier
        if summary[8:9] == [False] and summary[1] < deadline_interval:
            self._provisional[interval] = old, deadline_interval
        return old


def compute_positions(district, ledger, documents):
    """Each schedule trades within the cap that the interval's bills state, which `check_bills` checks."""
    positions, caps = (
        FinalValues(),
        {document.interval: np.array(document.summary.caps) for document in documents},
    )
    feeder_caps = {document.interval: dict(document.summary.feeder_caps) for document in documents}
    for solve in ledger.solves.values():
        if not (intervals := list_traded_intervals(ledger, solve)):
            continue
        leaves = ledger.get_schedule_leaves(solve.last_height) or []
        if len(leaves) != 1 + len(district.sites):
            continue  # `balanced` reports this.
        summary = decode(leaves[0])
        prices = wire.convert_prices(summary[2])
        feeder_prices = {feeder: wire.convert_prices(summary[2], premiums) for feeder, premiums in summary[5]}
        site_prices = np.array([feeder_prices.get(site.feeder, prices) for site in district.sites])
        rows = wire.decode_rows(leaves)
        power_w, is_cut = np.array([row.power_w for row in rows]), np.array([row.is_cut for row in rows])
        shift_w = wire.decode_vector(summary[3])
        for column in range(wire.HORIZON):
            if (interval := summary[1] + column) in intervals:
                old = positions.begin_trade(solve, summary, interval, Position(0, 0, None, None, None, None))
                cap = caps.get(interval, district.price_cap_micros_per_kwh)
                site_caps = np.array(
                    [feeder_caps.get(interval, {}).get(site.feeder, (0, 0)) for site in district.sites]
                )
                billed_prices = _apply_caps(
                    district, site_prices[..., column], site_caps, prices[:, column], cap
                )
                trade_micros = (power_w[..., column] - old.power_w) * billed_prices // wire.QWH_PER_KWH
                district_prices = prices[:, column].clip(-cap, cap).tolist()
                trade = Trade(
                    solve.number, solve.last_height, district_prices[0], power_w[..., column], billed_prices
                )
                positions[interval] = Position(
                    power_w[..., column],
                    old.traded_micros + trade_micros,
                    district_prices,
                    shift_w[:, column],
                    prices[:, column].tolist(),
                    billed_prices,
                    (*old.trades, trade),
                    is_cut[..., column],
                )
    return positions


def _apply_caps(district, site_prices, site_caps, district_prices, district_caps):
    """A feeder's own cap applies where its price exceeds the district's. 0 stands for the full cap."""
    own_caps = np.where(site_caps, site_caps, district.price_cap_micros_per_kwh)
    billed = np.minimum(abs(district_prices), district_caps)
    caps = np.where(abs(site_prices) > abs(district_prices), np.maximum(own_caps, billed), billed)
    return site_prices.clip(-caps, caps)

"""What the published schedules have traded for each interval."""

from collections import namedtuple

import numpy as np
from msgspec.msgpack import decode

from tests.promises.checker import wire
from tests.promises.checker.denials import Surcharges
from tests.promises.checker.denied_changes import compute_denied_changes
from tests.promises.checker.progress import SOLVE_LIMIT_MS

MAX_PROVISIONAL_INTERVAL_COUNT = 8
# The first five are by site and market, and the next three by market. `published_w` is the last row, and
# `power_w` is that less a late correction's cancelled part. While the last trade is provisional, `certified`
# is the position before it, if any. A price `is_exact` unless it is scarce and no bill states its cap.
# `denied_w` is the part of a provisional change that each site has made in plans that it has denied.
Position = namedtuple(
    "Position",
    "power_w published_w traded_micros site_prices is_cut prices_micros_per_kwh shift_w shadow_prices "
    "trades certified deniers is_exact denied_w",
    defaults=((), None, (), True, 0),
)
# `height` published the schedule. `prices` are the district's, the next two are by site and market, and
# `feeder_prices` is like a result of `District.compute_feeder_prices`.
Trade = namedtuple("Trade", "solve height prices power_w site_prices feeder_prices")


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


class Positions(FinalValues):
    """By interval. A schedule trades within the cap that the interval's bills state; see `check_bills`."""

    def __init__(self, district, ledger, documents):
        super().__init__()
        self._district, self.surcharges = district, Surcharges(district)
        self._summaries = {document.interval: document.summary for document in documents}
        for document in documents:
            if all(bill.baseline for bill in document.bills):
                self._add_baseline(document)
        for solve in ledger.solves.values():
            leaves = ledger.get_schedule_leaves(solve.last_height) if solve.is_published else None
            # `balanced` reports a missing row.
            if list_traded_intervals(ledger, solve) and len(leaves or ()) == 1 + len(district.sites):
                self._add_schedule(ledger, solve, decode(leaves[0]), wire.decode_rows(leaves))

    def __missing__(self, interval):
        """An interval without a schedule has no row, and the prices that its bills state."""
        zeros, prices = np.zeros((len(self._district.sites), 2), np.int64), self._summaries[interval].prices
        return Position(zeros, zeros, zeros, zeros + prices, zeros > 0, prices, None, None)

    def get_feeder_prices(self, interval, feeder):
        """Return the last billed ones."""
        position = self[interval]
        return (
            position.trades[-1].feeder_prices[feeder]
            if position.trades
            else np.array(position.prices_micros_per_kwh)
        )

    def _add_baseline(self, document):
        """No schedule shows this trade; see `check_baselines`."""
        rows_w, site_prices = np.array([bill.baseline for bill in document.bills]).swapaxes(0, 1)
        traded_micros, prices = rows_w * site_prices // wire.QWH_PER_KWH, site_prices[0].tolist()
        is_cut, shift_w = np.zeros(rows_w.shape, bool), np.zeros(2, np.int64)
        self[document.interval] = Position(
            rows_w, rows_w, traded_micros, site_prices, is_cut, prices, shift_w, prices
        )

    def _add_schedule(self, ledger, solve, summary, rows):
        district, feeder_prices = self._district, self._district.compute_feeder_prices(summary)
        power_w, is_cut = np.array([row.power_w for row in rows]), np.array([row.is_cut for row in rows])
        shift_w, replacements, final_trades = wire.decode_vector(summary[3]), {}, []
        earlier_provisional = set(self._provisional)
        for interval in list_traded_intervals(ledger, solve):
            column, replaced = interval - summary[1], self.get(interval)
            is_begun = solve.is_correction and interval == solve.first_interval
            old = self.begin_trade(solve, summary, interval, None)
            billed = self._cap_prices(interval, {key: item[:, column] for key, item in feeder_prices.items()})
            terms = billed[None], power_w[..., column], district.spread_to_sites(billed), billed
            trade = Trade(solve.number, solve.last_height, *terms)
            previous = old if is_begun or interval not in earlier_provisional else replaced
            denied_w = compute_denied_changes(summary[9], old, previous, trade.power_w)
            is_provisional = interval in self._provisional
            self[interval] = Position(
                trade.power_w,
                trade.power_w,
                _add_trade(old, trade),
                trade.site_prices,
                is_cut[..., column],
                trade.prices.tolist(),
                shift_w[:, column],
                feeder_prices[None][:, column].tolist(),
                (*(old.trades if old else ()), trade),
                old if is_provisional else None,
                summary[9] if is_provisional else (),
                interval in self._summaries
                or abs(trade.site_prices).max() <= district.scarcity_cap_micros_per_kwh,
                denied_w,
            )
            if replaced and replaced.certified:
                replacements[interval] = replaced, None if is_begun else self[interval]
            if not is_provisional:
                final_trades.append((old, self[interval]))
            if is_begun:
                self._cancel_late_trade(interval, rows, ledger.get_header(solve.last_height + 2))
        first_pending = max(list_traded_intervals(ledger, solve)[0], summary[1] + solve.is_correction)
        pending_intervals = {interval for interval in self._provisional if interval >= first_pending}
        self.surcharges.add_plan(
            solve.last_height + 1, summary[9], replacements, final_trades, pending_intervals
        )

    def _cap_prices(self, interval, prices):
        """Return the billed ones of `prices`, which are by feeder."""
        district, summary = self._district, self._summaries.get(interval)
        caps = np.array(summary.caps) if summary else district.price_cap_micros_per_kwh
        feeder_caps, billed = (
            dict(summary.feeder_caps) if summary else {},
            {None: prices[None].clip(-caps, caps)},
        )
        for feeder in sorted(prices.keys() - {None}, key=lambda item: len(district.list_path(item))):
            parent, own_caps = district.parents[feeder], np.array(feeder_caps.get(feeder, (0, 0)))
            billed[feeder] = _apply_caps(district, prices[feeder], own_caps, prices[parent], billed[parent])
        return billed

    def _cancel_late_trade(self, interval, rows, header):
        """The time of `header` is that by which the correction's result was final."""
        position, start_ms = self[interval], rows[0].rest[0]
        rest_ms = (interval + 1) * wire.INTERVAL_MS - start_ms
        if header and (delay_ms := min(header.time_ms - start_ms, rest_ms)) > 0:
            change_w = (np.array([row.rest[2] for row in rows]) - position.power_w) * delay_ms // rest_ms
            trade = position.trades[-1]._replace(power_w=position.power_w + change_w)
            self[interval] = position._replace(
                power_w=trade.power_w,
                traded_micros=_add_trade(position, trade),
                trades=(*position.trades, trade),
            )


def _add_trade(old, trade):
    """Return the traded amounts of the position `old`, which may be None, after `trade`."""
    old_w, old_micros = (old.power_w, old.traded_micros) if old else (0, 0)
    return old_micros + (trade.power_w - old_w) * trade.site_prices // wire.QWH_PER_KWH


def _apply_caps(district, prices, caps, parent_prices, billed_parent_prices):
    """A feeder's own cap applies where its price exceeds its parent's. 0 stands for the full cap."""
    own_caps, billed = np.where(caps, caps, district.price_cap_micros_per_kwh), abs(billed_parent_prices)
    caps = np.where(abs(prices) > abs(parent_prices), np.maximum(own_caps, billed), billed)
    return prices.clip(-caps, caps)

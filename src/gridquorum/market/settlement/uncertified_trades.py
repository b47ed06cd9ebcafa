"""The prices of what a provisional plan has dispatched, chosen so that nobody gains by denying a certificate.

A provisional plan binds the set-points, but its trade is only *provisional*: the next plan takes it back, and
trades the whole change since the last final trade at its own prices. A provisional trade stands only if its
interval begins first. After MAX_PROVISIONAL_INTERVAL_COUNT intervals without a certificate, a plan's trade is
final anyway. One site could otherwise keep everyone from buying ahead, and its partner then raise the price
of the whole day.

A *denier* is a site whose bids have kept the plan from being certified, or that was late or silent. The other
sites' rows are their best answers to the provisional prices. So a denier could have had the same plan and
prices with a certificate, by bidding its row as a fixed one. Denial only adds an option on a second price:
the last certified one, or the next. A denier therefore trades at the worse of the two, and the other members
get the surcharge. It does so at the deadline too. A plan that only other sites deny would have been
provisional anyway, so neither its rows nor its prices count for that denier.

What a site has traded in such plans is its *inherited* change. It may keep that, or take it back, in a plan
that it denies, since it could do either with a certificate at the same cost. The rest is its *denied* change.
"""

from collections import Counter
from collections.abc import Callable, Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arithmetic import ZERO_PAIR
from gridquorum.market.core.postings import Posting
from gridquorum.market.core.schedule import MAX_PROVISIONAL_INTERVAL_COUNT, Plan
from gridquorum.market.settlement.amounts import compute_values, sum_amounts
from gridquorum.market.settlement.penalties import DeniedTrades
from gridquorum.market.settlement.positions import Position, ProvisionalTrade
from gridquorum.market.settlement.prices import PriceHistory, ScarceIntervals
from gridquorum.market.topology.feeder_tree import FeederTree
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import MARKET_COUNT, Int64Array


class Denial(Record, frozen=True):
    """One denier in an interval that has begun under its provisional plan. Tuples are by market."""

    site: int
    certified_row_w: tuple[int, ...]
    # Its billed prices in the last final trade.
    other_prices: tuple[int, ...]
    inherited_w: tuple[int, ...]


def revert_trades(positions: Mapping[int, Position], intervals: range) -> dict[int, Position]:
    """Return `positions` without their provisional trades in `intervals`, none of which has begun."""
    reverted = {}
    for interval, position in positions.items():
        if position.provisional is None or interval not in intervals:
            reverted[interval] = position
        elif (final := position.final) is not None:
            # That field describes the set-points, which the provisional plan has bound.
            reverted[interval] = replace(final, unshifted_grid_w=position.unshifted_grid_w)
    return reverted


def release_caps(
    history: PriceHistory, old: Mapping[int, Position], reverted: Mapping[int, Position]
) -> PriceHistory:
    """A scarce price that is taken back does not use up the week's intervals with the full cap."""
    finals = {key: reverted.get(key) for key, item in old.items() if reverted.get(key) is not item}

    def select_fixed(scarce: ScarceIntervals, feeder: int | None) -> ScarceIntervals:
        def has_cap(interval: int, market: int) -> bool:
            zone = (
                finals[interval]
                if feeder is None
                else (item := finals[interval]) and item.feeders.get(feeder)
            )
            return zone is not None and zone.price_caps[market] > 0

        return tuple(
            tuple(item for item in items if item not in finals or has_cap(item, market))
            for market, items in enumerate(scarce)
        )

    by_feeder = {key: select_fixed(item, key) for key, item in history.feeder_scarce_intervals.items()}
    return replace(
        history,
        scarce_intervals=select_fixed(history.scarce_intervals, None),
        feeder_scarce_intervals=by_feeder,
    )


def mark_trades(
    plan: Plan, old: Mapping[int, Position], reverted: Mapping[int, Position], traded: Mapping[int, Position]
) -> dict[int, Position]:
    """Return `traded`, which `plan` has made of `reverted`, with its provisional trades marked.

    `reverted` is the result of `revert_trades` for `old`.
    """
    marked = dict(sorted(traded.items()))
    for interval, position in traded.items() if plan.is_certified is False else ():
        if (final := reverted.get(interval)) is position:
            continue
        deadline_interval = plan.first_interval + MAX_PROVISIONAL_INTERVAL_COUNT
        if interval in old and old[interval] is not final and (earlier := old[interval].provisional):
            deadline_interval = earlier.deadline_interval
        if plan.first_interval < deadline_interval:
            denied_w = _update_denied_changes(plan.deniers, old.get(interval), final, position)
            trade = ProvisionalTrade(
                final and replace(final, provisional=None), plan.deniers, deadline_interval, denied_w
            )
            marked[interval] = replace(position, provisional=trade)
    return marked


def _update_denied_changes(
    deniers: Sequence[int], old: Position | None, final: Position | None, new: Position
) -> dict[int, tuple[int, ...]]:
    """Return `ProvisionalTrade.denied_w` for a plan that has replaced `old`, and traded `final` to `new`."""
    denied_w: dict[int, tuple[int, ...]] = {}
    # In an interval that has begun, the provisional trade stands, and `final` includes it.
    if old and old.provisional and not (final and final.provisional):
        denied_w = old.provisional.denied_w
    else:
        old = final
    if not (sites := list(deniers)):
        return denied_w
    earlier_w = _stack_changes(denied_w, sites)
    base_w = earlier_w + (final.power_w[sites] if final else 0)
    inherited_w = (old.power_w[sites] if old else 0) - base_w
    changes_w = earlier_w + _exclude_inherited(new.power_w[sites] - base_w, inherited_w)
    updated_w = denied_w | dict(zip(sites, map(tuple, changes_w.tolist()), strict=True))
    return {site: change_w for site, change_w in sorted(updated_w.items()) if any(change_w)}


def _stack_changes(changes_w: Mapping[int, tuple[int, ...]], sites: Sequence[int]) -> Int64Array:
    return np.array([changes_w.get(site, ZERO_PAIR) for site in sites], np.int64).reshape(-1, MARKET_COUNT)


def _exclude_inherited(change_w: Int64Array, inherited_w: Int64Array) -> Int64Array:
    """Return how far `change_w` lies outside the range from 0 to `inherited_w`."""
    return np.asarray(change_w - change_w.clip(np.minimum(inherited_w, 0), np.maximum(inherited_w, 0)))


def add_denial_gains(
    tree: FeederTree,
    denied_trades: DeniedTrades,
    old: Mapping[int, Position],
    new: Mapping[int, Position],
    intervals: range,
    is_begun: bool,
) -> DeniedTrades:
    """Add what each denier gains as a plan replaces the provisional trades in `old`, within `intervals`.

    A denied change is repriced by each later plan, so the prices in between cancel out. If the first of
    `intervals` `is_begun`, its provisional trade stands. An interval's first trade has no other price.
    """
    updated = dict(denied_trades)
    for interval in intervals:
        trade = (position := old.get(interval)) and position.provisional
        if position is None or not trade or trade.final is None:
            continue
        if is_begun and interval == intervals[0]:
            other, billed, sites = trade.final, position, list(trade.deniers)
            changes_w = position.power_w[sites] - trade.final.power_w[sites]
            changes_w = _exclude_inherited(changes_w, _get_inherited_changes(position, trade, sites))
        else:
            other, billed, sites = position, new[interval], list(trade.denied_w)
            changes_w = _stack_changes(trade.denied_w, sites)
        if not changes_w.any():
            continue
        discounts = _get_prices(tree, other, sites) - _get_prices(tree, billed, sites)
        gains_micros = dict(denied_trades.get(interval, {}))
        for site, values_micros in zip(sites, compute_values(changes_w, discounts).tolist(), strict=True):
            gains_micros[site] = gains_micros.get(site, 0) + sum(values_micros)
        updated[interval] = gains_micros
    return updated


def list_pending_intervals(positions: Mapping[int, Position], first_interval: int) -> list[int]:
    """Return the intervals from `first_interval` on that have a provisional trade."""
    return [key for key, item in positions.items() if key >= first_interval and item.provisional is not None]


def compute_deadline_surcharges(
    tree: FeederTree,
    plan: Plan,
    old: Mapping[int, Position],
    reverted: Mapping[int, Position],
    marked: Mapping[int, Position],
    get_usual_prices: Callable[[int], tuple[int, ...]],
) -> dict[int, int]:
    """Return by denier of `plan` what it owes for the trades that their deadline has made final.

    Their other prices are the last final ones, or else the usual ones.
    """
    sites, gains_micros = list(plan.deniers), Counter[int]()
    for interval, position in marked.items() if sites else ():
        if position.provisional is None and (final := reverted.get(interval)) is not position:
            change_w = position.power_w[sites] - (final.power_w[sites] if final else 0)
            denied_w = _update_denied_changes(sites, old.get(interval), final, position)
            change_w = _exclude_inherited(change_w, change_w - _stack_changes(denied_w, sites))
            other_prices = _get_prices(tree, final, sites) if final else np.array(get_usual_prices(interval))
            values_micros = compute_values(change_w, other_prices - _get_prices(tree, position, sites))
            gains_micros.update(dict(zip(sites, map(sum_amounts, values_micros), strict=True)))
    return dict(+gains_micros)


def list_last_denials(tree: FeederTree, position: Position) -> list[Denial]:
    """Return those of an interval that ends with `position`, whose late trade is not cancelled yet."""
    if (trade := position.provisional) is None or trade.final is None:
        return []
    sites = list(trade.deniers)
    columns = (
        trade.final.power_w[sites],
        _get_prices(tree, trade.final, sites),
        _get_inherited_changes(position, trade, sites),
    )
    rows = zip(sites, *(map(tuple, item.tolist()) for item in columns), strict=True)
    return [Denial(*row) for row in rows]


def _get_inherited_changes(position: Position, trade: ProvisionalTrade, sites: list[int]) -> Int64Array:
    final_w = trade.final.power_w[sites] if trade.final else 0
    return np.asarray(position.power_w[sites] - final_w - _stack_changes(trade.denied_w, sites))


def _get_prices(tree: FeederTree, position: Position, sites: list[int]) -> Int64Array:
    return np.asarray(position.get_node_prices(tree)[0][tree.site_nodes[sites], np.arange(MARKET_COUNT)])


def charge_denials(denials: Sequence[Denial], power_w: Int64Array, prices: Int64Array) -> list[Posting]:
    """Return the surcharges on the change to `power_w`, which is billed at `prices`. Both are by site.

    `power_w` is the metered power, so that a denier cannot deviate at a price that it has kept unproved.
    """
    amounts_micros = np.zeros_like(power_w)
    for denial in denials:
        change_w = power_w[denial.site] - denial.certified_row_w
        change_w = _exclude_inherited(change_w, np.array(denial.inherited_w, np.int64))
        differences = denial.other_prices - prices[denial.site]
        amounts_micros[denial.site] += compute_values(change_w, differences).clip(0)
    return [Posting(LineKind.DENIAL, market, amounts_micros[:, market]) for market in range(MARKET_COUNT)]

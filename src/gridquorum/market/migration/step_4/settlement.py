"""Open days, positions and clearing. The total of every account must stay the same."""

from functools import partial

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arithmetic import ZERO_PAIR
from gridquorum.market.core.packed_tables import PackedColumn, PackedTable
from gridquorum.market.migration import layout_4
from gridquorum.market.migration.copying import copy_record, unpack_array
from gridquorum.market.migration.step_4.past_prices import recover_past_prices
from gridquorum.market.migration.step_4.utility_accounts import migrate_invoices, migrate_utility_accounts
from gridquorum.market.reconciliation.day_validation import DayValidation
from gridquorum.market.settlement.clearing import Clearing, Period
from gridquorum.market.settlement.final_run import FinalRun, History
from gridquorum.market.settlement.interval_terms import (
    FrozenClaim,
    GapRuling,
    IntervalTerms,
    freeze_limit,
    update_digest,
)
from gridquorum.market.settlement.open_days import OpenDays
from gridquorum.market.settlement.penalties import FeeCounts, Penalties
from gridquorum.market.settlement.positions import Position, ProvisionalTrade
from gridquorum.market.settlement.settlement import Settlement
from gridquorum.market.settlement.suspense import UNKNOWN_INTERVAL, SuspenseAccounts
from gridquorum.market.settlement.uncertified_trades import Denial
from gridquorum.market.settlement.waterfall import Allocation
from gridquorum.protocol.members import Members
from gridquorum.protocol.units import MARKET_COUNT


def migrate_settlement(members: Members, old: layout_4.State) -> Settlement:
    days = old.settlement.days
    history = copy_record(
        days.history,
        History,
        utility=migrate_utility_accounts(members, days.history.utility),
        suspense=_migrate_suspense(days.history.suspense),
    )
    run = days.run and copy_record(
        days.run,
        FinalRun,
        validation=_migrate_validation(days.run.validation),
        suspense=_migrate_suspense(days.run.suspense),
        rulings=_migrate_rulings(days.run.rulings),
    )
    terms = {interval: _migrate_terms(members, interval, item) for interval, item in days.terms.items()}
    denied_trades = old.settlement.penalties.denied_trades
    gains_micros = {
        interval: {site: trade.gain_micros for site, trade in trades.items()}
        for interval, trades in denied_trades.items()
    }
    return copy_record(
        old.settlement,
        Settlement,
        positions={
            interval: _migrate_position(item, denied_trades.get(interval, {}))
            for interval, item in old.settlement.positions.items()
        },
        days=copy_record(
            days,
            OpenDays,
            terms=terms,
            history=history,
            run=run,
            past_prices=recover_past_prices(
                old.settlement.price_history, days.days[0].first_interval, days.next_interval
            ),
        ),
        penalties=copy_record(
            old.settlement.penalties, Penalties, fee_counts=FeeCounts(), denied_trades=gains_micros
        ),
        clearing=_migrate_clearing(old.settlement.clearing),
        invoices=migrate_invoices(old.settlement),
        baseline_positions={},
    )


def _migrate_position(old: layout_4.Position, denied_trades: dict[int, layout_4.DeniedTrade]) -> Position:
    """Rules 4 have counted a denier's whole change since the last final trade as denied."""
    if (trade := old.provisional) is None:
        return copy_record(old, Position, provisional=None)
    final = trade.final and _migrate_position(trade.final, {})
    changes_w = unpack_array(old.packed_power_w, MARKET_COUNT) - (final.power_w if final else 0)
    denied_w = {site: item.change_w for site, item in denied_trades.items()}
    denied_w |= {site: tuple(changes_w[site].tolist()) for site in trade.deniers}
    denied_w = {site: change_w for site, change_w in sorted(denied_w.items()) if any(change_w)}
    return copy_record(
        old, Position, provisional=copy_record(trade, ProvisionalTrade, final=final, denied_w=denied_w)
    )


def _migrate_terms(members: Members, interval: int, old: layout_4.IntervalTerms) -> IntervalTerms:
    claims = tuple(copy_record(item, FrozenClaim, moved_w=abs(item.imbalance_w)) for item in old.claims)
    resold_w = copy_record(old.resold_deviations_w, PackedTable)
    # Rules 4 have recorded no resold heat.
    resold_w = replace(resold_w, columns=(*resold_w.columns, PackedColumn(0)))
    limit = freeze_limit(members, interval)
    return update_digest(
        copy_record(
            old,
            IntervalTerms,
            position=_migrate_position(old.position, {}),
            denials=tuple(copy_record(item, Denial, inherited_w=ZERO_PAIR) for item in old.denials),
            claims=claims,
            rulings=_migrate_rulings(old.rulings),
            liable_cases=(),
            resold_deviations_w=resold_w,
            limit=limit,
        )
    )


def _migrate_clearing(old: layout_4.Clearing) -> Clearing:
    """Rules 4 have not kept the energy by which a default was shared, so its shares stay as they are."""
    zeros = 0 * old.arrears_micros
    allocations = (
        copy_record(item, Allocation, shares_micros=zeros, energy_qwh=zeros) for item in old.allocations
    )
    # The open days' earlier rent stays in the calls until their final runs.
    copy_period = partial(copy_record, rent_micros=0, carried_micros=zeros, is_carry_known=False)
    open_period = copy_period(old.open_period, Period)
    if open_period.first_interval == old.provisional_days[0].first_interval:
        # It has no final day, so all of its amounts are carried.
        open_period = replace(open_period, carried_micros=open_period.amounts_micros, is_carry_known=True)
    return copy_record(
        old,
        Clearing,
        allocations=tuple(allocations),
        open_period=open_period,
        provisional_days=tuple(
            copy_period(item, Period, is_carry_known=True) for item in old.provisional_days
        ),
        closed_periods=tuple(copy_period(item, Period) for item in old.closed_periods),
    )


def _migrate_rulings(old: tuple[layout_4.GapRuling, ...]) -> tuple[GapRuling, ...]:
    return tuple(copy_record(item, GapRuling, case_count=0) for item in old)


def _migrate_suspense(old: layout_4.SuspenseAccounts) -> SuspenseAccounts:
    first_intervals = dict.fromkeys(np.flatnonzero(old.balances_micros.any(1)).tolist(), UNKNOWN_INTERVAL)
    return copy_record(
        old, SuspenseAccounts, carried_rulings=(), first_intervals=first_intervals, restitutions=()
    )


def _migrate_validation(old: layout_4.DayValidation) -> DayValidation:
    errors_wh = np.zeros(old.is_in_doubt.shape, np.int64)[:, None].repeat(MARKET_COUNT, 1)
    return copy_record(old, DayValidation, errors_wh=errors_wh)

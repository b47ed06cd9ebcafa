"""What a proven violation costs. A violation is a fresh, correctly signed entry that breaks a rule.

Containing a large site moves the prices at which that site itself trades, so a fee alone would not do.
"""

from collections import Counter
from collections.abc import Mapping
from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.block import Findings
from gridquorum.market.credit.cases import get_quarantined_sites
from gridquorum.market.credit.conduct import DRAW, SUPPLY, record_violators
from gridquorum.market.credit.suspects import find_proven_violators
from gridquorum.market.credit.trading_limits import TradingLimits
from gridquorum.market.settlement.positions import convert_prices
from gridquorum.market.solve.solve import Solve
from gridquorum.market.state import State
from gridquorum.protocol.outcome import Flag, Reason
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, MARKETS, QWH_PER_KWH, Int64Array

# A violation's fee is this fraction of the site's deposit. A solve counts at most three.
FEES_PER_DEPOSIT: Final = 256
_LIMIT_RULES: Final = (Reason.BEYOND_LIMIT.name.lower(), Reason.MISSING_NOTICE.name.lower())
_VIOLATION_RULES: Final = frozenset(
    (
        *_LIMIT_RULES,
        *(reason.name.lower() for reason in (Reason.OUT_OF_BOUNDS, Reason.NON_CONVEX, Reason.EQUIVOCATION)),
    )
)


def charge_violations(state: State, solve: Solve | None, findings: Findings, time_ms: int) -> State:
    """Charge for the block's violations. `solve` was open before the block."""
    fees_micros = Counter[int]()
    for index, flag in enumerate(findings.flags):
        if flag.site is not None and flag.rule in _VIOLATION_RULES:
            fees_micros[flag.site] += _compute_fee_micros(state, flag.site)
            if solve is not None and flag.rule in _LIMIT_RULES:
                findings.flags[index] = _describe_limits(flag, flag.site, solve.register.limits)
    if not fees_micros:
        return state
    conduct = record_violators(state.conduct, list(fees_micros), time_ms // INTERVAL_MS)
    return _add_penalties(replace(state, conduct=conduct), fees_micros)


def charge_quarantine(state: State) -> State:
    """Charge one fee per published solve: a quarantined site commits no further violation, but stays held."""
    sites = get_quarantined_sites(state.accounts.cases)
    return _add_penalties(state, {site: _compute_fee_micros(state, site) for site in sites})


def reclaim_price_gains(state: State, solve: Solve, prices: Int64Array) -> State:
    """Charge each violator what the balanced solve's trades gain it over the last clean plan's prices."""
    plan_start, register, conduct = solve.task.first_interval, solve.register, state.conduct
    is_violator = find_proven_violators(solve, conduct)
    if conduct.clean_prices is None or not is_violator.any():
        return replace(
            state, conduct=replace(conduct, clean_prices=np.roll(prices, plan_start % HORIZON, -1))
        )
    sites = np.flatnonzero(is_violator)
    change_w = register.answers.power_w[sites].astype(np.int64)
    for column in range(HORIZON):
        if position := state.accounts.positions.get(plan_start + column):
            change_w[:, :, column] -= position.power_w[sites]
    clean_prices = np.roll(conduct.clean_prices, -plan_start % HORIZON, -1)
    discounts = convert_prices(clean_prices) - convert_prices(prices)
    # Halved, so that the product fits int64.
    gains_micros = (change_w * (discounts // 2) // (QWH_PER_KWH // 2)).sum((1, 2)).clip(0)
    return _add_penalties(state, dict(zip(sites.tolist(), gains_micros.tolist(), strict=True)))


def _compute_fee_micros(state: State, site: int) -> int:
    return state.roster.topology.required_deposits_micros[site] // FEES_PER_DEPOSIT


def _add_penalties(state: State, amounts_micros: Mapping[int, int]) -> State:
    due_micros = dict(state.accounts.penalties_micros)
    for site, amount_micros in amounts_micros.items():
        due_micros[site] = due_micros.get(site, 0) + amount_micros
    return replace(state, accounts=replace(state.accounts, penalties_micros=due_micros))


def _describe_limits(flag: Flag, site: int, limits: TradingLimits) -> Flag:
    range_w = (limits.allowed_w if flag.rule == _LIMIT_RULES[0] else limits.unannounced_w)[site].tolist()
    numbers = tuple(
        (f"max_{market}_{name}_w", market_w[direction])
        for market, market_w in zip(MARKETS, range_w, strict=True)
        for name, direction in (("supply", SUPPLY), ("draw", DRAW))
    )
    return replace(flag, numbers=numbers)

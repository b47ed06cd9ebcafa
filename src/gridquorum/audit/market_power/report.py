"""The rows of `gridquorum audit market`, and a sentence about each supplier in them."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from statistics import median_low
from typing import Final

from gridquorum.audit.formatting import escape_cell, format_decimal
from gridquorum.audit.heights import find_time
from gridquorum.audit.market_power.plans import iterate_plans
from gridquorum.audit.market_power.screening import HISTORY_INTERVAL_COUNT, Observation, Screen
from gridquorum.client import VerifyingReader
from gridquorum.config.times import format_offset_time
from gridquorum.protocol.members import Members
from gridquorum.protocol.units import INTERVAL_MS, MARKETS, QWH_PER_KWH

COLUMN_NAMES: Final = (
    "interval_start",
    "height",
    "site_id",
    "market",
    "shadow_price_per_kwh",
    "is_scarce",
    "supply_kw",
    "capacity_kw",
    "others_spare_kw",
    "is_pivotal",
    "derating_kw",
    "marginal_cost_per_kwh",
    "usual_marginal_cost_per_kwh",
)


async def read_observations(
    reader: VerifyingReader, period: range, on_progress: Callable[[float], None]
) -> tuple[Members, list[Observation]]:
    """`reader` may read blocks. The history before `period` goes back as far as the validators serve it."""
    result = await reader.read_members()
    members, tip = result.value, result.proof.header

    async def find_start(interval: int) -> int:
        return (await find_time(reader, tip, interval * INTERVAL_MS)).height

    (await find_time(reader, tip, period.start * INTERVAL_MS)).require()
    heights = range(
        await find_start(period.start - HISTORY_INTERVAL_COUNT), 1 + await find_start(period.stop)
    )
    screen, observations = Screen(members), []
    async for plan in iterate_plans(reader, heights, await find_start(period.start - 1), on_progress):
        observations += [item for item in screen.add_plan(plan) if item.interval in period]
    observations += [
        item for item in screen.list_observations(tip.context.time_ms) if item.interval in period
    ]
    return members, observations


def format_row(members: Members, item: Observation) -> list[str]:
    format_micros = members.genesis.parameters.account_unit.format_micros
    return [
        format_offset_time(item.interval * INTERVAL_MS),
        str(item.height),
        escape_cell(members.sites[item.site].site_id),
        MARKETS[item.market],
        format_micros(item.price),
        str(item.is_scarce).lower(),
        *(format_decimal(power_w, 3) for power_w in (item.supply_w, item.capacity_w, item.others_spare_w)),
        str(item.is_pivotal).lower(),
        format_decimal(item.derating_w, 3),
        *("" if cost is None else format_micros(cost) for cost in (item.marginal_cost, item.usual_cost)),
    ]


def summarize_suppliers(members: Members, observations: Sequence[Observation]) -> Iterator[str]:
    """Name the interval in which each pivotal supplier's cost was furthest above its usual one."""
    format_micros = members.genesis.parameters.account_unit.format_micros
    by_supplier = defaultdict[tuple[int, int], list[Observation]](list)
    for item in observations:
        by_supplier[item.site, item.market].append(item)
    for (site, market), items in sorted(by_supplier.items()):
        pivotal, deratings_w = (
            [item for item in items if item.is_pivotal],
            [item.derating_w for item in items],
        )
        parts = [
            f"Site {members.sites[site].site_id!r}, {MARKETS[market]}: pivotal in {len(pivotal):,} intervals"
        ]
        costs = [
            (item.marginal_cost - item.usual_cost, item.marginal_cost, item.usual_cost, item.interval)
            for item in pivotal
            if item.marginal_cost is not None and item.usual_cost is not None
        ]
        if costs:
            _, cost, usual_cost, interval = max(costs)
            parts.append(
                f"marginal cost {format_micros(median_low(item[1] for item in costs))} in the median, and "
                f"{format_micros(cost)} against its usual {format_micros(usual_cost)} at "
                f"{format_offset_time(interval * INTERVAL_MS)}"
            )
        if derated_count := sum(map(bool, deratings_w)):
            parts.append(
                f"derated by {sum(deratings_w) / QWH_PER_KWH:,.0f} kWh in {derated_count:,} scarce intervals"
            )
        yield "; ".join(parts)
    if not by_supplier:
        yield "No supplier was pivotal, or derated in a scarce interval"

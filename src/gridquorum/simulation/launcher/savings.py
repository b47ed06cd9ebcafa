"""Collects each member's costs with and without cooperation, which the site hosts compute."""

from collections import defaultdict

import numpy as np

from gridquorum.protocol.units import HORIZON, INTERVAL_HOURS, INTERVAL_MS, FloatArray
from gridquorum.simulation import control
from gridquorum.simulation.launcher.fleet import Fleet
from gridquorum.simulation.report import MemberSavings, SavingsReport
from gridquorum.simulation.scenario import Scenario, find_grid
from gridquorum.site.specification import Grid


def compute_congestion_adjustments(
    draw_kw: FloatArray, standalone_draw_kw: FloatArray, congestion_prices: FloatArray
) -> FloatArray:
    """Return, by member, what to add to its costs with and without cooperation."""
    # The congestion rent returns to the members that draw, as in their bills.
    rents, drawn_kw = INTERVAL_HOURS * (congestion_prices * draw_kw).sum(axis=0), draw_kw.clip(min=0)
    refunds = drawn_kw * (rents / np.maximum(drawn_kw.sum(axis=0), 1e-9))
    # Lone members share the same connection. Where they would overload it, its capacity has the same price.
    surcharges = INTERVAL_HOURS * congestion_prices * standalone_draw_kw
    is_overloaded = surcharges.sum(axis=0) > rents
    return np.column_stack((-refunds.sum(axis=1), (surcharges - refunds) @ is_overloaded))


async def compute_savings(scenario: Scenario, fleet: Fleet, time_ms: int) -> SavingsReport | None:
    """Cover the first day, and each later one that has begun. Without a grid, a site has no alternative."""
    limit = scenario.shared_limit
    if (
        grid := Grid(limit.max_import_kw, limit.max_export_kw, 0, 0) if limit else find_grid(scenario)
    ) is None:
        return None
    # By site: both costs, and both peaks.
    costs: defaultdict[int, np.ndarray] = defaultdict(lambda: np.zeros(2))
    peaks_kw: defaultdict[int, np.ndarray] = defaultdict(lambda: np.full(2, -np.inf))
    district_peaks_kw = []
    for day in range(max((time_ms // INTERVAL_MS - 1 - scenario.start_interval) // HORIZON, 0) + 1):
        results = await fleet.ask_site_hosts(control.CompareCosts(day), control.ComparedCosts)
        if not (members := [item for result in results.values() for item in result.members]):
            continue
        series = np.array([np.frombuffer(item.series, "<f4").reshape(3, HORIZON) for item in members], float)
        totals_kw = series[:, :2].sum(axis=0)
        adjustments = compute_congestion_adjustments(series[:, 0], series[:, 1], series[:, 2])
        for item, adjustment, site_series in zip(members, adjustments, series, strict=True):
            costs[item.site] += np.add((item.cost, item.standalone_cost), adjustment)
            peaks_kw[item.site] = np.maximum(peaks_kw[item.site], site_series[:2].max(axis=1))
        district_peaks_kw.append(totals_kw.max(axis=1))
    if not costs:
        return None
    cost, standalone_cost = np.sum(list(costs.values()), axis=0).round(2).tolist()
    peak_kw, standalone_peak_kw = np.max(district_peaks_kw, axis=0).round(1).tolist()
    charge, standalone_charge = (
        round(grid.peak_charge_per_kw * max(power_kw, grid.base_peak_kw or 0), 2)
        for power_kw in (peak_kw, standalone_peak_kw)
    )
    rows = [
        MemberSavings(
            scenario.sites[site].id, *costs[site].round(2).tolist(), *peaks_kw[site].round(1).tolist()
        )
        for site in sorted(costs)
    ]
    return SavingsReport(
        len(district_peaks_kw),
        cost,
        standalone_cost,
        peak_kw,
        standalone_peak_kw,
        float(scenario.forecast.get_series(grid.max_import_kw, scenario.start_interval, HORIZON).max()),
        charge,
        standalone_charge,
        rows,
    )

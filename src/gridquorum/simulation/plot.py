"""Draws a run's last plan, its prices, and the demand response that the meters show."""

import csv
import datetime
from collections import defaultdict
from pathlib import Path
from typing import Final

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from gridquorum.protocol.units import HORIZON, MARKETS, VECTOR_SHAPE, FloatArray
from gridquorum.simulation.launcher.output import PRICES, SCHEDULES, get_solve_path
from gridquorum.simulation.report import IntervalReport, Report
from gridquorum.simulation.scenario import Scenario

COLORS: Final = ("#4477aa", "#66ccee", "#228833", "#ccbb44", "#ee6677", "#aa3377", "#bbbbbb")
PRICE_COLORS: Final = ("#4477aa", "#ee6677")
_EDGES: Final = np.arange(HORIZON + 1)


def draw_run(scenario: Scenario, report: Report, output_directory: Path, path: Path) -> None:
    """The run must have published a schedule."""
    solve = max(solve.solve for solve in report.solves if solve.outcome == "published")
    power_mw = _sum_by_kind_mw(scenario, _read_rows(get_solve_path(output_directory, SCHEDULES, solve)))
    price_rows = _read_rows(get_solve_path(output_directory, PRICES, solve))
    starts = [datetime.datetime.fromisoformat(row[0]) for row in price_rows]

    figure = Figure(figsize=(13, 8), dpi=130, layout="constrained")
    figure.suptitle(
        f"{len(scenario.sites):,} sites and {report.validator_count} validators: "
        f"the plan from {starts[0]:%a %d %b %H:%M} (solve {solve})",
        fontsize=14,
        fontweight="bold",
    )
    electricity_axes, heat_axes, price_axes, response_axes = figure.subplots(2, 2).flat
    for market, axes in enumerate((electricity_axes, heat_axes)):
        _draw_stack(axes, {kind: vector_mw[market] for kind, vector_mw in power_mw.items()})
        _style_axes(axes, f"{MARKETS[market].capitalize()}: draw above 0, supply below", "MW")
        prices = [float(row[1 + market]) for row in price_rows]
        price_axes.stairs(
            prices, _EDGES, baseline=None, color=PRICE_COLORS[market], lw=2, label=MARKETS[market]
        )
    _style_axes(price_axes, "Shadow prices", "per kWh")
    ticks = [index for index, start in enumerate(starts) if start.minute == 0 and start.hour % 3 == 0]
    for axes in (electricity_axes, heat_axes, price_axes):
        axes.set_xticks(ticks, [f"{starts[index]:%H:%M}" for index in ticks])
        axes.set_xlim(0, HORIZON)
    _draw_response(response_axes, report.intervals)
    _style_axes(response_axes, "Electricity drift and its repayment, by interval", "kWh")
    figure.savefig(path)


def _read_rows(path: Path) -> list[list[str]]:
    with path.open(encoding="utf-8", newline="") as file:
        return list(csv.reader(file))[1:]


def _sum_by_kind_mw(scenario: Scenario, rows: list[list[str]]) -> dict[str, FloatArray]:
    kinds = {site.id: site.kind or "other" for site in scenario.sites}
    power_mw: defaultdict[str, FloatArray] = defaultdict(lambda: np.zeros(VECTOR_SHAPE))
    for first in range(0, len(rows), HORIZON):
        site_id, site_rows = rows[first][0], rows[first : first + HORIZON]
        label = kinds.get(site_id, site_id).replace("_", " ").replace("-", " ")
        power_mw[label] += np.array([row[2:] for row in site_rows], np.float64).T / 1000
    return power_mw


def _draw_stack(axes: Axes, power_mw: dict[str, FloatArray]) -> None:
    top_mw, bottom_mw = np.zeros(HORIZON), np.zeros(HORIZON)
    for index, (kind, series_mw) in enumerate(power_mw.items()):
        if not series_mw.any():
            continue
        color = COLORS[index % len(COLORS)]
        next_top_mw, next_bottom_mw = top_mw + series_mw.clip(min=0), bottom_mw + series_mw.clip(max=0)
        axes.stairs(next_top_mw, _EDGES, baseline=top_mw, fill=True, color=color, lw=0, label=kind)
        axes.stairs(next_bottom_mw, _EDGES, baseline=bottom_mw, fill=True, color=color, lw=0)
        top_mw, bottom_mw = next_top_mw, next_bottom_mw
    axes.axhline(0, color="white", lw=1)
    limit_mw = 1.08 * max(top_mw.max(), -bottom_mw.min(), 0.001)
    axes.set_ylim(-limit_mw, limit_mw)


def _draw_response(axes: Axes, intervals: list[IntervalReport]) -> None:
    energies = [interval.electricity for interval in intervals]
    metered_kwh = np.array([energy.metered_kwh for energy in energies], np.float64)
    bars_kwh = {
        "drift: metered - scheduled": metered_kwh - [energy.scheduled_kwh for energy in energies],
        "demand response": np.array([energy.demand_response_kwh for energy in energies]),
        "metered - unshifted plan": metered_kwh - [energy.unshifted_kwh for energy in energies],
    }
    positions = np.arange(len(intervals))
    for index, (label, values_kwh) in enumerate(bars_kwh.items()):
        color = (COLORS[4], COLORS[2], COLORS[0])[index]
        axes.bar(positions + 0.27 * (index - 1), values_kwh, 0.27, color=color, label=label)
    starts = [datetime.datetime.fromisoformat(interval.interval_start) for interval in intervals]
    axes.set_xticks(positions, [f"{start:%H:%M}" for start in starts])
    axes.axhline(0, color="black", lw=0.8)


def _style_axes(axes: Axes, title: str, unit: str) -> None:
    axes.set_title(title, loc="left", fontsize=11, fontweight="bold")
    axes.set_ylabel(unit)
    axes.spines[["top", "right"]].set_visible(False)
    axes.grid(axis="y", color="#e6e6e6")
    axes.set_axisbelow(True)
    axes.legend(loc="upper center", bbox_to_anchor=(0.5, -0.07), ncols=4, frameon=False, fontsize=9)

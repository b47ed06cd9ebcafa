"""Scheduled, metered and demand-response energy per interval, from finalized data only."""

from collections import defaultdict
from collections.abc import Sequence
from typing import Final, NamedTuple

import msgspec
import numpy as np

from gridquorum.client import Schedule
from gridquorum.protocol.encoding import decode_power_vector
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.payloads import Reading
from gridquorum.protocol.registers import compute_steps_wh
from gridquorum.protocol.units import (
    ELECTRICITY,
    HEAT,
    HORIZON,
    HOUR_MS,
    INTERVAL_MS,
    MARKET_COUNT,
    Int64Array,
)
from gridquorum.simulation.launcher.output import Output
from gridquorum.simulation.report import IntervalReport, MarketEnergy

_KWH_PER_W: Final = INTERVAL_MS / HOUR_MS / 1000


class _Planned(NamedTuple):
    """By market."""

    members_w: Int64Array
    unshifted_w: Int64Array
    shift_w: Int64Array
    grid_w: Int64Array


class OpenIntervals(msgspec.Struct, frozen=True):
    """The scheduled power and the sites' registers, by interval that is not yet reported."""

    planned_w: dict[int, list[list[int]]]
    registers_wh: dict[int, dict[int, Sequence[int]]]


class EnergyLog:
    def __init__(self, genesis: Genesis) -> None:
        self.intervals: list[IntervalReport] = []
        self._is_grid = np.array([card.is_grid_connection for card in genesis.sites])
        self._has_shared_limit = genesis.parameters.shared_limit.is_set
        self._planned: dict[int, _Planned] = {}
        # By the interval at whose start they were read, and by site.
        self._registers_wh: defaultdict[int, dict[int, Sequence[int]]] = defaultdict(dict)

    def get_open_intervals(self) -> OpenIntervals:
        return OpenIntervals(
            {interval: np.array(planned).tolist() for interval, planned in self._planned.items()},
            {interval: dict(by_site) for interval, by_site in self._registers_wh.items()},
        )

    def restore_intervals(self, closed: list[IntervalReport], open_intervals: OpenIntervals) -> None:
        self.intervals = closed
        for interval, planned_w in open_intervals.planned_w.items():
            self._planned[interval] = _Planned(*np.array(planned_w, np.int64))
        self._registers_wh.update(open_intervals.registers_wh)

    def add_schedule(self, schedule: Schedule, binding_interval: int) -> None:
        power_w = np.array([decode_power_vector(row.power_w) for row in schedule.rows], np.int64)
        members_w, grid_w = power_w[~self._is_grid].sum(axis=0).T, power_w[self._is_grid].sum(axis=0).T
        shift_w = decode_power_vector(schedule.summary.shift_w).T
        first_interval = schedule.summary.first_interval
        for column in range(max(binding_interval - first_interval, 0), HORIZON):
            unshifted_w = members_w[column]
            if previous := self._planned.get(first_interval + column):
                unshifted_w = np.where(shift_w[column] != 0, previous.unshifted_w, unshifted_w)
            planned = _Planned(members_w[column], unshifted_w, shift_w[column], grid_w[column])
            self._planned[first_interval + column] = planned

    def add_reading(self, meter: int, reading: Reading) -> None:
        if reading.time_ms % INTERVAL_MS == 0 and meter < len(self._is_grid):
            self._registers_wh[reading.time_ms // INTERVAL_MS][meter] = reading.registers_wh

    def close_intervals(self, end_interval: int, output: Output) -> None:
        """Move the scheduled intervals before `end_interval` to `intervals`, and forget their readings."""
        closed = sorted(interval for interval in self._planned if interval < end_interval)
        self.intervals += [self._describe_interval(interval, output) for interval in closed]
        for interval in [interval for interval in self._registers_wh if interval < end_interval]:
            del self._registers_wh[interval]

    def _describe_interval(self, interval: int, output: Output) -> IntervalReport:
        planned = self._planned.pop(interval)
        members_wh, grid_wh = (self._sum_wh(interval, mask) for mask in (~self._is_grid, self._is_grid))
        if self._has_shared_limit:
            grid_wh = None if members_wh is None else -members_wh

        def describe_market(market: int) -> MarketEnergy:
            return MarketEnergy(
                _convert_to_kwh(planned.members_w[market]),
                _convert_to_kwh(planned.unshifted_w[market]),
                _convert_to_kwh(planned.shift_w[market]),
                None if members_wh is None else int(members_wh[market]) / 1000,
            )

        return IntervalReport(
            output.format_interval(interval),
            describe_market(ELECTRICITY),
            describe_market(HEAT),
            _convert_to_kwh(-planned.grid_w[ELECTRICITY]),
            None if grid_wh is None else -int(grid_wh[ELECTRICITY]) / 1000,
        )

    def _sum_wh(self, interval: int, mask: Int64Array) -> Int64Array | None:
        start_wh, end_wh = self._registers_wh[interval], self._registers_wh[interval + 1]
        sites = np.flatnonzero(mask).tolist()
        if not all(site in start_wh and site in end_wh for site in sites):
            return None
        advance_wh = np.array([compute_steps_wh(start_wh[site], end_wh[site]) for site in sites], np.int64)
        drawn_wh, supplied_wh = advance_wh.reshape(-1, MARKET_COUNT, 2).sum(axis=0).T
        net_wh: Int64Array = drawn_wh - supplied_wh
        return net_wh


def _convert_to_kwh(power_w: int) -> float:
    return round(int(power_w) * _KWH_PER_W, 3)

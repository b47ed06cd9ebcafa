"""The registers' spikes that can have caused a balance's gap (see `deferred_gaps.py`)."""

from typing import NamedTuple

import numpy as np

from gridquorum.market.core.arrays import Mask
from gridquorum.market.metering.deliveries import IntervalEnergy
from gridquorum.market.metering.meter_table import (
    RISES_WH,
    SPIKE_SLOT_COUNT,
    SPIKE_TIMES_MS,
    SPIKES_WH,
    UNDONE_TIMES_MS,
    UNDONE_WH,
)
from gridquorum.market.reconciliation.deferred_gaps import UNKNOWN_SPIKE_WH, Side
from gridquorum.market.reconciliation.gaps import SIGNS, Result
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.units import ELECTRICITY, Int64Array


class GapSpikes(NamedTuple):
    """A check meter is in two balances, and the other one may show that its spike was true energy."""

    topology: Topology
    meter_table: Int64Array
    deliveries: IntervalEnergy
    feeders: Result
    district: Result

    def list_feeder_spikes_wh(self, side: Side, start_ms: int, is_current: bool) -> Int64Array:
        topology, (sign, balance, market) = self.topology, side
        spikes_wh = self._list_spikes_wh(topology.feeder_sites[balance - 1], market, 1 - sign, start_ms)
        has_witness = is_current and market == ELECTRICITY and topology.grid_sites
        if has_witness and _find_confirmed_steps(self.feeders, self.district, sign)[balance]:
            return spikes_wh
        check_meter = topology.site_count + balance - 1
        return np.hstack((spikes_wh, self._list_spikes_wh([check_meter], market, sign, start_ms)))

    def list_district_spikes_wh(self, side: Side, start_ms: int, is_current: bool) -> Int64Array:
        """A check meter's estimate has the spikes of its sites."""
        topology, deliveries, count = self.topology, self.deliveries, self.topology.site_count
        is_derived = (deliveries.is_estimated | deliveries.correction_wh.any(1))[count:]
        is_confirmed = _find_confirmed_steps(self.district, self.feeders, side.sign)[1:] & is_current
        is_included = np.append(is_derived, True)[topology.meter_feeders]
        is_included[count:] = ~is_confirmed
        return self._list_spikes_wh(
            np.flatnonzero(is_included).tolist(), side.market, 1 - side.sign, start_ms
        )

    def _list_spikes_wh(self, meters: list[int], market: int, is_supply: int, start_ms: int) -> Int64Array:
        """Return by register and meter the largest spike since `start_ms`, even if it was taken back.

        Each of `meters` whose outage has just ended adds a column of UNKNOWN_SPIKE_WH. A member's does not,
        or a thief could delay its case by withholding readings.
        """
        table, rows_wh = self.meter_table[meters], []
        outage_count = (self.deliveries.has_outage & ~self.topology.is_member_meter)[meters].sum()
        for register in (2 * market + is_supply, 2 * market + 1 - is_supply):
            slots = register * SPIKE_SLOT_COUNT + np.arange(SPIKE_SLOT_COUNT)
            sizes_wh = table[:, [*(SPIKES_WH + slots), UNDONE_WH + register]]
            is_recent = table[:, [*(SPIKE_TIMES_MS + slots), UNDONE_TIMES_MS + register]] >= start_ms
            rows_wh.append(np.maximum((sizes_wh * is_recent).max(1), table[:, RISES_WH + register]))
        return np.hstack((np.stack(rows_wh), np.full((2, outage_count), UNKNOWN_SPIKE_WH)))


def _find_confirmed_steps(result: Result, witness: Result, sign: int) -> Mask:
    """Return by feeder whether `witness` lacks the opposite of half the step of `result` on `sign`."""
    direction = int(SIGNS[sign, 0, 0])
    steps_wh = (direction * result.step_wh).clip(0) // 2 + direction * witness.step_wh
    return np.asarray((steps_wh > witness.step_bound_wh)[:, ELECTRICITY])

"""Divides a fleet's row among its vehicles.

The division is a maximum flow of energy: source -> vehicle -> slot -> interval -> sink. It therefore serves
every vehicle whenever the row can, however the row was planned.
"""

from collections.abc import Sequence
from typing import Final

import numpy as np

from gridquorum.protocol.units import HOUR_MS, INTERVAL_MS, FloatArray, Int64Array
from gridquorum.site.fleet.stays import Slots, Stay
from gridquorum.site.specification import EvFleet

# SciPy's flows are 32-bit integers, and a residual capacity is the sum of two.
MAX_FLOW: Final = 1 << 29
# Less is the solver's rounding.
MIN_ENERGY_KWH: Final = 1e-4
MIN_PULSE_MS: Final = 1000


class Division:
    """`row_kw` begins with the power from `start_ms` to its interval's end. `stays` are by departure.

    A vehicle whose share of a slot is below the minimum power gets one pulse of that power. The pulses of a
    slot follow each other, and wrap around at its end.
    """

    def __init__(
        self,
        fleet: EvFleet,
        stays: Sequence[Stay],
        start_ms: int,
        row_kw: FloatArray,
        first_limit_kw: float = np.inf,
    ) -> None:
        """`first_limit_kw` applies to the first interval at every moment, and not only to its mean."""
        self.stays, first_interval = stays, start_ms // INTERVAL_MS
        self._slots = slots = Slots(fleet, stays, start_ms, first_interval + len(row_kw))
        offsets = slots.intervals - first_interval
        limit_kw = np.minimum(
            slots.limit_kw, np.where(offsets, np.inf, first_limit_kw - slots.uncontrolled_kw)
        )
        needs_kwh = np.array([min(stay.energy_kwh, stay.compute_reachable_kwh(start_ms)) for stay in stays])
        is_uncontrolled = np.array([stay.is_uncontrolled for stay in stays], bool)
        is_due = np.array([stay.departure_ms <= slots.boundaries_ms[-1] for stay in stays], bool)
        is_known = np.array([stay.charger is not None for stay in stays], bool)
        needs_kwh *= ~is_uncontrolled
        tiers_kwh = [needs_kwh * (is_due & is_known), needs_kwh * is_due, needs_kwh]
        energy_kwh = _divide_energy(slots, offsets, row_kw, limit_kw.clip(0), tiers_kwh)
        # What the known vehicles that leave within the row could take, but do not get.
        self.shortfalls_kwh: FloatArray = (tiers_kwh[0] - energy_kwh.sum(axis=1)).clip(0)

        mean_kw = energy_kwh * (energy_kwh > MIN_ENERGY_KWH) / slots.hours
        for index in np.flatnonzero(is_uncontrolled).tolist():
            stay, starts_ms = stays[index], slots.boundaries_ms[:-1]
            mean_kw[index] = stay.max_kw * ((stay.arrival_ms <= starts_ms) & (starts_ms < stay.departure_ms))
        minimum_kw = np.minimum(slots.max_kw, fleet.min_charging_kw)
        # By stay and slot: the power while it is on, and the start and length of that period in the slot.
        self._power_kw = np.maximum(mean_kw, minimum_kw)
        durations_ms = np.diff(slots.boundaries_ms)
        self._lengths_ms = np.rint(durations_ms * mean_kw / self._power_kw.clip(1e-12)).astype(np.int64)
        is_pulsed = self._lengths_ms < durations_ms
        self._lengths_ms[is_pulsed & (self._lengths_ms < MIN_PULSE_MS)] = 0
        pulses_ms = self._lengths_ms * is_pulsed
        self._offsets_ms = (pulses_ms.cumsum(axis=0) - pulses_ms) % durations_ms * (pulses_ms > 0)
        used_kwh = np.bincount(offsets, mean_kw.sum(axis=0) * slots.hours, len(row_kw))
        # The part of the row that the vehicles take, with all that uncontrolled ones draw beyond it.
        self.used_kw: FloatArray = used_kwh / np.bincount(offsets, slots.hours, len(row_kw))

    def compute_delivered_kwh(self, time_ms: int) -> FloatArray:
        """Return by stay the energy from the division's start to `time_ms`."""
        boundaries_ms = self._slots.boundaries_ms
        durations_ms, ends_ms = np.diff(boundaries_ms), self._offsets_ms + self._lengths_ms
        elapsed_ms = (time_ms - boundaries_ms[:-1]).clip(0, durations_ms)
        on_ms = (elapsed_ms - self._offsets_ms).clip(0, self._lengths_ms)
        on_ms += (ends_ms - durations_ms).clip(0, elapsed_ms)
        delivered_kwh: FloatArray = (self._power_kw * on_ms).sum(axis=1) / HOUR_MS
        return delivered_kwh

    def compute_powers_kw(self, time_ms: int) -> tuple[FloatArray, int]:
        """Return the power by stay at `time_ms`, and the time until which it stays so."""
        boundaries_ms = self._slots.boundaries_ms
        slot = max(int(boundaries_ms.searchsorted(time_ms, "right")) - 1, 0)
        if slot == len(boundaries_ms) - 1:
            return np.zeros(len(self.stays)), time_ms + INTERVAL_MS
        start_ms, end_ms = boundaries_ms[slot : slot + 2].tolist()
        offsets_ms, lengths_ms = self._offsets_ms[:, slot], self._lengths_ms[:, slot]
        is_on = (max(time_ms - start_ms, 0) - offsets_ms) % (end_ms - start_ms) < lengths_ms
        changes_ms = start_ms + np.r_[offsets_ms, offsets_ms + lengths_ms] % (end_ms - start_ms)
        return self._power_kw[:, slot] * is_on, int(changes_ms[changes_ms > time_ms].min(initial=end_ms))


def _divide_energy(
    slots: Slots,
    offsets: Int64Array,
    row_kw: FloatArray,
    limit_kw: FloatArray,
    tiers_kwh: Sequence[FloatArray],
) -> FloatArray:
    """Return the energy by stay and slot. `offsets` has the index in `row_kw` of each slot.

    More flow never reduces that on an edge of the source or the sink. So the stages rank what they open:
    the present interval, then each tier of needs; and in each, an even power before one up to `limit_kw`.
    """
    # See scipy_loading.py.
    from scipy.sparse import csr_array
    from scipy.sparse.csgraph import maximum_flow

    stay_count, slot_count = slots.max_kw.shape
    even_kwh = (row_kw[offsets] - slots.uncontrolled_kw) * slots.hours
    row_kwh = np.bincount(offsets, even_kwh, len(row_kw)).clip(0)
    limit_kwh = np.minimum(limit_kw * slots.hours, row_kwh[offsets])
    energy_kwh = np.zeros((stay_count, slot_count))
    if (total_kwh := min(row_kwh.sum(), tiers_kwh[-1].sum())) < MIN_ENERGY_KWH:
        return energy_kwh
    unit_kwh, (stays, stay_slots) = total_kwh / MAX_FLOW, np.nonzero(slots.max_kw)
    stay_nodes, slot_nodes, interval_nodes = np.split(
        np.arange(2, node_count := 2 + stay_count + slot_count + len(row_kw)),
        [stay_count, stay_count + slot_count],
    )
    tails = np.r_[np.zeros_like(stay_nodes), stay_nodes[stays], slot_nodes, interval_nodes]
    heads = np.r_[stay_nodes, slot_nodes[stay_slots], interval_nodes[offsets], np.ones_like(interval_nodes)]
    reach_kwh = (slots.max_kw * slots.hours)[stays, stay_slots]
    present_kwh = row_kwh * (np.arange(len(row_kw)) == 0)
    flow, flow_kwh = csr_array((node_count, node_count), dtype=np.int32), 0.0
    for needs_kwh, open_kwh in [(tiers_kwh[0], present_kwh), *((item, row_kwh) for item in tiers_kwh)]:
        for slot_kwh in (even_kwh.clip(0, limit_kwh), limit_kwh):
            if flow_kwh > min(needs_kwh.sum(), open_kwh.sum()) - MIN_ENERGY_KWH:
                break
            capacities = np.r_[needs_kwh, reach_kwh, slot_kwh, open_kwh].clip(max=total_kwh) / unit_kwh
            residual = csr_array((capacities.astype(np.int32), (tails, heads)), flow.shape) - flow
            residual.data = residual.data.clip(0)
            result = maximum_flow(residual, 0, 1)
            flow, flow_kwh = flow + result.flow, flow_kwh + result.flow_value * unit_kwh
    energy_kwh[:] = flow[2 : 2 + stay_count, slot_nodes[0] : slot_nodes[-1] + 1].toarray() * unit_kwh
    return energy_kwh

"""Derives the state of units and batches from their set-points, not from the sites' own records."""

from tests.oracle.horizon import INTERVAL_COUNT
from tests.oracle.plant_rules import advance_state, is_plant


class PlantHistory:
    def __init__(self, planners, start_interval):
        self._planners = planners
        self._interval = start_interval
        # By site index, and by device index: the state at the start of `_interval`.
        self._states = {}
        for site, planner in enumerate(planners):
            for index, device in enumerate(planner.specification.devices):
                if is_plant(device):
                    self._states.setdefault(site, {})[index] = {}

    def get_states(self, site, interval):
        """Return the states at the start of `interval`, by device index. `interval` must not decrease."""
        elapsed = range(self._interval, interval)
        for (owner, index), power_kw in self.list_set_points(elapsed).items() if elapsed else ():
            device, states = self._planners[owner].specification.devices[index], self._states[owner]
            for item, set_point_kw in zip(elapsed, power_kw, strict=True):
                states[index] = advance_state(device, states[index], item, set_point_kw)
        self._interval = interval
        return self._states.get(site, {})

    def list_planned_set_points(self, first_interval):
        return self.list_set_points(range(first_interval, first_interval + INTERVAL_COUNT))

    def list_set_points(self, intervals):
        """Return each unit's and batch's power in kW, by site index and device index."""
        return {
            (site, index): controls_kw[0]
            for site, states in self._states.items()
            for index, controls_kw in enumerate(self._planners[site].list_controls(intervals))
            if index in states
        }

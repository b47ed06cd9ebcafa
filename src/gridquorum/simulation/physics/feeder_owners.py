"""The feeders' owners, who announce the limits that a scenario gives as columns."""

from typing import Final

from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.genesis import Bounds
from gridquorum.protocol.payloads import MAX_RESTRICTION_LENGTH, FeederRestriction
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.simulation.founding import District
from gridquorum.simulation.physics.meters import DueReading
from gridquorum.simulation.scenario import Scenario
from gridquorum.simulation.scenario_feeders import list_limits

# Each announcement reaches this much further than the last, and still covers the plans until the next.
PERIOD_INTERVAL_COUNT: Final = MAX_RESTRICTION_LENGTH // 4


class FeederOwners:
    def __init__(self, scenario: Scenario, district: District) -> None:
        self._district, self._start_interval = district, scenario.start_interval
        feeders = {card.feeder: index for index, card in enumerate(district.genesis.feeders)}
        self._limits_w = {
            (feeders[feeder_id], market): limits.compute_limits_w(scenario.forecast)
            for feeder_id, market, limits in list_limits(scenario.feeders)
            if limits.get_columns()
        }
        self._announced_offset = -1

    def advance(self, time_ms: int) -> list[DueReading]:
        """Return the entries that became due. Each takes the path of its feeder's check meter."""
        offset = max(time_ms // INTERVAL_MS - self._start_interval, 0)
        offset -= offset % PERIOD_INTERVAL_COUNT
        if offset <= self._announced_offset:
            return []
        self._announced_offset, genesis, entries = offset, self._district.genesis, []
        for (feeder, market), limits_w in self._limits_w.items():
            bounds = tuple(Bounds(*pair) for pair in limits_w[offset:][:MAX_RESTRICTION_LENGTH].tolist())
            payload = FeederRestriction(feeder, offset, market, self._start_interval + offset, bounds)
            entry = sign_entry(payload, self._district.keys.feeders[feeder].owner, genesis.fingerprint)
            entries.append(DueReading(time_ms, len(self._district.keys.sites) + feeder, entry))
        return entries

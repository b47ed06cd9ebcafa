"""Exact meters of sites that follow their rows, so that the driver's intervals are settled as delivered."""

import numpy as np

from gridquorum.market.topology.limit_flows import compute_feeder_flows
from gridquorum.protocol.units import ELECTRICITY, INTERVAL_MS, MARKET_COUNT, QWH_PER_WH
from gridquorum.simulation.physics.meters import SimulatedMeter


class ExactMeters:
    def __init__(self, genesis, keys):
        meter_keys = [*(site.meter for site in keys.sites), *(feeder.check_meter for feeder in keys.feeders)]
        self._meters = [SimulatedMeter(key, genesis.fingerprint) for key in meter_keys]
        # By meter, market and direction, at the start of `_interval`.
        self._registers_qwh = np.zeros((len(meter_keys), MARKET_COUNT, 2), np.int64)
        self._interval = genesis.first_interval

    def sign_readings(self, state, time_ms):
        """Return the readings of each interval boundary up to `time_ms` that has none yet."""
        entries = []
        while self._interval * INTERVAL_MS <= time_ms:
            if position := state.settlement.positions.get(self._interval - 1):
                power_w = self.measure_power(state.roster.topology, position.power_w.astype(np.int64))
                self._registers_qwh += np.stack((power_w, -power_w), -1).clip(0)
            registers_wh = self._registers_qwh.reshape(len(self._meters), -1) // QWH_PER_WH
            for meter, values_wh in zip(self._meters, registers_wh.tolist(), strict=True):
                entries.append(meter.sign_reading(self._interval * INTERVAL_MS, values_wh))
            self._interval += 1
        return entries

    def measure_power(self, topology, row_w):
        """Return the power by meter and market. The last grid connection balances the electricity."""
        row_w[topology.grid_sites[-1:], ELECTRICITY] -= row_w[:, ELECTRICITY].sum()
        flows_w = compute_feeder_flows(topology, row_w)
        return (
            flows_w
            if topology.shared_limit_site is None
            else np.delete(flows_w, topology.shared_limit_site, 0)
        )

"""Powers from registers whose rounding can be large: 1 kWh in 4 s is 900 kW."""

from typing import Final

import numpy as np

from gridquorum.market.metering.meter_table import CARD_RESOLUTIONS_WH, MAX_AGES_MS
from gridquorum.protocol.units import HOUR_MS, INTERVAL_MS, QWH_PER_WH, Int64Array

MIN_COARSE_ROUNDING_WH: Final = 100


def compute_coarse_rounding_wh(meter_table: Int64Array) -> Int64Array:
    """Return 0 for a fine meter, whose power is taken as measured."""
    rounding_wh: Int64Array = meter_table[:, CARD_RESOLUTIONS_WH:MAX_AGES_MS].reshape(-1, 2, 2).max(2)
    return rounding_wh * (rounding_wh >= MIN_COARSE_ROUNDING_WH)


def compute_mean_power_w(
    rounding_wh: Int64Array, energy_qwh: Int64Array, elapsed_ms: Int64Array
) -> Int64Array:
    """Return the mean power of the part of `energy_qwh` that is no rounding."""
    rounding_qwh = QWH_PER_WH * rounding_wh
    certain_qwh: Int64Array = energy_qwh - energy_qwh.clip(-rounding_qwh, rounding_qwh)
    return certain_qwh * INTERVAL_MS // elapsed_ms[:, None]


def select_power_w(
    rounding_wh: Int64Array, measured_w: Int64Array, lengths_ms: Int64Array, expected_w: Int64Array
) -> Int64Array:
    """Return `expected_w` where the rounding of a span of `lengths_ms` explains `measured_w`."""
    is_explained = np.abs(measured_w - expected_w) < rounding_wh * HOUR_MS // lengths_ms[:, None]
    return np.where(is_explained, expected_w, measured_w)

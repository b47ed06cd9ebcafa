"""What each meter's last span proves about its power, given the resolution and sample age on its card.

A register's step errs by up to its resolution, and the span's length by up to the age: 1 kWh in 4 s is
900 kW, and 1 s is a quarter of the power. A gateway has all samples of the span, so the bounds that it signs
(see `meter/power_bounds.py`) can narrow these. They cannot widen or leave them.
"""

from typing import Final, NamedTuple

import numpy as np

from gridquorum.market.core.arrays import Mask
from gridquorum.market.metering.meter_table import (
    CARD_RESOLUTIONS_WH,
    MAX_AGES_MS,
    POWER_BOUNDS_W,
    RATINGS_W,
)
from gridquorum.market.metering.readings import list_last_spans
from gridquorum.market.metering.usage import END_MS, START_MS, STEPS_WH, get_net_wh
from gridquorum.protocol.registers import REGISTER_COUNT
from gridquorum.protocol.units import HOUR_MS, INTERVAL_MS, MARKET_COUNT, MAX_POWER_W, QWH_PER_WH, Int64Array

# From either of these on, the power of a short span is no estimate at all.
MIN_COARSE_RESOLUTION_WH: Final = 10
MIN_COARSE_AGE_MS: Final = 4_000
# Keeps an energy times HOUR_MS within int64.
_MAX_STEP_WH: Final = 1 << 40


class MeterPowers(NamedTuple):
    """Net powers, by meter and market."""

    # The last span's mean, and the bounds of a power that was constant in it.
    measured_w: Int64Array
    lower_w: Int64Array
    upper_w: Int64Array
    # How far the registers' energy in an interval may be from the true one.
    energy_errors_qwh: Int64Array
    is_coarse: Mask

    def estimate_errors_w(self, expected_errors_w: Int64Array) -> Int64Array:
        """Return the estimate less `measured_w`. Only a coarse meter's uses `expected_errors_w`."""
        errors_w: Int64Array = (expected_errors_w * self.is_coarse).clip(
            self.lower_w - self.measured_w, self.upper_w - self.measured_w
        )
        return errors_w

    def remove_errors_qwh(self, energy_qwh: Int64Array) -> Int64Array:
        """Return the part of an interval's `energy_qwh` that is no error of a coarse meter."""
        errors_qwh = self.energy_errors_qwh * self.is_coarse
        return np.asarray(energy_qwh - energy_qwh.clip(-errors_qwh, errors_qwh))


def bound_powers(table: Int64Array, meters: Int64Array, rows_w: Int64Array | int = 0) -> MeterPowers:
    """`table` has the columns of `metering/meter_table.py`, and `rows_w` the meters' scheduled powers."""
    spans = list_last_spans(table, meters)
    resolutions_wh, ages_ms, signed_w = (
        table[meters, column : column + REGISTER_COUNT].reshape(-1, MARKET_COUNT, 2)
        for column in (CARD_RESOLUTIONS_WH, MAX_AGES_MS, POWER_BOUNDS_W)
    )
    resolutions_wh, ages_ms = resolutions_wh.max(2), ages_ms.max(2)
    steps_wh = spans[:, STEPS_WH].clip(-_MAX_STEP_WH, _MAX_STEP_WH)
    net_wh, lengths_ms = get_net_wh(steps_wh), (spans[:, [END_MS]] - spans[:, [START_MS]]).clip(1)
    # A conversion from another unit may round by a further Wh. A reading on a boundary is interpolated
    # between two rounded values, and rounded again.
    register_counts = 1 + steps_wh.reshape(-1, MARKET_COUNT, 2).all(2)
    is_interpolated = (spans[:, [START_MS, END_MS]] % INTERVAL_MS == 0).any(1, keepdims=True)
    errors_wh = np.where(is_interpolated, 2 * resolutions_wh, resolutions_wh + 1) * register_counts
    measured_w = net_wh * HOUR_MS // lengths_ms
    max_w = np.maximum(table[meters, RATINGS_W : RATINGS_W + MARKET_COUNT], np.abs(measured_w))
    lower_w = np.maximum(_compute_lower_w(net_wh - errors_wh, lengths_ms, ages_ms), -max_w)
    upper_w = np.minimum(-_compute_lower_w(-net_wh - errors_wh, lengths_ms, ages_ms), max_w)
    signed_lower_w, signed_upper_w = (
        np.maximum(signed_w[..., 0], lower_w),
        np.minimum(signed_w[..., 1], upper_w),
    )
    is_signed = (signed_lower_w <= signed_upper_w) & (spans[:, [END_MS]] > 0)
    lower_w, upper_w = np.where(is_signed, (signed_lower_w, signed_upper_w), (lower_w, upper_w))
    # A slow register shows no power between its updates.
    hidden_w = np.maximum(
        np.abs(measured_w.clip(lower_w, upper_w)), np.abs(np.clip(rows_w, lower_w, upper_w))
    )
    age_errors_qwh = hidden_w.clip(max=MAX_POWER_W) * ages_ms // INTERVAL_MS
    # A gateway can bound the power in a span shorter than the age only if its samples are newer than that.
    is_newer = is_signed & (lengths_ms <= ages_ms) & (-max_w < lower_w) & (upper_w < max_w)
    spread_qwh = (upper_w - lower_w).clip(max=MAX_POWER_W) * np.minimum(lengths_ms, ages_ms) // INTERVAL_MS
    age_errors_qwh = np.where(is_newer, np.minimum(spread_qwh, age_errors_qwh), age_errors_qwh)
    is_coarse = (resolutions_wh >= MIN_COARSE_RESOLUTION_WH) | (ages_ms >= MIN_COARSE_AGE_MS)
    energy_errors_qwh = 2 * QWH_PER_WH * resolutions_wh * register_counts + age_errors_qwh
    return MeterPowers(measured_w, lower_w, upper_w, energy_errors_qwh, is_coarse)


def _compute_lower_w(energy_wh: Int64Array, lengths_ms: Int64Array, ages_ms: Int64Array) -> Int64Array:
    lengths_ms = lengths_ms + np.where(energy_wh > 0, ages_ms, -ages_ms)
    return np.where(lengths_ms > 0, energy_wh * HOUR_MS // lengths_ms.clip(1), np.iinfo(np.int64).min + 1)

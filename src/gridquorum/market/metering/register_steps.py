"""Which steps a meter's card allows between two samples. Kernels call these functions."""

from typing import Final

from gridquorum.market.metering.meter_table import (
    CARD_RESOLUTIONS_WH,
    LENGTH_MS,
    LOAD_WH,
    MAX_AGES_MS,
    OFFSETS_WH,
    RATINGS_W,
    REGISTERS_WH,
    TIME_MS,
    locate_history,
)
from gridquorum.protocol.registers import (
    NARROW_REGISTER_MODULUS,
    ROUNDING_ALLOWANCE_WH,
    compute_step_wh,
    is_within_rating,
    limit_resolution_wh,
)
from gridquorum.protocol.units import HOUR_MS, Int64Array

# Whatever its card says. An interval's energy at any price then fits int64.
MAX_RATING_W: Final = 1 << 36
# Between two accepted readings: 27 hours at 20 GW. Times HOUR_MS, it fits int64.
MAX_STEP_WH: Final = 1 << 39


def get_rating_w(meter: Int64Array, register: int) -> int:
    rating_w: int = min(meter[RATINGS_W + register // 2], MAX_RATING_W)
    return rating_w


def get_resolution_wh(meter: Int64Array, register: int) -> int:
    return limit_resolution_wh(meter[CARD_RESOLUTIONS_WH + register], get_rating_w(meter, register))


def is_step_possible(meter: Int64Array, register: int, step_wh: int, elapsed_ms: int) -> bool:
    """Whether the rating, the resolution and the sample age allow `step_wh`."""
    energy_wh = step_wh - get_resolution_wh(meter, register) - ROUNDING_ALLOWANCE_WH
    span_ms = elapsed_ms + meter[MAX_AGES_MS + register]
    return 0 <= step_wh <= MAX_STEP_WH and is_within_rating(energy_wh, get_rating_w(meter, register), span_ms)


def measure_step_wh(meter: Int64Array, register: int, old_wh: int, new_wh: int, elapsed_ms: int) -> int:
    """Return the advance, which is negative for a fall."""
    step_wh = compute_step_wh(old_wh, new_wh, max(meter[RATINGS_W], meter[RATINGS_W + 1]), elapsed_ms)
    if new_wh >= old_wh or step_wh < 0:
        return step_wh
    # After hours, the rating allows any fall to be an overflow, so a long one must also fit the last power.
    history = meter[locate_history(register) :]
    last_w = history[LOAD_WH] * HOUR_MS // max(history[LENGTH_MS], 1)
    is_overflow = step_wh < NARROW_REGISTER_MODULUS // 2 or is_within_rating(step_wh // 2, last_w, elapsed_ms)
    return step_wh if new_wh and is_overflow else new_wh - old_wh


def measure_raw_step_wh(meter: Int64Array, register: int, earlier: Int64Array, later: Int64Array) -> int:
    column, elapsed_ms = REGISTERS_WH + register, later[TIME_MS] - earlier[TIME_MS]
    return measure_step_wh(meter, register, earlier[column], later[column], elapsed_ms)


def measure_net_step_wh(meter: Int64Array, register: int, earlier: Int64Array, later: Int64Array) -> int:
    """Return the advance of the register less its offset."""
    change_wh: int = later[OFFSETS_WH + register] - earlier[OFFSETS_WH + register]
    step_wh = measure_raw_step_wh(meter, register, earlier, later)
    # The gateway may have taken a large step for an overflow, or the reverse.
    return compute_step_wh(0, (step_wh - change_wh) % NARROW_REGISTER_MODULUS, 0, 0) if change_wh else step_wh

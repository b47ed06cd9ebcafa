"""The arithmetic of a meter's cumulative Wh registers, which may be 32 bits wide or wider."""

from collections.abc import Sequence
from typing import Final

from gridquorum.protocol.encoding import Counter
from gridquorum.protocol.units import HOUR_MS, MARKET_COUNT, MARKETS, MINUTE_MS

# Electricity drawn, electricity supplied, heat drawn, heat supplied.
Registers = tuple[Counter, Counter, Counter, Counter]

REGISTER_COUNT: Final = 2 * MARKET_COUNT
REGISTER_NAMES: Final = tuple(f"{market}_{flow}_wh" for market in MARKETS for flow in ("drawn", "supplied"))
REGISTER_MODULUS: Final = 1 << 60
# A 20 GW connection would pass this in 13 minutes, so its meter needs wider registers.
NARROW_REGISTER_MODULUS: Final = 1 << 32
# Modbus devices send it while they have no value.
NOT_AVAILABLE_WH: Final = NARROW_REGISTER_MODULUS - 1
# Above any connection of release 0.1.0, whose gateways signed every register modulo 2^32.
MAX_NARROW_RATING_W: Final = 1 << 32
MAX_RESOLUTION_WH: Final = 1_000_000
DEFAULT_SAMPLE_AGE_MS: Final = 1_000
MAX_SAMPLE_AGE_MS: Final = HOUR_MS
# A register that is wrong for longer has been rolled back or reset.
MAX_GLITCH_MS: Final = 90 * MINUTE_MS
# What rounding to whole Wh can add to a step.
ROUNDING_ALLOWANCE_WH: Final = 2
_HALF: Final = NARROW_REGISTER_MODULUS // 2


def compute_steps_wh(
    earlier_wh: Sequence[int], later_wh: Sequence[int], rating_w: int = 0, elapsed_ms: int = 0
) -> list[int]:
    return [compute_step_wh(*pair, rating_w, elapsed_ms) for pair in zip(earlier_wh, later_wh, strict=True)]


def compute_step_wh(old_wh: int, new_wh: int, rating_w: int, elapsed_ms: int) -> int:
    """Return a register's advance, which is negative if it fell.

    A value below NARROW_REGISTER_MODULUS may be that of a 32-bit register, so it advances modulo 2^32, and
    over half of that is a fall, unless `rating_w` delivers it in `elapsed_ms`. Under a `rating_w` above
    MAX_NARROW_RATING_W, any increase counts whole.
    """
    change_wh = new_wh - old_wh
    if old_wh >= NARROW_REGISTER_MODULUS or (
        change_wh >= 0
        and (rating_w > MAX_NARROW_RATING_W or is_within_rating(change_wh, rating_w, elapsed_ms))
    ):
        return change_wh
    step_wh = change_wh % NARROW_REGISTER_MODULUS
    if step_wh < _HALF or is_within_rating(step_wh, rating_w, elapsed_ms):
        return step_wh
    return step_wh - NARROW_REGISTER_MODULUS


def is_within_rating(energy_wh: int, rating_w: int, elapsed_ms: int) -> bool:
    # The product of `rating_w` and `elapsed_ms` may exceed int64.
    if energy_wh <= 0:
        return True
    return energy_wh < 1 << 41 and rating_w > 0 and elapsed_ms > (energy_wh * HOUR_MS - 1) // rating_w


def limit_resolution_wh(resolution_wh: int, rating_w: int) -> int:
    """Return at most the coarsest resolution that is believed: one hour at `rating_w`."""
    return min(resolution_wh, rating_w, MAX_RESOLUTION_WH)

"""The arithmetic of a meter's cumulative Wh registers, which may be 32 bits wide or wider."""

from collections.abc import Sequence
from typing import Final

REGISTER_MODULUS: Final = 1 << 60
# A 20 GW connection would pass this in 13 minutes, so its meter needs wider registers.
NARROW_REGISTER_MODULUS: Final = 1 << 32
# Above any connection of release 0.1.0, whose gateways signed every register modulo 2^32.
MAX_NARROW_RATING_W: Final = 1 << 32
_HALF: Final = NARROW_REGISTER_MODULUS // 2


def compute_steps_wh(earlier_wh: Sequence[int], later_wh: Sequence[int], rating_w: int = 0) -> list[int]:
    return [compute_step_wh(*pair, rating_w) for pair in zip(earlier_wh, later_wh, strict=True)]


def compute_step_wh(old_wh: int, new_wh: int, rating_w: int) -> int:
    """Return a register's advance, which is negative if it fell.

    A value below NARROW_REGISTER_MODULUS may be that of a 32-bit register, so it advances modulo 2^32, and
    over half of that is a fall. But under a `rating_w` above MAX_NARROW_RATING_W, any increase counts whole.
    """
    if old_wh >= NARROW_REGISTER_MODULUS or (rating_w > MAX_NARROW_RATING_W and new_wh >= old_wh):
        return new_wh - old_wh
    return (new_wh - old_wh + _HALF) % NARROW_REGISTER_MODULUS - _HALF

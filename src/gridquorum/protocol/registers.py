"""The arithmetic of a meter's cumulative Wh registers, which may be 32 bits wide or wider."""

from collections.abc import Sequence
from typing import Final

REGISTER_MODULUS: Final = 1 << 60
# A 20 GW connection would pass this in 13 minutes, so its meter needs wider registers.
NARROW_REGISTER_MODULUS: Final = 1 << 32
_HALF: Final = NARROW_REGISTER_MODULUS // 2


def compute_steps_wh(earlier_wh: Sequence[int], later_wh: Sequence[int]) -> list[int]:
    """Return each register's advance, which is negative if it fell.

    A value below NARROW_REGISTER_MODULUS may be that of a 32-bit register, so it advances modulo 2^32.
    However long the silence, over half of that is a fall and not a wrap.
    """
    return [
        new_wh - old_wh
        if old_wh >= NARROW_REGISTER_MODULUS
        else (new_wh - old_wh + _HALF) % NARROW_REGISTER_MODULUS - _HALF
        for old_wh, new_wh in zip(earlier_wh, later_wh, strict=True)
    ]

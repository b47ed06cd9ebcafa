"""What a trigger asks of a solve."""

from msgspec import Struct

from gridquorum.market.core.arithmetic import PPM, ZERO_PAIR
from gridquorum.market.core.arrays import Mask
from gridquorum.protocol.outcome import SolveFailure, Trigger
from gridquorum.protocol.units import Int64Array


class CorrectionTask(Struct, frozen=True):
    # By limit and direction.
    is_threatened: Mask
    # Of the deviations and the excesses, the share to correct.
    share_ppm: int = PPM
    is_single_interval: bool = False
    # By market: the sum of the outlooks (see `balancing/drift_trigger.py`) that the correction trades.
    traded_qwh: tuple[int, ...] = ZERO_PAIR
    # What the current interval lacked before `share_ppm` was first reduced.
    shortage: SolveFailure | None = None


class SolveTask(Struct, frozen=True):
    trigger: Trigger
    first_interval: int
    # The sites' vectors are to sum to it.
    shift_w: Int64Array
    # If the first interval is the current one.
    correction: CorrectionTask | None = None

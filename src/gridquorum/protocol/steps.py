"""A step is 0 or a power of two, so its bit length identifies it: one byte, and a shift for a division."""

from typing import Annotated, Final

import numpy as np
from msgspec import Meta
from numpy.typing import NDArray

from gridquorum.protocol.units import HORIZON, MARKET_COUNT, VECTOR_SHAPE, Int64Array

MAX_STEP_BITS: Final = 36
_POWERS_OF_TWO: Final = 1 << np.arange(MAX_STEP_BITS, dtype=np.int64)

StepBits = NDArray[np.uint8]
StepVector = Annotated[bytes, Meta(min_length=MARKET_COUNT * HORIZON, max_length=MARKET_COUNT * HORIZON)]


def compute_step_bits(step_w: Int64Array) -> StepBits:
    """Rounds `step_w` down to a power of two."""
    return np.searchsorted(_POWERS_OF_TWO, step_w, "right").astype(np.uint8)


def expand_steps(step_bits: StepBits) -> Int64Array:
    """Kernels call this for single values."""
    step_w: Int64Array = 1 << np.int64(step_bits) >> 1  # type: ignore[assignment]
    return step_w


_STEPS_BY_BYTE: Final = expand_steps(np.arange(256, dtype=np.uint8))


def decode_steps(data: bytes) -> Int64Array:
    return _STEPS_BY_BYTE.take(np.frombuffer(data, np.uint8)).reshape(VECTOR_SHAPE)

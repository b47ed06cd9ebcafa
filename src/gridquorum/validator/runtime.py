"""Process-wide settings that keep the allocator and the garbage collector out of a round."""

import gc
from typing import Final

# Just under the largest block for which glibc adapts its thresholds.
_PRIMING_BYTES: Final = 31 << 20
# Several rounds' worth of objects. Nearly all of them are freed by reference counting first.
_YOUNG_OBJECT_COUNT: Final = 20_000


def tune_runtime() -> None:
    """Call once start-up has created its long-lived objects."""
    # glibc returns freed memory to the kernel, so each of a round's arrays would be faulted in again.
    # Freeing one large mapped block makes it keep up to twice that size instead; see mallopt(3).
    bytes(_PRIMING_BYTES)
    gc.freeze()
    gc.set_threshold(_YOUNG_OBJECT_COUNT)

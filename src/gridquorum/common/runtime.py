"""Process-wide settings that keep the garbage collector out of a round."""

import gc
from typing import Final

# Several rounds' worth of objects. Nearly all of them are freed by reference counting first.
_YOUNG_OBJECT_COUNT: Final = 20_000


def tune_runtime() -> None:
    """Call once start-up has created its long-lived objects."""
    gc.freeze()
    gc.set_threshold(_YOUNG_OBJECT_COUNT)

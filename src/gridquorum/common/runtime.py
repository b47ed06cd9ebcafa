"""Process-wide settings of the garbage collector and of the kernel."""

import ctypes
import gc
import signal
from typing import Final

# Several rounds' worth of objects. Nearly all of them are freed by reference counting first.
_YOUNG_OBJECT_COUNT: Final = 20_000
_PR_SET_PDEATHSIG: Final = 1


def tune_runtime() -> None:
    """Call once start-up has created its long-lived objects."""
    gc.freeze()
    gc.set_threshold(_YOUNG_OBJECT_COUNT)


def set_parent_death_signal() -> None:
    """Have the kernel kill this process when the thread that started it ends."""
    if ctypes.CDLL(None, use_errno=True).prctl(_PR_SET_PDEATHSIG, int(signal.SIGKILL), 0, 0, 0):
        raise OSError(ctypes.get_errno(), "prctl(PR_SET_PDEATHSIG) failed")

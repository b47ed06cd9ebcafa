"""The compiler's worker processes. Whichever process is killed, the others end too."""

import multiprocessing
import os
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from typing import Final

MAX_PROCESS_COUNT: Final = 4


def map_in_workers(function: Callable[[str], bytes], names: Sequence[str]) -> list[bytes]:
    """Raises BrokenProcessPool if a worker dies. `multiprocessing.Pool` would wait for its result."""
    context = multiprocessing.get_context("fork")
    with ProcessPoolExecutor(min(len(names), MAX_PROCESS_COUNT), context, _watch_parent) as pool:
        return list(pool.map(function, names))


def _watch_parent() -> None:
    """An orphan would keep the pipes open, for whose end the compiler's caller waits."""

    def exit_with_parent() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
            os._exit(1)

    threading.Thread(target=exit_with_parent, daemon=True).start()

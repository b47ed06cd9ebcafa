"""Process-wide settings of a simulation."""

import os


def count_cores() -> int:
    """Count the cores that this process may use, which `taskset` and containers restrict."""
    return len(os.sched_getaffinity(0))

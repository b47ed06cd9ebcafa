"""Process-wide settings of validators, agents and simulations."""

import os
import resource
from typing import Final

MAX_OPEN_FILE_COUNT: Final = 65_536


def prepare_environment() -> None:
    """Call before importing numpy. BLAS threads would compete with the other processes, and break fork."""
    for name in ("OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "MKL_NUM_THREADS"):
        os.environ[name] = "1"
    # Each site has f + 1 connections, which exceeds the usual soft limit of 1,024 on a host of 100 sites.
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if hard_limit == resource.RLIM_INFINITY or hard_limit > MAX_OPEN_FILE_COUNT:
        resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft_limit, MAX_OPEN_FILE_COUNT), hard_limit))
    else:
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def count_cores() -> int:
    """Count the cores that this process may use, which `taskset` and containers restrict."""
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1

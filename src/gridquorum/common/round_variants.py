"""Experimental variants of a round, for benchmarks only. See journal/round-latency.md."""

import os

ROUND_VARIANTS = os.environ.get("GRIDQUORUM_ROUND_VARIANTS", "").split(",")

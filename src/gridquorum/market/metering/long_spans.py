"""Divides among its intervals the energy of a span in which readings are missing.

An even spread would move the energy of a site that has followed its schedule to other prices. Each register
therefore first fills the intervals' estimates, in proportion. Only its excess over them is spread evenly.
"""

from typing import Final

import numpy as np

from gridquorum.market.core.arrays import Mask
from gridquorum.market.metering.usage import BOUNDARY_TOLERANCE_MS, END_MS, IS_OUTAGE, START_MS
from gridquorum.protocol.units import INTERVAL_MS, MINUTE_MS, Int64Array

# A span that reaches further beyond an interval could move energy to another price.
MAX_OVERHANG_MS: Final = 3 * MINUTE_MS
# A meter that signs once per interval has no longer span.
MAX_EVEN_SPAN_MS: Final = INTERVAL_MS + MAX_OVERHANG_MS
# A meter's service interpolates across a boundary in a span of up to this length.
MIN_OUTAGE_MS: Final = 2 * MINUTE_MS


def is_predecessor(last: Int64Array, span: Int64Array) -> bool:
    """`last` counts only within the interval in which `span` starts. `statement` may skip an earlier one."""
    return bool(
        span[START_MS] // INTERVAL_MS * INTERVAL_MS <= last[START_MS] < last[END_MS] == span[START_MS]
    )


def detect_outage(last: Int64Array, span: Int64Array) -> bool:
    if not is_predecessor(last, span):
        return False
    usual_ms = max(2 * (last[END_MS] - last[START_MS]), MIN_OUTAGE_MS) + BOUNDARY_TOLERANCE_MS
    return bool(span[END_MS] - span[START_MS] > usual_ms)


def find_long_spans(spans: Int64Array) -> Mask:
    """Return the spans that are longer than an interval, or have no reading near a boundary within them."""
    starts_ms, ends_ms = spans[:, START_MS], spans[:, END_MS]
    # A meter that always signs beside the boundaries would otherwise have only estimated bills.
    overhangs_ms = np.where(spans[:, IS_OUTAGE], BOUNDARY_TOLERANCE_MS, MAX_OVERHANG_MS)
    lacks_boundary = (starts_ms + overhangs_ms) // INTERVAL_MS < (ends_ms - overhangs_ms - 1) // INTERVAL_MS
    is_long: Mask = lacks_boundary | (ends_ms - starts_ms > MAX_EVEN_SPAN_MS)
    return is_long


def divide_steps(steps_wh: Int64Array, expected_wh: Int64Array, overlaps_ms: Int64Array) -> Int64Array:
    """Return by interval its part of `steps_wh`, which is by register. `expected_wh` is net, by market."""
    # Python integers, because a product of two energies can exceed int64.
    weights = np.stack((expected_wh, -expected_wh), 2).reshape(len(expected_wh), -1).clip(0).astype(object)
    weights, elapsed_ms = weights.cumsum(0), overlaps_ms.astype(object).cumsum()[:, None]
    # A negative step takes a spike back, also from a register without an estimate.
    filled_wh = np.minimum(steps_wh.astype(object), weights[-1]) * (weights[-1] > 0)
    totals_wh = weights * filled_wh // np.maximum(weights[-1], 1)
    totals_wh += (steps_wh - filled_wh) * elapsed_ms // max(elapsed_ms[-1, 0], 1)
    return np.asarray(np.diff(totals_wh, axis=0, prepend=0), np.int64)

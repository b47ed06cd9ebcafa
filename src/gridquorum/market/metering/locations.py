"""Which sites a feeder's gap points to. Sequences are by meter: the feeder's sites, then its check meter.

A *misfit* is the sum of the squared gap that an explanation leaves, so the check meter's is the whole gap.
A *shape excess* is the chi-squared of "only this meter is false", less that of the best meter.

An honest site can leave its schedule just when another meter begins to lie. A matching shortfall therefore
only makes a suspect, whose money is held without a flag. Naming also needs the shape, no rival, and evidence
that the check meter is true.
"""

from collections.abc import Iterable, Sequence
from typing import Final, NamedTuple

MIN_LOCATING_SAMPLE_COUNT: Final = 6
# A meter is ruled out by this shape excess, and can be named below the second.
SHAPE_MARGIN: Final = 36
CLOSE_SHAPE_MARGIN: Final = 12
# An explanation that leaves this many times less than the whole gap makes a suspect, or names a site.
SUSPECT_MARGIN: Final = 2
NAMING_MARGIN: Final = 8
# A small meter can have a gap's shape by chance. This allows a meter that reads a third.
MAX_GAP_PER_METERED: Final = 2


class Location(NamedTuple):
    """Positions among the feeder's sites."""

    named: int | None = None
    suspects: frozenset[int] = frozenset()
    # The site that would be named if the check meter were ruled out.
    candidate: int | None = None


def select_explaining(
    meters: Iterable[int], misfits: Sequence[int], margin: int = SUSPECT_MARGIN
) -> set[int]:
    return {meter for meter in meters if margin * misfits[meter] < misfits[-1]}


def find_sole_explanation(
    suspects: set[int], misfits: Sequence[int], shape_excesses: Sequence[int], gross_wh: Sequence[int]
) -> int | None:
    """A meter that has stopped has no shape."""
    if len(suspects) != 1:
        return None
    (site,) = suspects
    margin = NAMING_MARGIN if shape_excesses[-1] < SHAPE_MARGIN else NAMING_MARGIN // 2
    has_shape = shape_excesses[site] < CLOSE_SHAPE_MARGIN or not gross_wh[site]
    return site if has_shape and select_explaining(suspects, misfits, margin) else None

"""A stage of a solve as a site sees it, also with an optimizer of its own."""

import math
from dataclasses import dataclass
from typing import Literal

from gridquorum.protocol.units import FloatArray

StageName = Literal["keep", "relax", "wave", "firm"]


@dataclass(frozen=True, eq=False)
class Repair:
    """Arrays end in market and interval. Prices are in currency per kWh."""

    # Those of the relaxed stage.
    prices: FloatArray
    # For the site's draw, and then for its supply: the most that the others can balance, which may be
    # negative, and the price of passing that.
    limits_kw: FloatArray
    excess_prices: FloatArray


@dataclass(frozen=True, eq=False)
class Stage:
    """What to do with the on/off decisions. docs/commitment.md explains the kinds."""

    kind: StageName
    # Counts the stages that the site has seen in this solve, from 0. A repeated stage has its old number.
    number: int
    # The stage whose commitments this one starts from; None if it starts without any.
    previous_number: int | None
    # A "wave" commits the devices whose rounding distance is at least this.
    threshold_kw: float = math.inf
    # Only in a "firm" stage, if it is the site's turn to choose its patterns again.
    repair: Repair | None = None

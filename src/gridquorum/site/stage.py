"""A stage of a solve as a site sees it, also with an optimizer of its own."""

from dataclasses import dataclass
from typing import Literal

from gridquorum.protocol.units import FloatArray

StageName = Literal["keep", "relax", "wave", "firm"]


@dataclass(frozen=True, eq=False)
class Stage:
    """What to do with the on/off decisions. docs/commitment.md explains the kinds."""

    kind: StageName
    # Counts the stages that the site has seen in this solve, from 0. A repeated stage has its old number.
    number: int
    # The stage whose commitments this one starts from; None if it starts without any.
    previous_number: int | None
    # A "wave" commits the devices whose rounding distance is at least this.
    threshold_kw: float
    # By market and interval, in currency per kWh: add these to the cost of a pattern that draws more than
    # the relaxed plan, and of one that supplies more.
    shortage_prices: FloatArray
    surplus_prices: FloatArray

"""The unit in which a charge reaches the sites' bills."""

from typing import NamedTuple

from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.units import Int64Array


class Posting(NamedTuple):
    """One line of an interval's bills, for every site at once."""

    kind: LineKind
    # None if it concerns no single market.
    market: int | None
    # By site. A site pays a positive amount.
    amounts_micros: Int64Array

"""What settlement, which owns the traded positions, shows of them to the packages below it."""

from collections.abc import Mapping
from typing import Protocol

from gridquorum.market.core.tariffs import GridTerms
from gridquorum.protocol.units import Int64Array


class ScheduledInterval(Protocol):
    """What the plans in force say of one interval. Tuples are by market."""

    @property
    def power_w(self) -> Int64Array: ...
    def get_grid_terms(self, site: int) -> GridTerms | None: ...
    @property
    def shift_w(self) -> tuple[int, ...]: ...
    @property
    def draw_w(self) -> tuple[int, ...]: ...
    @property
    def unshifted_grid_w(self) -> int: ...
    @property
    def congested_grid_w(self) -> int: ...
    @property
    def price_caps(self) -> tuple[int, ...]: ...
    @property
    def shadow_prices(self) -> tuple[int, ...]: ...


# By interval: those that a plan has covered and that are not settled.
Positions = Mapping[int, ScheduledInterval]

"""A dishonest site runs the real agent, and an adversary replaces what that agent would send."""

from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from gridquorum.market.core.arrays import stack_bounds
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.encoding import decode_power_vector, encode_power_vector
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.outcome import OpenSolve, Request
from gridquorum.protocol.payloads import Bid
from gridquorum.protocol.steps import decode_steps
from gridquorum.protocol.units import MAX_POWER_W, VECTOR_SHAPE, Int64Array
from gridquorum.simulation.events import SiteAttack
from gridquorum.site.agent_core import AgentCore


class Outgoing(NamedTuple):
    entry: Entry
    delay_ms: int = 0


@dataclass(frozen=True)
class Round:
    """What the site knows of the open round, with the bid that its honest agent has signed."""

    header: Header
    solve: OpenSolve
    request: Request
    honest_entry: Entry
    honest_bid: Bid

    @property
    def honest_w(self) -> Int64Array:
        return decode_power_vector(self.honest_bid.power_w)

    def decode_inputs(self) -> tuple[Int64Array, Int64Array, Int64Array]:
        """Return the reference, the step and the prices."""
        reference_w = decode_power_vector(self.request.reference_w)
        return (
            reference_w,
            decode_steps(self.request.step_bits),
            self.request.decode_prices(self.header.outcome),
        )


class SiteAdversary:
    """The base class changes nothing."""

    def __init__(self, event: SiteAttack, core: AgentCore) -> None:
        self.event, self.core = event, core
        lower_w, upper_w = stack_bounds([core.genesis.sites[core.site].bounds])
        self.lower_w, self.upper_w = lower_w[0], upper_w[0]
        self._solve = 0

    def replace_entry(self, entry: Entry, header: Header | None, request: Request | None) -> list[Outgoing]:
        """Return what to send instead of `entry`. A bid comes with the header and request that it answers."""
        if not isinstance(bid := entry.payload, Bid):
            return self.replace_declaration(entry)
        if header is None or request is None or (solve := header.outcome.open_solve) is None:
            return []
        current = Round(header, solve, request, entry, bid)
        is_first, self._solve = solve.solve != self._solve, solve.solve
        return (self.begin_solve(current) if is_first else []) + self.replace_bid(current)

    def begin_solve(self, current: Round) -> list[Outgoing]:
        """Called before the first `replace_bid` of each solve."""
        return []

    def replace_bid(self, current: Round) -> list[Outgoing]:
        return [Outgoing(current.honest_entry)]

    def replace_declaration(self, entry: Entry) -> list[Outgoing]:
        return [Outgoing(entry)]

    def get_allowed_limits(self, current: Round) -> tuple[Int64Array, Int64Array]:
        """Return the lower and upper limits of the request, for an attack that avoids violations."""
        if current.request.limits is None:
            return self.lower_w, self.upper_w
        lower_w, upper_w = stack_bounds([current.request.limits.allowed])
        return lower_w[0], upper_w[0]

    def sign_vector(self, current: Round, power_w: NDArray[Any], has_notice: bool = True) -> list[Outgoing]:
        vector_w = (
            np.broadcast_to(power_w, VECTOR_SHAPE).clip(-MAX_POWER_W - 1, MAX_POWER_W + 1).astype(np.int64)
        )
        bid = Bid(
            self.core.site,
            current.solve.solve,
            current.solve.round,
            encode_power_vector(vector_w),
            has_notice,
            current.solve.view,
        )
        return [Outgoing(self.core.sign_payload(bid))]

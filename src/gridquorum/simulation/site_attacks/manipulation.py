"""Attacks on the prices that break no rule: each solve sees a convex cost, and withdrawals are paid for."""

from typing import Final

import numpy as np

from gridquorum.protocol.payloads import SolveRequest
from gridquorum.protocol.units import HORIZON, FloatArray
from gridquorum.simulation.site_attacks.base import Outgoing, Round, SiteAdversary

# A phantom bid is withdrawn when its interval comes this near, which is four intervals after its first trade.
PHANTOM_LEAD_INTERVAL_COUNT: Final = HORIZON - 4


class _Manipulator(SiteAdversary):
    def begin_solve(self, current: Round) -> list[Outgoing]:
        limits_w = np.concatenate(self.get_allowed_limits(current), -1)
        self._problem = self.core.planner.create_problem(
            current.solve.first_interval, trading_limits_w=limits_w
        )
        self._first_inputs = current.decode_inputs()
        return []


class FalseCost(_Manipulator):
    """Bids as if all of its costs were higher by `magnitude` times their true value."""

    def replace_bid(self, current: Round) -> list[Outgoing]:
        reference_w, step_w, prices = current.decode_inputs()
        factor = 1 + abs(self.event.magnitude)
        plan = self._problem.solve_step(
            reference_w, (step_w * factor).astype(np.int64), (prices / factor).astype(np.int64)
        )
        return self.sign_vector(current, plan.power_w.astype(np.int64))


class PhantomAhead(_Manipulator):
    """Bids `magnitude` times its supply limit in a plan's last intervals, where everyone else trades most."""

    is_demand = False

    def replace_bid(self, current: Round) -> list[Outgoing]:
        is_phantom = np.arange(HORIZON) >= PHANTOM_LEAD_INTERVAL_COUNT
        # With constant inputs in the phantom intervals, the other intervals still fit one convex cost.
        inputs = zip(self._first_inputs, current.decode_inputs(), strict=True)
        plan = self._problem.solve_step(*(np.where(is_phantom, first, latest) for first, latest in inputs))
        return self.sign_vector(current, np.where(is_phantom, self.compute_phantom_w(current), plan.power_w))

    def compute_phantom_w(self, current: Round) -> FloatArray:
        return np.asarray(self.event.magnitude * self.get_allowed_limits(current)[self.is_demand])


class Collude(PhantomAhead):
    """The event's first site sells honestly at the prices that the others raise with phantom demand."""

    is_demand = True

    def replace_bid(self, current: Round) -> list[Outgoing]:
        if self.core.planner.specification.id == self.event.sites[0]:
            return [Outgoing(current.honest_entry)]
        return super().replace_bid(current)


class FakeOutage(PhantomAhead):
    """Asks for a solve as in an outage, and withdraws `magnitude` of its supply in the last hour."""

    _has_requested = False

    def begin_solve(self, current: Round) -> list[Outgoing]:
        is_first, self._has_requested = not self._has_requested, True
        super().begin_solve(current)
        request = SolveRequest(self.core.site, self.core.take_sequence())
        return [Outgoing(self.core.sign_payload(request))] if is_first else []

    def compute_phantom_w(self, current: Round) -> FloatArray:
        return np.asarray((1 - self.event.magnitude) * self.get_allowed_limits(current)[0])

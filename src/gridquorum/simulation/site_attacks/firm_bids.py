"""Attacks that bid one vector at any price. That fits a convex cost, so only the meter can contradict it."""

from typing import Final

from gridquorum.simulation.site_attacks.base import Outgoing, Round, SiteAdversary

# Fewer rounds than a solve needs to converge after a site has joined.
JOIN_SPACING_ROUND_COUNT: Final = 3


class PhantomSupply(SiteAdversary):
    def replace_bid(self, current: Round) -> list[Outgoing]:
        return self.sign_vector(current, self.event.magnitude * self.lower_w)


class AlwaysMaximum(SiteAdversary):
    def replace_bid(self, current: Round) -> list[Outgoing]:
        return self.sign_vector(current, self.event.magnitude * self.upper_w)


class MissingNotice(SiteAdversary):
    def replace_bid(self, current: Round) -> list[Outgoing]:
        return self.sign_vector(current, self.event.magnitude * self.upper_w, has_notice=False)


class FalseShortage(SiteAdversary):
    """Signs exactly what a site would whose need has risen to `magnitude` times its allowed draw."""

    def replace_bid(self, current: Round) -> list[Outgoing]:
        return self.sign_vector(current, self.event.magnitude * self.get_allowed_limits(current)[1])


class PoisonWarmStart(SiteAdversary):
    """Alternates between its allowed extremes, so that each solve starts from the most misleading prices."""

    def replace_bid(self, current: Round) -> list[Outgoing]:
        limit_w = self.get_allowed_limits(current)[current.solve.first_interval % 2]
        return self.sign_vector(current, self.event.magnitude * limit_w)


class JoinInTurn(SiteAdversary):
    """The event's sites join one by one, the first of them last, which keeps a solve from converging."""

    def replace_bid(self, current: Round) -> list[Outgoing]:
        turn = self.event.sites[::-1].index(self.core.planner.specification.id)
        if current.solve.round <= JOIN_SPACING_ROUND_COUNT * turn:
            return []
        return self.sign_vector(current, self.event.magnitude * self.get_allowed_limits(current)[1])

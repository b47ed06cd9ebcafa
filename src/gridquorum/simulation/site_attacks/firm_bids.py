"""Attacks that bid one vector at any price. That fits a convex cost, so only the meter can contradict it."""

from gridquorum.simulation.site_attacks.base import Outgoing, Round, SiteAdversary


class PhantomSupply(SiteAdversary):
    def replace_bid(self, current: Round) -> list[Outgoing]:
        return self.sign_vector(current, self.event.magnitude * self.lower_w)


class AlwaysMaximum(SiteAdversary):
    bids_impossible_rows = True

    def replace_bid(self, current: Round) -> list[Outgoing]:
        return self.sign_vector(current, self.event.magnitude * self.upper_w)


class MissingNotice(SiteAdversary):
    bids_impossible_rows = True

    def replace_bid(self, current: Round) -> list[Outgoing]:
        return self.sign_vector(current, self.event.magnitude * self.upper_w, has_notice=False)


class PoisonWarmStart(SiteAdversary):
    """Alternates between its allowed extremes, so that each solve starts from the most misleading prices."""

    bids_impossible_rows = True

    def replace_bid(self, current: Round) -> list[Outgoing]:
        limit_w = self.get_allowed_limits(current)[current.solve.first_interval % 2]
        return self.sign_vector(current, self.event.magnitude * limit_w)

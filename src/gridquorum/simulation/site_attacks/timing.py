"""Attacks that send honest bids at the worst times."""

from typing import Final

from gridquorum.market.solve.site_tracker import MAX_LATE_ROUND_COUNT
from gridquorum.simulation.events import SiteAttack
from gridquorum.simulation.site_attacks.base import Outgoing, Round, SiteAdversary
from gridquorum.site.agent_core import AgentCore

DELAY_INCREMENT_MS: Final = 5
GRACE_USED_FRACTION: Final = 0.9


class JoinClosing(SiteAdversary):
    def replace_bid(self, current: Round) -> list[Outgoing]:
        return [Outgoing(current.honest_entry)] if current.solve.is_closing else []


class LeaveClosing(SiteAdversary):
    def replace_bid(self, current: Round) -> list[Outgoing]:
        return [] if current.solve.is_closing else [Outgoing(current.honest_entry)]


class PauseClosing(SiteAdversary):
    """During closing, answers just often enough to be waited for. The event's sites form two phases."""

    def replace_bid(self, current: Round) -> list[Outgoing]:
        position = self.event.sites.index(self.core.planner.specification.id)
        phase = position % 2 * MAX_LATE_ROUND_COUNT // 2
        is_due = current.solve.round % MAX_LATE_ROUND_COUNT == phase
        return [Outgoing(current.honest_entry)] if is_due or not current.solve.is_closing else []


class LastMoment(SiteAdversary):
    """Tracks the deadline: it raises its delay while its bids are in time, and lowers it otherwise."""

    def __init__(self, event: SiteAttack, core: AgentCore) -> None:
        super().__init__(event, core)
        self._delay_ms = 0

    def replace_bid(self, current: Round) -> list[Outgoing]:
        is_in_time = current.request.last_settled_round == current.solve.round - 1
        self._delay_ms = self._delay_ms + DELAY_INCREMENT_MS if is_in_time else self._delay_ms * 7 // 8
        return [Outgoing(current.honest_entry, self._delay_ms)]


class ForceGrace(SiteAdversary):
    """Is silent for most of each solve's grace period, and then answers, so that the next solve waits too."""

    def begin_solve(self, current: Round) -> list[Outgoing]:
        grace_ms = self.core.genesis.parameters.grace_ms
        self._silence_end_ms = current.header.context.time_ms + GRACE_USED_FRACTION * grace_ms
        return []

    def replace_bid(self, current: Round) -> list[Outgoing]:
        is_silent = current.header.context.time_ms < self._silence_end_ms
        return [] if is_silent else [Outgoing(current.honest_entry)]

"""Attacks whose entries the market rejects on sight."""

from collections import deque
from typing import Final

import numpy as np

from gridquorum.protocol.entries import Entry
from gridquorum.simulation.events import SiteAttack
from gridquorum.simulation.site_attacks.base import Outgoing, Round, SiteAdversary
from gridquorum.site.agent_core import AgentCore

REPLAYED_ENTRY_COUNT: Final = 3


class OutOfBounds(SiteAdversary):
    def replace_bid(self, current: Round) -> list[Outgoing]:
        excess_w = np.ceil(abs(self.event.magnitude) * (self.upper_w - self.lower_w))
        return self.sign_vector(
            current, self.upper_w + excess_w if self.event.magnitude >= 0 else self.lower_w - excess_w
        )


class Replay(SiteAdversary):
    """Signs one bid per solve, and then resends its latest ones in turn."""

    def __init__(self, event: SiteAttack, core: AgentCore) -> None:
        super().__init__(event, core)
        self._entries: deque[Entry] = deque(maxlen=REPLAYED_ENTRY_COUNT)

    def begin_solve(self, current: Round) -> list[Outgoing]:
        self._entries.append(current.honest_entry)
        return [Outgoing(current.honest_entry)]

    def replace_bid(self, current: Round) -> list[Outgoing]:
        return [Outgoing(self._entries[current.solve.round % len(self._entries)])]


class Equivocate(SiteAdversary):
    def replace_bid(self, current: Round) -> list[Outgoing]:
        honest_w = current.honest_w
        other_w = np.where(honest_w == self.upper_w, self.lower_w, self.upper_w)
        return [Outgoing(current.honest_entry), *self.sign_vector(current, other_w)]


class Oscillate(SiteAdversary):
    def replace_bid(self, current: Round) -> list[Outgoing]:
        swing_w = (-1) ** current.solve.round * self.event.magnitude * (self.upper_w - self.lower_w)
        return self.sign_vector(current, (current.honest_w + swing_w).clip(self.lower_w, self.upper_w))

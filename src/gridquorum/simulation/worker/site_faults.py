"""Faults that act on what a site's agent submits.

A `site_attack` on bids is a subclass of SiteFault in its own module, with an entry in ATTACK_BY_MODE.
"""

import asyncio
import random
from collections.abc import Callable
from typing import Final

from gridquorum.protocol.entries import Entry
from gridquorum.simulation.events import Event, SiteAttack, SiteSilent, SiteSlow
from gridquorum.site.agent_core import AgentCore

Forward = Callable[[Entry], None]


class SiteFault:
    def submit(self, entry: Entry, forward: Forward) -> None:
        """Call `forward`, now or later, with each entry to send in place of `entry`."""
        raise NotImplementedError


class Silence(SiteFault):
    def submit(self, entry: Entry, forward: Forward) -> None:
        pass


class Delay(SiteFault):
    def __init__(self, event: SiteSlow, generator: random.Random) -> None:
        self._event, self._generator = event, generator

    def submit(self, entry: Entry, forward: Forward) -> None:
        if self._generator.random() < self._event.probability:
            asyncio.get_running_loop().call_later(self._event.delay_ms / 1000, forward, entry)
        else:
            forward(entry)


# An attack gets the agent's core, whose `sign_payload` signs with the site's key.
ATTACK_BY_MODE: Final[dict[str, Callable[[SiteAttack, AgentCore, random.Random], SiteFault]]] = {}
# These act on the meter, which the launcher's physics simulates.
METER_ATTACK_MODES: Final = ("meter_scale", "meter_rollback", "meter_forge")


def create_site_fault(event: Event, core: AgentCore, generator: random.Random) -> SiteFault | None:
    match event:
        case SiteSilent():
            return Silence()
        case SiteSlow():
            return Delay(event, generator)
        case SiteAttack() if event.mode not in METER_ATTACK_MODES:
            return ATTACK_BY_MODE[event.mode](event, core, generator)
    return None

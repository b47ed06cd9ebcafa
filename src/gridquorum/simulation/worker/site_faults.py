"""Faults that act on what a site's agent submits."""

import asyncio
import random
from collections.abc import Callable

from gridquorum.client import SiteClient
from gridquorum.protocol.entries import Entry
from gridquorum.simulation.events import Event, SiteSilent, SiteSlow
from gridquorum.simulation.site_attacks import SiteAdversary, create_adversary
from gridquorum.site.agent import SiteAgent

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


class Attack(SiteFault):
    def __init__(self, adversary: SiteAdversary, client: SiteClient) -> None:
        self._adversary, self._client = adversary, client

    def submit(self, entry: Entry, forward: Forward) -> None:
        header, request = self._client.request or (None, None)
        for item in self._adversary.replace_entry(entry, header, request):
            if item.delay_ms:
                asyncio.get_running_loop().call_later(item.delay_ms / 1000, forward, item.entry)
            else:
                forward(item.entry)


def create_site_fault(event: Event, agent: SiteAgent, generator: random.Random) -> SiteFault | None:
    match event:
        case SiteSilent():
            return Silence()
        case SiteSlow():
            return Delay(event, generator)
    adversary = create_adversary(event, agent.core)
    return None if adversary is None else Attack(adversary, agent.client)

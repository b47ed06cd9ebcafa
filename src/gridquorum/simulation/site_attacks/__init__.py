"""The `site_attack` modes that change what a site signs. The others act on meters, in physics/district.py."""

from typing import Final

from gridquorum.simulation.events import AttackMode, Event, SiteAttack
from gridquorum.simulation.site_attacks import (
    adaptive,
    declarations,
    firm_bids,
    manipulation,
    shells,
    timing,
    violations,
)
from gridquorum.simulation.site_attacks.base import Outgoing, SiteAdversary
from gridquorum.site.agent_core import AgentCore

__all__ = ["ADVERSARY_BY_MODE", "Outgoing", "SiteAdversary", "create_adversary"]

ADVERSARY_BY_MODE: Final[dict[AttackMode, type[SiteAdversary]]] = {
    "out_of_bounds": violations.OutOfBounds,
    "replay": violations.Replay,
    "equivocate": violations.Equivocate,
    "oscillate": violations.Oscillate,
    "phantom_supply": firm_bids.PhantomSupply,
    "always_maximum": firm_bids.AlwaysMaximum,
    "missing_notice": firm_bids.MissingNotice,
    "poison_warm_start": firm_bids.PoisonWarmStart,
    "adaptive": adaptive.Adaptive,
    "join_closing": timing.JoinClosing,
    "leave_closing": timing.LeaveClosing,
    "last_moment": timing.LastMoment,
    "force_grace": timing.ForceGrace,
    "false_cost": manipulation.FalseCost,
    "phantom_ahead": manipulation.PhantomAhead,
    "collude": manipulation.Collude,
    "false_fallback": declarations.FalseFallback,
    "flip_bounds": declarations.FlipBounds,
    "request_flood": declarations.RequestFlood,
    "join_in_turn": firm_bids.JoinInTurn,
    "pause_closing": timing.PauseClosing,
    "shell_trade": shells.ShellTrade,
    "shell_ahead": shells.ShellAhead,
    "shell_hold": shells.ShellHold,
    "fake_outage": manipulation.FakeOutage,
    "false_shortage": firm_bids.FalseShortage,
}


def create_adversary(event: Event, core: AgentCore) -> SiteAdversary | None:
    if isinstance(event, SiteAttack) and event.mode in ADVERSARY_BY_MODE:
        return ADVERSARY_BY_MODE[event.mode](event, core)
    return None

"""Adds events to a generated scenario."""

from collections.abc import Sequence
from pathlib import Path
from typing import Final

import msgspec
import tomli_w

from gridquorum.simulation.events import Event, LoadStep
from gridquorum.simulation.scenario import SCENARIO_FILE_NAME, Scenario, load_scenario

# 2 MW at 400 sites.
LOAD_STEP_KW_PER_SITE: Final = 5.0
MIN_LOAD_STEP_KW: Final = 400.0
# The market caps the drift that it believes from one meter.
LOAD_STEP_SITE_COUNT: Final = 10


def add_events(directory: Path, events: Sequence[Event]) -> Scenario:
    """Append `events` to the scenario's file, so that a later check sees them, and load it."""
    with (directory / SCENARIO_FILE_NAME).open("a", encoding="utf-8") as file:
        for event in events:
            keys = {
                key: value for key, value in msgspec.to_builtins(event).items() if value not in (None, ())
            }
            file.write(f"\n[[events]]\n{tomli_w.dumps(keys)}")
    return load_scenario(directory)


def create_load_step(
    scenario: Scenario, at_minute: float, duration_minutes: float, sign: int = 1
) -> LoadStep:
    """Return an electric load step in proportion to the district, shared by its largest consumers."""
    consumers = [site for site in scenario.sites if site.feeder is not None]
    largest = sorted(consumers, key=lambda site: -site.electricity.max_draw_kw)[:LOAD_STEP_SITE_COUNT]
    total_kw = max(LOAD_STEP_KW_PER_SITE * len(scenario.sites), MIN_LOAD_STEP_KW)
    return LoadStep(
        at_minute=at_minute,
        duration_minutes=duration_minutes,
        sites=tuple(site.id for site in largest),
        market="electricity",
        delta_kw=sign * total_kw / len(largest),
    )

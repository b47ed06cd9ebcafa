"""The faults under which the re-solve is timed."""

import itertools
from typing import Literal

from gridquorum.protocol.errors import InputError
from gridquorum.simulation.events import SiteSilent, ValidatorFault, ValidatorFaultMode

AFFECTED_SITE_SPACING = 10
FAULT_ROUND = 3
# In leader order. A district with fewer than 31 validators takes the first f.
MIXED_MODES = (
    "delay",
    "crash",
    "withhold",
    "censor",
    "pause",
    "equivocate",
    "partition",
    "forge",
    "wipe",
    "rollback",
)
FAULT_HELP = (
    "A validator_fault mode: the leader and the next f - 1, from the second solve on. "
    "mix: one mode for each of them. crash-silent: crash, and a tenth of the sites are silent. "
    "kill-leader, kill-leaders: the leader, or the next f leaders, in every re-solve."
)
Faults = Literal["none", ValidatorFaultMode, "mix", "crash-silent", "kill-leader", "kill-leaders"]


def get_min_round_count(faults, is_repeated):
    """In a shorter solve a repeated fault would start at the end, and overlap that of the next solve."""
    return FAULT_ROUND if is_repeated or faults.startswith("kill-") else 0


def create_fault_events(scenario, solve_count, validator_count, faults, is_repeated, first_solve=2):
    """With `is_repeated`, the faults last from round FAULT_ROUND of each solve from `first_solve` on."""
    if faults == "none":
        return []
    max_faulty = (validator_count - 1) // 3
    if max_faulty == 0:
        raise InputError(f"--faults needs at least 4 validators, not {validator_count}")
    triggers = [{"at_minute": 0}]
    if get_min_round_count(faults, is_repeated):
        triggers = [
            {"at_solve": solve, "at_round": FAULT_ROUND, "duration_solves": 1}
            for solve in range(first_solve, solve_count + 1)
        ]
    if faults == "mix":
        groups = [(mode, 1) for mode in itertools.islice(itertools.cycle(MIXED_MODES), max_faulty)]
    else:
        mode = "crash" if faults.startswith(("crash-", "kill-")) else faults
        groups = [(mode, 1 if faults == "kill-leader" else max_faulty)]
    site_ids = tuple(site.id for site in scenario.sites[:-3][::AFFECTED_SITE_SPACING])
    events = [
        ValidatorFault(
            mode=mode,
            count=count,
            leader_offset=offset,
            sites=site_ids if mode == "censor" else (),
            **trigger,
        )
        for trigger in triggers
        for offset, (mode, count) in enumerate(groups)
    ]
    if faults == "crash-silent":
        events.append(SiteSilent(at_minute=0, sites=site_ids))
    return events

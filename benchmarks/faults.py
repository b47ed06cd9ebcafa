"""The faults under which the re-solve is timed."""

import itertools
import math
from typing import Literal

import numpy as np

from gridquorum.protocol.errors import InputError
from gridquorum.simulation.events import SiteAttack, SiteSilent, SiteSlow, ValidatorFault, ValidatorFaultMode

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
SITE_FAULT_HELP = (
    "mobile: a tenth of the sites are on 4G, and 5% of the agents are restarting at each trigger. "
    "slow-supplier: the largest supplier also takes 2 s to answer. "
    "rough: a tenth are on 4G, 1% are small and 2 to 6 s late, 3% are silent, and 2% lie. "
    "rough-responsive: the same without the silent sites. "
    "late-site: the smallest site is 0.5 to 6 s late."
)
SiteFaults = Literal["none", "mobile", "slow-supplier", "rough", "rough-responsive", "late-site"]
INTERVAL_MINUTES = 15
MOBILE_SHARE, MOBILE_ROUND_TRIP_MS = 0.1, (60, 300)
# With 1% loss each way, a request or its bid waits for a retransmission.
MOBILE_LOSS_PROBABILITY, RETRANSMISSION_MS = 0.02, 500
# A restart outlasts the delay from a trigger to its solve, and that solve's grace period.
RESTARTING_SHARE, RESTART_MINUTES = 0.05, 1 / 3
SLOW_SUPPLIER_MS = 2000
LATE_SHARE, LATE_DELAY_MS, SILENT_SHARE, LYING_SHARE = 0.01, (2000, 6000), 0.03, 0.02
LATE_SITE_DELAY_MS = (500, 6000)
# Late sites are drawn from this share of the consumers, by their connections.
SMALL_SHARE = 0.25
LYING_MODES = (
    "out_of_bounds",
    "replay",
    "equivocate",
    "oscillate",
    "adaptive",
    "false_cost",
    "always_maximum",
    "phantom_supply",
    "poison_warm_start",
    "leave_closing",
    "last_moment",
    "force_grace",
)


def get_min_round_count(faults, is_repeated):
    """In a shorter solve a repeated fault would start at the end, and overlap that of the next solve."""
    return FAULT_ROUND if is_repeated or faults.startswith("kill-") else 0


def create_fault_events(scenario, solve_count, validator_count, faults, is_repeated, first_solve=2):
    """With `is_repeated`, the faults last from round FAULT_ROUND of each solve from `first_solve` on."""
    if faults == "none":
        return []
    triggers = [{"at_minute": 0}]
    if get_min_round_count(faults, is_repeated):
        triggers = [
            {"at_solve": solve, "at_round": FAULT_ROUND, "duration_solves": 1}
            for solve in range(first_solve, solve_count + 1)
        ]
    return create_validator_faults(scenario, validator_count, faults, triggers)


def create_validator_faults(scenario, validator_count, faults, triggers):
    """Each of `triggers` has the keys that say when an event starts and ends."""
    max_faulty = (validator_count - 1) // 3
    if max_faulty == 0:
        raise InputError(f"--faults needs at least 4 validators, not {validator_count}")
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


def create_site_events(scenario, load_steps, site_faults, seed):
    """A restart begins at each roll and at each edge of `load_steps`, so that every trigger meets one."""
    if site_faults == "none":
        return []
    random, site_ids = np.random.default_rng(seed), [site.id for site in scenario.sites]
    # Without the hospital, the energy centre and the grid connection.
    consumers = sorted(
        scenario.sites[:-3], key=lambda site: sum(item.upper_w - item.lower_w for item in site.limits)
    )
    consumer_ids = [site.id for site in consumers]

    def draw_sites(share, candidates=site_ids):
        return tuple(random.choice(candidates, math.ceil(share * len(site_ids)), replace=False).tolist())

    def delay_sites(sites, range_ms):
        return [SiteSlow((site,), float(random.uniform(*range_ms)), at_minute=0) for site in sites]

    if site_faults == "late-site":
        return delay_sites(consumer_ids[:1], LATE_SITE_DELAY_MS)
    mobile_sites = draw_sites(MOBILE_SHARE)
    events = delay_sites(mobile_sites, MOBILE_ROUND_TRIP_MS)
    events.append(SiteSlow(mobile_sites, RETRANSMISSION_MS, MOBILE_LOSS_PROBABILITY, at_minute=0))
    if site_faults.startswith("rough"):

        def list_healthy_consumers():
            faulty_ids = {site for event in events for site in event.sites}
            return [site for site in consumer_ids if site not in faulty_ids]

        small_ids = list_healthy_consumers()[: math.ceil(SMALL_SHARE * len(consumer_ids))]
        events += delay_sites(draw_sites(LATE_SHARE, small_ids), LATE_DELAY_MS)
        events.append(SiteSilent(draw_sites(SILENT_SHARE, list_healthy_consumers()), at_minute=0))
        modes = itertools.cycle(random.permutation(LYING_MODES).tolist())
        liars = draw_sites(LYING_SHARE, list_healthy_consumers())
        events += [SiteAttack((site,), next(modes), at_minute=0) for site in liars]
        return [event for event in events if site_faults == "rough" or not isinstance(event, SiteSilent)]
    edges = [step.at_minute + offset for step in load_steps for offset in (0, step.duration_minutes)]
    events += [
        SiteSilent(draw_sites(RESTARTING_SHARE), at_minute=minute, duration_minutes=RESTART_MINUTES)
        for minute in (*edges, *range(0, math.ceil(max(edges)), INTERVAL_MINUTES))
    ]
    if site_faults == "slow-supplier":
        supplier = max(scenario.sites, key=lambda site: -sum(limits.lower_w for limits in site.limits))
        events.append(SiteSlow((supplier.id,), SLOW_SUPPLIER_MS, at_minute=0))
    return events

"""How long each trigger waits for its plans, and for whom each round waits."""

import math
from collections import defaultdict
from itertools import pairwise

import numpy as np

from benchmarks.faults import MOBILE_ROUND_TRIP_MS
from gridquorum import market
from gridquorum.simulation.events import SiteAttack, SiteSilent, SiteSlow

CERTIFICATION_TARGET_S = 30
# By how long a round waits for such a site, from the shortest.
SITE_CLASSES = ("punctual", "lying", "4G", "late", "silent")


def format_distribution(values, unit, precision=2):
    if not values:
        return "no samples"
    # Nearest rank, so that a percentile is a value that was measured.
    p50, p99 = np.percentile(values, (50, 99), method="inverted_cdf")
    figures = (f"{name} {value:.{precision}f}{unit}" for name, value in (("p50", p50), ("p99", p99)))
    return f"{', '.join(figures)}, max {max(values):.{precision}f}{unit} (n = {len(values)})"


def list_trigger_delays_s(solves):
    """Return for each roll and drift the time until a schedule and until a certified one, or infinity.

    `solves` are the SolveReports of one run. A retry belongs to the trigger of the solve that has failed.
    """
    delays_s = []
    for index, (previous, solve) in enumerate(pairwise(solves), 1):
        if solve.trigger not in ("roll", "drift") or (previous.failure and previous.trigger == solve.trigger):
            continue
        published = [item for item in solves[index:] if item.outcome == "published"]
        delays_s.append(
            [
                next((get_end_s(item) - 60 * solve.start_minute for item in items), math.inf)
                for items in (published, (item for item in published if item.is_certified))
            ]
        )
    return delays_s


def get_end_s(solve):
    return 60 * solve.start_minute + solve.duration_seconds


def print_trigger_delays(runs, minute_count=None):
    """`runs` has each run's SolveReports. Without `minute_count`, a run ends with its last solve."""
    re_solves = [solve for solves in runs for solve in solves[1:]]
    if not (delays_s := [item for solves in runs for item in list_trigger_delays_s(solves)]):
        return
    schedule_s, certified_s = zip(*delays_s, strict=True)
    published = [solve for solve in re_solves if solve.outcome == "published"]
    timely_count = sum(delay_s <= CERTIFICATION_TARGET_S for delay_s in certified_s)
    total_s = sum(max(60 * (minute_count or 0), get_end_s(solves[-1])) for solves in runs)
    solving_s = sum(solve.duration_seconds for solve in re_solves if solve.start_minute >= 0)
    print(
        f"Re-solves: {len(re_solves)}, of which {len(published)} were published and "
        f"{sum(solve.is_certified for solve in published)} certified; "
        f"solving for {solving_s / total_s:.1%} of the time"
    )
    print("Trigger to schedule:", format_distribution(schedule_s, " s"))
    print("Trigger to certified plan:", format_distribution(certified_s, " s"))
    print(
        f"Certified within {CERTIFICATION_TARGET_S} s: {timely_count} of {len(delays_s)} triggers "
        f"({timely_count / len(delays_s):.0%})"
    )


class RoundWaits:
    """Charges each round of the re-solves to the slowest class of site that it awaits."""

    def __init__(self, scenario):
        self.durations_ms = defaultdict(list)
        self._scenario, self._state = scenario, None
        self._indexes = {site.id: index for index, site in enumerate(scenario.sites)}

    def record_state(self, state):
        """Call it with the state after each block."""
        parent, self._state = self._state, state
        if parent is None or parent.schedule is None or (open_round := market.get_open_round(parent)) is None:
            return
        classes = self._classify_sites(parent.time_ms)[list(open_round.awaited_sites)]
        name = SITE_CLASSES[classes.max(initial=0)]
        # Punctual sites end the collection window early. Without them, it lasts for the slow ones.
        name += "" if not classes.any() else " alone" if classes.all() else " among punctual sites"
        self.durations_ms[name].append(state.time_ms - parent.time_ms)

    def _classify_sites(self, time_ms):
        classes = np.zeros(len(self._indexes), int)
        for event in self._scenario.events:
            if (name := _classify_event(event)) is None or event.at_minute is None:
                continue
            minute = (time_ms - self._scenario.convert_minute_to_ms(event.at_minute)) / 60_000
            if 0 <= minute < (event.duration_minutes or math.inf):
                sites = [self._indexes[site_id] for site_id in event.sites]
                classes[sites] = np.maximum(classes[sites], SITE_CLASSES.index(name))
        return classes


def _classify_event(event):
    if isinstance(event, SiteSlow):
        return "late" if event.probability == 1 and event.delay_ms > MOBILE_ROUND_TRIP_MS[1] else "4G"
    return {SiteSilent: "silent", SiteAttack: "lying"}.get(type(event))


def print_round_waits(runs):
    """`runs` has the `durations_ms` of each run's RoundWaits."""
    durations_ms = defaultdict(list)
    for name, values in (item for run in runs for item in run.items()):
        durations_ms[name] += values
    total_ms = sum(map(sum, durations_ms.values()))
    print(f"{'Slowest awaited site':30}{'rounds':>7}{'mean ms':>9}{'time':>6}")
    for name, values in sorted(durations_ms.items(), key=lambda item: -sum(item[1])):
        print(f"  {name:28}{len(values):7}{np.mean(values):9.0f}{sum(values) / total_ms:6.0%}")

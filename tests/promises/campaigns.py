"""Named sequences of faults. Each step hits one solve, and the district recovers before the next."""

from contextlib import closing
from dataclasses import dataclass, field
from typing import get_args

from gridquorum.simulation.events import AttackMode, SiteAttack, ValidatorFault
from gridquorum.simulation.generator import generate_scenario
from gridquorum.simulation.launcher.options import RunOptions
from gridquorum.simulation.launcher.run import run_simulation
from gridquorum.simulation.scenario import load_scenario
from gridquorum.simulation.scenario_events import add_events
from tests.promises.flooder import TRAFFIC
from tests.promises.floods import FloodingListener

PHASES = ("collect", "propose", "notarize", "finalize", "announce")
FAULT_ROUND = 3
# An event in a round that no solve reaches fires when the solve ends.
AFTER_LAST_ROUND = 1_000_000
# Every solve has this many rounds, so that most of them run under the fault.
DEFAULT_MIN_ROUND_COUNT = 20
CENSORED_SITE_COUNT = 5
# Beyond the 4 s after which the kernel closes a silent connection.
HALT_SECONDS = 6
RESTART_SECONDS = 1
MAX_VALIDATOR_MEMORY_MIB = 512
# With f = 2, each mix has its first two modes.
MIXES = (
    ("withhold", "delay", "forge"),
    ("censor", "pause", "delay"),
    ("delay", "wipe", "withhold", "crash"),
    ("forge", "rollback", "corrupt_tags", "wipe"),
    ("equivocate", "partition", "crash", "withhold", "pause"),
)
# A retry takes a solve number without ending a fault, and two mixes must not overlap.
MAX_RETRY_COUNT = 3
SITE_COUNT_PER_ATTACKER = 200
METER_GAIN = 0.75
# A day, and the two hours for which its final run waits.
FINAL_DAY_MINUTES = 26 * 60


@dataclass
class Plan:
    site_ids: list
    validator_count: int
    events: list = field(default_factory=list)
    solve_count: int = 0
    flood_kinds_by_solve: dict = field(default_factory=dict)

    @property
    def max_faulty(self):
        return (self.validator_count - 1) // 3

    @property
    def flooding_validators(self):
        """The last ones, since each pair's connection is opened by the higher index."""
        return tuple(range(self.validator_count - self.max_faulty, self.validator_count))

    def add_step(self, *modes, count=None, duration_solves=1, **keys):
        """The modes share `count` validators, by default f: the leader and its successors."""
        # A censor starts when the previous solve ends.
        self.solve_count = max(self.solve_count, "censor" in modes) + 1
        count, offset = count or self.max_faulty, 0
        for position, mode in enumerate(modes[:count]):
            share = len(range(position, count, len(modes)))
            self._add_fault(mode, duration_solves, {"count": share, "leader_offset": offset} | keys)
            offset += share

    def add_attack(self, mode, site_ids):
        """From the current step until the run ends."""
        magnitude = METER_GAIN if mode.endswith("meter_scale") else 1.0
        self.events.append(
            SiteAttack(tuple(site_ids), mode, magnitude, at_solve=self.solve_count, at_round=1)
        )

    def _add_fault(self, mode, duration_solves, keys):
        keys = {"at_solve": self.solve_count, "at_round": FAULT_ROUND} | keys
        if not keys.keys() & {"duration_seconds", "duration_minutes"}:
            # Lost disks return while the solve is running.
            keys |= (
                {"duration_seconds": RESTART_SECONDS}
                if mode in ("wipe", "rollback")
                else {"duration_solves": duration_solves}
            )
        if mode == "censor":
            # From before the first bid, which would otherwise get the sites into the schedule.
            keys |= {"at_solve": self.solve_count - 1, "at_round": AFTER_LAST_ROUND}
            keys |= {"sites": tuple(self.site_ids[1 : 1 + CENSORED_SITE_COUNT])}
        if mode == "corrupt_tags":
            # At the start each validator is the relay of at least one of these.
            keys |= {"sites": tuple(self.site_ids[: max(self.validator_count, len(self.site_ids) // 4)])}
        self.events.append(ValidatorFault(mode=mode, **keys))


def plan_phases(plan):
    """Each of the next f leaders fails at the same phase of the first round that it leads."""
    for mode in ("crash", "pause"):
        for phase in PHASES:
            plan.add_step(mode, phase=phase)


def plan_outages(plan):
    for mode in ("crash", "pause", "partition", "split", "wipe", "rollback"):
        plan.add_step(mode)


def plan_halts(plan):
    for count in (plan.max_faulty + 1, plan.validator_count // 2):
        plan.add_step("split", count=count, duration_seconds=HALT_SECONDS)
    plan.add_step("crash", count=plan.validator_count, duration_seconds=HALT_SECONDS)
    plan.add_step("partition", count=plan.max_faulty + 1, duration_minutes=180)
    plan.solve_count += 1  # The interrupted solve is retried under a new number.


def plan_final_day(plan):
    """A halt outlasts the first day. Then f validators miss its backlog, and f lose their disks."""
    plan.add_step("forge")
    plan.add_step("partition", count=plan.max_faulty + 1, duration_minutes=FINAL_DAY_MINUTES)
    plan.add_step("crash", duration_solves=2)
    plan.solve_count += 1
    plan.add_step("wipe")


def plan_lost_disks(plan):
    """More than f at once, up to one fewer than a quorum. No quorum is left to let them rejoin."""
    plan.add_step("wipe", count=plan.max_faulty + 1)
    plan.add_step("wipe", "rollback", count=plan.validator_count - plan.max_faulty - 1)


def plan_byzantine(plan):
    for mode in ("corrupt_tags", "delay", "censor", "withhold", "forge", "equivocate"):
        plan.add_step(mode)


def plan_mixed(plan):
    for modes in MIXES:
        plan.add_step(*modes)


def plan_lying(plan):
    """Each mix lasts two solves, and with it more sites start to lie, until every attack mode is in force."""
    attack_modes = get_args(AttackMode)
    group_size = max(len(plan.site_ids) // SITE_COUNT_PER_ATTACKER, 1)
    # From the energy centre downwards. The last site is the grid connection.
    site_ids = plan.site_ids[-2::-1]
    for position, modes in enumerate(MIXES):
        plan.add_step(*modes, duration_solves=2)
        for index in range(position, min(len(attack_modes), len(site_ids) // 2), len(MIXES)):
            plan.add_attack(attack_modes[index], site_ids[index * group_size :][:group_size])
        plan.solve_count += 1 + MAX_RETRY_COUNT


def plan_floods(plan):
    """After a solve without a flood. The flooder takes over f validators for good, so this comes last."""
    plan.solve_count += 1
    trigger = {"at_solve": plan.solve_count, "at_round": FAULT_ROUND}
    plan.events.append(ValidatorFault(mode="crash", validators=plan.flooding_validators, **trigger))
    for kind in TRAFFIC:
        plan.solve_count += 1
        plan.flood_kinds_by_solve[plan.solve_count] = kind


CAMPAIGNS = {
    "phases": plan_phases,
    "outages": plan_outages,
    "halts": plan_halts,
    "final_day": plan_final_day,
    "lost_disks": plan_lost_disks,
    "byzantine": plan_byzantine,
    "mixed": plan_mixed,
    "lying": plan_lying,
    "floods": plan_floods,
    "none": lambda plan: None,
}


def run_campaigns(names, directory, site_count, validator_count, solve_count=0, features=None, **options):
    """Run the campaigns in one district, and then one more solve. Return the report and its problems.

    `features` has further arguments of `generate_scenario`.
    """
    generate_scenario(directory / "scenario", site_count, **features or {})
    plan = Plan([site.id for site in load_scenario(directory / "scenario").sites], validator_count)
    for name in sorted(names, key=lambda name: (name == "floods", name == "lying")):
        if name in CAMPAIGNS:
            CAMPAIGNS[name](plan)
        else:
            plan.add_step(*name.split("+"))
    scenario = add_events(directory / "scenario", plan.events)
    defaults = {"min_round_count": DEFAULT_MIN_ROUND_COUNT, "forces_active_sets": True}
    options = defaults | {"awaits_recovery": bool(plan.events)} | options
    solve_count = max(solve_count, plan.solve_count + 1)
    run_options = RunOptions(directory, validator_count, solve_count, records_history=True, **options)
    with closing(FloodingListener(plan.flood_kinds_by_solve, plan.flooding_validators)) as listener:
        report = run_simulation(scenario, run_options, listener)
    return report, _list_run_problems(report, plan.events) + listener.list_problems()


def _list_run_problems(report, events):
    """What the launcher saw go wrong, and faults that did not happen, which would make the run prove less."""
    problems = [report.halt.message] if report.halt else []
    if not report.replicas_identical:
        problems.append(f"the replicas differ: {[item.error for item in report.validators if item.error]}")
    problems += [f"event {index} did not fire" for index, item in enumerate(report.events) if not item.fired]
    for event, item in zip(events, report.events, strict=True):
        if getattr(event, "phase", None) and not item.struck_validators:
            problems.append(f"no leader reached the phase {event.phase} for its {event.mode}")
    peak_mib = max((usage.peak_memory_bytes >> 20 for usage in report.validator_usage), default=0)
    print(f"the largest peak memory of a validator was {peak_mib} MiB")
    if peak_mib > MAX_VALIDATOR_MEMORY_MIB:
        problems.append(f"a validator used {peak_mib} MiB; the limit is {MAX_VALIDATOR_MEMORY_MIB}")
    for solve, successor in zip(report.solves, [*report.solves[1:], None], strict=True):
        is_retried = successor is not None and successor.start_minute - solve.start_minute < 1
        if solve.failure and solve.failure.cause in ("infeasible", "unconverged") and not is_retried:
            problems.append(f"solve {solve.solve} of a feasible district failed as {solve.failure.cause}")
    return problems

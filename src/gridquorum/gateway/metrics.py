"""Prometheus metrics: verified ones about the ledger, and each validator's claims about itself."""

from collections.abc import Iterator
from typing import Final

from prometheus_client import CollectorRegistry, Counter, Histogram
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from gridquorum.gateway.follower import Follower
from gridquorum.gateway.health import Condition
from gridquorum.gateway.timeline import SolveRecord
from gridquorum.health.ledger import LEDGER_CODES
from gridquorum.health.problems import Problem, ProblemCode
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.changes import Upgrade
from gridquorum.protocol.members import Members
from gridquorum.protocol.outcome import Outcome, Revision, Trigger
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, MARKETS
from gridquorum.validator.stages import Stage

DURATION_BUCKETS_S: Final = (0.5, 1, 2, 3, 5, 10, 15, 30, 60)
ROUND_BUCKETS: Final = (10, 20, 30, 50, 75, 100, 200, 400)
GATEWAY_CODES: Final = (
    *LEDGER_CODES,
    ProblemCode.NO_QUORUM,
    ProblemCode.KEY_REFUSED,
    ProblemCode.CERTIFICATE,
)
# By metric: its type, its field of a StatusReport, and its description.
_REPORT_METRICS: Final[dict[str, tuple[type[GaugeMetricFamily | CounterMetricFamily], str, str]]] = {
    "height": (GaugeMetricFamily, "height", "Its finalized height."),
    "view": (GaugeMetricFamily, "view", "Its current view."),
    "leader": (GaugeMetricFamily, "leader", "The index of its view's leader."),
    "is_voting": (GaugeMetricFamily, "is_voting", "Whether it votes."),
    "peers": (GaugeMetricFamily, "connected_peer_count", "The validators that it is connected to."),
    "disk_used_bytes": (GaugeMetricFamily, "disk_used_bytes", "Used on its data directory's file system."),
    "disk_free_bytes": (
        GaugeMetricFamily,
        "disk_free_bytes",
        "Free for its data or archive, whichever is less.",
    ),
    "rounds": (CounterMetricFamily, "round_count", "The rounds that it has finalized."),
    "sent_bytes": (CounterMetricFamily, "sent_bytes", "Sent to peers and clients."),
    "received_bytes": (CounterMetricFamily, "received_bytes", "Received from peers and clients."),
}


class Metrics(Collector):
    def __init__(self, follower: Follower) -> None:
        self._follower = follower
        self.registry = registry = CollectorRegistry()
        self._solves = Counter(
            "gridquorum_solves", "Ended solves.", ["trigger", "outcome"], registry=registry
        )
        self._durations = Histogram(
            "gridquorum_solve_duration_seconds",
            "By block time.",
            buckets=DURATION_BUCKETS_S,
            registry=registry,
        )
        self._rounds = Histogram(
            "gridquorum_solve_rounds", "Rounds per solve.", buckets=ROUND_BUCKETS, registry=registry
        )
        self._provisional_plans = Counter(
            "gridquorum_provisional_plans", "Published without a certificate.", registry=registry
        )
        self._revisions = Counter(
            "gridquorum_solve_revisions", "Solves that have revised their terms.", ["kind"], registry=registry
        )
        self._flags = Counter("gridquorum_flags", "Raised or amended flags.", ["rule"], registry=registry)
        self._rejections = Counter(
            "gridquorum_rejections", "Rejected entries.", ["reason"], registry=registry
        )
        # Prometheus sees no increase in a series whose first sample is already 1.
        for trigger in Trigger:
            for outcome in ("published", "retried", "failed"):
                self._solves.labels(trigger.name.lower(), outcome)
        for revision in Revision:
            self._revisions.labels(revision.name.lower())
        registry.register(self)
        follower.on_header = self._count_events

    def collect(self) -> Iterator[Metric]:
        yield from self._collect_ledger()
        yield from self._collect_validators()
        yield from self._collect_problems()

    def _count_events(self, header: Header, solve: SolveRecord | None) -> None:
        if solve and solve.end:
            self._solves.labels(solve.trigger.name.lower(), solve.outcome).inc()
            self._rounds.observe(solve.end.round_count)
            self._provisional_plans.inc(solve.is_certified is False)
            # A retry lists those of the solve that it retries again.
            for revision in () if solve.end.is_retried else solve.end.revisions:
                self._revisions.labels(revision.name.lower()).inc()
            if solve.duration_s is not None:
                self._durations.observe(solve.duration_s)
        for flag in header.outcome.flags:
            self._flags.labels(flag.rule).inc()
        for rejection in header.outcome.rejections:
            self._rejections.labels(rejection.reason.name.lower()).inc()

    def _collect_ledger(self) -> Iterator[Metric]:
        follower, timeline = self._follower, self._follower.timeline
        yield GaugeMetricFamily("gridquorum_height", "The latest verified height.", timeline.height)
        yield GaugeMetricFamily(
            "gridquorum_open_cases",
            "Flags that await a ruling, readings or a payment.",
            timeline.flags.open_case_count,
        )
        yield CounterMetricFamily(
            "gridquorum_gateway_reads", "Reads from the validators.", follower.throttle.read_count
        )
        if (count := follower.health.count_tolerable_failures()) is not None:
            yield GaugeMetricFamily(
                "gridquorum_tolerable_failures", "Voting validators minus the quorum.", count
            )
        if header := timeline.header:
            time_s, solve = header.context.time_ms / 1000, header.outcome.open_solve
            yield GaugeMetricFamily("gridquorum_block_timestamp_seconds", "The latest block's time.", time_s)
            yield GaugeMetricFamily(
                "gridquorum_open_round", "0 without a solve.", solve.round if solve else 0
            )
            account = GaugeMetricFamily(
                "gridquorum_balancing_account_kwh", "Drift and its parts.", labels=["market", "part"]
            )
            for market, drift in zip(MARKETS, header.outcome.drift, strict=False):
                for name, energy_kwh in drift.convert_to_kwh().items():
                    account.add_metric([market, name.removesuffix("_kwh")], energy_kwh)
            yield account
            yield from _collect_references(header.outcome, follower.members)
        if follower.documents and (schedule := follower.documents.schedule):
            end_s = (schedule.summary.first_interval + HORIZON) * INTERVAL_MS / 1000
            held_count = schedule.totals.held_site_count
            yield GaugeMetricFamily("gridquorum_schedule_end_timestamp_seconds", "When it runs out.", end_s)
            yield GaugeMetricFamily("gridquorum_held_sites", "In the schedule in force.", held_count)

    def _collect_problems(self) -> Iterator[Metric]:
        """The labels let an alert name the cause and the remedy."""
        health, labels = self._follower.health, ["problem", "cause", "remedy"]
        district = GaugeMetricFamily(
            "gridquorum_problem", "Whether the district or the gateway has it.", labels=labels
        )
        own = GaugeMetricFamily(
            "gridquorum_validator_problem", "Whether a validator reports it.", labels=["validator", *labels]
        )
        district_codes = {problem.code for problem in health.list_problems()}
        for problem in map(Problem.from_code, ProblemCode):
            values = [problem.code, problem.cause, problem.remedy]
            if problem.code in GATEWAY_CODES:
                district.add_metric(values, problem.code in district_codes)
            for card, item in zip(self._follower.members.validators, health.validators, strict=True):
                if item.report and problem.code not in LEDGER_CODES:
                    own.add_metric([card.name, *values], problem.code in item.report.problem_codes)
        yield from (district, own)

    def _collect_validators(self) -> Iterator[Metric]:
        labels = ["validator"]
        cards = self._follower.members.validators
        named = [
            (card.name, item) for card, item in zip(cards, self._follower.health.validators, strict=True)
        ]
        reports = {name: item.report for name, item in named if item.report}
        up = GaugeMetricFamily("gridquorum_validator_up", "Whether it answers the gateway.", labels=labels)
        healthy = GaugeMetricFamily(
            "gridquorum_validator_healthy", "Whether it votes and lacks no blocks.", labels=labels
        )
        for name, item in named:
            if item.condition is not Condition.UNKNOWN:
                up.add_metric([name], item.report is not None)
                healthy.add_metric([name], item.condition is Condition.HEALTHY)
        yield from (up, healthy)
        for suffix, (family_type, field, description) in _REPORT_METRICS.items():
            family = family_type(f"gridquorum_validator_{suffix}", description, labels=labels)
            for name, report in reports.items():
                family.add_metric([name], getattr(report, field))
            yield family
        stages = CounterMetricFamily(
            "gridquorum_validator_stage_seconds", "Its rounds' time by stage.", labels=[*labels, "stage"]
        )
        for name, report in reports.items():
            # Only the known stages, so that a faulty validator cannot create series.
            for stage in Stage:
                stages.add_metric([name, stage], report.stage_totals_ms.get(stage, 0) / 1000)
        yield stages


def _collect_references(outcome: Outcome, members: Members) -> Iterator[Metric]:
    if outcome.schedule and outcome.schedule.is_certified is not None:
        description = "Whether the plan in force is certified, and not provisional."
        yield GaugeMetricFamily("gridquorum_schedule_certified", description, outcome.schedule.is_certified)
    # Before the first final run, the bills of earlier releases are the final ones.
    upgrade_intervals = (
        item.time_ms // INTERVAL_MS for item in members.changes if isinstance(item.change, Upgrade)
    )
    first_interval = max(upgrade_intervals, default=members.genesis.first_interval)
    billed_end = outcome.bills.interval + 1 if outcome.bills else first_interval
    final_end = outcome.final_day.end_interval if outcome.final_day else min(first_interval, billed_end)
    for name, interval, description in (
        ("bills", billed_end, "The end of the last billed interval."),
        ("final_bills", final_end, "Where the provisional bills begin."),
    ):
        yield GaugeMetricFamily(
            f"gridquorum_{name}_end_timestamp_seconds", description, interval * INTERVAL_MS / 1000
        )

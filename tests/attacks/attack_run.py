"""Runs an attack on an in-process district, and records its solves, flags and money."""

from dataclasses import dataclass, replace

import numpy as np
from msgspec import structs

from gridquorum import market
from gridquorum.market.credit.cases import list_flags
from gridquorum.market.credit.ranges import clip_to_range
from gridquorum.protocol.bills import MICROS_PER_CURRENCY
from gridquorum.protocol.cases import Ruling, Verdict
from gridquorum.protocol.encoding import encode_vector32
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.entry_table import EntryTable
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payloads import Bid
from gridquorum.protocol.units import INTERVAL_MS, VECTOR_SHAPE
from gridquorum.simulation.events import SiteAttack
from gridquorum.simulation.in_process import InProcessDistrict
from tests.attacks.payments import compute_delivered_w, compute_payments
from tests.oracle.central import solve_central
from tests.oracle.model import PlanInputs
from tests.oracle.program import InfeasibleError

INTERVAL_MINUTES = 15
KWH_PER_W_INTERVAL = 0.25 / 1000
# After an attack, the rulings are billed and the positions are traded back.
RECOVERY_INTERVAL_COUNT = 2
# The first attacker's meter reads low while the others' are broken.
HIDDEN_THEFT = "hidden_theft"
VECTOR_REASONS = (
    Reason.OUT_OF_BOUNDS,
    Reason.BEYOND_LIMIT,
    Reason.MISSING_NOTICE,
    Reason.NON_CONVEX,
    Reason.CLOSING,
)
MAGNITUDE_BY_MODE = {"meter_scale": 0.75, "check_meter_scale": 0.75, "false_cost": 0.2, "join_in_turn": 0.5}


@dataclass
class SolveRecord:
    """A solve together with its retries."""

    first_interval: int = 0
    round_count: int = 0
    retry_count: int = 0
    duration_ms: int = 0
    failure: object = None
    # The oracle's inputs for a failed solve, with each attacker's last vector within its metered range.
    contained_inputs: PlanInputs | None = None


class ObservedDistrict(InProcessDistrict):
    def __init__(self, scenario, reading_period_ms=INTERVAL_MS):
        super().__init__(scenario, reading_period_ms=reading_period_ms, on_block=self._observe_block)
        self.scenario, self.attackers = scenario, []
        self.solves, self.timed_flags, self.true_power_w = [], [], {}
        # The rounds with rejected entries, and those of them whose prices depend on the rejected values.
        self.rejecting_round_count = self.tainted_round_count = 0
        self._parent_state, self._record = self.state, SolveRecord()

    @property
    def minute(self):
        return (self.time_ms - self.scenario.start_interval * INTERVAL_MS) / 60_000

    def run_attack(self, mode, attackers, interval_count, start_minute=None, magnitude=None):
        """A `mode` of None plays the same time honestly. Afterwards an inspection closes each case."""
        self.attackers, self.solves = list(attackers), []
        start_minute = self.minute if start_minute is None else start_minute
        duration_minutes = interval_count * INTERVAL_MINUTES
        site_ids = tuple(self.scenario.sites[site].id for site in attackers)
        if mode == HIDDEN_THEFT:
            self.add_event(SiteAttack(site_ids[1:], "meter_rollback", at_minute=start_minute - 1))
            mode, site_ids = "meter_scale", site_ids[:1]
        if mode is not None:
            magnitude = MAGNITUDE_BY_MODE.get(mode, 1.0) if magnitude is None else magnitude
            self.add_event(
                SiteAttack(
                    site_ids, mode, magnitude, at_minute=start_minute, duration_minutes=duration_minutes
                )
            )
        self.run_until(start_minute + duration_minutes + 1)
        self._rule_on_cases(mode == "check_meter_scale")
        self.run_until(start_minute + duration_minutes + RECOVERY_INTERVAL_COUNT * INTERVAL_MINUTES + 4)

    def is_feasible(self, record):
        try:
            solve_central(self.scenario, record.contained_inputs, self.scenario.balance_tolerance_kw)
        except InfeasibleError:
            return False
        return True

    def list_prices(self):
        """Return the last price of each settled or planned interval, per kWh."""
        prices = {summary.interval: summary.prices_micros_per_kwh for summary, _ in self.bills}
        prices |= {
            interval: item.prices_micros_per_kwh for interval, item in self.state.settlement.positions.items()
        }
        return {interval: np.array(pair) / MICROS_PER_CURRENCY for interval, pair in prices.items()}

    def compute_value(self, prices):
        """Return by site the value of its true and planned energy at `prices`.

        At the honest run's prices, a difference in this value less the payments bounds a site's real gain
        from above, since its honest plan is its best answer to them.
        """
        powers_w = {summary.interval: self.true_power_w[summary.interval] for summary, _ in self.bills}
        topology, positions = self.state.roster.topology, self.state.settlement.positions
        powers_w |= {interval: compute_delivered_w(topology, item) for interval, item in positions.items()}
        return KWH_PER_W_INTERVAL * sum(
            power_w @ prices[interval] for interval, power_w in powers_w.items() if interval in prices
        )

    def compute_wealth(self, prices):
        return self.compute_value(prices) - compute_payments(self.state)

    def _rule_on_cases(self, is_check_meter_false):
        """The rulings carry no penalty, so the money shows what the automatic rules achieve."""
        feeders = list(
            map(self.state.roster.topology.get_meter_feeder, range(len(self.district.genesis.sites)))
        )
        for flag in list_flags(self.state.credit.cases):
            culprits = [
                site for site in self.attackers if site == flag.site or flag.feeder in (None, feeders[site])
            ]
            if culprits:
                verdict = Verdict.CHECK_METER_FALSE if is_check_meter_false else Verdict.SITE_LIABLE
                ruling = Ruling(1, flag.case, verdict, flag.site if flag.site in culprits else culprits[0])
            else:
                ruling = Ruling(1, flag.case, Verdict.DISMISSED)
            for keys in self.district.keys.validators:
                self.submit(sign_entry(ruling, keys.owner, self.district.genesis.fingerprint))

    def _observe_block(self, block, transition):
        parent, self._parent_state, outcome = self._parent_state, transition.state, transition.outcome
        self.timed_flags += [(self.minute, flag) for flag in outcome.flags]
        if transition.state.solve is None and self.minute >= 0:
            self.true_power_w[self.time_ms // INTERVAL_MS] = self.physics.compute_power_w()[
                : len(self.agents)
            ]
        if parent.solve is not None and outcome.rejections:
            self._compare_without_rejections(parent, block, transition)
        if (end := outcome.solve_end) is None:
            return
        record = self._record
        record.first_interval = parent.solve.task.first_interval
        record.round_count += end.round_count
        if end.is_retried:
            record.retry_count += 1
            return
        start_ms = parent.solve.task.budget.deadline_ms - parent.roster.parameters.solve_timeout_ms
        record.duration_ms, record.failure = block.time_ms - start_ms, end.failure
        if end.failure is not None:
            record.contained_inputs = self._describe_contained_inputs(parent.solve)
        self.solves.append(record)
        self._record = SolveRecord()

    def _compare_without_rejections(self, parent, block, transition):
        solve = transition.state.solve
        # Containing a site changes the prices through its held vector, whatever the rejected values were.
        if (
            solve is None
            or transition.outcome.solve_end
            or (solve.bids.is_contained != parent.solve.bids.is_contained).any()
        ):
            return
        reasons = {rejection.entry_index: rejection.reason for rejection in transition.outcome.rejections}
        entries = [
            self._replace_vector(parent.solve, entry, reasons[index]) if index in reasons else entry
            for index, entry in enumerate(block.entries)
            if index not in reasons or (reasons[index] in VECTOR_REASONS and isinstance(entry.payload, Bid))
        ]
        outcome = market.execute_block(
            parent, replace(block, entries=EntryTable.from_entries(entries))
        ).outcome
        self.rejecting_round_count += 1
        self.tainted_round_count += outcome.prices != transition.outcome.prices

    def _replace_vector(self, solve, entry, reason):
        """Return a bid with other values. Without any bid, the solve would wait for its site.

        They are valid only if the original ones are, and were refused for coming too late.
        """
        power_w = np.full(VECTOR_SHAPE, -(1 << 31))
        if reason == Reason.CLOSING:
            power_w = solve.bids.held_w[entry.payload.site]
        bid = structs.replace(entry.payload, power_w=encode_vector32(power_w))
        return self.agents[bid.site].sign_payload(bid)

    def _describe_contained_inputs(self, solve):
        contained_w = clip_to_range(
            solve.include_all_rows().bids.answers.power_w, solve.bids.limits.metered_w
        )
        sites = self.scenario.sites
        return PlanInputs(
            solve.task.first_interval,
            states={
                site.id: agent.describe_states(solve.number)
                for site, agent in zip(sites, self.agents, strict=True)
            },
            held_kw={sites[site].id: contained_w[site] / 1000 for site in self.attackers},
        )

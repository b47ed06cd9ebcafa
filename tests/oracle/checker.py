"""Checks every schedule of a simulated run against its scenario and the central optimum."""

import contextlib
import functools
import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field, replace
from itertools import islice, pairwise

import numpy as np

from gridquorum.protocol.shared_limit import SHARED_LIMIT_ID
from gridquorum.simulation.account_unit import choose_account_unit
from gridquorum.simulation.report import is_sampled
from gridquorum.simulation.scenario import load_scenario
from gridquorum.simulation.site_attacks import ADVERSARY_BY_MODE
from tests.oracle.central import (
    add_limit_site,
    compute_overloads,
    solve_best_response,
    solve_central,
    sum_flows,
)
from tests.oracle.mixed_integer import Limits
from tests.oracle.model import DT, INTERVAL_COUNT, MARKETS, PlanInputs
from tests.oracle.plant_optimum import (
    fix_commitments,
    get_max_gap,
    list_attempts,
    list_planned_plant,
    refine_bound,
)
from tests.oracle.plant_rules import is_run_state_reached
from tests.oracle.program import InfeasibleError
from tests.oracle.run_files import (
    RunFileError,
    get_schedule_path,
    get_state_path,
    read_json,
    read_prices,
    read_schedule,
)
from tests.oracle.site_fit import MAX_DEVIATION_KW, STATE_TOLERANCES, fit_site, is_state_reachable

# These three only delay or withhold honest bids.
FALSE_BID_MODES = ADVERSARY_BY_MODE.keys() - {"force_grace", "last_moment", "leave_closing"}
MAX_COST_GAP = 0.001
# One program for more sites is too slow. Their cost is compared with the dual bound at the published prices,
# which is below the optimum, and is a sum over sites.
MAX_CENTRAL_SITE_COUNT = 2000
ROUNDING_KW = 0.0005 + 1e-9


@dataclass
class ScheduleResult:
    solve: int
    problems: list = field(default_factory=list)
    max_imbalance_kw: float = np.nan
    max_deviation_kw: float = np.nan
    cost: float = np.nan
    optimal_cost: float = np.nan
    absolute_cost: float = np.nan
    cost_gap: float = np.nan
    """(cost - optimal_cost) over the optimum's absolute cost terms; imbalance can make it negative."""
    plant_gap: float = np.nan
    """Likewise above a lower bound for any commitments. `cost_gap` is for the sites' own."""
    held_site_count: int = 0
    state_check_count: int = 0
    """The sites whose device state was compared with the previous schedule."""


@dataclass
class RunResult:
    schedules: list
    report_problems: list

    @property
    def problems(self):
        located = [f"solve {result.solve}: {text}" for result in self.schedules for text in result.problems]
        return self.report_problems + located


def check_run(
    scenario_directory, output_directory, job_count=1, max_cost_gap=None, on_result=None, uses_dual_bound=None
):
    """Check each published schedule that has files. `max_cost_gap` replaces MAX_COST_GAP."""
    report = read_json(output_directory / "report.json")
    if uses_dual_bound is None:
        uses_dual_bound = report["site_count"] > MAX_CENTRAL_SITE_COUNT
    shard_count = job_count if uses_dual_bound else 1
    checker = RunChecker(scenario_directory, output_directory, report, shard_count, uses_dual_bound)
    pairs = _list_sampled_pairs(report)
    tasks = [(*pair, shard) for pair in pairs for shard in range(shard_count)]
    results = []
    # A forked copy of a process with threads can deadlock.
    with ProcessPoolExecutor(job_count, mp_context=multiprocessing.get_context("spawn")) as pool:
        parts = (pool.map if job_count > 1 else map)(checker.check_shard, tasks)
        for _ in pairs:
            results.append(checker.judge_cost(list(islice(parts, shard_count)), max_cost_gap))
            if on_result:
                on_result(results[-1])
    problems = checker.check_report(report)
    if not results and any(solve["outcome"] == "published" for solve in report["solves"]):
        problems.append(
            "report.json: no schedule could be checked, since none has files with its predecessor"
        )
    return RunResult(results, problems)


def _list_sampled_pairs(report):
    """Return each published solve with its predecessor's number, if both have files."""
    published = [solve for solve in report["solves"] if solve["outcome"] == "published"]
    return [
        (solve, previous and previous["solve"])
        for previous, solve in pairwise([None, *published])
        if all(
            _has_files(report, item) and not item.get("is_interrupted") for item in (previous, solve) if item
        )
    ]


def _has_files(report, solve):
    return solve["outcome"] == "published" and is_sampled(solve["solve"], report.get("sample_spacing", 1))


def _add_limit_inputs(inputs, schedule, limit):
    """No agent records a shared limit's margin in a correction, so the schedule tells it."""
    inputs.states[SHARED_LIMIT_ID] = [{}]
    if inputs.correction:
        import_kw = -schedule.rows_kw[SHARED_LIMIT_ID][0, 0]
        margins_kw = (
            [0.0, limit.max_import_kw - import_kw]
            if import_kw > 0
            else [limit.max_export_kw + import_kw, 0.0]
        )
        inputs.correction["sites"][SHARED_LIMIT_ID] = {
            "uncontrolled_kw": [0.0, 0.0],
            "margins_kw": margins_kw,
        }


@functools.lru_cache(maxsize=1)
def _load_scenario_once(directory, modification_times):
    return add_limit_site(load_scenario(directory))


class RunChecker:
    """Holds only paths and numbers, so that sending it to a worker process is cheap."""

    def __init__(self, scenario_directory, output_directory, report, shard_count, uses_dual_bound):
        self._scenario_key = (
            scenario_directory,
            tuple(path.stat().st_mtime_ns for path in scenario_directory.glob("*")),
        )
        self._output_directory = output_directory
        self._validator_count = report["validator_count"]
        self._shard_count, self._uses_dual_bound = shard_count, uses_dual_bound

    @property
    def _scenario(self):
        return _load_scenario_once(*self._scenario_key)

    def check_report(self, report):
        problems = []
        site_count = len(self._scenario.sites) - (self._scenario.shared_limit is not None)
        if report["site_count"] != site_count:
            problems.append(f"report.json: site_count is {report['site_count']}, not {site_count}")
        if report["replicas_identical"] is not True:
            problems.append("report.json: the replicas are not identical")
        expected_paths = {
            get_schedule_path(self._output_directory, solve["solve"])
            for solve in report["solves"]
            if _has_files(report, solve)
        }
        for path in sorted(set(self._output_directory.glob("schedules/solve-*.csv")) - expected_paths):
            problems.append(f"report.json: no published solve matches {path.name}")
        return problems

    def check_shard(self, task):
        """Return the result for one share of the sites. The first has what concerns the whole district."""
        solve, previous_solve, shard = task
        result, sites = ScheduleResult(solve["solve"]), self._scenario.sites[shard :: self._shard_count]
        try:
            schedule, inputs = self._read_solve(solve["solve"])
            previous = self._read_solve(previous_solve) if previous_solve else None
            if previous:
                inputs.previous_kw = align_rows(previous[0], schedule.first_interval)
                for row_kw in (
                    inputs.previous_kw.values() if inputs.correction and not _is_amendment(inputs) else ()
                ):
                    row_kw[:, 0] = np.nan  # The grid follows the meters, at no rescheduling cost.
            result.held_site_count = len(inputs.held_kw)
            if shard == 0:
                self._check_balance(schedule, solve, result)
                self._check_feeders(schedule, result)
                self._check_margins(inputs, result)
            self._check_sites(sites, schedule, inputs, result)
            if not inputs.correction:
                self._check_states(sites, inputs, previous, result)
            if _is_amendment(inputs):
                self._check_amendment(sites, schedule, inputs, result)
            else:
                result.optimal_cost, result.absolute_cost = (
                    self._compute_dual_bound(sites, inputs, solve)
                    if self._uses_dual_bound
                    else self._compute_optimum(inputs)
                )
                if not (self._uses_dual_bound or inputs.correction or result.problems):
                    self._check_plant_cost(inputs, result)
        except (RunFileError, InfeasibleError) as error:
            result.problems.append(str(error))
        return result

    def _read_solve(self, solve):
        scenario = self._scenario
        schedule_path = get_schedule_path(self._output_directory, solve)
        schedule = read_schedule(schedule_path)
        if differing_ids := {site.id for site in scenario.sites} ^ schedule.rows_kw.keys():
            raise RunFileError(f"{schedule_path}: missing or unknown sites: {sorted(differing_ids)[:5]}")
        inputs = PlanInputs(schedule.first_interval, schedule.target_kw)
        inputs.account_unit_value = choose_account_unit(scenario).value
        state_path = get_state_path(self._output_directory, solve)
        if state_path.exists() or schedule.first_interval != scenario.start_interval:
            state = read_json(state_path)
            if state["first_interval"] != schedule.first_interval:
                raise RunFileError(f"{state_path}: first_interval differs from the schedule's")
            inputs.states, inputs.margins = state["sites"], state.get("margins", [])
            inputs.correction = state.get("correction")
            if scenario.shared_limit is not None:
                _add_limit_inputs(inputs, schedule, scenario.shared_limit)
            if inputs.correction:
                flows_kw = sum_flows(scenario, schedule.rows_kw)
                inputs.first_flows_kw = {feeder: flow_kw[:, 0] for feeder, flow_kw in flows_kw.items()}
            # A liar's bids need not follow from its devices, so the others optimize around its row.
            attacks = (event for event in scenario.events if getattr(event, "mode", None) in FALSE_BID_MODES)
            fixed_ids = {*state["held_sites"], *(site_id for event in attacks for site_id in event.sites)}
            inputs.held_kw = {site_id: schedule.rows_kw[site_id] for site_id in sorted(fixed_ids)}
            for site in scenario.sites:
                if site.id not in inputs.held_kw and len(inputs.states.get(site.id) or ()) != len(
                    site.devices
                ):
                    raise RunFileError(f"{state_path}: {site.id} does not have one state per device")
        commitments = {}
        for site, index, state in list_planned_plant(scenario, inputs):
            if len(text := state.get("commitment", "")) != INTERVAL_COUNT:
                raise RunFileError(f"{state_path}: {site.id}'s device {index + 1} has no `commitment`")
            commitments[site.id, index] = np.array(list(text)) == "1"
        return schedule, fix_commitments(scenario, inputs, commitments) if commitments else inputs

    def _check_plant_cost(self, inputs, result):
        scenario = self._scenario
        if not (keys := [(site.id, index) for site, index, _ in list_planned_plant(scenario, inputs)]):
            return
        has_outage = any(event.type_name == "device_outage" for event in scenario.events)
        max_gap = get_max_gap(len(scenario.sites), has_outage)
        attempts = [(None, max_gap), *list_attempts(Limits(), max_gap)]
        # Commitments that balance only within the tolerance may have no rival that balances exactly.
        with contextlib.suppress(InfeasibleError):
            free_inputs = fix_commitments(scenario, inputs, dict.fromkeys(keys))
            result.plant_gap = refine_bound(scenario, free_inputs, result.cost, attempts).compute_gap(
                result.cost
            )
        if result.plant_gap > max_gap:
            result.problems.append(
                f"the cost gap for any commitments is {result.plant_gap:.2%}; the limit is {max_gap:.1%}"
            )

    def _check_balance(self, schedule, solve, result):
        imbalance_kw = np.abs(sum(schedule.rows_kw.values()) - schedule.target_kw)
        result.max_imbalance_kw = float(imbalance_kw.max())
        if result.max_imbalance_kw > self._scenario.balance_tolerance_kw + ROUNDING_KW:
            market, index = np.unravel_index(imbalance_kw.argmax(), imbalance_kw.shape)
            result.problems.append(
                f"{MARKETS[market]} is out of balance by {result.max_imbalance_kw:.3f} kW in interval {index}"
            )
        if abs(solve["max_imbalance_kw"] - result.max_imbalance_kw) > 0.05 + ROUNDING_KW:
            result.problems.append(
                f"max_imbalance_kw is {result.max_imbalance_kw:.3f}; reported {solve['max_imbalance_kw']}"
            )

    def _check_feeders(self, schedule, result):
        overloads_kw = compute_overloads(self._scenario, schedule.first_interval, schedule.rows_kw)
        for feeder, overload_kw in overloads_kw.items():
            if overload_kw > ROUNDING_KW:
                result.problems.append(f"feeder {feeder} is overloaded by {overload_kw:.3f} kW")

    def _check_sites(self, sites, schedule, inputs, result):
        result.cost = result.max_deviation_kw = 0.0
        for site in sites:
            row_kw = schedule.rows_kw[site.id]
            for market, draw_kw, limits in zip(MARKETS, row_kw, (site.electricity, site.heat), strict=True):
                excess_kw = max(draw_kw.max() - limits.max_draw_kw, -draw_kw.min() - limits.max_supply_kw)
                if excess_kw > ROUNDING_KW:
                    result.problems.append(f"{site.id} exceeds its {market} connection by {excess_kw:.3f} kW")
            if site.id in inputs.held_kw or _is_amendment(inputs):
                continue
            try:
                fit = fit_site(site, self._scenario.forecast, inputs, row_kw)
            except InfeasibleError as error:
                raise InfeasibleError(f"{site.id} has no feasible plan from its state: {error}") from error
            result.cost += fit.cost
            result.max_deviation_kw = max(result.max_deviation_kw, fit.deviation_kw)
            if fit.deviation_kw > MAX_DEVIATION_KW:
                result.problems.append(f"{site.id}'s devices miss its row by {fit.deviation_kw:.4f} kW")

    def _check_amendment(self, sites, schedule, inputs, result):
        """It has no optimum, since its other intervals are infeasible. They must keep their rows."""
        is_kept = np.arange(INTERVAL_COUNT) != inputs.correction["amended_interval"] - schedule.first_interval
        for site in sites:
            if not np.array_equal(
                schedule.rows_kw[site.id][:, is_kept], inputs.previous_kw[site.id][:, is_kept]
            ):
                result.problems.append(f"a single-interval correction changes {site.id}'s other intervals")

    def _check_margins(self, inputs, result):
        scenario = self._scenario
        noise = (
            scenario.forecast_error_fraction,
            scenario.meter_error_fraction,
            scenario.meter_noise_fraction,
        )
        has_margin = any(margin["draw_kw"] or margin["supply_kw"] for margin in inputs.margins)
        if has_margin and not (any(noise) or scenario.feeder_loss_fraction or scenario.events):
            result.problems.append("the plan keeps a margin without losses or errors")

    def _compute_optimum(self, inputs):
        try:
            optimum = solve_central(self._scenario, inputs)
        except InfeasibleError:
            # Held rows can leave a plan that balances only within the tolerance.
            optimum = solve_central(self._scenario, inputs, self._scenario.balance_tolerance_kw)
        return optimum.cost, optimum.absolute_cost

    def _compute_dual_bound(self, sites, inputs, solve):
        """Return these sites' share of the bound, and of its absolute cost terms."""
        prices = read_prices(self._output_directory, solve["solve"])
        bound, absolute_cost = -DT * np.vdot(prices, inputs.target_kw) / self._shard_count, 0.0
        for site in sites:
            if site.id in inputs.held_kw:
                draw_kw, terms = inputs.held_kw[site.id], np.zeros(0)
            else:
                draw_kw, terms = solve_best_response(site, self._scenario.forecast, inputs, prices)
            bound += terms.sum() + DT * np.vdot(prices, draw_kw)
            absolute_cost += np.abs(terms).sum()
        return bound, absolute_cost

    def judge_cost(self, parts, max_cost_gap):
        """Return the sum of the shards' results, with the cost gap."""
        result = replace(
            parts[0],
            problems=list(dict.fromkeys(problem for part in parts for problem in part.problems)),
            max_deviation_kw=max(part.max_deviation_kw for part in parts),
            **{
                name: sum(getattr(part, name) for part in parts)
                for name in ("cost", "optimal_cost", "absolute_cost", "state_check_count")
            },
        )
        result.cost_gap = (result.cost - result.optimal_cost) / max(result.absolute_cost, 1e-9)
        max_cost_gap = max_cost_gap or MAX_COST_GAP
        if abs(result.cost_gap) > max_cost_gap:
            result.problems.append(f"the cost gap is {result.cost_gap:.4%}; the limit is {max_cost_gap:.2%}")
        return result

    def _check_states(self, sites, inputs, previous, result):
        scenario = self._scenario
        if previous is None:
            previous = (None, PlanInputs(scenario.start_interval))
        previous_schedule, previous_inputs = previous
        if previous_inputs.correction:
            return
        elapsed_count = inputs.first_interval - previous_inputs.first_interval
        if elapsed_count < 0:
            result.problems.append("the plan begins before the previous one")
            return
        is_followed = previous_schedule and elapsed_count <= INTERVAL_COUNT and self._is_followed_exactly()
        if elapsed_count and not is_followed:
            return
        disturbed_ids = {site_id for event in scenario.events for site_id in event.sites}
        disturbed_ids |= inputs.held_kw.keys() | previous_inputs.held_kw.keys()
        for site in sites:
            if site.id in disturbed_ids or site.id not in inputs.states:
                continue
            states = inputs.states[site.id]
            result.state_check_count += 1
            if any(state.get("out_of_service") for state in states):
                result.problems.append(f"{site.id} has a device out of service without an outage")
            elif elapsed_count == 0:
                if previous_schedule is None or self._is_followed_exactly():
                    expected_states = previous_inputs.states.get(site.id) or _list_initial_states(site)
                    if not all(map(_is_same_state, states, expected_states)):
                        result.problems.append(f"{site.id}'s device state changed while no interval elapsed")
            elif not all(
                is_run_state_reached(
                    device, previous_state, previous_inputs.first_interval, elapsed_count, state
                )
                for device, previous_state, state in zip(
                    site.devices, previous_inputs.get_states(site), states, strict=True
                )
                if previous_state.get("commitment") is not None
            ):
                result.problems.append(
                    f"{site.id}'s on/off state does not follow from the previous commitment"
                )
            elif not is_state_reachable(
                site,
                scenario.forecast,
                previous_inputs,
                previous_schedule.rows_kw[site.id],
                elapsed_count,
                states,
            ):
                result.problems.append(f"{site.id}'s device state does not follow from the previous schedule")

    def _is_followed_exactly(self):
        """Return False if noise moves devices, or a halt can leave an interval to an older schedule."""
        faults = [event for event in self._scenario.events if event.type_name == "validator_fault"]
        faulty_count = sum(fault.count or len(fault.validators) for fault in faults)
        return (
            self._scenario.forecast_error_fraction == 0 and faulty_count <= (self._validator_count - 1) // 3
        )


def _is_amendment(inputs):
    return bool(inputs.correction and inputs.correction["amended_interval"])


def align_rows(schedule, first_interval):
    indexes = np.arange(INTERVAL_COUNT) + first_interval - schedule.first_interval
    is_covered = (indexes >= 0) & (indexes < INTERVAL_COUNT)
    return {
        site_id: np.where(is_covered, row_kw[:, indexes % INTERVAL_COUNT], np.nan)
        for site_id, row_kw in schedule.rows_kw.items()
    }


def _list_initial_states(site):
    return [
        {
            "stored_kwh": getattr(device, "initial_kwh", None),
            "temperature_c": getattr(device, "initial_c", None),
            "output_kw": None,
        }
        for device in site.devices
    ]


def _is_same_state(state, expected_state):
    for key in STATE_TOLERANCES.keys() & expected_state.keys():
        value, expected = state.get(key), expected_state[key]
        if (value is None) != (expected is None) or abs((value or 0) - (expected or 0)) > STATE_TOLERANCES[
            key
        ]:
            return False
    return True

"""Turns an ended solve into the schedule in force, or into a recorded failure."""

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.block import Findings
from gridquorum.market.core.schedule import Plan, amend_plan, keep_cuts
from gridquorum.market.credit.claims import withdraw_claim
from gridquorum.market.credit.credit import record_failure
from gridquorum.market.exchange.update import WarmStart
from gridquorum.market.settlement.relaxation_caps import cap_prices
from gridquorum.market.solve.congestion_prices import remove_residual_prices
from gridquorum.market.solve.correction_shortages import describe_shortage
from gridquorum.market.solve.deniers import list_deniers
from gridquorum.market.solve.errors import SolveError
from gridquorum.market.solve.failures import describe_failure
from gridquorum.market.solve.feeder_reversals import attribute_imbalance
from gridquorum.market.solve.plan_checks import check_plan
from gridquorum.market.solve.price_limits import lower_shortage_prices
from gridquorum.market.solve.relief_prices import limit_relief_prices
from gridquorum.market.solve.repeats import create_repeat, is_repeat_due
from gridquorum.market.solve.schedule_document import compute_held_vectors, publish_plan
from gridquorum.market.solve.solve import Solve
from gridquorum.market.state import State
from gridquorum.protocol.outcome import DocumentKind, Revision, SolveFailure
from gridquorum.protocol.units import HORIZON


def publish_solve(state: State, solve: Solve, height: int, findings: Findings) -> tuple[State, int]:
    """Return the state with the schedule of the balanced `solve`, and that schedule's largest imbalance."""
    solve = lower_shortage_prices(solve, state.roster.parameters)
    priced = remove_residual_prices(limit_relief_prices(state.roster.topology, solve))
    if (result := priced.get_result()) is None:
        raise SolveError(f"solve {solve.number} has not ended in balance")
    (plan, warm_start), max_imbalance_w = result, solve.max_imbalance_w
    plan = cap_prices(state.roster.topology, state.settlement, replace(plan, deniers=list_deniers(solve)))
    if state.schedule is not None:
        plan = _keep_held_cuts(state.schedule.plan, plan, solve.bids.answered_rounds == 0)
    if plan.correction is not None and (position := state.settlement.positions.get(plan.first_interval)):
        plan = keep_cuts(plan, position.cut_sites)
    if plan.amended_interval is not None and state.schedule:
        plan = amend_plan(state.schedule.plan, plan)
        max_imbalance_w = int(np.abs(plan.power_w.sum(0) - plan.shift_w).max())
    else:
        state = _record_search(_withdraw_claim(state, plan), solve, warm_start, plan.deniers)
    if plan.correction is None:
        state = _record_extensions(state, solve)
    check_plan(plan, solve)
    schedule, document = publish_plan(plan, height, state.roster.topology)
    findings.documents[DocumentKind.SCHEDULE] = document
    return replace(state, schedule=schedule), max_imbalance_w


def find_failure(state: State, solve: Solve) -> SolveFailure | None:
    """Return why the ended `solve` is not to be published, if there is a reason."""
    if solve.failure_cause is None:
        failure = describe_shortage(state.roster.topology, solve)
    else:
        standing_w = compute_held_vectors(
            state.schedule, state.membership.declarations, solve.task.first_interval
        )
        failure = describe_failure(solve, standing_w, state.roster.parameters.balance_tolerance_w)
    if failure is None or (failure := attribute_imbalance(solve, failure)).feeder is None:
        return failure
    return replace(failure, feeder_name=state.roster.members.feeders[failure.feeder].feeder)


def charge_failure(state: State, solve: Solve, failure: SolveFailure) -> State:
    """Record the claims on the sites that have left `solve` infeasible."""
    zones, bids = solve.exchange.zones, solve.bids
    prices = np.broadcast_to(zones.spread(solve.exchange.requests.zone_prices), bids.held_w.shape)
    zone = 0 if failure.feeder is None else zones.feeders.index(failure.feeder) + 1
    imbalances_w = solve.find_excesses(state.roster.parameters.balance_tolerance_w)[zone, failure.market]
    terms = solve.task.first_interval, bids.answers.power_w, bids.held_w, prices, imbalances_w
    credit = record_failure(state.roster.topology, state.credit, state.settlement.positions, failure, *terms)
    return replace(state, credit=credit)


def _record_search(state: State, solve: Solve, warm_start: WarmStart, deniers: tuple[int, ...]) -> State:
    """Keep what later solves start from."""
    return replace(
        state,
        warm_start=warm_start,
        margin_cuts=solve.task.margin_cuts,
        is_ramp_relaxed=Revision.RAMPS in solve.task.revisions,
        is_repeat_due=is_repeat_due(solve, state.repeat, warm_start.overdue_count, deniers),
        repeat=create_repeat(solve, state.repeat),
    )


def _record_extensions(state: State, solve: Solve) -> State:
    """The current interval keeps the extensions of the last plan that has covered it."""
    first_interval, old_w = solve.task.first_interval, state.range_extensions_w
    extensions_w = {key: old_w[key] for key in sorted(old_w.keys() - {first_interval})[-1:]}
    extensions_w[first_interval] = sum(solve.task.range_extensions_w, np.zeros_like(solve.bids.bounds_w))
    return replace(state, range_extensions_w=extensions_w)


def _keep_held_cuts(old: Plan, new: Plan, is_held: Mask) -> Plan:
    """A site without a bid keeps its row of `old`, and so that row's marks."""
    if old.is_cut is None:
        return new
    columns = np.arange(HORIZON) + new.first_interval - old.first_interval
    is_kept = (old.power_w[..., columns % HORIZON] == new.power_w) & (columns // HORIZON == 0)
    is_cut = old.is_cut[..., columns % HORIZON] & is_kept & is_held[:, None, None]
    if new.is_cut is not None:
        is_cut |= new.is_cut
    return replace(new, is_cut=np.ascontiguousarray(is_cut) if is_cut.any() else None)


def _withdraw_claim(state: State, plan: Plan) -> State:
    if state.missed_solve is None:
        return state
    tolerance_w = state.roster.parameters.balance_tolerance_w
    claims = withdraw_claim(state.credit.claims, plan, state.missed_solve.sites, tolerance_w)
    return replace(state, credit=replace(state.credit, claims=claims))

"""The search for a plan: from each round's answers to the next requests, or to a verdict. It has no clock.

    SEARCHING <---> CLOSING ---> CERTIFIED, or PROVISIONAL if a held site could change the prices
        |              |
        +-> BALANCING <+ ------> PROVISIONAL, or CERTIFIED if the proof from before still holds

1. SEARCHING determines the prices, which are the sites' mean marginal values. It ends when the last bids of
   all sites that are not held pass tests 1 to 3 of `exchange/certificate.py`. Those bids are the *proof*. A
   detached site is held, but its bid counts in tests 1 and 2, and can block that end (see `renewals.py`).
2. CLOSING keeps those prices, and only removes the imbalance: its requests anchor each site at its answer,
   and push it by its share. It ends when the vectors balance within the feeders' limits, and pass test 6.
3. The search resumes if a site returns or is discarded, or if closing fails: by test 4 or 5, at the maximum
   price, or after too many steps. A failure tightens test 3, so no cycle can repeat.
4. Both become BALANCING at the caller's deadline, or after MAX_STEP_COUNT steps. That shrinks the steps until
   the vectors balance, unless a price is still climbing. Only a round with a smaller duality gap still
   moves the prices.
5. A round is a *step* if sites with 7/8 of the step weight have answered since the last step, or if the
   deadline has passed. Only steps count towards a limit or shrink the step scale, so delaying bids gains a
   leader nothing.
6. After a full round, the verdict is INFEASIBLE if an imbalance beyond the tolerance remains at the maximum
   price, and the bids prove that nobody can remove it. Without that proof it is UNCONVERGED at the smallest
   step scale.

Each round, the caller calls `evaluate_round`, and then either accepts a verdict or calls `open_round`.
Between the two it may call `reopen_search`, or `save_search` to continue under other terms.
"""

from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.exchange.convexity import Answers
from gridquorum.market.exchange.infeasibility import is_infeasibility_proven
from gridquorum.market.exchange.secants import RecentBids
from gridquorum.market.exchange.update import (
    Exchange,
    Observation,
    Pace,
    WarmStart,
    adapt_exchange,
    observe_round,
    update_exchange,
)
from gridquorum.market.exchange.weights import MAX_WEIGHT, MAX_WEIGHT_WITH_SECANTS, damp_weights
from gridquorum.market.exchange.zones import MIN_SLACK_W
from gridquorum.market.solve.active_set import (
    choose_asked_sites,
    count_active_round,
    exclude_sites,
    include_all_sites,
)
from gridquorum.market.solve.price_reset import measure_limited_flows, record_reversals, reset_prices
from gridquorum.market.solve.proofs import check_closing, check_search, is_closed
from gridquorum.market.solve.search_state import (
    LONG_STEP_COUNT,
    Evaluation,
    Phase,
    RoundInput,
    Search,
    Verdict,
)
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.units import Int64Array

# Closing has the search's step scale, shifted by the first of these, and by 1 more per step up to the second.
CLOSING_SCALE_SHIFTS: Final = (3, 10)
# The shift while late sites have over a quarter of a price's steps.
LATE_CLOSING_SCALE_SHIFT: Final = 2
# The steps do not shrink while an imbalance of the first multiple of the tolerance already pushes the sites
# by the second fraction of its price's scale. A harder push would fail test 5 without any shortage.
HARD_PUSH_TOLERANCE_FACTOR: Final = 2
HARD_PUSH_DIVISOR: Final = 64
MAX_STEP_COUNT: Final = 480
# Damping slows the prices, which have far to move in these first steps, and after a pause in the steps.
UNDAMPED_STEP_COUNT: Final = 16
# Lost bids delay a step by up to this many rounds. That is no pause, and must not end the test of swings.
MAX_STEP_DELAY_ROUND_COUNT: Final = 4
MIN_STEP_SCALE: Final = 4
# What a balancing step leaves of the step scale: if no site is late, and if one is.
BALANCING_SCALE_EIGHTHS: Final = (3, 5)
# It leaves all of it while a price moves by this fraction of itself, and its imbalance falls by less.
CLIMBING_DIVISOR: Final = 4
# A round is a step once no more than this fraction of the step weight has yet to answer.
MISSING_STEP_DIVISOR: Final = 8
# From a cold start all sites have far to move. Its rounds are full until they have asked for this many bids.
COLD_FULL_BID_COUNT: Final = 20_000
# Balancing leaves this fraction of the tolerance, or all of it once the step scale has fallen by this shift.
SMALL_IMBALANCE_DIVISOR: Final = 4
SHRUNK_SCALE_SHIFT: Final = 3
# Balancing has time for few full rounds, so each is followed by this many active ones.
BALANCING_ACTIVE_ROUND_COUNT: Final = 8
# The same in a long search. A run of full rounds would leave a large district's slower validators behind.
LONG_ACTIVE_ROUND_COUNT: Final = 2


def start_search(
    exchange: Exchange,
    answers: Answers,
    target_w: Int64Array,
    limits_w: Int64Array,
    parameters: MarketParameters,
    is_cold: bool,
    first_round: int = 1,
    resumed_step_count: int = 0,
) -> Search:
    """Return a search whose `first_round` is open, and asks all sites."""
    site_count, min_site_count = len(limits_w), parameters.active_set_min_site_count
    uses_active_sets = min_site_count == 0 or (
        site_count >= min_site_count and parameters.min_round_count == 0
    )
    return Search(
        np.arange(site_count),
        exchange,
        answers,
        target_w,
        limits_w,
        parameters.balance_tolerance_w,
        parameters.shared_limit.is_set,
        uses_active_sets,
        is_cold,
        first_round,
        exchange.requests.prices,
        exchange.requests.zone_prices,
        step_round=first_round - 1,
        resumed_step_count=resumed_step_count,
    )


def evaluate_round(search: Search, answers: Answers, round_input: RoundInput) -> Search:
    """Apply rules 1 to 6. `answers` has the last accepted answer, or the held row, of each asked site."""
    previous, search = search.answers, count_active_round(replace(search, answers=answers))
    if search.prices is None and not search.is_cold:
        search = replace(search, first_imbalance_w=search.imbalance_w)
    observation = observe_answers(search, round_input)
    if search.first_flow_w is None:
        search = replace(search, first_flow_w=measure_limited_flows(search, observation, round_input))
    search = record_reversals(search, observation)
    is_step = _is_step(search, round_input, observation)
    search = _adapt_weights(search, previous, round_input, observation, is_step)
    has_paused = not is_step and round_input.round - search.step_round > MAX_STEP_DELAY_ROUND_COUNT
    consecutive_count = 0 if has_paused else search.consecutive_step_count + is_step
    search = replace(search, consecutive_step_count=consecutive_count, is_idle=False)
    if is_step:
        step_count = search.step_count + round_input.may_close
        search = replace(search, step_count=step_count, step_round=round_input.round)
    signs = _find_failing_signs(search, observation)
    evaluation = Evaluation(round_input, observation, search.exchange.step_scale, bool(signs.any()))
    search = replace(search, failing_signs=signs if signs.any() else None, evaluation=evaluation)
    if search.proof is not None:
        search = check_closing(search, search.proof, observation)
    else:
        search = check_search(search, observation)
    if round_input.is_past_deadline or search.step_count >= MAX_STEP_COUNT:
        search = replace(search, phase=Phase.BALANCING)
    else:
        search = replace(search, phase=Phase.SEARCHING if search.proof is None else Phase.CLOSING)
    search = replace(search, verdict=_decide_verdict(search, observation))
    evaluation = search.get_evaluation()
    return replace(
        search,
        evaluation=replace(
            evaluation,
            step_scale=_choose_step_scale(search, round_input, is_step),
            needs_full_round=evaluation.needs_full_round or _needs_full_round(search, round_input),
        ),
    )


def reopen_search(search: Search, answers: Answers | None = None) -> Search:
    """Continue without the proof and the verdict. `answers`, which are of all sites, replace the last ones.

    The next round asks all sites, with the full step scale, which they need to follow a jump. Other `answers`
    have another optimum, so the damping of the weights and prices begins again.
    """
    evaluation, search = search.get_evaluation(), include_all_sites(search)
    if answers is not None:
        search = replace(
            search, answers=answers, resumed_step_count=-search.step_count, consecutive_step_count=0
        )
    return replace(
        search,
        phase=Phase.BALANCING if search.phase == Phase.BALANCING else Phase.SEARCHING,
        proof=None,
        verdict=None,
        failing_signs=None,
        evaluation=Evaluation(evaluation.input, None, search.exchange.full_step_scale, needs_full_round=True),
    )


def save_search(search: Search, first_interval: int) -> WarmStart:
    """Return the start from which another search continues this one, even with other targets or limits."""
    full = include_all_sites(search)
    exchange, prices = full.exchange, full.exchange.requests.zone_prices
    return WarmStart(
        first_interval,
        prices[0],
        full.answers.power_w,
        exchange.weights.searched,
        exchange.zones.list_premiums(prices),
        step_count=full.resumed_step_count + full.step_count,
    )


def open_round(search: Search, is_full: bool = False, standing_sites: Int64Array | None = None) -> Search:
    """Return the search with the next round's sites and requests. It asks all but any `standing_sites`."""
    evaluation = search.get_evaluation()
    if evaluation.resumed is not None and search.phase == Phase.SEARCHING:
        # Closing's pushes have moved the marginal values, and its weights suit only those pushes.
        exchange = open_round(evaluation.resumed, is_full=True).exchange
        return replace(include_all_sites(search), exchange=exchange, evaluation=None, failing_signs=None)
    round_input, observation = evaluation.input, evaluation.observation
    if standing_sites is not None:
        asked = exclude_sites(search, standing_sites)
    else:
        asked = include_all_sites(search) if is_full else choose_asked_sites(search, evaluation)
    if asked is not search or observation is None:
        observation = observe_answers(asked, round_input)
    pace = Pace.ANCHORED if search.phase == Phase.CLOSING else Pace.PLAIN
    if search.phase == Phase.SEARCHING and round_input.round > search.first_round:
        is_damped = min(search.step_count, search.consecutive_step_count) >= UNDAMPED_STEP_COUNT
        pace = Pace.DAMPED if is_damped else Pace.RELAXED
        pace = Pace.PLAIN if search.exchange.is_anchored else pace
    is_late = round_input.is_late[asked.sites]
    recent = RecentBids(round_input.history, asked.sites) if search.uses_secants else None
    exchange = update_exchange(asked.exchange, observation, evaluation.step_scale, pace, is_late, recent)
    asked = replace(asked, exchange=exchange, evaluation=None, verdict=None, failing_signs=None)
    if evaluation.is_reset is None or evaluation.reset_prices is None:
        return asked
    return reset_prices(asked, evaluation.is_reset, evaluation.reset_prices)


def observe_answers(search: Search, round_input: RoundInput) -> Observation:
    target_w = search.asked_target_w if search.slack_w is None else search.asked_target_w + search.slack_w
    masks = round_input.is_accepted[search.sites], round_input.is_held[search.sites]
    return observe_round(search.exchange, target_w, search.answers, *masks)


def _is_step(search: Search, round_input: RoundInput, observation: Observation) -> bool:
    if round_input.is_past_deadline:
        return True
    is_behind = ~observation.is_held & (round_input.answered_rounds[search.sites] <= search.step_round)
    behind_step_w = search.exchange.zones.sum_steps(search.exchange.step_bits, is_behind)
    free_step_w = observation.congestion.count_pool_once(observation.free_step_w)
    return MISSING_STEP_DIVISOR * int(behind_step_w.sum()) <= int(free_step_w.sum())


def _adapt_weights(
    search: Search, previous: Answers, round_input: RoundInput, observation: Observation, is_step: bool
) -> Search:
    """Between steps, a late site answers nearly the same request again, and would seem rigid."""
    if search.is_cold and round_input.round == search.first_round:
        return search
    is_adapted = is_step | ~round_input.is_late[search.sites]
    max_weight = MAX_WEIGHT_WITH_SECANTS if search.uses_secants else MAX_WEIGHT
    exchange = adapt_exchange(
        search.exchange, observation, previous, previous.has_bid, is_adapted, max_weight
    )
    if search.phase != Phase.SEARCHING:
        return replace(search, exchange=exchange)
    if search.is_idle:
        # All sites would seem rigid, so their steps would understate how they respond to the awaited one.
        weights = replace(search.exchange.weights, is_rigid=exchange.weights.is_rigid)
        return replace(search, exchange=replace(exchange, weights=weights))
    step_count = search.resumed_step_count + search.step_count
    exchange = replace(exchange, weights=damp_weights(search.exchange.weights, exchange.weights, step_count))
    return search.replace_rows(replace(search.rows, exchange=exchange).lower_standing_weights(observation))


def _find_failing_signs(search: Search, observation: Observation) -> Int64Array:
    """A feeder that cannot meet its limit counts only once it is congested, and has its own price.

    An imbalance or overload counts without the part that the prices of the pools below it can still remove.
    """
    if not observation.is_exhausted.any():
        return np.zeros(observation.is_exhausted.shape, np.int64)
    signs: Int64Array = np.sign(search.find_excesses()) * observation.is_exhausted
    if signs.any() and not _has_smallest_steps(search):
        removable_w = observation.congestion.count_pool_once(observation.accepted_imbalance_w)
        signs[0] *= signs[0] * (search.imbalance_w - removable_w.sum(0)) > search.balance_tolerance_w
        overload_w = search.exchange.zones.find_overloads(observation.accepted_flow_w - removable_w)
        signs[1:] *= (signs * overload_w > 0)[1:]
    return observation.congestion.count_pool_once(signs)


def _has_smallest_steps(search: Search) -> bool:
    return search.phase == Phase.BALANCING and search.exchange.step_scale == MIN_STEP_SCALE


def _decide_verdict(search: Search, observation: Observation) -> Verdict | None:
    if (proof := search.proof) is not None and is_closed(search, proof, observation):
        return Verdict.PROVISIONAL if proof.deniers else Verdict.CERTIFIED
    if search.phase == Phase.BALANCING and _is_balanced(search, observation):
        return Verdict.PROVISIONAL
    if (signs := search.failing_signs) is None or search.standing is not None:
        return None
    least_excess_w = MIN_SLACK_W if signs[1:].any() else search.balance_tolerance_w
    if is_infeasibility_proven(search.exchange, observation, least_excess_w):
        return Verdict.INFEASIBLE
    return Verdict.UNCONVERGED if _has_smallest_steps(search) else None


def _is_balanced(search: Search, observation: Observation) -> bool:
    """The first few steps of balancing remove most of what the tolerance would leave as free energy."""
    exchange, max_imbalance_w = search.exchange, np.abs(observation.accepted_imbalance_w).max()
    is_small = SMALL_IMBALANCE_DIVISOR * max_imbalance_w <= search.balance_tolerance_w
    has_shrunk = exchange.step_scale <= max(exchange.full_step_scale >> SHRUNK_SCALE_SHIFT, MIN_STEP_SCALE)
    return bool(is_small or has_shrunk) and not search.find_excesses().any()


def _choose_step_scale(search: Search, round_input: RoundInput, is_step: bool) -> int:
    exchange, proof = search.exchange, search.proof
    if search.phase == Phase.BALANCING:
        is_shrunk = is_step and search.verdict not in (Verdict.CERTIFIED, Verdict.PROVISIONAL)
        is_shrunk = is_shrunk and not _is_price_climbing(search)
        has_late_site = bool((round_input.is_late & round_input.is_awaited).any())
        eighths = BALANCING_SCALE_EIGHTHS[has_late_site] if is_shrunk else 8
        return max(exchange.step_scale * eighths // 8, MIN_STEP_SCALE)
    if proof is None:
        return exchange.full_step_scale
    first_shift, last_shift = CLOSING_SCALE_SHIFTS
    # Hard pushes would give a late marginal site's share to costly devices.
    is_late = (round_input.is_late & ~round_input.is_held)[search.sites]
    if is_late.any():
        late_step_w = exchange.zones.sum_steps(exchange.step_bits, is_late).sum(0)
        if (4 * late_step_w > exchange.total_step_w.sum(0)).any():
            first_shift = last_shift = LATE_CLOSING_SCALE_SHIFT
    shift = min(first_shift + search.step_count - proof.step_count, last_shift)
    step_scale = max(exchange.full_step_scale >> shift, MIN_STEP_SCALE)
    if not exchange.is_anchored or (observation := search.get_evaluation().observation) is None:
        return step_scale
    is_hard = HARD_PUSH_DIVISOR * np.abs(observation.imbalance_price) > proof.tolerances.scales
    is_hard &= np.abs(observation.imbalance_w) > HARD_PUSH_TOLERANCE_FACTOR * search.balance_tolerance_w
    return max(step_scale, exchange.step_scale >> (not is_hard.any()))


def _is_price_climbing(search: Search) -> bool:
    """Whether a price has yet to reach a costly device, which could not follow it with smaller steps."""
    exchange, observation = search.exchange, search.get_evaluation().observation
    if observation is None:
        return False
    imbalance_w, previous_w = observation.accepted_imbalance_w, exchange.accepted_imbalance_w
    removed_w = (previous_w - imbalance_w) * np.sign(previous_w)
    is_persistent = CLIMBING_DIVISOR * removed_w < np.abs(previous_w)
    is_fast = CLIMBING_DIVISOR * np.abs(observation.imbalance_price) >= np.abs(exchange.requests.zone_prices)
    return bool((is_persistent & is_fast & (np.abs(imbalance_w) > search.balance_tolerance_w)).any())


def _needs_full_round(search: Search, round_input: RoundInput) -> bool:
    bid_count = (round_input.round + 1 - search.first_round) * search.site_count
    if not search.uses_active_sets or (search.is_cold and bid_count < COLD_FULL_BID_COUNT):
        return True
    if not round_input.is_past_deadline:
        return search.step_count >= LONG_STEP_COUNT and search.active_round_count >= LONG_ACTIVE_ROUND_COUNT
    return search.active_round_count >= BALANCING_ACTIVE_ROUND_COUNT

"""Applies the tests of `exchange/certificate.py` to a search: rules 1 and 3 of `search.py`."""

from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask, clip_values, find_rows
from gridquorum.market.exchange import certificate
from gridquorum.market.exchange.certificate import Regrets, SiteRegrets, Tolerances
from gridquorum.market.exchange.update import Exchange, Observation, average_costs, sum_responses
from gridquorum.market.exchange.weights import MIN_PERSISTENT_IMBALANCE_W, compute_steps
from gridquorum.market.solve.active_set import have_prices_settled
from gridquorum.market.solve.price_reset import find_unsupported_prices, remove_unsupported_premiums
from gridquorum.market.solve.search_state import LONG_STEP_COUNT, Phase, Proof, RoundInput, Search
from gridquorum.protocol.units import VECTOR_SHAPE, Int64Array

MAX_CLOSING_STEP_COUNT: Final = 24
# After test 5 has failed at a price, the search may leave this fraction of its imbalance, or the tolerance.
# A large district's search would take very long to reach the tolerance itself.
HIDDEN_IMBALANCE_DIVISOR: Final = 4
# Only the test of slow swings tells a constant imbalance from rounding, and its average needs these steps.
SWING_TEST_STEP_COUNT: Final = 32


def check_search(search: Search, observation: Observation) -> Search:
    """Return `search` with this round's prices, and with a proof if its bids pass tests 1 to 3."""
    evaluation = search.get_evaluation()
    exchange, answers, standing = search.exchange, search.answers, search.standing
    round_input, imbalance_w = evaluation.input, observation.accepted_imbalance_w
    is_tested = answers.has_bid & ~observation.is_held
    volume_w = exchange.zones.sum_magnitudes(answers.power_w) + (0 if standing is None else standing.volume_w)
    prices = _compute_mean_prices(exchange, observation, is_tested)
    tolerances = certificate.create_tolerances(
        observation.congestion, prices, volume_w, search.balance_tolerance_w, search.has_shared_limit
    )
    regrets, site_regrets = certificate.sum_regrets(
        tolerances, exchange.zones.site_zones, answers, search.limits_w[search.sites], is_tested
    )
    gap_percent = certificate.compute_gap_percent(tolerances, regrets, imbalance_w)
    if search.phase == Phase.BALANCING:
        # Shrinking steps make the marginal values swing, and the gap does not cover a site that is held.
        is_counted = round_input.is_awaited & _find_untested_sites(round_input)
        has_stale_site = (answers.has_bid & is_counted[search.sites]).any()
        if gap_percent > search.gap_percent or has_stale_site:
            return search
        return replace(search, prices=prices, gap_percent=gap_percent)
    has_two_rounds = search.prices is not None
    has_settled = search.prices is not None and have_prices_settled(tolerances, search.prices, observation)
    search = replace(search, prices=prices, gap_percent=gap_percent)
    is_waiting = bool((round_input.is_held & round_input.is_awaited).any())
    has_converged = has_two_rounds and (round_input.may_close or is_waiting) and search.failing_signs is None
    has_converged = has_converged and certificate.are_bids_optimal(tolerances, regrets)
    has_converged = has_converged and _is_nearly_balanced(search, tolerances, observation, is_tested)
    may_close = has_converged and round_input.may_close
    standing_regrets, site_regrets = _sum_standing_regrets(search, tolerances, site_regrets)
    regrets = regrets.add(standing_regrets)
    are_bids_optimal = certificate.are_bids_optimal(tolerances, regrets)
    evaluation = replace(evaluation, site_regrets=site_regrets, are_bids_optimal=are_bids_optimal)
    if not are_bids_optimal:
        is_due = search.active_bid_count >= search.site_count
        is_due = is_due and not (has_settled and certificate.are_bids_optimal(tolerances, standing_regrets))
        needs_full_round = evaluation.needs_full_round or is_due
        needs_renewal = may_close or (has_settled and standing is not None)
        evaluation = replace(evaluation, needs_full_round=needs_full_round, needs_renewal=needs_renewal)
        return replace(search, evaluation=evaluation)
    if not may_close:
        return replace(search, evaluation=evaluation, is_idle=has_converged)
    if search.slack_w is None and search.step_count <= LONG_STEP_COUNT and not round_input.is_past_deadline:
        is_reset, slack_w = find_unsupported_prices(search, tolerances, volume_w, round_input)
        lowered = remove_unsupported_premiums(search, tolerances, observation, round_input)
        reset_prices = np.where(is_reset, search.first_prices[0], lowered)
        if (is_reset := is_reset | (lowered != prices).any(0)).any():
            evaluation = replace(
                evaluation, is_reset=is_reset, reset_prices=reset_prices, needs_full_round=True
            )
            return replace(search, slack_w=slack_w, evaluation=evaluation)
    is_optimal, outdated_ranks = _check_detached_bids(search, tolerances, regrets)
    blocking_sites = tuple(
        site
        for site in round_input.detached_sites
        if site in outdated_ranks or not round_input.answered_rounds[site]
    )
    evaluation = replace(evaluation, outdated_ranks=outdated_ranks, blocking_sites=blocking_sites)
    # Without an outdated bid, the other sites still have over half of a limit.
    if blocking_sites or not (is_optimal or outdated_ranks):
        return replace(search, evaluation=evaluation, is_idle=bool(blocking_sites))
    proof = _create_proof(replace(search, evaluation=evaluation), round_input, tolerances, observation)
    return replace(search, proof=proof, evaluation=evaluation)


def _compute_mean_prices(exchange: Exchange, observation: Observation, is_tested: Mask) -> Int64Array:
    """A site's last answer stands in for a missing one, so omitting a bid cannot hide a disagreement."""
    prices, congestion = exchange.requests.zone_prices, observation.congestion
    step_bits = compute_steps(
        exchange.width_w, exchange.weights.logarithms, exchange.step_scale, prices, exchange.zones
    )
    responses = sum_responses(exchange, observation.answers, prices, step_bits, is_tested)
    prices = average_costs(
        congestion, prices, responses.response_w, responses.step_w, observation.is_exhausted
    )
    return congestion.order_prices(clip_values(prices, exchange.max_price))


def _is_nearly_balanced(
    search: Search, tolerances: Tolerances, observation: Observation, is_tested: Mask
) -> bool:
    """Apply test 3, and the lower limits that failed closings have left."""
    exchange, imbalance_w = search.exchange, observation.accepted_imbalance_w
    moving_step_w = exchange.zones.sum_steps(exchange.step_bits * ~exchange.weights.is_rigid, is_tested)
    is_moving = observation.congestion.sum_pool(moving_step_w) > 0
    # Where no site moves, an imbalance of a few W keeps the price drifting. A larger one can be a shortage.
    must_be_steady = is_moving | (np.abs(imbalance_w) > MIN_PERSISTENT_IMBALANCE_W)
    if not certificate.are_prices_steady(tolerances, exchange.price_deviations * must_be_steady):
        return False
    is_constant = must_be_steady & ~is_moving & (imbalance_w == exchange.accepted_imbalance_w)
    if search.step_count < SWING_TEST_STEP_COUNT and is_constant.any():
        return False
    step_w = observation.free_step_w + observation.congestion.sum_pool(exchange.standing_step_w)
    imbalances_w = imbalance_w, exchange.accepted_imbalance_w
    if not certificate.are_imbalances_small(tolerances, *imbalances_w, step_w, is_moving, search.site_count):
        return False
    if search.max_imbalance_w is None or (np.abs(imbalance_w) <= search.max_imbalance_w).all():
        return True
    # After a failed closing, a larger imbalance passes only if it needs no closing.
    return not search.find_excesses().any() and certificate.is_imbalance_negligible(
        tolerances, imbalance_w, imbalance_w, search.site_count
    )


def _sum_standing_regrets(
    search: Search, tolerances: Tolerances, asked_by_site: SiteRegrets
) -> tuple[Regrets, SiteRegrets]:
    """Return the sums over the standing sites, and the regrets of all sites."""
    total = Regrets(np.zeros_like(tolerances.prices), 0)
    if (standing := search.standing) is None:
        return total, asked_by_site
    is_held, site_zones = search.get_evaluation().input.is_held, standing.columns.zones.site_zones
    by_site = SiteRegrets(*np.empty((2, search.site_count), np.int64))
    for (sites, answers), is_standing in standing.list_layers():
        rows = site_zones.take(sites, 0), answers, search.limits_w.take(sites, 0)
        regrets, by_row = certificate.sum_regrets(tolerances, *rows, is_standing & ~is_held[sites])
        total = total.add(regrets)
        by_site.ranks[sites], by_site.distant_counts[sites] = by_row.ranks, by_row.distant_counts
    by_site.ranks[search.sites] = asked_by_site.ranks
    by_site.distant_counts[search.sites] = asked_by_site.distant_counts
    return total, by_site


def _check_detached_bids(
    search: Search, tolerances: Tolerances, regrets: Regrets
) -> tuple[bool, dict[int, int]]:
    """Return whether they pass tests 1 and 2 beside the others' `regrets`, and else the outdated ones."""
    sites = np.array(search.get_evaluation().input.detached_sites, np.int64)
    if not len(sites):
        return True, {}
    rows = find_rows(search.sites, sites)
    bids = search.exchange.zones.site_zones[rows], search.answers.select(rows), search.limits_w[sites]
    detached, _ = certificate.sum_regrets(tolerances, *bids, np.ones(len(sites), np.bool_))
    if certificate.are_bids_optimal(tolerances, regrets.add(detached)):
        return True, {}
    ranks = certificate.find_outdated_bids(tolerances, *bids)
    return False, {int(sites[row]): rank for row, rank in ranks.items()}


def _find_tested_sites(search: Search, round_input: RoundInput) -> Mask:
    has_bid = search.answers.has_bid
    if (standing := search.standing) is not None:
        has_bid = standing.columns.has_bid.copy()
        has_bid[search.sites] = search.answers.has_bid
    return has_bid & ~_find_untested_sites(round_input)


def _find_untested_sites(round_input: RoundInput) -> Mask:
    is_untested = round_input.is_held.copy()
    is_untested[list(round_input.detached_sites)] = False
    return is_untested


def _create_proof(
    search: Search, round_input: RoundInput, tolerances: Tolerances, observation: Observation
) -> Proof:
    exchange, power_w, is_tested = (
        search.exchange,
        search.answers.power_w,
        _find_tested_sites(search, round_input),
    )
    width_w, total_step_w = exchange.width_w, exchange.total_step_w + exchange.standing_step_w
    if (standing := search.standing) is not None:
        first, *later = search.rows.layers
        width_w, power_w = standing.columns.width_w, first.answers.power_w.copy()
        for sites, answers in later:
            power_w[sites] = answers.power_w
    deniers = _list_deniers(search, round_input.is_awaited & ~is_tested, tolerances, width_w, total_step_w)
    deniers = tuple(sorted((*deniers, *search.get_evaluation().outdated_ranks)))
    imbalances = observation.accepted_imbalance_w, observation.is_exhausted
    return Proof(tolerances, search.step_count, power_w, is_tested, *imbalances, deniers, search)


def _list_deniers(
    search: Search, is_held: Mask, tolerances: Tolerances, width_w: Int64Array, total_step_w: Int64Array
) -> tuple[int, ...]:
    # Every round asks a site without a recent answer.
    if not (rows := np.flatnonzero(is_held[search.sites])).size:
        return ()
    exchange, sites = search.exchange, search.sites[rows]
    row_prices = np.broadcast_to(
        exchange.zones.spread(search.first_prices, rows), (len(rows), *VECTOR_SHAPE)
    ).copy()
    for site, prices in search.get_evaluation().input.denier_prices.items():
        row_prices[sites == site] = prices
    is_influential = certificate.find_influential_sites(
        tolerances,
        replace(exchange.zones, site_zones=exchange.zones.site_zones[rows]),
        search.answers.select(rows),
        search.limits_w[sites],
        certificate.find_wide_sites(width_w[..., 0])[sites],
        exchange.step_bits[rows],
        total_step_w,
        row_prices,
    )
    return tuple(sites[is_influential].tolist())


def check_closing(search: Search, proof: Proof, observation: Observation) -> Search:
    """Return `search` without its proof if that no longer holds."""
    round_input = search.get_evaluation().input
    is_new = _find_tested_sites(search, round_input) & ~proof.is_tested
    is_discarded = proof.is_tested[search.sites] & ~search.answers.has_bid
    if is_new.any() or is_discarded.any() or not round_input.may_close:
        return replace(search, proof=None)
    tolerances, tolerance_w = proof.tolerances, search.balance_tolerance_w
    has_closed = is_closed(search, proof, observation)
    rows = search.exchange.zones.site_zones, search.answers, proof.is_tested[search.sites], search.sites
    costs = certificate.sum_closing_costs(tolerances, *rows, proof.power_w)
    if has_closed and (standing := search.standing) is not None:
        # They may have moved in a full round of this closing.
        for (sites, answers), is_standing in standing.list_layers():
            is_tested = proof.is_tested[sites] & is_standing
            rows = standing.columns.zones.site_zones.take(sites, 0), answers, is_tested, sites
            costs += certificate.sum_closing_costs(tolerances, *rows, proof.power_w)
    imbalances_w = proof.imbalance_w, _compute_remaining_imbalances(search, proof, observation)
    is_hidden = certificate.find_hidden_shortages(tolerances, costs, *imbalances_w, tolerance_w)
    has_failed = (
        not certificate.is_closing_cheap(tolerances, costs)
        or bool((observation.is_exhausted & ~proof.is_exhausted & (observation.free_step_w > 0)).any())
        or search.failing_signs is not None
        or (search.step_count - proof.step_count > MAX_CLOSING_STEP_COUNT and not has_closed)
    )
    if not (has_failed or is_hidden.any()):
        return search
    limit_w = tolerances.max_imbalance_w if search.max_imbalance_w is None else search.max_imbalance_w
    hidden_limit_w = np.maximum(np.abs(proof.imbalance_w) // HIDDEN_IMBALANCE_DIVISOR, tolerance_w)
    limit_w = np.where(is_hidden, np.minimum(limit_w, hidden_limit_w), limit_w)
    if has_failed:
        limit_w = np.minimum(limit_w, np.abs(proof.imbalance_w).max() // 2)
    evaluation = replace(search.get_evaluation(), resumed=proof.search)
    return replace(search, proof=None, max_imbalance_w=limit_w, evaluation=evaluation)


def is_closed(search: Search, proof: Proof, observation: Observation) -> bool:
    """Whether the vectors balance within the feeders' limits, and pass test 6."""
    if search.find_excesses().any():
        return False
    return certificate.is_imbalance_negligible(
        proof.tolerances,
        _compute_remaining_imbalances(search, proof, observation),
        observation.accepted_imbalance_w,
        search.site_count,
    )


def _compute_remaining_imbalances(search: Search, proof: Proof, observation: Observation) -> Int64Array:
    """Return them by the pools of `proof`."""
    # The limits of an active round's zones are less what the standing sites draw.
    congestion = replace(proof.tolerances.congestion, zones=search.exchange.zones)
    imbalance_w = congestion.compute_imbalances(observation.accepted_flow_w, observation.target_w)
    return imbalance_w * ~proof.is_exhausted

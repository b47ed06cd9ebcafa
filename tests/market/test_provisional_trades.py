"""The next plan replaces the trades of a provisional one."""

from itertools import pairwise

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.market.core.columns import Axis, add_rows
from gridquorum.market.core.schedule import MAX_PROVISIONAL_INTERVAL_COUNT, Correction, Plan
from gridquorum.market.settlement.settlement import book_plan
from gridquorum.market.settlement.uncertified_trades import charge_denials, list_last_denials
from gridquorum.market.state import State, decode_snapshot, encode_state
from gridquorum.protocol.bills import MICROS_PER_CURRENCY
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, PRICE_SCALE, VECTOR_SHAPE
from tests.market.district import FIRST_INTERVAL, District

BUYER, SELLER = 1, 2


def create_plan(state, row_w, price, is_certified=True, offset=0, deniers=()):
    """BUYER buys `row_w` of electricity from SELLER. Both that and `price` may be by interval."""
    power_w = np.zeros((state.roster.topology.site_count, *VECTOR_SHAPE), np.int64)
    power_w[BUYER, 0], power_w[SELLER, 0] = row_w, np.negative(row_w)
    prices = np.broadcast_to(np.rint(np.multiply(price, PRICE_SCALE)), VECTOR_SHAPE).astype(np.int64)
    rounds = np.ones(len(power_w), np.int64)
    plan = Plan(1, FIRST_INTERVAL + offset, prices, 0 * prices, power_w, rounds)
    return replace(plan, is_certified=is_certified, deniers=deniers)


def book_plans(state, *plans):
    for plan in plans:
        terms = state.roster.topology, state.settlement, state.credit
        settlement, credit = book_plan(*terms, plan, plan.first_interval)
        state = replace(state, settlement=settlement, credit=credit)
    return state


def get_cost(state, offset, site=BUYER):
    return state.settlement.positions[FIRST_INTERVAL + offset].traded_micros[site, 0] / MICROS_PER_CURRENCY


def draw_plan(state, random, is_certified, offset, max_price=100):
    prices = random.choice([-2, 0.125, 0.25, 0.5, 3, 100], HORIZON).clip(-max_price, max_price)
    return create_plan(state, random.integers(-500_000, 500_000, HORIZON), prices, is_certified, offset)


@pytest.mark.parametrize("seed", range(10))
def test_provisional_plans_leave_no_trace_once_a_certified_plan_follows(seed):
    random, state = np.random.default_rng(seed), District().state
    marks = [*(random.random(7) < 0.4).tolist(), True]
    plans = [draw_plan(state, random, is_certified, 0) for is_certified in marks]
    actual, expected = book_plans(state, *plans), book_plans(state, *(p for p in plans if p.is_certified))
    assert actual.settlement.positions == expected.settlement.positions
    assert actual.settlement.price_history == expected.settlement.price_history
    assert (actual.credit.ranges.available_micros == expected.credit.ranges.available_micros).all()


def test_interval_that_begins_under_a_provisional_plan_has_its_prices():
    state = District().state
    state = book_plans(
        state,
        create_plan(state, 400_000, 0.25),
        create_plan(state, 500_000, 1, is_certified=False),
        create_plan(state, 600_000, 0.75, is_certified=False),
        create_plan(state, 600_000, 0.5, offset=1),
    )
    assert [get_cost(state, 0), get_cost(state, 1)] == [25 + 50 * 0.75, 25 + 50 * 0.5]


def test_correction_keeps_the_provisional_trade_of_its_own_interval():
    state = District().state
    first = create_plan(state, 400_000, 0.25)
    start_ms, row_w = FIRST_INTERVAL * INTERVAL_MS + 60_000, first.power_w[..., 0]
    correction = Correction(start_ms, start_ms + 60_000, row_w, row_w, row_w)
    state = book_plans(
        state,
        first,
        create_plan(state, 500_000, 1, is_certified=False),
        replace(create_plan(state, 600_000, 0.5), correction=correction),
    )
    assert [get_cost(state, 0), get_cost(state, 1)] == [25 + 25 * 1 + 25 * 0.5, 25 + 50 * 0.5]


def test_trades_become_final_if_no_certificate_comes():
    """Otherwise the last plan, here one with a scarce price, would trade everything."""
    state = District().state
    for offset in range(MAX_PROVISIONAL_INTERVAL_COUNT + 1):
        state = book_plans(state, create_plan(state, 400_000, 0.25, False, offset))
    state = book_plans(state, create_plan(state, 400_000, 1, offset=MAX_PROVISIONAL_INTERVAL_COUNT))
    costs = [get_cost(state, MAX_PROVISIONAL_INTERVAL_COUNT + column) for column in range(HORIZON)]
    assert costs == [25] * (HORIZON - MAX_PROVISIONAL_INTERVAL_COUNT) + [100] * MAX_PROVISIONAL_INTERVAL_COUNT


@pytest.mark.parametrize(("site", "expected_surcharge"), [(SELLER, 88 * 100 * 0.5), (BUYER, 0)])
def test_denier_gains_nothing_by_the_prices_that_the_deadline_makes_final(site, expected_surcharge):
    state = District().state
    state = book_plans(state, create_plan(state, 400_000, 0.25))
    for offset in (0, MAX_PROVISIONAL_INTERVAL_COUNT):
        state = book_plans(state, create_plan(state, 800_000, 0.75, False, offset, (site,)))
    surcharges_micros = state.settlement.penalties.surcharges_micros
    assert sum(surcharges_micros.values()) == expected_surcharge * MICROS_PER_CURRENCY


@pytest.mark.parametrize(("price", "expected_loss"), [(0.125, 96 * 100 * 0.625), (0.75, 96 * 100 * 0.5)])
def test_credit_assumes_the_worse_price(price, expected_loss):
    """The site has bought at 0.75, and the last certified price is 0.25."""
    state = District().state
    certified = create_plan(state, 400_000, 0.75), create_plan(state, 400_000, 0.25)
    state = book_plans(state, *certified, create_plan(state, 0, price, is_certified=False))
    assert state.credit.ranges.losses_micros[BUYER] == expected_loss * MICROS_PER_CURRENCY


def test_provisional_trade_survives_a_snapshot_and_a_new_site():
    district = District()
    state = district.state
    state = book_plans(state, create_plan(state, 1000, 0.25), create_plan(state, 0, 1, is_certified=False))
    restored = decode_snapshot(district.genesis, encode_state(state), State)
    assert restored.settlement.positions == state.settlement.positions
    site_count = state.roster.topology.site_count
    position = add_rows(restored.settlement, Axis.SITE, site_count).positions[FIRST_INTERVAL]
    assert len(position.final.power_w) == len(position.power_w) == site_count + 1


def test_denied_trades_survive_a_snapshot():
    district = District()
    plans = [create_plan(district.state, 1000 * site, site, False, deniers=(site,)) for site in (2, 1, 0)]
    state = book_plans(district.state, create_plan(district.state, 0, 0.25), *plans)
    restored = decode_snapshot(district.genesis, encode_state(state), State)
    assert set(restored.settlement.penalties.denied_trades[FIRST_INTERVAL]) == {BUYER, SELLER}
    last = create_plan(state, 0, 0.25)
    assert encode_state(book_plans(restored, last)) == encode_state(book_plans(state, last))


def sum_costs(state, site):
    costs_micros = sum(item.traded_micros[site].sum() for item in state.settlement.positions.values())
    return (costs_micros + state.settlement.penalties.surcharges_micros.get(site, 0)) / MICROS_PER_CURRENCY


@pytest.mark.parametrize("seed", range(20))
def test_denier_pays_at_least_as_much_as_with_the_certificates_and_as_without_the_plans(seed):
    random, state = np.random.default_rng(seed), District().state
    marks = [True, *(random.random(seed % 4) < 0.3).tolist(), False, True]
    plans = [draw_plan(state, random, is_certified, 0, max_price=1) for is_certified in marks]
    denied = book_plans(state, *(replace(plan, deniers=(BUYER,) * (not plan.is_certified)) for plan in plans))
    certified = book_plans(state, *(replace(plan, is_certified=True) for plan in plans))
    skipped = book_plans(state, *(plan for plan in plans if plan.is_certified))
    worse_cost = max(sum_costs(certified, BUYER), sum_costs(skipped, BUYER))
    assert sum_costs(denied, BUYER) >= worse_cost - 0.01
    chain_count = sum(old and not new for old, new in pairwise(marks))
    assert chain_count > 1 or sum_costs(denied, BUYER) <= worse_cost + 0.01
    assert sum_costs(denied, SELLER) == sum_costs(skipped, SELLER)


@pytest.mark.parametrize("denial_count", [1, 2, 3])
def test_denier_pays_nothing_for_a_price_between_its_denial_and_the_certificate(denial_count):
    state = District().state
    plans = [
        create_plan(state, 400_000, price, False, deniers=(SELLER,) * (index < denial_count))
        for index, price in enumerate((0.25, 40, 0.25))
    ]
    state = book_plans(state, create_plan(state, 0, 0.25), *plans, create_plan(state, 400_000, 0.5))
    assert sum_costs(state, SELLER) == -96 * 100 * 0.25


def test_denier_pays_nothing_for_its_change_in_a_plan_that_only_others_deny():
    state = District().state
    state = book_plans(
        state,
        create_plan(state, 0, 0.25),
        create_plan(state, 4000, 0.5, False, deniers=(BUYER,)),
        create_plan(state, 400_000, 1, False, deniers=(SELLER,)),
        create_plan(state, 0, 0.25),
    )
    assert sum_costs(state, BUYER) == 96 * 1 * (0.5 - 0.25)


@pytest.mark.parametrize("seed", range(20))
def test_site_pays_the_worse_of_certifying_and_skipping_the_plans_that_it_has_denied(seed):
    """Up to two intervals begin during the chain, each under a plan that neither site has denied."""
    random, state, chain = np.random.default_rng(seed), District().state, []
    choices, last_offset = [(0,), (BUYER,), (SELLER,), (BUYER, SELLER)], seed % 3
    for offset in range(last_offset + 1):
        deniers = [choices[index] for index in random.integers(4, size=4)] + [(0,)] * (offset < last_offset)
        chain += [replace(draw_plan(state, random, False, offset, 1), deniers=item) for item in deniers]
    # An interval's first trade has no surcharge, so the chain changes no row in the new intervals.
    for plan in chain:
        plan.power_w[..., HORIZON - last_offset - (plan.first_interval - FIRST_INTERVAL) :] = 0
    state = book_plans(state, draw_plan(state, random, True, 0, 1))
    last = draw_plan(state, random, True, last_offset, 1)
    denied = book_plans(state, *chain, last)
    skipped = book_plans(state, *(replace(plan, deniers=()) for plan in chain), last)
    for site in (BUYER, SELLER):
        plans = (replace(plan, is_certified=site in plan.deniers, deniers=()) for plan in chain)
        expected_cost = max(sum_costs(book_plans(state, *plans, last), site), sum_costs(skipped, site))
        assert sum_costs(denied, site) == pytest.approx(expected_cost, abs=0.01)
    assert denied.settlement.penalties.denied_trades == {}


@pytest.mark.parametrize("is_denied_again", [False, True])
def test_deadline_of_one_interval_makes_no_surcharge_of_the_others_due(is_denied_again):
    """The interval that offset 1 adds to the horizon has its own deadline, at which the price is 1."""
    state, offset = District().state, MAX_PROVISIONAL_INTERVAL_COUNT
    state = book_plans(state, *(create_plan(state, 0, 0.25, False, item) for item in (0, 1, offset)))
    row_w = np.where(np.arange(HORIZON) == 10, 400_000, 0)
    state = book_plans(
        state,
        create_plan(state, row_w, 0.25, False, offset, (SELLER,)),
        create_plan(state, np.roll(row_w, -1), 1, False, offset + 1, (SELLER,) * is_denied_again),
        create_plan(state, np.roll(row_w, -1), 0.25, offset=offset + 1),
    )
    assert sum_costs(state, SELLER) == -100 * 0.25


@pytest.mark.parametrize("is_corrected", [False, True])
def test_denier_gets_the_last_certified_price_in_an_interval_that_begins(is_corrected):
    state = District().state
    first, provisional = (
        create_plan(state, 400_000, 0.25),
        create_plan(state, 500_000, 1, False, deniers=(SELLER,)),
    )
    start_ms, row_w = FIRST_INTERVAL * INTERVAL_MS + 60_000, provisional.power_w[..., 0]
    last = create_plan(state, 500_000, 1, offset=not is_corrected)
    if is_corrected:
        last = replace(last, correction=Correction(start_ms, start_ms + 60_000, row_w, row_w, row_w))
    state = book_plans(state, first, provisional, last)
    position, tree = state.settlement.positions[FIRST_INTERVAL], state.roster.topology.tree
    postings = charge_denials(list_last_denials(tree, position), row_w, position.spread_prices(tree)[0])
    surcharge_micros = sum(item.amounts_micros[SELLER] for item in postings)
    surcharge_micros += state.settlement.penalties.surcharges_micros.get(SELLER, 0)
    assert get_cost(state, 0, SELLER) + surcharge_micros / MICROS_PER_CURRENCY == -125 * 0.25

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
from tests.known_bugs import mark_known_bug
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
    plans = [
        create_plan(district.state, 1000 * (3 - site), site, False, deniers=(site,)) for site in (2, 1, 0)
    ]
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


DENIER_CHOICES = [(0,), (BUYER,), (SELLER,), (BUYER, SELLER), (0, BUYER), (0, SELLER)]


def draw_chain(state, random, last_offset):
    """Return a certified plan, provisional ones, and a certified one.

    `last_offset` intervals begin during the chain, each under a plan that neither site has denied.
    """
    chain = []
    for offset in range(last_offset + 1):
        deniers = [DENIER_CHOICES[index] for index in random.integers(len(DENIER_CHOICES), size=4)]
        deniers += [(0,)] * (offset < last_offset)
        chain += [replace(draw_plan(state, random, False, offset, 1), deniers=item) for item in deniers]
    # An interval's first trade has no surcharge, so the chain changes no row in the new intervals.
    for plan in chain:
        plan.power_w[..., HORIZON - last_offset - (plan.first_interval - FIRST_INTERVAL) :] = 0
    return draw_plan(state, random, True, 0, 1), chain, draw_plan(state, random, True, last_offset, 1)


def keep_denied_changes(first, chain, site):
    """Return the plans that `site` denies, certified, and without its changes in the other plans."""
    denied_w, inherited_w, plans = *np.zeros((2, 2 * HORIZON), np.int64), []
    final_w = np.append(first.power_w[site, 0], [0] * HORIZON)
    for plan in chain:
        columns = np.arange(HORIZON) + plan.first_interval - FIRST_INTERVAL
        for column, row_w in zip(columns, plan.power_w[site, 0], strict=True):
            rest_w = row_w - final_w[column] - denied_w[column]
            if site in plan.deniers:
                inherited_w[column] = sorted((0, rest_w, inherited_w[column]))[1]
                denied_w[column] += rest_w - inherited_w[column]
            else:
                inherited_w[column] = rest_w
        if site in plan.deniers:
            power_w = plan.power_w.copy()
            power_w[site, 0] = (final_w + denied_w)[columns]
            plans.append(replace(plan, power_w=power_w, is_certified=True, deniers=()))
    return plans


@pytest.mark.parametrize("seed", range(20))
def test_site_pays_what_certificates_for_its_denied_changes_would_have_cost(seed):
    """So sites that deny in turn, or together, keep no gain on those changes, and pay for no others."""
    random, state = np.random.default_rng(seed), District().state
    first, chain, last = draw_chain(state, random, seed % 3)
    state = book_plans(state, first)
    denied = book_plans(state, *chain, last)
    skipped = book_plans(state, *(replace(plan, deniers=()) for plan in chain), last)
    # An interval that begins has the prices of the last plan that covers it.
    prices = np.zeros(2 * HORIZON)
    for plan in (*chain, last):
        prices[plan.first_interval - FIRST_INTERVAL :][:HORIZON] = plan.prices[0] / PRICE_SCALE
    for site in (BUYER, SELLER):
        positions = book_plans(state, *keep_denied_changes(first, chain, site)).settlement.positions
        gain = sum(
            (item.traded_micros - old.traded_micros)[site, 0] / MICROS_PER_CURRENCY
            - (item.power_w - old.power_w)[site, 0] / 4000 * prices[interval - FIRST_INTERVAL]
            for interval, old in state.settlement.positions.items()
            for item in [positions[interval]]
        )
        assert sum_costs(denied, site) == pytest.approx(sum_costs(skipped, site) + max(gain, 0), abs=0.01)
    assert denied.settlement.penalties.denied_trades == {}


@pytest.mark.parametrize("seed", range(20))
def test_sites_that_deny_in_turn_pay_at_least_as_much_as_with_all_certificates(seed):
    """Each changes its row only in the plans that it denies, and site 0 takes the other side."""
    random, state = np.random.default_rng(seed), District().state
    first, chain, last = draw_chain(state, random, 0)
    for previous, plan in pairwise((first, *chain)):
        for site in {BUYER, SELLER} - set(plan.deniers):
            plan.power_w[site] = previous.power_w[site]
        plan.power_w[0] = -plan.power_w[1:].sum(0)
    denied = book_plans(state, first, *chain, last)
    certified = book_plans(
        state, first, *(replace(item, is_certified=True, deniers=()) for item in chain), last
    )
    skipped = book_plans(state, first, last)
    for site in (BUYER, SELLER):
        expected_cost = max(sum_costs(certified, site), sum_costs(skipped, site))
        assert sum_costs(denied, site) == pytest.approx(expected_cost, abs=0.01)


def sum_surcharges_micros(state, site):
    """Include those of the intervals under provisional trades, as if their rows were metered."""
    tree, total_micros = state.roster.topology.tree, state.settlement.penalties.surcharges_micros.get(site, 0)
    for position in state.settlement.positions.values():
        denials = list_last_denials(tree, position)
        postings = charge_denials(denials, position.power_w, position.spread_prices(tree)[0])
        total_micros += sum(item.amounts_micros[site] for item in postings)
    return total_micros


@pytest.mark.parametrize("seed", range(20))
def test_denier_that_is_held_or_takes_back_its_change_in_others_plans_pays_nothing(seed):
    """The chain has intervals that begin, corrections, first trades and deadlines."""
    random, state = np.random.default_rng(seed), District().state
    state, offset = book_plans(state, draw_plan(state, random, True, 0, 1)), 0
    for _ in range(12):
        offset += int(random.choice([0, 0, 1, 3]))
        deniers = DENIER_CHOICES[random.integers(len(DENIER_CHOICES))] * int(random.random() < 0.9)
        plan = replace(draw_plan(state, random, not deniers, offset, 1), deniers=deniers)
        positions, share = state.settlement.positions, random.choice([0, 0.5, 1, 1])
        is_correction = plan.first_interval in positions and random.random() < 0.25
        for column in range(HORIZON) if BUYER in deniers else ():
            position = positions.get(plan.first_interval + column)
            final = position and (position if is_correction and not column else position.final)
            final_w, last_w = (item.power_w[BUYER, 0] if item else 0 for item in (final, position))
            plan.power_w[BUYER, 0, column] = final_w + int(share * (last_w - final_w))
        plan.power_w[SELLER] = -plan.power_w[BUYER]
        if is_correction:
            start_ms, row_w = plan.first_interval * INTERVAL_MS + 60_000, plan.power_w[..., 0]
            plan = replace(plan, correction=Correction(start_ms, start_ms + 60_000, row_w, row_w, row_w))
        state = book_plans(state, plan)
        assert sum_surcharges_micros(state, BUYER) == 0


@pytest.mark.parametrize("last_offset", [0, 1, MAX_PROVISIONAL_INTERVAL_COUNT])
def test_denier_pays_for_its_own_step_beyond_a_change_in_a_plan_that_others_deny(last_offset):
    """The last plan replaces all trades, or lets one interval begin, or passes the deadline."""
    state, is_certified = District().state, last_offset < MAX_PROVISIONAL_INTERVAL_COUNT
    state = book_plans(
        state,
        create_plan(state, 0, 1),
        create_plan(state, 400_000, 0.25, False, deniers=(SELLER,)),
        create_plan(state, 404_000, 0.5, False, deniers=(BUYER,)),
    )
    row_w = np.where(np.arange(HORIZON) < HORIZON - last_offset, 404_000, 0)
    last = create_plan(state, row_w, 0.25 if is_certified else 0.5, is_certified, last_offset)
    state = book_plans(state, replace(last, deniers=() if is_certified else (BUYER,)))
    # 1 kWh at 0.5 stands in place of 1, or is replaced by 0.25.
    expected = 0.5 * last_offset + (0.25 if is_certified else 0.5) * (HORIZON - last_offset)
    assert sum_surcharges_micros(state, BUYER) == expected * MICROS_PER_CURRENCY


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


@mark_known_bug("journal/bugs/bug-sole-denier-escapes-buy-back.md")
def test_sole_denier_is_no_better_off_than_with_a_certificate_for_its_held_row():
    """SELLER buys its sale back in a plan that BUYER denies, is held at 0, and then sells again."""

    def compute_total_cost(is_denying):
        state = District().state
        state = book_plans(
            state,
            create_plan(state, 400_000, 0.125),
            create_plan(state, 0, 0.25, False, deniers=(BUYER,)),
            create_plan(state, 0, 0.5, not is_denying, deniers=(SELLER,) * is_denying),
            create_plan(state, 400_000, 0.125),
        )
        costs = (get_cost(state, offset, SELLER) for offset in range(HORIZON))
        return sum(costs) + sum_surcharges_micros(state, SELLER) / MICROS_PER_CURRENCY

    assert compute_total_cost(is_denying=True) >= compute_total_cost(is_denying=False)

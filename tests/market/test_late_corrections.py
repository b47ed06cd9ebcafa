"""A standby plant that follows a delayed correction sells no supply for the past, and pays no penalty."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.market.settlement.late_corrections import cancel_late_trade
from gridquorum.market.transition.trades import trade_confirmed_plan
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.units import ELECTRICITY, PRICE_SCALE
from gridquorum.simulation.events import DeviceOutage, LoadStep
from gridquorum.site.specification import CurtailableLoad, Generator
from tests.attacks.test_money import sum_lines
from tests.market.plant_district import create_grid_site, create_load, create_site, start_district
from tests.market.test_containment import record_idle_day

STANDBY, STEP_S = 2, 29 * 60 + 10


def run_delayed_correction(delay_s, second_step_s, is_confirmation_delayed=False, events=(), **keys):
    """The first step calls the plant, and the second makes the price scarce."""
    sites = (
        create_grid_site(1630, 0),
        create_site(
            "works",
            create_load(200),
            CurtailableLoad("electricity", 1.0, 1400, 0.0, 20),
            electricity=(4000, 0),
        ),
        create_site("standby", Generator("electricity", 1400, 0.4), electricity=(10, 1400)),
    )
    steps = [
        LoadStep(("works",), "electricity", delta_kw, at_minute=time_s / 60)
        for delta_kw, time_s in ((1550, STEP_S), (700, STEP_S + second_step_s))
    ]
    district = start_district(sites, [*steps, *events], **keys)
    record_idle_day(district, [STANDBY])
    run_agents, pending_delays_s, plans = district._run_agents, [delay_s], {}

    def run_delayed_agents(header):
        schedule = district.state.schedule
        if schedule and schedule.plan.correction:
            plans[schedule.plan.solve] = schedule.plan
            if pending_delays_s and schedule.is_confirmed == is_confirmation_delayed:
                district.time_ms += 1000 * pending_delays_s.pop()
                for reading in district.physics.advance(district.time_ms):
                    district.submit(reading.entry)
        run_agents(header)

    district._run_agents = run_delayed_agents
    for time_s in range(STEP_S - 1, 30 * 60):
        district.run_until(time_s / 60)
    district.run_until(34)
    return district, [plan for plan in plans.values() if plan.first_interval == district.bills[1][0].interval]


@pytest.mark.parametrize("delay_s", [0, 9, 14, 20])
@pytest.mark.parametrize("is_confirmation_delayed", [False, True])
@pytest.mark.parametrize("is_step_during_delay", [False, True])
def test_delay_is_no_withdrawal(delay_s, is_step_during_delay, is_confirmation_delayed):
    second_step_s = 5 if is_step_during_delay else 8 + delay_s
    district, plans = run_delayed_correction(delay_s, second_step_s, is_confirmation_delayed)
    assert len(plans) > 1
    assert sum_lines(district, STANDBY, LineKind.WITHDRAWN_SUPPLY) == 0


@pytest.mark.parametrize("delay_s", [9, 14, 20])
def test_expected_mean_has_no_supply_before_the_correction(delay_s):
    _, (first, second, *_) = run_delayed_correction(delay_s, 8 + delay_s)
    row_w = first.power_w[STANDBY, ELECTRICITY, 0]
    assert row_w < -20_000
    rest_s = -first.correction.start_ms % 900_000 / 1000
    expected_w = row_w * (rest_s + 3 - delay_s) / rest_s
    assert second.correction.expected_w[STANDBY, ELECTRICITY] == pytest.approx(expected_w, abs=5000)


@pytest.mark.parametrize("delay_s", [0, 3])
def test_delay_does_not_excuse_a_later_withdrawal(delay_s):
    outage = DeviceOutage(("standby",), "generator", at_minute=(STEP_S + 10 + delay_s) / 60)
    district, _ = run_delayed_correction(delay_s, 49, events=[outage])
    # The fine is 1,939 if no supply counts as late, and only a few of the 43 s sold are late.
    assert sum_lines(district, STANDBY, LineKind.WITHDRAWN_SUPPLY) > 1500


@pytest.mark.parametrize("is_confirmation_delayed", [False, True])
@pytest.mark.parametrize("delay_s", [9, 20])
def test_delayed_correction_bills_only_deliverable_supply(delay_s, is_confirmation_delayed):
    """The plant follows every set-point, so it pays nothing for what it sold for the delay."""
    district, plans = run_delayed_correction(delay_s, 60, is_confirmation_delayed)
    bills, price = district.bills[1][1], plans[0].prices[ELECTRICITY, 0] / PRICE_SCALE
    metered_w = 4 * bills[STANDBY].metered_wh[ELECTRICITY]
    assert plans[0].power_w[STANDBY, ELECTRICITY, 0] < metered_w - 5000 < -20_000
    assert bills[STANDBY].scheduled_w[ELECTRICITY] == pytest.approx(metered_w, abs=1000)
    assert sum(bill.scheduled_w[ELECTRICITY] for bill in bills) == pytest.approx(
        plans[-1].power_w[:, ELECTRICITY, 0].sum(), abs=len(bills)
    )
    assert sum_lines(district, STANDBY) <= 0.99 * metered_w / 4000 * price


def test_later_correction_does_not_buy_back_what_was_sold_for_a_delay():
    """The second correction's price is scarce, and the plant is at its maximum in both."""
    district, (first, second, *_) = run_delayed_correction(20, 28)
    first_price, second_price = (plan.prices[ELECTRICITY, 0] / PRICE_SCALE for plan in (first, second))
    assert second_price > 10 * first_price
    bill = district.bills[1][1][STANDBY]
    assert (
        -sum(line.amount_micros for line in bill.lines) >= -bill.metered_wh[ELECTRICITY] * first_price * 990
    )


def test_delay_is_cancelled_only_once():
    """Two further corrections keep the row that the cancellation leaves, each at a higher price."""
    states = []
    run_delayed_correction(20, 49, on_block=lambda _, transition: states.append(transition.state))
    state = next(
        item for item in states if any(old.packed_late_w for old in item.settlement.positions.values())
    )
    plan, tree = state.schedule.plan, state.roster.topology.tree
    expected = cancel_late_trade(tree, state.settlement.positions[plan.first_interval])
    power_w = plan.power_w.copy()
    power_w[..., 0] = expected.power_w
    for price in (2, 3):
        plan = replace(plan, power_w=power_w, prices=np.full_like(plan.prices, price * PRICE_SCALE))
        state = trade_confirmed_plan(state, plan, plan.first_interval, state.time_ms)
    position = cancel_late_trade(tree, state.settlement.positions[plan.first_interval])
    assert (position.power_w == expected.power_w).all()
    assert (position.traded_micros == expected.traded_micros).all()


def test_correction_in_time_cancels_nothing():
    district, plans = run_delayed_correction(0, 8)
    assert [list(bill.scheduled_w) for bill in district.bills[1][1]] == plans[-1].power_w[..., 0].tolist()

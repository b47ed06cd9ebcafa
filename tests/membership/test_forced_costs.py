"""A change applies from its own interval on, and nobody pays for what the ledger forced on it."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.market.core.block import BlockInput, Findings
from gridquorum.market.core.schedule import Correction, Schedule
from gridquorum.market.settlement.late_corrections import cancel_late_trade
from gridquorum.market.settlement.unseen_rows import FINALITY_TIMEOUT_MS
from gridquorum.market.transition.grid_replacement import _transfer_position
from gridquorum.market.transition.trades import trade_schedule
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.changes import GridReplacement, ParameterChange, SiteExit, SiteJoin
from gridquorum.protocol.encoding import encode_power_vector, encode_vector32
from gridquorum.protocol.entry_table import EntryTable
from gridquorum.protocol.payloads import Reading
from gridquorum.protocol.payments import Tariff
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, VECTOR_SHAPE
from tests.market.district import LIMIT_W
from tests.market.records import replace_nested
from tests.membership.changing_district import DRAWN_WH, ChangingDistrict, create_site_card, start_district
from tests.membership.test_terms import ADDER, NEW_GRID_CARD, apply_change, assert_statements_match, sum_lines

GRID, SUCCESSOR = 0, 3


def skip_intervals(district, count):
    """Move the clock as a halt would, and return the meters' backlog."""
    start_ms, district.time_ms = (
        district.get_interval() * INTERVAL_MS,
        (district.get_interval() + count) * INTERVAL_MS,
    )
    times_ms = range(start_ms + INTERVAL_MS, district.time_ms + 1, INTERVAL_MS)
    return [entry for time_ms in times_ms for entry in district._sign_readings(time_ms)]


def finish_settlement(district):
    end_interval = district.get_interval()
    while district.state.settlement.unsettled_interval < end_interval or district.state.solve:
        if district.state.solve:
            district.run_solve()
        district.commit(elapsed_ms=50 if district.state.settlement.deadline_ms is None else 120_000)


def settle_intervals(district, count):
    district.commit(skip_intervals(district, count))
    finish_settlement(district)


def start_supplied_district(seed, supplier, has_standby):
    """Only `supplier` supplies electricity, and with `has_standby` site 2."""
    district = ChangingDistrict()
    district.lower_w[:, 0] = 0
    district.lower_w[1, 0] = district.upper_w[1, 0] = np.random.default_rng(seed).uniform(1e5, 2e5, HORIZON)
    district.lower_w[[supplier, 2] if has_standby else supplier, 0] = -LIMIT_W
    district.run_solve()
    district.run_intervals(2)
    return district


def list_lines(district, site, kind, first_interval):
    return [sum_lines(bills[site], kind) for bills in district.bills if bills[0].interval >= first_interval]


@pytest.mark.parametrize("has_standby", [False, True])
@pytest.mark.parametrize("seed", range(2))
def test_replaced_grid_connection_pays_nothing_while_its_successor_is_silent(seed, has_standby):
    district = start_supplied_district(seed, GRID, has_standby)
    first_interval, old_positions = district.get_interval() + 1, district.state.settlement.positions
    apply_change(district, GridReplacement(NEW_GRID_CARD))
    district.sites.remove(GRID)
    district.request_solve(1)
    assert district.run_solve().failure is None
    district.commit()
    for interval in range(first_interval, first_interval + HORIZON):
        old, new = old_positions[interval], district.state.settlement.positions[interval]
        assert not new.power_w[GRID].any() and not new.traded_micros[GRID].any()
        assert new.traded_micros[SUCCESSOR].tolist() == old.traded_micros[GRID].tolist()
        assert new.power_w[SUCCESSOR].tolist() == old.power_w[GRID].tolist()
    settle_intervals(district, 3)
    assert [bills[GRID].total_micros for bills in district.bills[-2:]] == [0, 0]


def test_supplier_that_leaves_pays_for_no_failed_solve():
    district = start_supplied_district(0, 2, has_standby=False)
    apply_change(district, SiteExit(2))
    district.sites.remove(2)
    while (end := district.run_solve()).is_retried:
        pass
    assert end.failure is not None
    settle_intervals(district, end.failure.interval - district.get_interval() + 1)
    assert not any(list_lines(district, 2, LineKind.FAILED_SOLVE, 0))


def test_replaced_tariff_sets_no_reference_price():
    district = start_district()

    def declare_tariff(site, price):
        prices, limits_w = np.full(VECTOR_SHAPE, price), np.full(VECTOR_SHAPE, LIMIT_W)
        tariff = Tariff(site, 1, 0, encode_vector32(prices), encode_power_vector(limits_w))
        assert district.list_reasons([district.sign(tariff, site)]) == []

    declare_tariff(GRID, 9_000_000)
    apply_change(district, GridReplacement(NEW_GRID_CARD))
    declare_tariff(SUCCESSOR, 1)
    district.sites[0] = SUCCESSOR
    district.demand_w[:, 0] += 400_000
    district.request_solve(SUCCESSOR)
    district.run_solve()
    district.commit()
    settle_intervals(district, 1)
    settle_intervals(district, 1)
    summary = district.summaries[-1]
    assert summary.reference_prices_micros_per_kwh[0] < 0.8 * summary.prices_micros_per_kwh[0]


@pytest.mark.parametrize("seed", range(3))
def test_parameter_does_not_apply_to_intervals_that_ended_before_its_change(seed, tmp_path):
    generator, district = np.random.default_rng(seed), start_district()
    old_adder = district.members.parameters.metering.deviation_adder_micros_per_kwh
    new_adder, count = int(generator.integers(1, 10)) * 100_000, int(generator.integers(2, 6))
    # A halt just after a confirmation would waive the fees.
    district.commit(elapsed_ms=FINALITY_TIMEOUT_MS + 1)
    readings = skip_intervals(district, count)
    change_interval = district.get_interval()
    district.commit(readings + district.sign_approvals(ParameterChange(0, {ADDER: new_adder})))
    assert district.members.parameter_revision == 1
    finish_settlement(district)
    district.run_intervals(2)
    for bill in (bills[1] for bills in district.bills[-count - 2 :]):
        adder = new_adder if bill.interval >= change_interval else old_adder
        deviation_wh = np.abs(np.array(bill.metered_wh) - np.array(bill.scheduled_w) / 4).sum()
        assert sum_lines(bill, LineKind.DEVIATION_ADDER) == pytest.approx(deviation_wh * adder / 1000, abs=2)
    assert_statements_match(district, tmp_path, [1])


@pytest.mark.parametrize("seed", range(3))
def test_collateral_covers_the_payment_term_whatever_part_of_a_period_was_billed(seed):
    """The period is shortened below its age, and a site joins during it."""
    district, count = start_district(), int(np.random.default_rng(seed).integers(20, 90))
    settle_intervals(district, HORIZON + count)
    join_interval = district.get_interval()
    apply_change(district, SiteJoin(create_site_card(3)))
    district.sites.append(3)
    district.install_meter(3)
    district.step_by_meter[3] = 10 * DRAWN_WH
    district.run_intervals(3)
    apply_change(district, ParameterChange(0, {"billing.period_day_count": 1}))
    district.finish_day()
    debts_micros = district.state.settlement.clearing.term_debts_micros
    for site, first_interval in ((1, district.genesis.first_interval), (3, join_interval)):
        (invoice,) = district.bills[-1][site].account.invoices
        bills = [item[site] for item in district.bills if site < len(item)]
        penalty_micros = sum(
            sum_lines(bill, LineKind.PENALTY) for bill in bills if bill.interval < invoice.end_interval
        )
        assert (
            debts_micros[site]
            == (invoice.amount_micros - penalty_micros)
            * 45
            * HORIZON
            // (invoice.end_interval - first_interval)
            > 0
        )


def test_case_that_opens_after_a_final_bill_requires_no_collateral():
    district = start_district()
    apply_change(district, SiteExit(2))
    district.sites.remove(2)
    district.run_solve()
    district.step_by_meter = {2: 0, GRID: DRAWN_WH, "check": DRAWN_WH}
    settle_intervals(district, HORIZON + 4)
    district.finish_day()
    assert district.bills[-1][2].account.required_collateral_micros == 0
    district.commit([district.sign(Reading(1, district.time_ms, (0, 0, 0, 0), bytes(32)), 1)])
    settle_intervals(district, 1)
    assert district.state.credit.cases.open_cases
    assert district.bills[-1][2].account.required_collateral_micros == 0


def test_statement_applies_a_cap_only_from_the_trade_that_fixed_it(tmp_path):
    district = start_district()
    apply_change(district, ParameterChange(0, {"billing.price_cap_micros_per_kwh": 40_000}))
    district.demand_w[1] += 50_000
    district.run_intervals(4)
    summary = district.summaries[-1]
    assert summary.prices_micros_per_kwh[0] < summary.shadow_prices_micros_per_kwh[0]
    assert_statements_match(district, tmp_path, [1, 2])


def test_late_correction_before_a_replacement_is_cancelled_with_the_former_holder():
    district = start_district()
    apply_change(district, GridReplacement(NEW_GRID_CARD))
    state, interval, height = (
        district.state,
        district.get_interval(),
        district.members.join_heights[SUCCESSOR],
    )
    row_w, start_ms = state.settlement.positions[interval].power_w, (interval + 1) * INTERVAL_MS - 60_000
    expected_w = row_w.copy()
    expected_w[1, 0] += 60_000
    plan = replace(state.schedule.plan, correction=Correction(start_ms, start_ms, expected_w, row_w, row_w))
    reference = replace(state.schedule.reference, height=height - 1, binding_interval=interval)
    block = BlockInput(height + 1, 0, start_ms + 20_000, False, EntryTable.from_entries(()))
    state = trade_schedule(replace(state, schedule=Schedule(plan, reference)), block, Findings())
    position = cancel_late_trade(state.roster.topology.tree, state.settlement.positions[interval])
    assert (position.power_w - row_w)[[GRID, 1, SUCCESSOR], 0].tolist() == [-20_000, 20_000, 0]


def test_correction_in_the_interval_of_a_replacement_pays_one_holder():
    district = start_district()
    apply_change(district, GridReplacement(NEW_GRID_CARD))
    settlement, interval = district.state.settlement, district.get_interval()
    # A correction trades the interval in progress as the plan has it, with the row moved.
    moved = _transfer_position(settlement.positions[interval], GRID, SUCCESSOR)
    assert moved.power_w[SUCCESSOR, 0]
    positions = {**settlement.positions, interval: moved}
    district.state = replace_nested(district.state, "settlement.positions", positions)
    settle_intervals(district, 1)
    assert sum(bill.metered_wh[0] for bill in district.bills[-1]) == 0
    assert district.bills[-1][SUCCESSOR].metered_wh[0] == 0

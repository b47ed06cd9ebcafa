"""Approved changes of parameters, feeders, connection limits, the grid connection and the rules."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum import market
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.changes import (
    ConnectionIncrease,
    FeederAddition,
    FeederLimits,
    GridReplacement,
    KeyReplacement,
    ParameterChange,
    SiteJoin,
    Upgrade,
)
from gridquorum.protocol.genesis import Bounds, FeederCard, sign_card
from gridquorum.protocol.outcome import Reason, Trigger
from gridquorum.protocol.payloads import BoundsChange, FeederRestriction
from gridquorum.protocol.rules import RULES_VERSION
from gridquorum.protocol.units import HORIZON, INTERVAL_MS
from tests.audit.statements import open_reader, read_site_statement
from tests.market.district import LIMIT_W, create_key
from tests.market.final_days import finalize_days
from tests.membership.changing_district import DRAWN_WH, create_meter_card, create_site_card, start_district
from tests.membership.test_changes import create_replacement, get_key

ADDER = "metering.deviation_adder_micros_per_kwh"
HIGHER_BOUNDS = (Bounds(2 * LIMIT_W, LIMIT_W), Bounds(LIMIT_W, LIMIT_W))
NEW_GRID_CARD = create_site_card(3, feeder=None, is_grid_connection=True)


def create_feeder_card(name):
    owner = create_key("feeder", name)
    return sign_card(FeederCard(name, owner.public_key, create_meter_card(name)), owner)


def apply_change(district, change):
    approvals = district.sign_approvals(change)
    assert district.list_reasons(approvals) == []
    assert district.members.changes[-1].change == change
    assert district.list_reasons(approvals) == [Reason.DUPLICATE] * 3
    assert district.list_reasons(district.sign_approvals(change)) == [Reason.INVALID_CHANGE] * 3


def sum_lines(bill, kind):
    return sum(line.amount_micros for line in bill.lines if line.kind == kind)


def assert_statements_match(district, directory, sites):
    ledger = district.seal_ledger()
    for site in sites:
        _, statement = read_site_statement(open_reader(directory / "copy", ledger, site), site)
        assert statement.interval_count > 0
        assert statement.differing_row_count == 0


@pytest.mark.parametrize(
    "change",
    [
        ParameterChange(1, {ADDER: 1}),
        ParameterChange(0, {}),
        ParameterChange(0, {ADDER: -1}),
        ParameterChange(0, {ADDER: "1"}),
        ParameterChange(0, {"no_such_parameter": 1}),
        ParameterChange(0, {"account_unit_exponent": 2}),
        FeederAddition(create_feeder_card("FEEDER")),
        FeederAddition(replace(create_feeder_card("north"), feeder="altered")),
        FeederAddition(create_feeder_card("check")),
        FeederLimits(1, 0, (None, None)),
        FeederLimits(0, 1, (None, None)),
        ConnectionIncrease(create_site_card(1)),
        ConnectionIncrease(create_site_card(3, bounds=HIGHER_BOUNDS)),
        ConnectionIncrease(create_site_card(2, site_id="site-1", bounds=HIGHER_BOUNDS)),
        ConnectionIncrease(create_site_card(1, bounds=(HIGHER_BOUNDS[0], Bounds(0, 0)))),
        ConnectionIncrease(create_site_card(1, bounds=HIGHER_BOUNDS, feeder=None)),
        ConnectionIncrease(replace(create_site_card(1), bounds=HIGHER_BOUNDS)),
        GridReplacement(create_site_card(3, feeder=None)),
        GridReplacement(create_site_card(3, feeder=None, is_grid_connection=True, site_id="site-0")),
        Upgrade(RULES_VERSION, "same", 0),
        Upgrade(RULES_VERSION + 2, "skipping", 0),
    ],
)
def test_invalid_change_is_rejected(change):
    district = start_district()
    assert district.list_reasons(district.sign_approvals(change)) == [Reason.INVALID_CHANGE] * 3


def test_parameter_applies_from_its_height_on(tmp_path):
    district = start_district()
    assert sum_lines(district.bills[-1][1], LineKind.DEVIATION_ADDER) > 0
    first = ParameterChange(0, {ADDER: 0, "balance_tolerance_w": 5000})
    replayed = district.sign_approvals(first, duration_ms=8 * INTERVAL_MS)
    assert district.list_reasons(replayed) == []
    district.run_intervals(2)
    assert sum_lines(district.bills[-1][1], LineKind.DEVIATION_ADDER) == 0
    assert district.outcome.schedule and district.state.roster.parameters.balance_tolerance_w == 5000
    apply_change(district, ParameterChange(1, {ADDER: 30_000}))
    assert district.list_reasons(replayed) == [Reason.DUPLICATE] * 3
    district.run_intervals(1)
    assert sum_lines(district.bills[-1][1], LineKind.DEVIATION_ADDER) > 0
    assert_statements_match(district, tmp_path, [1])


def test_site_on_an_added_feeder_pays_that_feeders_losses(tmp_path):
    district = start_district()
    apply_change(district, FeederAddition(create_feeder_card("north")))
    apply_change(district, SiteJoin(create_site_card(3, feeder="north")))
    district.sites.append(3)
    for name in (3, "north"):
        district.install_meter(name)
    district.step_by_meter = {0: 3 * DRAWN_WH + 100, "check": 2 * DRAWN_WH, "north": DRAWN_WH + 100}
    district.run_intervals(4)
    final = finalize_days(district.state)
    assert [final.sum_lines(site, LineKind.FEEDER_LOSS) > 0 for site in range(4)] == [False] * 3 + [True]
    assert district.state.credit.cases.open_cases == {}
    meters = district.members.list_meters()
    serials = [meters[district.members.get_meter_index(number)].serial for number in range(6)]
    assert serials == ["m0", "m1", "m2", "mcheck", "mnorth", "m3"]
    assert_statements_match(district, tmp_path, [1, 3])


def test_feeder_limits_are_recorded_in_order():
    district = start_district()
    changes = [FeederLimits(0, 0, (Bounds(5000, 0), None)), FeederLimits(0, 1, (None, None))]
    for change in changes:
        apply_change(district, change)
        assert district.outcome.open_solve.trigger == Trigger.REQUEST
        while district.outcome.open_solve:
            district.run_solve()
    assert district.members.feeder_limits == {0: changes}


def test_raised_connection_limit_can_be_bid(tmp_path):
    district = start_district()
    assert district.list_reasons([district.sign(BoundsChange(1, 1, HIGHER_BOUNDS), 1)]) == [
        Reason.OUT_OF_BOUNDS
    ]
    apply_change(district, ConnectionIncrease(create_site_card(1, bounds=HIGHER_BOUNDS)))
    assert district.list_reasons([district.sign(BoundsChange(1, 2, HIGHER_BOUNDS), 1)]) == []
    assert (
        district.state.membership.declarations[1].bounds == district.members.sites[1].bounds == HIGHER_BOUNDS
    )
    district.run_intervals(2)
    assert_statements_match(district, tmp_path, [1])


def test_grid_connection_changes_hands_at_an_interval_boundary(tmp_path):
    district = start_district()
    apply_change(district, GridReplacement(NEW_GRID_CARD))
    first_interval = district.get_interval() + 1
    district.sites[0] = 3
    district.meters[3] = (0, bytes(32))
    district.supplying_meters.append(3)
    # Both meters stay installed, and measure the same flow.
    district.step_by_meter = dict.fromkeys((0, 3, "check"), 2 * DRAWN_WH)
    district.request_solve(3)
    district.run_solve()
    district.run_intervals(4)
    assert not district.rows_w[0].any()
    assert np.abs(district.rows_w[3]).max() > 10_000
    for bills in district.bills[-4:]:
        old_wh, new_wh = (bills[site].metered_wh[0] for site in (0, 3))
        is_handed_over = bills[0].interval >= first_interval
        assert (old_wh, new_wh) == ((0, -2 * DRAWN_WH) if is_handed_over else (-2 * DRAWN_WH, 0))
    assert district.state.credit.cases.open_cases == {}
    assert_statements_match(district, tmp_path, [0, 1, 3])


def test_more_than_256_sites_join():
    district = start_district()
    for first_index in range(3, 303, 30):
        joins = [SiteJoin(create_site_card(index)) for index in range(first_index, first_index + 30)]
        assert (
            district.list_reasons([entry for join in joins for entry in district.sign_approvals(join)]) == []
        )
        district.finish_due_work()
    district.run_solve()
    assert len(district.get_rows()) == 303


def test_upgrade_waits_for_its_start_and_precedes_a_due_solve():
    district = start_district()
    upgrade = Upgrade(RULES_VERSION + 1, "next", district.time_ms + 5000)
    assert district.commit(district.sign_approvals(upgrade)).handover is None
    assert market.get_due_time_ms(district.state) == upgrade.start_ms
    district.commit(elapsed_ms=upgrade.start_ms - 1 - district.time_ms)
    assert district.members.changes == ()
    # A solve is due in the same block, and must wait for the new rules.
    outcome = district.commit(elapsed_ms=INTERVAL_MS)
    assert (outcome.handover, outcome.open_solve, district.transition.is_checkpoint) == (upgrade, None, True)
    assert district.state.roster.committee.epoch == 1


@pytest.mark.parametrize(
    "change",
    [create_replacement(1, owner="new"), KeyReplacement(get_key("holder", 1), get_key("holder", "new"))],
)
def test_approved_upgrade_outlasts_an_approver(change):
    district = start_district()
    upgrade = Upgrade(RULES_VERSION + 1, "next", district.time_ms + 5000)
    district.commit(district.sign_approvals(upgrade))
    district.commit(district.sign_approvals(change))
    assert district.members.changes[-1].change == change
    assert market.get_due_time_ms(district.state) == upgrade.start_ms
    assert district.commit(elapsed_ms=5000).handover == upgrade


def test_one_restriction_covers_eight_days():
    district, bounds = start_district(), Bounds(60_000, 0)
    district.commit(district.sign_approvals(FeederLimits(0, 0, (Bounds(900_000, 0), None), (bounds, None))))
    first_interval = district.get_interval() + 1
    for repeat_count, expected in ((8 * HORIZON - 1, [Reason.OUT_OF_BOUNDS]), (8 * HORIZON - 2, [])):
        payload = FeederRestriction(0, district.height, 0, first_interval, (bounds,), repeat_count)
        assert district.list_reasons([district.sign_with(payload, "feeder", 0)]) == expected
    expected = dict.fromkeys(range(first_interval, first_interval + 8 * HORIZON - 1), bounds)
    assert district.state.restrictions[0][0].bounds_by_interval == expected

"""A running district puts a parent above its feeders, and takes in a site with a separate heat feeder."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.market.metering.network import MeterNetwork
from gridquorum.market.settlement.charges import GapValues
from gridquorum.market.settlement.interval_terms import GapRuling
from gridquorum.market.settlement.suspense import SuspenseAccounts, settle_gaps
from gridquorum.market.topology.feeder_tree import ROOT
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.cases import Verdict
from gridquorum.protocol.change_rules import find_change_error
from gridquorum.protocol.changes import FeederInsertion, FeederLimits, SiteJoin
from gridquorum.protocol.encoding import decode, encode
from gridquorum.protocol.errors import DecodeError
from gridquorum.protocol.genesis import Bounds, SiteCard, sign_card
from gridquorum.protocol.parameters import MeteringParameters
from gridquorum.protocol.units import INTERVAL_MS
from tests.audit.statements import shorten_days
from tests.market.district import create_key
from tests.market.final_days import finalize_days
from tests.membership.changing_district import DRAWN_WH, create_site_card, start_district
from tests.membership.test_terms import apply_change, assert_statements_match, create_feeder_card


def insert_ring(district):
    apply_change(district, FeederInsertion(create_feeder_card("ring"), None, (0,)))
    district.install_meter("ring")
    district.step_by_meter |= dict.fromkeys((0, "check"), 2 * DRAWN_WH)
    district.step_by_meter["ring"] = round(2 * DRAWN_WH * (-district.time_ms % INTERVAL_MS) / INTERVAL_MS)
    district.run_intervals(1)
    district.step_by_meter["ring"] = 2 * DRAWN_WH


def test_inserted_parent_leaves_no_gap_in_the_open_day(tmp_path):
    district = start_district()
    insert_ring(district)
    district.run_intervals(4)
    final = finalize_days(district.state)
    assert district.members.feeder_parents == [1, None]
    assert final.findings == [] and district.state.credit.cases.open_cases == {}
    # The ring's first register is rounded to a watt-hour.
    assert all(abs(final.sum_lines(site, LineKind.FEEDER_LOSS)) < 200 for site in range(3))
    assert_statements_match(district, tmp_path, [1])


@pytest.mark.parametrize("interval_count", range(5, 9))
def test_final_days_before_and_after_an_insertion_have_no_gap(monkeypatch, interval_count):
    shorten_days(monkeypatch, 4)
    district = start_district()
    for index in range(interval_count + 18):
        insert_ring(district) if index == interval_count else district.run_intervals(1)
        district.finish_due_work()
    history = district.state.settlement.days.history
    assert len(history.meters.monitors.levels) == 3
    assert district.state.credit.cases.case_count == 0
    assert not history.suspense.balances_micros.any()


def test_dismissed_gap_keeps_its_weights_across_an_insertion():
    """The district's gap is in doubt throughout, and only site 0 draws before the insertion."""
    accounts, gap_micros = SuspenseAccounts(), np.array([[1000, 0], [0, 0], [0, 0]])
    for parents, gross_wh, rulings in (
        ([0, 0], [[30, 0], [0, 0]], []),
        ([0, 2, 0], [[0, 0], [10, 0]], [GapRuling(ROOT, Verdict.DISMISSED)]),
    ):
        network = MeterNetwork(np.array(parents), np.ones((2, 2), int), None, (), MeteringParameters())
        gaps_micros = gap_micros[: len(parents)]
        values, is_in_doubt = (
            GapValues(gaps_micros, 0 * gaps_micros, 0 * gaps_micros),
            np.arange(len(parents)) == ROOT,
        )
        accounts, _, postings = settle_gaps(
            network, accounts, values, is_in_doubt, np.array(gross_wh), rulings, 0
        )
    assert postings[0].amounts_micros.tolist() == [1500, 500]


def test_inserted_parent_limits_the_sites_of_its_child():
    district = start_district()
    insert_ring(district)
    limit_w = int(abs(district.rows_w[1:3, 0].sum(0)).max()) // 2
    apply_change(district, FeederLimits(1, 0, (Bounds(limit_w, limit_w), None)))
    while district.outcome.open_solve:
        assert district.run_solve().failure is None
    assert 0.99 * limit_w < abs(district.get_schedule_w()[1:3, 0].sum(0)).max() <= limit_w


def test_moved_balance_keeps_its_baseline():
    """The theft is within the meters' tolerance, so only the step from the baseline shows it."""
    district = start_district()
    district.run_intervals(8)
    district.step_by_meter = {1: DRAWN_WH - 450}
    insert_ring(district)
    district.run_intervals(8)
    assert [case.flag.feeder for case in district.state.credit.cases.open_cases.values()] == [0]


def test_insertion_that_makes_no_tree_of_four_levels_is_refused():
    district = start_district()
    for child in range(3):
        apply_change(district, FeederInsertion(create_feeder_card(f"level-{child}"), None, (child,)))
    card = create_feeder_card("new")
    small_meter = card.check_meter.replace_rating((1000, 1000))
    small_card = sign_card(replace(card, check_meter=small_meter), create_key("feeder", "new"))
    for insertion, expected in (
        (FeederInsertion(card, None, (3,)), "feeder 'feeder' is on level 5 of at most 4"),
        (FeederInsertion(card, 0, ()), "feeder 'new' is on level 5 of at most 4"),
        (FeederInsertion(card, None, (0,)), "feeder 'feeder' is directly below 'level-0'"),
        (FeederInsertion(card, 3, (3,)), "feeder 'level-2' is directly below the district"),
        (FeederInsertion(card, 4, ()), "must be distinct feeders of the district"),
        (FeederInsertion(card, 3, (2, 2)), "must be distinct feeders of the district"),
    ):
        assert expected in find_change_error(district.members, insertion, ())
    error = find_change_error(start_district().members, FeederInsertion(small_card, None, (0,)), ())
    assert "check meter 'mnew' is rated 1 kW" in error


def test_site_joins_with_another_feeder_for_heat():
    district = start_district()
    join = SiteJoin(create_site_card(3, feeder=("feeder", "pipe")))
    assert find_change_error(district.members, join, ()) == "the district has no feeder 'pipe'"
    apply_change(district, FeederInsertion(create_feeder_card("pipe"), None, ()))
    apply_change(district, join)
    assert district.state.roster.topology.tree.site_nodes.tolist() == [[0, 0], [1, 1], [1, 1], [1, 2]]


@pytest.mark.parametrize("feeder", [[], ["a"], ["a", "a"], ["a", None], ["a", "b", "c"]])
def test_card_has_one_encoding_of_its_feeders(feeder):
    fields = decode(encode(create_site_card(3)), list)
    with pytest.raises(DecodeError, match="must be one name, or a pair"):
        decode(encode([*fields[:4], feeder, *fields[5:]]), SiteCard)

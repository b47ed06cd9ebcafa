"""A solve that is feasible without a site's lie is published, and no real need is cut unnoticed."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.market.credit.ranges import suspend_credit
from gridquorum.market.solve.containment import MAX_CONTAINMENT_COUNT
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.encoding import decode
from gridquorum.protocol.index_sets import list_indexes
from gridquorum.protocol.outcome import ScheduleSummary
from gridquorum.protocol.units import HORIZON, QWH_PER_KWH
from gridquorum.simulation.events import SiteAttack, SiteSilent
from gridquorum.simulation.in_process import InProcessDistrict
from tests.attacks.payments import deliver_positions
from tests.market.district import FIRST_INTERVAL, LIMIT_W, District
from tests.market.final_days import finalize_days
from tests.market.limited_district import FLEXIBLE_SITE, PLANT, create_limited_scenario
from tests.market.plant_district import create_load, create_site, list_final_failures
from tests.market.records import replace_nested
from tests.market.test_credit import (
    DEPOSIT_MICROS,
    METERED_W,
    PLAUSIBLE_W,
    SITE,
    create_radial_district,
    give_history,
    run_with_firm_bid,
    sign_with_notices,
)


def run_with_retries(run_solve, max_retry_count=1):
    """Return the end of the solve's last attempt."""
    for _ in range(max_retry_count + 1):
        if not (end := run_solve()).is_retried:
            break
    return end


def test_suspect_that_sits_at_its_limit_is_held_without_a_penalty():
    district = create_radial_district()
    district.request_solve(SITE)
    assert run_with_firm_bid(district, [[LIMIT_W], [0]]).is_retried
    assert run_with_retries(lambda: run_with_firm_bid(district, [[385_000], [0]])).failure is None
    assert (district.get_schedule_w()[SITE, 0] == 300_000).all()
    assert district.state.settlement.penalties.due_micros == {}


@pytest.mark.parametrize("has_violator", [False, True])
def test_higher_draw_inside_the_range_is_held_only_beside_a_violator(has_violator):
    district = create_radial_district()
    district.lower_w[SITE, 0] = district.upper_w[SITE, 0] = 370_000
    district.request_solve(SITE)

    def create_bids():
        return [*district.create_bids([3]), district.create_bid(3, (LIMIT_W + 1) * has_violator)]

    end = district.run_solve(create_bids)
    assert SITE in end.failure.sites and end.is_retried == has_violator
    if has_violator:
        assert district.run_solve(create_bids).failure is None
        assert (district.get_schedule_w()[SITE, 0] == 300_000).all()
        assert SITE not in district.state.settlement.penalties.due_micros


def test_site_that_leaves_after_a_harmful_bid_is_held():
    district = create_radial_district()
    district.open_solve()
    district.commit([*district.create_bids([2]), district.create_bid(2, 0)])
    assert district.run_solve(lambda: district.create_bids([2])).failure is None
    assert district.get_rows()[2].is_held


@pytest.mark.parametrize(
    ("site", "intervals", "power_w"),
    [(2, slice(None), 0), (2, slice(-4, None), -100_000), (SITE, slice(None), 345_000)],
    ids=["no supply", "less supply a day ahead", "more draw"],
)
def test_defaulter_is_held_in_each_solve_until_it_asks_for_one(site, intervals, power_w):
    district = create_radial_district()
    row_w = district.get_schedule_w()[site]
    district.lower_w[site, 0, intervals] = district.upper_w[site, 0, intervals] = power_w
    for offset in (1, 2):
        assert run_with_retries(district.run_solve).failure is None
        assert district.get_rows()[site].is_held
        assert np.array_equal(district.get_schedule_w()[site], np.roll(row_w, -offset, axis=1))
    district.request_solve(site)
    end = district.run_solve()
    assert (end.failure.sites[0], end.is_retried) == (site, False)


def open_solve_with_contradiction():
    """Site 2 then supplies less the higher the price, which fits no convex cost."""
    district = create_radial_district()
    district.lower_w[SITE, 0] = district.upper_w[SITE, 0] = 320_000
    district.request_solve(2)
    district.open_solve()
    district.commit(district.create_bids())
    # As after enough rounds for its first answer to leave the history that admission checks.
    history = district.state.solve.bids.history.discard(np.arange(len(district.sites)) == 2)
    district.state = replace_nested(district.state, "solve.bids.history", history)
    district.lower_w[2, 0] = district.upper_w[2, 0] = -200_000
    return district


def test_site_that_withdraws_its_supply_too_slowly_for_admission_is_held_at_once():
    district = open_solve_with_contradiction()
    assert district.run_solve().is_retried
    district.lower_w[SITE, 0] = district.upper_w[SITE, 0] = 300_000
    assert district.run_solve().failure is None
    assert district.get_rows()[2].is_held
    assert district.state.settlement.penalties.due_micros == {}


def test_site_that_contradicts_itself_is_held_while_the_search_has_time():
    district = open_solve_with_contradiction()
    # A costly plant, so that no proof of infeasibility ends the search.
    district.lower_w[3, 0], district.demand_w[3, 0] = -200_000, 10 * district.slope_w[3, 0]
    for _ in range(2):
        district.commit(elapsed_ms=8000, closes_round=False)
    end = district.run_solve()
    assert (end.failure, end.is_retried) == (None, False)
    assert np.flatnonzero([row.is_held for row in district.get_rows()]).tolist() == [2]
    assert district.state.settlement.penalties.due_micros == {}


def test_retry_for_a_surplus_does_not_keep_standby_plant_from_ending_a_shortage():
    """Site 4 floods the district. In the retry, site 2 has failed, and site 3 runs for the first time."""
    district = create_radial_district()
    district.lower_w[4, 0] = district.upper_w[4, 0] = -LIMIT_W
    district.open_solve()
    assert district.run_solve(lambda: sign_with_notices(district)).failure.imbalance_w < 0
    district.lower_w[2, 0], district.lower_w[3, 0] = 0, -400_000
    assert district.run_solve(lambda: sign_with_notices(district)).failure is None
    assert district.get_schedule_w()[3:5, 0, 0] == pytest.approx([-290_000, -10_000], abs=10_000)


def get_totals(district):
    return decode(district.transition.documents[0].leaves[0], ScheduleSummary).totals


@pytest.mark.parametrize("deposit_micros", [100 * DEPOSIT_MICROS, DEPOSIT_MICROS, 0])
def test_need_beyond_the_metered_range_fails_no_solve_and_its_row_is_marked(deposit_micros):
    """SITE has drawn 100 kW, and needs 500 kW for one interval, 20 hours ahead. The supply is 330 kW."""
    district = create_radial_district()
    give_history(district, deposit_micros)
    for _ in range(10):
        column = FIRST_INTERVAL + 80 - district.open_solve().first_interval
        need_w = np.where(np.arange(HORIZON) == column, 500_000, METERED_W)
        district.lower_w[SITE, 0] = district.upper_w[SITE, 0] = need_w
        assert (
            run_with_retries(lambda: district.run_solve(lambda: sign_with_notices(district))).failure is None
        )
        assert district.get_schedule_w()[SITE, 0, column] == PLAUSIBLE_W
        assert list_indexes(district.get_rows()[SITE].cut_cells) == [column]
        assert (get_totals(district).cut_site_count, get_totals(district).first_cut_sites) == (1, (SITE,))


@pytest.mark.parametrize("seed", range(8))
def test_only_what_is_beyond_the_history_is_refused(seed):
    """Two sites have histories of 100 and 300 kW. Each needs less, or more than its metered range."""
    random, district = np.random.default_rng(seed), create_radial_district()
    district.lower_w[3, 0] = district.upper_w[3, 0] = 300_000
    district.lower_w[SITE, 0] = district.upper_w[SITE, 0] = METERED_W
    district.lower_w[2, 0] = -LIMIT_W
    assert district.run_solve().failure is None
    give_history(district)
    history_w, supply_w = np.array([[METERED_W], [300_000]]), int(random.integers(300_000, 500_000))
    need_w = np.repeat(history_w // 2, HORIZON, 1)
    need_w[:, 50:52] = history_w * random.choice([0.7, 1, 2, 3], (2, 1))
    district.lower_w[[SITE, 3], 0] = district.upper_w[[SITE, 3], 0] = need_w
    district.lower_w[2, 0] = -supply_w
    end = run_with_retries(lambda: district.run_solve(lambda: sign_with_notices(district)), 2)
    least_w = np.minimum(need_w, history_w)
    assert (end.failure is None) == (least_w.sum(0).max() <= supply_w + 10_000)
    if end.failure is None:
        rows_w = district.get_schedule_w()[[SITE, 3], 0]
        assert (rows_w >= least_w).all()
        for site, is_below in zip((SITE, 3), rows_w < need_w, strict=True):
            assert set(np.flatnonzero(is_below)) <= set(list_indexes(district.get_rows()[site].cut_cells))
    assert district.state.settlement.penalties.due_micros == {}


@pytest.mark.parametrize(("site", "power_w"), [(2, 0), (SITE, 345_000)], ids=["no supply", "more draw"])
def test_departure_with_a_notice_is_not_held(site, power_w):
    district = create_radial_district()
    district.lower_w[site, 0] = district.upper_w[site, 0] = power_w
    end = district.run_solve(lambda: sign_with_notices(district))
    assert (end.failure.sites[0], end.is_retried) == (site, False)


@pytest.mark.parametrize("is_needed", [True, False], ids=["supplier", "accomplice"])
def test_returning_site_cancels_a_claim_only_if_it_closes_the_gap(is_needed):
    """Site 3 is silent while SITE bids 370 kW. Then site 3 supplies the rest, or SITE takes its bid back."""
    district = create_radial_district()
    district.lower_w[SITE, 0] = district.upper_w[SITE, 0] = 370_000
    district.request_solve(SITE)
    assert district.run_solve(lambda: district.create_bids([3])).failure
    assert (district.outcome.missed_solve.sites, len(district.state.credit.claims)) == ((3,), 1)
    if is_needed:
        district.lower_w[3, 0] = -100_000
    else:
        district.lower_w[SITE, 0] = district.upper_w[SITE, 0] = 300_000
    district.request_solve(3)
    assert district.run_solve().failure is None
    assert len(district.state.credit.claims) == (not is_needed)


def set_firm_power(district, site, interval_offset, power_w):
    """The site bids `power_w` for one interval of the open solve, and 0 for the others."""
    is_selected = (
        np.arange(HORIZON) == FIRST_INTERVAL + interval_offset - district.open_solve().first_interval
    )
    district.lower_w[site, 0] = district.upper_w[site, 0] = power_w * is_selected


def record_idle_day(district, sites):
    """The rows of `sites` then no longer count as their history."""
    measured_counts = HORIZON * np.isin(np.arange(len(district.state.membership.declarations)), sites)
    credit = replace(district.state.credit.ranges, measured_counts=measured_counts)
    district.state = replace_nested(district.state, "credit.ranges", credit)


def run_with_notices(district):
    return district.run_solve(lambda: sign_with_notices(district))


@pytest.mark.parametrize("is_bought", [False, True], ids=["other interval", "bought for the same interval"])
def test_shortage_does_not_cut_a_need_that_has_not_caused_it(is_bought):
    """40 kW are spare. Sites 3 and 4 have no history."""
    district = create_radial_district()
    record_idle_day(district, [3])
    if is_bought:
        set_firm_power(district, 3, 20, 25_000)
        assert run_with_notices(district).failure is None
    set_firm_power(district, 3, 20, 25_000)
    set_firm_power(district, 4, 20 if is_bought else 80, 500_000)
    district.lower_w[2, 0] = -340_000
    assert run_with_retries(lambda: run_with_notices(district)).failure is None
    assert district.get_schedule_w()[3].max() == 25_000
    assert get_totals(district).first_cut_sites == (4,)


def run_with_overloading_liar(plant_kw, events=()):
    """The plant draws `plant_kw`, and bids its allowed draw behind the feeder of 1,000 kW."""
    attack = SiteAttack(("plant",), "false_shortage", at_minute=-1)
    scenario = create_limited_scenario("feeder", [create_load(50)], plant_kw, events=(attack, *events))
    other = create_site("other", create_load(300), electricity=(2000, 0))
    district = InProcessDistrict(replace(scenario, sites=(*scenario.sites, other)))
    district.run_until(1)
    return district


@pytest.mark.parametrize("is_silent", [False, True])
def test_silent_site_outside_a_feeder_does_not_keep_a_liars_margin(is_silent):
    district = run_with_overloading_liar(900, [SiteSilent(("other",), at_minute=-1)] * is_silent)
    assert list_final_failures(district) == []
    assert district.state.schedule.plan.power_w[PLANT, 0] == pytest.approx(900_000, abs=1000)


def test_agent_warns_once_that_its_row_is_cut(caplog):
    district = InProcessDistrict(create_limited_scenario("feeder", [create_load(300)], plant_kw=1500))
    record_idle_day(district, [PLANT])
    district.run_until(16)
    assert district.agents[PLANT].row.is_cut
    (message,) = (message for message in caplog.messages if "more collateral" in message)
    assert message.startswith(f"site {PLANT}: ")


def test_overload_does_not_cut_a_need_outside_its_feeder():
    scenario = create_limited_scenario("feeder", [create_load(300)], plant_kw=1500)
    plant, other, grid = scenario.sites
    district = InProcessDistrict(replace(scenario, sites=(plant, replace(other, feeder="other"), grid)))
    record_idle_day(district, [PLANT, FLEXIBLE_SITE])
    district.run_until(0)
    assert district.solve_ends[0].failure.feeder_name == "feeder"
    assert district.state.schedule.plan.power_w[FLEXIBLE_SITE, 0] == pytest.approx(300_000)


@pytest.mark.parametrize("sign", [1, -1], ids=["shortage", "surplus"])
def test_liars_that_take_turns_fail_no_solve_and_cut_no_trade(sign):
    """Site 2 has sold supply that its meter has not shown. Each attempt has one more liar."""
    district = District(12)
    district.lower_w[:] = district.upper_w[:] = 0
    district.lower_w[2, 0] = -400_000
    district.lower_w[SITE, 0] = district.upper_w[SITE, 0] = 300_000
    record_idle_day(district, district.sites)
    assert run_with_notices(district).failure is None
    for liar in range(3, 12):
        set_firm_power(district, liar, 80, sign * 500_000)
        if not (end := run_with_notices(district)).is_retried:
            break
    assert end.failure is None
    assert district.get_schedule_w()[1:3, 0, 0] == pytest.approx([300_000, -300_000], abs=10_000)


@pytest.mark.parametrize("sign", [1, -1], ids=["shortage", "surplus"])
def test_retry_restores_a_cut_row_that_balances_a_held_sites_row(sign):
    """SITE has traded 300 kW beyond its history with site 2, which is suspended and withdraws."""
    district = District()
    district.lower_w[:] = district.upper_w[:] = 0
    district.lower_w[2, 0] = district.upper_w[2, 0] = -sign * 300_000
    district.lower_w[SITE, 0] = district.upper_w[SITE, 0] = sign * 300_000
    record_idle_day(district, [SITE])
    assert run_with_notices(district).failure is None
    credit = suspend_credit(district.state.credit.ranges, [2], district.get_interval())
    district.state = replace_nested(district.state, "credit.ranges", credit)
    district.lower_w[2, 0, 20] = district.upper_w[2, 0, 20] = 0
    # As a store does that follows the prices of the failing attempt.
    district.lower_w[SITE, 0, 20] = district.upper_w[SITE, 0, 20] = sign * 350_000
    assert run_with_notices(district).is_retried
    district.lower_w[SITE, 0] = district.upper_w[SITE, 0] = sign * 300_000
    assert run_with_retries(lambda: run_with_notices(district), MAX_CONTAINMENT_COUNT).failure is None
    assert district.get_schedule_w()[[SITE, 2], 0, 20].tolist() == [sign * 300_000, -sign * 300_000]


@pytest.mark.parametrize("sign", [1, -1], ids=["shortage", "surplus"])
@pytest.mark.parametrize("offer_w", [5_000, 50_000, 100_000, 200_000])
def test_liars_that_bid_like_a_store_pay_once_for_the_failed_solve(offer_w, sign):
    check_store_like_liars_pay(offer_w, sign, sold_w=0)


@pytest.mark.parametrize("offer_w", [5_000, 20_000, 50_000, 80_000, 150_000])
def test_plant_that_offsets_part_of_its_withdrawal_pays_for_the_failed_solve(offer_w):
    check_store_like_liars_pay(offer_w, 1, sold_w=200_000)


def check_store_like_liars_pay(offer_w, sign, sold_w):
    """Site 3 adds 200 kW to its row in one interval, and offers `offer_w` in another that site 4 overbids."""
    district = District()
    district.lower_w[:] = district.upper_w[:] = 0
    # The next solve has this interval at index 20.
    district.lower_w[2:4, 0, 21] = district.upper_w[2:4, 0, 21] = sold_w, -sold_w
    assert district.run_solve().failure is None
    credit = district.state.credit.ranges
    credit = replace(credit, envelope_w=np.full_like(credit.envelope_w, LIMIT_W))
    district.state = replace_nested(district.state, "credit.ranges", credit)
    bids_w = sign * np.array([[sold_w, 0], [200_000 - sold_w, -offer_w], [0, offer_w + 20_000]])
    district.lower_w[2:5, 0, 20:22] = district.upper_w[2:5, 0, 20:22] = bids_w
    assert run_with_retries(lambda: run_with_notices(district)).failure
    final = finalize_days(deliver_positions(district.state))
    amounts_micros = np.array([final.sum_lines(site, LineKind.FAILED_SOLVE) for site in district.sites])
    cap_micros_per_kwh = district.state.roster.parameters.billing.price_cap_micros_per_kwh
    charged_w = amounts_micros * QWH_PER_KWH // cap_micros_per_kwh
    assert 100_000 <= charged_w[3:5].sum() == charged_w.sum() <= 200_000


def test_lie_within_the_metered_range_keeps_the_last_schedule_and_pays_once_it_is_metered():
    """SITE needs half of its metered peak, which is also all the supply, and bids the peak.

    A real need has the same bids. The readings that follow show only the half.
    """
    district = create_radial_district()
    give_history(district)
    district.lower_w[2, 0] = -METERED_W // 2
    for bid_w in (METERED_W // 2, METERED_W):
        district.lower_w[SITE, 0] = district.upper_w[SITE, 0] = bid_w
        failure = run_with_retries(lambda: run_with_notices(district), 2).failure
        assert (failure is None) == (bid_w < METERED_W)
    assert SITE in failure.sites
    assert (district.state.schedule.plan.power_w[SITE, 0] == METERED_W // 2).all()
    final = finalize_days(deliver_positions(district.state))
    amounts_micros = np.array([final.sum_lines(site, LineKind.FAILED_SOLVE) for site in district.sites])
    cap_micros_per_kwh = district.state.roster.parameters.billing.price_cap_micros_per_kwh
    assert np.flatnonzero(amounts_micros).tolist() == [SITE]
    assert amounts_micros[SITE] * QWH_PER_KWH / cap_micros_per_kwh == pytest.approx(METERED_W / 2, rel=0.1)

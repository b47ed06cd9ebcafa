"""Small versions of benchmarks/attacks.py and benchmarks/honest_runs.py, with real agents."""

import numpy as np
import pytest

from gridquorum.market.credit import ranges
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.payloads import Bid
from gridquorum.protocol.units import HEAT, INTERVAL_MS, PRICE_SCALE
from gridquorum.simulation import in_process
from gridquorum.simulation.events import LoadStep, SiteAttack
from gridquorum.simulation.generator import generate_scenario
from gridquorum.simulation.in_process import InProcessDistrict
from gridquorum.simulation.scenario import load_scenario
from gridquorum.simulation.site_attacks import ADVERSARY_BY_MODE
from tests.attacks.attack_run import ObservedDistrict
from tests.attacks.honest_run import RESTARTING_FACTORY, STANDBY_HOST, add_disruptions

SITE_COUNT, CENTRE = 6, 4
HISTORY_INTERVAL_COUNT, ATTACK_INTERVAL_COUNT = 2, 6
START_MINUTE = 15 * HISTORY_INTERVAL_COUNT + 15
FIRST_RULE_BY_MODE = {
    "out_of_bounds": "out_of_bounds",
    "equivocate": "equivocation",
    "oscillate": "non_convex",
    "phantom_supply": "beyond_limit",
    "missing_notice": "missing_notice",
    "meter_scale": "feeder_gap",
    "meter_rollback": "meter_rollback",
    "meter_forge": "meter_forgery",
}
UNFLAGGED_MODES = sorted(ADVERSARY_BY_MODE.keys() - FIRST_RULE_BY_MODE.keys())


@pytest.fixture(scope="module")
def scenario(tmp_path_factory):
    directory = tmp_path_factory.mktemp("scenario")
    generate_scenario(directory, SITE_COUNT)
    return load_scenario(directory)


@pytest.fixture(autouse=True)
def shorten_history(monkeypatch):
    monkeypatch.setattr(ranges, "MIN_HISTORY_INTERVAL_COUNT", HISTORY_INTERVAL_COUNT)


def play(scenario, mode, attackers=(CENTRE,), interval_count=ATTACK_INTERVAL_COUNT):
    district = ObservedDistrict(scenario)
    district.run_until(START_MINUTE - 1)
    district.run_attack(mode, attackers, interval_count, START_MINUTE)
    return district


@pytest.mark.parametrize(("mode", "rule"), FIRST_RULE_BY_MODE.items())
def test_detected_attack_is_contained_and_does_not_pay(scenario, mode, rule):
    honest, district = play(scenario, None), play(scenario, mode)
    assert district.flags[0].rule == rule
    assert {flag.site for flag in district.flags} <= {CENTRE, None}
    assert [record.failure for record in district.solves] == [None] * len(district.solves)
    assert district.tainted_round_count == 0
    prices = honest.list_prices()
    assert district.compute_wealth(prices)[CENTRE] < honest.compute_wealth(prices)[CENTRE]


@pytest.mark.parametrize("mode", UNFLAGGED_MODES)
def test_attack_stops_no_solve_and_flags_no_honest_site(scenario, mode):
    district = play(scenario, mode, (CENTRE, 1), interval_count=2)
    assert {flag.site for flag in district.flags} <= {CENTRE, 1}
    assert [record.failure for record in district.solves] == [None] * len(district.solves)


@pytest.mark.parametrize("attackers", [(5, CENTRE), (CENTRE, 2, 1, 3)])
def test_pausing_closing_neither_moves_the_prices_nor_prolongs_a_solve_for_long(scenario, attackers):
    honest, district = ObservedDistrict(scenario), ObservedDistrict(scenario)
    site_ids = tuple(scenario.sites[site].id for site in attackers)
    district.add_event(SiteAttack(site_ids, "pause_closing", at_minute=15))
    for run in (honest, district):
        run.run_until(16)
    honest_prices, prices = (run.state.schedule.plan.prices / PRICE_SCALE for run in (honest, district))
    assert np.abs(prices - honest_prices).max() < 0.02
    assert district.solves[-1].failure is None
    assert district.solves[-1].round_count < 100
    assert district.state.settlement.penalties.due_micros == {}


@pytest.mark.parametrize(("mode", "seed"), [("leave_closing", 2), ("pause_closing", 3)])
def test_heat_supplier_cannot_restart_the_search_for_ever(tmp_path, mode, seed):
    generate_scenario(tmp_path, 30, seed=seed)
    district = ObservedDistrict(load_scenario(tmp_path))
    centre = next(site for site in district.scenario.sites if site.kind == "energy_centre")
    district.add_event(SiteAttack((centre.id,), mode, at_minute=15))
    district.run_until(16)
    assert district.solves[-1].failure is None
    assert district.solves[-1].round_count < 100


def test_lying_check_meter_names_no_site(scenario):
    district = play(scenario, "check_meter_scale")
    assert [(flag.rule, flag.site, flag.feeder) for flag in district.flags] == [("feeder_gap", None, 0)]


def test_adaptive_attacker_passes_the_check_and_changes_its_row(scenario):
    honest, district = ObservedDistrict(scenario), ObservedDistrict(scenario)
    district.add_event(SiteAttack((scenario.sites[CENTRE].id,), "adaptive", at_solve=1, at_round=1))
    for run in (honest, district):
        run.run_until(0)
    assert district.rejection_counts[CENTRE, Reason.NON_CONVEX] == 0
    rows_w = [run.state.schedule.plan.power_w[CENTRE] for run in (honest, district)]
    assert np.abs(np.subtract(*rows_w)).max() > 100_000


def test_request_flood_gets_six_solves_at_once_and_then_one_in_45_s(scenario):
    honest, district = (play(scenario, mode, interval_count=1) for mode in (None, "request_flood"))
    assert 6 < len(district.solves) - len(honest.solves) <= 6 + 900 // 45
    assert not district.rejection_counts


def test_honest_site_that_misses_promises_obeys_its_cap(scenario):
    district = ObservedDistrict(scenario)
    district.add_event(LoadStep((scenario.sites[CENTRE].id,), "heat", 5000, at_minute=0, duration_minutes=45))
    district.run_until(46)
    assert (
        -district.state.schedule.plan.power_w[CENTRE, HEAT].min()
        <= 0.01 * scenario.sites[CENTRE].heat.max_supply_kw * 1000
    )
    assert district.state.schedule.plan.rounds[CENTRE] > 0
    district.run_until(181)
    assert -district.state.schedule.plan.power_w[CENTRE, HEAT].min() > 500_000
    assert district.flags == []


def test_restart_and_first_standby_run_cost_no_round_and_change_no_schedule(scenario, monkeypatch):
    scenario = add_disruptions(scenario, 0, restart_interval_count=4, end_minute=105, events_per_day=0)

    def run():
        noticing_sites = set()

        def collect_notices(block, _):
            bids = (entry.payload for entry in block.entries if isinstance(entry.payload, Bid))
            noticing_sites.update(bid.site for bid in bids if bid.has_notice)

        district = InProcessDistrict(scenario, MarketParameters(), INTERVAL_MS, collect_notices)
        district.run_until(105)
        return district, noticing_sites

    district, noticing_sites = run()
    monkeypatch.setattr(ranges, "MIN_HISTORY_INTERVAL_COUNT", 1000)
    unlimited, no_sites = run()
    assert noticing_sites >= {RESTARTING_FACTORY, SITE_COUNT + STANDBY_HOST}
    assert (no_sites, district.flags) == (set(), [])
    assert district.solve_ends == unlimited.solve_ends
    assert np.array_equal(district.state.schedule.plan.power_w, unlimited.state.schedule.plan.power_w)


def test_sites_that_join_in_turn_do_not_make_a_solve_overdue(tmp_path, monkeypatch):
    generate_scenario(tmp_path, 30, seed=2)
    district = ObservedDistrict(load_scenario(tmp_path))
    site_ids = [site.id for site in district.scenario.sites if site.kind not in ("energy_centre", "grid")]
    district.add_event(SiteAttack(tuple(site_ids[:24]), "join_in_turn", at_minute=15, magnitude=0.5))
    district.run_until(14)
    monkeypatch.setattr(in_process, "ROUND_MS", 400)
    district.run_until(15.1)
    assert max(solve.duration_ms for solve in district.solves) < MarketParameters().solve_timeout_ms // 2

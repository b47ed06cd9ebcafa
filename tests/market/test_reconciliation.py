import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.cases import Dispute, MeterService, Ruling, Verdict
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.units import HORIZON
from gridquorum.simulation.events import LoadStep, SiteAttack
from gridquorum.simulation.physics.meter_adversaries import ScaledMeter
from tests.market.district import District, create_key
from tests.market.metered_district import NOISE, START_INTERVAL, MeteredDistrict, create_scenario

LOADS_KW = [2_000, 1_500, 800, 400, 200, 100]
SPIKE_PRICE = 4


def start_district(seed=0):
    district = MeteredDistrict(create_scenario(LOADS_KW, seed=seed, **NOISE))
    district.publish()
    district.run(4)
    return district


def attack(district, mode, magnitude=1.0):
    event = SiteAttack(sites=("site-0",), mode=mode, magnitude=magnitude, at_minute=0)
    district.physics.start_event(event)
    return event


def vote(district, ruling, validators):
    return district.commit(
        [district.sign(ruling, district.keys.validators[index].owner) for index in validators]
    )


def list_findings(district):
    return [(flag.rule, flag.site) for flag in district.flags]


def check_owes_only_own_lines(district, site):
    own_kinds = LineKind.TRADE, LineKind.DEVIATION, LineKind.DEVIATION_ADDER, LineKind.MISSED_ROW
    own_micros = district.sum_provisional_lines(site, *own_kinds)
    assert district.sum_provisional_lines(site) == own_micros
    # The final bills add a share of the surveyed losses of 2%.
    assert district.bills[-1][site].account.uninvoiced_micros < 1.02 * own_micros
    assert district.sum_lines(site) < 1.02 * own_micros


def run_varying_days(district, day_count, seed):
    """Every site changes its load at random each hour, from supply to draw."""
    generator = np.random.default_rng(seed)
    for _ in range(day_count):
        power_w = np.zeros((len(LOADS_KW) + 1, 2, 96))
        factors = np.repeat(generator.uniform(-0.5, 1.5, (len(LOADS_KW), 24)), 4, axis=1)
        power_w[:-1, 0] = 1000 * np.array(LOADS_KW)[:, None] * factors
        district.publish(power_w)
        district.run(96)


@pytest.mark.parametrize("seed", range(3))
def test_honest_feeder_is_not_flagged(seed):
    district = start_district(seed)
    run_varying_days(district, 4, seed)
    assert district.flags == []


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("magnitude", [0.75, 0])
def test_large_site_reading_low_has_its_payouts_blocked_within_two_hours(seed, magnitude):
    district = start_district(seed)
    attack(district, "meter_scale", magnitude)
    district.run(8)
    assert list_findings(district) == [("feeder_gap", None), ("false_meter", 0)]
    assert district.flags[0].case == district.flags[1].case == 1
    stolen_micros = (1 - magnitude) * 2_000 * 2 * 200_000
    assert district.get_gap_micros() == pytest.approx(stolen_micros, rel=0.2)
    assert district.list_blocks_micros() == [district.bills[-1][0].deposit_micros] + [0] * 6


@pytest.mark.parametrize("seed", range(3))
def test_site_with_a_tenth_of_the_feeder_is_named_inside_the_band(seed):
    district = MeteredDistrict(create_scenario([500] * 10, seed=seed, **NOISE))
    district.publish()
    district.run(8)
    attack(district, "meter_scale", 0.75)
    district.run(8)
    assert list_findings(district)[-1] == ("false_meter", 0)
    assert district.list_blocked_sites() == [0]
    # The stolen 250 kWh, within the meters' tolerance of 3% of the feeder's 10,000 kWh.
    assert 0 < district.get_gap_micros() < (250 + 300) * 200_000


@pytest.mark.parametrize(("start_index", "end_index"), [(7, 40), (9, 40), (16, 40), (0, 8)])
def test_deviation_of_the_size_of_a_check_meters_lie_names_no_site(start_index, end_index):
    """The lie begins at index 8. The deviation begins just before or after it, or ends with it."""
    district = start_district()
    delta_kw = 200 if end_index == 8 else -200
    event = LoadStep(sites=("site-3",), market="electricity", delta_kw=delta_kw, at_minute=0)
    for index in range(40):
        if index == start_index:
            district.physics.start_event(event)
        if index == end_index:
            district.physics.end_event(event)
        if index == 8:
            district.physics.get_check_meter(0).adversaries.append(ScaledMeter(1.04))
        district.run(1)
    assert list_findings(district) == [("feeder_gap", None)]


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("has_grid_meter", [True, False])
def test_deviation_that_begins_with_a_check_meters_lie_names_no_site(seed, has_grid_meter):
    """The feeder's meters read exactly as if site 2 read 25% low. Only the grid connection's differs."""
    district = start_district(seed)
    district.physics.start_event(
        LoadStep(sites=("site-2",), market="electricity", delta_kw=-200, at_minute=0)
    )
    district.physics.get_check_meter(0).adversaries.append(ScaledMeter(1.04))
    district.run(7, lost_meters=() if has_grid_meter else (len(LOADS_KW),))
    assert list_findings(district) == [("feeder_gap", None)]


def test_site_with_the_same_shape_as_a_deviating_liar_is_not_named():
    district = MeteredDistrict(create_scenario(LOADS_KW, meter_noise_fraction=0.003))
    power_w = np.zeros((len(LOADS_KW) + 1, 2, 96))
    power_w[:-1, 0] = 1000 * np.array(LOADS_KW)[:, None]
    power_w[:2, 0, ::2] /= 4
    district.publish(power_w)
    district.run(8)
    # Site 0 doubles its draw at the same moment, which hides its shortfall.
    power_w[0] *= 2
    for site, row_w in enumerate(power_w):
        district.physics.buildings.adopt_set_points(site, START_INTERVAL + 9, np.roll(row_w, -9, axis=1))
    attack(district, "meter_scale", 0.75)
    district.run(8)
    assert list_findings(district) == [("feeder_gap", None)]


@pytest.mark.parametrize("seed", range(3))
def test_liar_and_site_that_deviates_with_it_are_both_blocked_and_neither_is_flagged(seed):
    district = start_district(seed)
    attack(district, "meter_scale", 0.75)
    event = LoadStep(sites=("site-1",), market="electricity", delta_kw=-500, at_minute=0)
    district.physics.start_event(event)
    district.run(8)
    assert list_findings(district) == [("feeder_gap", None)]
    assert district.list_blocked_sites() == [0, 1]
    assert district.list_blocks_micros()[0] == pytest.approx(500 * 2 * 200_000, rel=0.3)
    dispute = Dispute(1, "One production line was stopped.")
    entries = [district.sign(dispute, district.keys.sites[site].owner) for site in range(3)]
    assert district.commit(entries) == [Reason.WRONG_KEY]
    district.physics.meters[0].adversaries.clear()
    vote(district, Ruling(0, 1, Verdict.SITE_LIABLE, 0), range(3))
    district.run(1)
    assert district.list_blocked_sites() == [0], "the restitution is not final yet"
    district.publish()
    district.run(HORIZON)
    assert district.list_blocked_sites() == []
    assert district.sum_lines(1, LineKind.RESTITUTION, LineKind.PENALTY) == 0


@pytest.mark.parametrize("seed", range(3))
def test_liar_whose_own_deviation_hides_its_shortfall_is_blocked(seed):
    """Site 1 draws so much more that its meter shows a surplus. Only the feeder's meters report."""
    district = start_district(seed)
    district.physics.meters[1].adversaries.append(ScaledMeter(0.75))
    district.physics.start_event(
        LoadStep(sites=("site-1",), market="electricity", delta_kw=1200, at_minute=0)
    )
    district.run(7, lost_meters=(len(LOADS_KW),))
    # No site matches the gap, so each whose load or unused connection is large enough is a suspect.
    assert district.state.credit.cases.open_cases[1].suspects == (0, 1, 2)
    district.publish()
    for _ in range(HORIZON):
        district.run(1, lost_meters=(len(LOADS_KW),))
        account = district.bills[-1][1].account
        assert account.blocked_micros == max(
            district.get_gap_micros() - account.required_collateral_micros, 0
        )
    assert 1 in district.list_blocked_sites()


@pytest.mark.parametrize("seed", range(3))
def test_flat_liar_without_a_district_balance_is_blocked(seed):
    district, lost_meters = start_district(seed), (len(LOADS_KW),)
    attack(district, "meter_scale", 0.75)
    district.run(8, lost_meters)
    assert (0 in district.list_blocked_sites(), list_findings(district)[0]) == (True, ("feeder_gap", None))


def test_suspect_owes_nothing_for_a_gap_beyond_its_deposit():
    district = start_district()
    event = LoadStep(sites=("site-2",), market="electricity", delta_kw=-780, at_minute=0)
    district.physics.start_event(event)
    district.physics.start_event(replace(event, sites=("site-1",)))
    lie = district.physics.get_check_meter(0).adversaries
    lie.append(ScaledMeter(1.22))
    district.run(7, lost_meters=(len(LOADS_KW),))
    lie.append(ScaledMeter(2))
    district.run(8)
    assert list_findings(district) == [("feeder_gap", None)]
    assert district.get_gap_micros() > district.bills[-1][2].deposit_micros
    assert 2 in district.list_blocked_sites()
    check_owes_only_own_lines(district, 2)


@pytest.mark.parametrize("seed", range(3))
def test_large_site_that_reads_low_from_its_first_reading_is_blocked(seed):
    district = MeteredDistrict(create_scenario(LOADS_KW, seed=seed, **NOISE))
    district.publish()
    attack(district, "meter_scale", 0.75)
    district.run(8)
    assert district.list_blocked_sites() == [0]
    assert district.list_blocks_micros()[0] == pytest.approx(500 * 2 * 200_000, rel=0.3)


def test_deviation_that_matches_a_check_meters_lie_since_the_founding_names_no_site():
    district = MeteredDistrict(create_scenario(LOADS_KW, meter_noise_fraction=0.003))
    district.publish()
    district.physics.start_event(
        LoadStep(sites=("site-1",), market="electricity", delta_kw=-450, at_minute=0)
    )
    district.physics.get_check_meter(0).adversaries.append(ScaledMeter(1.1))
    district.run(40)
    assert list_findings(district) == [("feeder_gap", None)]


def test_site_without_a_feeder_is_checked_against_the_grid_connection():
    scenario = create_scenario(LOADS_KW, **NOISE)
    sites = (replace(scenario.sites[0], feeder=None), *scenario.sites[1:])
    honest, district = (MeteredDistrict(replace(scenario, sites=sites)) for _ in range(2))
    for each in (honest, district):
        each.publish()
        each.run(4)
    event = attack(district, "meter_scale", 0.75)
    district.run(8)
    # Its load is flat, so the grid connection's meter has the same shape.
    assert (list_findings(district), district.list_blocked_sites()) == ([("district_gap", None)], [0])
    assert district.list_blocks_micros()[0] == pytest.approx(500 * 2 * 200_000, rel=0.2)
    district.physics.end_event(event)
    vote(district, Ruling(0, 1, Verdict.SITE_LIABLE, 0), range(3))
    district.run(40)
    honest.run(48)
    assert district.state.credit.cases.open_cases == {}
    assert district.sum_lines(0) > honest.sum_lines(0)
    assert all(district.sum_lines(site) <= honest.sum_lines(site) for site in range(1, len(LOADS_KW)))


@pytest.mark.parametrize(
    ("gain_by_meter", "liable_site"),
    [({6: 1.1}, 6), ({0: 0.75, 7: 0.9}, 0)],
    ids=["grid connection", "site and check meter"],
)
def test_lie_that_leaves_no_feeder_gap_is_a_district_gap(gain_by_meter, liable_site):
    district = start_district()
    for meter, gain in gain_by_meter.items():
        district.physics.meters[meter].adversaries.append(ScaledMeter(gain))
    district.run(8)
    assert list_findings(district) == [("district_gap", None)]
    assert vote(district, Ruling(0, 1, Verdict.SITE_LIABLE, liable_site), range(3)) == []
    for meter in gain_by_meter:
        district.physics.meters[meter].adversaries.clear()
    district.run(1)
    restitution_micros = district.sum_lines(liable_site, LineKind.RESTITUTION)
    assert restitution_micros == pytest.approx(510 * 2 * 200_000, rel=0.3)


def test_small_site_with_a_varying_load_opens_a_case():
    district = start_district()
    district.physics.meters[4].adversaries.append(ScaledMeter(0.75))
    run_varying_days(district, 2, seed=0)
    assert list_findings(district) == [("feeder_gap", None)]


def test_lying_check_meter_costs_honest_sites_nothing_even_during_an_outage():
    honest, district = start_district(), start_district()
    for each in (honest, district):
        each.physics.start_event(
            LoadStep(sites=("site-1",), market="electricity", delta_kw=-450, at_minute=0)
        )
        each.run(8)
    lie = district.physics.get_check_meter(0).adversaries
    lie.append(ScaledMeter(1.1))
    district.run(24)
    assert list_findings(district) == [("feeder_gap", None)]
    assert district.get_gap_micros() == pytest.approx(455 * 6 * 200_000, rel=0.2)
    lie.clear()
    vote(district, Ruling(0, 1, Verdict.CHECK_METER_FALSE), range(3))
    district.run(100)
    honest.run(124)
    assert not district.final.history.suspense.balances_micros.any()
    for site in range(len(LOADS_KW)):
        assert district.sum_lines(site) == pytest.approx(honest.sum_lines(site), rel=0.002)


def test_site_that_tampered_with_the_check_meter_pays_the_penalty_and_no_restitution():
    district = start_district()
    event = attack(district, "check_meter_scale", 0.75)
    district.run(8)
    district.physics.end_event(event)
    assert vote(district, Ruling(0, 1, Verdict.DISMISSED, 0), [0]) == [Reason.OUT_OF_BOUNDS]
    assert vote(district, Ruling(1, 1, Verdict.CHECK_METER_FALSE, 0), range(3)) == []
    district.run(4)
    assert list_findings(district) == [("feeder_gap", None)]
    assert district.sum_lines(0, LineKind.RESTITUTION) == 0
    assert district.sum_lines(0, LineKind.PENALTY) == district.bills[-1][0].deposit_micros // 128


def test_quorum_ruling_takes_restitution_and_a_penalty():
    honest, district = start_district(), start_district()
    event = attack(district, "meter_scale", 0.75)
    district.run(8)
    district.physics.end_event(event)
    gap_micros = district.get_gap_micros()
    ruling = Ruling(1, 1, Verdict.SITE_LIABLE, 0, 50_000_000)
    assert vote(district, ruling, [0, 1, 1]) == [Reason.DUPLICATE]
    assert vote(district, Ruling(1, 1, Verdict.DISMISSED), [2]) == []
    assert vote(district, Ruling(0, 1, Verdict.DISMISSED), [0]) == [Reason.REPLAY]
    assert district.commit([district.sign(ruling, district.keys.sites[1].owner)]) == [Reason.WRONG_KEY]
    assert list(district.state.credit.cases.open_cases) == [1]
    assert vote(district, ruling, [3, 3]) == [Reason.DUPLICATE]
    assert vote(district, Ruling(2, 1, Verdict.DISMISSED), [2]) == [Reason.UNKNOWN_CASE]
    district.run(2)
    honest.run(10)
    # The gap also has the honest meters' errors, but the site pays for its theft and the losses of that.
    stolen_micros = honest.sum_lines(0, LineKind.DEVIATION) - district.sum_lines(0, LineKind.DEVIATION)
    assert district.sum_lines(0, LineKind.RESTITUTION) == pytest.approx(1.02 * stolen_micros, rel=0.02)
    assert gap_micros > 1.05 * stolen_micros
    assert district.sum_lines(0, LineKind.PENALTY) == 50_000_000
    assert district.sum_lines(0) > honest.sum_lines(0) + 50_000_000
    assert district.state.credit.cases.open_cases == {}


@pytest.mark.parametrize("lead_count", [0, 3, 20])
@pytest.mark.parametrize("absence", ["suspended", "silent"])
def test_thief_beside_an_absent_meter_has_its_payouts_blocked_within_two_hours(absence, lead_count):
    """Site 5's connection spans 400 kW, and site 0 steals 1,250 kW."""
    district = MeteredDistrict(create_scenario([5_000, *LOADS_KW[1:]], **NOISE))
    district.publish()
    district.run(8)
    lost_meters = (5,) if absence == "silent" else ()
    if absence == "suspended":
        district.physics.start_event(SiteAttack(sites=("site-5",), mode="meter_rollback", at_minute=0))
    district.run(lead_count, lost_meters)
    assert not any(flag.site != 5 for flag in district.flags)
    attack(district, "meter_scale", 0.75)
    district.run(8, lost_meters)
    assert set(district.list_blocked_sites()) - {5} == {0}
    # The feeder's account also has the meter errors since the neighbour's meter failed.
    assert district.list_blocks_micros()[0] >= district.get_gap_micros() > 0.9 * 1_250 * 2 * 200_000


def test_honest_site_with_a_suspended_meter_pays_nothing_for_a_thief():
    district = MeteredDistrict(create_scenario([5_000, *LOADS_KW[1:]], **NOISE))
    district.publish()
    district.run(8)
    district.physics.start_event(SiteAttack(sites=("site-5",), mode="meter_rollback", at_minute=0))
    attack(district, "meter_scale", 0.75)
    district.run(40)
    check_owes_only_own_lines(district, 5)
    assert (
        district.list_blocks_micros()[0]
        >= district.get_gap_micros()
        > 5 * district.bills[-1][5].deposit_micros
    )


def run_with_silent_spike(delta_kw, lost_meters, spike_count, feeder, prices):
    """Site 1 draws `delta_kw` beyond its row at the first of `prices`. Return what each site pays."""
    scenario = create_scenario(LOADS_KW, **NOISE)
    first, second, *others = scenario.sites
    district = MeteredDistrict(replace(scenario, sites=(first, replace(second, feeder=feeder), *others)))
    district.publish(price=np.where((np.arange(96) >= 8) & (np.arange(96) < 8 + spike_count), *prices))
    district.run(8)
    step = LoadStep(sites=("site-1",), market="electricity", delta_kw=delta_kw, at_minute=0)
    district.physics.start_event(step)
    district.run(spike_count, lost_meters)
    district.physics.end_event(step)
    district.run(6 - spike_count, lost_meters)
    district.run(6)
    assert district.flags == []
    return np.array([district.sum_lines(site) for site in range(len(LOADS_KW))]) / 1e6


@pytest.mark.parametrize("feeder", ["feeder", None])
@pytest.mark.parametrize(
    ("delta_kw", "spike_count", "prices"),
    [
        (1_400, 1, (SPIKE_PRICE, 0.2)),
        (1_400, 6, (SPIKE_PRICE, 0.2)),
        (0, 6, (SPIKE_PRICE, 0.2)),
        (1_400, 1, (0.15, 0.01)),
    ],
)
def test_withholding_readings_does_not_average_away_a_high_price(delta_kw, spike_count, prices, feeder):
    reported, withheld = (
        run_with_silent_spike(delta_kw, lost, spike_count, feeder, prices) for lost in ((), (1,))
    )
    # The meters' tolerances hide 3% of the energy.
    tolerance = 0.03 * (sum(LOADS_KW) + delta_kw) * spike_count / 4 * prices[0]
    assert withheld == pytest.approx(reported, abs=tolerance)


@pytest.mark.parametrize("delta_kw", [-2_300, 700])
@pytest.mark.parametrize("lost_meters", [(2,), (2, 7), (2, 6)], ids=["site", "check meter", "grid"])
def test_absent_meter_whose_site_moves_within_its_connection_opens_no_gap(lost_meters, delta_kw):
    district = start_district()
    step = LoadStep(sites=("site-2",), market="electricity", delta_kw=delta_kw, at_minute=0)
    district.physics.start_event(step)
    district.run(12, lost_meters)
    district.physics.end_event(step)
    district.run(4)
    assert {rule for rule, _ in list_findings(district)} == {"meter_silent"}
    assert district.state.credit.cases.open_cases == {}


@pytest.mark.parametrize("silent_count", [1, 3, 12])
def test_theft_behind_late_readings_is_found_when_they_arrive(silent_count):
    district = start_district()
    attack(district, "meter_scale", 0.75)
    district.run(silent_count, lost_meters=(0,))
    district.run(1)
    assert district.final.findings[-1].flag.rule == "feeder_gap"
    # The prompt check needs an interval with both of its readings, and postpones its first alarm.
    district.run(2)
    assert list_findings(district)[-1] == ("feeder_gap", None)
    district.run(1)
    assert district.list_blocked_sites() == [0]


def run_with_meter_outages(seed, day_count):
    """Up to six honest sites with varying loads. Each meter loses its readings a tenth of the time."""
    generator = np.random.default_rng(seed)
    loads_kw = np.rint(10 ** generator.uniform(1, 3.5, generator.integers(1, 7)))
    district = MeteredDistrict(create_scenario(loads_kw.tolist(), seed=seed, **NOISE))
    outage_counts = np.zeros(len(loads_kw) + 2, int)
    for index in range(96 * day_count):
        if index % 96 == 0:
            power_w = np.zeros((len(loads_kw) + 1, 2, 96))
            factors = np.repeat(generator.uniform(-0.5, 1.5, (len(loads_kw), 12)), 8, axis=1)
            power_w[:-1, 0] = 1000 * loads_kw[:, None] * factors
            district.publish(power_w)
        is_starting = generator.random(len(outage_counts)) < 0.02
        outage_counts = np.where(is_starting, generator.geometric(0.2, len(outage_counts)), outage_counts - 1)
        district.run(1, np.flatnonzero(outage_counts > 0).tolist())
    return district


@pytest.mark.parametrize("seed", range(3))
def test_outages_of_honest_meters_open_no_gap(seed):
    assert {rule for rule, _ in list_findings(run_with_meter_outages(seed, 2))} <= {"meter_silent"}


def test_district_is_checked_while_a_check_meter_is_silent():
    district = start_district()
    district.physics.meters[len(LOADS_KW)].adversaries.append(ScaledMeter(1.1))
    district.run(4, lost_meters=(len(LOADS_KW) + 1,))
    assert list_findings(district) == [("district_gap", None)]


def test_rebasing_a_lying_check_meter_does_not_hide_the_lie():
    district = start_district()
    district.physics.get_check_meter(0).adversaries.append(ScaledMeter(1.5))
    service = MeterService(0, len(LOADS_KW) + 1, 0, district.genesis.feeders[0].check_meter, district.time_ms)
    assert district.commit([district.sign(service, district.keys.feeders[0].owner)]) == []
    district.run(2)
    assert district.get_gap_micros() == pytest.approx(2_550 / 4 * 200_000, rel=0.1)
    district.run(1)
    assert list_findings(district) == [("feeder_gap", None)]


def test_only_the_flagged_owner_files_a_dispute():
    district = start_district()
    attack(district, "meter_rollback")
    district.run(3)
    assert list_findings(district) == [("meter_rollback", 0)]
    dispute = Dispute(1, "The meter was struck by lightning.")
    owners = [district.keys.sites[site].owner for site in (1, 0, 0)]
    assert district.commit([district.sign(dispute, key) for key in owners]) == [
        Reason.WRONG_KEY,
        Reason.DUPLICATE,
    ]
    assert district.state.credit.cases.open_cases[1].disputes == {owners[1].public_key: dispute.statement}


def test_replayed_forgery_does_not_reopen_a_case():
    district = start_district()
    event = attack(district, "meter_forge")
    readings = district.physics.advance(district.time_ms + 900_000)
    assert district.commit([reading.entry for reading in readings], readings[-1].time_ms) == [
        Reason.WRONG_KEY
    ]
    assert list_findings(district) == [("meter_forgery", 0)]
    district.physics.end_event(event)
    vote(district, Ruling(0, 1, Verdict.DISMISSED), range(3))
    assert district.commit([readings[0].entry]) == [Reason.WRONG_KEY]
    district.run(3)
    assert district.state.credit.cases.open_cases == {}


def test_equivocating_site_is_held_in_later_solves_until_a_ruling():
    district = District()
    district.open_solve()
    outcome = district.commit([*district.create_bids(), district.create_bid(2, 1)])
    assert [(flag.rule, flag.case) for flag in outcome.flags] == [("equivocation", 0), ("quarantine", 1)]
    district.run_solve()
    district.run_solve()
    assert [row.site for row in district.get_rows() if row.round == 0] == [2]
    ruling = Ruling(0, 1, Verdict.DISMISSED)
    votes = [
        sign_entry(ruling, create_key("holder", index), district.genesis.fingerprint) for index in range(3)
    ]
    assert district.commit(votes).closed_cases == (1,)
    district.run_solve()
    assert all(row.round > 0 for row in district.get_rows())

"""An honest member is not charged, and a case creates no debt."""

from copy import copy
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.market.credit import ranges
from gridquorum.market.credit.claims import Claim, list_liabilities
from gridquorum.market.credit.credit import record_failure
from gridquorum.market.metering.network import create_network
from gridquorum.market.reconciliation import suspects
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.parameters import BillingParameters, MarketParameters
from gridquorum.protocol.payments import Payment, PaymentBatch
from gridquorum.protocol.units import HORIZON, MINUTE_MS
from gridquorum.simulation.events import DeviceOutage, LoadStep
from gridquorum.simulation.physics.meter_adversaries import ScaledMeter
from gridquorum.site.specification import ConnectionLimits, Generator, Storage
from tests.attacks.attack_run import ObservedDistrict
from tests.attacks.test_money import (
    HOSPITAL,
    PLANT,
    PRICE_CAP,
    create_scenario,
    delay_readings,
    run_district,
    sum_lines,
)
from tests.market import metered_district, plant_district
from tests.market.final_days import finalize_days
from tests.market.test_late_readings import SITE_COUNT, ExactDistrict
from tests.market.test_reconciliation import LOADS_KW, attack, check_owes_only_own_lines, start_district
from tests.market.test_unseen_theft import list_energies_wh


@pytest.mark.parametrize("reading_delay_ms", [0, 5 * MINUTE_MS], ids=["timely readings", "late readings"])
def test_need_that_was_declared_and_metered_pays_no_deviation_fee(monkeypatch, reading_delay_ms):
    """From minute 14 on, the hospital declares 1,500 kW more for interval 12. The district lacks it."""
    monkeypatch.setattr(ranges, "MIN_HISTORY_INTERVAL_COUNT", 1)
    scenario = create_scenario(1800)
    hospital = replace(scenario.sites[HOSPITAL], electricity=ConnectionLimits(5000, 0))
    district = ObservedDistrict(replace(scenario, sites=(hospital, *scenario.sites[1:])))
    district.run_until(14)
    scenario.forecast.columns["extra"][12] = 1500
    district.agents[HOSPITAL].controller.set_forecast(copy(scenario.forecast), is_material=False)
    if reading_delay_ms:
        delay_readings(district, HOSPITAL, reading_delay_ms)
    district.run_until(15 * 14 + 4)
    final = finalize_days(district.state)
    assert final.sum_lines(HOSPITAL, LineKind.DEVIATION) > 0, "it was not cut"
    assert final.sum_lines(HOSPITAL, LineKind.DEVIATION_ADDER) == 0


def test_real_outage_pays_at_most_its_shortage_at_the_price_cap_for_each_failed_interval():
    """A plant that is switched off has the same entries. The district lacks 700 kW in three intervals."""
    outage = DeviceOutage(("plant",), "generator", at_minute=14, duration_minutes=30)
    district = run_district(create_scenario(1500), 4, outage)
    assert 0 < sum_lines(district, PLANT, LineKind.FAILED_SOLVE) <= 3 * 700 / 4 * PRICE_CAP
    assert sum_lines(district, HOSPITAL, LineKind.FAILED_SOLVE) == 0


@pytest.mark.parametrize("reading_period_ms", [15 * MINUTE_MS, 3 * MINUTE_MS], ids=["bids", "corrections"])
def test_store_that_moves_its_supply_to_other_scarce_intervals_pays_for_no_failed_solve(reading_period_ms):
    """It has sold its energy for intervals 20 to 23. Without the plant, 12 to 19 lack power too."""
    storage = Storage("electricity", 220, 250, 0, loss_per_hour=0.01, cost_per_kwh=0.01)
    check_only_plant_pays(storage, [-300] * 12 + [100] * 8 + [300] * 4, reading_period_ms)


def test_store_whose_energy_a_correction_buys_after_a_repair_pays_for_no_failed_solve():
    storage = Storage("electricity", 250, 250, 0, loss_per_hour=0, efficiency=1, cost_per_kwh=0.01)
    check_only_plant_pays(storage, [-300] * 8 + [100] * 8 + [0] * 4 + [300] * 4, 15 * MINUTE_MS, 150)


def check_only_plant_pays(storage, first_loads_kw, reading_period_ms, outage_minutes=None):
    loads_kw = dict(enumerate(first_loads_kw + [-300] * 72)) | {2: 300}
    scenario = create_scenario(2200, extra_load_kw=loads_kw)
    hospital, store, plant, grid = scenario.sites
    sites = (
        hospital,
        replace(store, devices=(plant_district.create_load(200),)),
        replace(plant, devices=(Generator("electricity", 100, 0.1),)),
        grid,
        replace(store, id="battery", devices=(storage,), electricity=ConnectionLimits(250, 250)),
    )
    outage = DeviceOutage(("plant",), "generator", at_minute=65, duration_minutes=outage_minutes)
    district = ObservedDistrict(replace(scenario, sites=sites, events=(outage,)), reading_period_ms)
    district.run_until(15 * 25 + 1)
    final = finalize_days(district.state)
    assert final.sum_lines(PLANT, LineKind.FAILED_SOLVE) > 0
    assert final.sum_lines(len(sites) - 1, LineKind.FAILED_SOLVE) == 0


def test_store_that_charges_for_a_scarce_interval_claims_no_need():
    district = start_district()
    interval, shape = (
        district.state.settlement.unsettled_interval + 2 * HORIZON,
        (district.topology.site_count, 2, HORIZON),
    )
    bids_w = np.zeros(shape, np.int64)
    bids_w[:2, 0, :2] = [[80_000, -80_000], [80_000, 0]]
    positions = {interval + offset: Mock(power_w=bids_w[..., offset]) for offset in range(2)}
    failure = Mock(market=0, interval=interval, imbalance_w=50_000, feeder=None)
    vectors = bids_w, bids_w, np.ones(shape, np.int64), 50_000 * (np.arange(HORIZON) == 0)
    claim = record_failure(
        district.topology, district.state.credit, positions, failure, interval, *vectors
    ).claims[0]
    assert claim.bids_w[:2].tolist() == [0, 80_000]


def test_store_that_charges_during_the_outage_of_its_site_claims_no_need():
    """Site 0 has a load of 1,000 kW and a store of 230 kW. Its generator and site 1 have failed."""
    district = start_district()
    topology, interval = district.topology, district.state.settlement.unsettled_interval + 2 * HORIZON
    rows_w, bids_w = np.zeros((2, topology.site_count, 2, HORIZON), np.int64)
    rows_w[:2, 0, :2], bids_w[0, 0, :2] = [[460_000], [-1_000_000]], [1_230_000, 770_000]
    positions = {interval + offset: Mock(power_w=rows_w[..., offset]) for offset in range(2)}
    failure = Mock(market=0, interval=interval, imbalance_w=1_230_000, feeder=None)
    vectors = bids_w, rows_w, np.ones_like(bids_w), bids_w[0, 0]
    claim = record_failure(topology, district.state.credit, positions, failure, interval, *vectors).claims[0]
    # Without a new schedule its agent stays near its row, so the store supplies in the first interval.
    network, metered_w = create_network(topology), bids_w[..., 1]
    liabilities = list_liabilities(network, claim, metered_w, rows_w[..., 0], rows_w[:, 1, 0], 10_000)
    assert liabilities == [(1, 1_000_000, False)]


@pytest.mark.parametrize(
    ("spare_kw", "moved_kw", "expected_sites"),
    [(0, 0, [1]), (280, 0, [1]), (290, 0, [0]), (400, 0, [0]), (290, 300, [0, 1]), (280, 200, [1])],
)
def test_false_need_is_liable_unless_a_withdrawal_alone_fails_the_solve(spare_kw, moved_kw, expected_sites):
    """Site 0 bids a false need of 1,000 kW, of which `moved_kw` count as moved. Site 1 withdraws 300 kW."""
    network = create_network(topology := start_district().topology)
    positions_w, bids_w, zeros_w = np.zeros((3, topology.site_count, 2), np.int64)
    positions_w[1, 0], bids_w[0, 0] = -300_000, 1000 * (1000 - moved_kw)
    vectors_w = bids_w[:, 0], positions_w[:, 0], positions_w[:, 0]
    claim = Claim(0, 0, 0, 1000 * (1300 - spare_kw), *vectors_w, None, moved_w=1000 * moved_kw)
    liabilities = list_liabilities(network, claim, zeros_w, positions_w, zeros_w[:, 0], 10_000)
    assert [item.site for item in liabilities] == expected_sites


@pytest.mark.parametrize(("used_percent", "expected_sites"), [(26, [0]), (49, [0]), (51, [])])
def test_need_in_all_scarce_intervals_is_false_below_half(used_percent, expected_sites):
    """Site 0 adds 1,000 kW to its row in the worst interval, and 500 kW in most others."""
    district = start_district()
    topology, interval = district.topology, district.state.settlement.unsettled_interval + 2 * HORIZON
    rows_w, bids_w = np.zeros((2, topology.site_count, 2, HORIZON), np.int64)
    bids_w[0, 0] = [1_000_000, *[500_000] * (HORIZON - 6), *[0] * 5]
    positions = {interval + offset: Mock(power_w=rows_w[..., offset]) for offset in range(HORIZON)}
    failure = Mock(market=0, interval=interval, imbalance_w=400_000, feeder=None)
    vectors = bids_w, rows_w, np.ones_like(bids_w), bids_w[0, 0] - 600_000
    claim = record_failure(topology, district.state.credit, positions, failure, interval, *vectors).claims[0]
    network, metered_w = create_network(topology), bids_w[..., 0] * used_percent // 100
    liabilities = list_liabilities(network, claim, metered_w, rows_w[..., 0], rows_w[:, 1, 0], 10_000)
    assert [item.site for item in liabilities if item.is_false] == expected_sites


@pytest.mark.parametrize(("withdrawn_w", "expected_sites"), [(1, [0]), (50_000, [0, 1])])
def test_withdrawal_within_the_tolerance_is_not_liable_beside_an_outage(withdrawn_w, expected_sites):
    network = create_network(topology := start_district().topology)
    positions_w, zeros_w = np.zeros((2, topology.site_count, 2), np.int64)
    positions_w[:2, 0] = -100_000, -withdrawn_w
    claim = Claim(0, 0, 0, 100_000 + withdrawn_w, zeros_w[:, 0], positions_w[:, 0], positions_w[:, 0], None)
    liabilities = list_liabilities(network, claim, zeros_w, positions_w, zeros_w[:, 0], 10_000)
    assert [item.site for item in liabilities] == expected_sites


@pytest.mark.parametrize(
    ("withdrawn_w", "moving_sites", "is_liable"),
    [(1000, (0,), False), (50_000, (), False), (50_000, (0,), True)],
)
def test_secondary_claim_spares_an_outage_and_the_losses_of_a_store(withdrawn_w, moving_sites, is_liable):
    network = create_network(topology := start_district().topology)
    positions_w, zeros_w = np.zeros((2, topology.site_count, 2), np.int64)
    positions_w[0, 0] = -withdrawn_w
    vectors_w = zeros_w[:, 0], positions_w[:, 0], positions_w[:, 0]
    claim = Claim(0, 0, 0, withdrawn_w, *vectors_w, None, is_secondary=True, moving_sites=moving_sites)
    assert bool(list_liabilities(network, claim, zeros_w, positions_w, zeros_w[:, 0], 10_000)) == is_liable


def start_false_check_meter():
    """The other feeder is so large that the district's balance cannot tell which meter is false."""
    scenario = metered_district.create_scenario([*LOADS_KW, 100_000], **metered_district.NOISE)
    *sites, large_site, grid = scenario.sites
    sites += [replace(large_site, feeder="other"), grid]
    district = metered_district.MeteredDistrict(replace(scenario, sites=tuple(sites)))
    district.publish()
    district.run(4)
    district.physics.get_check_meter(0).adversaries.append(ScaledMeter(1.05))
    return district


def test_false_check_meter_blocks_no_payout_while_the_collateral_covers_its_gap():
    district = start_false_check_meter()
    district.run(8)
    assert district.list_blocked_sites() == []


def test_false_check_meter_asks_no_site_to_pay_although_its_gap_exceeds_their_deposits():
    district = start_false_check_meter()
    district.run(HORIZON - 4)
    district.publish()
    district.run(HORIZON)
    assert district.list_blocked_sites()
    for site in range(len(LOADS_KW)):
        check_owes_only_own_lines(district, site)


def check_bypass_is_secured(metered_kw, bypass_kw):
    """Site 0 meters and bids `metered_kw`, by interval, and draws `bypass_kw` more from interval 8 on."""
    district = ExactDistrict(0)
    batch = PaymentBatch(1, 1, (Payment(0, 10**11),))
    assert district.commit([district.sign(batch, keys.owner) for keys in district.keys.validators[:2]]) == []
    power_w = np.zeros((SITE_COUNT + 1, 2, HORIZON), np.int64)
    power_w[0, 0], power_w[1, 0] = 1000 * metered_kw, 450_000
    district.publish(power_w)
    district.true_wh[:SITE_COUNT, 1:] = power_w[:-1, 0, :-1] // 4
    district.true_wh[SITE_COUNT:] = district.true_wh[:SITE_COUNT].sum(0)
    district.true_wh[SITE_COUNT:, 8:] += 250 * bypass_kw
    for index in range(HORIZON - 1):
        district.run_interval(offsets_ms=())
        gap_micros, bill = district.get_gap_micros(), district.bills[-1][0]
        # What would remain if it withdrew all that it may, and its bills were cleared.
        kept_micros = bill.deposit_micros - bill.account.payable_micros - bill.account.uninvoiced_micros
        assert index < 12 or kept_micros >= gap_micros > 0


@pytest.mark.parametrize("seed", range(6))
def test_thief_cannot_withdraw_the_gap_whatever_its_meter_shows_later(seed):
    generator, metered_kw = np.random.default_rng(seed), np.full(HORIZON, 340)
    start = generator.integers(14, 30)
    metered_kw[start : start + (0, 1, HORIZON)[seed % 3]] = generator.integers(0, 100)
    check_bypass_is_secured(metered_kw, generator.integers(80, 160))


def test_bypass_that_exceeds_the_metered_load_is_secured():
    check_bypass_is_secured(np.full(HORIZON, 200), 250)


def test_gap_beyond_a_suspects_base_collateral_cannot_be_withdrawn():
    check_bypass_is_secured(np.full(HORIZON, 20), 750)


def run_gap(gap_kw, is_theft):
    """Site 0 meters 200 kW and bypasses `gap_kw`, or else its feeder's check meter reads that much high.

    The other feeder is so large that the gap is within the tolerance of the grid's meter.
    """
    loads_kw = [200, 1500, 800, 100_000]
    scenario = metered_district.create_scenario(loads_kw)
    *sites, large_site, grid = scenario.sites
    district = metered_district.MeteredDistrict(
        replace(scenario, sites=(*sites, replace(large_site, feeder="other"), grid))
    )
    district.publish()
    district.run(4)
    if is_theft:
        district.physics.start_event(LoadStep(("site-0",), "electricity", gap_kw, at_minute=0))
        district.physics.meters[0].adversaries.append(ScaledMeter(200 / (200 + gap_kw)))
    else:
        grid_error = gap_kw / sum(loads_kw)
        assert grid_error < district.roster.parameters.metering.meter_tolerance_ppm / 1e6
        district.physics.get_check_meter(0).adversaries.append(ScaledMeter(1 + gap_kw / sum(loads_kw[:-1])))
        district.physics.meters[len(loads_kw)].adversaries.append(ScaledMeter(1 + grid_error))
    return district, list_energies_wh(district)


@pytest.mark.parametrize("gap_kw", [150, 900], ids=["within the connection", "beyond the connection"])
def test_bypass_has_the_readings_of_a_false_check_meter_and_opens_a_case_that_bills_nobody(gap_kw):
    (district, stolen_wh), (_, honest_wh) = (run_gap(gap_kw, is_theft) for is_theft in (True, False))
    assert np.abs(stolen_wh - honest_wh).max() <= 2
    assert [flag.rule for flag in district.flags] == ["feeder_gap"]
    assert district.get_gap_micros() == pytest.approx(2 * gap_kw * 0.2 * 1e6, rel=0.01)
    for site in range(3):
        check_owes_only_own_lines(district, site)


def test_idle_meter_hides_no_bypass_on_its_feeder():
    """Site 2's register has not stepped since its first reading, which is no round number."""
    district = ExactDistrict(0, deviating_sites=())
    district.true_wh[2] = 0
    district.true_wh[SITE_COUNT:] = district.true_wh[:SITE_COUNT].sum(0)
    district.true_wh[SITE_COUNT:, 8:] += 50_000
    for _ in range(10):
        district.run_interval(offsets_ms=())
    assert [flag.rule for flag in district.flags] == ["feeder_gap"]


def test_departed_site_is_no_suspect_of_a_later_bypass():
    """No reading matches the gap, and each connection could carry it. Site 2 has left."""
    evidence, gap_wh = suspects.create_evidence(3, 1), 50_000
    evidence.misfits_wh[:] = evidence.sums_wh[:] = gap_wh
    evidence.sample_counts[:] = suspects.MIN_SAMPLE_COUNT
    result, sites = SimpleNamespace(step_wh=np.full((1, 2), gap_wh)), np.arange(3)
    gross_wh, headroom_wh = np.zeros((3, 2), np.int64), np.full((3, 2), gap_wh)
    attribution = suspects.attribute_gap(evidence, result, 0, 0, sites, gross_wh, headroom_wh, sites != 2)
    assert attribution.suspects == (0, 1)


def test_thief_that_bids_as_it_meters_has_only_its_own_payouts_blocked():
    district = start_district()
    attack(district, "meter_scale", 0.75)
    power_w = np.zeros((len(LOADS_KW) + 1, 2, HORIZON))
    power_w[:-1, 0] = 1000 * np.array(LOADS_KW)[:, None]
    power_w[0] *= 0.75
    district.publish(power_w)
    district.physics.buildings.adopt_set_points(
        0, district.state.settlement.unsettled_interval, power_w[0] / 0.75
    )
    district.run(8)
    assert district.list_blocked_sites() == [0]


def test_bills_pay_the_grid_connection_its_peak_charge():
    """The works draws 300 kW, and 600 kW in one interval. That adds 100 kW to the month's peak."""
    grid = plant_district.create_grid_site(2000, 0, peak_charge_per_kw=1, base_peak_kw=500)
    load = plant_district.create_load(600, profile="load")
    works = plant_district.create_site("works", load, electricity=(1000, 0))
    profile = np.where(np.arange(HORIZON) == 1, 1, 0.5)
    parameters = MarketParameters(billing=BillingParameters(peak_charge_micros_per_kw=1_000_000))
    district = plant_district.start_district((grid, works), columns={"load": profile}, parameters=parameters)
    district.run_until(31)
    assert -finalize_days(district.state).sum_lines(0) / 1e6 > (300 + 600) / 4 * 0.2 + 100 - 1

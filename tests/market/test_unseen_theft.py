"""A meter that reads a quarter too low opens a case, unless honest meters could give the same readings."""

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arithmetic import PPM
from gridquorum.protocol.parameters import MeteringParameters
from gridquorum.protocol.units import HORIZON
from gridquorum.simulation.events import LoadStep
from gridquorum.simulation.physics.meter_adversaries import ScaledMeter
from tests.known_bugs import mark_known_bug
from tests.market import plant_district
from tests.market.metered_district import MeteredDistrict, create_scenario
from tests.market.test_late_readings import GRID, ExactDistrict

SITE_COUNT, LOAD_KW = 10, 500
FLAT_LOADS, CHANGED_LOADS = np.ones(SITE_COUNT), np.array([1, 1, *[-2, 2] * 4])
THIEF_GAINS = np.array([0.75, *[1] * (SITE_COUNT + 1)])


def change_loads(district, factors):
    """Schedule each site's factor of LOAD_KW, and run until that schedule begins."""
    power_w = np.zeros((SITE_COUNT + 1, 2, HORIZON))
    power_w[:-1, 0] = 1000 * LOAD_KW * np.array(factors)[:, None]
    district.publish(power_w)
    district.run(int(district.time_ms >= district.start_ms))


def start_heat_district(has_feeder=False):
    works = plant_district.create_site("works", plant_district.create_load(800, "heat"), heat=(1000, 0))
    scenario = create_scenario([1])
    works = replace(works, feeder=scenario.sites[0].feeder) if has_feeder else works
    sites = works, plant_district.create_boiler_site(1000), plant_district.create_grid_site(100, 100)
    district = MeteredDistrict(replace(scenario, sites=sites, feeders=scenario.feeders if has_feeder else ()))
    power_w = np.zeros((len(sites), 2, HORIZON))
    power_w[:2, 1] = [[800_000], [-800_000]]
    district.publish(power_w)
    district.run(8)
    return district


@mark_known_bug("no meter measures what the heat network stores or loses")
def test_theft_of_heat_without_a_feeder_opens_a_case():
    district = start_heat_district()
    district.physics.meters[0].adversaries.append(ScaledMeter(0.75))
    district.run(HORIZON - 8)
    assert district.flags


def test_theft_of_heat_behind_a_feeder_opens_a_case_and_a_lower_load_does_not():
    honest, district = start_heat_district(has_feeder=True), start_heat_district(has_feeder=True)
    honest.physics.start_event(LoadStep(sites=("works",), market="heat", delta_kw=-200, at_minute=0))
    district.physics.meters[0].adversaries.append(ScaledMeter(0.75))
    honest.run(24)
    district.run(2)
    assert honest.flags == []
    assert [flag.rule for flag in district.flags] == ["feeder_gap"]


def list_energies_wh(district):
    """Run two hours, and return by interval, meter and market the energy that the readings show."""
    energies_wh = []
    for _ in range(8):
        district.run(1)
        energies_wh.append(district.state.metering.last_interval[0])
    return np.array(energies_wh)


def test_theft_of_heat_without_a_feeder_has_the_readings_of_a_lower_load():
    honest, district = start_heat_district(), start_heat_district()
    honest.physics.start_event(LoadStep(sites=("works",), market="heat", delta_kw=-200, at_minute=0))
    district.physics.meters[0].adversaries.append(ScaledMeter(0.75))
    assert np.abs(list_energies_wh(district) - list_energies_wh(honest)).max() <= 1
    assert honest.flags == []


def measure_energies_wh(phases):
    """Each phase has the scheduled and the true factors of LOAD_KW by site, and the gains by meter."""
    district, energies_wh = MeteredDistrict(create_scenario([LOAD_KW] * SITE_COUNT)), []
    for scheduled, true, gains in phases:
        change_loads(district, scheduled)
        for site, factor in enumerate(true):
            row_w = np.array([[1000 * LOAD_KW * factor], [0]]).repeat(HORIZON, 1)
            district.physics.buildings.adopt_set_points(
                site, district.state.settlement.unsettled_interval, row_w
            )
        for meter, gain in zip(district.physics.meters, gains, strict=True):
            meter.adversaries[:] = [ScaledMeter(gain)]
        energies_wh.append(list_energies_wh(district))
    assert district.flags == []
    return np.array(energies_wh)


def check_honest_twin(thief_phases, site_errors):
    """Honest meters with `site_errors`, whose sites draw a little more or less, show the same energies."""
    site_gains = 1 + np.array(site_errors)
    loads = [true * gains[:SITE_COUNT] / site_gains for _, true, gains in thief_phases]
    # The grid's meter and the check meter.
    gains = np.append(site_gains, [thief_phases[0][1].sum() / loads[0].sum()] * 2)
    assert np.abs(gains - 1).max() < MeteringParameters().meter_tolerance_ppm / PPM
    honest_phases = [(phase[0], true, gains) for phase, true in zip(thief_phases, loads, strict=True)]
    # Each energy is the difference of two registers in whole Wh.
    assert np.abs(measure_energies_wh(thief_phases) - measure_energies_wh(honest_phases)).max() <= 2


def test_theft_from_the_first_reading_has_the_readings_of_honest_meters():
    check_honest_twin([(FLAT_LOADS, FLAT_LOADS, THIEF_GAINS)], [-0.013] * SITE_COUNT)


def test_theft_at_a_change_in_the_mix_of_loads_has_the_readings_of_honest_meters():
    phases = [(FLAT_LOADS, FLAT_LOADS, np.ones(SITE_COUNT + 2)), (CHANGED_LOADS, CHANGED_LOADS, THIEF_GAINS)]
    # The error with which both phases balance.
    error = 5 / 347
    check_honest_twin(phases, 1 / (1 + error * np.sign(CHANGED_LOADS)) - 1)


def run_beside_coarse_meter(is_theft):
    """Site 2's register stays at 21 MWh. From index 4 on, it or a bypass draws 50 kWh in each interval."""
    district = ExactDistrict(0, (), np.array([1, 1, 1000 if is_theft else 1_000_000, 1, 1]))
    district.true_wh[2] = 0
    district.true_wh[GRID:] = district.true_wh[:GRID].sum(0)
    district.true_wh[GRID:, 4:] += 50_000
    district.true_wh[2, 4:] += 50_000 * (not is_theft)
    for _ in range(12):
        district.run_interval()
    return district


def test_theft_beside_an_idle_meter_opens_a_case_within_two_hours():
    assert run_beside_coarse_meter(is_theft=True).flags


def test_coarse_register_with_the_same_readings_opens_no_case():
    district = run_beside_coarse_meter(is_theft=False)
    assert district.flags == district.final.findings == []

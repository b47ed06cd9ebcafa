"""A meter that reads a quarter too low must open a case."""

import numpy as np
from msgspec.structs import replace

from gridquorum.protocol.units import HORIZON
from gridquorum.simulation.physics.meter_adversaries import ScaledMeter
from tests.known_bugs import mark_known_bug
from tests.market import plant_district
from tests.market.metered_district import NOISE, MeteredDistrict, create_scenario

SITE_COUNT, LOAD_KW = 10, 500


def start_district():
    """Site 0 has a tenth of the feeder. Its theft is found within two hours if it begins later by itself."""
    district = MeteredDistrict(create_scenario([LOAD_KW] * SITE_COUNT, **NOISE))
    district.publish()
    return district


@mark_known_bug("a gap within the meters' tolerance is found only as a change")
def test_theft_from_the_first_reading_opens_a_case():
    district = start_district()
    district.physics.meters[0].adversaries.append(ScaledMeter(0.75))
    district.run(HORIZON)
    assert district.flags


@mark_known_bug("honest meters' gains could explain a small step at a change in the mix of loads")
def test_theft_that_begins_with_a_change_in_the_mix_of_loads_opens_a_case():
    district = start_district()
    district.run(8)
    power_w = np.zeros((SITE_COUNT + 1, 2, HORIZON))
    power_w[:-1, 0] = 1000 * LOAD_KW * np.array([1, 1, *[-2, 2] * 4])[:, None]
    district.publish(power_w)
    district.run(1)
    district.physics.meters[0].adversaries.append(ScaledMeter(0.75))
    district.run(HORIZON - 1)
    assert district.flags


@mark_known_bug("the district's balance covers only electricity")
def test_theft_of_heat_without_a_feeder_opens_a_case():
    works = plant_district.create_site("works", plant_district.create_load(800, "heat"), heat=(1000, 0))
    sites = works, plant_district.create_boiler_site(1000), plant_district.create_grid_site(100, 100)
    district = MeteredDistrict(replace(create_scenario([1]), sites=sites, feeders=()))
    power_w = np.zeros((len(sites), 2, HORIZON))
    power_w[:2, 1] = [[800_000], [-800_000]]
    district.publish(power_w)
    district.run(8)
    district.physics.meters[0].adversaries.append(ScaledMeter(0.75))
    district.run(HORIZON - 8)
    assert district.flags

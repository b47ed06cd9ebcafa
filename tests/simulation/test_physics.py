import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.simulation.events import DeviceOutage, LoadStep, SiteAttack, SiteSilent
from gridquorum.simulation.in_process import InProcessDistrict
from gridquorum.site.specification import Pv
from tests.market.metered_district import NOISE, MeteredDistrict, create_scenario


def test_readings_do_not_depend_on_the_clock_steps():
    runs = []
    for step_ms in (INTERVAL_MS, 7_500):
        district = MeteredDistrict(create_scenario([400, 100], **NOISE), 60_000)
        times_ms = range(district.start_ms, district.start_ms + 2 * INTERVAL_MS + 1, step_ms)
        runs.append([reading for time_ms in times_ms for reading in district.physics.advance(time_ms)])
    assert [reading[:2] for reading in runs[0]] == [reading[:2] for reading in runs[1]]
    registers_wh = [[reading.entry.payload.registers_wh for reading in run] for run in runs]
    assert np.abs(np.subtract(*registers_wh)).max() <= 1
    offsets_s = [(reading.time_ms - district.start_ms) // 1000 for reading in runs[0] if reading.meter == 1]
    assert offsets_s == sorted([0, 4, 900, 904, 1800, *range(15, 1800, 60)])


def test_grid_and_check_meter_see_a_load_step_within_seconds():
    district = MeteredDistrict(create_scenario([400, 100], feeder_loss_fraction=0.02), 60_000)
    district.physics.advance(district.start_ms + 100_000)
    district.physics.start_event(LoadStep(sites=("site-0",), market="electricity", delta_kw=500, at_minute=0))
    assert district.physics.compute_power_w()[:, 0].tolist() == [900_000, 100_000, -1_020_000, 1_020_000]
    readings = district.physics.advance(district.start_ms + 105_000)
    offsets_ms = [(reading.time_ms - district.start_ms, reading.meter) for reading in readings]
    assert offsets_ms == [(offset_ms, meter) for offset_ms in (100_000, 104_000) for meter in (0, 2, 3)]


def test_phantom_supplier_delivers_nothing():
    district = MeteredDistrict(create_scenario([400, 100]))
    power_w = np.zeros((3, 2, 96))
    power_w[:2, 0] = -150_000
    district.publish(power_w)
    district.physics.start_event(SiteAttack(sites=("site-0",), mode="phantom_supply", at_minute=0))
    district.run(1)
    assert district.physics.compute_power_w()[:3, 0].tolist() == [400_000, -150_000, -250_000]


def test_outage_is_a_deviation_only_until_the_site_has_replanned():
    outage = DeviceOutage(sites=("site-0",), device_type="pv", at_minute=15, duration_minutes=60)
    silence = SiteSilent(sites=("site-1",), at_solve=2, at_round=1, duration_minutes=20)
    scenario = create_scenario([400, 400], extra_devices=[Pv(profile=1.0, peak_kw=100)])
    district = InProcessDistrict(replace(scenario, events=(outage, silence)))
    district.run_until(46)
    scheduled_kw = [bills[0].scheduled_w[0] / 1000 for _, bills in district.bills]
    metered_kw = [bills[0].metered_wh[0] / 250 for _, bills in district.bills]
    assert scheduled_kw == pytest.approx([300, 300, 400], abs=1)
    assert metered_kw == pytest.approx([300, 400, 400], abs=1)
    assert [end.failure for end in district.solve_ends] == [None] * len(district.solve_ends)
    assert district.flags == []

"""The worked examples of docs/meters.md have the values that the market's rules give."""

from pathlib import Path

import numpy as np
import pytest

from gridquorum.protocol.units import HORIZON, INTERVAL_MS, MINUTE_MS
from gridquorum.simulation.physics.meter_adversaries import ScaledMeter
from tests.market.metered_district import MeteredDistrict, create_scenario

TEXT = (Path(__file__).parents[2] / "docs" / "meters.md").read_text()


def read_table(first_heading):
    lines = TEXT.split(f"\n| {first_heading} |")[1].split("\n\n")[0].splitlines()[2:]
    return [[cell.strip("`") for cell in line.strip("| ").split(" | ")] for line in lines]


def test_admission():
    district = MeteredDistrict(create_scenario([200], limit_kw=600))
    assert district.genesis.sites[0].meter.rating_w[0] == 1_200_000
    for minute, register_kwh, offset_kwh, verdict, _ in read_table("Minute"):
        time_ms = district.start_ms + int(minute) * MINUTE_MS
        values_wh = [(1000 * int(value), 0, 0, 0) for value in (register_kwh, offset_kwh)]
        reasons = district.commit([district.physics.meters[0].sign_reading(time_ms, *values_wh)], time_ms)
        assert ([reason.name.lower() for reason in reasons] or ["saved"]) == [verdict]


@pytest.mark.parametrize("has_check_meter", [False, True])
def test_outage(has_check_meter):
    row_wh, true_wh, provisional_wh, *final_wh = (
        1000 * np.array(cells, int) for _, *cells in read_table("kWh")
    )
    district, power_w = MeteredDistrict(create_scenario([200], limit_kw=600)), np.zeros((2, 2, HORIZON))
    power_w[0, 0, :3] = 4 * row_wh
    district.publish(power_w)
    for index, total_wh in enumerate(np.cumsum([5_000_000, *true_wh]).tolist()):
        time_ms = district.start_ms + index * INTERVAL_MS
        meters = (
            district.physics.meters[:1] * (index in (0, 3)) + district.physics.meters[-1:] * has_check_meter
        )
        district.commit([meter.sign_reading(time_ms, (total_wh, 0, 0, 0)) for meter in meters], time_ms)
        district.commit(time_ms=district.state.settlement.deadline_ms)
    assert [bills[0].metered_wh[0] for bills in district.bills] == provisional_wh.tolist()
    assert district.final.list_energies_wh(0) == final_wh[has_check_meter].tolist()


def test_gap():
    district = MeteredDistrict(create_scenario([400, 400, 200]))
    district.publish()
    district.run(7)
    for _, *values_kwh, case in read_table("Interval"):
        district.run(1)
        *sites_kwh, _, check_kwh = np.rint(district.state.metering.last_interval[0][:, 0] / 1000)
        assert list(map(int, values_kwh)) == [check_kwh, sum(sites_kwh), check_kwh - sum(sites_kwh)]
        assert ([flag.rule for flag in district.flags] or ["none"]) == [case]
        district.physics.meters[0].adversaries[:] = [ScaledMeter(0.75)]

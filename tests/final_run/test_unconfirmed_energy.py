"""What a meter's registers show beyond its net energy, and what an idle one shows."""

import numpy as np
import pytest

from gridquorum.market.metering.pages import REGISTERS_WH
from gridquorum.market.settlement.overruns import find_unmetered_sites
from gridquorum.market.topology.feeder_tree import ROOT
from gridquorum.protocol.final_bills import Quality
from tests.final_run.districts import District, settle_district
from tests.known_bugs import mark_known_bug


@pytest.mark.parametrize("gain", [1, 0.75])
@pytest.mark.parametrize("site", [0, 4], ids=["consumer", "prosumer"])
def test_amount_in_both_registers_changes_no_bill_and_no_finding(site, gain):
    district = District(0, is_noisy=True, load_range_wh=(100_000, 100_001))
    district.gains[site, 0, 40:] *= gain
    readings = district.sign_all_readings()
    expected = settle_district(district, readings)
    assert bool(expected.findings) == (gain < 1)
    electricity = slice(REGISTERS_WH.start, REGISTERS_WH.start + 2)
    readings[site][:, electricity] += 150_000 * np.arange(len(readings[site]))[:, None]
    ledger = settle_district(district, readings)
    assert ledger.findings == expected.findings
    assert ledger.sum_lines().tolist() == expected.sum_lines().tolist()


@pytest.mark.parametrize("period_minutes", [1, 15])
@pytest.mark.parametrize("age_ms", [10_000, 60_000, 300_000, 900_000])
def test_idle_intervals_are_measured_if_the_register_updates_in_each(age_ms, period_minutes):
    district = District(0)
    district.true_wh[1, 0, 40:44] = district.true_wh[1, 0, 50] = 0
    district.ages_ms[1] = age_ms
    district.update_flows()
    ledger = settle_district(district, district.sign_all_readings(period_minutes))
    assert (ledger.stack_energies("qualities")[1, 0] == Quality.MEASURED).all()
    assert np.array_equal(ledger.stack_energies()[1, 0], district.true_wh[1, 0, :96])


@pytest.mark.parametrize(
    "age_ms",
    [900_000, pytest.param(3_600_000, marks=mark_known_bug("interpolation counts as a lack of readings"))],
)
def test_site_that_sends_every_reading_is_not_unmetered(age_ms):
    district = District(0)
    district.ages_ms[1] = age_ms
    qualities = settle_district(district).stack_energies("qualities")[1, 0]
    assert not find_unmetered_sites(qualities, np.full_like(qualities, ROOT)).any()


def test_hourly_register_has_the_same_readings_if_its_site_moves_its_draw_into_a_priced_interval():
    """So a rule that excuses the site that keeps its rows also excuses the one that does not."""
    readings = []
    for energies_wh in ([0, 50_000, 50_000, 50_000], [50_000, 50_000, 50_000, 0]):
        district = District(0)
        district.ages_ms[1], district.true_wh[1, 0, 40:44] = 3_600_000, energies_wh
        readings.append(district.sign_readings(1, period_minutes=1))
    assert np.array_equal(*readings)

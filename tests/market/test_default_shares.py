"""Neither paying late nor leaving changes a site's share of another's default."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.market.credit.cases import Case, Cases
from gridquorum.market.settlement.clearing import compute_payable
from gridquorum.market.settlement.payout_blocks import block_released_collateral, find_released_sites
from gridquorum.market.settlement.waterfall import Exposure, allocate_default, reverse_allocations
from gridquorum.protocol.changes import SiteExit
from gridquorum.protocol.outcome import Clearance, Flag
from gridquorum.protocol.units import HORIZON
from tests.membership.changing_district import ChangingDistrict
from tests.membership.test_terms import apply_change

SITE_COUNT, LEAVER = 6, 1


@pytest.mark.parametrize("seed", range(8))
def test_site_that_pays_late_ends_with_the_share_of_one_that_paid_in_time(seed):
    generator = np.random.default_rng(seed)
    energy_qwh, shortfalls_micros = generator.integers(1, 10**9, (2, SITE_COUNT))
    exposure, sites = Exposure(0 * energy_qwh, {}), np.arange(SITE_COUNT)
    # Sites 0 and 1 never pay, and 2 and 3 pay late in two instalments.
    expected = allocate_default(exposure, shortfalls_micros * (sites < 2), energy_qwh, 0)
    allocation = allocate_default(exposure, shortfalls_micros * (sites < 4), energy_qwh, 0)
    allocations, charges_micros = (allocation,), allocation.charges_micros
    for site, part in generator.permutation([(2, 0), (2, 1), (3, 0), (3, 1)]):
        allocations, refunds_micros = reverse_allocations(
            allocations, (shortfalls_micros + part) // 2 * (sites == site)
        )
        charges_micros = charges_micros - refunds_micros
    assert charges_micros == pytest.approx(expected.charges_micros, abs=8)


@pytest.fixture(scope="module")
def departed():
    """The state after the leaver's last day has become final."""
    district = ChangingDistrict()
    district.run_intervals(1)
    apply_change(district, SiteExit(LEAVER))
    district.sites.remove(LEAVER)
    interval = district.members.unmetered_intervals[LEAVER] + HORIZON
    clearing = district.state.settlement.clearing
    days = (replace(clearing.provisional_days[0], first_interval=interval),)
    return district.state.replace_clearing(replace(clearing, provisional_days=days))


def is_released(state, clearing, *flags):
    cases = Cases({index: Case(flag, {}, {}) for index, flag in enumerate(flags, 1)}, {})
    return find_released_sites(state.roster.topology, state.settlement.days, cases, clearing)[LEAVER]


def test_collateral_stays_until_every_period_with_the_leavers_energy_is_cleared(departed):
    clearing = departed.settlement.clearing
    period = replace(clearing.open_period, energy_qwh=1 + clearing.open_period.energy_qwh)
    is_leaver = np.arange(len(period.energy_qwh)) == LEAVER
    clearing = replace(clearing, required_micros=0 * clearing.required_micros, provisional_days=())
    payables_micros = [
        compute_payable(block_released_collateral(replace(clearing, **fields), is_leaver))[LEAVER]
        for fields in ({}, {"open_period": period}, {"closed_periods": (period,)})
    ]
    assert payables_micros == [clearing.deposits_micros[LEAVER], 0, 0] != [0] * 3


def test_silent_meter_of_a_neighbour_withholds_no_collateral(departed):
    clearing = departed.settlement.clearing
    assert is_released(
        departed, clearing, Flag(2, "meter_silent", feeder=0, clearance=Clearance.COMPLETE_READINGS)
    )
    assert not is_released(departed, clearing, Flag(2, "false_meter", feeder=0, clearance=Clearance.RULING))

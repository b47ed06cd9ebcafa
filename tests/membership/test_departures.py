"""A departure drops no metered energy, and a corrected parameter opens no case."""

import numpy as np
import pytest

from gridquorum.protocol.changes import GridReplacement, ParameterChange, SiteExit
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.units import INTERVAL_MS
from tests.market.final_days import finalize_days
from tests.membership.changing_district import DRAWN_WH, ChangingDistrict, start_district
from tests.membership.test_terms import NEW_GRID_CARD, apply_change


def sum_billed_wh(bills_by_interval, site):
    return sum(bills[site].metered_wh[0] for bills in bills_by_interval)


def settle_intervals(district, count, late_name=None):
    """Run no solves. Return the readings of the meter `late_name`, which are not submitted."""
    queue = []
    for _ in range(count):
        end_ms = (district.get_interval() + 1) * INTERVAL_MS
        entries = dict(zip(district.meters, district._sign_readings(end_ms), strict=True))
        queue += [entries.pop(late_name)] if late_name in entries else []
        district.commit(list(entries.values()), elapsed_ms=end_ms - district.time_ms)
        district.run_solve()
        district.commit(elapsed_ms=121_000)
    return queue


def test_leaver_is_billed_for_every_reading_up_to_the_end_of_its_final_interval():
    district = start_district()
    apply_change(district, SiteExit(1))
    district.sites.remove(1)
    district.run_solve()
    first_index, count = (
        len(district.bills),
        district.members.final_intervals[1] + 1 - district.get_interval(),
    )
    district.run_intervals(count)
    assert district.bills[-1][1].interval == district.members.final_intervals[1]
    assert sum_billed_wh(district.bills[first_index:], 1) == count * DRAWN_WH
    assert district.bills[-1][1].account.required_collateral_micros > 0
    district.step_by_meter = {1: 0, 0: DRAWN_WH, "check": DRAWN_WH}
    district.finish_day()
    account = district.bills[-1][1].account
    assert account.required_collateral_micros == 0
    # The period with its energy is not cleared yet.
    assert (account.blocked_micros, account.payable_micros) == (2000 * 1_000_000, 0)


@pytest.mark.parametrize("later_count", [1, 4])
def test_replaced_grid_connection_is_paid_for_its_backlog(later_count):
    district = start_district()
    first_index, first_wh = len(district.bills), district.meters[0][0]
    queue = settle_intervals(district, 2, 0)
    apply_change(district, GridReplacement(NEW_GRID_CARD))
    district.sites[0], district.meters[3] = 3, (0, bytes(32))
    district.supplying_meters.append(3)
    district.step_by_meter = dict.fromkeys((0, 3, "check"), 2 * DRAWN_WH)
    district.run_solve()
    queue += settle_intervals(district, 1 + later_count, 0)
    assert district.list_reasons(queue) == []
    times_ms, values_wh = zip(
        *((item.payload.time_ms, item.payload.registers_wh[1]) for item in queue), strict=True
    )
    last_wh = np.interp(district.members.unmetered_intervals[0] * INTERVAL_MS, times_ms, values_wh)
    queue = settle_intervals(district, 2, 0)
    assert sum(finalize_days(district.state).list_energies_wh(0)[first_index:]) == first_wh - last_wh
    assert district.list_reasons(queue) == [Reason.METER_SUSPENDED] * 2
    assert district.state.credit.cases.open_cases == {}


@pytest.mark.parametrize("loss_ppm", [12_000, 24_000])
def test_change_of_the_surveyed_loss_opens_no_case(loss_ppm):
    """The feeder loses 1.2%."""
    district = ChangingDistrict()
    district.step_by_meter = {1: 100_001, 2: 100_002, 0: 202_403, "check": 202_403}
    district.run_solve()
    district.run_intervals(16)
    apply_change(district, ParameterChange(0, {"metering.feeder_loss_ppm": loss_ppm}))
    district.run_intervals(16)
    assert district.state.credit.cases.open_cases == {}

"""A meter that runs before its site's join."""

import pytest

from gridquorum.protocol.changes import SiteJoin
from gridquorum.protocol.encoding import ZERO_DIGEST
from gridquorum.protocol.payloads import Reading
from gridquorum.protocol.units import INTERVAL_MS, MINUTE_MS
from tests.membership.changing_district import create_site_card, start_district
from tests.membership.test_terms import assert_statements_match


@pytest.mark.parametrize(
    "registers_wh",
    [
        {0: 0},
        {-30: 0, -1: 500, 4: 4_000, 6: 6_000},
        {1: 90_000, 2: 2_000, 3: 3_000, 4: 4_000},
    ],
    ids=["quarter-hourly", "queued", "reset"],
)
def test_energy_is_billed_from_the_join_on(registers_wh, tmp_path):
    """`registers_wh` is by minute. The site joins in minute 5, and draws 1 kWh a minute."""
    district, digest, entries = start_district(), ZERO_DIGEST, []
    start_ms = district.get_interval() * INTERVAL_MS
    approvals = district.sign_approvals(SiteJoin(create_site_card(3)))
    district.commit(approvals, elapsed_ms=start_ms + 5 * MINUTE_MS - district.time_ms)
    district.sites.append(3)
    for sequence, (minute, drawn_wh) in enumerate(registers_wh.items()):
        reading = Reading(sequence, start_ms + minute * MINUTE_MS, (drawn_wh, 0, 0, 0), digest)
        entries.append(district.sign_with(reading, "meter", 3))
        digest = entries[-1].digest
    district.commit(entries, elapsed_ms=MINUTE_MS)
    district.meters[3], district.step_by_meter[3] = (0, digest), 15_000
    district.run_intervals(2)
    assert [bills[3].metered_wh[0] for bills in district.bills[-2:]] == [10_000, 15_000]
    assert not district.state.credit.cases.open_cases
    assert_statements_match(district, tmp_path, [3])

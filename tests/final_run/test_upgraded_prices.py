"""A join can name a day that was final before the upgrade from rules version 4."""

import numpy as np
from msgspec.structs import replace

from gridquorum.market.settlement import open_days
from gridquorum.protocol.units import HORIZON
from tests.final_run.districts import District, record_intervals, start_ledger
from tests.known_bugs import mark_known_bug


def get_late_price(has_past_prices):
    district = District(0, day_count=2)
    district.prices[:] = 100_000
    district.prices[..., :HORIZON] = 500_000
    ledger = start_ledger(district)
    ledger.add_readings(district.sign_all_readings())
    record_intervals(ledger, district, HORIZON + 10)
    ledger.finish_runs()
    days = ledger.days if has_past_prices else replace(ledger.days, past_prices=ledger.days.past_prices[:0])
    anchors = open_days.install_meter(
        days, district.describe_meter(0, 0)._replace(site=district.grid + 1)
    ).history.meters.anchors
    return anchors.price_sums[-1, 0] // np.ravel(anchors.price_counts[-1])[0]


@mark_known_bug("journal/bugs/bug-upgrade-loses-terms.md")
def test_join_in_a_day_from_before_the_upgrade_has_that_days_price():
    assert get_late_price(has_past_prices=False) == get_late_price(has_past_prices=True)

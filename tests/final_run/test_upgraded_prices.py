"""A join can name a day that was final before the upgrade from rules version 4."""

import pytest
from msgspec.structs import replace

from gridquorum.market.migration.step_4.past_prices import recover_past_prices
from gridquorum.market.settlement import open_days
from gridquorum.market.settlement.prices import PriceHistory, record_prices
from gridquorum.protocol.parameters import BillingParameters
from gridquorum.protocol.units import HORIZON, INTERVAL_MS
from tests.final_run.districts import FIRST_INTERVAL, District, record_intervals, start_ledger
from tests.known_bugs import mark_known_bug


@pytest.mark.parametrize("join_index", [0, 50, HORIZON + 7])
@pytest.mark.parametrize("settled_count", [2 * HORIZON + 10, 3 * HORIZON + 3])
def test_join_in_a_day_from_before_the_upgrade_has_that_days_prices(join_index, settled_count):
    check_join_prices(District(0, day_count=3), join_index, settled_count)


@mark_known_bug("journal/bugs/bug-upgrade-loses-terms.md")
def test_join_in_a_scarce_interval_from_before_the_upgrade_has_its_price():
    district = District(0, day_count=3)
    district.prices[0, HORIZON + 20] = 3_000_000
    check_join_prices(district, HORIZON + 7, 2 * HORIZON + 10)


def check_join_prices(district, join_index, settled_count):
    history = PriceHistory()
    ledger = start_ledger(district)
    ledger.add_readings(district.sign_all_readings())
    record_intervals(ledger, district, settled_count)
    ledger.finish_runs()
    for index, prices in enumerate(district.prices.T[:settled_count].tolist()):
        history = record_prices(BillingParameters(), history, FIRST_INTERVAL + index, prices)
    days, meter = (
        ledger.days,
        district.describe_meter(0, join_index * INTERVAL_MS)._replace(site=district.grid + 1),
    )
    past_prices = recover_past_prices(history, days.first_open_interval, days.next_interval)
    anchors = open_days.install_meter(replace(days, past_prices=past_prices), meter).history.meters.anchors
    assert anchors.price_sums[-1].tolist() == district.prices[:, join_index : 2 * HORIZON].sum(1).tolist()
    assert set(anchors.price_counts[-1]) == {2 * HORIZON - join_index}

"""A site that keeps plans provisional pays at least what the same plans would cost it with certificates."""

import pytest

from gridquorum.market.settlement import settlement
from gridquorum.market.solve import slow_exchange
from gridquorum.protocol.bills import LineKind
from gridquorum.simulation import in_process
from gridquorum.simulation.events import DeviceOutage, SiteAttack, SiteSlow
from tests.attacks.payments import compute_payments
from tests.attacks.test_money import PLANT, create_scenario, run_district, sum_lines

# The store sheds load at 1 per kWh while the plant is out. The plant must buy back a day at that price.
SCENARIO = create_scenario(2100, curtailment_cost=1.0)
OUTAGE = DeviceOutage(("plant",), "generator", at_minute=14.95, duration_seconds=40)


@pytest.fixture(autouse=True)
def close_rounds_quickly(monkeypatch):
    monkeypatch.setattr(in_process, "ROUND_MS", 25)


def run_with_and_without_certificates(monkeypatch, *events):
    denied = run_district(SCENARIO, 2, *events)
    monkeypatch.setattr(settlement, "mark_trades", lambda _plan, _old, _reverted, traded: traded)
    return denied, run_district(SCENARIO, 2, *events)


@pytest.mark.parametrize("has_model", [False, True])
def test_plant_cannot_escape_a_buy_back_by_delaying_its_bids(monkeypatch, has_model):
    """With the model of its answers, the repeat is certified despite the delay."""
    if not has_model:
        monkeypatch.setattr(slow_exchange, "_fit_model", lambda _: None)
    delay = SiteSlow(("plant",), delay_ms=3000, at_minute=14, duration_minutes=2)
    denied, certified = run_with_and_without_certificates(monkeypatch, OUTAGE, delay)
    assert has_model or sum_lines(denied, PLANT, LineKind.DENIAL) > 1000, "the denial has saved nothing"
    assert compute_payments(denied.state)[PLANT] > compute_payments(certified.state)[PLANT] - 1


@pytest.mark.parametrize("mode", ["join_closing", "leave_closing", "pause_closing", "force_grace"])
def test_plant_gains_nothing_by_the_certificates_that_its_missing_bids_deny(monkeypatch, mode):
    attack = SiteAttack(("plant",), mode, at_minute=14, duration_minutes=2)
    denied, certified = run_with_and_without_certificates(monkeypatch, OUTAGE, attack)
    assert compute_payments(denied.state)[PLANT] > compute_payments(certified.state)[PLANT] - 1

"""Schedules, corrections, bills, statements and cases of a district with nested feeders."""

import numpy as np
import pytest

from gridquorum.audit.copy_reader import CopyReader
from gridquorum.audit.data_directory import audit_data_directory
from gridquorum.client import Verifier
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.genesis import Bounds
from gridquorum.protocol.outcome import Trigger
from gridquorum.protocol.parameters import BillingParameters, MarketParameters
from gridquorum.protocol.payloads import FeederRestriction
from gridquorum.protocol.units import MAX_POWER_W
from gridquorum.simulation.physics.meter_adversaries import ScaledMeter
from tests.audit.ledgers import seal_run, write_copy
from tests.audit.statements import read_site_statement, shorten_days
from tests.promises import nested_district as nested
from tests.promises.checker import lines, wire
from tests.promises.nested_district import CELLAR, NORTH, OFFICE, RING, STREET, YARD
from tests.promises.recorded_district import RecordedDistrict

DAY_INTERVAL_COUNT = 4
PARAMETERS = MarketParameters(billing=BillingParameters(final_run_delay_day_count=1, scarce_interval_count=2))


class NestedDistrict(RecordedDistrict):
    def __init__(self, directory, *events, **keys):
        self.inputs, self.triggers = [], set()
        super().__init__(
            nested.build_scenario(directory, events, feeder_loss_fraction=0.02, **keys), PARAMETERS
        )

    def _record_block(self, block, transition):
        super()._record_block(block, transition)
        self.inputs.append(block)
        if (solve := transition.outcome.open_solve) is not None:
            self.triggers.add(solve.trigger)

    def measure_mean_kw(self, interval):
        """Run through `interval`, and return each feeder's true mean electricity."""
        powers_w = []
        for step in range(90):
            self.run_until(15 * interval + (step + 0.5) / 6)
            powers_w.append(self.physics.compute_power_w()[len(self.agents) :, 0])
        return np.mean(powers_w, 0) / 1000


@pytest.fixture(scope="module", autouse=True)
def short_days():
    with pytest.MonkeyPatch.context() as patch:
        shorten_days(patch, DAY_INTERVAL_COUNT)
        patch.setattr(wire, "DAY_INTERVAL_COUNT", DAY_INTERVAL_COUNT)
        yield


def create_step(site_id, at_minute, delta_kw):
    timing = {"at_minute": at_minute, "duration_minutes": 12}
    return {"type": "load_step", "sites": [site_id], "market": "electricity", "delta_kw": delta_kw, **timing}


@pytest.fixture(scope="module")
def district(tmp_path_factory, short_days):
    """The first step passes only the limit of `ring`, and the second those of three levels."""
    steps = create_step("depot", 17, 40), create_step("cellar", 62, 30)
    district = NestedDistrict(tmp_path_factory.mktemp("nested"), *steps)
    district.means_kw = [district.measure_mean_kw(interval) for interval in (1, 4)]
    district.run_until(200)
    return district


def test_limits_bind_on_three_levels_at_once(district):
    plan = district.state.schedule.plan
    assert [feeder for feeder, premium in plan.premiums if (premium[0] > 0).all()] == [NORTH, RING, YARD]
    assert plan.is_certified and not district.flags


def test_corrections_keep_the_true_flow_of_every_level(district):
    assert Trigger.CORRECTION in district.triggers
    for means_kw, limits_kw in zip(district.means_kw, ([520, 400, 120], [470, 400, 120]), strict=True):
        assert (0.95 * np.array(limits_kw) < means_kw[[RING, NORTH, YARD]]).all()
        assert (means_kw[[RING, NORTH, YARD]] <= limits_kw).all()


def test_schedules_and_bills_keep_the_promises(district):
    assert district.judge_schedules().violations == {}
    verdict = district.judge_accounts()
    assert verdict.violations == {}
    assert verdict.counts["feeder gaps"] == 6 * verdict.counts["final days"] > 0
    assert any(line.kind == lines.RENT for bill in district.final_bills for line in bill.lines)


def test_statements_and_the_audit_recompute_every_line(district, tmp_path):
    ledger = seal_run(district, district.inputs)
    directory = write_copy(tmp_path, ledger)
    for site in (CELLAR, OFFICE):
        reader = CopyReader(
            Verifier(ledger.genesis), district.district.keys.sites[site].owner, {0: directory}
        )
        _, statement = read_site_statement(reader, site)
        assert statement.interval_count > 2 * DAY_INTERVAL_COUNT
        assert (statement.inconsistencies, statement.differing_row_count) == ([], 0)
    result = audit_data_directory(ledger.genesis, directory, [], 1, lambda _: None)
    assert result.findings.gain_fits.list_attributions() == []


def test_sites_below_a_restricted_parent_pay_for_the_energy_that_it_buys_back(tmp_path):
    """Only the depot sells, and its own feeder is never congested."""
    district = NestedDistrict(tmp_path, first_limit_kw=900)
    district.run_until(5)
    genesis, keys = district.district.genesis, district.district.keys
    restriction = FeederRestriction(RING, 1, 0, genesis.first_interval + 1, (Bounds(500_000, MAX_POWER_W),))
    district.submit(sign_entry(restriction, keys.feeders[RING].owner, genesis.fingerprint))
    district.run_until(200)
    shortfalls = {
        bill.site: line.amount_micros
        for bill in district.final_bills
        for line in bill.lines
        if line.kind == lines.FEEDER_SHORTFALL
    }
    # From 600 kW to the limit less 2% of losses: 110 kW for a quarter of an hour, at a premium of 0.31.
    assert shortfalls.pop(nested.DEPOT) == pytest.approx(8_525_000, rel=0.01)
    assert sum(shortfalls.values()) < 20_000
    assert district.judge_accounts().violations == {}


def test_false_site_meter_opens_a_case_on_its_own_feeder_only(tmp_path):
    attack = {"type": "site_attack", "sites": ["shop"], "mode": "meter_scale", "magnitude": 0.5}
    district = NestedDistrict(tmp_path, attack | {"at_minute": 45})
    district.run_until(130)
    assert {flag.feeder for flag in district.flags} == {STREET}
    assert district.judge_accounts().violations == {}


def test_false_check_meter_opens_no_case_above_its_feeder(tmp_path):
    district = NestedDistrict(tmp_path)
    district.run_until(45)
    district.physics.get_check_meter(STREET).adversaries.append(ScaledMeter(0.7))
    district.run_until(130)
    assert {(flag.feeder, flag.site) for flag in district.flags} == {(STREET, None)}
    assert not district.state.settlement.clearing.blocked_micros.any()

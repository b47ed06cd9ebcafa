"""The meters, the money and the physical district without solves: the test supplies the plans."""

import datetime
from unittest import mock
from zoneinfo import ZoneInfo

import numpy as np
from msgspec.structs import replace

from gridquorum.market import BlockInput
from gridquorum.market.balancing.balancing import plan_target
from gridquorum.market.core.block import Findings
from gridquorum.market.core.schedule import Plan
from gridquorum.market.credit.cases import list_changes
from gridquorum.market.membership.roster import Roster
from gridquorum.market.membership.verdicts import Histories, record_verdicts, select_fresh_entries
from gridquorum.market.settlement.open_days import sum_open_gaps
from gridquorum.market.state import create_state
from gridquorum.market.transition import day_end
from gridquorum.market.transition.entries import apply_account_entries, apply_block_readings
from gridquorum.market.transition.interval_end import settle_due_interval
from gridquorum.market.transition.pipeline import advance_drift_interval
from gridquorum.market.transition.trades import trade_confirmed_plan
from gridquorum.protocol.bills import Bill, BillsSummary
from gridquorum.protocol.encoding import decode
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.entry_table import EntryTable
from gridquorum.protocol.outcome import Trigger
from gridquorum.protocol.parameters import BillingParameters, MarketParameters, MeteringParameters
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, PRICE_SCALE, VECTOR_SHAPE
from gridquorum.simulation.founding import found_district
from gridquorum.simulation.physics.district import PhysicalDistrict
from gridquorum.simulation.scenario import Scenario
from gridquorum.site.forecast import Forecast
from gridquorum.site.specification import ConnectionLimits, FixedLoad, Grid, SiteSpecification
from tests.market.final_days import FinalDays, finalize_days

START = datetime.datetime(2027, 1, 11, tzinfo=datetime.UTC)
START_INTERVAL = int(START.timestamp()) * 1000 // INTERVAL_MS
NOISE = {
    "forecast_error_fraction": 0.03,
    "meter_error_fraction": 0.015,
    "meter_noise_fraction": 0.003,
    "feeder_loss_fraction": 0.02,
}


def create_scenario(loads_kw, limit_kw=None, extra_devices=(), **keys):
    """One feeder of constant loads, and the grid connection as the last site."""
    sites = [
        SiteSpecification(
            f"site-{index}",
            feeder="feeder",
            electricity=ConnectionLimits(limit_kw or 2 * load_kw, limit_kw or 2 * load_kw),
            devices=(FixedLoad(market="electricity", profile=1.0, scale_kw=load_kw), *extra_devices),
        )
        for index, load_kw in enumerate(loads_kw)
    ]
    grid_kw = 4 * sum(loads_kw)
    grid = Grid(max_import_kw=grid_kw, max_export_kw=grid_kw, import_price=0.2, export_price=0.05)
    sites.append(SiteSpecification("grid", electricity=ConnectionLimits(grid_kw, grid_kw), devices=(grid,)))
    forecast = Forecast(START_INTERVAL, {}, ZoneInfo("UTC"))
    return Scenario(start=START, timezone="UTC", sites=tuple(sites), forecast=forecast, **keys)


class MeteredDistrict:
    def __init__(self, scenario, reading_period_ms=INTERVAL_MS, billing=None, **parameters):
        addresses = [("127.0.0.1", 1 + index) for index in range(4)]
        market_parameters = MarketParameters(
            metering=MeteringParameters(**parameters), billing=billing or BillingParameters()
        )
        district = found_district(scenario, addresses, market_parameters, b"test")
        self.scenario, self.genesis, self.keys = scenario, district.genesis, district.keys
        self.physics = PhysicalDistrict(scenario, district, reading_period_ms)
        self.state = create_state(self.genesis)
        self.roster, self.histories = self.state.roster, Histories()
        self.topology = self.roster.topology
        self.start_ms = scenario.start_interval * INTERVAL_MS
        self.time_ms = self.start_ms - 1
        self.height = 0
        # `summaries` and `bills` are the provisional ones, by interval.
        self.flags, self.summaries, self.bills = [], [], []
        self.published_days, self._final = FinalDays(), (None, None)

    @property
    def final(self):
        """The `FinalDays` of all settled intervals, as if the current day ended now."""
        if self._final[0] is not self.state:
            self._final = self.state, finalize_days(self.state, self.published_days)
        return self._final[1]

    def replace_changes(self, changes):
        """Change only the roster, which suits changes that add no row to the state."""
        self.roster = Roster(self.genesis, changes)
        self.state, self.topology = replace(self.state, roster=self.roster), self.roster.topology

    def sign(self, payload, key):
        return sign_entry(payload, key, self.genesis.fingerprint)

    def commit(self, entries=(), time_ms=None):
        """Return the reasons of the rejected entries."""
        self.height += 1
        self.time_ms = time_ms or self.time_ms
        cases, state = self.state.credit.cases, advance_drift_interval(self.state, self.time_ms)
        indexed, findings = list(enumerate(entries)), Findings()
        fresh = select_fresh_entries(self.roster, self.histories, indexed)
        state = apply_account_entries(state, fresh, findings, self.time_ms, self.height)
        reasons = {rejection.entry_index: rejection.reason for rejection in findings.rejections}
        self.histories, stale = record_verdicts(
            self.roster, self.histories, indexed, reasons, self.time_ms, self.height
        )
        findings.rejections = sorted(findings.rejections + stale, key=lambda rejection: rejection.entry_index)
        block = BlockInput(self.height, 0, self.time_ms, False, EntryTable.from_entries(entries))
        state = apply_block_readings(state, block, block.entries.read_readings(), findings)
        self.state = settle_due_interval(state, block, findings)
        self._finish_due_runs(block)
        self.flags += list_changes(cases, self.state.credit.cases)[0]
        for document in findings.documents.values():
            self.summaries.append(decode(document.leaves[0], BillsSummary))
            self.bills.append([decode(leaf, Bill) for leaf in document.leaves[1:]])
        return [rejection.reason for rejection in findings.rejections]

    def _finish_due_runs(self, block):
        """A ledger would spread these steps over the next blocks."""
        advance_days = day_end.advance_days

        def record_step(*arguments):
            days, output = advance_days(*arguments)
            self.published_days.add_output(output)
            return days, output

        while day_end.get_final_step_due_ms(self.state) <= block.time_ms:
            with mock.patch.object(day_end, "advance_days", record_step):
                self.state = day_end.advance_final_run(self.state, block, Findings())

    def publish(self, power_w=None, price=0.2, drops_shift=False):
        """Publish the sites' fixed loads, or `power_w`, with the balancing account's shift."""
        first_interval = self.time_ms // INTERVAL_MS + 1
        balancing, task = plan_target(self.state.balancing_input, Trigger.ROLL, self.time_ms)
        self.state, shift_w = replace(self.state, balancing=balancing), task.shift_w * (not drops_shift)
        if power_w is None:
            intervals = range(first_interval, first_interval + HORIZON)
            power_w = np.stack([self.physics.buildings.compute_fixed_load_w(i) for i in intervals], axis=2)
        power_w = np.rint(power_w).astype(np.int64)
        grid = self.topology.grid_sites[0]
        power_w[grid, 0] -= power_w[:, 0].sum(axis=0) - shift_w[0]
        prices = np.rint(np.broadcast_to(price, VECTOR_SHAPE) * PRICE_SCALE).astype(np.int64)
        plan = Plan(1, first_interval, prices, shift_w, power_w, np.ones(len(power_w), np.int64))
        self.state = trade_confirmed_plan(self.state, plan, first_interval, self.time_ms)
        for site, row_w in enumerate(power_w):
            self.physics.buildings.adopt_set_points(site, first_interval, row_w)
        return shift_w

    def run(self, interval_count, lost_meters=()):
        """Commit the readings of whole intervals, and settle each."""
        for _ in range(interval_count):
            end_ms = (
                max(self.time_ms // INTERVAL_MS, self.scenario.start_interval) * INTERVAL_MS + INTERVAL_MS
            )
            readings = self.physics.advance(end_ms)
            self.commit([reading.entry for reading in readings if reading.meter not in lost_meters], end_ms)
            if (deadline_ms := self.state.settlement.deadline_ms) is not None:
                self.commit(time_ms=deadline_ms)

    def get_gap_micros(self, node=1):
        """The value of a node's gap that no site has paid yet. Node 1 is the first feeder."""
        return int(sum_open_gaps(self.state.settlement.days, self.topology.tree.node_count)[node])

    def list_blocks_micros(self):
        """By site: what the last bills show as blocked."""
        return [bill.account.blocked_micros for bill in self.bills[-1]]

    def list_blocked_sites(self):
        return np.flatnonzero(self.list_blocks_micros()).tolist()

    def sum_lines(self, site, *kinds):
        """Of the final bills."""
        return self.final.sum_lines(site, *kinds)

    def sum_provisional_lines(self, site, *kinds):
        lines = (line for bills in self.bills for line in bills[site].lines)
        return sum(line.amount_micros for line in lines if not kinds or line.kind in kinds)

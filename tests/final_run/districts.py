"""Districts whose physical truth is known, and a ledger that settles them with the final run alone."""

from collections import defaultdict
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arithmetic import pack_array
from gridquorum.market.core.postings import Posting
from gridquorum.market.metering.installations import NewMeter
from gridquorum.market.metering.network import MeterNetwork
from gridquorum.market.metering.pages import OFFSETS_WH, READING_SIZE, REGISTERS_WH, TIME_MS
from gridquorum.market.settlement import open_days
from gridquorum.market.settlement.final_run import MAX_STEP_METER_COUNT
from gridquorum.market.settlement.interval_terms import freeze_terms
from gridquorum.market.settlement.positions import create_empty_position
from gridquorum.market.topology.feeder_tree import FeederTree
from gridquorum.meter.offsets import OffsetTracker
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.parameters import MeteringParameters
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, MARKET_COUNT, MINUTE_MS, QWH_PER_KWH, QWH_PER_WH

FIRST_INTERVAL = 20_830 * HORIZON
START_MS = FIRST_INTERVAL * INTERVAL_MS
# After the last day, for its run to start.
EXTRA_INTERVAL_COUNT = open_days.REPORTED_INTERVAL_COUNT + 1
PRICES = (50_000, 100_000, 200_000, 300_000, 900_000)
REFERENCE_PRICES = (200_000, 200_000)
OWN_KINDS = (
    LineKind.TRADE,
    LineKind.DEVIATION,
    LineKind.DEVIATION_ADDER,
    LineKind.MISSED_ROW,
    LineKind.CORRECTION,
)


class Glitch(NamedTuple):
    """A register is `amount_wh` off in `minutes`. `gateway` sees each "second" or "reading", or is None."""

    meter: int
    register: int
    amount_wh: int
    minutes: range
    gateway: str | None = None


def create_tree(generator, site_count, feeder_count, max_depth):
    """The last site is the grid connection, and supplies the heat.

    Heat takes another path than electricity at every third site."""
    parents, depths = [], []
    for feeder in range(feeder_count):
        candidates = [None, *(item for item in range(feeder) if depths[item] < max_depth)]
        # The first feeders form a chain of the greatest depth.
        parents.append(candidates[-1 if feeder < max_depth else generator.integers(len(candidates))])
        depths.append(1 if parents[-1] is None else depths[parents[-1]] + 1)
    feeders = [site % feeder_count for site in range(site_count)]
    paths = [(item, (item + (site % 3 == 0)) % feeder_count) for site, item in enumerate(feeders)]
    return FeederTree(parents, [*paths, (None, None)])


class District:
    """Arrays are by meter, market and interval. Call `update_flows` after changing a site's `true_wh`."""

    def __init__(
        self,
        seed,
        site_count=6,
        feeder_count=2,
        max_depth=1,
        day_count=1,
        is_noisy=False,
        load_range_wh=(20_000, 200_000),
        error_fraction=0.05,
    ):
        self.generator = generator = np.random.default_rng(seed)
        self.tree, self.grid = create_tree(generator, site_count, feeder_count, max_depth), site_count
        self.interval_count = count = day_count * HORIZON + EXTRA_INTERVAL_COUNT
        self.day_count, self.meter_count = day_count, site_count + 1 + feeder_count
        # Loads follow the day. A fifth of the sites supply at noon, and every second one draws heat.
        sizes_wh = np.exp(generator.uniform(*np.log(load_range_wh), (site_count, MARKET_COUNT, 1)))
        waves = np.sin(2 * np.pi * (np.arange(count) / HORIZON + generator.random(sizes_wh.shape)))
        sites = np.arange(site_count)[:, None]
        factors = np.stack((np.where(sites % 5 == 4, 0.2, 1), sites % 2 == 0), 1)
        self.rows_wh = np.zeros((site_count + 1, MARKET_COUNT, count), np.int64)
        self.rows_wh[:-1] = sizes_wh * (factors + 0.6 * waves) * (factors > 0)
        self.rows_wh[-1] = -self.rows_wh.sum(0)
        self.prices = generator.choice(PRICES, (MARKET_COUNT, count))
        self.true_wh = np.zeros((self.meter_count, MARKET_COUNT, count), np.int64)
        self.true_wh[:site_count] = self.rows_wh[:-1] * generator.normal(1, error_fraction, waves.shape)
        self.gains = np.ones(self.true_wh.shape)
        if is_noisy:
            self.gains *= generator.uniform(0.985, 1.015, (self.meter_count, MARKET_COUNT, 1))
            self.gains *= generator.normal(1, 0.003, self.gains.shape)
        connections_w = np.zeros((site_count + 1, MARKET_COUNT, 2), np.int64)
        connections_w[:-1] = QWH_PER_WH * sizes_wh * (factors > 0) * np.where(factors == 0.2, [1, 2], [0, 3])
        connections_w[-1] = 2 * connections_w.sum((0, 2))[:, None]
        parameters = MeteringParameters(feeder_loss_ppm=20_000 * is_noisy)
        self.network = MeterNetwork(
            self.tree.parents, self.tree.site_nodes, connections_w, (self.grid,), parameters
        )
        self.first_registers_wh = generator.integers(1 << 32, size=(self.meter_count, 2 * MARKET_COUNT))
        self.resolutions_wh = np.ones_like(self.first_registers_wh)
        # A register's value is renewed at each multiple of its age.
        self.ages_ms = np.full_like(self.first_registers_wh, 1000)
        self.update_flows()

    def update_flows(self):
        loss = self.network.parameters.feeder_loss_ppm / 1e6
        sites_wh = self.true_wh[: self.grid + 1] * self.network.is_member[:, None, None]
        net_wh, gross_wh = self.tree.sum_attached(sites_wh), self.tree.sum_attached(np.abs(sites_wh))
        for nodes in reversed(self.tree.levels):
            flows_wh = net_wh[nodes] + np.rint(loss * gross_wh[nodes]).astype(np.int64)
            self.true_wh[self.grid + nodes] = flows_wh
            np.add.at(net_wh, self.tree.parents[nodes], flows_wh)
        self.true_wh[self.grid] = -net_wh[0]

    @property
    def metered_wh(self):
        return np.rint(self.true_wh * self.gains).astype(np.int64)

    def read_registers(self, meter, times_ms):
        """Return by time and register. `times_ms` count from the first interval."""
        net_wh = np.rint(self.true_wh[meter] * self.gains[meter]).astype(np.int64)
        steps_wh = np.stack((net_wh.clip(0), (-net_wh).clip(0)), 1).reshape(2 * MARKET_COUNT, -1).T
        steps_wh, registers = np.vstack((steps_wh, 0 * steps_wh[0])), np.arange(2 * MARKET_COUNT)
        times_ms = np.asarray(times_ms)[:, None]
        indexes, rests_ms = np.divmod(times_ms - times_ms % self.ages_ms[meter], INTERVAL_MS)
        values_wh = (steps_wh.cumsum(0) - steps_wh)[indexes, registers] + self.first_registers_wh[meter]
        values_wh += steps_wh[indexes, registers] * rests_ms // INTERVAL_MS
        return values_wh - values_wh % self.resolutions_wh[meter]

    def describe_meter(self, meter, start_ms=0, has_opening=True):
        is_site, ratings_w = meter <= self.grid, 6 * self.network.limits_wh[meter].max(1)
        return NewMeter(
            meter if is_site else None,
            None if is_site else meter - self.grid - 1,
            START_MS + start_ms,
            ratings_w.tolist(),
            self.resolutions_wh[meter].tolist(),
            self.ages_ms[meter].tolist(),
            self.read_registers(meter, [start_ms])[0].tolist() if has_opening else None,
        )

    def sign_readings(self, meter, period_minutes=15, lost_minutes=range(0), glitch=None):
        """Return the readings of `meter`, with the columns of a page's."""
        minutes = np.arange(0, 15 * self.interval_count + 1, period_minutes)
        minutes = minutes[~np.isin(minutes, lost_minutes)]
        readings = np.zeros((len(minutes), READING_SIZE), np.int64)
        readings[:, TIME_MS], readings[:, REGISTERS_WH] = (
            START_MS + MINUTE_MS * minutes,
            self.read_registers(meter, MINUTE_MS * minutes),
        )
        if glitch is None or glitch.meter != meter:
            return readings
        readings[np.isin(minutes, glitch.minutes), REGISTERS_WH.start + glitch.register] += glitch.amount_wh
        readings[:, REGISTERS_WH] %= 1 << 60
        if glitch.gateway:
            # Between the edges' seconds, a gateway's offsets do not change.
            edges_ms = [
                MINUTE_MS * minute + 1000 * second
                for minute in (glitch.minutes.start, glitch.minutes.stop)
                for second in (-2, -1, 0)
            ]
            times_ms = np.union1d(
                MINUTE_MS * minutes, edges_ms if glitch.gateway == "second" else np.zeros(0, int)
            )
            values_wh, card = self.read_registers(meter, times_ms), self.describe_meter(meter)
            values_wh[np.isin(times_ms // MINUTE_MS, glitch.minutes), glitch.register] += glitch.amount_wh
            tracker = OffsetTracker(card.rating_w, card.resolutions_wh, card.max_sample_ages_ms)
            offsets_wh = np.array(
                list(map(tracker.add_sample, times_ms.tolist(), (values_wh % (1 << 60)).tolist()))
            )
            readings[:, OFFSETS_WH] = offsets_wh[np.isin(times_ms, MINUTE_MS * minutes)]
        return readings

    def sign_all_readings(self, period_minutes=15, outages=(), glitch=None):
        """Return them by meter. `outages` has pairs of a meter and the minutes whose readings are lost."""
        return {
            meter: self.sign_readings(
                meter, period_minutes, [m for item, span in outages if item == meter for m in span], glitch
            )
            for meter in range(self.meter_count)
        }

    def create_position(self, index):
        """Each row was bought at the interval's last price."""
        rows_w, prices = QWH_PER_WH * self.rows_wh[..., index], self.prices[:, index]
        return replace(
            create_empty_position(len(rows_w), tuple(prices.tolist())),
            packed_power_w=pack_array(rows_w),
            packed_traded_micros=pack_array(rows_w * prices // QWH_PER_KWH),
            row_count=len(rows_w),
        )

    def compute_own_micros(self, net_wh):
        """Return by site what `net_wh` costs it in all days, by the manual's formulas, in floating point."""
        count = self.day_count * HORIZON
        rows_kwh, prices = self.rows_wh[..., :count] / 1000, self.prices[:, :count]
        deviations_kwh, adder = net_wh[: self.grid + 1, :, :count] / 1000 - rows_kwh, 30_000
        premiums = np.where(abs(prices - 200_000) > 100_000 + adder, prices - 200_000, 0)
        missed_kwh = (-deviations_kwh).clip(np.minimum(rows_kwh, 0), np.maximum(rows_kwh, 0))
        fees = (adder * abs(deviations_kwh) + (missed_kwh * premiums).clip(0)) * self.network.is_member[
            :, None, None
        ]
        return ((rows_kwh + deviations_kwh) * prices + fees).sum((1, 2))


class Ledger:
    """Feeds an OpenDays, and keeps what its final runs publish."""

    def __init__(
        self,
        network,
        meters,
        first_interval=FIRST_INTERVAL,
        first_day_count=HORIZON,
        step_meter_count=MAX_STEP_METER_COUNT,
    ):
        self.network, self.step_meter_count, self.delay_day_count = network, step_meter_count, 7
        self.days = open_days.create_open_days(meters, first_interval, first_day_count)
        self.findings, self.bills, self.summaries = [], [], []

    def add_readings(self, readings_by_installation):
        items = readings_by_installation.items()
        installations = np.concatenate([np.full(len(readings), index) for index, readings in items])
        self.days = open_days.add_readings(
            self.days, installations, np.vstack(list(readings_by_installation.values()))
        )

    def record_interval(
        self, position, reference_prices=REFERENCE_PRICES, approved_peak_micros_per_kw=0, **keys
    ):
        interval = self.days.next_interval
        terms = freeze_terms(
            self.network, position, reference_prices, approved_peak_micros_per_kw, interval, **keys
        )
        trades = [
            Posting(LineKind.TRADE, market, position.traded_micros[:, market])
            for market in range(MARKET_COUNT)
        ]
        self.days = open_days.record_interval(
            self.days, self.network, terms, trades, (interval + 1) * INTERVAL_MS
        )

    def advance_run(self):
        self.days, output = open_days.advance_days(self.days, self.network, self.step_meter_count)
        self.findings += output.findings
        self.bills += output.bills
        self.summaries += [output.summary] if output.summary else []

    def finish_runs(self, time_ms=None):
        """Without `time_ms`, every deadline has passed."""
        while open_days.is_run_due(self.days, time_ms or 1 << 59, self.delay_day_count):
            self.advance_run()

    def list_cases(self):
        return sorted({(item.flag.rule, item.flag.feeder) for item in self.findings}, key=str)

    def encode_results(self):
        return encode((self.bills, self.summaries, self.findings))

    def stack_energies(self, name="metered_wh"):
        """Return a field of the bills by site, market and interval. A site without a bill has zeros."""
        first_interval = self.summaries[0].first_interval
        count = sum(summary.interval_count for summary in self.summaries)
        values = np.zeros((self.network.site_count, MARKET_COUNT, count), np.int64)
        for bill in self.bills:
            rows, start = (
                [list(getattr(item, name)) for item in bill.energies],
                bill.first_interval - first_interval,
            )
            values[bill.site, :, start : start + len(rows[0])] = rows
        return values

    def sum_billed_wh(self):
        totals_wh = self.stack_energies().sum(2)
        for bill in self.bills:
            totals_wh[bill.site] += [item.late_wh for item in bill.energies]
        return totals_wh

    def sum_lines(self, *kinds):
        """Return by site. Without `kinds`, sum all lines."""
        totals_micros = defaultdict(int)
        for bill in self.bills:
            totals_micros[bill.site] += sum(
                line.amount_micros for line in bill.lines if not kinds or line.kind in kinds
            )
        return np.array([totals_micros[site] for site in range(self.network.site_count)])


def start_ledger(district, has_opening=True, **keys):
    """Installation `i` is meter `i`'s."""
    meters = [district.describe_meter(meter, 0, has_opening) for meter in range(district.meter_count)]
    return Ledger(district.network, meters, **keys)


def record_intervals(ledger, district, end_index=None, **keys):
    for index in range(ledger.days.next_interval - FIRST_INTERVAL, end_index or district.interval_count):
        ledger.record_interval(district.create_position(index), **keys)


def settle_district(district, readings=None, **keys):
    """Deliver all `readings` before any run starts."""
    ledger = start_ledger(district, **keys)
    ledger.add_readings(readings or district.sign_all_readings())
    record_intervals(ledger, district)
    ledger.finish_runs()
    return ledger

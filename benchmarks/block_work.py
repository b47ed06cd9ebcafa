"""Times the slowest block of each kind of work that entries or the state can pile up.

    python -m benchmarks.block_work [--sites 400 4000 40000] [--validators 31] [--only TEXT] [--profile]

The district is that of `benchmarks.execute_block`, which times the rounds. A block of entries has the full
windows of all relays, with the weights that a relay gives them. The times are CPU times of one thread.
"""

import argparse
import cProfile
import pstats
import time
from copy import copy
from itertools import count

import numpy as np
from msgspec.structs import replace

from benchmarks.execute_block import TimedDistrict, accept_signatures, create_entry, run_each_size
from gridquorum import market
from gridquorum.common.runtime import tune_runtime
from gridquorum.kernels import load_kernels, set_thread_count
from gridquorum.market.credit.cases import flag_overdue_calls
from gridquorum.market.credit.meter_cases import MAX_INCOMPLETE_INTERVAL_COUNT
from gridquorum.market.membership.proposals import MAX_OPEN_APPROVALS_PER_OWNER
from gridquorum.market.metering.retired_meters import RetiredMeter, compute_last_interval
from gridquorum.market.settlement.interval_terms import GapRuling
from gridquorum.market.settlement.open_days import get_delay_day_count, get_end_interval
from gridquorum.protocol.cases import MeterService, Ruling, Verdict
from gridquorum.protocol.changes import MAX_FEEDER_COUNT, KeyReplacement, Proposal, SiteJoin
from gridquorum.protocol.encoding import encode, encode_power_vector, encode_vector32
from gridquorum.protocol.entries import parse_entry
from gridquorum.protocol.entry_table import EntryTable
from gridquorum.protocol.genesis import Bounds
from gridquorum.protocol.payloads import BoundsChange, Reading, SolveRequest
from gridquorum.protocol.payments import MAX_PAYMENT_COUNT, Payment, PaymentBatch, Tariff
from gridquorum.protocol.units import DAY_MS, INTERVAL_MS, MINUTE_MS, VECTOR_SHAPE
from gridquorum.validator.batches.entry_costs import EntryCosts
from gridquorum.validator.hosting.allocator import tune_allocator
from gridquorum.validator.limits import Limits
from tests.final_run.districts import District, record_intervals, start_ledger
from tests.market.district import FIRST_INTERVAL, VALIDATOR_COUNT, create_key
from tests.market.records import replace_nested
from tests.membership.changing_district import QUORUM, create_meter_card, create_site_card

WARM_UP_SOLVE_COUNT = 8


class LoadedDistrict(TimedDistrict):
    def __init__(self, site_count, options):
        super().__init__(site_count, None, checkpoint_block_count=10**6)
        self.site_count, self.options = site_count, options
        self.limits = Limits(site_count, options.validators)
        # By name: the CPU time, the number of entries and the size of the header.
        self.slowest_blocks = {}

    def warm_up(self):
        """End within an interval, with a rent that has as many trades as a tariff can revise."""
        self.declare_fallbacks()
        self.commit([create_entry(self.create_tariff(0), "bid", 0)])
        for minute in range(WARM_UP_SOLVE_COUNT):
            self.run_solve()
            self.time_ms = max(self.time_ms, FIRST_INTERVAL * INTERVAL_MS + minute * MINUTE_MS)
            self.send_readings(self.time_ms)
            self.state = replace(self.state, is_solve_requested=True)
            self.commit([])
        while self.state.solve or market.get_due_time_ms(self.state) <= self.time_ms:
            self.run_solve()
            self.commit([])

    def create_tariff(self, sequence):
        prices = encode_vector32(np.full(VECTOR_SHAPE, 100_000 + sequence))
        limits_w = encode_power_vector(np.full(VECTOR_SHAPE, self.sizes_w.item(0)))
        return Tariff(0, sequence, FIRST_INTERVAL, prices, limits_w, solve=0)

    def execute(self, name, entries=(), is_between_solves=True):
        """Record the time unless `name` is None. Nobody answers a solve, so an open one is dropped."""
        self.height += 1
        self.time_ms += 50
        if is_between_solves:
            self.state = replace(self.state, solve=None)
        table = EntryTable.from_entries(entries)
        block = market.BlockInput(self.height, 0, self.time_ms, False, table, frozenset(), accept_signatures)
        start_s = time.process_time()
        transition = market.execute_block(market.filter_entries(self.state, block).state, block)
        row = 1000 * (time.process_time() - start_s), len(entries), len(encode(transition.outcome))
        self.state = transition.state
        if name is not None:
            self.slowest_blocks[name] = max(self.slowest_blocks.get(name, row), row)
        return transition.outcome

    def execute_windows(self, name, entries, is_rejected=False):
        """Execute as many of `entries` as the relays' windows hold."""
        selected, costs, entries = [], EntryCosts(self.limits), iter(entries)
        for _ in range(self.options.validators):
            free_weight = self.limits.idle_window_weight
            while free_weight > 0 and (entry := next(entries, None)):
                free_weight -= costs.estimate_weight(entry, self.state, isinstance(entry.payload, Reading))
                selected.append(entry)
        if bool(rejections := self.execute(name, selected).rejections) != is_rejected:
            raise RuntimeError(f"the block of {name} has the rejections {rejections[:3]}")

    def execute_during_solve(self, entries):
        if self.state.solve is None:
            self.state = replace(self.state, is_solve_requested=True)
            self.execute(None)
        if rejections := self.execute(None, entries, is_between_solves=False).rejections:
            raise RuntimeError(f"block {self.height} has the rejections {rejections[:3]}")

    def sign_as_owners(self, payload, owners=QUORUM):
        keys = self.state.roster.topology.validator_owner_keys
        return [parse_entry(keys[owner] + bytes(64) + encode(payload)) for owner in owners]

    def create_reading(self, meter, time_ms):
        registers_wh = self.registers_wh[meter] + (time_ms - self.last_reading_ms) // 3600
        return create_entry(Reading(time_ms, time_ms, registers_wh.tolist(), bytes(32)), "meter", meter)

    @property
    def last_reading_ms(self):
        return FIRST_INTERVAL * INTERVAL_MS + WARM_UP_SOLVE_COUNT * MINUTE_MS

    def create_service(self, meter):
        return MeterService(1, meter, 0, create_meter_card(f"new{meter}"), self.time_ms)

    def create_approvals(self, changes):
        expiry_ms = self.time_ms + DAY_MS
        return [entry for change in changes for entry in self.sign_as_owners(Proposal(change, expiry_ms))]


def create_joins():
    indexes = range(MAX_OPEN_APPROVALS_PER_OWNER)
    return [SiteJoin(create_site_card(index, feeder="f0")) for index in indexes]


def time_changes(district):
    cards = district.state.roster.sites[-MAX_OPEN_APPROVALS_PER_OWNER:]
    revocations = [
        KeyReplacement(card.bidding_key, create_key("new", card.site_id).public_key) for card in cards
    ]
    for name, changes in (("approved joins", create_joins()), ("approved key replacements", revocations)):
        copied = copy(district)
        copied.execute_during_solve(copied.create_approvals(changes))
        for _ in range(3):
            copied.execute(name)


def time_exchanges(district):
    """The records are put into the state directly, since thousands of them would take minutes."""
    metering = district.state.metering
    meters = tuple(
        replace(meter, card=replace(meter.card, key=number.to_bytes(32)), service_count=1)
        for number, meter in enumerate(metering.meters)
    )
    district.state = replace(
        district.state, metering=replace(metering, meters=meters, service_count=len(meters))
    )
    while sum(district.state.roster.members.service_counts.values()) < len(meters):
        district.execute("exchanges of all meters")


def time_silent_meters(district):
    meter_count = len(district.digests)
    is_silent = (np.arange(meter_count) % 100 < 47) & (np.arange(meter_count) < district.site_count)
    for step, name in enumerate(
        ("an interval's bills", "47% of the meters are flagged", "their cases close")
    ):
        end_ms = (FIRST_INTERVAL + step + 1) * INTERVAL_MS
        district.time_ms = end_ms - 100
        meters = np.flatnonzero(~is_silent | (step == 2)).tolist()
        readings = [district.create_reading(meter, end_ms) for meter in meters]
        district.execute_during_solve(readings)
        district.time_ms = end_ms + 3 * MINUTE_MS
        district.state = replace_nested(district.state, "settlement.deadline_ms", end_ms)
        if step == 1:
            counts = is_silent * MAX_INCOMPLETE_INTERVAL_COUNT
            district.state = replace_nested(district.state, "metering.usage.silent_counts", counts)
        district.execute(name)
        open_count = sum(
            case.flag.rule == "meter_silent" for case in district.state.credit.cases.open_cases.values()
        )
        if open_count != is_silent.sum() * (step == 1):
            raise RuntimeError(f"{open_count} meters are flagged after the block of {name}")
        while not district.state.credit.flag_queue.is_empty:
            district.execute("waiting flags")


def time_rulings(district):
    cases = flag_overdue_calls(district.state.credit.cases, set(range(district.site_count)), district.height)
    district.state = replace_nested(district.state, "credit.cases", cases)
    rulings = (Ruling(case, case, Verdict.DISMISSED) for case in cases.open_cases)
    district.execute_windows(
        "rulings", (entry for item in rulings for entry in district.sign_as_owners(item))
    )


def time_final_rulings(district):
    """Every site has a ruling in one interval. The run's steps are timed alone, in another district."""
    site_count = district.site_count
    for name, feeder_count in (("one feeder", 1), ("many feeders", min(site_count, MAX_FEEDER_COUNT))):
        metered = District(0, site_count, feeder_count)
        ledger = start_ledger(metered)
        ledger.add_readings(metered.sign_all_readings())
        rulings = [
            GapRuling(node, Verdict.SITE_LIABLE, site)
            if node % 2 == 0
            else GapRuling(node, Verdict.DISMISSED)
            for site, node in enumerate(metered.network.site_nodes[:site_count, 0].tolist())
        ]
        record_intervals(ledger, metered, 1)
        record_intervals(ledger, metered, 2, rulings=rulings)
        record_intervals(ledger, metered)
        times_ms = []
        while not ledger.summaries:
            start_s = time.process_time()
            ledger.advance_run()
            times_ms.append(1000 * (time.process_time() - start_s))
        district.slowest_blocks[f"final run, rulings, {name}"] = max(times_ms), 0, 0


def time_readings(district):
    """The last ones span all intervals that can be open."""
    meters, days = range(len(district.digests)), district.state.settlement.days
    end_interval = get_end_interval(days, get_delay_day_count(district.state.roster.topology))
    for name, delay_ms, next_interval in (
        ("a minute", MINUTE_MS, days.next_interval),
        ("a halt of 70 days", 70 * DAY_MS, days.next_interval),
        ("a gap of 70 days", 70 * DAY_MS, end_interval),
    ):
        copied = copy(district)
        copied.state = replace_nested(copied.state, "settlement.days.next_interval", next_interval)
        copied.time_ms = time_ms = district.last_reading_ms + delay_ms
        readings = (copied.create_reading(meter, time_ms) for meter in meters)
        copied.execute_windows(f"readings after {name}", readings)


def time_retired_meters(district):
    """Every meter has been exchanged, and the old ones deliver a reading each."""
    metering, time_ms = district.state.metering, district.last_reading_ms + MINUTE_MS
    retired = {
        key: RetiredMeter(meter, metering.table[[meter]], time_ms, compute_last_interval(time_ms))
        for key, meter in metering.meter_by_key.items()
    }
    district.state = replace(
        district.state, metering=replace(metering, meter_by_key={}, retired_meters=retired)
    )
    district.time_ms = time_ms
    readings = (district.create_reading(meter, time_ms) for meter in range(len(retired)))
    district.execute_windows("readings of retired meters", readings)


def time_dispersed_readings(district):
    """Each reading is in another open interval, whose page has readings of many meters already."""
    days, topology = district.state.settlement.days, district.state.roster.topology
    open_count = get_end_interval(days, get_delay_day_count(topology)) - days.first_open_interval
    meters = range(len(district.digests))
    late_meters = meters[: min(open_count, len(meters) - 1)]
    other_meters = meters[: late_meters.stop - 1 : -10]
    times_ms = [district.last_reading_ms + (meter + 1) * INTERVAL_MS for meter in late_meters]
    district.time_ms = times_ms[-1] + INTERVAL_MS
    for time_ms in times_ms:
        district.execute_during_solve(
            [district.create_reading(meter, time_ms + meter) for meter in other_meters]
        )
    district.execute_windows(
        "readings in all open intervals", map(district.create_reading, late_meters, times_ms)
    )


def time_entries(district):
    sites, excessive = range(1, district.site_count), (Bounds(1 << 34, 0),) * 2
    payments = tuple(Payment(site, 1) for site in range(MAX_PAYMENT_COUNT))
    batches = (PaymentBatch(number, number, payments) for number in count(1))
    for name, entries in (
        ("tariffs", (create_entry(district.create_tariff(sequence), "bid", 0) for sequence in count(1))),
        ("requests", (create_entry(SolveRequest(site, 1), "bid", site) for site in sites)),
        (
            "flagged declarations",
            (create_entry(BoundsChange(site, 1, excessive), "bid", site) for site in sites),
        ),
        (
            "payment batches",
            (
                entry
                for batch in batches
                for entry in district.sign_as_owners(batch, range(VALIDATOR_COUNT // 3 + 1))
            ),
        ),
        ("approvals", district.create_approvals(create_joins())),
        (
            "service records",
            (entry for site in sites for entry in district.sign_as_owners(district.create_service(site))),
        ),
    ):
        copy(district).execute_windows(name, entries, is_rejected=name == "flagged declarations")


def time_district(site_count, options):
    tune_allocator(site_count)
    load_kernels()
    set_thread_count(1)
    district, profile = LoadedDistrict(site_count, options), cProfile.Profile()
    tune_runtime()
    district.warm_up()
    for scenario in SCENARIOS:
        if options.only in scenario.__name__:
            profile.runcall(scenario, copy(district)) if options.profile else scenario(copy(district))
    print(f"{site_count} sites, {district.limits.max_block_age_ms} ms of maximum block age")
    print(f"  {'':34}{'CPU ms':>8}{'entries':>9}{'outcome kB':>12}")
    for name, (cpu_ms, entry_count, size) in district.slowest_blocks.items():
        print(f"  {name:34}{cpu_ms:8.0f}{entry_count:9}{size / 1000:12.1f}", flush=True)
    if options.profile:
        pstats.Stats(profile).strip_dirs().sort_stats("cumulative").print_stats(60)


SCENARIOS = (
    time_changes,
    time_exchanges,
    time_silent_meters,
    time_rulings,
    time_final_rulings,
    time_readings,
    time_retired_meters,
    time_dispersed_readings,
    time_entries,
)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--sites", type=int, nargs="+", default=[400, 4000])
    parser.add_argument("--validators", type=int, default=31)
    parser.add_argument("--only", metavar="TEXT", default="", help="a part of a scenario's function name")
    parser.add_argument("--profile", action="store_true")
    run_each_size(time_district, parser.parse_args())


if __name__ == "__main__":
    main()

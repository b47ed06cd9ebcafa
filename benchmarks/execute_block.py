"""Times the filter and the execution of every kind of block, with synthetic sites so that any size is quick.

    python -m benchmarks.execute_block [--sites 400 4000 40000] [--threads 4] [--profile KIND]

A district of very unequal sites declares its fallbacks, and lives through four intervals with a reading per
meter and minute. The first two warm it up. Signatures are neither made nor checked, and the blocks' entries
are parsed beforehand. With --forced every round is full.
"""

import argparse
import cProfile
import multiprocessing
import pstats
import resource
import time
from collections import defaultdict
from hashlib import sha256

import numpy as np
from msgspec.structs import replace

from gridquorum import market
from gridquorum.common.runtime import tune_runtime
from gridquorum.kernels import load_kernels, set_thread_count
from gridquorum.protocol.encoding import encode, encode_power_vector
from gridquorum.protocol.entries import parse_entry
from gridquorum.protocol.entry_table import EntryTable
from gridquorum.protocol.genesis import Bounds, FeederCard, MeterCard, SiteCard
from gridquorum.protocol.payloads import Bid, Fallback, Reading
from gridquorum.protocol.steps import expand_steps
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, MINUTE_MS, PRICE_SCALE, VECTOR_SHAPE
from gridquorum.validator.hosting.allocator import tune_allocator
from tests.market.district import FIRST_INTERVAL, create_genesis

INTERVAL_COUNT = 4
WARM_UP_INTERVAL_COUNT = 2
SITES_PER_FEEDER = 20
# Of sites: the benchmark's own temporaries must not set the peak memory.
CHUNK_SIZE = 1000


def create_key(role, index):
    return sha256(f"{role} {index}".encode()).digest()


def create_entry(payload, role, index):
    return parse_entry(create_key(role, index) + bytes(64) + encode(payload))


def create_large_genesis(sizes_w, create_key=create_key, **parameters):
    def create_meter(index):
        return MeterCard(f"m{index}", create_key("meter", index), (1 << 34, 1 << 34))

    sites = []
    for site, size_w in enumerate(sizes_w.tolist()):
        keys, bounds = (create_key("owner", site), create_key("bid", site)), Bounds(4 * size_w, 4 * size_w)
        feeder = f"f{site // SITES_PER_FEEDER}" if site else None
        sites.append(SiteCard(f"s{site}", *keys, create_meter(site), feeder, site == 0, (bounds, bounds)))
    feeders = [
        FeederCard(f"f{feeder}", create_key("feeder", feeder), create_meter(len(sites) + feeder))
        for feeder in range(-(-len(sites) // SITES_PER_FEEDER))
    ]
    return replace(create_genesis(2, **parameters), sites=tuple(sites), feeders=tuple(feeders))


class TimedDistrict:
    """Each site has a quadratic cost, and follows its row. Site 0, the grid, is as large as the others."""

    create_entry = staticmethod(create_entry)
    reading_minutes = 1

    def __init__(self, site_count, profiled_kind, **parameters):
        self.random = np.random.default_rng(site_count)
        sizes_w = (20_000 * self.random.lognormal(0, 1.3, site_count)).astype(np.int64)
        sizes_w[0] = sizes_w.sum()
        self.sizes_w = sizes_w[:, None, None]
        self.phases = self.random.uniform(0, 2, (site_count, 1, 1))
        self.slopes = self.random.lognormal(-1, 1.5, (site_count, 1, 1))
        self.slopes[0] = 6
        self.state = self.create_state(sizes_w, **parameters)
        self.height, self.time_ms = 0, FIRST_INTERVAL * INTERVAL_MS - MINUTE_MS
        self.digests = [bytes(32)] * len(self.state.roster.topology.meter_cards)
        self.registers_wh = np.zeros((len(self.digests), 4), np.int64)
        self.times_ms, self.profiled_kind, self.profile = defaultdict(list), profiled_kind, cProfile.Profile()

    def create_state(self, sizes_w, **parameters):
        return market.create_state(create_large_genesis(sizes_w, **parameters))

    def commit(self, entries, kind=None):
        self.height += 1
        self.time_ms += 50
        parent, is_timed = self.state, self.time_ms > (FIRST_INTERVAL + WARM_UP_INTERVAL_COUNT) * INTERVAL_MS
        entries = EntryTable.from_entries(entries)
        block = market.BlockInput(
            self.height, 0, self.time_ms, parent.solve is not None, entries, frozenset(), accept_signatures
        )
        start_s, start_cpu_s = time.perf_counter(), time.process_time()
        state, is_retained, _ = market.filter_entries(parent, block)
        filter_s = time.process_time() - start_cpu_s
        transition = market.execute_block(state, block)
        elapsed_ms = 1000 * np.array(
            (time.perf_counter() - start_s, time.process_time() - start_cpu_s, filter_s)
        )
        if not is_retained.all():
            raise RuntimeError(f"block {self.height} has discarded entries")
        if transition.outcome.rejections or (transition.outcome.solve_end and not transition.documents):
            raise RuntimeError(f"block {self.height} has rejections, or its solve failed")
        self.state, kind = transition.state, name_block(parent, transition) or kind
        if is_timed:
            self.times_ms[kind].append(elapsed_ms)
            if kind == self.profiled_kind:
                self.profile.runcall(market.execute_block, parent, block)

    def compute_answers(self, rows):
        solve = self.state.solve
        sites, requests = solve.bids.sites[rows], solve.exchange.requests
        angles = (np.arange(HORIZON) + solve.task.first_interval) * 2 * np.pi / HORIZON
        demand_w = (
            self.sizes_w[sites]
            * (0.6 + 0.3 * np.sin(angles + self.phases[sites]))
            * (sites > 0)[:, None, None]
        )
        slope_w, step_w = self.sizes_w[sites] * self.slopes[sites], expand_steps(requests.step_bits[rows])
        pull = demand_w / slope_w - requests.prices / PRICE_SCALE + requests.reference_w[rows] / step_w
        allowed_w = solve.bids.limits.allowed_w[sites]
        power_w = np.rint(pull / (1 / slope_w + 1 / step_w)).astype(np.int64)
        return sites, power_w.clip(-allowed_w[..., :1], allowed_w[..., 1:])

    def run_solve(self):
        while solve := self.state.solve:
            entries = []
            for start in range(0, len(solve.bids.sites), CHUNK_SIZE):
                sites, power_w = self.compute_answers(slice(start, start + CHUNK_SIZE))
                for site, vector in zip(sites.tolist(), map(encode_power_vector, power_w), strict=True):
                    bid = Bid(site, solve.number, solve.round, vector)
                    entries.append(self.create_entry(bid, "bid", site))
            self.commit(entries)

    def declare_fallbacks(self):
        vector = encode_power_vector(np.zeros(VECTOR_SHAPE, np.int64))
        sites = range(len(self.sizes_w))
        entries = [self.create_entry(Fallback(site, 0, 0, vector), "bid", site) for site in sites]
        self.commit(entries, "fallbacks")

    def send_readings(self, time_ms):
        settlement, topology = self.state.settlement, self.state.roster.topology
        if position := settlement.positions.get((time_ms - 1) // INTERVAL_MS):
            power_w = np.zeros((len(self.digests), 2), np.int64)
            power_w[: topology.site_count] = position.power_w
            np.add.at(
                power_w,
                topology.site_count + topology.tree.site_nodes[1:, 0] - 1,
                position.power_w[1:],
            )
            flows_w = np.stack((power_w, -power_w), -1).reshape(-1, 4).clip(0)
            self.registers_wh += flows_w * self.reading_minutes // 60
        sequence = time_ms // (self.reading_minutes * MINUTE_MS)
        entries = [
            self.create_entry(Reading(sequence, time_ms, registers_wh, digest), "meter", meter)
            for meter, (registers_wh, digest) in enumerate(
                zip(self.registers_wh.tolist(), self.digests, strict=True)
            )
        ]
        self.digests = [entry.digest for entry in entries]
        self.commit(entries, "a minute's readings")

    def run(self):
        self.declare_fallbacks()
        first_ms = FIRST_INTERVAL * INTERVAL_MS
        for time_ms in range(first_ms, first_ms + INTERVAL_COUNT * INTERVAL_MS, MINUTE_MS):
            self.run_solve()
            self.time_ms = max(self.time_ms, time_ms)
            self.send_readings(time_ms)
            self.run_solve()
            while (due_ms := market.get_due_time_ms(self.state)) < time_ms + MINUTE_MS - 1000:
                self.time_ms = max(self.time_ms, due_ms)
                self.slopes[1:] *= self.random.lognormal(0, 0.1, self.slopes[1:].shape)
                self.commit([], "empty")
                self.run_solve()
            self.commit([], "empty")


def accept_signatures(table, indexes, district):
    return np.ones(len(indexes), bool)


def name_block(parent, transition):
    before, after = parent.solve, transition.state.solve
    if before is not None:
        kind = "full round" if before.search.standing is None else "active round"
        if after is None:
            return "publishing round"
        if (before.search.standing is None) != (after.search.standing is None):
            return f"{kind}, then {'full' if after.search.standing is None else 'active'}"
        return kind
    names = {
        "confirming": parent.schedule is not None and not parent.schedule.is_confirmed,
        "settling": bool(transition.documents),
        "opening": after is not None,
        "checkpoint": transition.is_checkpoint,
    }
    return ", ".join(name for name, applies in names.items() if applies)


def time_district(site_count, options):
    tune_allocator(site_count)
    load_kernels()
    set_thread_count(options.threads)
    parameters = {"min_round_count": 14} if options.forced else {}
    district = TimedDistrict(site_count, options.profile, checkpoint_block_count=20, **parameters)
    tune_runtime()
    district.run()
    peak_mb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024
    print(f"{site_count} sites, peak {peak_mb} MB{'blocks':>20} median ms    CPU ms filter ms")
    for kind, times_ms in sorted(district.times_ms.items()):
        wall_ms, cpu_ms, filter_ms = np.median(times_ms, axis=0)
        print(f"  {kind:36}{len(times_ms):6}{wall_ms:10.2f}{cpu_ms:10.2f}{filter_ms:10.2f}", flush=True)
    if options.profile:
        pstats.Stats(district.profile).strip_dirs().sort_stats("cumulative").print_stats(50)


def run_each_size(function, options):
    """Each size has its own process, and so its own allocator settings and peak memory."""
    for site_count in options.sites:
        process = multiprocessing.Process(target=function, args=(site_count, options))
        process.start()
        process.join()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--sites", type=int, nargs="+", default=[400, 4000])
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--forced", action="store_true")
    parser.add_argument("--profile", metavar="KIND", help="a row of the table")
    run_each_size(time_district, parser.parse_args())


if __name__ == "__main__":
    main()

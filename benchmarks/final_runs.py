"""Measures the final runs in a ledger's own state transition.

    python -m benchmarks.final_runs month [--sites 400] [--days 30] [--season winter] [--seed 1]
    python -m benchmarks.final_runs scale [--sites 40000]

`month` runs a generated district with noisy meters, outages and load steps, but without solves. It exits 1 on
any flag. `scale` fills the open days of a synthetic district, of which one meter is dead, until the oldest
day's deadline. It then times each block of that day's run, and the checkpoints.
"""

import argparse
import resource
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from unittest import mock

import numpy as np
from msgspec.structs import replace

from benchmarks.execute_block import TimedDistrict, create_entry
from gridquorum.common.runtime import tune_runtime
from gridquorum.kernels import load_kernels
from gridquorum.market.state import compute_checkpoint_root, list_snapshot_parts
from gridquorum.market.transition import pipeline
from gridquorum.market.transition.day_end import get_final_step_due_ms
from gridquorum.protocol.final_bills import Quality
from gridquorum.protocol.payloads import Reading
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, QWH_PER_WH
from gridquorum.simulation.generator import generate_scenario
from gridquorum.simulation.scenario import load_scenario
from gridquorum.storage.disk import FileDisk
from gridquorum.storage.snapshots import write_snapshot
from gridquorum.validator.hosting.allocator import tune_allocator
from tests.market.district import FIRST_INTERVAL
from tests.market.metered_district import NOISE
from tests.market.metered_month import run_metering

DEAD_METER = 1


def run_month(options):
    with tempfile.TemporaryDirectory() as directory:
        generate_scenario(
            Path(directory), options.sites or 400, options.season, options.days + 2, options.seed
        )
        district = run_metering(
            replace(load_scenario(Path(directory)), seed=options.seed, **NOISE), options.days
        )
    final = district.final
    codes = b"".join(item.qualities for day in final.bills for bill in day.values() for item in bill.energies)
    print(f"{len(district.published_days.summaries)} final days, {len(final.findings)} findings;", end=" ")
    print({Quality(code).name: count for code, count in Counter(codes).items()})
    sys.exit(bool(district.flags or final.findings))


def send_readings(district, interval, rows_w):
    """Each site is within 3% of its row, and the check meters and the grid's follow."""
    topology = district.state.roster.topology
    sites_wh = (rows_w * district.random.normal(1, 0.03, rows_w.shape)).astype(np.int64) // QWH_PER_WH
    sites_wh[0] = -sites_wh[1:].sum(0)
    net_wh = np.vstack((sites_wh, topology.tree.sum_subtrees(sites_wh)[1:]))
    district.registers_wh += np.stack((net_wh, -net_wh), -1).reshape(-1, 4).clip(0)
    district.time_ms, entries = interval * INTERVAL_MS, []
    for meter, registers_wh in enumerate(district.registers_wh.tolist()):
        if meter != DEAD_METER:
            reading = Reading(interval, district.time_ms, registers_wh, district.digests[meter])
            entries.append(create_entry(reading, "meter", meter))
            district.digests[meter] = entries[-1].digest
    district.commit(entries, "a boundary's readings")


def measure_checkpoint(state, label):
    start_s = time.process_time()
    parts = list_snapshot_parts(state)
    compute_checkpoint_root(state.roster.district, parts)
    root_s = time.process_time() - start_s
    with tempfile.TemporaryDirectory() as directory:
        write_snapshot(FileDisk(Path(directory)), state.roster.district, 1, parts)
        written_mb = sum(path.stat().st_size for path in Path(directory).iterdir()) / 1e6
    print(
        f"{label:22} state {sum(map(len, parts)) / 1e6:6.1f} MB; checkpoint {1000 * root_s:5.0f} ms, then "
        f"{1000 * (time.process_time() - start_s - root_s):5.0f} ms to write {written_mb:6.1f} MB",
        flush=True,
    )


def fill_open_days(district):
    """Every day repeats the first plan, so that only one solve is needed."""
    positions, interval = list(district.state.settlement.positions.values()), FIRST_INTERVAL
    send_readings(district, interval, 0 * positions[0].power_w)
    while get_final_step_due_ms(district.state) > district.time_ms + INTERVAL_MS:
        planned = {
            item: positions[(item - FIRST_INTERVAL) % HORIZON] for item in range(interval, interval + HORIZON)
        }
        district.state = replace(
            district.state, settlement=replace(district.state.settlement, positions=planned)
        )
        send_readings(district, interval + 1, planned[interval].power_w)
        district.time_ms = district.state.settlement.deadline_ms
        district.commit([], "empty")
        interval += 1


def run_scale(options):
    site_count = options.sites or 40_000
    tune_allocator(site_count)
    load_kernels()
    district = TimedDistrict(site_count, None, checkpoint_block_count=1 << 20)
    tune_runtime()
    district.declare_fallbacks()
    district.run_solve()
    district.commit([])
    measure_checkpoint(district.state, "no open interval")
    with mock.patch.object(pipeline, "start_due_solve", lambda state, _: state):
        fill_open_days(district)
        measure_checkpoint(district.state, "before the run")
        district.time_ms, largest = get_final_step_due_ms(district.state), (0, None)
        district.times_ms["provisional run"] = district.times_ms.pop("settling")
        while district.state.settlement.final_bills.reference is None:
            district.commit([], "final step")
            if district.height % 16 == 0:
                size = sum(map(len, list_snapshot_parts(district.state)))
                largest = max(largest, (size, district.state), key=lambda item: item[0])
    district.times_ms["final step with bills"] = district.times_ms.pop("settling")
    measure_checkpoint(largest[1], "largest during the run")
    print(f"{'blocks':28}count  median CPU ms  longest")
    for kind, times_ms in sorted(district.times_ms.items()):
        cpu_ms = np.array(times_ms)[:, 1]
        print(f"  {kind:25}{len(cpu_ms):6}{np.median(cpu_ms):15.0f}{cpu_ms.max():9.0f}")
    rules = Counter(case.flag.rule for case in district.state.credit.cases.open_cases.values())
    print(f"cases {dict(rules)}; peak {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024} MB")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("mode", choices=("month", "scale"))
    parser.add_argument("--sites", type=int)
    parser.add_argument("--days", type=int, default=30)
    parser.add_argument("--season", default="winter")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    (run_month if options.mode == "month" else run_scale)(options)


if __name__ == "__main__":
    main()

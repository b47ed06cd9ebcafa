"""Measures the CPU time of each step of a final run, and the size of the open days in a snapshot.

python -m tests.final_run.scale_study [--sites N] [--delay-days N] [--old-meters]

One meter is dead, so the run waits for its deadline and the state is as large as it gets. Another 1% of the
meters lose two hours of readings, and 0.1% have a glitch.
"""

import argparse
import time
from collections import defaultdict

import msgspec
import numpy as np

from gridquorum.market.metering.pages import READING_SIZE, REGISTERS_WH, TIME_MS
from gridquorum.market.reconciliation.day_validation import Phase
from gridquorum.market.reconciliation.gap_monitors import GapMonitors, check_interval, list_levels
from gridquorum.market.settlement import open_days
from gridquorum.market.settlement.interval_terms import freeze_terms
from gridquorum.market.settlement.provisional_run import run_provisionally
from gridquorum.market.state import _encode_custom_value
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, MINUTE_MS
from tests.final_run.districts import REFERENCE_PRICES, START_MS, District, start_ledger

# With 68 readings an hour, a block of 2 s has those of this share of the meters.
BLOCK_SHARE = 0.04


def measure_size_mb(value):
    return len(msgspec.msgpack.encode(value, enc_hook=_encode_custom_value)) / 1e6


def name_step(run):
    if run is None or run.validation.phase != Phase.DONE:
        return run.validation.phase.name.lower() if run else "start"
    return "charge" if run.charged_count < HORIZON else "bill" if run.summary else "share"


def iterate_readings(district):
    """Yield the meters that have a reading at each boundary, and those readings."""
    generator, registers_wh = district.generator, district.first_registers_wh.copy()
    meters, metered_wh = np.arange(district.meter_count), district.metered_wh
    outage_starts, glitch_starts = (
        np.where(generator.random(len(meters)) < share, generator.integers(1, 88, len(meters)), -99)
        for share in (0.01, 0.001)
    )
    for index in range(district.interval_count):
        readings = np.zeros((len(meters), READING_SIZE), np.int64)
        readings[:, TIME_MS], readings[:, REGISTERS_WH] = START_MS + index * INTERVAL_MS, registers_wh
        is_high = (glitch_starts <= index) & (index < glitch_starts + 3)
        readings[:, REGISTERS_WH.start] += is_high * district.network.limits_wh[:, 0, 1] // 4
        is_sent = ((index < outage_starts) | (outage_starts + 8 <= index)) & (meters > 0)
        yield meters[is_sent], readings[is_sent]
        registers_wh[:, ::2] += metered_wh[..., index].clip(0)
        registers_wh[:, 1::2] += (-metered_wh[..., index]).clip(0)


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("--sites", type=int, default=400)
    parser.add_argument("--delay-days", type=int, default=2)
    parser.add_argument(
        "--old-meters", action="store_true", help="the used registers have advanced by up to 2^32"
    )
    arguments, durations_ms = parser.parse_args(), defaultdict(list)
    district = District(1, arguments.sites, arguments.sites // 20, 2, arguments.delay_days + 1, is_noisy=True)
    if arguments.old_meters:
        is_used = np.stack(((district.true_wh > 0).any(2), (district.true_wh < 0).any(2)), 2)
        district.first_registers_wh *= is_used.reshape(district.meter_count, -1)
    ledger, monitors = start_ledger(district, has_opening=not arguments.old_meters), GapMonitors()

    def time_call(name, function, *values):
        start_s = time.process_time()
        result = function(*values)
        durations_ms[name].append(1000 * (time.process_time() - start_s))
        return result

    def run_prompt_checks(terms):
        observation = run_provisionally(ledger.days, district.network, terms).observation
        return check_interval(district.network, list_levels(district.network), monitors, observation)[0]

    for index, (meters, readings) in enumerate(iterate_readings(district)):
        ledger.days = time_call(
            "(readings of a boundary)", open_days.add_readings, ledger.days, meters, readings
        )
        if 0 < index <= 8:
            position = district.create_position(index - 1)
            terms = time_call(
                "(freezing terms)", freeze_terms, district.network, position, REFERENCE_PRICES, 0, 0
            )
            monitors = time_call("(provisional run)", run_prompt_checks, terms)
            readings[:, TIME_MS] += MINUTE_MS
            ledger.days = open_days.add_readings(ledger.days, meters, readings)
            readings[:, TIME_MS] += MINUTE_MS
            is_sent = district.generator.random(len(meters)) < BLOCK_SHARE
            time_call(
                "(readings of a block)",
                open_days.add_readings,
                ledger.days,
                meters[is_sent],
                readings[is_sent],
            )
        if index:
            ledger.record_interval(district.create_position(index - 1))
        if open_days.is_run_due(ledger.days, START_MS + index * INTERVAL_MS, arguments.delay_days):
            break
    cell_count = index * district.meter_count
    print(f"{arguments.sites} sites, {index} open intervals; bytes per meter and interval:", end=" ")
    print(
        ", ".join(
            f"{name} {1e6 * measure_size_mb(getattr(ledger.days, name)) / cell_count:.1f}"
            for name in ("pages", "terms")
        )
    )
    sizes_mb = {"before the run": measure_size_mb(ledger.days)}
    while not ledger.summaries:
        name, old_days = name_step(ledger.days.run), ledger.days
        ledger.days, output = time_call(name, open_days.advance_days, ledger.days, district.network)
        ledger.summaries += [output.summary] if output.summary else []
        ledger.findings += output.findings
        if name_step(ledger.days.run) != name:
            sizes_mb[f"end of {name}"] = measure_size_mb(old_days)
    for name, values in durations_ms.items():
        print(
            f"  {name:26} {len(values):4} times, ms: median {np.median(values):5.0f}, max {max(values):5.0f}"
        )
    steps_ms = [value for name, values in durations_ms.items() if name[0] != "(" for value in values]
    print(f"  {len(steps_ms)} steps, {sum(steps_ms) / 1000:.2f} s in all; cases: {ledger.list_cases()}")
    print("  MB:", ", ".join(f"{name} {size:.1f}" for name, size in sizes_mb.items()))


if __name__ == "__main__":
    main()

"""No signed reading or record unbalances the bills, or makes a run raise, which would halt the ledger."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.market.metering.installations import MAX_SAMPLE_AGE_MS, NewMeter
from gridquorum.market.metering.network import MeterNetwork
from gridquorum.market.metering.pages import OFFSETS_WH, READING_SIZE, REGISTERS_WH, TIME_MS
from gridquorum.market.reconciliation.gap_monitors import GapMonitors, check_interval, list_levels
from gridquorum.market.settlement import open_days
from gridquorum.market.settlement.interval_terms import GapRuling, freeze_terms
from gridquorum.market.settlement.positions import create_empty_position
from gridquorum.market.settlement.provisional_run import run_provisionally
from gridquorum.market.topology.feeder_tree import FeederTree
from gridquorum.protocol.cases import Verdict
from gridquorum.protocol.encoding import MAX_COUNTER, decode, encode
from gridquorum.protocol.final_bills import DaySummary, FinalBill
from gridquorum.protocol.parameters import MeteringParameters
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, MAX_POWER_W, QWH_PER_WH
from tests.final_run.districts import REFERENCE_PRICES, START_MS, Ledger

pytestmark = pytest.mark.filterwarnings("error")


def draw_magnitudes(generator, limit, shape=()):
    """Values of every size up to `limit`, and often 0 or `limit` itself."""
    values = generator.integers(limit, size=shape, endpoint=True) >> generator.integers(
        limit.bit_length(), size=shape
    )
    return np.choose(generator.choice(3, shape, p=[0.7, 0.2, 0.1]), [values, 0, limit])


def draw_network(generator):
    """It may lack feeders, a grid connection or members, and a feeder may lack sites."""
    site_count, feeder_count, grid_count = generator.integers((1, 0, 0), (6, 5, 3)).tolist()
    parents = [generator.choice([None, *range(feeder)]) for feeder in range(feeder_count)]
    paths = generator.choice([None, *range(feeder_count)], (site_count, 2))
    paths[:grid_count] = None
    tree, parameters = (
        FeederTree(parents, paths),
        MeteringParameters(*draw_magnitudes(generator, 100_000, 3).tolist()),
    )
    connections_w = draw_magnitudes(generator, MAX_POWER_W // 8, (site_count, 2, 2))
    return MeterNetwork(
        tree.parents, tree.site_nodes, connections_w, tuple(range(min(grid_count, site_count))), parameters
    )


def draw_registers(generator):
    return draw_magnitudes(generator, MAX_COUNTER, 4).tolist() if generator.random() < 0.5 else None


def draw_time_ms(generator, interval_count, shape=()):
    offsets_ms = draw_magnitudes(generator, INTERVAL_MS - 1, shape) * (generator.random(shape) < 0.5)
    return START_MS + INTERVAL_MS * generator.integers(interval_count, size=shape) + offsets_ms


def draw_meter(generator, network, interval_count):
    meter = int(generator.integers(network.meter_count))
    return NewMeter(
        *((meter, None) if meter < network.site_count else (None, meter - network.site_count)),
        int(draw_time_ms(generator, generator.choice([1, interval_count]))),
        draw_magnitudes(generator, MAX_POWER_W, 2).tolist(),
        draw_magnitudes(generator, MAX_COUNTER, 4).tolist(),
        draw_magnitudes(generator, MAX_SAMPLE_AGE_MS, 4).tolist(),
        draw_registers(generator),
    )


def draw_readings(generator, meter, interval_count):
    """Registers that advance at up to twice the rating, with any share of arbitrary values."""
    readings = np.zeros((generator.choice([0, 1, 20, 400]), READING_SIZE), np.int64)
    readings[:, TIME_MS] = np.sort(draw_time_ms(generator, interval_count, len(readings))) - generator.choice(
        [0, INTERVAL_MS]
    )
    steps_wh = np.outer(
        np.diff(readings[:, TIME_MS], prepend=START_MS).clip(0) / 1.8e6, np.repeat(meter.rating_w, 2)
    )
    steps_wh = (steps_wh * generator.random(steps_wh.shape) * generator.choice([0, 0.1, 0.5, 1], 4)).astype(
        np.int64
    )
    readings[:, REGISTERS_WH] = (steps_wh.cumsum(0) + (meter.opening_registers_wh or 0)).clip(max=MAX_COUNTER)
    for columns, signs in ((REGISTERS_WH, [1]), (OFFSETS_WH, [1, -1])):
        values = draw_magnitudes(generator, MAX_COUNTER, steps_wh.shape) * generator.choice(
            signs, steps_wh.shape
        )
        np.copyto(
            readings[:, columns],
            values,
            where=generator.random(steps_wh.shape) < generator.choice([0, 0.02, 1]),
        )
    return readings


def draw_position(generator, network):
    rows_w = (generator.uniform(-1, 1, (network.site_count, 2)) * network.connections_w.min(2)).astype(
        np.int64
    )
    prices = draw_magnitudes(generator, 1 << 22, 2) * generator.choice([1, -1], 2)
    position = create_empty_position(network.site_count, tuple(prices.tolist()))
    return replace(position, packed_power_w=rows_w.tobytes(), row_count=network.site_count)


@pytest.mark.parametrize("seed", range(24))
def test_arbitrary_readings_and_records_give_balanced_bills(seed):
    generator = np.random.default_rng(seed)
    network, first_day_count = draw_network(generator), int(generator.choice([1, 3, 20]))
    interval_count = first_day_count + HORIZON + open_days.REPORTED_INTERVAL_COUNT
    meters = [draw_meter(generator, network, interval_count) for _ in range(2 * network.meter_count)]
    ledger, monitors = (
        Ledger(
            network, meters, first_day_count=first_day_count, step_meter_count=int(generator.choice([2, 512]))
        ),
        GapMonitors(),
    )
    for index, meter in enumerate(meters):
        if generator.random() < 0.4:
            end_ms = max(int(draw_time_ms(generator, interval_count)), meter.start_ms)
            ledger.days = open_days.remove_meter(ledger.days, index, end_ms, draw_registers(generator))
    readings = {index: draw_readings(generator, meter, interval_count) for index, meter in enumerate(meters)}
    ledger.add_readings({index: rows[::2] for index, rows in readings.items()})
    for index in range(interval_count):
        position, (node, site, verdict) = (
            draw_position(generator, network),
            generator.integers((network.node_count, network.site_count, 3)).tolist(),
        )
        if index < 4:
            terms = freeze_terms(network, position, REFERENCE_PRICES, 0, index)
            monitors, _ = check_interval(
                network,
                list_levels(network),
                monitors,
                run_provisionally(ledger.days, network, terms).observation,
            )
        ledger.record_interval(
            position, rulings=[GapRuling(node, Verdict(verdict), site)] * (generator.random() < 0.03)
        )
        ledger.finish_runs()
        if index == 50:
            ledger.add_readings(readings)
    assert len(decode(encode(ledger.summaries), list[DaySummary])) == 2
    accounts_micros = [
        item.balancing_payment_micros + sum(dict(item.suspense_payments_micros).values())
        for item in ledger.summaries
    ]
    assert sum(bill.total_micros for bill in decode(encode(ledger.bills), list[FinalBill])) == -sum(
        accounts_micros
    )
    # A meter can move money only by the energy that its rating allows.
    ratings_w = np.zeros((network.meter_count, 2), np.int64)
    np.add.at(
        ratings_w,
        ledger.days.installations.get_meters(network.site_count),
        ledger.days.installations.ratings_w,
    )
    is_measured = (ledger.stack_energies("qualities") == 1).all(2)
    limits_wh = (ratings_w[: network.site_count] // QWH_PER_WH + 10**6) * 2 * interval_count
    assert (np.abs(ledger.stack_energies().sum(2)) * is_measured <= limits_wh).all()

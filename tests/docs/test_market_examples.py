"""The worked examples of docs/market.md have the amounts that the market's rules give."""

import re
from collections import Counter

import numpy as np
import pytest

from gridquorum.market.core.schedule import Plan
from gridquorum.market.core.tariffs import GridTerms
from gridquorum.market.settlement.charges import compute_own_lines
from gridquorum.market.settlement.deviations import create_terms
from gridquorum.market.settlement.interval_terms import freeze_terms
from gridquorum.market.settlement.positions import trade_plan
from gridquorum.market.settlement.provisional_run import run_provisionally
from gridquorum.market.settlement.rent import compute_rent_micros
from gridquorum.market.settlement.waterfall import Exposure, allocate_default
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.members import Members
from gridquorum.protocol.parameters import MeteringParameters
from gridquorum.protocol.units import ELECTRICITY, HORIZON, PRICE_SCALE, VECTOR_SHAPE
from tests.docs.pages import read_section, read_table
from tests.final_run.districts import REFERENCE_PRICES, District, record_intervals, start_ledger
from tests.market.district import create_genesis

BAKERY, OFFICE, GRID = range(3)


def format_amount(amount_micros):
    return f"{amount_micros / 1e6:.2f}"


@pytest.mark.parametrize(
    ("title", "last_price", "metered_wh"), [("An interval", 0.3, 88_000), ("A missed row", 1, 60_000)]
)
def test_interval(title, last_price, metered_wh):
    topology, positions = Topology(Members(create_genesis(1)), quorum=1), {}
    zeros = np.zeros(VECTOR_SHAPE, np.int64)
    for power_w, price in ((300_000, 0.2), (340_000, last_price)):
        plan = Plan(
            1, 0, zeros + round(price * PRICE_SCALE), zeros, (zeros + power_w)[None], np.ones(1, np.int64)
        )
        positions = trade_plan(topology, positions, plan, 0, zeros[None], {})
    position, adder = positions[0], MeteringParameters().deviation_adder_micros_per_kwh
    terms = create_terms(
        position, np.array([position.prices_micros_per_kwh]), np.array([True]), adder, REFERENCE_PRICES
    )
    lines = compute_own_lines(terms, np.array([[metered_wh, 85_000]]), np.array([False]))
    amounts_micros = {"trade": position.traded_micros[0, ELECTRICITY]}
    amounts_micros |= {kind.name.lower(): amounts[0] for kind, _, amounts in lines if amounts[0]}
    assert {name: cells[-1] for name, cells in read_table("market", title).items()} == {
        name: format_amount(amount_micros) for name, amount_micros in amounts_micros.items()
    }


def create_example_district(silent_intervals):
    district = District(0, site_count=2, feeder_count=1, load_range_wh=(100_000, 100_001))
    district.rows_wh[:], district.prices[:] = 0, 200_000
    district.rows_wh[:, ELECTRICITY] = [[75_000], [25_000], [-100_000]]
    district.true_wh[:GRID] = district.rows_wh[:GRID]
    district.true_wh[BAKERY, ELECTRICITY, silent_intervals] += 5_000
    district.update_flows()
    # The grid's meter and the check meter.
    district.true_wh[GRID:, ELECTRICITY] += [[-1000], [1000]]
    return district


def test_day():
    silent_intervals = range(40, 44)
    district, provisional = create_example_district(silent_intervals), Counter()
    ledger, readings = start_ledger(district), district.sign_all_readings()
    late_rows = np.arange(silent_intervals.start + 1, silent_intervals.stop)
    for index in range(HORIZON):
        ledger.add_readings(
            {
                meter: rows[[index + 1]]
                for meter, rows in readings.items()
                if meter != BAKERY or index not in silent_intervals
            }
        )
        if index == silent_intervals.stop:
            ledger.add_readings({BAKERY: readings[BAKERY][[*late_rows, index]]})
        position = district.create_position(index)
        run = run_provisionally(
            ledger.days, ledger.network, freeze_terms(ledger.network, position, REFERENCE_PRICES, 0, 1)
        )
        provisional[LineKind.TRADE] += position.traded_micros[BAKERY].sum()
        for kind, _, amounts_micros in run.postings:
            provisional[kind] += amounts_micros[BAKERY]
        ledger.record_interval(position)
    ledger.add_readings(readings)
    record_intervals(ledger, district)
    ledger.finish_runs()
    kinds = {line.kind for bill in ledger.bills for line in bill.lines}
    amounts_micros = {kind.name.lower(): [provisional[kind], *ledger.sum_lines(kind)] for kind in kinds}
    amounts_micros["Total"] = [provisional.total(), *ledger.sum_lines()]
    assert read_table("market", "A day") == {
        name: list(map(format_amount, row)) for name, row in amounts_micros.items()
    }
    assert [bill.energies[ELECTRICITY].weight_wh for bill in ledger.bills[:GRID]] == [7_220_000, 2_400_000]


def test_rent():
    rent_micros = 4 * compute_rent_micros(GridTerms(200_000, 0, 600_000, 0), 500_000, -600_000)
    assert f"has a rent of {format_amount(rent_micros)}." in read_section("market", "Congestion rent")


def test_default():
    shortfalls_micros, exposure = np.array([5000 - 2000, 0, 0]) * 10**6, Exposure(np.zeros(3, np.int64), {})
    allocation = allocate_default(exposure, shortfalls_micros, np.array([2, 3, 1]), 600 * 10**6)
    lines_micros = allocation.charges_micros - allocation.write_offs_micros
    assert read_table("market", "Defaults") == {"default": list(map(format_amount, lines_micros))}


def test_every_line_is_explained():
    assert {kind.name.lower() for kind in LineKind} <= set(
        re.findall(r"`(\w+)`", read_section("market", "All lines"))
    )

"""A pytest plugin that settles the districts of other tests again, and lists where the final run differs.

pytest -p tests.final_run.comparison tests/market/test_reconciliation.py tests/market_scenarios ...

It compares each interval's lines for the same energy, and each `MeteredDistrict`'s gap cases.
"""

from collections import Counter
from unittest import mock

import numpy as np
import pytest

from gridquorum.market.metering.network import create_network
from gridquorum.market.settlement.charges import charge_interval
from gridquorum.market.settlement.interval_terms import freeze_terms
from gridquorum.market.transition import interval_end
from gridquorum.protocol.bills import LineKind
from tests.final_run.recording import record_districts

GAP_RULES = {"feeder_gap", "district_gap", "false_meter"}


def has_equal_lines(topology, position, redispatch, energy, summary, bills):
    network = create_network(topology)
    terms = freeze_terms(network, position, summary.reference_prices_micros_per_kwh, 0, 0, redispatch)
    is_blackout = np.zeros(network.node_count, np.bool_)
    postings = charge_interval(network, terms, energy.net_wh[: topology.site_count], is_blackout).postings
    keys = {(item.kind, item.market) for item in postings}
    keys |= {(LineKind.FEEDER_SHORTFALL, market) for market in (0, None)}
    lines = {
        (site, kind, market, amounts[site])
        for kind, market, amounts in postings
        for site in np.flatnonzero(amounts)
    }
    return lines == {
        (bill.site, line.kind, line.market, line.amount_micros)
        for bill in bills
        for line in bill.lines
        if (line.kind, line.market) in keys
    }


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call(item):
    results, bill_interval = [], interval_end.bill_interval

    def compare_lines(topology, settlement, credit, metering, position, energy, *arguments):
        outputs = bill_interval(topology, settlement, credit, metering, position, energy, *arguments)
        # A late reading changes the fees of the interval in which it is billed.
        if not energy.correction_wh.any():
            redispatch = credit.ranges.redispatches.get(energy.interval)
            is_equal = has_equal_lines(topology, position, redispatch, energy, *outputs[-2:])
            results.append(
                ("intervals with equal lines" if is_equal else "intervals with other lines", is_equal)
            )
        return outputs

    with record_districts() as recordings, mock.patch.object(interval_end, "bill_interval", compare_lines):
        try:
            return (yield)
        finally:
            for recording in (recording for recording in recordings if recording.district.summaries):
                had_case = any(flag.rule in GAP_RULES for flag in recording.district.flags)
                has_case = bool(recording.settle().findings)
                results.append((f"case: online {had_case}, final {has_case}", had_case == has_case))
            item.user_properties.append(("comparison", results))


def pytest_terminal_summary(terminalreporter):
    reports = [
        item
        for items in terminalreporter.stats.values()
        for item in items
        if getattr(item, "when", "") == "call"
    ]
    results = [
        (item.nodeid, *result) for item in reports for result in dict(item.user_properties)["comparison"]
    ]
    terminalreporter.write_line(str(dict(Counter(name for _, name, _ in results))))
    for node_id, name in sorted({(node_id, name) for node_id, name, is_equal in results if not is_equal}):
        terminalreporter.write_line(f"{node_id}: {name}")

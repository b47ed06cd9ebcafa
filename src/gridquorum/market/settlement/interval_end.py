"""Settles an interval once its readings are in: deliveries, feeder findings, history, drift and bills."""

from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.credit.history import record_interval
from gridquorum.market.credit.meter_cases import record_findings
from gridquorum.market.members.topology import Topology
from gridquorum.market.metering.metering import has_all_readings, measure_interval
from gridquorum.market.settlement.accounts import Accounts
from gridquorum.market.settlement.settlement import (
    SettlementInput,
    create_empty_position,
    list_deliveries,
    settle_interval,
)
from gridquorum.protocol.bills import BillsReference
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.merkle import Document, derive_salt
from gridquorum.protocol.units import INTERVAL_MS, QWH_PER_WH

# Counted from the first block after the interval's end, so that meters can catch up after a halt.
READING_TIMEOUT_MS: Final = 120_000


def get_settlement_due_ms(accounts: Accounts) -> int:
    return accounts.settlement_deadline_ms or (accounts.unsettled_interval + 1) * INTERVAL_MS


def settle_due_interval(
    topology: Topology, accounts: Accounts, time_ms: int, height: int
) -> tuple[Accounts, Document | None]:
    """Settle at most one interval, which bounds a block's work. Return its bills."""
    end_ms = (accounts.unsettled_interval + 1) * INTERVAL_MS
    if time_ms < end_ms:
        return accounts, None
    deadline_ms = accounts.settlement_deadline_ms or time_ms + READING_TIMEOUT_MS
    if time_ms < deadline_ms and not has_all_readings(
        topology, accounts.metering, accounts.unsettled_interval
    ):
        return replace(accounts, settlement_deadline_ms=deadline_ms), None
    return _settle(topology, accounts, height)


def _settle(topology: Topology, accounts: Accounts, height: int) -> tuple[Accounts, Document]:
    interval, site_count = accounts.unsettled_interval, topology.site_count
    positions = dict(accounts.positions)
    planned = positions.pop(interval, None)
    position = planned or create_empty_position(topology, accounts.settled_prices_micros_per_kwh)
    metering, measured = measure_interval(topology, accounts.metering, interval, position, height)
    cases = record_findings(topology, accounts.cases, metering, measured.findings)
    accounts, meters, net_wh = (
        replace(accounts, metering=metering, cases=cases),
        metering.meters,
        measured.deliveries.net_wh,
    )
    previous_height = accounts.bills.height if accounts.bills else 0
    inputs = SettlementInput(
        interval,
        position,
        list_deliveries(measured.deliveries),
        measured.undecided_feeders,
        accounts.cases,
        previous_height,
        accounts.penalties_micros,
    )
    funds, summary, bills = settle_interval(topology, accounts.funds, inputs)
    # Each bill has its own salt, so that a site can show one to a third party without exposing the others.
    salted = (replace(bill, salt=derive_salt(encode((meters[bill.site].secret, interval)))) for bill in bills)
    document = Document([encode(summary), *map(encode, salted)])
    history = accounts.history
    if planned:
        is_measured = np.array([not bill.is_estimated for bill in bills])
        history = record_interval(
            history, interval, planned.power_w, QWH_PER_WH * net_wh[:site_count], is_measured
        )
    return replace(
        accounts,
        positions=positions,
        cases=replace(accounts.cases, resolutions=()),
        funds=funds,
        history=history,
        penalties_micros={},
        unsettled_interval=interval + 1,
        settlement_deadline_ms=None,
        settled_prices_micros_per_kwh=position.prices_micros_per_kwh,
        bills=BillsReference(interval, height, document.root),
    ), document

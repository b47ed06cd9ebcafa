"""Settles an interval once its readings are in: deliveries, feeder findings, history, drift and bills."""

from collections.abc import Sequence
from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.arithmetic import PPM
from gridquorum.market.credit import cases as case_rules
from gridquorum.market.credit.cases import Cases
from gridquorum.market.credit.history import record_interval
from gridquorum.market.members.topology import Topology
from gridquorum.market.metering.delivery import NO_DELIVERY, Usage, settle_usage
from gridquorum.market.metering.drift import record_repayment
from gridquorum.market.metering.gap_checks import check_gaps
from gridquorum.market.metering.metering import Meter
from gridquorum.market.metering.reconciliation import is_undecided
from gridquorum.market.settlement.accounts import Accounts
from gridquorum.market.settlement.positions import Position
from gridquorum.market.settlement.settlement import SettlementInput, create_empty_position, settle_interval
from gridquorum.protocol.bills import BillsReference
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.merkle import Document, derive_salt
from gridquorum.protocol.outcome import Clearance, Flag
from gridquorum.protocol.units import INTERVAL_MS, QWH_PER_WH, Int64Array

# Counted from the first block after the interval's end, so that meters can catch up after a halt.
READING_TIMEOUT_MS: Final = 120_000
MAX_INCOMPLETE_INTERVAL_COUNT: Final = 8
RULE_SILENT_METER: Final = "meter_silent"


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
    departed_sites = topology.get_departed_sites(accounts.unsettled_interval)
    if time_ms < deadline_ms and any(
        meter.last_time_ms < end_ms and not meter.is_suspended and index not in departed_sites
        for index, meter in enumerate(accounts.meters)
    ):
        return replace(accounts, settlement_deadline_ms=deadline_ms), None
    return _settle(topology, accounts, height)


def _settle(topology: Topology, accounts: Accounts, height: int) -> tuple[Accounts, Document]:
    interval, site_count = accounts.unsettled_interval, topology.site_count
    positions = dict(accounts.positions)
    planned = positions.pop(interval, None)
    position = planned or create_empty_position(topology, accounts.settled_prices_micros_per_kwh)
    scheduled_w = _extend_to_check_meters(topology, position)
    meters, deliveries = [], []
    for meter, power_w in zip(accounts.meters, scheduled_w.tolist(), strict=True):
        usage, delivery = settle_usage(meter.usage, interval, power_w, position.prices_micros_per_kwh)
        meters.append(replace(meter, usage=usage))
        deliveries.append(delivery)
    for site in topology.get_departed_sites(interval):
        meters[site] = replace(meters[site], is_suspended=True, usage=Usage())
        deliveries[site] = NO_DELIVERY
    net_wh = np.array([delivery.net_wh for delivery in deliveries], np.int64)
    accounts = replace(
        accounts, meters=tuple(meters), cases=_flag_silent_meters(topology, accounts.cases, meters, height)
    )
    accounts = check_gaps(topology, accounts, deliveries, scheduled_w, height)

    undecided: set[int | None] = {
        feeder for feeder, pair in enumerate(accounts.monitors) if any(map(is_undecided, pair))
    }
    if is_undecided(accounts.district_monitor):
        undecided.add(None)
    previous_height = accounts.bills.height if accounts.bills else 0
    inputs = SettlementInput(
        interval,
        position,
        deliveries,
        undecided,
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
        drift=record_repayment(topology, accounts.drift, position, net_wh[:site_count]),
        cases=replace(accounts.cases, resolutions=()),
        funds=funds,
        history=history,
        penalties_micros={},
        unsettled_interval=interval + 1,
        settlement_deadline_ms=None,
        settled_prices_micros_per_kwh=position.prices_micros_per_kwh,
        bills=BillsReference(interval, height, document.root),
    ), document


def _extend_to_check_meters(topology: Topology, position: Position) -> Int64Array:
    """Return the scheduled power through every meter, with the expected losses."""
    sites_w = position.power_w
    through_w = sites_w + np.abs(sites_w) * topology.parameters.feeder_loss_ppm // PPM
    return np.vstack((sites_w, *(through_w[sites].sum(axis=0) for sites in topology.feeder_sites)))


def _flag_silent_meters(topology: Topology, cases: Cases, meters: Sequence[Meter], height: int) -> Cases:
    for flag in case_rules.list_flags(cases):
        index = topology.site_count + (flag.feeder or 0) if flag.site is None else flag.site
        if flag.rule == RULE_SILENT_METER and not meters[index].usage.incomplete_count:
            cases = case_rules.close_case(cases, flag.case)
    # If most meters are missing, the ledger or its network failed and not a site.
    if 2 * sum(meter.usage.incomplete_count > 0 for meter in meters) > len(meters):
        return cases
    flagged_sites = {flag.site for flag in case_rules.list_flags(cases) if flag.feeder is not None} - {None}
    for index, meter in enumerate(meters):
        count = meter.usage.incomplete_count
        if count >= MAX_INCOMPLETE_INTERVAL_COUNT and index not in flagged_sites:
            numbers = (("meter", index), ("incomplete_interval_count", count))
            site, feeder = topology.get_meter_site(index), topology.get_meter_feeder(index)
            first_height = meter.base.height if meter.base else 0
            flag = Flag(
                site,
                RULE_SILENT_METER,
                None,
                feeder,
                numbers,
                (first_height, height),
                Clearance.COMPLETE_READINGS,
            )
            cases = case_rules.open_case(cases, flag)
    return cases

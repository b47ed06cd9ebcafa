"""Settles an interval once its readings are in: it measures it, opens cases, and bills it."""

from collections.abc import Sequence
from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.balancing.drift import count_late_drift, restore_confirmed_drift
from gridquorum.market.credit.cases import flag_overdue_calls, get_flagged_sites
from gridquorum.market.credit.meter_cases import record_findings
from gridquorum.market.membership.terms import rewind_parameters
from gridquorum.market.metering.metering import apply_transfers, has_all_readings, measure_interval
from gridquorum.market.settlement.accounts import Accounts
from gridquorum.market.settlement.billing import bill_interval, get_position
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.bills import BillsReference
from gridquorum.protocol.column_encoding import Encoded, hash_leaves
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.merkle import Document, derive_salt
from gridquorum.protocol.units import INTERVAL_MS

# Counted from the first block after the interval's end, so that meters can catch up after a halt.
READING_TIMEOUT_MS: Final = 120_000


def get_settlement_due_ms(accounts: Accounts) -> int:
    return accounts.settlement_deadline_ms or (accounts.unsettled_interval + 1) * INTERVAL_MS


def extend_secret(accounts: Accounts, entries: Sequence[Entry]) -> Accounts:
    if not entries:
        return accounts
    return replace(accounts, secret=derive_salt(encode((accounts.secret, [entry.data for entry in entries]))))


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
    accounts, document = _settle(topology, accounts, time_ms, height)
    # After a halt, the meters have had the same timeout for every interval that had ended when it began.
    if end_ms + INTERVAL_MS + READING_TIMEOUT_MS <= deadline_ms <= time_ms:
        accounts = replace(accounts, settlement_deadline_ms=deadline_ms)
    return accounts, document


def _settle(topology: Topology, accounts: Accounts, time_ms: int, height: int) -> tuple[Accounts, Document]:
    interval, position = accounts.unsettled_interval, get_position(topology, accounts)
    metering, measured = measure_interval(topology, accounts.metering, interval, position, height)
    row_w = position.power_w.astype(np.int64)
    drift = restore_confirmed_drift(topology, metering.drift, interval, row_w, measured.deliveries)
    corrections, flagged_sites = measured.deliveries.corrections, get_flagged_sites(accounts.cases)
    drift = count_late_drift(topology, drift, corrections, accounts.positions, flagged_sites)
    metering = replace(metering, drift=drift)
    uncovered_ms = measured.deliveries.uncovered_ms
    cases = record_findings(topology, accounts.cases, metering, measured.findings, uncovered_ms, height)
    metering, deliveries = apply_transfers(topology, metering, measured.deliveries)
    # A site may have signed nothing yet, so the secret comes from every entry that can make a bill private.
    secret = derive_salt(encode((accounts.secret, [meter.secret for meter in metering.meters])))
    # Each bill has its own salt, so that a site can show one to a third party without exposing the others.
    salts = [derive_salt(encode((secret, site, interval))) for site in range(topology.site_count)]
    accounts = replace(accounts, metering=metering, cases=cases)
    if (members := rewind_parameters(topology.members, interval)) is not topology.members:
        topology = Topology(members, topology.quorum)
    accounts, summary, bills = bill_interval(
        topology, accounts, position, deliveries, measured.undecided_feeders, salts, time_ms
    )
    overdue_sites = set(np.flatnonzero(accounts.clearing.calls.overdue_micros).tolist())
    overdue_sites.difference_update(topology.get_departed_sites(interval))
    leaves = (encode(summary), *map(encode, bills))
    document = Document(leaves, hash_leaves(Encoded.from_bytes(leaves)))
    return replace(
        accounts,
        cases=flag_overdue_calls(accounts.cases, overdue_sites, height),
        unsettled_interval=interval + 1,
        settlement_deadline_ms=None,
        bills=BillsReference(interval, height, document.root),
    ), document

"""Applies a block's readings, service records, disputes, rulings, approvals, payments and tariffs."""

from collections.abc import Sequence
from itertools import repeat
from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arrays import split_rows
from gridquorum.market.core.block import BlockInput, Findings
from gridquorum.market.credit import cases as case_rules
from gridquorum.market.credit.cases import Cases
from gridquorum.market.membership.proposals import approve_proposal
from gridquorum.market.metering import metering as metering_rules
from gridquorum.market.metering.readings import Violation
from gridquorum.market.metering.uninstalled_meters import record_rejections
from gridquorum.market.reconciliation.gap_checks import record_ruling
from gridquorum.market.settlement.accounts import Accounts, update_clearing
from gridquorum.market.settlement.clearing import apply_payment_batch
from gridquorum.market.settlement.positions import revise_rents
from gridquorum.market.settlement.rent import apply_tariff
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.cases import Dispute, MeterService, Ruling
from gridquorum.protocol.changes import Proposal
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.entry_table import ReadingColumns
from gridquorum.protocol.identifiers import is_identifier_safe
from gridquorum.protocol.outcome import Reason, Rejection
from gridquorum.protocol.payloads import MAX_CLOCK_SKEW_MS, ProposalApproval, Reading
from gridquorum.protocol.payments import PaymentBatch, Tariff

ACCOUNT_PAYLOAD_TYPES: Final = (
    Reading,
    MeterService,
    Dispute,
    Ruling,
    Proposal,
    ProposalApproval,
    PaymentBatch,
    Tariff,
)
RULE_FORGERY: Final = "meter_forgery"
# Each record grows the roster document, so further ones for a meter need a quorum of validator owners.
MAX_OWNER_SERVICE_COUNT: Final = 32


def apply_account_entries(
    topology: Topology,
    accounts: Accounts,
    entries: Sequence[tuple[int, Entry]],
    findings: Findings,
    time_ms: int,
    height: int,
) -> Accounts:
    """Apply correctly signed, fresh entries of ACCOUNT_PAYLOAD_TYPES but readings, each with its index."""
    for index, entry in entries:
        payload, signer = entry.payload, entry.public_key
        result: Accounts | Reason = accounts
        if isinstance(payload, MeterService):
            result = _apply_service(topology, accounts, signer, payload, time_ms, height)
        elif isinstance(payload, Dispute | Ruling):
            result = _apply_case_entry(topology, accounts, signer, payload, time_ms)
        elif isinstance(payload, Proposal | ProposalApproval):
            proposal = payload if isinstance(payload, Proposal) else payload.proposal
            retired_keys = accounts.metering.retired_meters
            proposals = approve_proposal(
                topology, accounts.proposals, accounts.unproven_keys, retired_keys, signer, proposal, time_ms
            )
            result = proposals if isinstance(proposals, Reason) else replace(accounts, proposals=proposals)
        elif isinstance(payload, PaymentBatch):
            result = _apply_payments(topology, accounts, signer, payload, findings, time_ms)
        elif isinstance(payload, Tariff):
            result = _apply_tariff(topology, accounts, signer, payload)
        if isinstance(result, Reason):
            findings.reject(index, topology.site_by_key.get(signer), result)
        else:
            accounts = result
    return accounts


def is_account_entry_pending(topology: Topology, accounts: Accounts, entry: Entry, time_ms: int) -> bool:
    """Whether the entry would change the accounts in a block that is late enough for it."""
    payload = entry.payload
    if isinstance(payload, Reading | MeterService):
        time_ms = max(time_ms, payload.time_ms)
    if isinstance(payload, Reading):
        metering, key = accounts.metering, entry.public_key
        if key in metering.meter_by_key:
            row = metering.table[metering.meter_by_key[key]]
        elif metering_rules.is_backlog_reading(metering, key, payload.time_ms):
            row = metering.retired_meters[key].table[0]
        else:
            return _is_forgery(topology, accounts.cases, key, payload.time_ms, time_ms) and (
                _flag_forgery(topology, accounts.cases, key, 0, 0) is not accounts.cases
            )
        return metering_rules.is_reading_pending(row, entry, time_ms)
    apply_account_entries(topology, accounts, [(0, entry)], findings := Findings(), time_ms, 0)
    return not findings.rejections


def apply_readings(
    topology: Topology, accounts: Accounts, block: BlockInput, readings: ReadingColumns
) -> tuple[Accounts, list[Rejection]]:
    """Apply the block's correctly signed `readings`."""
    keys, cases, rejections = split_rows(readings.public_keys), accounts.cases, []
    meters = np.fromiter(map(accounts.metering.meter_by_key.get, keys, repeat(-1)), np.int64, len(keys))
    metering = accounts.metering
    if unknown_rows := np.flatnonzero(meters < 0).tolist():
        backlog_rows: dict[PublicKey, list[int]] = {}
        rejected: list[tuple[PublicKey, int]] = []
        for row in unknown_rows:
            index, key = int(readings.indexes[row]), keys[row]
            if metering_rules.is_backlog_reading(metering, key, readings.times_ms[row]):
                backlog_rows.setdefault(key, []).append(row)
                continue
            rejections.append(Rejection(index, topology.site_by_key.get(key), Reason.WRONG_KEY))
            if key not in topology.members.used_keys or key in accounts.unproven_keys:
                rejected.append((key, int(readings.sequences[row])))
            if _is_forgery(topology, cases, key, readings.times_ms[row], block.time_ms):
                cases = _flag_forgery(topology, cases, key, index, block.height)
        uninstalled = record_rejections(metering.uninstalled_meters, rejected, block.time_ms)
        metering = replace(metering, uninstalled_meters=uninstalled)
        for key, rows in backlog_rows.items():
            backlog = readings.select(np.isin(np.arange(len(keys)), rows))
            metering, refusals = metering_rules.apply_backlog(
                topology, metering, key, backlog, block.time_ms, block.height
            )
            rejections += refusals
        readings, meters = readings.select(meters >= 0), meters[meters >= 0]
    metering, refusals, flags = metering_rules.apply_readings(
        topology,
        metering,
        block.entries,
        readings,
        meters,
        accounts.positions,
        accounts.unsettled_interval,
        case_rules.get_flagged_sites(cases),
        block.time_ms,
        block.height,
    )
    # Each suspension has its own evidence and ruling. The service records between them bound their number.
    for flag in flags:
        cases = case_rules.add_case(cases, flag)
    return replace(accounts, metering=metering, cases=cases), rejections + refusals


def _is_forgery(topology: Topology, cases: Cases, key: PublicKey, reading_ms: int, time_ms: int) -> bool:
    """Whether a site's own key has signed a fresh reading. Anyone can replay an old forgery."""
    site = topology.site_by_key.get(key)
    return site is not None and cases.cleared_ms.get(site, 0) < reading_ms <= time_ms + MAX_CLOCK_SKEW_MS


def _flag_forgery(topology: Topology, cases: Cases, key: PublicKey, entry_index: int, height: int) -> Cases:
    forgery = Violation(RULE_FORGERY, height, (("entry_index", entry_index),))
    flag = metering_rules.create_meter_flag(topology, topology.site_by_key[key], forgery, height)
    return case_rules.open_case(cases, flag)


def _apply_tariff(
    topology: Topology, accounts: Accounts, signer: PublicKey, tariff: Tariff
) -> Accounts | Reason:
    tariffs = apply_tariff(topology, accounts.tariffs, signer, tariff)
    if isinstance(tariffs, Reason):
        return tariffs
    # A former holder has passed on its trades.
    is_current = tariff.site == topology.grid_sites[-1]
    positions = revise_rents(accounts.positions, tariff) if is_current else accounts.positions
    return replace(accounts, tariffs=tariffs, positions=positions)


def _apply_payments(
    topology: Topology,
    accounts: Accounts,
    signer: PublicKey,
    batch: PaymentBatch,
    findings: Findings,
    time_ms: int,
) -> Accounts | Reason:
    result = apply_payment_batch(topology, accounts.clearing, signer, batch, time_ms)
    if isinstance(result, Reason):
        return result
    clearing, records = result
    findings.applied_payment_records += records
    return update_clearing(accounts, clearing)


def _apply_service(
    topology: Topology,
    accounts: Accounts,
    signer: PublicKey,
    service: MeterService,
    time_ms: int,
    height: int,
) -> Accounts | Reason:
    number, index = service.meter, topology.members.get_meter_index(service.meter)
    if number >= len(accounts.metering.meters) or index in topology.get_departed_sites(
        accounts.unsettled_interval
    ):
        return Reason.WRONG_KEY
    meter, feeder = accounts.metering.meters[index], topology.get_meter_feeder(index)
    # The feeder's owner is the independent party. A site without one needs the validators' owners.
    owners = {
        topology.get_owner_key(topology.get_meter_site(index), feeder),
        topology.get_owner_key(None, feeder),
    }
    if signer not in owners and signer not in topology.validator_owner_keys:
        return Reason.WRONG_KEY
    # A repeated command reads the new count, and must not approve a further record.
    is_applied = meter.service_count > 0 and (service.card, service.time_ms) == (
        meter.card,
        meter.service_time_ms,
    )
    if service.service_count != meter.service_count or is_applied:
        return Reason.REPLAY
    key = service.card.key
    ratings_w = zip(service.card.rating_w, topology.meter_cards[index].rating_w, strict=True)
    if key != meter.card.key and (key in accounts.metering.meter_by_key or key in topology.members.used_keys):
        return Reason.WRONG_KEY
    is_larger = any(new_w > approved_w for new_w, approved_w in ratings_w)
    if (
        is_larger and signer not in topology.validator_owner_keys
    ) or service.time_ms > time_ms + MAX_CLOCK_SKEW_MS:
        return Reason.OUT_OF_BOUNDS
    serial = service.card.serial
    if serial != meter.card.serial:
        serials = (other.card.serial.casefold() for other in accounts.metering.meters)
        # A quorum may repeat a serial, so that nobody can block an exchange by taking it first.
        is_taken = signer not in topology.validator_owner_keys and serial.casefold() in serials
        if is_taken or not is_identifier_safe(serial):
            return Reason.INVALID_CHANGE
    approvals = case_rules.add_approval(accounts.services.get(number, {}), signer, service)
    supporters = case_rules.list_supporters(approvals, signer)
    is_agreed = owners <= supporters and not is_larger and meter.service_count < MAX_OWNER_SERVICE_COUNT
    if not (is_agreed or case_rules.is_quorum(topology, supporters)):
        return replace(accounts, services={**accounts.services, number: approvals})
    return replace(
        accounts,
        metering=metering_rules.apply_service(topology, accounts.metering, index, service, time_ms, height),
        services={other: pending for other, pending in accounts.services.items() if other != number},
    )


def _apply_case_entry(
    topology: Topology, accounts: Accounts, signer: PublicKey, payload: Dispute | Ruling, time_ms: int
) -> Accounts | Reason:
    if isinstance(payload, Dispute):
        cases = case_rules.apply_dispute(topology, accounts.cases, signer, payload)
    else:
        cases = case_rules.apply_ruling(topology, accounts.cases, signer, payload, time_ms)
    if isinstance(cases, Reason):
        return cases
    if payload.case in cases.open_cases:
        return replace(accounts, cases=cases)
    # The ruling has judged the feeder's evidence so far, including the interval in progress.
    flag = cases.resolutions[-1].flag
    includes_district = case_rules.has_gap_account(flag) and None in (flag.site, flag.feeder)
    checks = record_ruling(accounts.metering.gap_checks, flag.feeder, includes_district)
    return replace(accounts, cases=cases, metering=replace(accounts.metering, gap_checks=checks))

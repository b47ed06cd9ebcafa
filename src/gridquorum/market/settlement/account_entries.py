"""Applies a block's readings, service records, disputes, rulings, approvals, payments and tariffs."""

from collections.abc import Sequence
from typing import Final

from msgspec.structs import replace

from gridquorum.market.credit import cases as case_rules
from gridquorum.market.members.proposals import approve_proposal
from gridquorum.market.members.topology import Topology
from gridquorum.market.metering.gap_checks import record_ruling
from gridquorum.market.metering.metering import apply_readings, apply_service, create_meter_flag
from gridquorum.market.metering.readings import Violation, apply_reading
from gridquorum.market.settlement.accounts import Accounts, update_clearing
from gridquorum.market.settlement.clearing import apply_payment_batch
from gridquorum.market.settlement.rent import apply_tariff
from gridquorum.protocol.cases import Dispute, MeterService, Ruling
from gridquorum.protocol.changes import Proposal
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.outcome import Reason, Rejection
from gridquorum.protocol.payloads import MAX_CLOCK_SKEW_MS, Reading
from gridquorum.protocol.payments import PaymentBatch, Tariff

ACCOUNT_PAYLOAD_TYPES: Final = (Reading, MeterService, Dispute, Ruling, Proposal, PaymentBatch, Tariff)
RULE_FORGERY: Final = "meter_forgery"
# Each record grows the roster document, so further ones for a meter need a quorum of validator owners.
MAX_OWNER_SERVICE_COUNT: Final = 32


def apply_account_entries(
    topology: Topology, accounts: Accounts, entries: Sequence[tuple[int, Entry]], time_ms: int, height: int
) -> tuple[Accounts, list[Rejection]]:
    """Apply correctly signed entries of ACCOUNT_PAYLOAD_TYPES, each given with its index in the block."""
    rejections, readings = [], []
    for index, entry in entries:
        payload, signer = entry.payload, entry.public_key
        result: Accounts | Reason = accounts
        if isinstance(payload, Reading):
            readings.append((index, entry, payload))
        elif isinstance(payload, MeterService):
            result = _apply_service(topology, accounts, signer, payload, time_ms, height)
        elif isinstance(payload, Dispute | Ruling):
            result = _apply_case_entry(topology, accounts, signer, payload, time_ms)
        elif isinstance(payload, Proposal):
            proposals = approve_proposal(
                topology, accounts.proposals, accounts.unproven_keys, signer, payload, time_ms
            )
            result = proposals if isinstance(proposals, Reason) else replace(accounts, proposals=proposals)
        elif isinstance(payload, PaymentBatch):
            clearing = apply_payment_batch(topology, accounts.clearing, signer, payload, time_ms)
            result = clearing if isinstance(clearing, Reason) else update_clearing(accounts, clearing)
        elif isinstance(payload, Tariff):
            tariffs = apply_tariff(topology, accounts.tariffs, signer, payload)
            result = tariffs if isinstance(tariffs, Reason) else replace(accounts, tariffs=tariffs)
        if isinstance(result, Reason):
            rejections.append(Rejection(index, topology.site_by_key.get(signer), result))
        else:
            accounts = result
    if readings:
        accounts = _apply_readings(topology, accounts, readings, time_ms, height, rejections)
    return accounts, rejections


def is_account_entry_pending(topology: Topology, accounts: Accounts, entry: Entry, time_ms: int) -> bool:
    """Whether the entry would change the accounts in a block that is late enough for it."""
    payload = entry.payload
    if isinstance(payload, Reading | MeterService):
        time_ms = max(time_ms, payload.time_ms)
    if (
        isinstance(payload, Reading)
        and (index := accounts.metering.meter_by_key.get(entry.public_key)) is not None
    ):
        meter = accounts.metering.meters[index]
        return (
            apply_reading(meter, payload, entry.digest, accounts.unsettled_interval, time_ms, 0).meter
            is not meter
        )
    changed, rejections = apply_account_entries(topology, accounts, [(0, entry)], time_ms, 0)
    return not rejections or changed.cases is not accounts.cases


def _apply_readings(
    topology: Topology,
    accounts: Accounts,
    readings: list[tuple[int, Entry, Reading]],
    time_ms: int,
    height: int,
    rejections: list[Rejection],
) -> Accounts:
    cases, installed = accounts.cases, []
    for index, entry, reading in readings:
        if entry.public_key in accounts.metering.meter_by_key:
            installed.append((index, entry, reading))
            continue
        site = topology.site_by_key.get(entry.public_key)
        rejections.append(Rejection(index, site, Reason.WRONG_KEY))
        # The time limits make it fresh: anyone can replay an old forgery.
        if (
            site is not None
            and cases.cleared_ms.get(site, 0) < reading.time_ms <= time_ms + MAX_CLOCK_SKEW_MS
        ):
            forgery = Violation(RULE_FORGERY, height, (("entry_index", index),))
            cases = case_rules.open_case(cases, create_meter_flag(topology, site, forgery, height))
    flagged_sites, interval = case_rules.get_flagged_sites(cases), accounts.unsettled_interval
    metering, refusals, flags = apply_readings(
        topology, accounts.metering, installed, accounts.positions, flagged_sites, interval, time_ms, height
    )
    rejections += refusals
    for flag in flags:
        cases = case_rules.open_case(cases, flag)
    return replace(accounts, metering=metering, cases=cases)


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
    if service.service_count != meter.service_count:
        return Reason.REPLAY
    key = service.card.key
    ratings_w = zip(service.card.rating_w, topology.meter_cards[index].rating_w, strict=True)
    if key != meter.card.key and (key in accounts.metering.meter_by_key or key in topology.members.used_keys):
        return Reason.WRONG_KEY
    if (
        any(new_w > founding_w for new_w, founding_w in ratings_w)
        or service.time_ms > time_ms + MAX_CLOCK_SKEW_MS
    ):
        return Reason.OUT_OF_BOUNDS
    approvals = case_rules.add_approval(accounts.services.get(number, {}), signer, service)
    if isinstance(approvals, Reason):
        return approvals
    supporters = case_rules.list_supporters(approvals, signer)
    is_agreed = owners <= supporters and meter.service_count < MAX_OWNER_SERVICE_COUNT
    if not (is_agreed or case_rules.is_quorum(topology, supporters)):
        return replace(accounts, services={**accounts.services, number: approvals})
    return replace(
        accounts,
        metering=apply_service(topology, accounts.metering, index, service, height),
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

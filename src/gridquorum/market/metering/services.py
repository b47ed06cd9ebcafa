"""A service record repairs or exchanges a meter, once the owners or a quorum have signed it."""

from collections import Counter
from functools import cached_property
from typing import Final

from msgspec.structs import replace

from gridquorum.market.membership.approvals import add_approval, is_quorum, list_supporters
from gridquorum.market.metering.installations import Anchors, Installations
from gridquorum.market.metering.meter_table import BASE, LAST_ADVANCE_MS, TIME_MS
from gridquorum.market.metering.metering import Metering, apply_service
from gridquorum.market.metering.recorded_registers import (
    are_registers_applied,
    find_closing_registers_wh,
    is_closing_possible,
)
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.cases import MeteredService, MeterService, get_closing_registers_wh
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.identifiers import is_identifier_safe
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payloads import MAX_CLOCK_SKEW_MS
from gridquorum.protocol.units import INTERVAL_MS

# Each record grows the roster document, so further ones for a meter need a quorum of validator owners.
MAX_OWNER_SERVICE_COUNT: Final = 32


class ServiceCache:
    """Spans one block's service records, so that only the first visits all meters and copies their table.

    The later ones change that copy in place, so the caller must keep no state between them.
    """

    def __init__(self, initial: Metering) -> None:
        self.initial = initial
        self._serial_changes = Counter[str]()

    @cached_property
    def _initial_serials(self) -> Counter[str]:
        return Counter([meter.card.serial.casefold() for meter in self.initial.meters])

    def count_serial(self, serial: str) -> int:
        return self._initial_serials[serial.casefold()] + self._serial_changes[serial.casefold()]

    def replace_serial(self, old_serial: str, new_serial: str) -> None:
        self._serial_changes[old_serial.casefold()] -= 1
        self._serial_changes[new_serial.casefold()] += 1


def approve_service(
    topology: Topology,
    metering: Metering,
    installations: Installations,
    anchors: Anchors,
    open_times_ms: range,
    signer: PublicKey,
    service: MeterService,
    time_ms: int,
    height: int,
    cache: ServiceCache,
) -> Metering | Reason:
    """`installations` and `anchors` are the meter's. No final run has used `open_times_ms` yet."""
    number, index = service.meter, topology.members.get_meter_index(service.meter)
    # Only the closing registers of a site that has left can still change a bill.
    is_over = index in topology.get_departed_sites(time_ms // INTERVAL_MS)
    if is_over and (
        get_closing_registers_wh(service) is None or service.card.key != metering.meters[index].card.key
    ):
        return Reason.WRONG_KEY
    meter, feeder = metering.meters[index], topology.get_meter_feeder(index)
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
        return Reason.REPLAY if are_registers_applied(installations, service) else Reason.INVALID_CHANGE
    key = service.card.key
    ratings_w = zip(service.card.rating_w, topology.meter_cards[index].rating_w, strict=True)
    if key != meter.card.key and (key in metering.meter_by_key or key in topology.members.used_keys):
        return Reason.WRONG_KEY
    is_larger = any(new_w > approved_w for new_w, approved_w in ratings_w)
    if (
        is_larger and signer not in topology.validator_owner_keys
    ) or service.time_ms > time_ms + MAX_CLOCK_SKEW_MS:
        return Reason.OUT_OF_BOUNDS
    start_ms = find_start_ms(metering, index, service, installations.starts_ms.item(-1), open_times_ms)
    if isinstance(service, MeteredService) and (
        start_ms != service.time_ms or start_ms >= open_times_ms.stop
    ):
        return Reason.OUT_OF_BOUNDS
    if not is_closing_possible(metering.table[index], anchors, service):
        return Reason.IMPLAUSIBLE_REGISTER
    serial = service.card.serial
    if serial != meter.card.serial:
        # A quorum may repeat a serial, so that nobody can block an exchange by taking it first.
        is_taken = signer not in topology.validator_owner_keys and cache.count_serial(serial) > 0
        if is_taken or not is_identifier_safe(serial):
            return Reason.INVALID_CHANGE
    approvals = add_approval(metering.services.get(number, {}), signer, service)
    supporters = list_supporters(approvals, signer)
    is_agreed = owners <= supporters and not is_larger and meter.service_count < MAX_OWNER_SERVICE_COUNT
    if not (is_agreed or is_quorum(topology, supporters)):
        return replace(metering, services={**metering.services, number: approvals})
    cache.replace_serial(meter.card.serial, serial)
    is_table_owned = metering.table is not cache.initial.table
    return replace(
        apply_service(metering, index, service, start_ms, time_ms, height, is_table_owned),
        services={other: pending for other, pending in metering.services.items() if other != number},
    )


def find_start_ms(
    metering: Metering, index: int, service: MeterService, installed_ms: int, open_times_ms: range
) -> int:
    """Return when the next installation can begin. Registers in `service` bind it to the record's time.

    The current one has begun at `installed_ms`.
    """
    row, is_exchange = metering.table[index], service.card.key != metering.meters[index].card.key
    if is_exchange:
        # The old meter keeps the energy that it has counted, but not the time in which it stood still.
        is_bound, column = not isinstance(service, MeteredService), LAST_ADVANCE_MS
    else:
        # The accepted readings stay with the old installation, so a new one must begin after them.
        is_bound, column = service.time_ms < open_times_ms.stop - 1, BASE + TIME_MS
    last_ms = row.item(column)
    start_ms = max(last_ms + 1 if is_bound and last_ms > service.time_ms else service.time_ms, installed_ms)
    # Closing registers refund what final days have estimated since `start_ms`, so nothing is billed twice.
    if is_exchange and last_ms <= start_ms and find_closing_registers_wh(row, service, start_ms) is not None:
        return start_ms
    return max(start_ms, open_times_ms.start)

"""The entries by which people service meters and resolve flags."""

from enum import IntEnum
from typing import Annotated

from msgspec import Meta

from gridquorum.protocol.encoding import Counter, Digest, Index, Record
from gridquorum.protocol.genesis import MeterCard
from gridquorum.protocol.registers import Registers


class MeterService(Record, frozen=True, tag=20):
    """One signer's record of a meter exchange or, with the installed meter's card, of a rebase.

    The first reading from `time_ms` on becomes the new base. The record takes effect once the feeder's
    owner and the site's owner, or else a quorum of validator owners, have signed equal ones.
    """

    # Increases with each record or ruling of its signer on one subject, so that the latest counts.
    sequence: Counter
    # Counts through the founding sites, then the feeders, then the sites that have joined.
    meter: Index
    # The number of records that have taken effect for this meter.
    service_count: Counter
    card: MeterCard
    time_ms: Counter


class MeteredService(MeterService, frozen=True, tag=27):
    """A MeterService with the registers that its signers have read at `time_ms`. None is unknown.

    A record at the end of a departed site's metering states only its closing registers.
    """

    closing_registers_wh: Registers | None
    opening_registers_wh: Registers | None


def get_closing_registers_wh(service: MeterService) -> Registers | None:
    return service.closing_registers_wh if isinstance(service, MeteredService) else None


def get_opening_registers_wh(service: MeterService) -> Registers | None:
    return service.opening_registers_wh if isinstance(service, MeteredService) else None


class Dispute(Record, frozen=True, tag=21):
    """The objection of a flagged or suspected party's owner. It is kept with the case for those who rule."""

    case: Counter
    statement: Annotated[str, Meta(max_length=1000)]
    sequence: Counter = 0


class Verdict(IntEnum):
    # Nobody is at fault: held money is released, and the feeder's sites share its unexplained energy.
    DISMISSED = 0
    # `liable_site` pays the feeder's unexplained energy, and the penalty from its deposit.
    SITE_LIABLE = 1
    # The unexplained energy never existed, so no site pays for it. A `liable_site` tampered with the check
    # meter, and pays the penalty.
    CHECK_METER_FALSE = 2


class Ruling(Record, frozen=True, tag=22):
    """One validator owner's vote. A quorum of equal votes closes the case."""

    sequence: Counter
    case: Counter
    verdict: Verdict
    liable_site: Index | None = None
    penalty_micros: Counter = 0


class Approval(Record, frozen=True):
    """A signer's latest MeterService or Ruling on one subject."""

    sequence: Counter
    proposal_digest: Digest

"""Changes of members, terms and rules, and the proposals of them.

Their layouts are permanent, because the roster document is encoded again from them. Add a type, not a field.
"""

from typing import Annotated, Final

from msgspec import Meta

from gridquorum.protocol.encoding import Counter, Digest, Index, Name, PublicKey, Record, hash_record
from gridquorum.protocol.genesis import Bounds, FeederCard, MeterCard, SiteCard, ValidatorCard
from gridquorum.protocol.payments import MAX_PAYMENT_COUNT, MAX_PAYMENT_MICROS
from gridquorum.protocol.registers import Registers
from gridquorum.protocol.stored_parameters import ParameterValues

MAX_REASON_LENGTH: Final = 128
MAX_FEEDER_COUNT: Final = 10_000


class SiteJoin(Record, frozen=True, tag=1):
    """The site gets the next index."""

    card: SiteCard


class MeteredJoin(SiteJoin, frozen=True, tag=13):
    """A join that bills the site's energy from `start_ms`, at which its meter had these registers."""

    start_ms: Counter
    opening_registers_wh: Registers


class SiteExit(Record, frozen=True, tag=2):
    """The site stops trading. Its index is never reused."""

    site: Index


class KeyReplacement(Record, frozen=True, tag=3):
    """Revokes an owner, bidding or auditor key. Only an auditor's needs no successor."""

    revoked_key: PublicKey
    new_key: PublicKey | None


class MeterExchange(Record, frozen=True, tag=4):
    """Records that a MeterService has taken effect. The market derives it, so it is never proposed."""

    # As in MeterService.
    meter: Index
    card: MeterCard
    service_count: Counter
    # The block in which the record took effect, before its readings. A solve can delay the change itself.
    service_height: Counter


class TimedMeterExchange(MeterExchange, frozen=True, tag=12):
    """Takes the place of MeterExchange from rules version 3 on."""

    # As in MeterService.
    time_ms: Counter


class SeatReplacement(Record, frozen=True, tag=5):
    """Ends the epoch. The card has new signing and TLS keys, and the seat's owner key or a new one."""

    seat: Index
    # The signing key of the validator that leaves.
    revoked_key: PublicKey
    card: ValidatorCard


class Upgrade(Record, frozen=True, tag=6):
    """Ends the epoch, and the rules in force. Only a release with `rules_version` executes later blocks."""

    rules_version: Index
    # For messages, since earlier releases do not know it.
    release: Name
    start_ms: Counter


class ParameterChange(Record, frozen=True, tag=7):
    # The number of earlier ParameterChanges.
    revision: Counter
    values: ParameterValues


class FeederAddition(Record, frozen=True, tag=8):
    """The feeder gets the next index. Sites that join later can name it."""

    card: FeederCard


class FeederInsertion(FeederAddition, frozen=True, tag=14):
    """The feeder is added below `parent`, and above some of that one's children.

    Every other feeder keeps the sites that its limits and its check meter cover.
    """

    parent: Index | None
    children: Annotated[tuple[Index, ...], Meta(max_length=MAX_FEEDER_COUNT)]


class FeederLimits(Record, frozen=True, tag=9):
    """What may flow into and out of a feeder, by market; None if that is unlimited."""

    feeder: Index
    # The number of earlier FeederLimits of this feeder.
    revision: Counter
    bounds: tuple[Bounds | None, Bounds | None]
    # The least to which its owner may restrict it; None if the owner may not.
    firm_bounds: tuple[Bounds | None, Bounds | None] = (None, None)


class ConnectionIncrease(Record, frozen=True, tag=10):
    """The site gets the card's connection limits, and may install a meter with the card's rating."""

    card: SiteCard


class GridReplacement(Record, frozen=True, tag=11):
    """The card's site joins, and the grid connection's leaves. Its meter counts from the next interval."""

    card: SiteCard


class Recovery(Record, frozen=True, tag=20):
    """Ends the epoch, and discards every block that was finalized after its block's parent.

    The validators sign its block by their owners' consent, so it is never proposed.
    """

    # The encoded proofs of the discarded handovers, which lead to the committee that signs the block.
    lost_handovers: tuple[bytes, ...] = ()


Handover = SeatReplacement | Upgrade | Recovery


class Transfer(Record, frozen=True):
    site: Index
    # Positive if the site pays.
    amount_micros: Annotated[int, Meta(ge=-MAX_PAYMENT_MICROS, le=MAX_PAYMENT_MICROS)]


class NonrecurringAmounts(Record, frozen=True):
    """Parts of a billing period's bills that must not count for the collateral. No money moves."""

    # Of the period. They have no effect once it has closed.
    first_interval: Counter
    amounts: Annotated[tuple[Transfer, ...], Meta(min_length=1, max_length=MAX_PAYMENT_COUNT)]


class Adjustment(Record, frozen=True, tag=21):
    """Transfers between sites that amend earlier bills. They sum to zero, and are billed once."""

    transfers: Annotated[tuple[Transfer, ...], Meta(max_length=MAX_PAYMENT_COUNT)]
    reason: Annotated[str, Meta(max_length=MAX_REASON_LENGTH)]
    nonrecurring: NonrecurringAmounts | None = None


ProposedChange = (
    SiteJoin
    | MeteredJoin
    | SiteExit
    | KeyReplacement
    | SeatReplacement
    | Upgrade
    | ParameterChange
    | FeederAddition
    | FeederInsertion
    | FeederLimits
    | ConnectionIncrease
    | GridReplacement
    | Adjustment
)
Change = ProposedChange | MeterExchange | TimedMeterExchange | Recovery


class Proposal(Record, frozen=True, tag=23):
    """The change applies once a quorum of validator owners has approved it.

    As an entry, it equals a ProposalApproval whose sequence number is `expiry_ms`.
    """

    change: ProposedChange
    expiry_ms: Counter

    @property
    def digest(self) -> Digest:
        return hash_record(b"membership proposal", self)


class AppliedChange(Record, frozen=True):
    """A leaf of the roster document, which lists all changes since the genesis."""

    height: Counter
    time_ms: Counter
    change: Change


class RosterReference(Record, frozen=True):
    """The latest roster document: one of the block at this height."""

    change_count: Counter
    height: Counter
    root: Digest

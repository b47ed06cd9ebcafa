"""What sites, meters and validators write to the ledger."""

from collections.abc import Sequence
from typing import Annotated, cast

from msgspec import Meta

from gridquorum.protocol.cases import Dispute, MeteredService, MeterService, Ruling
from gridquorum.protocol.changes import Proposal
from gridquorum.protocol.encoding import MAX_COUNTER, Counter, Digest, Index, PowerVector, Record
from gridquorum.protocol.genesis import Bounds
from gridquorum.protocol.payments import PaymentBatch, Tariff, UtilityInvoice
from gridquorum.protocol.registers import Registers
from gridquorum.protocol.units import HORIZON, MARKET_COUNT
from gridquorum.protocol.votes import Vote

# How far a reading may be ahead of its block. Block time is within 2 s of the validators' clocks.
MAX_CLOCK_SKEW_MS = 10_000
# The ledger answers a copy of one of a meter's latest readings with the first verdict.
REMEMBERED_READING_COUNT = 64
# In intervals: how many fit one FeederRestriction, and how far ahead it may end.
MAX_RESTRICTION_LENGTH = 2 * HORIZON
MAX_RESTRICTION_LEAD_COUNT = 8 * HORIZON
# Solve and round.
RoundId = tuple[int, int]
# Solve, round, and the view of the block that opened it.
RequestId = tuple[int, int, int]
SignedCounter = Annotated[int, Meta(ge=-MAX_COUNTER, le=MAX_COUNTER)]
SignedCounters = tuple[SignedCounter, SignedCounter, SignedCounter, SignedCounter]
NO_OFFSETS: SignedCounters = (0, 0, 0, 0)
NO_POWER_BOUNDS: SignedCounters = (1, 0, 1, 0)


class Bid(Record, frozen=True, tag=1):
    """A site's answer to one round's request."""

    site: Index
    solve: Counter
    round: Counter
    power_w: PowerVector
    # The site declares that the vector exceeds its metered range, and so draws on its credit.
    # At the infeasible price, it also declares that any departure from its last row is meant.
    has_notice: bool = False
    # The `OpenSolve.view` of the request. 0 stands for the finalized request, whatever its view.
    view: Counter = 0
    # Whether the vector rests on fractional on/off decisions, and so must not be published; see `stages.py`.
    is_relaxed: bool = False


class Fallback(Record, frozen=True, tag=2):
    """The vector at which a silent site is held beyond its last schedule. It repeats daily."""

    site: Index
    sequence: Counter
    first_interval: Counter
    power_w: PowerVector


class BoundsChange(Record, frozen=True, tag=3):
    """New bounds within the site's connection limits, valid from the next solve."""

    site: Index
    sequence: Counter
    bounds: tuple[Bounds, Bounds]


class SolveRequest(Record, frozen=True, tag=4):
    """A site's inputs have changed, so it asks for a re-solve."""

    site: Index
    sequence: Counter
    # The open solve, if the site can no longer follow its bids in it.
    withdrawn_solve: Counter | None = None
    # Whether the site can no longer follow its row or bids, and may use the reserve of its allowance.
    is_urgent: bool = False


class Reading(Record, frozen=True, tag=5):
    """A meter's cumulative registers; the entry's key identifies the meter."""

    sequence: Counter
    time_ms: Counter
    registers_wh: Registers
    # The digest of this meter's previous entry.
    previous_digest: Digest


class ReadingAfterGap(Reading, frozen=True, tag=9):
    """Gateways of release 0.3.0 signed it, and may have queued it. No rule reads its last field."""

    clock_step_ms: Counter


class SampledReading(Reading, frozen=True, tag=26):
    """A reading with what its gateway has learned from the samples that it did not sign."""

    # By register: the running sum of the steps that no load can have caused; see `meter/offsets.py`.
    offsets_wh: SignedCounters
    # The lower and the upper bound of the net power of electricity, and then those of heat. A lower bound
    # above the upper one states nothing.
    power_bounds_w: SignedCounters


def create_reading(
    sequence: int,
    time_ms: int,
    registers_wh: Sequence[int],
    previous_digest: Digest,
    offsets_wh: Sequence[int] = NO_OFFSETS,
    power_bounds_w: Sequence[int] = NO_POWER_BOUNDS,
) -> Reading:
    """Return the shortest type that holds the values."""
    registers, offsets, bounds = (
        cast(SignedCounters, tuple(values)) for values in (registers_wh, offsets_wh, power_bounds_w)
    )
    if offsets == NO_OFFSETS and bounds == NO_POWER_BOUNDS:
        return Reading(sequence, time_ms, registers, previous_digest)
    return SampledReading(sequence, time_ms, registers, previous_digest, offsets, bounds)


def get_offsets_wh(reading: Reading) -> SignedCounters:
    return reading.offsets_wh if isinstance(reading, SampledReading) else NO_OFFSETS


def get_power_bounds_w(reading: Reading) -> SignedCounters:
    return reading.power_bounds_w if isinstance(reading, SampledReading) else NO_POWER_BOUNDS


class Rejoin(Record, frozen=True, tag=6):
    """A fresh nonce of a validator that lost its votes. Its finalization bounds the views of those votes."""

    validator: Index
    nonce: Digest


class VoteEvidence(Record, frozen=True, tag=7):
    """Two conflicting votes of one validator."""

    first: Vote
    second: Vote


class FeederRestriction(Record, frozen=True, tag=8):
    """A feeder owner's limits for consecutive intervals. They replace its earlier ones for those only."""

    feeder: Index
    # Increases for each feeder and market.
    sequence: Counter
    market: Annotated[int, Meta(ge=0, lt=MARKET_COUNT)]
    first_interval: Counter
    # At least the feeder's firm limits. The approved limits apply where they are lower.
    bounds: Annotated[tuple[Bounds, ...], Meta(max_length=MAX_RESTRICTION_LENGTH)]
    # For how many further intervals the last bounds hold.
    repeat_count: Annotated[int, Meta(ge=0, le=MAX_RESTRICTION_LEAD_COUNT)] = 0

    def list_bounds(self) -> tuple[Bounds, ...]:
        return self.bounds + self.bounds[-1:] * self.repeat_count


class ProposalApproval(Record, frozen=True, tag=24):
    """A validator owner's approval. With a higher `sequence`, the owner can repeat one that was rejected."""

    sequence: Counter
    proposal: Proposal


class ResendRequest(Record, frozen=True, tag=25):
    """Its signer's quota pays for one copy of an entry that is not fresh, which thus gets a receipt."""

    # At least that of the block with the signer's previous request, and below that of this one's block.
    height: Counter
    entry_digest: Digest


Payload = (
    Bid
    | Fallback
    | BoundsChange
    | SolveRequest
    | Reading
    | ReadingAfterGap
    | SampledReading
    | Rejoin
    | VoteEvidence
    | MeterService
    | MeteredService
    | Dispute
    | Ruling
    | Proposal
    | ProposalApproval
    | PaymentBatch
    | Tariff
    | UtilityInvoice
    | FeederRestriction
    | ResendRequest
)

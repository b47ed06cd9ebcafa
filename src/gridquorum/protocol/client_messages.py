"""Messages between a client and a validator."""

from enum import IntEnum
from typing import Annotated, Final

from msgspec import Meta, field

from gridquorum.protocol.authenticators import VOTE_TAG_SIZE, Authenticator
from gridquorum.protocol.blocks import MAX_BATCH_ENTRY_COUNT, MAX_BLOCK_BATCH_COUNT, Batches, Header
from gridquorum.protocol.change_rules import MAX_SITE_COUNT
from gridquorum.protocol.encoding import MAX_COUNTER, Counter, Digest, Index, Name, Record
from gridquorum.protocol.entries import EntryBytes
from gridquorum.protocol.epochs import Handovers
from gridquorum.protocol.keys import SIGNATURE_SIZE
from gridquorum.protocol.merkle import Inclusion, Path
from gridquorum.protocol.outcome import SolveEnd
from gridquorum.protocol.proofs import Proof
from gridquorum.protocol.votes import MAX_VALIDATOR_COUNT

MAX_CLIENT_MESSAGE_SIZE: Final = 16 * 1024
HEADER_PAGE_SIZE: Final = 64
MAX_STAGE_COUNT: Final = 16
MAX_PROBLEM_COUNT: Final = 32
# A decoded item takes up to 20 times its encoded size, so a frame's size alone does not bound the memory.
MAX_RECEIPT_COUNT: Final = 4096
# Between two witness requests on one connection. A client refuses them at over twice that rate.
WITNESS_REQUEST_INTERVAL_MS: Final = 2000.0
MAX_INCLUSION_COUNT: Final = MAX_BLOCK_BATCH_COUNT * MAX_BATCH_ENTRY_COUNT
MAX_LEAF_COUNT: Final = 10 * MAX_SITE_COUNT

Leaves = Annotated[tuple[bytes, ...], Meta(max_length=MAX_LEAF_COUNT)]
Validators = Annotated[tuple[Index, ...], Meta(max_length=MAX_VALIDATOR_COUNT)]
# A vote's tag for one site, or its signature.
Attestation = Annotated[bytes, Meta(max_length=SIGNATURE_SIZE)]


class Subscribe(Record, frozen=True, tag=1):
    """Ask for a site's updates; answered at once with the latest one, unless it only updates a standby.

    A relay pushes every update. A standby pushes one only if the site seems not to have got it.
    """

    # None for an observer, which gets every block's update without a request or a row.
    site: Index | None
    is_relay: bool
    # The validators that the site would use before this standby, which acts as the relay while all are down.
    preferred_validators: Validators = ()
    accepts_early_requests: bool = False
    # The validators whose tags have been invalid, so that an EarlyRequest needs their signatures.
    signed_voters: Validators = ()


class Submit(Record, frozen=True, tag=2):
    entry: EntryBytes
    authenticator: Authenticator = b""
    # A site's next request shows whether its bid was heard, so it can do without a receipt of 800 bytes.
    needs_receipt: bool = True


class Query(IntEnum):
    HEADER = 0
    BLOCK = 1
    SCHEDULE = 2
    OWN_ENTRIES = 3
    # The summary and the reader's own leaf, of the latest bills and of the schedule in force.
    OWN_BILL = 4
    OWN_ROW = 5
    # The proof of the height, with at least HEADER_PAGE_SIZE headers if that many are finalized.
    HEADERS = 6
    # The summary of the latest bills, which has the district's totals.
    BILLS_SUMMARY = 7
    # All changes of membership up to the height.
    ROSTER = 8
    # The summary of the schedule in force, which has its prices and totals.
    SCHEDULE_SUMMARY = 9
    # The latest FinalDay, which has its pools; and that with the reader's own FinalBill.
    FINAL_DAY = 10
    OWN_FINAL_BILL = 11
    # Those of the block at the height, which may be in a document.
    CAPPED_PRICES = 12


class Read(Record, frozen=True, tag=3):
    request_id: Counter
    query: Query
    # None asks for the validator's latest height.
    height: Counter | None


class StatusRequest(Record, frozen=True, tag=4):
    request_id: Counter
    # The report then has no statistics, disk figures or problem codes.
    is_brief: bool = False


class RowRequest(Record, frozen=True, tag=5):
    """Asks a standby for the site's row once this solve is published, since the relay may withhold it."""

    solve: Counter


class BranchCheck(Record, frozen=True, tag=6):
    """Asks for an update of the client's highest height, which shows whether a loss has discarded that block.

    A validator below `height` answers before its first later update. Height 0 gets no answer.
    """

    height: Counter


class WitnessAnswer(Record, frozen=True, tag=7):
    nonce: Digest
    # The requested one.
    epoch: Counter
    # The client's highest proof of the requested epoch, if that is above the requested height.
    proof: Proof | None
    # Whether the client has loaded its party's stored proofs. If not, a later one may exist.
    has_stored_proofs: bool


ClientMessage = Subscribe | Submit | Read | StatusRequest | RowRequest | BranchCheck | WitnessAnswer


class Receipt(Record, frozen=True):
    """An entry's position in a block. The block's outcome says whether it was rejected."""

    entry_digest: Digest
    path: Path


class Update(Record, frozen=True, tag=1):
    proof: Proof
    # Under the open solve's requests_root.
    request: Inclusion | None
    # Under the root of the schedule in force; sent when it has changed.
    schedule_row: Inclusion | None
    # For entries of this block that were submitted on this connection.
    receipts: Annotated[tuple[Receipt, ...], Meta(max_length=MAX_RECEIPT_COUNT)]
    # Sent once per connection and epoch.
    handovers: Handovers = ()
    # From a standby that finds all preferred validators down. It asks for a copy of the round's bid.
    is_acting_relay: bool = False
    # For each signer of the proof's certificate, that vote's tag for this site; or empty.
    vote_tags: Annotated[bytes, Meta(max_length=VOTE_TAG_SIZE * MAX_VALIDATOR_COUNT)] = b""


class EarlyRequest(Record, frozen=True, tag=16):
    """The request of a notarized block, which then gets no Update; see early_requests.py."""

    header: Header
    # A quorum in ascending order, and the attestation of each one's notarize vote.
    signers: Validators
    attestations: Annotated[tuple[Attestation, ...], Meta(max_length=MAX_VALIDATOR_COUNT)]
    # Both as in an Update.
    request: Inclusion
    is_acting_relay: bool = False


class Refusal(Record, frozen=True, tag=2):
    """The relay will not pass an entry on."""

    entry_digest: Digest
    cause: Annotated[str, Meta(max_length=512)]


class Discard(Record, frozen=True, tag=24):
    """The block at `height` has discarded an entry, which needs a ResendRequest. It proves nothing."""

    entry_digest: Digest
    height: Counter


class ReadResult(Record, frozen=True, tag=3):
    request_id: Counter
    proof: Proof
    batches: Batches = ()
    schedule_leaves: Leaves = ()
    entries: Annotated[tuple[Inclusion, ...], Meta(max_length=MAX_INCLUSION_COUNT)] = ()
    own_leaves: Annotated[tuple[Inclusion, ...], Meta(max_length=2)] = ()
    roster_leaves: Leaves = ()
    handovers: Handovers = ()


class ReadFailure(Record, frozen=True, tag=4):
    request_id: Counter
    latest_height: Counter
    cause: Annotated[str, Meta(max_length=512)]


class LedgerStatus(Record, frozen=True):
    """How the ledger is doing, as one validator sees it."""

    # The time that a block would have now, and how far that is ahead of the validators' clocks.
    time_ms: Counter = 0
    lead_ms: Counter = 0
    # For how long a block has been due.
    stall_ms: Counter = 0
    # Since the schedule in force was published.
    schedule_age_ms: Counter = 0
    # The end of the latest solve, if it published nothing.
    failed_solve: SolveEnd | None = None
    # The end of the latest correction that could not keep a limit, for an interval's duration.
    failed_correction: SolveEnd | None = None


class StatusReport(Record, frozen=True, tag=5):
    """A validator's claims about itself, which nothing proves. Totals count from its process's start."""

    request_id: Counter
    height: Counter
    view: Counter
    leader: Index
    is_voting: bool
    connected_peer_count: Index
    round_count: Counter = 0
    stage_totals_ms: Annotated[dict[Name, float], Meta(max_length=MAX_STAGE_COUNT)] = field(
        default_factory=dict
    )
    sent_bytes: Counter = 0
    received_bytes: Counter = 0
    # Of the data directory's file system; the free bytes are the archive's if that has fewer.
    disk_used_bytes: Counter = 0
    disk_free_bytes: Counter = 0
    # Its own clock.
    clock_ms: Counter = 0
    ledger: LedgerStatus = LedgerStatus()
    problem_codes: Annotated[tuple[Name, ...], Meta(max_length=MAX_PROBLEM_COUNT)] = ()
    # The lead of `clock_ms` over the median of all validators' clocks, as last known.
    clock_skew_ms: Annotated[int, Meta(ge=-MAX_COUNTER, le=MAX_COUNTER)] = 0


class WitnessRequest(Record, frozen=True, tag=7):
    """From a validator that does not serve yet, which closes or postpones the connection after the answer."""

    nonce: Digest
    epoch: Counter
    # The highest that the validator knows to be final.
    height: Counter


class Postponement(Record, frozen=True, tag=8):
    """The validator is catching up. It ignores this connection, and closes it once it can serve."""


ServerMessage = (
    Update
    | EarlyRequest
    | Refusal
    | Discard
    | ReadResult
    | ReadFailure
    | StatusReport
    | WitnessRequest
    | Postponement
)

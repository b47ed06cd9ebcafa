"""Messages between validators. The connection authenticates the sender."""

from typing import Annotated, Final

import msgspec
from msgspec import Meta, Raw

from gridquorum.protocol.authenticators import TAG_SIZE, VOTE_TAG_SIZE
from gridquorum.protocol.blocks import (
    MAX_BATCH_ENTRY_COUNT,
    Batch,
    BatchDigests,
    Block,
    Context,
    FinalizedBlock,
)
from gridquorum.protocol.encoding import MAX_COUNTER, Counter, Digest, Record, Signature, encode
from gridquorum.protocol.epochs import Handovers
from gridquorum.protocol.proofs import Proof
from gridquorum.protocol.votes import MAX_VALIDATOR_COUNT, Certificate, Vote

MAX_SYNC_BLOCK_COUNT: Final = 1024
MAX_SYNC_CERTIFICATE_COUNT: Final = 64
MAX_SYNC_DIGEST_COUNT: Final = 4
# In a larger district the tags would cost a validator more time than they save a site.
MAX_TAGGED_SITE_COUNT: Final = 2000
# In a status: the sender is past its wait for witnesses; a witness has just answered it.
HEARD_WITNESSES_FLAG: Final = 1
RECENT_WITNESS_FLAG: Final = 2

FinalizedBlocks = Annotated[tuple[FinalizedBlock, ...], Meta(max_length=MAX_SYNC_BLOCK_COUNT)]


class TaggedVote(Vote, frozen=True, tag=21):
    """A vote, with its tags for the sites whose default relay is the receiver."""

    tags: Annotated[bytes, Meta(max_length=VOTE_TAG_SIZE * MAX_TAGGED_SITE_COUNT)]


class Greeting(Record, frozen=True, tag=10):
    """Opens a connection with the latest votes that the sender has seen from the receiver."""

    votes: Annotated[tuple[Vote, ...], Meta(max_length=3)]


class Status(Record, frozen=True, tag=11):
    """Sent periodically, and at once when the complaint changes."""

    height: Counter
    view: Counter
    # The term whose leader the sender wants replaced.
    complaint_term: Counter | None
    # The view from which the sender votes, if it has lost votes and rejoined; None until it has rejoined.
    voting_floor: Counter | None
    # The sender's monotonic clock, and the receiver's last such value plus the time that it was held.
    sent_us: Counter
    echo_us: Counter | None
    # The sender's clock, and how much later it would continue a ledger that is ahead.
    time_ms: Counter = 0
    ledger_lead_ms: Counter = 0
    # Identifies the sender's process, so that two with one key are noticed.
    instance: Counter = 0
    is_receiver_duplicated: bool = False
    is_receiver_port_unreachable: bool = False
    # The size of the sender's latest snapshot, rounded up. Joins and a backlog of readings enlarge it.
    snapshot_mib: Counter = 0
    # How many terms after `complaint_term` the complaint covers too.
    skipped_term_count: Annotated[int, Meta(ge=0, le=MAX_VALIDATOR_COUNT)] = 0
    # The view whose proposal the sender reports as late, or 0; see consensus/promptness.py.
    # If it is `view`, that proposal is too old for the sender's vote.
    late_view: Counter = 0
    # Whether the sender holds blocks above `height` that it has yet to execute.
    is_replay_deferred: bool = False
    # Whether the sender has seen a quorum with lost votes; see voting/joint_recovery.py.
    is_loss_suspected: bool = False
    is_voting: bool = False
    # See voting/witnesses.py. The epoch and the height are the latest of which the sender holds a proof.
    witness_flags: Annotated[int, Meta(ge=0, le=HEARD_WITNESSES_FLAG | RECENT_WITNESS_FLAG)] = 0
    known_epoch: Counter = 0
    proof_height: Counter = 0
    # The height from which the sender's owner accepts a recovery; see voting/loss_recovery.py.
    accepted_height: Counter | None = None
    # Of the parent and of the proofs with which the sender would build the recovery's block.
    surviving_view: Counter = 0
    lost_handovers_digest: Digest | None = None
    recovery_signature: Signature | None = None
    # Whether the sender asks for frequent statuses; see heartbeat.py.
    is_watching: bool = False
    # The sender's estimate of the median of all clocks, minus `time_ms`; see district_clock.py.
    estimate_lead_ms: Annotated[int, Meta(ge=-MAX_COUNTER, le=MAX_COUNTER)] | None = None

    @property
    def has_heard_witnesses(self) -> bool:
        return bool(self.witness_flags & HEARD_WITNESSES_FLAG)

    @property
    def has_recent_witness(self) -> bool:
        return bool(self.witness_flags & RECENT_WITNESS_FLAG)

    @property
    def complaint_terms(self) -> range:
        term = self.complaint_term
        return range(0) if term is None else range(term, term + 1 + self.skipped_term_count)


class BatchMessage(Record, frozen=True, tag=12):
    """A relay's own batch, or the answer to a BatchRequest."""

    batch: Batch
    # The receiver's tag from each entry's authenticator; or empty.
    tags: Annotated[bytes, Meta(max_length=TAG_SIZE * MAX_BATCH_ENTRY_COUNT)] = b""


_BATCH_FRAME_START: Final = encode(BatchMessage(Batch(0, 0, ())))[:2]
_EMPTY_TAGS: Final = Raw(encode(b""))
_split_batch_frame: Final = msgspec.msgpack.Decoder(tuple[int, Raw, Raw]).decode


def get_batch_end(frame: bytes) -> int:
    """Return the size of the prefix that an encoded BatchMessage with tags has for every receiver, or else 0.

    Only those join the compressed stream. Readings would push the last round's bids out of its window, and an
    answer to one peer would restart it for all.
    """
    if not frame.startswith(_BATCH_FRAME_START):
        return 0
    tags = _split_batch_frame(frame)[2]
    return 0 if tags == _EMPTY_TAGS else len(frame) - len(tags)


class BatchRequest(Record, frozen=True, tag=13):
    digests: BatchDigests


class Acknowledgement(Record, frozen=True, tag=14):
    """Tells the leader, or other peers, that the sender holds these batches and has authenticated them."""

    digests: BatchDigests


class Omission(Record, frozen=True, tag=15):
    """Tells everyone that the sender holds these batches, and that the leader has not included them."""

    digests: BatchDigests
    # Whether the sender has received a quorum of such reports for each.
    is_confirmed: bool = False


class BlockProposal(Record, frozen=True, tag=16):
    """A block without its result, so that the leader and its followers execute it at the same time."""

    context: Context
    batch_digests: BatchDigests
    # The time that the leader expects to give the next block. It only lets followers execute ahead.
    next_time_ms: Counter = 0
    # The leader's, of this record without it, if followers are to forward it; see voting/link_repair.py.
    signature: Signature | None = None


class SyncRequest(Record, frozen=True, tag=17):
    """Asks for finalized blocks above a height, certificates from a view on, and unfinalized blocks."""

    height: Counter
    first_view: Counter
    block_digests: Annotated[tuple[Digest, ...], Meta(max_length=MAX_SYNC_DIGEST_COUNT)]
    # The page is to have this many blocks, even if they exceed its usual size.
    min_block_count: Counter = 0


class SyncResponse(Record, frozen=True, tag=18):
    # Consecutive; the last one has a certificate.
    finalized_blocks: FinalizedBlocks
    # If set, the first finalized block is a checkpoint, and this is its encoded state, compressed with zstd.
    snapshot: bytes | None
    certificates: Annotated[tuple[Certificate, ...], Meta(max_length=MAX_SYNC_CERTIFICATE_COUNT)]
    blocks: Annotated[tuple[Block, ...], Meta(max_length=MAX_SYNC_DIGEST_COUNT)]
    # With a snapshot: those above the request's height.
    handovers: Handovers = ()
    # With a snapshot: the proof of the height after the request's, which shows a fork before the jump.
    link: Proof | None = None


class HistoryRequest(Record, frozen=True, tag=19):
    first_height: Counter
    # None asks for the blocks up to the first one with a certificate.
    last_height: Counter | None


class HistoryResponse(Record, frozen=True, tag=20):
    """The highest consecutive blocks that the sender holds of the requested range, in ascending order."""

    finalized_blocks: FinalizedBlocks
    # So that a late response is not taken for that to a later request.
    request: HistoryRequest | None = None


class WitnessProof(Record, frozen=True, tag=22):
    """The next handover that the receiver lacks, or else the highest proof that the sender holds."""

    proof: Proof


PeerMessage = (
    Vote
    | TaggedVote
    | Certificate
    | Greeting
    | Status
    | BatchMessage
    | BatchRequest
    | Acknowledgement
    | Omission
    | BlockProposal
    | SyncRequest
    | SyncResponse
    | HistoryRequest
    | HistoryResponse
    | WitnessProof
)

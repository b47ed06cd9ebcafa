"""Changes of membership, and the entry by which a validator's owner approves one."""

from gridquorum.protocol.encoding import Counter, Digest, Index, PublicKey, Record, hash_record
from gridquorum.protocol.genesis import MeterCard, SiteCard, ValidatorCard


class SiteJoin(Record, frozen=True, tag=1):
    """The site gets the next index."""

    card: SiteCard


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


class SeatReplacement(Record, frozen=True, tag=5):
    """Ends the epoch. The card has new signing and TLS keys, and the seat's owner key or a new one."""

    seat: Index
    # The signing key of the validator that leaves.
    revoked_key: PublicKey
    card: ValidatorCard


ProposedChange = SiteJoin | SiteExit | KeyReplacement | SeatReplacement
Change = ProposedChange | MeterExchange


class Proposal(Record, frozen=True, tag=23):
    """As an entry, its signer's approval. The change applies once a quorum of validator owners has signed.

    Keys are never reused, so a change is valid only once, and a replayed approval changes nothing.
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

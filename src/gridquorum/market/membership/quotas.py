"""The byte quotas that bound what the ledger stores; `transition/entry_filter.py` applies them.

Each is a token bucket, stored as the block time at which it is full again. A full bucket takes no space.
"""

from enum import Enum
from typing import Final, NamedTuple

from msgspec import field

from gridquorum.protocol.encoding import Digest, PublicKey, Record

# Of each signer's quota. The rate allows a reading every second.
BYTES_PER_SECOND: Final = 256
BURST_BYTES: Final = 1 << 20
# Holds a meter's full queue of 100,000 readings, and takes a day to refill.
READING_BURST_BYTES: Final = 21 << 20
# Each shared quota has a fixed part, and a part for each site.
SHARED_BYTES_PER_SECOND: Final = 128
SHARED_BYTES_PER_SITE_SECOND: Final = 1
SHARED_BURST_BYTES: Final = 256 << 10
SHARED_BURST_BYTES_PER_SITE: Final = 2 << 10


class QuotaKind(bytes, Enum):
    """The first byte of a bucket's key."""

    # Followed by the meter's number, since a meter exchange must not provide a new burst.
    METER = b"m"
    RETIRED_METER = b"r"
    # Followed by a public key.
    SIGNER = b"s"
    SHARED_BIDS = b"b"
    SHARED_OTHERS = b"o"


class BucketLimits(NamedTuple):
    bytes_per_second: int
    burst_bytes: int


SIGNER_LIMITS: Final = BucketLimits(BYTES_PER_SECOND, BURST_BYTES)
METER_LIMITS: Final = BucketLimits(BYTES_PER_SECOND, READING_BURST_BYTES)


class ResendGrant(Record, frozen=True):
    """A key's latest ResendRequest."""

    # Of the block that holds the request.
    height: int
    # None once a block has retained the entry.
    entry_digest: Digest | None


class Quotas(Record, frozen=True):
    full_times_ms: dict[bytes, int] = field(default_factory=dict)
    resend_grants: dict[PublicKey, ResendGrant] = field(default_factory=dict)


def compute_shared_limits(site_count: int) -> BucketLimits:
    return BucketLimits(
        SHARED_BYTES_PER_SECOND + SHARED_BYTES_PER_SITE_SECOND * site_count,
        SHARED_BURST_BYTES + SHARED_BURST_BYTES_PER_SITE * site_count,
    )


class BlockCharges:
    """The charges of one block. A refused charge changes nothing."""

    def __init__(self, full_times_ms: dict[bytes, int], time_ms: int) -> None:
        self._parent_times_ms = full_times_ms
        self._changed_times_ms: dict[bytes, int] = {}
        self._time_ms = time_ms

    def try_charge(self, bucket: bytes, limits: BucketLimits, size_bytes: int) -> bool:
        """A bucket may be overdrawn by one entry, so that no small entry overtakes a large one."""
        full_ms = self._changed_times_ms.get(bucket) or max(
            self._parent_times_ms.get(bucket, 0), self._time_ms
        )
        if (full_ms - self._time_ms) * limits.bytes_per_second >= 1000 * limits.burst_bytes:
            return False
        self._changed_times_ms[bucket] = full_ms - (-1000 * size_bytes // limits.bytes_per_second)
        return True

    def build_full_times_ms(self) -> dict[bytes, int]:
        if not self._changed_times_ms:
            return self._parent_times_ms
        times_ms = {key: full_ms for key, full_ms in self._parent_times_ms.items() if full_ms > self._time_ms}
        return times_ms | self._changed_times_ms

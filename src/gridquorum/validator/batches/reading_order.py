"""Once a relay has refused a reading, it refuses the later ones too, which would make that one a replay."""

from collections.abc import Callable
from typing import Final, NamedTuple, cast

from gridquorum import market
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.payloads import Reading

# A client resends a refused reading sooner, unless it has given up on it.
REFUSAL_EXPIRY_MS: Final = 30_000


class _Refusal(NamedTuple):
    entry: Entry
    expiry_ms: float


class ReadingOrder:
    """Each `entry` is a correctly signed reading that can still take effect."""

    def __init__(self) -> None:
        # By meter key: its earliest refused reading.
        self._refusals: dict[PublicKey, _Refusal] = {}

    def is_blocked(self, entry: Entry, state: market.State, now_ms: float) -> bool:
        refusal = self._refusals.get(entry.public_key)
        return (
            refusal is not None
            and now_ms < refusal.expiry_ms
            and cast(Reading, refusal.entry.payload).sequence < cast(Reading, entry.payload).sequence
            and market.is_pending(state, refusal.entry)
        )

    def retain_keys(self, is_retained: Callable[[PublicKey], bool]) -> None:
        self._refusals = {key: item for key, item in self._refusals.items() if is_retained(key)}

    def record_attempt(self, entry: Entry, is_queued: bool, now_ms: float) -> None:
        """`entry` was not blocked."""
        if is_queued:
            self._refusals.pop(entry.public_key, None)
        else:
            self._refusals[entry.public_key] = _Refusal(entry, now_ms + REFUSAL_EXPIRY_MS)

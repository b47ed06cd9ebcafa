"""Signs a meter's registers. The hash chain is on disk, since two readings with one number are tampering."""

from collections.abc import Sequence
from pathlib import Path
from typing import Final

import msgspec

from gridquorum.config.client_config import Credentials
from gridquorum.config.durable_files import PRIVATE_MODE, lock_directory, replace_file
from gridquorum.config.times import format_time
from gridquorum.config.versioned_files import encode_versioned_file, read_versioned_file
from gridquorum.network import SystemClock
from gridquorum.protocol.encoding import ZERO_DIGEST, Digest
from gridquorum.protocol.entries import Entry, sign_entry
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.payloads import MAX_CLOCK_SKEW_MS, Reading
from gridquorum.protocol.registers import REGISTER_MODULUS

_KIND: Final = "meter chain"


class _ChainTip(msgspec.Struct, frozen=True):
    sequence: int
    time_ms: int
    digest: Digest


class ReadingChain:
    """The chain's file is named after `base_path`. The caller must hold the lock of its directory."""

    def __init__(self, credentials: Credentials, base_path: Path) -> None:
        self._key, self._district = credentials.key, credentials.genesis.fingerprint
        self._path = base_path.with_name(f"{base_path.name}.{self._district[:8].hex()}.chain")
        self._tip: _ChainTip | None = None
        if self._path.exists():
            self._tip = read_versioned_file(self._path, _KIND).decode_content(_ChainTip)

    def check_order(self, time_ms: int, now_ms: int) -> None:
        """A tip that is ahead of `now_ms` was signed by a wrong clock, and must not block later readings."""
        if self._tip and time_ms < self._tip.time_ms <= now_ms + MAX_CLOCK_SKEW_MS:
            raise InputError(
                f"the reading's time, {format_time(time_ms)}, precedes the previous one's, "
                f"{format_time(self._tip.time_ms)}; sign readings in order, and check the clock"
            )

    def sign_reading(self, time_ms: int, registers_wh: Sequence[int]) -> Entry:
        """The new tip is durable before the reading is returned."""
        # Starting from the clock puts a meter that lost its file beyond every number that it has used.
        tip = self._tip or _ChainTip(time_ms, 0, ZERO_DIGEST)
        drawn, supplied, heat_drawn, heat_supplied = (value % REGISTER_MODULUS for value in registers_wh)
        reading = Reading(tip.sequence + 1, time_ms, (drawn, supplied, heat_drawn, heat_supplied), tip.digest)
        entry = sign_entry(reading, self._key, self._district)
        self._tip = _ChainTip(reading.sequence, time_ms, entry.digest)
        replace_file(self._path, encode_versioned_file(_KIND, self._tip), PRIVATE_MODE)
        return entry


def sign_reading(credentials: Credentials, base_path: Path, time_ms: int, registers_wh: list[int]) -> Entry:
    """Sign one reading, with the chain's file named after `base_path`."""
    base_path.parent.mkdir(0o700, parents=True, exist_ok=True)
    with lock_directory(base_path.parent):
        chain = ReadingChain(credentials, base_path)
        chain.check_order(time_ms, SystemClock().get_time_ms())
        return chain.sign_reading(time_ms, registers_wh)

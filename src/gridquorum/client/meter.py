"""Signs a meter's registers. The hash chain is on disk, since two readings with one number are tampering."""

import secrets
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Final

import msgspec
from msgspec.structs import replace

from gridquorum.client.readings import SignedReading
from gridquorum.config.client_config import Credentials
from gridquorum.config.disk_reserve import replace_with_reserve
from gridquorum.config.durable_files import create_directory, lock_directory
from gridquorum.config.times import format_time
from gridquorum.config.versioned_files import encode_versioned_file, read_versioned_file
from gridquorum.health.clock import BootClock
from gridquorum.network import Clock
from gridquorum.protocol.encoding import ZERO_DIGEST, Digest
from gridquorum.protocol.entries import Entry, sign_entry
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.payloads import (
    MAX_CLOCK_SKEW_MS,
    NO_OFFSETS,
    NO_POWER_BOUNDS,
    Reading,
    create_reading,
    get_offsets_wh,
)
from gridquorum.protocol.registers import REGISTER_MODULUS

_KIND: Final = "meter chain"
# Another copy of the meter may count on from the ledger's number, and two readings with one are tampering.
RENUMBERING_GAP: Final = 1_000_000
# Several copies may be told the same number, so each adds a random offset below this.
RENUMBERING_RANGE: Final = 1 << 32
# Copies may also start in one millisecond, so each takes one of this many numbers.
START_COUNT_PER_MS: Final = 1 << 12


class RegisterHistory(msgspec.Struct, frozen=True):
    """What the gateway has concluded from its samples. Ages count back from the tip's time."""

    # By register: its latest jump, and the ages of the samples before and after that.
    jumps: tuple[tuple[int, int, int], ...] = ()
    # The age and the values of the latest sample without a glitch, from which overflows are counted.
    reference: tuple[int, tuple[int, ...]] | None = None
    card_check: tuple[tuple[int, ...], ...] = ()
    # While the queue is signed again, by register: its last saved value, and the overflows that it lacked.
    restored_counts_wh: tuple[tuple[int, int], ...] = ()


NO_HISTORY: Final = RegisterHistory()


class _ChainTip(msgspec.Struct, frozen=True):
    sequence: int
    time_ms: int
    digest: Digest
    # Readings with lower numbers precede the latest renumbering.
    min_sequence: int = 0
    # Of the latest reading. Release 0.3.0 stored neither.
    registers_wh: tuple[int, ...] = ()
    offsets_wh: tuple[int, ...] = NO_OFFSETS
    # Release 0.4.0 stored neither.
    key: bytes = b""
    history: RegisterHistory = NO_HISTORY


class ReadingChain:
    """The chain's file is named after `base_path`. The caller must hold the lock of its directory."""

    def __init__(self, credentials: Credentials, base_path: Path, clock: Clock | None = None) -> None:
        self._clock = clock or BootClock()
        self._key, self._district = credentials.key, credentials.genesis.fingerprint
        self._path = base_path.with_name(f"{base_path.name}.{self._district[:8].hex()}.chain")
        self._tip = _read_tip(self._path) if self._path.exists() else None
        if self._tip and self._tip.key not in (b"", self._key.public_key):
            # The registers of an exchanged meter are no reference for its successor.
            self._tip = replace(self._tip, registers_wh=(), offsets_wh=NO_OFFSETS, history=NO_HISTORY)

    @property
    def history(self) -> RegisterHistory:
        return self._tip.history if self._tip else NO_HISTORY

    @property
    def last_sequence(self) -> int:
        return self._tip.sequence if self._tip else 0

    @property
    def last_time_ms(self) -> int:
        return self._tip.time_ms if self._tip else 0

    def check_order(self, time_ms: int) -> None:
        """A tip that is ahead of the clock was signed by a wrong clock, and must not block later readings."""
        if self._tip and time_ms < self._tip.time_ms <= self._clock.get_time_ms() + MAX_CLOCK_SKEW_MS:
            raise InputError(
                f"the reading's time, {format_time(time_ms)}, precedes the previous one's, "
                f"{format_time(self._tip.time_ms)}; sign readings in order, and check the clock"
            )

    def get_last_sample(self) -> tuple[int, tuple[int, ...], tuple[int, ...]] | None:
        """Return the latest reading's time, registers and offsets."""
        tip = self._tip
        return (tip.time_ms, tip.registers_wh, tip.offsets_wh) if tip and tip.registers_wh else None

    def sign_reading(
        self,
        time_ms: int,
        registers_wh: Sequence[int],
        offsets_wh: Sequence[int] = NO_OFFSETS,
        power_bounds_w: Sequence[int] = NO_POWER_BOUNDS,
        history: RegisterHistory = NO_HISTORY,
    ) -> Entry:
        """The new tip is durable before the reading is returned."""
        registers_wh = [value % REGISTER_MODULUS for value in registers_wh]
        reading = create_reading(0, time_ms, registers_wh, ZERO_DIGEST, offsets_wh, power_bounds_w)
        tip = replace(self._tip or self._create_tip(time_ms), history=history)
        return self._extend_chain(tip, [reading])[0].entry

    def is_overtaken(self, next_sequence: int) -> bool:
        """Whether the ledger's `next_sequence` follows a number that this chain has not reached."""
        return self._tip is None or self._tip.sequence + 1 < next_sequence

    def is_superseded(self, sequence: int) -> bool:
        """Whether the chain was renumbered after it had signed the reading with `sequence`."""
        return self._tip is not None and sequence < self._tip.min_sequence

    def renumber_readings(
        self, readings: Iterable[Reading], next_sequence: int, history: RegisterHistory | None = None
    ) -> list[SignedReading]:
        """Continue beyond the ledger's `next_sequence` and the tip, and sign each distinct sample again."""
        sequence = max(next_sequence, self.last_sequence)
        sequence += RENUMBERING_GAP + secrets.randbelow(RENUMBERING_RANGE)
        distinct = {(reading.time_ms, reading.registers_wh): reading for reading in readings}
        tip = _ChainTip(sequence, 0, ZERO_DIGEST, min_sequence=sequence, history=history or self.history)
        return self._extend_chain(tip, distinct.values())

    def _create_tip(self, time_ms: int) -> _ChainTip:
        """Starting from the clock puts a meter that lost its file beyond every number that it has used."""
        sequence = max(time_ms, self._clock.get_time_ms()) * START_COUNT_PER_MS
        return _ChainTip(sequence + secrets.randbelow(START_COUNT_PER_MS), 0, ZERO_DIGEST)

    def _extend_chain(self, tip: _ChainTip, readings: Iterable[Reading]) -> list[SignedReading]:
        """Sign `readings` with the numbers and the digests that follow `tip`."""
        signed = []
        for unlinked in readings:
            reading = replace(unlinked, sequence=tip.sequence + 1, previous_digest=tip.digest)
            entry = sign_entry(reading, self._key, self._district)
            signed.append(SignedReading(entry, reading))
            tip = replace(tip, sequence=reading.sequence, time_ms=reading.time_ms, digest=entry.digest)
            tip = replace(tip, registers_wh=reading.registers_wh, offsets_wh=get_offsets_wh(reading))
        self._tip = tip = replace(tip, key=self._key.public_key)
        replace_with_reserve(self._path.parent, self._path, encode_versioned_file(_KIND, tip))
        return signed


@contextmanager
def open_chain(credentials: Credentials, base_path: Path) -> Iterator[ReadingChain]:
    """Lock the directory of the chain whose file is named after `base_path`."""
    create_directory(base_path.parent, 0o700)
    with lock_directory(base_path.parent):
        yield ReadingChain(credentials, base_path)


def _read_tip(path: Path) -> _ChainTip:
    try:
        return read_versioned_file(path, _KIND).decode_content(_ChainTip)
    except InputError as error:
        if not isinstance(error.__cause__, msgspec.MsgspecError):
            raise
        raise InputError(
            f"{path}: the meter chain is damaged ({error.__cause__}); remove the file to start a new one. "
            "An old copy would count as tampering"
        ) from error

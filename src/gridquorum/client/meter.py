"""Signs a meter's registers. The hash chain is on disk, since two readings with one number are tampering."""

from pathlib import Path
from typing import Final

import msgspec

from gridquorum.config.client_config import Credentials
from gridquorum.config.durable_files import PRIVATE_MODE, lock_directory, replace_file
from gridquorum.config.times import format_time
from gridquorum.config.versioned_files import encode_versioned_file, read_versioned_file
from gridquorum.protocol.encoding import ZERO_DIGEST, Digest
from gridquorum.protocol.entries import Entry, sign_entry
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.payloads import REGISTER_MODULUS, Reading

_KIND: Final = "meter chain"


class _ChainTip(msgspec.Struct, frozen=True):
    sequence: int
    time_ms: int
    digest: Digest


def sign_reading(credentials: Credentials, key_path: Path, time_ms: int, registers_wh: list[int]) -> Entry:
    """The chain's file is beside the key. It is durable before the reading is returned."""
    district = credentials.genesis.fingerprint
    path = key_path.with_name(f"{key_path.name}.{district[:8].hex()}.chain")
    with lock_directory(path.parent):
        # Starting from the clock puts a meter that lost this file beyond every number that it has used.
        tip = _ChainTip(time_ms, 0, ZERO_DIGEST)
        if path.exists():
            tip = read_versioned_file(path, _KIND).decode_content(_ChainTip)
        if time_ms < tip.time_ms:
            raise InputError(
                f"the reading's time, {format_time(time_ms)}, precedes the previous one's, "
                f"{format_time(tip.time_ms)}; sign readings in order, and check the clock"
            )
        drawn, supplied, heat_drawn, heat_supplied = (value % REGISTER_MODULUS for value in registers_wh)
        reading = Reading(tip.sequence + 1, time_ms, (drawn, supplied, heat_drawn, heat_supplied), tip.digest)
        entry = sign_entry(reading, credentials.key, district)
        tip = _ChainTip(reading.sequence, time_ms, entry.digest)
        replace_file(path, encode_versioned_file(_KIND, tip), PRIVATE_MODE)
    return entry

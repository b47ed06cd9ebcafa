"""The verified changes of membership with which a party that is not in the genesis starts offline."""

from collections.abc import Iterable
from pathlib import Path
from typing import Final

import msgspec

from gridquorum.config.durable_files import PRIVATE_MODE, replace_file
from gridquorum.config.versioned_files import encode_versioned_file, read_versioned_file
from gridquorum.protocol.changes import AppliedChange
from gridquorum.protocol.encoding import decode, encode
from gridquorum.protocol.errors import DecodeError, InputError
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.members import Members
from gridquorum.protocol.proofs import Proof

_KIND: Final = "roster"


class _StoredRoster(msgspec.Struct, frozen=True, omit_defaults=True):
    changes: tuple[AppliedChange, ...]
    # Only in a validator's marker: the encoded proofs of the handovers.
    handovers: tuple[bytes, ...] = ()


def encode_roster(members: Members, handovers: Iterable[Proof] = ()) -> bytes:
    return encode_versioned_file(_KIND, _StoredRoster(members.changes, tuple(map(encode, handovers))))


def read_roster(path: Path, genesis: Genesis) -> Members:
    return Members(genesis, read_versioned_file(path, _KIND).decode_content(_StoredRoster).changes)


def read_stored_handovers(path: Path) -> tuple[Proof, ...]:
    """The proofs are not verified."""
    frames = read_versioned_file(path, _KIND).decode_content(_StoredRoster).handovers
    try:
        return tuple(decode(frame, Proof) for frame in frames)
    except DecodeError as error:
        raise InputError(f"{path}: a handover's proof is damaged ({error}); restore a copy") from error


def write_roster_file(directory: Path, members: Members) -> None:
    if (path := _get_path(directory, members.genesis)).exists() or members.changes:
        replace_file(path, encode_roster(members), PRIVATE_MODE)


def read_roster_file(directory: Path, genesis: Genesis) -> Members:
    """Without a file, return the founders."""
    if not (path := _get_path(directory, genesis)).exists():
        return Members(genesis)
    return read_roster(path, genesis)


def _get_path(directory: Path, genesis: Genesis) -> Path:
    return directory / f"roster-{genesis.fingerprint[:8].hex()}"
